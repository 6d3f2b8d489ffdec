//! Keeps downloads from filling the Wi-Fi's queue, where mail would wait behind them.
//!
//! A socket may have little in flight, and only a few sockets send at once.

use std::convert::Infallible;
use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use socket2::SockRef;
use tokio::sync::{Semaphore, oneshot};

/// Linux doubles it. That still fills 25 Mbit/s at a round trip of 5 ms.
const SEND_BUFFER_BYTES: usize = 8 << 10;
/// Well over the send buffer, so that a turn ends only as the phone acknowledges its bytes.
const TURN_BYTES: usize = 64 << 10;
/// A phone that is far away, or has stopped reading, holds up the others for no longer.
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// A phone that takes nothing for this long is given up.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// DSCP CS1, which Wi-Fi sends as background traffic.
const BACKGROUND: u32 = 0x20;

pub type Body = StreamBody<BoxStream<'static, Result<Frame<Bytes>, Infallible>>>;

pub fn yield_to_mail(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    // The mark is a courtesy, which an IPv6 socket may refuse.
    let _ = socket.set_tos_v4(BACKGROUND);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)
}

/// Downloads that take turns with each other.
pub struct Lane(Arc<Semaphore>);

impl Lane {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Semaphore::new(at_once)))
    }

    /// A piece's turn lasts until the next piece is asked for, which is when this one has been written.
    pub fn send(&self, bytes: Bytes) -> Body {
        let next = |(mut rest, turns, last): (Bytes, Arc<Semaphore>, Option<oneshot::Sender<()>>)| async move {
            drop(last);
            if rest.is_empty() {
                return None;
            }
            let (turn, (running, ended)) = (turns.clone().acquire_owned().await.ok()?, oneshot::channel());
            tokio::spawn(async move {
                let _ = tokio::time::timeout(LONGEST_TURN, ended).await;
                drop(turn);
            });
            let piece = rest.split_to(rest.len().min(TURN_BYTES));
            Some((Ok(Frame::data(piece)), (rest, turns, Some(running))))
        };
        StreamBody::new(stream::unfold((bytes, self.0.clone(), None), next).boxed())
    }
}

/// For what fits in a send buffer. A page needs dozens of these, one after another.
pub fn at_once(bytes: Bytes) -> Body {
    StreamBody::new(stream::iter([Ok(Frame::data(bytes))]).boxed())
}

pub fn is_short(bytes: &Bytes) -> bool {
    bytes.len() <= 2 * SEND_BUFFER_BYTES
}
