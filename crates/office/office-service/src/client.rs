//! Requests from other processes. While the daemon holds the office, it runs their commands, which reach it through a
//! socket that only the directory's owner can open.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use cowbridge_runtime::{CONTACT_TIMEOUT, get_unix_time};

use crate::imports::MAX_IMPORT_BYTES;
use crate::request::Dispatcher;
use crate::{Command, Execute, OfficeDirectory, OfficeService, Procedure, Query, Request, Response};

/// An imported file travels in hexadecimal.
const MAX_REQUEST_BYTES: u64 = 2 * MAX_IMPORT_BYTES + (1 << 20);
/// How long a command waits for another process that holds the office without listening.
const LOCK_TIMEOUT: Duration = Duration::from_secs(600);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Sends each command to the daemon, or opens the office itself if none runs.
pub struct OfficeClient {
    pub directory: OfficeDirectory,
}

impl Execute for OfficeClient {
    fn execute(&self, request: Request) -> Response {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        if request.action.is_query() {
            // Another command may be migrating the database. A daemon keeps the lock.
            while self.directory.is_migration_locked()
                && self.connect_to_daemon()?.is_none()
                && Instant::now() < deadline
            {
                thread::sleep(LOCK_RETRY_DELAY);
            }
            return Ok(request.action.dispatch(self)?);
        }
        loop {
            if let Some(stream) = self.connect_to_daemon()? {
                return send_request(stream, &request)?;
            }
            match OfficeService::open(self.directory.clone()) {
                Err(error) if is_locked(&error) && Instant::now() < deadline => thread::sleep(LOCK_RETRY_DELAY),
                service => return service?.execute(request),
            }
        }
    }
}

impl Dispatcher for OfficeClient {
    fn run_command<C: Command>(&self, _: C) -> anyhow::Result<C::Output> {
        unreachable!("the client dispatches only queries")
    }

    fn run_procedure<P: Procedure>(&self, _: P) -> anyhow::Result<P::Output> {
        unreachable!("the client dispatches only queries")
    }

    fn run_query<Q: Query>(&self, query: Q) -> anyhow::Result<Q::Output> {
        self.directory.run_query(query, get_unix_time())
    }
}

impl OfficeClient {
    fn connect_to_daemon(&self) -> anyhow::Result<Option<UnixStream>> {
        use ErrorKind::{ConnectionRefused, InvalidInput, NotFound};
        let socket_path = self.directory.get_socket_path();
        match UnixStream::connect(&socket_path) {
            // No daemon can be listening on a path that is too long for a socket.
            Err(error) if matches!(error.kind(), NotFound | ConnectionRefused | InvalidInput) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot connect to {}", socket_path.display())),
        }
    }
}

impl OfficeDirectory {
    fn is_migration_locked(&self) -> bool {
        matches!(self.needs_migration(), Ok(true)) && self.lock_secure_directory().is_err_and(|error| is_locked(&error))
    }
}

fn is_locked(error: &anyhow::Error) -> bool {
    error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::ResourceBusy)
}

fn send_request(mut stream: UnixStream, request: &Request) -> anyhow::Result<Response> {
    const NO_ANSWER: &str = "`office serve` did not answer; check the result before you repeat the command";
    stream.write_all(&serde_json::to_vec(request)?).context(NO_ANSWER)?;
    stream.shutdown(Shutdown::Write).context(NO_ANSWER)?;
    serde_json::from_reader(BufReader::new(stream)).context(NO_ANSWER)
}

/// The daemon's end of [`send_request`].
pub(crate) fn answer_request(mut stream: &UnixStream, service: &OfficeService) -> anyhow::Result<()> {
    stream.set_read_timeout(Some(CONTACT_TIMEOUT))?;
    stream.set_write_timeout(Some(CONTACT_TIMEOUT))?;
    let request = serde_json::from_reader(BufReader::new(stream.take(MAX_REQUEST_BYTES)))?;
    Ok(stream.write_all(&serde_json::to_vec(&service.execute(request))?)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Actor;
    use crate::health::GetHealth;

    #[test]
    fn error_names_a_daemon_that_stops_before_it_reads_the_request() {
        let (stream, daemon_stream) = UnixStream::pair().unwrap();
        daemon_stream.shutdown(Shutdown::Both).unwrap();
        let request = Request { actor: Actor::Shell, is_dry_run: false, action: GetHealth.into() };
        let message = send_request(stream, &request).err().unwrap().to_string();
        assert!(message.contains("`office serve` did not answer"), "message={message}");
    }
}
