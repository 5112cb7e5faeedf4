//! Accepts connections, with one thread for each.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Linux's default for `somaxconn`. The standard library asks for 128.
const ACCEPT_QUEUE_LENGTH: i32 = 4_096;
const MAX_BIND_ATTEMPT_COUNT: u32 = 100;

/// Binds with a long accept queue, in which connections wait in order of arrival until they are admitted.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    socket2::SockRef::from(&listener).listen(ACCEPT_QUEUE_LENGTH)?;
    Ok(listener)
}

/// Binds a TCP listener, and calls `bind_udp` with its address. For port 0 the kernel selects a port that is free only
/// for TCP, so this tries others while the UDP port is in use.
pub fn bind_port_pair<T>(
    address: SocketAddr,
    mut bind_udp: impl FnMut(SocketAddr) -> io::Result<T>,
) -> io::Result<(TcpListener, T)> {
    let mut attempt_count = 1;
    loop {
        let listener = bind_listener(address)?;
        let can_retry = address.port() == 0 && attempt_count < MAX_BIND_ATTEMPT_COUNT;
        match bind_udp(listener.local_addr()?) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && can_retry => attempt_count += 1,
            socket => return Ok((listener, socket?)),
        }
    }
}

/// Calls `admit_connection` for each connection in turn, and runs the handler that it returns on a new thread.
pub fn spawn_connections<Handler: FnOnce() + Send>(
    listener: &TcpListener,
    mut admit_connection: impl FnMut(Arc<TcpStream>) -> Handler,
) -> ! {
    thread::scope(|scope| {
        loop {
            let result = listener
                .accept()
                .and_then(|(stream, _)| thread::Builder::new().spawn_scoped(scope, admit_connection(stream.into())));
            if let Err(error) = result {
                tracing::warn!(%error, "cannot accept a connection");
                thread::sleep(ACCEPT_RETRY_DELAY);
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn only_port_0_moves_to_another_port_if_the_udp_port_is_in_use() {
        let mut occupant = None;
        let bind_after_occupant = |address| {
            if occupant.is_none() {
                occupant = Some(UdpSocket::bind(address)?);
            }
            UdpSocket::bind(address)
        };
        let (listener, socket) = bind_port_pair("127.0.0.1:0".parse().unwrap(), bind_after_occupant).unwrap();
        assert_eq!(listener.local_addr().unwrap(), socket.local_addr().unwrap());
        let occupied_address = occupant.as_ref().unwrap().local_addr().unwrap();
        assert_eq!(bind_port_pair(occupied_address, UdpSocket::bind).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }
}
