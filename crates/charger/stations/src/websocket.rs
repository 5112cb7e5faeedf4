//! Accepts and authenticates WebSocket connections, one thread each, and relays their frames.

use std::io::{ErrorKind, Read};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use cowbridge_runtime::{Connection, ConnectionLimits};
use percent_encoding::percent_decode_str;
use tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tungstenite::http::header::{AUTHORIZATION, SEC_WEBSOCKET_PROTOCOL, WWW_AUTHENTICATE};
use tungstenite::http::{HeaderValue, StatusCode};
use tungstenite::protocol::frame::coding::CloseCode;
use tungstenite::protocol::{CloseFrame, WebSocketConfig};
use tungstenite::{Message, WebSocket};

use crate::config::Config;
use crate::frame::Version;
use crate::message_reader::MessageReader;

const READ_BYTES: usize = 16 << 10;
/// A connection is established once its station has authenticated.
const CONNECTION_LIMITS: ConnectionLimits =
    ConnectionLimits { max_count: 128, max_opening_count: 128, max_established_count: Some(96) };
const OUTGOING_QUEUE_LENGTH: usize = 64;
const IO_TIMEOUT: Duration = Duration::from_secs(10);
/// The read timeout, which bounds how long an outgoing frame waits.
const READ_INTERVAL: Duration = Duration::from_millis(20);
const PING_INTERVAL: Duration = Duration::from_secs(20);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// For a station that has never answered a ping. It may keep a heartbeat interval of its own, commonly 300 s.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(660);

pub(crate) struct Event {
    pub station_id: String,
    /// Distinguishes a station's current connection from those that it replaced.
    pub connection_id: u64,
    pub kind: EventKind,
}

pub(crate) enum EventKind {
    /// Dropping `outgoing` closes the connection.
    Connected {
        version: Version,
        outgoing: SyncSender<String>,
    },
    Frame(String),
    Disconnected,
}

#[derive(Debug, thiserror::Error)]
enum AuthenticationError {
    #[error("station id={0:?} is not configured")]
    UnknownStation(String),
    #[error("station id={0:?} sent no Basic credentials with its id as the user name")]
    MissingCredentials(String),
    #[error("station id={0:?} sent a wrong password")]
    WrongPassword(String),
}

type ConnectionResult<T> = Result<T, Box<dyn std::error::Error>>;

pub(crate) fn accept_connections(listener: &TcpListener, config: Config, events: &SyncSender<Event>) {
    let connection_count = AtomicU64::new(0);
    cowbridge_runtime::accept_connections(listener, CONNECTION_LIMITS, |connection| {
        let (peer, connection_id) =
            (connection.stream.peer_addr().ok(), connection_count.fetch_add(1, Ordering::Relaxed));
        if let Err(error) = serve_connection(connection, connection_id, &config, events) {
            tracing::warn!(?peer, %error, "station connection failed");
        }
    })
}

fn serve_connection(
    connection: &Connection,
    connection_id: u64,
    config: &Config,
    events: &SyncSender<Event>,
) -> ConnectionResult<()> {
    let stream = &*connection.stream;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(IO_TIMEOUT))?;
    stream.set_write_timeout(Some(IO_TIMEOUT))?;
    // The socket only writes. `MessageReader` decodes the input.
    let socket_config = WebSocketConfig::default().read_buffer_size(0);
    let mut handshake = None;
    let check_request = |request: &Request, mut response: Response| {
        let (station_id, version) = handshake.insert((authenticate_station(config, request), select_version(request)));
        station_id.as_ref().map_err(AuthenticationError::create_response)?;
        connection.mark_established();
        if let Ok(version) = version {
            response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(version.get_subprotocol()));
        }
        Ok(response)
    };
    let socket = tungstenite::accept_hdr_with_config(stream, check_request, Some(socket_config))
        .map_err(|error| error.to_string());
    let Some((station_id, version)) = handshake else { return Ok(socket.map(drop)?) };
    let (station_id, mut socket) = (station_id?, socket?);
    // OCPP-J: without a common subprotocol, complete the handshake and close at once.
    let version = version.map_err(|offered| {
        let reason = "expected subprotocol ocpp1.6 or ocpp2.0.1";
        _ = socket.close(Some(CloseFrame { code: CloseCode::Protocol, reason: reason.into() }));
        format!("{reason}, but station id={station_id:?} offered {offered:?}")
    })?;
    socket.get_ref().set_read_timeout(Some(READ_INTERVAL))?;

    let send_event = |kind| Ok(events.send(Event { station_id: station_id.clone(), connection_id, kind })?);
    let (outgoing, frames) = sync_channel(OUTGOING_QUEUE_LENGTH);
    send_event(EventKind::Connected { version, outgoing })?;
    let result = relay_frames(&mut socket, &frames, send_event);
    send_event(EventKind::Disconnected)?;
    result
}

