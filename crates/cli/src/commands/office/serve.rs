//! `cowbridge office serve`.

use std::convert::Infallible;
use std::fs;
use std::io::{IsTerminal, stderr};
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Context;
use cowbridge_console::{serve_console, serve_metrics};
use cowbridge_member_api::MemberServer;
use cowbridge_office_service::staff::{AddStaff, ListStaff, PasswordHash};
use cowbridge_office_service::{Actor, Daemon, Execute, OfficeDirectory, OfficeService};
use cowbridge_runtime::write_output_file;
use cowbridge_treasury::{Role, StaffAccount};
use serde_json::json;

const PASSWORD_FILE: &str = "console-password";
const FIRST_LOGIN: &str = "treasurer";

#[derive(clap::Args)]
pub struct Arguments {
    /// The address on which the office listens for phones
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7419")]
    listen: SocketAddr,
    /// The console's address. It speaks plain HTTP, so put a TLS proxy before any other address than loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    console_listen: SocketAddr,
    /// Serve Prometheus metrics at /metrics on this address. They need no login, and name valleys and chargers
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
}

/// Unless a treasurer exists, creates one with the password in `path`, which is generated if it is missing.
fn create_first_account(service: &OfficeService, path: &Path) -> anyhow::Result<()> {
    let is_first_account =
        |account: &StaffAccount| account.role == Some(Role::Treasurer) || account.login == FIRST_LOGIN;
    if service.call(Actor::Shell, ListStaff)?.iter().any(is_first_account) {
        return Ok(());
    }
    if !path.exists() {
        write_output_file(path, |output| writeln!(output, "{}", super::staff::generate_password()))?;
    }
    let password = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let password_hash = PasswordHash::new(password.trim())
        .with_context(|| format!("delete {} to get a random password", path.display()))?;
    service.call(
        Actor::Shell,
        AddStaff { login: FIRST_LOGIN.into(), name: String::new(), role: Role::Treasurer, password_hash },
    )?;
    Ok(())
}

pub fn run_server(directory: &OfficeDirectory, arguments: Arguments, json: bool) -> anyhow::Result<Infallible> {
    let logger = tracing_subscriber::fmt().with_writer(stderr).with_ansi(stderr().is_terminal()).with_target(false);
    if json {
        logger.json().flatten_event(true).init()
    } else {
        logger.init()
    }
    let service = OfficeService::open(directory.clone())?;
    let bind =
        |address| cowbridge_runtime::bind_listener(address).with_context(|| format!("cannot listen on {address}"));
    let (phone_listener, console_listener) = (bind(arguments.listen)?, bind(arguments.console_listen)?);
    let (address, url) = (phone_listener.local_addr()?, format!("http://{}/", console_listener.local_addr()?));
    let password_path = directory.path.join(PASSWORD_FILE);
    create_first_account(&service, &password_path)?;
    // Backups have the accounts, but not this file.
    let password_path = Some(password_path).filter(|path| path.exists());
    let member_server = directory.read_app_config()?.map(MemberServer::bind).transpose()?;
    let mut daemon = Daemon::bind(service, phone_listener)?;
    daemon.add_frontend(Box::new(move |service| Ok(serve_console(console_listener, service)?)));
    if json {
        println!("{}", json!({ "address": address, "console": url, "password_file": password_path }));
    } else {
        let hint = match password_path {
            Some(path) => format!("the first password is in {}", path.display()),
            None => "`office staff` enables accounts and resets passwords".into(),
        };
        println!("Phones: {address}\nConsole: {url} ({hint})");
    }
    if let Some(listener) = arguments.metrics_listen.map(bind).transpose()? {
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        daemon.add_frontend(Box::new(move |service| Ok(serve_metrics(listener, service)?)));
    }
    if let Some(server) = member_server {
        tracing::info!(url = server.get_url(), address = %server.get_local_address()?, "serving the app");
        daemon.add_frontend(Box::new(move |service| match server.run(service)? {}));
    }
    daemon.run()
}
