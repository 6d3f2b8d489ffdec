//! The WebSocket as a pipe: each binary message is one record.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use harbor_applink::{AppEnd, Event, Gateway, LARGEST_RECORD_BYTES, LinkError};
use harbor_bundle::Instant;
use harbor_bundle::app::ToNode;
use harbor_region::Plan;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, WebSocketConfig};

use crate::{Connection, SocketError, fresh_seed};

/// Small, as a gateway has thousands of these. It still holds a dozen ordinary packets.
const BUFFER_BYTES: usize = 2 << 10;
/// The library's buffers grow to the largest frame, and never shrink. With its header, this fills a TCP segment.
const FRAGMENT_BYTES: usize = 1444;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A machine that loses power closes nothing. This finds it out in 30 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);

pub type AppConnection = Connection<ToNode, WebSocket>;

/// The bare pipe to `HOST:PORT`.
pub async fn open(address: &str) -> Result<WebSocket, SocketError> {
    let stream = TcpStream::connect(address).await?;
    tune(&stream)?;
    let url = format!("ws://{address}/");
    Ok(WebSocket(tokio_tungstenite::client_async_with_config(url, stream, Some(limits())).await?.0))
}

/// Connects to `HOST:PORT`, and returns once whoever answers has proved to be a node of the plan.
pub async fn connect(address: &str, plan: Arc<Plan>) -> Result<(AppConnection, Gateway), SocketError> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, async { greet(open(address).await?, plan).await }).await?
}

/// The same on a pipe that is open, with no limit of its own.
pub async fn greet(socket: WebSocket, plan: Arc<Plan>) -> Result<(AppConnection, Gateway), SocketError> {
    let mut connection = Connection::new(AppEnd::dial(Instant::ZERO, fresh_seed()?, plan), socket);
    match connection.next().await {
        Ok(Event::Opened(gateway)) => Ok((connection, gateway)),
        Ok(_) => Err(LinkError::Malformed.into()),
        Err(SocketError::Closed) => Err(SocketError::Rebuffed),
        Err(error) => Err(error),
    }
}

pub fn limits() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_write_buffer_size(4 * LARGEST_RECORD_BYTES)
        .max_frame_size(Some(LARGEST_RECORD_BYTES))
        .max_message_size(Some(LARGEST_RECORD_BYTES))
}

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&KEEPALIVE)
}

pub struct WebSocket(pub WebSocketStream<TcpStream>);

impl WebSocket {
    /// Closes it with a reason that any WebSocket client can show, whatever its version of the link.
    pub async fn refuse(&mut self, error: LinkError) {
        let frame = CloseFrame { code: CloseCode::Protocol, reason: error.to_string().into() };
        let _ = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.0.close(Some(frame))).await;
    }
}

impl Stream for WebSocket {
    type Item = Result<Bytes, SocketError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        loop {
            return Poll::Ready(match ready!(self.0.poll_next_unpin(context)?) {
                Some(Message::Binary(record)) => Some(Ok(record)),
                Some(Message::Text(_)) => Some(Err(LinkError::Malformed.into())),
                Some(Message::Close(_)) | None => None,
                // The library answers a WebSocket's own pings.
                Some(_) => continue,
            });
        }
    }
}

impl Sink<Bytes> for WebSocket {
    type Error = SocketError;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.0.poll_ready_unpin(context).map_err(SocketError::from)
    }

    fn start_send(mut self: Pin<&mut Self>, mut record: Bytes) -> Result<(), SocketError> {
        let mut kind = Data::Binary;
        loop {
            let fragment = record.split_to(record.len().min(FRAGMENT_BYTES));
            let frame = Frame::message(fragment, OpCode::Data(kind), record.is_empty());
            self.0.start_send_unpin(Message::Frame(frame))?;
            if record.is_empty() {
                return Ok(());
            }
            kind = Data::Continue;
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.0.poll_flush_unpin(context).map_err(SocketError::from)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.0.poll_close_unpin(context).map_err(SocketError::from)
    }
}
