//! A Unix socket in the data directory, through which commands read what exists only in the running process's memory.
//!
//! It takes no input: each connection gets one JSON [`LiveState`]. The directory's permissions restrict who can
//! connect.

use std::fs;
use std::io::{self, BufReader, ErrorKind, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use cowbridge_runtime::RuntimeError;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::ChargerStatus;

const SOCKET_FILE: &str = "status.sock";
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize, Serialize)]
pub struct LiveState {
    pub status: ChargerStatus,
    /// The latest statement of each charger whose votes this one relays.
    pub statements: Vec<ByteBuf>,
}

pub(crate) fn bind_status_socket(data_directory: &Path) -> Result<UnixListener, RuntimeError> {
    bind_socket(&data_directory.join(SOCKET_FILE))
}

/// The caller holds the data directory's lock, so an existing socket belongs to a process that has ended.
pub(crate) fn bind_socket(path: &Path) -> Result<UnixListener, RuntimeError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => UnixListener::bind(path),
    }
    .map_err(RuntimeError::from_io(path))
}

pub(crate) fn serve_live_state(listener: &UnixListener, get_state: impl Fn() -> LiveState) -> ! {
    serve_connections(listener, |mut stream| stream.write_all(&serde_json::to_vec(&get_state())?))
}

/// Serves one connection at a time.
pub(crate) fn serve_connections(listener: &UnixListener, serve: impl Fn(&UnixStream) -> io::Result<()>) -> ! {
    loop {
        let result = listener.accept().and_then(|(stream, _)| {
            stream.set_write_timeout(Some(TIMEOUT))?;
            serve(&stream)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot answer a local command");
            std::thread::sleep(cowbridge_runtime::ACCEPT_RETRY_DELAY);
        }
    }
}

/// Returns `None` if no charger is running on `data_directory`.
pub fn query_live_state(data_directory: &Path) -> Result<Option<LiveState>, RuntimeError> {
    let path = data_directory.join(SOCKET_FILE);
    let read_state = |stream: UnixStream| -> io::Result<_> {
        stream.set_read_timeout(Some(TIMEOUT))?;
        Ok(Some(serde_json::from_reader(BufReader::new(stream))?))
    };
    match UnixStream::connect(&path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => Ok(None),
        connection => connection.and_then(read_state).map_err(RuntimeError::from_io(&path)),
    }
}
