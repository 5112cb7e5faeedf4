//! A Unix socket in the data directory that takes a technician's commands to the stations.
//!
//! Each connection carries one JSON request and one result. Only the charger's own user and root can connect.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
use cowbridge_runtime::RuntimeError;
use cowbridge_stations::{MaintenanceError, MaintenanceHandle, MaintenanceRequest, MaintenanceResult};

use crate::status_socket::{bind_socket, serve_connections};

/// No longer than the name of the status socket, which the limit on the directory's path refers to.
const SOCKET_FILE: &str = "manage.sock";
const MAX_REQUEST_BYTES: u64 = 4_096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Above the stations' timeouts for the stop and the command.
const RESULT_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) fn bind_maintenance_socket(data_directory: &Path) -> Result<UnixListener, RuntimeError> {
    let path = data_directory.join(SOCKET_FILE);
    let listener = bind_socket(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(0o600)).map_err(RuntimeError::from_io(&path))?;
    Ok(listener)
}

pub(crate) fn serve_maintenance(listener: &UnixListener, stations: Option<&MaintenanceHandle>) -> ! {
    serve_connections(listener, |stream| {
        stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        let request: MaintenanceRequest = serde_json::from_reader(stream.take(MAX_REQUEST_BYTES))?;
        let result =
            stations.map_or(Err(MaintenanceError::NoStations), |stations| stations.run_request(request.clone()));
        tracing::info!(?request, ?result, "maintenance command");
        Ok(serde_json::to_writer(stream, &result)?)
    })
}

/// Passes `request` to the charger that runs on `data_directory`, and waits for the station's answer.
pub fn request_maintenance(data_directory: &Path, request: &MaintenanceRequest) -> anyhow::Result<()> {
    let path = data_directory.join(SOCKET_FILE);
    let exchange = |stream: UnixStream| -> io::Result<MaintenanceResult> {
        stream.set_read_timeout(Some(RESULT_TIMEOUT))?;
        serde_json::to_writer(&stream, request)?;
        stream.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_reader(stream)?)
    };
    match UnixStream::connect(&path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
            bail!("no charger is running on data_directory={}", data_directory.display())
        }
        connection => {
            let describe_failure =
                || format!("the charger has not answered on {}; run `charger status`", path.display());
            Ok(connection.and_then(exchange).with_context(describe_failure)??)
        }
    }
}
