//! A charger's machine in the cluster: its directories, and the child process that runs on them.

use std::fs;
use std::io::BufReader;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::thread::JoinHandle;

use anyhow::Context;
use cowbridge_audit::Metrics;
use cowbridge_node::provision_identity;
use cowbridge_protocol::ChargerId;
use cowbridge_storage::FileDisk;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::charger_process::{
    ChargerOptions, ChargerReport, DATA_DIRECTORY, ProcessUsage, SECURE_DIRECTORY, remove_directory,
};
use super::host::Input;
use super::journal::{Entry, HostJournal};
use super::recorder::{DeferredRows, Recorder};
use super::wire::{read_value, write_value};
use crate::{DataDirectory, SiteEvent, World};

/// What a host's machines share.
pub(super) struct Supervisor {
    pub create_charger_command: fn() -> std::io::Result<Command>,
    /// One thread: a child gets its parent-death signal when the *thread* that spawned it ends.
    pub spawner: rayon::ThreadPool,
    pub recorder: Arc<Recorder>,
    pub journal: Arc<HostJournal>,
    pub inputs: Sender<Input>,
}

struct Process {
    child: Child,
    port: u16,
    is_exit_expected: Arc<AtomicBool>,
    report_reader: Option<JoinHandle<()>>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.is_exit_expected.store(true, Ordering::SeqCst);
        _ = self.child.kill().and_then(|()| self.child.wait());
        _ = self.report_reader.take().map(JoinHandle::join);
    }
}

pub(super) struct Machine {
    pub options: ChargerOptions,
    process: Option<Process>,
    stop_count: u32,
    pause_count: u32,
}

impl Machine {
    pub fn new(options: ChargerOptions) -> Self {
        Self { options, process: None, stop_count: 0, pause_count: 0 }
    }

    pub fn install(&self, world: &World) -> anyhow::Result<()> {
        remove_directory(&self.options.directory)?;
        let mut secure_disk = FileDisk::open(&self.options.directory.join(SECURE_DIRECTORY))?;
        Ok(provision_identity(&mut secure_disk, &world.derive_charger_identity(self.options.charger))?)
    }

    /// Returns the port of the charger, unless it is stopped or paused.
    pub fn get_port(&self) -> Option<u16> {
        self.process.as_ref().filter(|_| self.pause_count == 0).map(|process| process.port)
    }

    /// Notes which outages are in force after `event`, and touches neither the process nor the disks.
    pub fn count_outage(&mut self, event: SiteEvent) {
        match event {
            SiteEvent::Stop | SiteEvent::Destroy => self.stop_count += 1,
            SiteEvent::Start(_) => self.stop_count -= 1,
            SiteEvent::Pause => self.pause_count += 1,
            SiteEvent::Resume => self.pause_count -= 1,
            SiteEvent::CopyData(_) => {}
        }
    }

    /// The effect on the disks is idempotent, so a host that loses power before journaling it can repeat it.
    pub fn apply_event(&mut self, event: SiteEvent, supervisor: &Supervisor) -> anyhow::Result<()> {
        let data_directory = self.options.directory.join(DATA_DIRECTORY);
        match event {
            SiteEvent::CopyData(fault_index) => copy_directory(&data_directory, &self.get_copy_path(fault_index))?,
            SiteEvent::Start(DataDirectory::Copy(fault_index)) => {
                copy_directory(&self.get_copy_path(fault_index), &data_directory)?
            }
            SiteEvent::Start(DataDirectory::Empty) => remove_directory(&data_directory)?,
            SiteEvent::Destroy => {
                self.kill_process();
                remove_directory(&self.options.directory)?
            }
            SiteEvent::Start(DataDirectory::Kept) | SiteEvent::Stop | SiteEvent::Pause | SiteEvent::Resume => {}
        }
        self.count_outage(event);
        self.update_process(supervisor)
    }

