//! The real program on modems that it doesn't emulate for itself.

#[cfg(target_os = "linux")]
mod direwolf;
mod radio_test;

use std::net::{SocketAddr, TcpListener};

const HARBOR: &str = env!("CARGO_BIN_EXE_harbor");

fn free_port() -> std::io::Result<SocketAddr> {
    TcpListener::bind("127.0.0.1:0")?.local_addr()
}
