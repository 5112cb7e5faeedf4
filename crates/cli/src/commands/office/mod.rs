//! `cowbridge office`: parses arguments into the requests of the office service, and prints the replies.

mod abandon_log;
mod account;
mod alarms;
mod allowance;
mod allowance_plan;
mod audit_files;
mod backup;
mod bank;
mod bank_decisions;
mod duties;
mod enroll_charger;
mod fleet;
mod import;
mod init;
mod invitation;
mod languages;
mod late_sales;
mod machine;
mod money;
mod outage;
mod output;
mod phones;
mod prices;
mod recovery;
mod releases;
mod replace_charger;
mod report;
mod roads;
mod serve;
mod service_list;
mod staff;
mod tariff;
mod validators;
mod vouchers;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use cowbridge_office_service::{Actor, Call, OfficeClient, OfficeDirectory, Request, watch_progress};
use cowbridge_treasury::{Progress, ProgressTracker};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub(super) use self::output::Table;

#[derive(clap::Args)]
pub struct Arguments {
    /// The office's directory
    #[arg(long, short = 'd', global = true, value_name = "DIR", default_value = "office")]
    directory: PathBuf,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Print what the command would do, and change nothing
    #[arg(long, global = true)]
    dry_run: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Found a cooperative: create its keys, roster, genesis file and quorum sets
    Init(init::Arguments),
    /// Answer a machine's request from `charger install` with a charger's identity, enrolling the charger if it is new
    EnrollCharger(enroll_charger::Arguments),
    /// Retire a dead charger, and answer a machine's request with a successor that gets its host and its drivers' credit
    ReplaceCharger(replace_charger::Arguments),
    /// Give up a log that cannot become final, so that its charger continues in a successor log. This cannot be undone
    AbandonLog(abandon_log::Arguments),
    /// Exchange updates with phones, keep the books, and serve the web console
    Serve(serve::Arguments),
    #[command(flatten)]
    Import(import::Command),
    #[command(flatten)]
    Account(account::Command),
    #[command(flatten)]
    Invitation(invitation::Command),
    /// List, invite, limit or remove the phones of a member who has several
    #[command(subcommand)]
    Phones(phones::Command),
    /// List, check or set the languages of statements, voucher sheets and the app
    #[command(subcommand)]
    Languages(languages::Command),
    #[command(flatten)]
    Prices(prices::Command),
    #[command(flatten)]
    Money(money::Command),
    #[command(flatten)]
    Report(report::Command),
    #[command(flatten)]
    AuditFiles(audit_files::Command),
    #[command(flatten)]
    Duties(duties::Command),
    /// List, accept or reject the sales that were not final when their charger was retired
    LateSales(late_sales::Arguments),
    #[command(flatten)]
    Fleet(fleet::Command),
    #[command(flatten)]
    Releases(releases::Command),
    /// Show how long each valley's entries have waited for finality, and every alarm. Exits with 1 if there is one
    Alarms,
    /// Plan, sign, revoke or show rescue allowances. There is none by default
    Allowance(allowance::Arguments),
    /// Declare chargers unavailable from a date to a date, or list those that get no credit
    #[command(subcommand)]
    Outage(outage::Command),
    /// Give chargers, connectors or times of day another price, and hosts their own payout rate
    #[command(subcommand)]
    Tariff(tariff::Command),
    /// Show or change the chargers that validate each valley's logs
    #[command(subcommand)]
    Validators(validators::Command),
    /// Issue, print, settle and block vouchers
    #[command(subcommand)]
    Vouchers(vouchers::Command),
    /// Show or declare the roads that may close, so that validator sets stay on one side of them
    #[command(subcommand)]
    Roads(roads::Command),
    #[command(flatten)]
    Backup(backup::Command),
    #[command(flatten)]
    Recovery(recovery::Command),
    /// Import bank files, handle unmatched payments, and write payment files
    #[command(subcommand)]
    Bank(bank::Command),
    /// Manage the console's accounts, and read the audit log
    #[command(subcommand)]
    Staff(staff::Command),
}

/// Makes requests as the directory's owner.
struct Client {
    office: OfficeClient,
    is_dry_run: bool,
}

