//! A socket to listen on, on which `[::]` means the same on every machine.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

/// `[::]` hears IPv4 too, whatever the system's default. On a system with no IPv6 it hears only that.
pub fn bound_socket(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let is_both = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match Socket::new(Domain::for_address(address), kind, None) {
        Err(error) if is_both && error.raw_os_error() == Some(libc::EAFNOSUPPORT) => {
            return bound_socket((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind);
        }
        socket => socket?,
    };
    if is_both {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(kind == Type::STREAM && address.port() != 0)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}
