//! Which commands a modem understands. The dialects share their framing, but give the same
//! command bytes different meanings, so a modem's dialect is always stated and never guessed.

pub use harbor_region::Tuning as Lora;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Dialect {
    /// Standard KISS. The modem never says that a frame has left, so the host estimates it.
    Kiss,
    /// KISS with G8BPQ's ACKMODE, in which the modem reports each frame once it is sent.
    KissAckmode,
    /// A LoRa board with RNode firmware.
    Rnode(Lora),
}
