//! `cowbridge office serve`.

use std::convert::Infallible;
use std::fs;
use std::io::{IsTerminal, stderr};
use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, ensure};
use cowbridge_console::serve_console;
use cowbridge_office_service::{Daemon, OfficeDirectory, OfficeService};
use cowbridge_runtime::write_atomically;
use serde_json::json;

const PASSWORD_FILE: &str = "console-password";
const MIN_PASSWORD_LENGTH: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// The address on which the office listens for phones
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7419")]
    listen: SocketAddr,
    /// The console's address. It speaks plain HTTP, so put a TLS proxy before any other address than loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    console_listen: SocketAddr,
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

pub fn run_server(directory: &OfficeDirectory, arguments: Arguments, json: bool) -> anyhow::Result<Infallible> {
    let logger = tracing_subscriber::fmt().with_writer(stderr).with_ansi(stderr().is_terminal()).with_target(false);
    if json {
        logger.json().flatten_event(true).init()
    } else {
        logger.init()
    }
    let service = OfficeService::open(directory.clone())?;
    let bind = |address| TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"));
    let (phone_listener, console_listener) = (bind(arguments.listen)?, bind(arguments.console_listen)?);
    let (address, url) = (phone_listener.local_addr()?, format!("http://{}/", console_listener.local_addr()?));
    let (password, password_path) = (load_password(directory)?, directory.path.join(PASSWORD_FILE));
    let mut daemon = Daemon::bind(service, phone_listener)?;
    daemon.add_frontend(Box::new(move |service| {
        Ok(serve_console(console_listener, service.get_directory().get_database_path(), &password)?)
    }));
    if json {
        println!("{}", json!({ "address": address, "console": url, "password_file": password_path }));
    } else {
        println!("Phones: {address}\nConsole: {url} (the password is in {})", password_path.display());
    }
    daemon.run()
}
