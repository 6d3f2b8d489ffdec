//! A batch has the ages with which it was packed, and its receiver counts on from the first fragment. If that left much
//! later, as after a loss or for want of duty, each poll says how long ago the batch was packed.

use std::time::Duration;

use super::Malformed;
use super::bits::{Reader, Writer};
use super::keys::{Key, Nonce};

/// A shorter wait goes uncounted, and so costs no air.
pub const UNSTATED: Duration = Duration::from_secs(20);
const STEP_S: u64 = 8;
const ORDER: u32 = 4;
/// The start of a fragment in a lane that doesn't exist. So a poll that is on time has no bits for this.
const ESCAPE: u8 = 0b1111;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Late {
    steps: u32,
    /// Under the link's key, as a greater age would shorten the bundles' lives.
    tag: u16,
}

impl Late {
    pub fn new(since_packing: Duration, link_key: &Key, nonce: Nonce) -> Self {
        let steps = (since_packing.as_secs() / STEP_S).try_into().unwrap_or(u32::MAX);
        let [high, low, ..] = link_key.for_poll(nonce).tag(&[b"late", &steps.to_be_bytes()]);
        Self { steps, tag: u16::from_be_bytes([high, low]) }
    }

    /// The time since the packing, if this is authentic.
    pub fn open(self, link_key: &Key, nonce: Nonce) -> Option<Duration> {
        let since_packing = Duration::from_secs(u64::from(self.steps) * STEP_S);
        (self == Self::new(since_packing, link_key, nonce)).then_some(since_packing)
    }

    pub(super) fn put(self, bits: &mut Writer) {
        bits.field(4, ESCAPE);
        bits.number(ORDER, self.steps);
        bits.field(u16::BITS, self.tag);
    }

    pub(super) fn take(bits: &mut Reader) -> Result<Option<Self>, Malformed> {
        let mut ahead = bits.clone();
        if ahead.field::<u8>(4)? != ESCAPE {
            return Ok(None);
        }
        *bits = ahead;
        Ok(Some(Self { steps: bits.number(ORDER)?, tag: bits.field(u16::BITS)? }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_links_key_can_make_a_batch_older() {
        let [ours, theirs] = [1, 2].map(|byte| Key::of_county(&[byte; 16]));
        let late = Late::new(Duration::from_secs(807), &ours, 7);
        assert_eq!(late.open(&ours, 7), Some(Duration::from_secs(800)));
        assert_eq!(
            [late.open(&theirs, 7), late.open(&ours, 8), Late { steps: 9000, ..late }.open(&ours, 7)],
            [None; 3]
        );
    }
}