impl Client {
    fn call<C: Call>(&self, call: C) -> anyhow::Result<C::Output> {
        self.send_request(call, self.is_dry_run)
    }

    fn send_request<C: Call>(&self, call: C, is_dry_run: bool) -> anyhow::Result<C::Output> {
        let spinner = start_spinner("waiting for the office");
        let request = Request { actor: Actor::Shell, is_dry_run, action: call.into() };
        Ok(C::extract_output(
            self.office.execute_with_progress(request, &|progress| show_progress(&spinner, progress))?,
        ))
    }

    /// For the commands that are no requests, and so have no dry run.
    fn get_directory(&self) -> anyhow::Result<&OfficeDirectory> {
        ensure!(!self.is_dry_run, "this command has no dry run");
        Ok(&self.office.directory)
    }
}

/// The spinner is drawn only on a terminal, and is cleared when it is dropped.
fn start_spinner(message: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})").expect("the template is valid");
    let spinner =
        ProgressBar::new_spinner().with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}

fn show_progress(spinner: &ProgressBar, Progress { label, done_count, total_count }: Progress) {
    spinner.set_message(match total_count {
        0 => format!("{label}: {done_count}"),
        1 => label,
        _ => format!("{label}: {done_count} of {total_count}"),
    });
}

/// Shows `message`, and then the progress that `run` reports.
pub(super) fn run_with_progress<T>(message: &'static str, run: impl FnOnce(&ProgressTracker) -> T) -> T {
    let (spinner, tracker) = (start_spinner(message), ProgressTracker::default());
    watch_progress(|| tracker.get_progress(), |progress| show_progress(&spinner, progress), || run(&tracker))
}

/// The daemon has its own working directory.
fn parse_absolute_path(text: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(text)
}

pub fn run_command(Arguments { directory, json, dry_run, command }: Arguments) -> anyhow::Result<ExitCode> {
    let client = &Client { office: OfficeClient { directory: OfficeDirectory::new(directory) }, is_dry_run: dry_run };
    let output = match command {
        Command::Init(arguments) => init::run_command(client, arguments)?,
        Command::EnrollCharger(arguments) => enroll_charger::run_command(client, arguments)?,
        Command::ReplaceCharger(arguments) => replace_charger::run_command(client, arguments)?,
        Command::AbandonLog(arguments) => abandon_log::run_command(client, arguments)?,
        Command::Serve(arguments) => match serve::run_server(client.get_directory()?, arguments, json)? {},
        Command::Import(command) => import::run_command(client, command)?,
        Command::Account(command) => account::run_command(client, command)?,
        Command::Invitation(command) => invitation::run_command(client, command)?,
        Command::Languages(command) => languages::run_command(client, command)?,
        Command::Phones(command) => phones::run_command(client, command)?,
        Command::Prices(command) => prices::run_command(client, command)?,
        Command::Money(command) => money::run_command(client, command)?,
        Command::Report(command) => report::run_command(client, command)?,
        Command::AuditFiles(command) => audit_files::run_command(client, command)?,
        Command::Duties(command) => duties::run_command(client, command)?,
        Command::LateSales(arguments) => late_sales::run_command(client, arguments)?,
        Command::Fleet(command) => fleet::run_command(client, command)?,
        Command::Releases(command) => releases::run_command(client, command)?,
        Command::Alarms => alarms::run_command(client)?,
        Command::Allowance(arguments) => allowance::run_command(client, arguments)?,
        Command::Tariff(command) => tariff::run_command(client, command)?,
        Command::Outage(command) => outage::run_command(client, command)?,
        Command::Bank(command) => bank::run_command(client, command)?,
        Command::Staff(command) => staff::run_command(client, command)?,
        Command::Validators(command) => validators::run_command(client, command)?,
        Command::Vouchers(command) => vouchers::run_command(client, command)?,
        Command::Roads(command) => roads::run_command(client, command)?,
        Command::Backup(command) => backup::run_command(client, command)?,
        Command::Recovery(command) => recovery::run_command(client, command)?,
    };
    if json {
        println!("{:#}", output.json);
    } else {
        println!("{}", output.text);
    }
    if dry_run {
        eprintln!("Dry run: nothing was changed");
    }
    Ok(if output.is_failure { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
