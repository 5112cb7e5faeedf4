//! Bounds a listener's connections, and with them its threads and descriptors. An evicted one counts until its thread ends.

use std::io::ErrorKind;
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use socket2::SockRef;

use crate::{TransportError, spawn_connections};

/// Enough to retransmit a client's first bytes twice. It includes the wait in the accept queue, so a long queue of silent
/// connections drains at once.
const OPENING_GRACE_PERIOD: Duration = Duration::from_secs(1);
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Returns when the client last sent data, or else connected.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "nix panics on a shorter value than requested, which QEMU's user mode returns")]
fn find_last_input_time(stream: &TcpStream) -> Option<Instant> {
    use std::os::fd::AsRawFd;

    // The length of `tcp_info` depends on the kernel, so this reads it only up to that field.
    const INDEX: usize = std::mem::offset_of!(libc::tcp_info, tcpi_last_data_recv) / size_of::<u32>();
    let mut words = [0_u32; INDEX + 1];
    let (buffer, mut length) = (words.as_mut_ptr().cast(), size_of_val(&words) as libc::socklen_t);
    // SAFETY: `buffer` has `length` writable bytes, and every bit pattern is a valid `u32`.
    let result =
        unsafe { libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut length) };
    let silence_ms = (result == 0 && length as usize == size_of_val(&words)).then_some(words[INDEX])?;
    Instant::now().checked_sub(Duration::from_millis(silence_ms.into()))
}

#[cfg(not(target_os = "linux"))]
fn find_last_input_time(_: &TcpStream) -> Option<Instant> {
    None
}

#[derive(Clone, Copy)]
pub struct ConnectionLimits {
    /// At this count, a new connection evicts the oldest one that is not established, or else waits.
    pub max_count: usize,
    /// The same, for the connections that are not established.
    pub max_opening_count: usize,
    /// Beyond this count, establishing a connection evicts the oldest established one. `None` if the handler decides.
    pub max_established_count: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Opening(Instant),
    Established,
    Evicted,
}

struct Slot {
    stream: Arc<TcpStream>,
    phase: Phase,
}

impl Slot {
    /// Unread input shows that the handler is late, not the client.
    fn is_waiting_for_client(&self) -> bool {
        let peek_byte = || {
            SockRef::from(&self.stream)
                .recv_with_flags(&mut [MaybeUninit::uninit()], libc::MSG_PEEK | libc::MSG_DONTWAIT)
        };
        matches!(self.phase, Phase::Opening(_)) && !matches!(peek_byte(), Ok(1))
    }

    fn evict_connection(&mut self) {
        self.phase = Phase::Evicted;
        // This fails only if the peer has already disconnected.
        _ = self.stream.shutdown(Shutdown::Both);
    }
}

pub struct ConnectionPool {
    limits: ConnectionLimits,
    /// Oldest first.
    slots: Mutex<Vec<Slot>>,
    slot_freed: Condvar,
}

impl ConnectionPool {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self { limits, slots: Mutex::default(), slot_freed: Condvar::new() }
    }

    /// Blocks until there is room for `stream`.
    pub fn admit_connection(&self, stream: Arc<TcpStream>) -> Connection<'_> {
        let start = find_last_input_time(&stream).unwrap_or_else(Instant::now);
        let mut slots = self.slots.lock();
        let count_opening =
            |slots: &[Slot]| slots.iter().filter(|slot| matches!(slot.phase, Phase::Opening(_))).count();
        while slots.len() >= self.limits.max_count || count_opening(&slots) >= self.limits.max_opening_count {
            if let Some(slot) = slots.iter_mut().find(|slot| slot.is_waiting_for_client())
                && matches!(slot.phase, Phase::Opening(start) if start.elapsed() >= OPENING_GRACE_PERIOD)
            {
                slot.evict_connection();
            }
            self.slot_freed.wait_for(&mut slots, EVICTION_RETRY_DELAY);
        }
        slots.push(Slot { stream: stream.clone(), phase: Phase::Opening(start) });
        Connection { stream, pool: self }
    }
}

pub struct Connection<'a> {
    pub stream: Arc<TcpStream>,
    pool: &'a ConnectionPool,
}

