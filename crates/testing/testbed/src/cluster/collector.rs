//! The first host's TCP listener, which serves the office and collects the journals, and the other hosts' uploads.

use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::journal::{HostJournal, JournalCopy};
use super::layout::FIRST_HOST;
use super::office::{JournaledOffice, OfficeRequest};
use super::wire::{Connector, read_frame, write_frame, write_value};
use crate::clerk::host_office_contact;

const MAX_UPLOAD_BYTES: u64 = 1 << 20;

#[derive(Deserialize, Serialize)]
pub(super) enum Request {
    /// Answered with an `Option<WalletUpdate>`.
    Office(OfficeRequest),
    /// Followed by the frames of a phone's contact with the office.
    OnlineContact { driver: u32, time: i64 },
    /// Answered with the copy's size. With `is_last`, `bytes` end the journal of a host that has finished.
    Upload { host: usize, offset: u64, bytes: Vec<u8>, is_last: bool },
}

pub(super) struct Collector {
    pub office: Mutex<JournaledOffice>,
    /// By host, without the first. The flag says that the copy is whole and durable.
    copies: Vec<(Mutex<JournalCopy>, AtomicBool)>,
}

impl Collector {
    pub fn open(data_directory: &Path, host_count: usize, office: JournaledOffice) -> anyhow::Result<Self> {
        let open_copy = |host| Ok((JournalCopy::open(data_directory, host)?.into(), false.into()));
        let copies = (FIRST_HOST + 1..host_count).map(open_copy).collect::<anyhow::Result<_>>()?;
        Ok(Self { office: office.into(), copies })
    }

    fn get_copy(&self, host: usize) -> Option<&(Mutex<JournalCopy>, AtomicBool)> {
        self.copies.get(host.checked_sub(FIRST_HOST + 1)?)
    }

    pub fn has_whole_journal(&self, host: usize) -> bool {
        self.get_copy(host).is_some_and(|(_, is_whole)| is_whole.load(Ordering::SeqCst))
    }

    /// A broken connection is no error: the other host repeats its request.
    pub fn serve_connection(&self, stream: &TcpStream, connector: Connector) -> anyhow::Result<()> {
        match connector.read_request(stream) {
            Ok(Request::Office(request)) => {
                let update = self.office.lock().handle_request(&request)?;
                _ = write_value(stream, &update);
            }
            Ok(Request::OnlineContact { driver, time }) => self.office.lock().use_clerk(|clerk| {
                clerk.record_online_driver(driver, time);
                host_office_contact(&mut clerk.office, time, |radio| {
                    while read_frame(stream).is_ok_and(|bytes| radio.send(&bytes))
                        && radio.receive().is_some_and(|reply| write_frame(stream, &reply).is_ok())
                    {
                    }
                })
            })?,
            Ok(Request::Upload { host, offset, bytes, is_last }) => {
                let Some((copy, is_whole)) = self.get_copy(host) else { return Ok(()) };
                let mut copy = copy.lock();
                let copied_bytes = copy.extend(offset, &bytes)?;
                if is_last && copied_bytes == offset + bytes.len() as u64 && !is_whole.load(Ordering::SeqCst) {
                    copy.sync()?;
                    is_whole.store(true, Ordering::SeqCst);
                }
                _ = write_value(stream, &copied_bytes);
            }
            Err(_) => {}
        }
        Ok(())
    }
}

/// Streams a host's journal to the first host. Only durable bytes leave, so a power loss cannot make the copy diverge.
pub(super) struct Uploader<'a> {
    pub host: usize,
    pub journal: &'a HostJournal,
    pub connector: Connector,
    pub collector_address: SocketAddr,
    pub copied_bytes: u64,
}

impl Uploader<'_> {
    /// Sends what the copy lacks, if the first host answers.
    pub fn upload_journal(&mut self, is_finished: bool) -> anyhow::Result<()> {
        loop {
            let (host, offset) = (self.host, self.copied_bytes);
            let (bytes, size) = self.journal.read_bytes(offset, MAX_UPLOAD_BYTES)?;
            let is_last = is_finished && offset + bytes.len() as u64 == size;
            let request = Request::Upload { host, offset, bytes, is_last };
            let Ok(copied_bytes) = self.connector.call(self.collector_address, &request) else { return Ok(()) };
            self.copied_bytes = copied_bytes;
            if copied_bytes == size {
                return Ok(());
            }
        }
    }
}
