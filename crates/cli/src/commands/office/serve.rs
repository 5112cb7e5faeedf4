//! `cowbridge office serve`: phones, the console, other commands' actions, and the office's duties.

use std::convert::Infallible;
use std::fs;
use std::io::{IsTerminal, stderr};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cowbridge_console::serve_console;
use cowbridge_office::OfficeContact;
use cowbridge_runtime::{
    CONTACT_TIMEOUT, Endpoint, Limits, MAX_CONNECTION_COUNT, Responder, accept_connections, get_unix_time,
    serve_contact, write_atomically,
};
use cowbridge_sync::ContactError;
use cowbridge_treasury::{Bookkeeper, TreasuryError};
use serde_json::json;

use super::action::{answer_action, execute_action};
use super::directory::OfficeDirectory;

const PASSWORD_FILE: &str = "console-password";
const MIN_PASSWORD_LENGTH: usize = 16;
/// A phone's own window is usually the smaller one.
const LIMITS: Limits = Limits { timeout: CONTACT_TIMEOUT, window_bytes: 16_000_000 };
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time between two rounds of duties. News starts one earlier.
const MAX_DUTY_INTERVAL: Duration = Duration::from_secs(600);
/// After a round of duties, contacts get this many times its duration before the next.
const IDLE_FACTOR: u32 = 9;

#[derive(clap::Args)]
pub struct Arguments {
    /// The address on which the office listens for phones
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7419")]
    listen: SocketAddr,
    /// The console's address. It speaks plain HTTP, so put a TLS proxy before any other address than loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    console_listen: SocketAddr,
}

struct Server {
    books: Mutex<Bookkeeper>,
    has_news: AtomicBool,
}

impl Server {
    /// After a panic, memory may be ahead of the disk. Every thread then panics here, which ends the process.
    fn lock_books(&self) -> MutexGuard<'_, Bookkeeper> {
        self.books.lock().expect("another thread panicked while it held the office")
    }

    fn serve_phone(&self, stream: &TcpStream) {
        let contact = OfficeContact::new(&mut self.lock_books().office, LIMITS.window_bytes, get_unix_time());
        let (link, result) = match contact {
            Ok(contact) => serve_contact(stream, OfficeResponder { server: self, contact }, LIMITS),
            Err(error) => (Default::default(), Err(error.into())),
        };
        self.has_news.store(true, Ordering::Relaxed);
        match result {
            Ok(()) => tracing::info!(link.sent_bytes, link.received_bytes, "contact complete"),
            Err(error) => tracing::warn!(link.sent_bytes, link.received_bytes, %error, "contact incomplete"),
        }
    }

    /// Fails if the office can no longer write. An office that is behind its guard goes on, so that it can catch up.
    fn run_duties(&self) -> anyhow::Result<()> {
        let mut books = self.lock_books();
        match books.run_duties(get_unix_time()) {
            Ok(duties) if duties.retired_chargers.is_empty() && duties.replacements.is_empty() => {}
            Ok(duties) => tracing::info!(?duties, "signed"),
            Err(TreasuryError::Office(error)) => tracing::warn!(%error, "the books are not being updated"),
            Err(error) => return Err(error.into()),
        }
        Ok(books.office.get_node().require_storage()?)
    }
}

struct OfficeResponder<'a> {
    server: &'a Server,
    contact: OfficeContact,
}

impl Endpoint for OfficeResponder<'_> {
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        self.contact.receive(&mut self.server.lock_books().office, bytes, get_unix_time())
    }

    fn is_done(&self) -> bool {
        self.contact.is_done()
    }
}

impl Responder for OfficeResponder<'_> {
    fn abort(self) -> Result<(), ContactError> {
        self.contact.abort(&mut self.server.lock_books().office, get_unix_time())
    }
}

/// Generates the password at the first start.
fn load_password(directory: &OfficeDirectory) -> anyhow::Result<String> {
    let path = directory.path.join(PASSWORD_FILE);
    if !path.exists() {
        write_atomically(&path, |output| writeln!(output, "{}", hex::encode(rand::random::<[u8; 12]>())))?;
    }
    let password =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?.trim().to_owned();
    ensure!(
        password.len() >= MIN_PASSWORD_LENGTH,
        "{} has fewer than {MIN_PASSWORD_LENGTH} characters; delete it to get a random password",
        path.display()
    );
    Ok(password)
}

/// The caller holds the office's lock, so an existing socket is left over from an earlier run.
fn bind_socket(directory: &OfficeDirectory) -> anyhow::Result<UnixListener> {
    let path = directory.get_socket_path();
    if path.exists() {
        fs::remove_file(&path)?;
    }
    UnixListener::bind(&path).with_context(|| format!("cannot listen on {}; try a shorter --directory", path.display()))
}

/// Runs until a write fails or a thread ends. Whatever has left the process is durable, so it needs no signal handler.
pub fn run_server(directory: OfficeDirectory, arguments: Arguments, json: bool) -> anyhow::Result<Infallible> {
    let logger = tracing_subscriber::fmt().with_writer(stderr).with_ansi(stderr().is_terminal()).with_target(false);
    if json {
        logger.json().flatten_event(true).init()
    } else {
        logger.init()
    }
    let server = Arc::new(Server { books: directory.open_bookkeeper()?.into(), has_news: false.into() });
    let bind = |address| TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"));
    let (phone_listener, console_listener) = (bind(arguments.listen)?, bind(arguments.console_listen)?);
    let (address, url) = (phone_listener.local_addr()?, format!("http://{}/", console_listener.local_addr()?));
    let (socket, password) = (bind_socket(&directory)?, load_password(&directory)?);
    let (database_path, password_path) = (directory.get_database_path(), directory.path.join(PASSWORD_FILE));
    let (phone_server, action_server) = (server.clone(), server.clone());
    let mut threads: Vec<JoinHandle<anyhow::Result<()>>> = vec![
        thread::spawn(move || Ok(serve_console(console_listener, database_path, &password)?)),
        thread::spawn(move || {
            accept_connections(&phone_listener, MAX_CONNECTION_COUNT, |stream| phone_server.serve_phone(stream))
        }),
        thread::spawn(move || {
            loop {
                let (stream, _) = socket.accept()?;
                stream.set_read_timeout(Some(CONTACT_TIMEOUT))?;
                if let Err(error) =
                    answer_action(&stream, |action| execute_action(&directory, &mut action_server.lock_books(), action))
                {
                    tracing::warn!(%error, "cannot answer a command");
                }
                action_server.has_news.store(true, Ordering::Relaxed);
            }
        }),
    ];
    if json {
        println!("{}", json!({ "address": address, "console": url, "password_file": password_path }));
    } else {
        println!("Phones: {address}\nConsole: {url} (the password is in {})", password_path.display());
    }
    loop {
        let start = Instant::now();
        server.run_duties()?;
        thread::sleep((IDLE_FACTOR * start.elapsed()).min(Duration::from_secs(30)));
        while !server.has_news.swap(false, Ordering::Relaxed) && start.elapsed() < MAX_DUTY_INTERVAL {
            if let Some(thread) = threads.extract_if(.., |thread| thread.is_finished()).next() {
                thread.join().ok().context("a thread panicked")??;
                bail!("the console has stopped");
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
