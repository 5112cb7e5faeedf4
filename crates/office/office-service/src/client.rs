//! Requests from other processes. While the daemon holds the office, it runs their commands, which reach it through a
//! socket that only the directory's owner can open.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use cowbridge_runtime::{CONTACT_TIMEOUT, get_unix_time};
use cowbridge_treasury::{Progress, ProgressTracker};
use serde::{Deserialize, Serialize};

use crate::imports::MAX_IMPORT_BYTES;
use crate::request::Dispatcher;
use crate::{
    Command, Execute, OfficeDirectory, OfficeService, Procedure, Query, Reply, Request, Response, ServiceError,
};

/// An imported file travels in hexadecimal.
const MAX_REQUEST_BYTES: u64 = 2 * MAX_IMPORT_BYTES + (1 << 20);
/// How long a command waits for another process that holds the office without listening.
const LOCK_TIMEOUT: Duration = Duration::from_secs(600);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Sends each command to the daemon, or opens the office itself if none runs.
pub struct OfficeClient {
    pub directory: OfficeDirectory,
}

/// What the daemon sends: any number of `Progress`, and then the variant of the [`Response`].
#[derive(Deserialize, Serialize)]
enum Message {
    Progress(Progress),
    Ok(Reply),
    Err(ServiceError),
}

/// Calls `run`, and meanwhile `report` in another thread with what `get_progress` returns.
pub fn watch_progress<T>(
    get_progress: impl Fn() -> Option<Progress> + Send,
    report: impl Fn(Progress) + Send,
    run: impl FnOnce() -> T,
) -> T {
    let (sender, completion) = mpsc::channel::<()>();
    thread::scope(|scope| {
        scope.spawn(move || {
            while completion.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                get_progress().into_iter().for_each(&report);
            }
        });
        let _sender = sender;
        run()
    })
}

impl Execute for OfficeClient {
    fn execute(&self, request: Request) -> Response {
        self.execute_with_progress(request, &|_| {})
    }
}

impl OfficeClient {
    /// Calls `report` a few times a second during long work. That may be the work for which `request` waits.
    pub fn execute_with_progress(&self, request: Request, report: &(impl Fn(Progress) + Sync)) -> Response {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        if request.action.is_query() {
            // Another command may be migrating the database. A daemon keeps the lock.
            while self.directory.is_migration_locked()
                && self.connect_to_daemon()?.is_none()
                && Instant::now() < deadline
            {
                thread::sleep(LOCK_RETRY_DELAY);
            }
            let queries = QueryRunner { directory: &self.directory, progress: ProgressTracker::default() };
            return Ok(watch_progress(
                || queries.progress.get_progress(),
                report,
                || request.action.dispatch(&queries),
            )?);
        }
        loop {
            if let Some(stream) = self.connect_to_daemon()? {
                return send_request(stream, &request, report)?;
            }
            match OfficeService::open(self.directory.clone()) {
                Err(error) if is_locked(&error) && Instant::now() < deadline => thread::sleep(LOCK_RETRY_DELAY),
                Err(error) => return Err(error.into()),
                Ok(service) => return watch_progress(|| service.get_progress(), report, || service.execute(request)),
            }
        }
    }
}

struct QueryRunner<'a> {
    directory: &'a OfficeDirectory,
    progress: ProgressTracker,
}

impl Dispatcher for QueryRunner<'_> {
    fn run_command<C: Command>(&self, _: C) -> anyhow::Result<C::Output> {
        unreachable!("the client dispatches only queries")
    }

    fn run_procedure<P: Procedure>(&self, _: P) -> anyhow::Result<P::Output> {
        unreachable!("the client dispatches only queries")
    }

    fn run_query<Q: Query>(&self, query: Q) -> anyhow::Result<Q::Output> {
        self.directory.run_query(query, self.progress.clone(), get_unix_time())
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

fn send_request(mut stream: UnixStream, request: &Request, report: impl Fn(Progress)) -> anyhow::Result<Response> {
    const NO_ANSWER: &str = "`office serve` did not answer; check the result before you repeat the command";
    stream.write_all(&serde_json::to_vec(request)?).context(NO_ANSWER)?;
    stream.shutdown(Shutdown::Write).context(NO_ANSWER)?;
    for message in serde_json::Deserializer::from_reader(BufReader::new(stream)).into_iter() {
        match message.context(NO_ANSWER)? {
            Message::Progress(progress) => report(progress),
            Message::Ok(reply) => return Ok(Ok(reply)),
            Message::Err(error) => return Ok(Err(error)),
        }
    }
    bail!(NO_ANSWER)
}

/// The daemon's end of [`send_request`].
pub(crate) fn answer_request(stream: &UnixStream, service: &OfficeService) -> anyhow::Result<()> {
    stream.set_read_timeout(Some(CONTACT_TIMEOUT))?;
    stream.set_write_timeout(Some(CONTACT_TIMEOUT))?;
    let request = serde_json::from_reader(BufReader::new(stream.take(MAX_REQUEST_BYTES)))?;
    let send_message = |message| anyhow::Ok({ stream }.write_all(&serde_json::to_vec(&message)?)?);
    // The response reports a client that has gone.
    let report = |progress| _ = send_message(Message::Progress(progress));
    let response = watch_progress(|| service.get_progress(), report, || service.execute(request));
    send_message(response.map_or_else(Message::Err, Message::Ok))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Actor;
    use crate::health::GetHealth;

    #[test]
    fn progress_is_reported_before_the_response_in_its_earlier_encoding() {
        let (stream, mut daemon_stream) = UnixStream::pair().unwrap();
        let progress = Progress { label: "booking".into(), done_count: 1, total_count: 2 };
        let response: Response = Err(anyhow::anyhow!("refused").into());
        serde_json::to_writer(&mut daemon_stream, &Message::Progress(progress)).unwrap();
        serde_json::to_writer(&mut daemon_stream, &response).unwrap();
        let request = Request { actor: Actor::Shell, is_dry_run: false, action: GetHealth.into() };
        let (sender, labels) = mpsc::channel();
        let response = send_request(stream, &request, |progress| sender.send(progress.label).unwrap()).unwrap();
        assert_eq!(
            (response.err().unwrap().message, Vec::from_iter(labels.try_iter())),
            ("refused".into(), vec!["booking".into()])
        );
    }

    #[test]
    fn error_names_a_daemon_that_stops_before_it_reads_the_request() {
        let (stream, daemon_stream) = UnixStream::pair().unwrap();
        daemon_stream.shutdown(Shutdown::Both).unwrap();
        let request = Request { actor: Actor::Shell, is_dry_run: false, action: GetHealth.into() };
        let message = send_request(stream, &request, |_| {}).err().unwrap().to_string();
        assert!(message.contains("`office serve` did not answer"), "message={message}");
    }
}
