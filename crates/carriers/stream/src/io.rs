//! What the carrier exchanges with its driver.

use bytes::Bytes;
use harbor_region::LinkId;

/// The size limit of one control message.
pub const LARGEST_CONTROL_BYTES: usize = 60 << 10;

/// The driver's name for one TCP connection. It is never used for another while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Connection(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// A dial of this link got through or, with `None`, the listener accepted a connection.
    Opened { connection: Connection, dialled: Option<LinkId> },
    /// The next bytes of the stream, cut anywhere.
    Received { connection: Connection, bytes: Bytes },
    /// The peer closed the connection, or it failed.
    Closed { connection: Connection },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Try once to connect to the other end, for [`crate::dial_timeout`]. Report nothing if that fails: the carrier
    /// dials again until a session stands, so several dials of one link may be under way.
    Dial(LinkId),
    /// The carrier bounds its bytes in flight, so the driver queues these without a limit.
    Write { connection: Connection, bytes: Bytes },
    /// Write what can be written at once, and close. No [`Input::Closed`] need follow.
    Close { connection: Connection },
}
