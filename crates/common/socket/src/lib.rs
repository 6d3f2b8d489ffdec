//! Drives the link between an app and its node on tokio: over a WebSocket, or any other pipe of records.

mod connection;
mod websocket;

use std::io;

use harbor_applink::LinkError;
use tokio_tungstenite::tungstenite;

pub use connection::{Connection, Pipe, fresh_seed};
pub use websocket::{AppConnection, HANDSHAKE_TIMEOUT, WebSocket, connect, greet, limits, open, tune};

#[derive(Debug, thiserror::Error)]
pub enum SocketError {
    #[error("the connection is closed")]
    Closed,
    #[error("the gateway hung up at the greeting, as those of the first release do")]
    Rebuffed,
    #[error("the other side took too long")]
    TimedOut,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("not a valid WebSocket: {0}")]
    Protocol(Box<tungstenite::Error>),
    #[error(transparent)]
    Link(#[from] LinkError),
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
