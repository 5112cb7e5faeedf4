//! `cowbridge sim`.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use cowbridge_testbed::{OfficeCommand, OfficeCommandKind, Shortening, SimOptions, simulate};

use super::replay::{ReplayArguments, print_report, save_record, start_replay_progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    replay: ReplayArguments,
    /// End each contact without notice, at a random byte of its window
    #[arg(long)]
    cut_contacts: bool,
    /// Give each contact the length that --cut-contacts would, as a window that both ends know
    #[arg(long, conflicts_with = "cut_contacts")]
    shorten_windows: bool,
    /// Let each driver buy one top-up as a voucher
    #[arg(long)]
    vouchers: bool,
    /// Number of threads; it does not affect the result [default: all cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (scenario, quorum_sets) = arguments.replay.prepare_replay()?;
    let mut office_commands = arguments.replay.read_office_commands(&scenario)?;
    office_commands
        .extend(arguments.vouchers.then_some(OfficeCommand { time: 0, kind: OfficeCommandKind::SellVouchers }));
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let (seed, allowance) = (arguments.replay.seed, arguments.replay.plan_allowance(&scenario)?);
    let progress = start_replay_progress(&scenario);
    let options = SimOptions {
        seed,
        thread_count,
        allowance,
        voting_rules: arguments.replay.voting.get_rules(),
        office_commands: &office_commands,
        shortening: (arguments.cut_contacts.then_some(Shortening::Cut))
            .or(arguments.shorten_windows.then_some(Shortening::Announced)),
        report_progress: &|| progress.advance(),
    };
    let record = simulate(&scenario, &quorum_sets, &options)?;
    drop(progress);
    let directory = &arguments.replay.output_directory;
    print_report(
        &save_record(&scenario, record, cowbridge_audit::RunKind::Simulation, directory)?,
        directory,
        arguments.replay.json,
    )
}
