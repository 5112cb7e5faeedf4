//! `cowbridge cluster`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Context;
use cowbridge_audit::Report;
use cowbridge_scenario::Scenario;
use cowbridge_testbed::cluster::{
    HostInput, HostOptions, HostStatus, MergedRun, Setup, SetupFile, TemporaryDirectory, Timeouts,
    hold_temporary_directory, merge_journals, request_stop, run_charger_process, run_host,
};

use super::progress::run_step;
use super::replay::{
    ReplayArguments, load_scenario, print_report, save_quorum_sets, save_record, start_replay_progress,
};

/// A contact alternates between phone, charger and fsync, so it keeps less than one core busy.
const WORKERS_PER_CORE: usize = 2;
const MAX_PRINTED_HOST_COUNT: usize = 12;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true, arg_required_else_help = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    replay: Option<ReplayArguments>,
    #[command(flatten)]
    workers: WorkerArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write setup.bin, with the scenario, the genesis file and the quorum sets
    Prepare {
        #[command(flatten)]
        replay: ReplayArguments,
        /// Number of hosts that must play the scenario [default: any]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
        host_count: Option<u16>,
    },
    /// Play one host's share of a scenario; run it again to resume
    Host(HostArguments),
    /// End a running replay early, so that `merge` reports on what has been played
    Stop {
        /// Data directory of the first host
        #[arg(long, value_name = "DIR")]
        data_directory: PathBuf,
    },
    /// Build and check the run record from the first host's data directory
    Merge(MergeArguments),
    /// Run one charger for the parent process
    #[command(hide = true)]
    ChargerProcess,
    /// Hold a temporary directory for the parent process
    #[command(hide = true)]
    TemporaryDirectory,
}

#[derive(clap::Args)]
pub struct WorkerArguments {
    /// Number of contacts that this machine's phones run at once [default: twice the number of cores]
    #[arg(long)]
    workers: Option<NonZeroUsize>,
    /// Contacts at one charger may overlap if less trace time than this lies between them; 0 runs them in order
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(i64).range(0..=cowbridge_testbed::MAX_OVERLAP_S))]
    #[arg(default_value_t = Timeouts::default().max_overlap_s)]
    max_overlap: i64,
}

#[derive(clap::Args)]
struct HostPaths {
    /// Setup file from `cluster prepare`
    #[arg(long, value_name = "FILE")]
    setup: PathBuf,
    /// Directory for the host's chargers, phones and journals; it is kept
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
}

#[derive(clap::Args)]
struct HostArguments {
    #[command(flatten)]
    paths: HostPaths,
    /// Every host's address, comma-separated, in the same order everywhere
    #[arg(long, value_name = "NAME:PORT", required = true, value_delimiter = ',', value_parser = resolve_address)]
    hosts: Vec<SocketAddr>,
    /// This host's index in --hosts, from 0
    #[arg(long, value_name = "INDEX")]
    host_index: usize,
    /// Address to listen on [default: this host's address in --hosts]
    #[arg(long, value_name = "IP")]
    bind_address: Option<IpAddr>,
    /// This host's chargers listen on consecutive ports from this one [default: ports that the system chooses]
    #[arg(long, value_name = "PORT")]
    first_charger_port: Option<u16>,
    #[command(flatten)]
    workers: WorkerArguments,
    /// Timeout of one contact
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout())]
    #[arg(default_value_t = Timeouts::default().contact.as_secs())]
    contact_timeout: u64,
    /// Silence after which contacts with another host fail instead of waiting
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout())]
    #[arg(default_value_t = Timeouts::default().peer.as_secs())]
    peer_timeout: u64,
    /// Silence after which the replay goes on without another host, which may still return
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout())]
    #[arg(default_value_t = Timeouts::default().host_loss.as_secs())]
    host_loss_timeout: u64,
    /// Silence after which the replay also starts or ends without another host; allow for its start-up and its restarts
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout())]
    #[arg(default_value_t = Timeouts::default().join.as_secs())]
    join_timeout: u64,
    /// Trace time by which a host may lead the slowest one
    #[arg(long, value_name = "SECONDS", default_value_t = Timeouts::default().max_drift_s as u32)]
    max_drift: u32,
    /// Print the status lines as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct MergeArguments {
    /// Scenario directory, which must be the one in the setup file [default: that one]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    paths: HostPaths,
    /// Directory for the run record and the report
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

