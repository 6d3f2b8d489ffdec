//! The link between an app and its node: who the node is, who goes first, and whether it is still there.
//!
//! It has no I/O. A driver moves its *records* over anything that is reliable and ordered, one to a
//! WebSocket message or a data channel's message. docs/internals/page.md has an overview.
//!
//! | module | job |
//! | --- | --- |
//! | `link` | The state machine |
//! | `noise` | The handshake, against the plan's key for the node |
//! | `knock` | Waiting for that at a crowded node |
//! | `lanes` | The order in which packets leave |
//! | `window` | How much may be under way, and how long an answer may take |

mod error;
mod knock;
mod lanes;
mod link;
mod noise;
mod window;

use harbor_bundle::app::{ToApp, ToNode};

pub use error::LinkError;
pub use knock::Doorstep;
pub use lanes::{SHORT_PACKET_BYTES, Speech};
pub use link::{Event, Link};
pub use noise::{Gateway, Stranger};

/// The first byte of each side's first record. It covers the packets too.
///
/// In every version, a node answers a first record of another version with this byte alone. That is how an outdated
/// app knows to call through the gateway's own page.
pub const VERSION: u8 = 6;
/// The page of an earlier gateway makes no call that it is handed in a link.
pub const FIRST_WITH_CALL_LINKS: u8 = 5;
/// What every browser's data channel takes as one message.
pub const LARGEST_RECORD_BYTES: usize = 16 << 10;

pub type AppEnd = Link<ToNode>;
pub type NodeEnd = Link<ToApp>;
