//! Runs one phone's tunnel, between the UDP port and the node.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream};
use harbor_socket::SocketError;
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

use super::Datagram;
use super::port::{Path, Port};
use super::tunnel::{Ended, Tunnel};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// An open data channel, as whole messages each way. Dropping it closes the channel.
pub struct Channel {
    /// Where the other end was as it opened.
    pub host: IpAddr,
    /// Boxed for the same reason as a [`Datagram`].
    incoming: mpsc::Receiver<Box<Bytes>>,
    outgoing: PollSender<Box<Bytes>>,
}

struct Session {
    port: Arc<Port>,
    /// Where the phone last spoke from.
    path: Path,
    datagrams: mpsc::Receiver<Datagram>,
    tunnel: Box<Tunnel>,
}

/// `turn` is held until the channel opens.
pub async fn run(
    tunnel: Box<Tunnel>,
    port: Arc<Port>,
    path: Path,
    datagrams: mpsc::Receiver<Datagram>,
    opened: mpsc::Sender<Channel>,
    turn: impl Send,
) {
    let mut session = Session { port, path, datagrams, tunnel };
    let Err(error) = session.carry(opened, turn).await;
    tracing::debug!(%error, "data channel ended");
    if let Some(farewell) = session.tunnel.close(Instant::now()) {
        session.port.send(session.path, &farewell);
    }
}

impl Session {
    async fn carry(&mut self, opened: mpsc::Sender<Channel>, turn: impl Send) -> Result<Infallible, Ended> {
        tokio::time::timeout(HANDSHAKE_TIMEOUT, self.shake_hands()).await.map_err(|_| Ended::Closed)??;
        let ((to_node, incoming), (outgoing, mut from_node)) = (mpsc::channel(1), mpsc::channel(1));
        opened
            .send(Channel { host: self.path.remote.ip(), incoming, outgoing: PollSender::new(outgoing) })
            .await
            .map_err(|_| Ended::Closed)?;
        drop(turn);
        let mut message = None;
        loop {
            if message.is_none() {
                message = self.tunnel.poll_message()?;
            }
            self.flush()?;
            let has_room = self.tunnel.has_room();
            tokio::select! {
                heard = self.hear() => heard?,
                place = to_node.reserve(), if message.is_some() => {
                    place.map_err(|_| Ended::Closed)?.send(message.take().unwrap_or_default().into());
                }
                next = from_node.recv(), if has_room => self.tunnel.send(next.as_deref().ok_or(Ended::Closed)?)?,
                () = to_node.closed(), if !has_room => return Err(Ended::Closed),
            }
        }
    }

    async fn shake_hands(&mut self) -> Result<(), Ended> {
        while !self.tunnel.is_open() {
            self.flush()?;
            self.hear().await?;
        }
        Ok(())
    }

    /// Safe to cancel.
    async fn hear(&mut self) -> Result<(), Ended> {
        match tokio::time::timeout_at(self.tunnel.deadline().into(), self.datagrams.recv()).await {
            Ok(Some(heard)) => {
                let (path, datagram) = *heard;
                self.path = path;
                self.tunnel.handle_datagram(Instant::now(), &datagram)
            }
            Ok(None) => Err(Ended::Closed),
            Err(_) => self.tunnel.handle_timeout(Instant::now()),
        }
    }

    fn flush(&mut self) -> Result<(), Ended> {
        while let Some(datagram) = self.tunnel.poll_datagram(Instant::now())? {
            self.port.send(self.path, &datagram);
        }
        Ok(())
    }
}

impl Stream for Channel {
    type Item = Result<Bytes, SocketError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.incoming.poll_recv(context).map(|message| message.map(|message| Ok(*message)))
    }
}

impl Sink<Bytes> for Channel {
    type Error = SocketError;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.outgoing.poll_ready_unpin(context).map_err(gone)
    }

    fn start_send(mut self: Pin<&mut Self>, message: Bytes) -> Result<(), SocketError> {
        self.outgoing.start_send_unpin(message.into()).map_err(gone)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<(), SocketError>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<(), SocketError>> {
        self.outgoing.poll_close_unpin(context).map_err(gone)
    }
}

fn gone<T>(_: T) -> SocketError {
    SocketError::Closed
}
