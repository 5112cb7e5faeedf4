//! Bounds the open connections. Idle ones give way to new ones.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::routes::ClientNetwork;

/// Enough for 400,000 apps that poll every minute, if a poll takes up to five seconds.
const MAX_CONNECTION_COUNT: u64 = 65_536;
const MAX_CLIENT_CONNECTION_COUNT: usize = 64;
/// The socket, and the file that it may be sending.
const FILES_PER_CONNECTION: u64 = 2;
/// For the office's own files, and the connections of its other listeners.
const RESERVED_FILE_COUNT: u64 = 512;

/// It counts against the limits for as long as anything holds it.
pub(crate) struct Connection {
    pub client: ClientNetwork,
    request_received: Notify,
    close_requested: Arc<Notify>,
    number: u64,
    table: Arc<Mutex<OpenConnections>>,
}

impl Connection {
    pub fn note_request(&self) {
        self.request_received.notify_one();
    }

    /// Waits until the connection should close as soon as it is idle. It always gets to make its first request.
    pub async fn wait_for_eviction(&self) {
        self.request_received.notified().await;
        self.close_requested.notified().await;
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut open = self.table.lock();
        open.count -= 1;
        open.unevicted.remove(&self.number);
        let numbers = open.numbers_by_client.get_mut(&self.client).expect("an open connection is listed");
        numbers.retain(|&number| number != self.number);
        if numbers.is_empty() {
            open.numbers_by_client.remove(&self.client);
        }
    }
}

/// Connections are numbered in the order of their admission.
#[derive(Default)]
struct OpenConnections {
    count: usize,
    next_number: u64,
    /// The `close_requested` of those that may stay open between requests.
    unevicted: BTreeMap<u64, Arc<Notify>>,
    /// Each list is in ascending order.
    numbers_by_client: HashMap<ClientNetwork, Vec<u64>>,
}

pub(crate) struct ConnectionTable {
    open: Arc<Mutex<OpenConnections>>,
    max_count: usize,
}

impl ConnectionTable {
    /// Raises the process's limit of open files as far as it needs and may.
    pub fn new() -> std::io::Result<Self> {
        let file_count =
            rlimit::increase_nofile_limit(RESERVED_FILE_COUNT + FILES_PER_CONNECTION * MAX_CONNECTION_COUNT)?;
        let max_count =
            (file_count.saturating_sub(RESERVED_FILE_COUNT) / FILES_PER_CONNECTION).clamp(1, MAX_CONNECTION_COUNT);
        Ok(Self { open: Arc::default(), max_count: max_count as usize })
    }

    /// Only the newest connections, up to half of each limit, may stay open between requests.
    pub fn admit_connection(&self, client: ClientNetwork) -> Option<Arc<Connection>> {
        let OpenConnections { count, next_number, unevicted, numbers_by_client } = &mut *self.open.lock();
        let numbers = numbers_by_client.get(&client).map_or(&[][..], Vec::as_slice);
        let old_numbers = numbers.iter().rev().skip(MAX_CLIENT_CONNECTION_COUNT / 2);
        old_numbers.filter_map(|number| unevicted.remove(number)).for_each(|close| close.notify_one());
        if unevicted.len() > self.max_count / 2
            && let Some((_, close_requested)) = unevicted.pop_first()
        {
            close_requested.notify_one();
        }
        if *count >= self.max_count || numbers.len() >= MAX_CLIENT_CONNECTION_COUNT {
            return None;
        }
        let (number, close_requested) = (*next_number, Arc::new(Notify::new()));
        (*count, *next_number) = (*count + 1, number + 1);
        unevicted.insert(number, close_requested.clone());
        numbers_by_client.entry(client).or_default().push(number);
        let (request_received, table) = (Notify::new(), self.open.clone());
        Some(Arc::new(Connection { client, request_received, close_requested, number, table }))
    }
}
