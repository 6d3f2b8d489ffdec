//! Ports for programs that can't be told to take any. Each stays this process's until it ends, even while nothing
//! listens on it, so no test that runs beside this one can take it.
#![allow(dead_code, reason = "each test program uses a part")]

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

pub fn free_port() -> io::Result<SocketAddr> {
    let socket = reserve(0)?;
    socket.local_addr().inspect(|_| keep(socket))
}

/// The first of so many in a row, below the range from which the system gives out ports by itself.
pub fn free_ports(count: u16) -> io::Result<u16> {
    for first in (25_000..32_000).step_by(count.into()) {
        if let Ok(sockets) = (first..first + count).map(reserve).collect::<io::Result<Vec<_>>>() {
            sockets.into_iter().for_each(keep);
            return Ok(first);
        }
    }
    Err(io::Error::other("no ports are free"))
}

/// It binds as the only owner, and then admits a listener that names the port.
fn reserve(port: u16) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    socket.set_reuseaddr(true).and(Ok(socket))
}

/// Only Linux lets a listener share its address.
fn keep(socket: TcpSocket) {
    if cfg!(target_os = "linux") {
        std::mem::forget(socket);
    }
}