fn parse_timeout() -> clap::builder::RangedU64ValueParser {
    (1..=1_000_000).into()
}

fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the name has no address")
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        None => {
            let replay = arguments.replay.context("give a scenario or a subcommand")?;
            let ((scenario, setup), directory) = (create_setup(&replay)?, &replay.output_directory);
            let run = replay_locally(&scenario, &setup, directory, &arguments.workers)?;
            return print_report(&save_run(&scenario, run, directory)?, directory, replay.json);
        }
        Some(Command::Prepare { replay, host_count }) => {
            let path = replay.output_directory.join("setup.bin");
            let (scenario, setup) = create_setup(&replay)?;
            run_step("Writing the setup file", || {
                SetupFile::new(scenario, setup, host_count.map(usize::from))?.save(&path)
            })?;
            println!(
                "{}",
                if replay.json { serde_json::json!({ "setup": path }).to_string() } else { path.display().to_string() }
            );
        }
        Some(Command::Host(arguments)) => play_host(arguments)?,
        Some(Command::Stop { data_directory }) => request_stop(&data_directory)?,
        Some(Command::Merge(arguments)) => return merge_run(arguments),
        Some(Command::ChargerProcess) => run_charger_process()?,
        Some(Command::TemporaryDirectory) => hold_temporary_directory()?,
    }
    Ok(ExitCode::SUCCESS)
}

fn create_setup(replay: &ReplayArguments) -> anyhow::Result<(Scenario, Setup)> {
    let (scenario, quorum_sets) = replay.prepare_replay()?;
    let allowance = replay.plan_allowance(&scenario)?;
    let mut setup =
        run_step("Placing the opening balances", || Setup::new(&scenario, quorum_sets, replay.seed, allowance))?;
    setup.office_commands = replay.read_office_commands(&scenario)?;
    setup.voting_rules = replay.voting.get_rules();
    Ok((scenario, setup))
}

fn merge_run(
    MergeArguments { scenario: scenario_directory, paths, output_directory, json }: MergeArguments,
) -> anyhow::Result<ExitCode> {
    let (SetupFile { setup, .. }, scenario) = SetupFile::load(&paths.setup)?;
    if let Some(directory) = scenario_directory {
        let given = load_scenario(&directory)?;
        let is_same = given.chargers == scenario.chargers && given.contacts == scenario.contacts;
        anyhow::ensure!(is_same, "{} was not prepared for the scenario {}", paths.setup.display(), directory.display());
    }
    let run = run_step("Merging the journals", || merge_journals(&scenario, &setup, &paths.data_directory))?;
    save_quorum_sets(&scenario, &setup.quorum_sets, &output_directory)?;
    print_report(&save_run(&scenario, run, &output_directory)?, &output_directory, json)
}

impl WorkerArguments {
    fn count_workers(&self) -> anyhow::Result<usize> {
        Ok(self.workers.map_or(std::thread::available_parallelism()?.get() * WORKERS_PER_CORE, NonZeroUsize::get))
    }
}

fn create_child_command(subcommand: &str) -> std::io::Result<std::process::Command> {
    let mut command = std::process::Command::new(std::env::current_exe()?);
    command.args(["cluster", subcommand]);
    Ok(command)
}

fn create_charger_command() -> std::io::Result<std::process::Command> {
    create_child_command("charger-process")
}

/// Runs a cluster of one host on loopback, with its data in a temporary directory inside `output_directory`.
pub fn replay_locally(
    scenario: &Scenario,
    setup: &Setup,
    output_directory: &Path,
    workers: &WorkerArguments,
) -> anyhow::Result<MergedRun> {
    let progress = start_replay_progress(scenario);
    let data_directory = TemporaryDirectory::create(output_directory, create_child_command("temporary-directory")?)?;
    let options = HostOptions {
        hosts: vec![(Ipv4Addr::LOCALHOST, 0).into()],
        host_index: 0,
        bind_address: Ipv4Addr::LOCALHOST.into(),
        first_charger_port: None,
        data_directory: data_directory.path.clone(),
        worker_count: workers.count_workers()?,
        timeouts: Timeouts { max_overlap_s: workers.max_overlap, ..Timeouts::default() },
        create_charger_command,
        report_progress: &|| progress.advance(),
        report_status: &drop,
    };
    run_host(&HostInput::new(scenario, setup.clone())?, &options)?;
    drop(progress);
    run_step("Merging the journals", || merge_journals(scenario, setup, &data_directory.path))
}

