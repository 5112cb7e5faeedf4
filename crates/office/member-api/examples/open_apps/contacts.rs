//! Contacts of real phones with the office, over WebSockets.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cowbridge_phone::{Phone, PhoneContact, PlugIn};
use cowbridge_protocol::DriverId;
use cowbridge_runtime::get_unix_time;
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use futures_util::{SinkExt, StreamExt};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::Message;

use crate::apps::App;
use crate::chargers::Chargers;
use crate::link::{Connector, HOST, REQUEST_TIMEOUT, wait_for_transfer};
use crate::measurements::Measurements;

/// As in the app.
const MAX_MESSAGE_BYTES: usize = 8_192;

pub fn begin_contact(phone: &mut Phone) -> Result<(PhoneContact, Vec<u8>)> {
    let plug_in = PlugIn { time: get_unix_time(), requested_wh: 0, connector: 0, window_bytes: DEFAULT_WINDOW_BYTES };
    Ok(PhoneContact::begin(phone, plug_in)?)
}

async fn run_contact(phone: &mut Phone, app: App, driver: DriverId, connector: &Connector) -> Result<usize> {
    let mut client = connector.connect_http(driver).await?;
    let credentials = app.sign_request(client.fetch_api("challenge", Vec::new()).await?, 0);
    let mut byte_count = client.leave_idle();
    let (mut socket, _) =
        client_async(format!("wss://{HOST}/api/v1/contact"), connector.connect_tls(driver).await?).await?;
    socket.send(Message::binary(credentials)).await?;
    let (mut contact, mut upload) = begin_contact(phone)?;
    while !contact.is_done() {
        for message in upload.chunks(MAX_MESSAGE_BYTES) {
            wait_for_transfer(message.len()).await;
            socket.send(Message::binary(message.to_vec())).await?;
        }
        let download = timeout(REQUEST_TIMEOUT, socket.next()).await?.context("the office has hung up")??.into_data();
        wait_for_transfer(download.len()).await;
        byte_count += upload.len() + download.len();
        upload = block_in_place(|| contact.receive(phone, &download))?;
    }
    ensure!(contact.get_outcome().is_synced, "the contact has ended early");
    Ok(byte_count)
}

/// Keeps one contact open at all times. Every phone is new, and so downloads all that the office offers. One in eight
/// comes from a charger, and uploads the latest entries of every log.
pub async fn repeat_contacts(delay: Duration, chargers: &Chargers, connector: &Connector, measurements: &Measurements) {
    sleep(delay).await;
    loop {
        let driver = DriverId(rand::random_range(0..chargers.member_count));
        let phone = block_in_place(|| chargers.create_phone(driver, driver.0.is_multiple_of(8)));
        let app = App::new(driver, chargers, false);
        let contact = async { run_contact(&mut phone?, app, driver, connector).await };
        measurements.measure("contact", Instant::now(), contact).await;
    }
}