fn relay_frames(
    socket: &mut WebSocket<&TcpStream>,
    frames: &Receiver<String>,
    send_event: impl Fn(EventKind) -> ConnectionResult<()>,
) -> ConnectionResult<()> {
    let (mut received_at, mut pinged_at) = (Instant::now(), Instant::now());
    let mut idle_timeout = HEARTBEAT_TIMEOUT;
    let (mut reader, mut input) = (MessageReader::default(), [0; READ_BYTES]);
    while received_at.elapsed() < idle_timeout {
        match frames.try_recv() {
            Ok(frame) => {
                socket.send(Message::text(frame))?;
                continue;
            }
            Err(TryRecvError::Disconnected) => return Ok(socket.close(None)?),
            Err(TryRecvError::Empty) => {}
        }
        if pinged_at.elapsed() >= PING_INTERVAL {
            pinged_at = Instant::now();
            socket.send(Message::Ping(Default::default()))?;
        }
        let length = match socket.get_mut().read(&mut input) {
            Ok(0) => return Err("the connection ended without a close frame".into()),
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => continue,
            result => result?,
        };
        // A station cannot answer a ping inside a frame, which may take longer than `idle_timeout`.
        received_at = Instant::now();
        for message in reader.decode_bytes(&input[..length])? {
            match message {
                Message::Text(text) => send_event(EventKind::Frame(text.as_str().to_owned()))?,
                Message::Ping(payload) => socket.send(Message::Pong(payload))?,
                Message::Pong(_) => idle_timeout = IDLE_TIMEOUT,
                Message::Close(_) => {
                    return Ok(socket.close(Some(CloseFrame { code: CloseCode::Normal, reason: "".into() }))?);
                }
                _ => tracing::warn!("ignored a binary message"),
            }
        }
    }
    Err(format!("nothing received for {idle_timeout:?}").into())
}

/// Security profile 1: the user name is the station ID, which is also the last segment of the path.
fn authenticate_station(config: &Config, request: &Request) -> Result<String, AuthenticationError> {
    let segment = request.uri().path().trim_end_matches('/').rsplit('/').next().unwrap_or_default();
    let id = percent_decode_str(segment).decode_utf8_lossy().into_owned();
    let Some(station) = config.find_station(&id) else {
        return Err(AuthenticationError::UnknownStation(format!("{id:.64}")));
    };
    match parse_password(request, &id) {
        Some(password) if station.password.matches(&password) => Ok(id),
        Some(_) => Err(AuthenticationError::WrongPassword(id)),
        None => Err(AuthenticationError::MissingCredentials(id)),
    }
}

fn parse_password(request: &Request, user_name: &str) -> Option<Vec<u8>> {
    let (scheme, encoded) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let credentials = BASE64_STANDARD.decode(encoded.trim()).ok()?;
    let password = credentials.strip_prefix(user_name.as_bytes())?.strip_prefix(b":")?;
    scheme.eq_ignore_ascii_case("Basic").then(|| password.to_vec())
}

/// Returns the first supported subprotocol in the station's order of preference, or else the names that it offered.
fn select_version(request: &Request) -> Result<Version, Vec<String>> {
    let headers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).into_iter();
    let names = headers.filter_map(|header| header.to_str().ok()).flat_map(|header| header.split(','));
    let names: Vec<_> = names.map(|name| name.trim().to_owned()).collect();
    let find_version = |name| [Version::V16, Version::V201].into_iter().find(|v| v.get_subprotocol() == name);
    names.iter().map(String::as_str).find_map(find_version).ok_or_else(|| names.clone())
}

impl AuthenticationError {
    fn create_response(&self) -> ErrorResponse {
        let mut response = ErrorResponse::new(Some(self.to_string()));
        if matches!(self, Self::UnknownStation(_)) {
            *response.status_mut() = StatusCode::NOT_FOUND;
        } else {
            *response.status_mut() = StatusCode::UNAUTHORIZED;
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"ocpp\""));
        }
        response
    }
}