fn play_host(arguments: HostArguments) -> anyhow::Result<()> {
    let HostArguments { hosts, host_index, peer_timeout, .. } = arguments;
    let host_loss_timeout = arguments.host_loss_timeout.max(peer_timeout);
    let own_address = *hosts
        .get(host_index)
        .with_context(|| format!("--host-index {host_index} is out of range: --hosts has {} addresses", hosts.len()))?;
    let (start, last_status) = (Instant::now(), Mutex::new(None));
    let input = HostInput::load(&arguments.paths.setup, host_index, hosts.len())?;
    let print_status = |status: HostStatus| {
        if last_status.lock().expect("printing does not panic").replace(status.clone()).as_ref() == Some(&status) {
            return;
        }
        let elapsed_s = start.elapsed().as_secs_f64();
        if arguments.json {
            println!("{}", serde_json::json!({ "elapsed_s": elapsed_s, "status": status }));
        } else {
            let position = status.trace_hour.map_or("finished".into(), |hour| format!("trace hour {hour}"));
            let [unreachable_hosts, lost_hosts] = [status.unreachable_hosts, status.lost_hosts].map(format_hosts);
            println!("{elapsed_s:.1} s: {position}, unreachable hosts {unreachable_hosts}, lost hosts {lost_hosts}");
        }
    };
    let options = HostOptions {
        hosts,
        host_index,
        bind_address: arguments.bind_address.unwrap_or(own_address.ip()),
        first_charger_port: arguments.first_charger_port,
        data_directory: arguments.paths.data_directory,
        worker_count: arguments.workers.count_workers()?,
        timeouts: Timeouts {
            contact: Duration::from_secs(arguments.contact_timeout),
            peer: Duration::from_secs(peer_timeout),
            host_loss: Duration::from_secs(host_loss_timeout),
            join: Duration::from_secs(arguments.join_timeout.max(host_loss_timeout)),
            max_drift_s: arguments.max_drift.into(),
            max_overlap_s: arguments.workers.max_overlap,
        },
        create_charger_command,
        report_progress: &|| {},
        report_status: &print_status,
    };
    run_host(&input, &options)
}

fn format_hosts(hosts: Vec<usize>) -> String {
    match hosts.split_at(hosts.len().min(MAX_PRINTED_HOST_COUNT)) {
        (printed, []) => format!("{printed:?}"),
        (printed, omitted) => format!("{printed:?} and {} more", omitted.len()),
    }
}

/// Writes the record, its report and `cluster.json`, and the amended scenario if there is one.
pub fn save_run(scenario: &Scenario, run: MergedRun, directory: &Path) -> anyhow::Result<Report> {
    let (summary, summary_path) = (run.summary, directory.join("cluster.json"));
    std::fs::write(&summary_path, serde_json::to_string_pretty(&summary)?)
        .with_context(|| format!("cannot write {}", summary_path.display()))?;
    eprintln!(
        "Replayed in {:.1} s, at {:.0} contacts per second.",
        summary.replay_duration_s, summary.contacts_per_second
    );
    for lost in &summary.lost_hosts {
        eprintln!(
            "Host {} was lost with {} chargers, {} phones and {} receipts; {} lists them.",
            lost.host,
            lost.charger_ids.len(),
            lost.driver_ids.len(),
            lost.lost_receipts.len(),
            summary_path.display()
        );
    }
    if let Some(time) = summary.stop_time {
        eprintln!("The replay was stopped in trace hour {}, so the checks that need a drain may fail.", time / 3_600);
    }
    let save = |scenario| save_record(scenario, run.record, cowbridge_audit::RunKind::Cluster, directory);
    let Some(amended_scenario) = &run.amended_scenario else { return save(scenario) };
    let scenario_directory = directory.join("amended-scenario");
    eprintln!("The check uses {}, which says what was lost or not played.", scenario_directory.display());
    let (written, report) = rayon::join(|| amended_scenario.write(&scenario_directory), || save(amended_scenario));
    written?;
    report
}
