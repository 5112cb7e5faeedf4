//! The thread that drives the charger's state machine, and the handles through which links reach it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use cowbridge_charger::{Charger, ContactId, Input, Output, Reply};
use cowbridge_runtime::{Endpoint, RuntimeError};
use cowbridge_stations::StatusHandle;
use cowbridge_sync::ContactError;

use crate::shared::SharedCharger;

const SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 86_400);
const ADMISSION_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Returns the charger's time in Unix seconds.
pub type Clock = Arc<dyn Fn() -> i64 + Send + Sync>;

/// The event loop's end of a [`ContactHandle`].
struct LinkHandle {
    replies: Sender<Result<Reply, ContactError>>,
    close_link: Arc<dyn Fn() + Send + Sync>,
}

enum Command {
    Accept { window_bytes: u32, link: LinkHandle, result: Sender<Result<Option<ContactId>, ContactError>> },
    Receive(ContactId, Vec<u8>),
    Disconnect(ContactId),
    NotifyWhenIdle(Sender<()>),
    Ping(Sender<()>),
}

pub(crate) struct EventLoop {
    commands: Receiver<Command>,
    links: HashMap<ContactId, LinkHandle>,
    idle_waiters: Vec<Sender<()>>,
}

#[derive(Clone)]
pub(crate) struct EventLoopHandle(Sender<Command>);

impl EventLoop {
    pub fn new() -> (Self, EventLoopHandle) {
        let (sender, commands) = channel();
        (Self { commands, links: HashMap::new(), idle_waiters: Vec::new() }, EventLoopHandle(sender))
    }

    /// Runs until a write fails. The lock is released after each step, for the meter and for status queries.
    pub fn run(
        mut self,
        charger: &SharedCharger,
        stations: Option<&StatusHandle>,
        clock: &Clock,
    ) -> Result<Infallible, RuntimeError> {
        let is_available = |connector| stations.is_none_or(|stations| stations.is_connector_available(connector));
        let (mut scrub_deadline, mut timeout) = (Instant::now(), Duration::ZERO);
        loop {
            let first_command = self.commands.recv_timeout(timeout).ok();
            let commands = Vec::from_iter(first_command.into_iter().chain(self.commands.try_iter()));
            let has_new_contact = commands.iter().any(|command| matches!(command, Command::Accept { .. }));
            let station_status = stations.filter(|_| has_new_contact).map(|stations| stations.get_status());
            let (mut charger, time) = (charger.lock(), clock());
            if let Some(status) = station_status {
                charger.set_station_fault_count(status.count_faults());
                charger.set_connector_outage(!status.has_working_connector());
                charger.set_faults(status.faults);
            }
            commands.into_iter().for_each(|command| self.handle_command(&mut charger, command, time));
            if Instant::now() >= scrub_deadline {
                charger.handle_input(Input::ScrubDue);
                scrub_deadline += SCRUB_INTERVAL;
            }
            let has_run = charger.run_step(&is_available, time)?;
            while let Some(output) = charger.poll_output() {
                self.dispatch_output(output);
            }
            timeout = Duration::ZERO;
            if !has_run {
                self.idle_waiters.drain(..).for_each(|waiter| _ = waiter.send(()));
                timeout = scrub_deadline.saturating_duration_since(Instant::now());
            }
        }
    }

    fn handle_command(&mut self, charger: &mut Charger, command: Command, time: i64) {
        match command {
            Command::Accept { window_bytes, link, result } => {
                let admission = charger.accept_contact(window_bytes, time);
                if let Ok(Some(id)) = admission {
                    self.links.insert(id, link);
                }
                _ = result.send(admission);
            }
            Command::Receive(id, bytes) => charger.handle_input(Input::Received(id, &bytes)),
            Command::Disconnect(id) => {
                self.links.remove(&id);
                charger.handle_input(Input::Disconnected(id));
            }
            Command::NotifyWhenIdle(waiter) => self.idle_waiters.push(waiter),
            Command::Ping(waiter) => _ = waiter.send(()),
        }
    }

    fn dispatch_output(&mut self, output: Output) {
        match output {
            Output::Reply(id, reply) => {
                if let Some(link) = self.links.get(&id) {
                    _ = link.replies.send(reply);
                }
            }
            Output::Evicted(id) => {
                if let Some(link) = self.links.remove(&id) {
                    tracing::warn!("too many connections; evicting one");
                    (link.close_link)();
                }
            }
        }
    }
}

impl EventLoopHandle {
    /// A command is dropped only after a fatal error, which ends the process.
    fn send_command(&self, command: Command) {
        _ = self.0.send(command);
    }

    pub fn open_contact(
        &self,
        window_bytes: u32,
        close_link: Arc<dyn Fn() + Send + Sync>,
    ) -> Result<ContactHandle, ContactError> {
        loop {
            let ((result, admission), (reply_sender, replies)) = (channel(), channel());
            let link = LinkHandle { replies: reply_sender, close_link: close_link.clone() };
            self.send_command(Command::Accept { window_bytes, link, result });
            match admission.recv().map_err(|_| ContactError::Storage("the charger has stopped".into()))?? {
                Some(id) => {
                    let event_loop = self.clone();
                    return Ok(ContactHandle { event_loop, id, replies, is_done: false });
                }
                None => thread::sleep(ADMISSION_RETRY_DELAY),
            }
        }
    }

    pub fn wait_until_idle(&self) {
        self.wait_for_notification(Command::NotifyWhenIdle);
    }

    /// Blocks until the loop begins its next step, however many are due.
    pub fn wait_for_step(&self) {
        self.wait_for_notification(Command::Ping);
    }

    fn wait_for_notification(&self, build_command: fn(Sender<()>) -> Command) {
        let (waiter, notification) = channel();
        self.send_command(build_command(waiter));
        _ = notification.recv();
    }
}

/// The charger's end of one contact, for any transport. Dropping it tells the charger that the link is closed.
pub struct ContactHandle {
    event_loop: EventLoopHandle,
    id: ContactId,
    replies: Receiver<Result<Reply, ContactError>>,
    is_done: bool,
}

impl Endpoint for ContactHandle {
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        if self.is_done {
            return Err(ContactError::Protocol("bytes follow the end of the contact"));
        }
        self.event_loop.send_command(Command::Receive(self.id, bytes.to_vec()));
        // An evicted contact gets no reply. Its link is closed, so the transport's next read fails.
        let reply = self.replies.recv().unwrap_or(Ok(Reply::default())).inspect_err(|_| self.is_done = true)?;
        self.is_done = reply.is_last;
        Ok(reply.bytes)
    }

    fn is_done(&self) -> bool {
        self.is_done
    }
}

impl Drop for ContactHandle {
    fn drop(&mut self) {
        self.event_loop.send_command(Command::Disconnect(self.id));
    }
}
