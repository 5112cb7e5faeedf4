//! The old build's side of a trial.

use std::convert::Infallible;
use std::io::{BufReader, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{self, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use cowbridge_runtime::{ChildProcess, extend_watchdog_for_start, restart_watchdog_timer};
use cowbridge_storage::FileDisk;

use super::launcher::Role;
use super::passed_builds::{BuildId, PassedBuilds};
use super::slots::{Build, get_slots_directory};
use super::trial_link::{Reply, Request, read_request, write_line};
use super::verdict::{ServiceCounts, TrialRules};
use super::write_check::WriteCheck;
use crate::ChargerConfig;

const START_TIMEOUT: Duration = Duration::from_secs(600);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(120);
/// Lets the supervisor end an unresponsive candidate before systemd ends both.
const WATCHDOG_MARGIN: Duration = Duration::from_secs(60);

/// Runs the candidate until it passes, and then becomes it. After an error the candidate has ended.
pub(super) fn supervise_trial(config: &ChargerConfig, id: &BuildId) -> anyhow::Result<Infallible> {
    let (fallback_version, fallback_format) = (config.release.software_version, config.release.format);
    let mut slots = FileDisk::open(&get_slots_directory(&config.data_directory))?;
    let mut build = Build::find_candidate(&slots, id).context("no slot holds an intact candidate")?;
    let path = build.get_path(&config.data_directory);
    let (version, passed) = (id.version, PassedBuilds::read(&config.secure_directory));
    let has_passed_before = passed.contains(id);
    let role = Role::Candidate { parent_id: process::id(), fallback_version, fallback_format, has_passed_before };
    let rules = TrialRules { min_duration: config.trial_duration };
    tracing::info!(%version, "starting a trial");
    let result = WriteCheck::open(config)
        .and_then(|write_check| Supervisor::spawn(role.build_run_command(&path), write_check))
        .and_then(|supervisor| supervisor.run_trial(&rules))
        .and_then(|supervisor| {
            passed.with_build(id.clone()).write(&config.secure_directory)?;
            build.record_pass(&mut slots)?;
            tracing::info!(%version, "the trial has passed");
            supervisor.serve_until_exit()
        });
    if let Err(error) = result {
        // This build opens the stores next.
        extend_watchdog_for_start();
        build.record_failure(&mut slots, &error)?;
        passed.write(&config.secure_directory)?;
        return Err(error);
    }
    Err(Role::Installed.restart_process(&path).into())
}

/// Dropping it kills the candidate.
struct Supervisor {
    candidate: ChildProcess,
    stream: BufReader<UnixStream>,
    write_check: WriteCheck,
    has_passed: bool,
}

impl Supervisor {
    fn spawn(mut command: Command, write_check: WriteCheck) -> anyhow::Result<Self> {
        let (stream, candidate_stream) = UnixStream::pair()?;
        command.stdin(OwnedFd::from(candidate_stream));
        let candidate = ChildProcess::spawn(command).context("it cannot be executed")?;
        Ok(Self { candidate, stream: BufReader::new(stream), write_check, has_passed: false })
    }

    fn run_trial(mut self, rules: &TrialRules) -> anyhow::Result<Self> {
        self.serve_until_heartbeat(START_TIMEOUT)?;
        let start = Instant::now();
        while !rules.judge_candidate(self.serve_until_heartbeat(HEARTBEAT_TIMEOUT)?, start.elapsed())? {}
        Ok(self)
    }

    /// The session that has passed the trial may still be open, so a crash, a hang or a refused write is still a failure.
    fn serve_until_exit(mut self) -> anyhow::Result<()> {
        self.has_passed = true;
        loop {
            if let Err(error) = self.serve_until_heartbeat(HEARTBEAT_TIMEOUT) {
                let has_succeeded = self.candidate.poll_status()?.is_some_and(|status| status.success());
                return if has_succeeded { Ok(()) } else { Err(error) };
            }
        }
    }

    fn serve_until_heartbeat(&mut self, timeout: Duration) -> anyhow::Result<ServiceCounts> {
        restart_watchdog_timer(timeout + WATCHDOG_MARGIN);
        let deadline = Instant::now() + timeout;
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()).filter(|time| !time.is_zero()) {
            self.stream.get_ref().set_read_timeout(Some(remaining))?;
            let counts = match read_request(&mut self.stream) {
                Ok((Request::Heartbeat(counts), _)) => Some(counts),
                Ok((Request::Write(write), bytes)) => {
                    let result = self.write_check.check_write(&write, &bytes);
                    result.with_context(|| format!("the previous build refuses its write to {}", write.file))?;
                    None
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::InvalidData => bail!("its request is unreadable: {error}"),
                Err(_) => bail!("it has ended with {}", self.candidate.wait_until(deadline)?),
            };
            // If the candidate has ended, the next read reports how.
            _ = write_line(self.stream.get_mut(), &Reply { has_passed: self.has_passed });
            if let Some(counts) = counts {
                return Ok(counts);
            }
        }
        bail!("it has not responded for {timeout:?}")
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_harness::Cooperative;

    use super::*;
    use crate::updater::write_check::tests::create_write_check;

    #[test]
    fn candidate_whose_event_loop_hangs_fails_although_it_keeps_writing() {
        let write = r#"{"write":{"directory":"data","file":"archive","operation":"append","byte_count":0}}"#;
        for script in ["exec sleep 1000".to_owned(), format!("while echo '{write}' >&0; do read reply; done")] {
            let mut command = Command::new("sh");
            command.args(["-c", &script]);
            let mut supervisor = Supervisor::spawn(command, create_write_check(&Cooperative::default())).unwrap();
            let error = supervisor.serve_until_heartbeat(Duration::from_millis(200)).unwrap_err();
            assert_eq!(error.to_string(), "it has not responded for 200ms");
        }
    }
}
