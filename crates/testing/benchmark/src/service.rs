//! Restart time and receipt latency of a real `cowbridge charger run`.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cowbridge_harness::Founding;
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_phone_tcp::{connect, run_plug_in};
use cowbridge_runtime::CONTACT_TIMEOUT;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Link, Message, Summary};

use crate::worker::Process;

const ROUND_TRIP: Duration = Duration::from_millis(50);

pub struct Service {
    pub process: Process,
    address: SocketAddr,
    /// From the start of the process until it listens.
    pub start_duration: Duration,
}

/// The latency and the round trips count the TCP connect as one round trip.
pub struct Visit {
    pub receipt_latency: Duration,
    pub round_trip_count: u32,
    pub byte_count: u64,
}

impl Service {
    pub fn start(program: &Path, config_path: &Path) -> Result<Self> {
        let (start, mut command) = (Instant::now(), Command::new(program));
        command.args(["charger", "run", "--config"]).arg(config_path).stderr(Stdio::piped());
        let mut process = Process(command.spawn().with_context(|| format!("cannot run {}", program.display()))?);
        let mut lines = BufReader::new(process.0.stderr.take().expect("stderr is piped")).lines().map_while(Result::ok);
        let line = lines.find(|line| line.contains("listening for phones")).context("the charger did not start")?;
        let start_duration = start.elapsed();
        let port = line.split("127.0.0.1:").nth(1).and_then(|rest| rest.split(|c: char| !c.is_ascii_digit()).next());
        let address =
            (Ipv4Addr::LOCALHOST, port.with_context(|| format!("no address in line={line}"))?.parse()?).into();
        thread::spawn(move || lines.count());
        Ok(Self { process, address, start_duration })
    }

    /// Runs one contact through a proxy that delays each direction by half of [`ROUND_TRIP`].
    pub fn visit_charger(&self, phone: &mut Phone, plug_in: PlugIn) -> Result<Visit> {
        let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let start = Instant::now();
        let stream = connect(proxy.local_addr()?)?;
        thread::sleep(ROUND_TRIP);
        let (phone_side, charger_side) = (proxy.accept()?.0, connect(self.address)?);
        delay_stream(phone_side.try_clone()?, charger_side.try_clone()?)?;
        delay_stream(charger_side, phone_side)?;
        let connect_duration = start.elapsed();
        let report = run_plug_in(&stream, phone, plug_in, CONTACT_TIMEOUT);
        phone.mark_outcome_seen(&report.outcome)?;
        ensure!(report.outcome.is_synced, "the contact failed: {report:?}");
        Ok(Visit {
            receipt_latency: connect_duration + report.receipt_latency.context("the charger refused the sale")?,
            round_trip_count: 1 + report.link.round_trip_count,
            byte_count: report.link.sent_bytes + report.link.received_bytes,
        })
    }

    /// Returns the length of each log and the number of records, from the charger's summary.
    pub fn query_holdings(&self, founding: &Founding) -> Result<(Vec<u32>, u32)> {
        let mut link = Link::initiate(founding.get_directory().get_network(), DEFAULT_WINDOW_BYTES)?;
        let (mut stream, mut buffer) = (connect(self.address)?, vec![0; 65_536]);
        loop {
            match link.receive()? {
                Some(Message::Hello(_)) => link.send(&Message::Begin { accused: Vec::new(), receipts: Vec::new() })?,
                Some(Message::Summary(wire)) => {
                    let summary = Summary::decode(*wire, None)?;
                    let record_count = summary.records.get(&0).map_or(0, |run| run.end as u32);
                    return Ok((summary.logs.iter().map(|position| position.end).collect(), record_count));
                }
                Some(_) => {}
                None => {
                    stream.write_all(&link.take_output())?;
                    let byte_count = stream.read(&mut buffer)?;
                    ensure!(byte_count > 0, "the charger closed the connection before its summary");
                    link.push(&buffer[..byte_count])?;
                }
            }
        }
    }
}

/// Copies `input` to `output` in the background until either closes.
fn delay_stream(mut input: TcpStream, mut output: TcpStream) -> io::Result<()> {
    output.set_nodelay(true)?;
    let (sender, receiver) = channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 65_536];
        while let Ok(byte_count @ 1..) = input.read(&mut buffer)
            && sender.send((Instant::now() + ROUND_TRIP / 2, buffer[..byte_count].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        for (deadline, bytes) in receiver {
            thread::sleep(deadline.saturating_duration_since(Instant::now()));
            output.write_all(&bytes)?;
        }
        output.shutdown(Shutdown::Write)
    });
    Ok(())
}
