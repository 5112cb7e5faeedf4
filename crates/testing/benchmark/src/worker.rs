//! The measured charger, in a process of its own so that its memory can be read. It is opened like `charger run` opens
//! it, but takes bytes and the simulated time from a pipe.

use std::io::{BufReader, Read, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cowbridge_charger::{Charger, Input, Output, Tuning};
use cowbridge_charger_service::ChargerConfig;
use cowbridge_node::Node;
use cowbridge_protocol::ChargerId;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clocks::{read_cpu_time, read_wall_time};
use crate::distant::DistantUpdates;
use crate::snapshots::{SnapshotSigner, measure_snapshots};

/// As the TCP transport reads.
const STEP_BYTES: usize = 32 * 1_024;

#[derive(Deserialize, Serialize)]
pub enum Request {
    Import(Vec<Message>),
    /// Like a phone's upload, without the link. The next commit draws the conclusions.
    Deliver(DistantUpdates),
    Commit,
    /// Closes the open sessions, and starts a contact.
    Connect,
    Receive(#[serde(with = "serde_bytes")] Vec<u8>),
    Inspect,
}

#[derive(Deserialize, Serialize)]
pub struct Response {
    #[serde(with = "serde_bytes")]
    pub output: Vec<u8>,
    pub cpu_time: Duration,
    /// The wall time of the longest step, for which a sale would wait.
    pub longest_step: Duration,
}

#[derive(Deserialize, Serialize)]
pub struct Inspection {
    pub held_lengths: Vec<u32>,
    pub final_entry_count: u64,
    pub account_count: u32,
    pub resident_account_count: usize,
    pub record_count: u32,
    pub written_bytes: u64,
    pub learned_bytes: u64,
    pub learned_statement_bytes: u64,
    pub data_bytes: u64,
    /// During the imports.
    pub peak_data_bytes: u64,
    pub pruned_entry_count: u64,
    /// See [`measure_snapshots`].
    pub snapshot_sizes: Vec<(u32, u32)>,
}

fn write_value(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let bytes = encode(value);
    output.write_all(&(bytes.len() as u32).to_le_bytes())?;
    output.write_all(&bytes)?;
    Ok(output.flush()?)
}

fn read_value<T: DeserializeOwned>(input: &mut impl Read) -> Result<T> {
    let mut length = [0; 4];
    input.read_exact(&mut length).context("the other process has closed the pipe")?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut bytes)?;
    Ok(decode(&bytes)?)
}

/// Answers requests on standard input until the process is killed.
pub fn serve_requests(config_path: &Path) -> Result<()> {
    cowbridge_runtime::disable_huge_pages();
    let (mut charger, mut contact) = (ChargerConfig::read(config_path)?.open_charger()?, None);
    let (mut signer, mut peak_data_bytes) = (SnapshotSigner::default(), 0);
    loop {
        let (time, request): (i64, Request) = read_value(&mut std::io::stdin())?;
        let (cpu_start, mut outputs, mut longest_step) = (read_cpu_time(), Vec::new(), Duration::ZERO);
        match request {
            Request::Import(messages) => {
                peak_data_bytes = peak_data_bytes.max(import_messages(charger.get_node_mut(), messages, time)?);
                signer.sign_if_due(charger.get_node_mut(), time)?;
            }
            Request::Deliver(DistantUpdates { certificates, messages }) => {
                let node = charger.get_node_mut();
                certificates.into_iter().try_for_each(|certificate| node.receive_certificate(certificate, time))?;
                receive_messages(node, messages, time)?;
            }
            Request::Commit => _ = import_messages(charger.get_node_mut(), Vec::new(), time)?,
            Request::Connect => {
                for session in Vec::from_iter(charger.list_open_sessions().copied()) {
                    charger.close_session(session.sequence, session.paid_wh, time)?;
                }
                contact.into_iter().for_each(|previous| charger.handle_input(Input::Disconnected(previous)));
                contact = charger.accept_contact(DEFAULT_WINDOW_BYTES, time)?;
            }
            Request::Receive(bytes) => {
                for bytes in bytes.chunks(STEP_BYTES) {
                    charger.handle_input(Input::Received(contact.context("Receive precedes Connect")?, bytes));
                    longest_step = longest_step.max(run_until_idle(&mut charger, time)?);
                    let Some(Output::Reply(_, reply)) = charger.poll_output() else { bail!("there is no reply") };
                    outputs.push(reply?.bytes);
                }
            }
            Request::Inspect => outputs.push(encode(&inspect_node(charger.get_node(), peak_data_bytes)?)),
        }
        // The service writes each output to its socket as it is, so joining them is not the charger's work.
        let cpu_time = read_cpu_time() - cpu_start;
        write_value(&mut std::io::stdout(), &Response { output: outputs.concat(), cpu_time, longest_step })?;
    }
}

/// Returns the wall time of the longest step.
fn run_until_idle(charger: &mut Charger, time: i64) -> Result<Duration> {
    let (mut longest_step, mut start) = (Duration::ZERO, read_wall_time());
    while charger.run_step(&|_| true, time)? {
        longest_step = longest_step.max(read_wall_time() - start);
        start = read_wall_time();
    }
    Ok(longest_step)
}

fn receive_messages(node: &mut Node, messages: Vec<Message>, time: i64) -> Result<()> {
    for message in messages {
        match message {
            Message::Records(records) => ensure!(node.receive_records(records, time)? == 0, "a record run is invalid"),
            Message::Statement(bytes) => node.receive_statement(&bytes, time)?,
            Message::Segments(bytes) => ensure!(node.receive_segments(&bytes)? == 0, "a signature is invalid"),
            _ => unreachable!("history consists of records, statements and segments"),
        }
    }
    Ok(())
}

/// Returns the greatest size of the data directory.
fn import_messages(node: &mut Node, messages: Vec<Message>, time: i64) -> Result<u64> {
    receive_messages(node, messages, time)?;
    // In steps, as after a contact. A compaction in one step would raise the peak memory.
    node.defer_compaction();
    node.commit(time)?;
    let mut peak_bytes = node.get_status().data_bytes;
    while node.run_compaction_step(Tuning::default().step_write_bytes, time)? {
        peak_bytes = peak_bytes.max(node.get_status().data_bytes);
    }
    Ok(peak_bytes)
}

fn inspect_node(node: &Node, peak_data_bytes: u64) -> Result<Inspection> {
    let (replica, status) = (node.get_replica(), node.get_status());
    ensure!(status.convicted.is_empty(), "the generator wrote invalid entries: convicted={:?}", status.convicted);
    Ok(Inspection {
        held_lengths: replica.list_log_ids().map(|log| replica.get_held_length(log)).collect(),
        final_entry_count: status.final_entry_count,
        account_count: (0..)
            .map(ChargerId)
            .map_while(|log| replica.get_prefix(log))
            .map(|prefix| prefix.count_accounts())
            .sum(),
        resident_account_count: replica.count_resident_accounts(),
        // The charger may have pruned the earliest ones.
        record_count: replica.get_held_records().first().map_or(0, |run| run.end as u32),
        written_bytes: status.statistics.written_bytes,
        learned_bytes: status.statistics.sum_learned_bytes(),
        learned_statement_bytes: status.statistics.learned_statement_bytes,
        data_bytes: status.data_bytes,
        peak_data_bytes,
        pruned_entry_count: replica.list_log_ids().map(|log| u64::from(replica.get_start_length(log))).sum(),
        snapshot_sizes: measure_snapshots(node),
    })
}

/// A child process that is killed when this is dropped.
pub struct Process(pub Child);

impl Process {
    /// Returns the peak resident set size in MB.
    pub fn read_peak_memory_mb(&self) -> Result<f64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(value.context("the process status has no VmHWM")?.trim().parse::<f64>()? * 1_024.0 / 1e6)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // This fails only if the process has already exited.
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Worker {
    pub process: Process,
    responses: BufReader<ChildStdout>,
}

impl Worker {
    pub fn spawn(program: &Path, config_path: &Path) -> Result<Self> {
        let mut command = Command::new(program);
        let mut child =
            command.arg("--worker").arg(config_path).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let responses = BufReader::new(child.stdout.take().expect("stdout is piped"));
        Ok(Self { process: Process(child), responses })
    }

    pub fn send_request(&mut self, time: i64, request: Request) -> Result<Response> {
        write_value(self.process.0.stdin.as_mut().expect("stdin is piped"), &(time, request))?;
        read_value(&mut self.responses)
    }

    pub fn inspect_charger(&mut self) -> Result<Inspection> {
        Ok(decode(&self.send_request(0, Request::Inspect)?.output)?)
    }
}
