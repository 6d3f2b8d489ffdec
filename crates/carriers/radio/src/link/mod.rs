//! Custody transfer between two neighbours, by selective repeat, and what each knows of the other.

pub mod grants;
pub mod guesses;
pub mod inbound;
pub mod neighbour;
pub mod news;
pub mod outbound;
pub mod shelf;
pub mod silences;

/// The most that an acknowledgement takes besides its bits for refused bundles.
const ACK_BYTES: usize = 15;

/// An acknowledgement has a bit for each bundle that is refused, and must fit one frame.
pub fn most_bundles(frame_bytes: usize) -> usize {
    8 * frame_bytes.saturating_sub(ACK_BYTES).max(1)
}
