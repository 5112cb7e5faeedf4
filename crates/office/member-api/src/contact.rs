//! `GET /api/v1/contact`: a contact with the office over a WebSocket. The first message is a signed member request.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use axum::Extension;
use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use cowbridge_protocol::PublicKey;
use cowbridge_runtime::{CONTACT_TIMEOUT, Endpoint, Responder};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use futures_util::FutureExt;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

use crate::connections::Connection;
use crate::routes::{Api, MAX_BODY_BYTES};

/// Each buffers at most one window. Other phones bring the updates of a refused one.
const MAX_CONTACT_COUNT: usize = 256;
/// The contacts that may wait for the office's lock at once. Each holds a thread, and precedes the next collections.
const MAX_WAITING_COUNT: usize = 32;

pub(crate) struct ContactLimits {
    open_permits: Semaphore,
    step_permits: Semaphore,
}

impl ContactLimits {
    pub fn new() -> Self {
        Self { open_permits: Semaphore::new(MAX_CONTACT_COUNT), step_permits: Semaphore::new(MAX_WAITING_COUNT) }
    }

    /// A contact holds a thread only during such a step, and not while its bytes cross the link.
    async fn run_step<T>(&self, step: impl FnOnce() -> T) -> T {
        let _permit = self.step_permits.acquire().await;
        block_in_place(step)
    }
}

pub(crate) async fn serve_contact(
    State(api): State<Arc<Api>>,
    connection: Extension<Arc<Connection>>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let upgrade = upgrade.max_message_size(MAX_BODY_BYTES).max_frame_size(MAX_BODY_BYTES);
    upgrade.read_buffer_size(MAX_BODY_BYTES).on_upgrade(async move |mut socket| {
        // The socket outlives its HTTP connection, and must go on counting against the limits.
        let _connection = connection;
        let deadline = Instant::now() + CONTACT_TIMEOUT;
        let Ok(Some(Ok(Message::Binary(credentials)))) = timeout_at(deadline, socket.recv()).await else { return };
        let Ok(request) = api.authenticator.verify_request(&credentials) else { return };
        if let Err(error) = run_contact(&api, request.top_up.key, &mut socket, deadline).await {
            tracing::info!(%error, "contact with an app incomplete");
        }
    })
}

async fn run_contact(api: &Api, wallet: PublicKey, socket: &mut WebSocket, deadline: Instant) -> anyhow::Result<()> {
    let (service, limits) = (&api.service, &api.contact_limits);
    let begin_contact = || {
        ensure!(service.find_revocation(&wallet)?.is_none(), "the wallet is not enrolled");
        let permit = limits.open_permits.try_acquire().context("too many contacts at once")?;
        service.record_online_wallet(wallet)?;
        Ok((service.begin_contact(DEFAULT_WINDOW_BYTES)?, permit))
    };
    let (mut responder, _permit) = timeout_at(deadline, limits.run_step(begin_contact)).await??;
    let result = async { timeout_at(deadline, exchange_bytes(socket, &mut responder, limits)).await? }.await;
    if result.is_err() {
        limits.run_step(|| responder.abort()).await?;
    }
    service.schedule_duties();
    result
}

fn append_message(bytes: &mut Vec<u8>, message: Option<Result<Message, axum::Error>>) -> anyhow::Result<()> {
    match message.transpose()? {
        Some(Message::Binary(payload)) => bytes.extend_from_slice(&payload),
        Some(Message::Ping(_) | Message::Pong(_)) => {}
        _ => bail!("the app has closed the connection"),
    }
    Ok(())
}

async fn exchange_bytes(
    socket: &mut WebSocket,
    endpoint: &mut impl Endpoint,
    limits: &ContactLimits,
) -> anyhow::Result<()> {
    while !endpoint.is_done() {
        let mut bytes = Vec::new();
        append_message(&mut bytes, socket.recv().await)?;
        let mut link_result = Ok(());
        let receive = || {
            // One step takes all that has arrived during the wait, so that a busy office needs fewer of them.
            while link_result.is_ok()
                && bytes.len() < DEFAULT_WINDOW_BYTES as usize
                && let Some(message) = socket.recv().now_or_never()
            {
                link_result = append_message(&mut bytes, message);
            }
            endpoint.receive(&bytes)
        };
        let reply = limits.run_step(receive).await?;
        link_result?;
        for message in reply.chunks(MAX_BODY_BYTES) {
            socket.send(Message::binary(message.to_vec())).await?;
        }
    }
    Ok(())
}
