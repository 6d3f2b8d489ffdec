//! The WebSocket between apps and their node: each binary message is one [`Packet`].
//!
//! [`connect`] is the app's side. The node's side, in the daemon, shares the limits and the framing.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{Sink, SinkExt, StreamExt};
use harbor_bundle::app::{LARGEST_PACKET_BYTES, Packet, PacketError, ToApp, ToNode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::{self, Message};

/// A connection's buffers grow to its largest frame and never shrink, so long packets go in pieces.
const FRAGMENT_BYTES: usize = 16 << 10;
/// Chromium cuts its messages into frames of up to this size.
const LARGEST_FRAME_BYTES: usize = 128 << 10;
/// Small, as a gateway has thousands of these. It still holds a dozen ordinary packets.
const BUFFER_BYTES: usize = 2 << 10;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A phone that walks away, or a node that loses power, closes nothing. This finds it out in 30 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);
/// A peer that takes no fragment for this long is given up.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum SocketError {
    #[error("the connection is closed")]
    Closed,
    #[error("the other side took too long")]
    TimedOut,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("not a valid WebSocket: {0}")]
    Protocol(Box<tungstenite::Error>),
    #[error("a text message came where a packet was due")]
    Text,
    #[error(transparent)]
    Packet(#[from] PacketError),
}

impl From<tungstenite::Error> for SocketError {
    fn from(error: tungstenite::Error) -> Self {
        use tungstenite::Error::{AlreadyClosed, ConnectionClosed, Io, Protocol};
        use tungstenite::error::ProtocolError::ResetWithoutClosingHandshake;
        match error {
            ConnectionClosed | AlreadyClosed | Protocol(ResetWithoutClosingHandshake) => Self::Closed,
            Io(error) => Self::Io(error),
            other => Self::Protocol(Box::new(other)),
        }
    }
}

impl From<tokio::time::error::Elapsed> for SocketError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::TimedOut
    }
}

/// Connects to a node's app port, given as `HOST:PORT`.
///
/// Keep receiving while a send is under way: a node stops reading from an app that doesn't read.
pub async fn connect(address: &str) -> Result<(PacketSender, PacketReceiver), SocketError> {
    let handshake = async {
        let stream = TcpStream::connect(address).await?;
        tune(&stream)?;
        let url = format!("ws://{address}/");
        let (socket, _) = tokio_tungstenite::client_async_with_config(url, stream, Some(limits())).await?;
        let (sink, stream) = socket.split();
        Ok((PacketSender(sink), PacketReceiver(stream)))
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

pub struct PacketSender(SplitSink<WebSocketStream<TcpStream>, Message>);

impl PacketSender {
    /// Writes the packets together. If it fails or is cancelled, the connection is of no more use.
    pub async fn send(
        &mut self,
        packets: impl IntoIterator<Item = Packet<ToNode>>,
    ) -> Result<(), SocketError> {
        send(&mut self.0, packets.into_iter().map(|packet| packet.encode())).await
    }

    /// The same for one packet, telling after each fragment how many of its bytes are written, of how many.
    pub async fn send_telling(
        &mut self,
        packet: Packet<ToNode>,
        tell: impl FnMut(usize, usize),
    ) -> Result<(), SocketError> {
        feed(&mut self.0, packet.encode(), tell).await?;
        self.send([]).await
    }
}

pub struct PacketReceiver(SplitStream<WebSocketStream<TcpStream>>);

impl PacketReceiver {
    /// Safe to cancel.
    pub async fn receive(&mut self) -> Result<Packet<ToApp>, SocketError> {
        loop {
            if let Some(packet) = decode(&self.0.next().await.ok_or(SocketError::Closed)??)? {
                return Ok(packet);
            }
        }
    }
}

pub fn limits() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_write_buffer_size(LARGEST_FRAME_BYTES)
        .max_frame_size(Some(LARGEST_FRAME_BYTES))
        .max_message_size(Some(LARGEST_PACKET_BYTES))
}

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&KEEPALIVE)
}

/// `None` for a ping or a pong, which the library answers.
pub fn decode<T: Serialize + DeserializeOwned>(message: &Message) -> Result<Option<Packet<T>>, SocketError> {
    match message {
        Message::Binary(bytes) => Ok(Some(Packet::decode(bytes)?)),
        Message::Text(_) => Err(SocketError::Text),
        Message::Close(_) => Err(SocketError::Closed),
        _ => Ok(None),
    }
}

pub async fn send(
    sink: &mut (impl Sink<Message, Error = tungstenite::Error> + Unpin),
    packets: impl Iterator<Item = Bytes>,
) -> Result<(), SocketError> {
    for packet in packets {
        feed(sink, packet, |_, _| {}).await?;
    }
    Ok(tokio::time::timeout(STALL_TIMEOUT, sink.flush()).await??)
}

async fn feed(
    sink: &mut (impl Sink<Message, Error = tungstenite::Error> + Unpin),
    mut packet: Bytes,
    mut tell: impl FnMut(usize, usize),
) -> Result<(), SocketError> {
    let (total, mut opcode) = (packet.len(), Data::Binary);
    while !packet.is_empty() {
        let fragment = packet.split_to(packet.len().min(FRAGMENT_BYTES));
        let frame = Frame::message(fragment, OpCode::Data(opcode), packet.is_empty());
        tokio::time::timeout(STALL_TIMEOUT, sink.feed(Message::Frame(frame))).await??;
        tell(total - packet.len(), total);
        opcode = Data::Continue;
    }
    Ok(())
}