    fn get_copy_path(&self, fault_index: usize) -> PathBuf {
        self.options.directory.join(format!("copy-{fault_index}"))
    }

    /// Kills, starts, stops or continues the process, as the outages in force require.
    pub fn update_process(&mut self, supervisor: &Supervisor) -> anyhow::Result<()> {
        if self.stop_count > 0 {
            self.kill_process();
            return Ok(());
        }
        let process = match &mut self.process {
            Some(process) => process,
            None => self.process.insert(
                start_process(&self.options, supervisor)
                    .with_context(|| format!("cannot start the process of charger={}", self.options.charger))?,
            ),
        };
        let signal = if self.pause_count > 0 { Signal::SIGSTOP } else { Signal::SIGCONT };
        Ok(kill(Pid::from_raw(process.child.id() as i32), signal)?)
    }

    /// Returns once everything that the process reported is in the journal.
    pub fn kill_process(&mut self) {
        self.process = None;
    }
}

fn start_process(options: &ChargerOptions, supervisor: &Supervisor) -> anyhow::Result<Process> {
    let mut command = (supervisor.create_charger_command)()?;
    // Outside the terminal's process group, Ctrl-C reaches only the host, whose death then ends the charger.
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
    let child = supervisor.spawner.install(|| command.spawn())?;
    let mut process = Process { child, port: 0, is_exit_expected: Arc::default(), report_reader: None };
    let stdin = process.child.stdin.as_ref().expect("it is piped");
    write_value(stdin, options)?;
    let mut reports = BufReader::new(process.child.stdout.take().expect("it is piped"));
    let Ok(ChargerReport::Listening { port }) = read_value(&mut reports) else {
        anyhow::bail!("it ended before it was listening");
    };
    let (charger, is_exit_expected) = (options.charger, process.is_exit_expected.clone());
    let (journal, recorder, inputs) =
        (supervisor.journal.clone(), supervisor.recorder.clone(), supervisor.inputs.clone());
    process.port = port;
    process.report_reader = Some(std::thread::spawn(move || {
        if !forward_reports(charger, reports, (&journal, &recorder), &inputs)
            && !is_exit_expected.load(Ordering::SeqCst)
        {
            _ = inputs.send(Input::Failure(anyhow::anyhow!("the process of charger={charger} ended unexpectedly")));
        }
    }));
    Ok(process)
}

/// Runs until the process ends. Returns whether it announced a crash.
fn forward_reports(
    charger: ChargerId,
    mut reports: BufReader<ChildStdout>,
    (journal, recorder): (&HostJournal, &Recorder),
    inputs: &Sender<Input>,
) -> bool {
    let (mut metrics, mut is_crashing) = (Metrics::default(), false);
    let (mut usage, mut deferred_rows) = (ProcessUsage::default(), DeferredRows::default());
    while let Ok(report) = read_value(&mut reports) {
        match report {
            ChargerReport::Observed { observation, time } => {
                recorder.record_step(observation, time, &mut deferred_rows)
            }
            ChargerReport::ContactEnded { event, metrics: totals, usage: latest_usage } => {
                (metrics, usage) = (totals, latest_usage);
                _ = inputs.send(Input::ContactEnded(event));
            }
            ChargerReport::Crashing => is_crashing = true,
            ChargerReport::Listening { .. } => {}
        }
    }
    recorder.record_deferred_rows(deferred_rows);
    journal.append(&Entry::Metrics(metrics));
    journal.append(&Entry::ProcessEnded { charger, usage });
    is_crashing
}

/// Replaces `destination` by a durable copy of the flat directory `source`. A missing `source` counts as empty.
pub(super) fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    remove_directory(destination)?;
    drop(FileDisk::open(destination)?);
    if source.exists() {
        for entry in fs::read_dir(source)? {
            let entry = entry?;
            fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    // Opening a disk syncs its files.
    Ok(FileDisk::open(destination).map(drop)?)
}
