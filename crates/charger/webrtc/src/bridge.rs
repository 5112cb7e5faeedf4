//! Copies the bytes of one contact between a data channel and a TCP connection to the charger.
//!
//! Binary messages carry the contact. A data channel has no receive backpressure, so the gateway also sends text
//! messages, each with the decimal count of further bytes that it has passed to the charger.

use std::collections::VecDeque;
use std::future::pending;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use str0m::Rtc;
use str0m::channel::ChannelId;
use tokio::io::Interest;
use tokio::net::TcpStream;

/// The most unacknowledged bytes in each direction. SCTP's own windows are far larger. On a slow radio link they fill
/// its queue until retransmission timers expire, which wastes a fifth of the link (`journal/decisions/app/app.md`).
pub(crate) const FLOW_WINDOW_BYTES: usize = 32 * 1_024;
pub(crate) const MESSAGE_BYTES: usize = 8 * 1_024;

pub(crate) enum Transfer {
    /// The data channel has new output.
    Progressed,
    Blocked,
    /// The charger has closed its connection, and the browser has acknowledged all that it sent.
    Finished,
}

pub(crate) struct Bridge {
    channel: ChannelId,
    stream: TcpStream,
    upload: VecDeque<u8>,
    unacknowledged_bytes: usize,
    /// One message that the data channel has not accepted yet.
    download: Vec<u8>,
    is_stream_closed: bool,
}

impl Bridge {
    pub async fn connect(channel: ChannelId, charger_address: SocketAddr) -> io::Result<Self> {
        let stream = TcpStream::connect(charger_address).await?;
        stream.set_nodelay(true)?;
        Ok(Self {
            channel,
            stream,
            upload: VecDeque::new(),
            unacknowledged_bytes: 0,
            download: Vec::new(),
            is_stream_closed: false,
        })
    }

    pub fn get_channel(&self) -> ChannelId {
        self.channel
    }

    pub fn queue_upload(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.upload.len() + bytes.len() > FLOW_WINDOW_BYTES {
            return Err(io::Error::other(format!("the unread upload exceeds {FLOW_WINDOW_BYTES} bytes")));
        }
        self.upload.extend(bytes);
        Ok(())
    }

    /// Moves what can be moved without waiting, with at most one write to the data channel.
    pub fn transfer_bytes(&mut self, rtc: &mut Rtc) -> Transfer {
        self.write_stream();
        self.read_stream();
        let Some(mut channel) = rtc.channel(self.channel) else { return Transfer::Finished };
        if self.unacknowledged_bytes >= MESSAGE_BYTES
            && let Ok(true) = channel.write(false, self.unacknowledged_bytes.to_string().as_bytes())
        {
            self.unacknowledged_bytes = 0;
            return Transfer::Progressed;
        }
        if self.download.is_empty() {
            let is_finished = self.is_stream_closed && channel.buffered_amount() == 0;
            return if is_finished { Transfer::Finished } else { Transfer::Blocked };
        }
        match channel.write(true, &self.download) {
            Ok(true) => {
                self.download.clear();
                Transfer::Progressed
            }
            Ok(false) => Transfer::Blocked,
            Err(_) => Transfer::Finished,
        }
    }

    /// Waits until the TCP connection allows [`Self::transfer_bytes`] to progress.
    pub async fn wait_until_ready(&self) {
        let interests =
            [self.can_read().then_some(Interest::READABLE), (!self.upload.is_empty()).then_some(Interest::WRITABLE)];
        match interests.into_iter().flatten().reduce(Interest::add) {
            // The next read or write reports an error.
            Some(interest) => _ = self.stream.ready(interest).await,
            None => pending().await,
        }
    }

    fn can_read(&self) -> bool {
        self.download.is_empty() && !self.is_stream_closed
    }

    fn write_stream(&mut self) {
        while !self.upload.is_empty() {
            match self.stream.try_write(self.upload.as_slices().0) {
                Ok(byte_count) => self.unacknowledged_bytes += self.upload.drain(..byte_count).len(),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // The charger has ended the contact. Its last reply may still be readable.
                Err(_) => self.upload.clear(),
            }
        }
    }

    fn read_stream(&mut self) {
        if self.can_read() {
            let mut buffer = [0; MESSAGE_BYTES];
            match self.stream.try_read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(0) | Err(_) => self.is_stream_closed = true,
                Ok(byte_count) => self.download.extend_from_slice(&buffer[..byte_count]),
            }
        }
    }
}
