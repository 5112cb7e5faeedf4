//! Accepts connections, with one thread for each.

use std::collections::VecDeque;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

/// A connection buffers at most one window, so this bounds memory as well as threads.
pub const MAX_CONNECTION_COUNT: usize = 32;
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Calls `handle_connection` on a new thread for each connection, and closes the stream when it returns.
///
/// At `max_connection_count` the oldest connection is shut down instead of refusing the new one. A payment comes first
/// in a contact, so stalled phones cannot lock a paying one out, and the evicted one loses only gossip.
pub fn accept_connections(
    listener: &TcpListener,
    max_connection_count: usize,
    handle_connection: impl Fn(&TcpStream) + Sync,
) -> ! {
    let mut streams: VecDeque<Weak<TcpStream>> = VecDeque::new();
    thread::scope(|scope| {
        loop {
            let result = listener.accept().and_then(|(stream, _)| {
                streams.retain(|stream| stream.strong_count() > 0);
                if streams.len() >= max_connection_count
                    && let Some(oldest) = streams.pop_front().and_then(|stream| stream.upgrade())
                {
                    tracing::warn!(max_connection_count, "closing the oldest connection");
                    // This fails only if the peer has already disconnected.
                    _ = oldest.shutdown(Shutdown::Both);
                }
                let (stream, handle_connection) = (Arc::new(stream), &handle_connection);
                streams.push_back(Arc::downgrade(&stream));
                thread::Builder::new().spawn_scoped(scope, move || handle_connection(&stream))
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot accept a connection");
                thread::sleep(ACCEPT_RETRY_DELAY);
            }
        }
    })
}
