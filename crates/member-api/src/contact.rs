//! `GET /api/v1/contact`: a contact with the office over a WebSocket. The first message is a signed member request.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use cowbridge_runtime::{CONTACT_TIMEOUT, Endpoint, Responder};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use crate::routes::{Api, ClientNetwork, MAX_BODY_BYTES, run_blocking};

/// Contacts share the office's lock with requests. Other phones bring the updates of a refused one.
pub(crate) const MAX_CONTACT_COUNT: usize = 4;

pub(crate) async fn serve_contact(
    State(api): State<Arc<Api>>,
    connection: Extension<Arc<ClientNetwork>>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let upgrade = upgrade.max_message_size(MAX_BODY_BYTES).max_frame_size(MAX_BODY_BYTES);
    upgrade.read_buffer_size(MAX_BODY_BYTES).on_upgrade(async move |mut socket| {
        // The socket outlives its HTTP connection, and must go on counting against the limits.
        let _connection = connection;
        let deadline = Instant::now() + CONTACT_TIMEOUT;
        if let Ok(Some(Ok(Message::Binary(credentials)))) = timeout_at(deadline, socket.recv()).await {
            run_blocking(move || {
                let request = api.authenticator.verify_request(&credentials);
                if request.and_then(|request| api.get_wallet_update(&request.top_up)).is_ok()
                    && let Ok(_permit) = api.contact_permits.try_acquire()
                    && let Err(error) = run_contact(&api, &mut socket, deadline)
                {
                    tracing::info!(%error, "contact with an app incomplete");
                }
            })
            .await;
        }
    })
}

fn run_contact(api: &Api, socket: &mut WebSocket, deadline: Instant) -> anyhow::Result<()> {
    let mut responder = api.service.begin_contact(DEFAULT_WINDOW_BYTES)?;
    // This thread may block, as `responder` does on the office's lock.
    let result =
        Handle::current().block_on(async { timeout_at(deadline, exchange_bytes(socket, &mut responder)).await? });
    if result.is_err() {
        responder.abort()?;
    }
    api.service.schedule_duties();
    result
}

async fn exchange_bytes(socket: &mut WebSocket, endpoint: &mut impl Endpoint) -> anyhow::Result<()> {
    while !endpoint.is_done() {
        match socket.recv().await.transpose()? {
            Some(Message::Binary(bytes)) => {
                for message in endpoint.receive(&bytes)?.chunks(MAX_BODY_BYTES) {
                    socket.send(Message::binary(message.to_vec())).await?;
                }
            }
            Some(Message::Ping(_) | Message::Pong(_)) => {}
            _ => anyhow::bail!("the app has closed the connection"),
        }
    }
    Ok(())
}
