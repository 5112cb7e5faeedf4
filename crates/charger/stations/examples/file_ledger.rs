//! Runs the central system on a ledger made of files, to test a station without a charger.
//!
//! Usage: `file_ledger DIRECTORY`. It reads `ocpp.toml` and prints the listening address. A file
//! `payments/SEQUENCE.json` is a sale, `closes/SEQUENCE.json` is its close, and `status.json` is the status. The
//! clock runs ahead by the seconds in the optional file `clock_offset_s`.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io, thread};

use anyhow::Context;
use cowbridge_stations::{Close, OpenSession, Server, SessionLedger, Time};
use cowbridge_storage::{Disk, FileDisk};
use parking_lot::Mutex;

struct FileLedger {
    payment_directory: PathBuf,
    closes: Mutex<FileDisk>,
}

impl FileLedger {
    fn is_closed(&self, sequence: u32) -> bool {
        self.closes.lock().get_size(&format!("{sequence}.json")).expect("the closes directory is readable") > 0
    }
}

impl SessionLedger for FileLedger {
    type Error = io::Error;

    fn list_open_sessions(&self) -> Vec<OpenSession> {
        let entries = fs::read_dir(&self.payment_directory).expect("the payments directory is readable");
        // A payment that is still being written does not parse yet.
        let sessions = entries.filter_map(|entry| serde_json::from_slice(&fs::read(entry.ok()?.path()).ok()?).ok());
        sessions.filter(|session: &OpenSession| !self.is_closed(session.sequence)).collect()
    }

    fn close_session(&self, sequence: u32, delivered_wh: u32, time: i64) -> io::Result<()> {
        if self.is_closed(sequence) {
            return Ok(());
        }
        let close = serde_json::to_vec(&Close { sequence, delivered_wh, time })?;
        self.closes.lock().replace(&format!("{sequence}.json"), &close)
    }
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(io::stderr).init();
    let argument = env::args_os().nth(1).context("usage: file_ledger DIRECTORY")?;
    let directory = Path::new(&argument);
    let config = toml::from_str(&fs::read_to_string(directory.join("ocpp.toml")).context("cannot read ocpp.toml")?)?;
    let ledger = FileLedger {
        payment_directory: directory.join("payments"),
        closes: Mutex::new(FileDisk::open(&directory.join("closes"))?),
    };
    fs::create_dir_all(&ledger.payment_directory)?;
    let server = Server::bind(config, Box::new(FileDisk::open(&directory.join("state"))?))?;

    let (status, status_path) = (server.get_status_handle(), directory.join("status.json"));
    let write_status = move || -> io::Result<()> {
        let temporary_path = status_path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(&status.get_status())?)?;
        fs::rename(temporary_path, &status_path)
    };
    write_status()?;
    thread::spawn(move || {
        loop {
            thread::sleep(Duration::from_millis(20));
            write_status().expect("status.json is writable");
        }
    });
    println!("{}", server.get_local_address()?);
    let add_offset = |Time { unix_s, monotonic_s }| {
        let text = fs::read_to_string(directory.join("clock_offset_s"));
        let offset_s: u32 = text.map_or(0, |text| text.trim().parse().expect("clock_offset_s is a number"));
        Time { unix_s: unix_s + i64::from(offset_s), monotonic_s: monotonic_s + u64::from(offset_s) }
    };
    match server.run_with_clock(&ledger, add_offset)? {}
}
