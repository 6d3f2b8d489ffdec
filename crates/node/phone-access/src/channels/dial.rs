//! What a browser does, for the tests and benchmarks that need more phones than a machine has browsers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use is::stun::{StunMessage, TransId};
use tokio::sync::mpsc;

use super::port::{Path, Port};
use super::tunnel::Tunnel;
use super::{Channel, ICE_PASSWORD, QUEUED_DATAGRAMS, session, sign};

const ASK_EVERY: Duration = Duration::from_millis(200);

/// Asks until a gateway answers.
pub async fn dial(gateway: SocketAddr) -> io::Result<Channel> {
    let any: IpAddr =
        if gateway.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = std::net::UdpSocket::bind((any, 0))?;
    let name = format!("{}:phone", socket.local_addr()?.port());
    let (port, path) = (Arc::new(Port::new(socket)?), Path { remote: gateway, local: None });
    let (mut request, mut buffer) = ([0; 256], vec![0; super::port::BUFFER_BYTES]);
    let question = StunMessage::binding_request(&name, TransId::new(), true, 1, 1, true);
    let length =
        question.to_bytes(Some(ICE_PASSWORD.as_bytes()), &mut request, sign).map_err(io::Error::other)?;
    port.send(path, &request[..length]);
    while tokio::time::timeout(ASK_EVERY, port.receive(&mut buffer)).await.is_err() {
        port.send(path, &request[..length]);
    }

    let ((inbox, datagrams), (opened, mut channels)) = (mpsc::channel(QUEUED_DATAGRAMS), mpsc::channel(1));
    let tunnel = Tunnel::new(Instant::now(), true).map_err(io::Error::other)?;
    let session = session::run(tunnel.into(), port.clone(), path, datagrams, opened, ());
    let listen = async move {
        loop {
            let (path, datagrams) = port.receive(&mut buffer).await;
            for datagram in datagrams.filter(|datagram| datagram[0] > 3) {
                let _ = inbox.send(Box::new((path, datagram.into()))).await;
            }
        }
    };
    tokio::spawn(async move {
        tokio::select! { () = session => {}, () = listen => {} }
    });
    channels.recv().await.ok_or(io::ErrorKind::TimedOut.into())
}
