//! `cowbridge phone`.

mod balance;
mod directory;
mod plan;
mod plug_in;
mod price;
mod receipts;
mod reserve;
mod session;
mod top_up;
mod usual_chargers;
mod voucher;
mod wallet;

use std::process::ExitCode;

use directory::PhoneDirectory;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: PhoneDirectory,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a wallet
    Init(wallet::InitArguments),
    /// Buy credit: write a request for the office, then apply its answer
    #[command(subcommand)]
    TopUp(top_up::Command),
    /// Show what a charger's energy costs, as far as this wallet has heard
    Price(price::Arguments),
    /// Connect to a charger, pay if --kwh is given, and exchange updates
    PlugIn(plug_in::Arguments),
    /// Show or stop this driver's running sessions at a charger
    Session(session::Arguments),
    /// Show where the credit is
    Balance(balance::Arguments),
    /// List the receipts, each as pending, final, disputed or late
    Receipts(receipts::Arguments),
    /// Move credit to a charger for an intended stop, or list or cancel such plans
    Plan(plan::Arguments),
    /// Send credit from the reserve at the office to planned stops and usual chargers
    #[command(subcommand)]
    Reserve(reserve::Command),
    /// Show or change the chargers where the driver usually charges. Credit follows a change
    UsualChargers(usual_chargers::Arguments),
    /// Add, redeem or list vouchers
    #[command(subcommand)]
    Voucher(voucher::Command),
    /// Write the wallet, with its secret key, to a file
    Backup(wallet::BackupArguments),
    /// Create a wallet from a backup
    Restore(wallet::RestoreArguments),
}

pub fn run_command(Arguments { directory, command }: Arguments) -> anyhow::Result<ExitCode> {
    if matches!(command, Command::TopUp(top_up::Command::Request(_)) | Command::Plan(_) | Command::Reserve(_)) {
        anyhow::ensure!(
            !directory.inspect_phone()?.is_guest(),
            "a guest's wallet holds only vouchers, each at its charger; a member needs another wallet from `phone init`"
        );
    }
    match command {
        Command::Init(arguments) => wallet::create_wallet(&directory, arguments),
        Command::TopUp(command) => top_up::run_command(&directory, command),
        Command::Price(arguments) => price::run_command(&directory, arguments),
        Command::PlugIn(arguments) => plug_in::run_command(&directory, arguments),
        Command::Session(arguments) => session::run_command(&directory, arguments),
        Command::Balance(arguments) => balance::run_command(&directory, arguments),
        Command::Receipts(arguments) => receipts::run_command(&directory, arguments),
        Command::Plan(arguments) => plan::run_command(&directory, arguments),
        Command::Reserve(command) => reserve::run_command(&directory, command),
        Command::UsualChargers(arguments) => usual_chargers::run_command(&directory, arguments),
        Command::Voucher(command) => voucher::run_command(&directory, command),
        Command::Backup(arguments) => wallet::back_up_wallet(&directory, arguments),
        Command::Restore(arguments) => wallet::restore_wallet(&directory, arguments),
    }
}
