//! One page of the list of [traces](super::traces), as the node keeps it.

use harbor_bundle::app::Refusal;
use harbor_bundle::{Instant, Lifetime};
use serde::{Deserialize, Serialize};

use crate::seal::Print;
use crate::{Card, Event, GroupId, MessageId, wire};

/// Expiries are rounded up to this, so that a new attachment leaves the same bytes and the node writes nothing.
const GRAIN_MICROS: u64 = 10_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trace {
    pub id: MessageId,
    pub to: Card,
    pub number: u32,
    /// In a piece it is by the later of two wall clocks, and in our records by the steady time.
    pub expiry: Instant,
    pub lifetime: Lifetime,
    /// For a copy of a post, its group and a number that its other copies share.
    pub post: Option<(GroupId, u16)>,
    /// The digests up to its own number, and up to those next to which a receipt's run is likely to begin or end.
    pub digests: [(u32, Print); 4],
    pub is_reported: bool,
}

impl Trace {
    /// It is not the message's own, which the resident may give to a new one.
    pub fn label(&self) -> MessageId {
        let named = wire::encode(&(self.post, self.post.is_none().then_some(self.id)));
        MessageId::of_group(blake3::hash(&named).as_bytes())
    }

    pub fn report(&self, group: Option<GroupId>, holds: bool) -> Event {
        Event::Forgotten { to: self.to.key, group, id: self.id, label: self.label(), holds }
    }
}

/// A draft was admitted, or else refused.
pub type Verdict = (MessageId, Option<Refusal>);
/// A group that the resident stayed in when she blocked whoever had added her, and the last byte of her turn there.
pub type KeptGroup = (GroupId, u8);

/// Version 0.6.0 sent this as it is.
#[derive(Deserialize)]
pub struct Piece {
    /// Its author's latest restore.
    pub life: u64,
    pub stamp_ms: u64,
    pub traces: Vec<Trace>,
    pub verdicts: Vec<Verdict>,
    pub kept_groups: Vec<KeptGroup>,
}

/// Traces share most of their cards and digests, so each of those is given once.
#[derive(Default, Serialize, Deserialize)]
struct Packed {
    life: u64,
    stamp_ms: u64,
    cards: Vec<Card>,
    digests: Vec<(u32, Print)>,
    traces: Vec<PackedTrace>,
    verdicts: Vec<Verdict>,
    kept_groups: Vec<KeptGroup>,
}

#[derive(Serialize, Deserialize)]
struct PackedTrace {
    id: MessageId,
    card: usize,
    digests: [usize; 4],
    expiry_grains: u64,
    lifetime: Lifetime,
    post: Option<(GroupId, u16)>,
}

fn place_in<T: PartialEq>(table: &mut Vec<T>, value: T) -> usize {
    table.iter().position(|it| *it == value).unwrap_or_else(|| {
        table.push(value);
        table.len() - 1
    })
}

impl Piece {
    pub fn pack(self) -> Vec<u8> {
        let Self { life, stamp_ms, traces, verdicts, kept_groups } = self;
        let mut packed = Packed { life, stamp_ms, verdicts, kept_groups, ..Packed::default() };
        for Trace { id, to, expiry, lifetime, post, digests, .. } in traces {
            let (card, expiry_grains) =
                (place_in(&mut packed.cards, to), expiry.as_micros().div_ceil(GRAIN_MICROS));
            let digests = digests.map(|it| place_in(&mut packed.digests, it));
            packed.traces.push(PackedTrace { id, card, digests, expiry_grains, lifetime, post });
        }
        wire::encode(&packed)
    }

    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let Packed { life, stamp_ms, cards, digests, traces, verdicts, kept_groups } =
            wire::decode(bytes).ok()?;
        let unpack = |PackedTrace { id, card, digests: places, expiry_grains, lifetime, post }| {
            let [own, before, gap, last] = places.map(|place| digests.get(place).copied());
            let (to, expiry) =
                (*cards.get(card)?, Instant::from_micros(expiry_grains.checked_mul(GRAIN_MICROS)?));
            let digests = [own?, before?, gap?, last?];
            Some(Trace { id, to, number: own?.0, expiry, lifetime, post, digests, is_reported: false })
        };
        let traces = traces.into_iter().map(unpack).collect::<Option<_>>()?;
        Some(Self { life, stamp_ms, traces, verdicts, kept_groups })
    }
}