impl Connection<'_> {
    /// Protects the connection from those that are not established.
    pub fn mark_established(&self) {
        let mut slots = self.pool.slots.lock();
        let is_own = |slot: &&mut Slot| Arc::ptr_eq(&slot.stream, &self.stream) && slot.phase != Phase::Evicted;
        slots.iter_mut().filter(is_own).for_each(|slot| slot.phase = Phase::Established);
        if let Some(max_count) = self.pool.limits.max_established_count {
            let established = slots.iter_mut().filter(|slot| slot.phase == Phase::Established);
            established.rev().skip(max_count).for_each(Slot::evict_connection);
        }
        self.pool.slot_freed.notify_one();
    }

    /// Waits for the client's first byte, and then marks the connection as established.
    pub fn wait_for_input(&self, timeout: Duration) -> Result<(), TransportError> {
        self.stream.set_read_timeout(Some(timeout)).map_err(TransportError::Io)?;
        loop {
            match self.stream.peek(&mut [0]) {
                Ok(0) => return Err(TransportError::Closed),
                Ok(_) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(TransportError::Timeout(timeout)),
                Err(error) if error.kind() == ErrorKind::ConnectionReset => return Err(TransportError::Closed),
                Err(error) => return Err(TransportError::Io(error)),
            }
        }
        self.mark_established();
        Ok(())
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.pool.slots.lock().retain(|slot| !Arc::ptr_eq(&slot.stream, &self.stream));
        self.pool.slot_freed.notify_one();
    }
}

/// Calls `handle_connection` on a new thread for each connection, and closes the stream when it returns.
pub fn accept_connections(
    listener: &TcpListener,
    limits: ConnectionLimits,
    handle_connection: impl Fn(&Connection) + Sync,
) -> ! {
    let (pool, handle_connection) = (ConnectionPool::new(limits), &handle_connection);
    spawn_connections(listener, |stream| {
        let connection = pool.admit_connection(stream);
        move || handle_connection(&connection)
    })
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};
    use std::net::SocketAddr;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::thread;

    use super::*;

    const LIMITS: ConnectionLimits =
        ConnectionLimits { max_count: 4, max_opening_count: 4, max_established_count: Some(2) };

    fn start_server(handle_connection: impl Fn(&Connection) + Send + Sync + 'static) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || accept_connections(&listener, LIMITS, handle_connection));
        address
    }

    fn connect_client(address: SocketAddr) -> TcpStream {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).map(|()| stream).unwrap()
    }

    fn exchange_byte(mut stream: &TcpStream) -> io::Result<()> {
        stream.write_all(&[1]).and_then(|()| stream.read_exact(&mut [0]))
    }

    #[test]
    fn silent_connections_evict_only_each_other() {
        let address = start_server(|connection| {
            if connection.wait_for_input(Duration::from_secs(600)).is_ok() {
                _ = io::copy(&mut &*connection.stream, &mut &*connection.stream);
            }
        });
        let client = connect_client(address);
        exchange_byte(&client).unwrap();
        let silent_streams = Vec::from_iter((0..20).map(|_| connect_client(address)));
        for mut stream in &silent_streams[..17] {
            assert_eq!(stream.read(&mut [0]).unwrap(), 0);
        }
        exchange_byte(&client).unwrap();
        exchange_byte(&connect_client(address)).unwrap();
    }

    #[test]
    fn silent_connection_keeps_its_slot_for_the_grace_period() {
        let address = start_server(|connection| _ = connection.wait_for_input(Duration::from_secs(600)));
        let start = Instant::now();
        let streams = Vec::from_iter((0..=LIMITS.max_count).map(|_| connect_client(address)));
        assert_eq!((&streams[0]).read(&mut [0]).unwrap(), 0);
        // The kernel counts in ticks.
        assert!(start.elapsed() >= Duration::from_millis(950));
    }

    #[test]
    fn evicted_connections_count_until_their_handlers_return() {
        static OPEN_COUNT: AtomicUsize = AtomicUsize::new(0);
        static SERVER_LOCK: Mutex<()> = Mutex::new(());
        let (busy_server, (sender, open_counts)) = (SERVER_LOCK.lock(), std::sync::mpsc::channel());
        let address = start_server(move |connection| {
            connection.mark_established();
            sender.send(OPEN_COUNT.fetch_add(1, Ordering::SeqCst) + 1).unwrap();
            drop(SERVER_LOCK.lock());
            OPEN_COUNT.fetch_sub(1, Ordering::SeqCst);
        });
        let streams = Vec::from_iter((0..40).map(|_| connect_client(address)));
        let mut counts = Vec::from_iter(open_counts.iter().take(LIMITS.max_count));
        assert_eq!((&streams[0]).read(&mut [0]).unwrap(), 0);
        drop(busy_server);
        counts.extend(open_counts.iter().take(streams.len() - LIMITS.max_count));
        assert_eq!(counts.into_iter().max(), Some(LIMITS.max_count));
    }
}
