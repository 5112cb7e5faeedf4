//! The commands that need the office itself. One process at a time can hold it, so while `office serve` does, it runs
//! them on behalf of the caller, who reaches it through a socket that only the directory's owner can open.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use cowbridge_runtime::get_unix_time;
use cowbridge_treasury::Bookkeeper;
use serde::{Deserialize, Serialize};

use super::directory::OfficeDirectory;
use super::output::Output;
use super::{account, backup, duties, import, report, top_up};

const MAX_REQUEST_BYTES: u64 = 1 << 20;

/// Every path in the arguments is absolute, because the server has its own working directory.
#[derive(Deserialize, Serialize, clap::Subcommand)]
pub enum Action {
    /// Credit a member's imported payments to their phone, enrolling it if it is their first
    Collect(account::CollectArguments),
    /// Enrol the wallet that wrote a request file, without a member
    EnrollDriver(top_up::EnrollArguments),
    /// Credit energy without an imported payment, once per reference, and write the answer file for the phone
    TopUp(top_up::Arguments),
    /// Move an account to a new phone, which revokes the old one and unblocks the account
    ReplacePhone(account::ReplaceArguments),
    /// Revoke a member's phone until `replace-phone`
    Block(account::MemberArgument),
    /// Close a blocked account for good, and write its credit off
    CloseAccount(account::CloseArguments),
    /// Cancel an imported payment that has not been collected
    VoidPayment(account::VoidArguments),
    /// Import who is paid for each charger, and its address
    ImportChargers(import::ChargersArguments),
    /// Start or cancel the grace period before a charger is retired. Silence is never a cause
    Retire(duties::RetireArguments),
    /// Sign due retirements and replacement grants, and update the reports. `office serve` does this by itself
    RunDuties,
    /// Fix the figures of the open period for good, and start the next one
    ClosePeriod,
    /// Copy the ledger and the treasury database to a new directory. The secure directory is left out
    Backup(backup::BackupArguments),
}

pub fn parse_absolute_path(text: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(text)
}

pub fn execute_action(directory: &OfficeDirectory, books: &mut Bookkeeper, action: Action) -> anyhow::Result<Output> {
    let time = get_unix_time();
    match action {
        Action::Collect(arguments) => account::collect_payments(books, arguments, time),
        Action::EnrollDriver(arguments) => top_up::enroll_driver(books, arguments, time),
        Action::TopUp(arguments) => top_up::credit_energy(books, arguments, time),
        Action::ReplacePhone(arguments) => account::replace_phone(books, arguments, time),
        Action::Block(arguments) => account::block_account(books, arguments, time),
        Action::CloseAccount(arguments) => account::close_account(books, arguments, time),
        Action::VoidPayment(arguments) => account::void_payment(books, arguments),
        Action::ImportChargers(arguments) => import::import_chargers(books, arguments, time),
        Action::Retire(arguments) => duties::retire_charger(books, arguments, time),
        Action::RunDuties => duties::run_duties(books, time),
        Action::ClosePeriod => Ok(report::describe_reconciliation(&books.close_period(time)?)),
        Action::Backup(arguments) => backup::back_up_office(directory, books, arguments),
    }
}

pub fn run_action(directory: &OfficeDirectory, action: Action) -> anyhow::Result<Output> {
    let socket_path = directory.get_socket_path();
    let mut stream = match UnixStream::connect(&socket_path) {
        Ok(stream) => stream,
        // No server can be listening on a path that is too long for a socket.
        Err(error)
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused | ErrorKind::InvalidInput) =>
        {
            return execute_action(directory, &mut directory.open_bookkeeper()?, action);
        }
        Err(error) => return Err(error).with_context(|| format!("cannot connect to {}", socket_path.display())),
    };
    stream.write_all(&serde_json::to_vec(&action)?)?;
    stream.shutdown(Shutdown::Write)?;
    let reply: Result<Output, String> = serde_json::from_reader(BufReader::new(stream))
        .context("`office serve` did not answer; check the result before you repeat the command")?;
    reply.map_err(|message| anyhow!(message))
}

/// The server's end of [`run_action`].
pub fn answer_action(
    mut stream: &UnixStream,
    execute: impl FnOnce(Action) -> anyhow::Result<Output>,
) -> anyhow::Result<()> {
    let action = serde_json::from_reader(BufReader::new(stream.take(MAX_REQUEST_BYTES)))?;
    let reply = execute(action).map_err(|error| format!("{error:#}"));
    Ok(stream.write_all(&serde_json::to_vec(&reply)?)?)
}
