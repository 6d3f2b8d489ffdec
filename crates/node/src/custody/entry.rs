//! All that a node keeps in memory of one bundle. The rest is in its record on disk.

use std::time::Duration;

use harbor_bundle::{BundleId, Lane, Lifetime, Mailbox, Route, Standing};
use harbor_region::NodeId;

use super::Second;

/// A million of these must fit a small gateway, beside the store's own index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub fingerprint: Fingerprint,
    pub to: Mailbox,
    pub lane: Lane,
    pub lifetime: Lifetime,
    pub expires: Second,
    pub role: Role,
    pub course: Course,
    pub marks: Marks,
    /// How often this node has sent a further copy.
    pub tries: u8,
    pub place: Place,
}

const _: () = assert!(size_of::<Entry>() == 28);

/// What the radio wants to know of a bundle's route before it loads it, in one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks(u8);

impl Marks {
    pub fn of(route: &Route) -> Self {
        Self((route.standing as u8) << 1).after(route)
    }

    /// The same standing, with what the radios have learnt on this route.
    pub fn after(self, route: &Route) -> Self {
        Self(route.detours.min(15) << 3 | self.afresh().0 | u8::from(route.overland))
    }

    pub fn afresh(self) -> Self {
        Self(self.0 & 0b110)
    }
}

/// The start of a bundle's id. It only finds candidates, and their records settle the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(pub u32);

impl Fingerprint {
    pub fn of(BundleId([a, b, c, d, ..]): BundleId) -> Self {
        Self(u32::from_be_bytes([a, b, c, d]))
    }
}

/// Why this node holds a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Another node's bundle, held until the next custodian has it.
    Transit,
    /// A note of whereabouts, which is for the node at its target.
    Note,
    /// A message from an app here, held until the app has its receipt.
    OwnMessage,
    /// A receipt from an app here, held until the next custodian has it.
    OwnReceipt,
}

/// What the bundle is waiting for. Queues hold bare keys and may be stale, so this has the last word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Its turn to be routed, or room on a link.
    Queued,
    /// The stream carrier's word on this handover.
    OnLink(Serial),
    /// The radio's word on this handover.
    OnAir(Serial),
    /// A planned window, in which it has room booked.
    Booked,
    /// A way to open. It is routed again when anything changes, or else at this second.
    Parked(Second),
    /// Its recipient.
    Mailbox,
    /// Its recipient, away from their home. At this second it goes back there.
    Lodged(Second),
    /// A receipt. It left at this second, and this is the copy for repair.
    Kept(Second),
}

/// Tells one handover of a key from the next. Unaligned, like [`Second`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed)]
pub struct Serial(pub u32);

/// The part of a route that this node may change. It is never written back: after a restart the
/// same decisions are made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Course {
    pub target: NodeId,
    /// Where the IP part of the way ends: at the target, or at the node that puts it on the air.
    pub via: NodeId,
    pub heir: u8,
    pub stage: Stage,
}

/// Who may still send a bundle elsewhere on the word of a note. It only rises, so notes that disagree
/// can't pass a bundle back and forth. It travels as [`Route::redirects`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Any node.
    Open,
    /// The target, or a node with an IP path to the noted place.
    Diverted,
    /// The target alone.
    Direct,
    /// Nobody.
    Final,
}

impl Stage {
    pub fn from_redirects(redirects: u8) -> Self {
        match redirects {
            0 => Self::Open,
            1 => Self::Diverted,
            2 => Self::Direct,
            _ => Self::Final,
        }
    }

    pub fn next(self) -> Self {
        Self::from_redirects(self as u8 + 1)
    }
}

impl Course {
    pub fn to(target: NodeId, stage: Stage) -> Self {
        Self { target, via: target, heir: 0, stage }
    }

    pub fn of(route: &Route) -> Self {
        let (target, stage) = (route.target, Stage::from_redirects(route.redirects));
        Self { target, via: route.exit.unwrap_or(target), heir: route.heir, stage }
    }

    /// The route of a new bundle on this course.
    pub fn route(self) -> Route {
        self.onto(Route::to(self.target))
    }

    pub fn onto(self, route: Route) -> Route {
        Route {
            target: self.target,
            exit: self.exit(),
            heir: self.heir,
            redirects: self.stage as u8,
            ..route
        }
    }

    /// The same target, with the choice of an exit undone.
    pub fn afresh(self) -> Self {
        Self { via: self.target, ..self }
    }

    pub fn turn(self, target: NodeId, stage: Stage) -> Self {
        Self { heir: self.heir, ..Self::to(target, stage) }
    }

    pub fn exit(self) -> Option<NodeId> {
        (self.via != self.target).then_some(self.via)
    }
}

impl Entry {
    pub fn is_overland(&self) -> bool {
        self.marks.0 & 1 == 1
    }

    pub fn detours(&self) -> u8 {
        self.marks.0 >> 3
    }

    pub fn standing(&self) -> Standing {
        match Standing::ALL[usize::from(self.marks.afresh().0 >> 1)] {
            Standing::Fresh if self.tries > 0 && self.is_own() => Standing::Repair,
            standing => standing,
        }
    }

    /// Low by up to two seconds. The record has the exact age.
    pub fn age(&self, now: Second) -> Duration {
        self.lifetime.duration().saturating_sub(self.expires - now)
    }

    pub fn is_own(&self) -> bool {
        matches!(self.role, Role::OwnMessage | Role::OwnReceipt)
    }
}
