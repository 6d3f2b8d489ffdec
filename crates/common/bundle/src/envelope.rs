//! The part of a bundle that never changes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Mailbox;

/// What a resident may send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Emergency,
    Normal,
    Bulk,
}

impl Class {
    pub const fn largest_body_bytes(self) -> usize {
        match self {
            Self::Emergency => 199,
            Self::Normal => 8 << 10,
            Self::Bulk => 8 << 20,
        }
    }

    /// Packing may add a byte, and a post names its group in 13 more.
    pub const fn largest_packed_bytes(self) -> usize {
        self.largest_body_bytes() + if matches!(self, Self::Emergency) { 1 } else { 14 }
    }

    pub const fn kind(self) -> Kind {
        match self {
            Self::Emergency => Kind::Emergency,
            Self::Normal => Kind::Normal,
            Self::Bulk => Kind::Bulk,
        }
    }
}

/// What an envelope holds, as far as nodes may know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    Emergency,
    Normal,
    Bulk,
    /// A receipt for an emergency text.
    UrgentReceipt,
    /// Any other word from one app to another that no resident wrote.
    Receipt,
    /// A word between nodes, such as news of a move or a whole call that one gateway hands another. It is not sealed.
    Note,
}

impl Kind {
    /// In the order of their numbers on the wire and on disk.
    pub const ALL: [Self; 6] =
        [Self::Emergency, Self::Normal, Self::Bulk, Self::UrgentReceipt, Self::Receipt, Self::Note];

    /// The most that sealing adds to a body, and the size limit of a receipt.
    pub const SEALING_BYTES: usize = 200;

    pub const fn largest_sealed_bytes(self) -> usize {
        Self::SEALING_BYTES
            + match self {
                Self::Emergency => Class::Emergency.largest_body_bytes(),
                Self::Normal => Class::Normal.largest_packed_bytes(),
                Self::Bulk => Class::Bulk.largest_packed_bytes(),
                Self::UrgentReceipt | Self::Receipt => 0,
                Self::Note => 64 << 10,
            }
    }
}

/// How long custodians keep a bundle, as a one-byte float of seconds. It rounds up, by at most an
/// eighth, so no node lets go before the sender's own exact expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lifetime(pub u8);

impl Lifetime {
    /// The least that covers 72 hours.
    pub const DEFAULT: Self = Self(120);
    /// About 48 days. Larger codes mean the same.
    pub const LONGEST: Self = Self(152);

    pub fn at_least(span: Duration) -> Self {
        (0..Self::LONGEST.0).map(Self).find(|code| code.duration() >= span).unwrap_or(Self::LONGEST)
    }

    pub fn duration(self) -> Duration {
        let code = self.min(Self::LONGEST).0;
        Duration::from_secs((8 + u64::from(code % 8)) << (code / 8))
    }

    /// What a wait is a part of. A longer life than the default makes no bundle wait longer.
    pub fn pace(self) -> Duration {
        self.min(Self::DEFAULT).duration()
    }
}

/// Names an envelope by all of its bytes, so an altered copy can't stand for the true one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BundleId(pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub to: Mailbox,
    pub kind: Kind,
    pub lifetime: Lifetime,
    pub sealed: Bytes,
}

impl Envelope {
    pub fn id(&self) -> BundleId {
        let ([home_high, home_low], [hint_high, hint_low]) =
            (self.to.home.number().to_be_bytes(), self.to.hint.to_be_bytes());
        let mut id = [0; 16];
        blake3::Hasher::new()
            .update(&[home_high, home_low, hint_high, hint_low, self.kind as u8, self.lifetime.0])
            .update(&self.sealed)
            .finalize_xof()
            .fill(&mut id);
        BundleId(id)
    }

    pub fn is_within_limits(&self) -> bool {
        self.sealed.len() <= self.kind.largest_sealed_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lifetime_rounds_up_by_at_most_an_eighth() {
        assert_eq!(Lifetime::at_least(Duration::from_secs(72 * 3600)), Lifetime::DEFAULT);
        for asked in (8..4_000_000).step_by(997).map(Duration::from_secs) {
            let kept = Lifetime::at_least(asked).duration();
            assert!(asked <= kept && kept <= asked * 9 / 8, "{asked:?} became {kept:?}");
        }
    }
}
