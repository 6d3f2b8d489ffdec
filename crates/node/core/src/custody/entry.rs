//! All that a node keeps in memory of one bundle. The rest is in its record on disk.

use std::time::Duration;

use harbor_bundle::{BundleId, Deferral, Kind, Lane, Lifetime, Mailbox, Route, Standing, Trail};
use harbor_region::NodeId;
use harbor_store::Key;

use super::{Second, Tag};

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
    pub deferral: Deferral,
    /// How often this node has sent a further copy.
    pub tries: u8,
    pub place: Place,
    pub trail: Trail,
    /// Its record has the fields that only mail between counties needs.
    pub has_long_header: bool,
    /// This node has made it as a spare, and nobody has let go of a copy on its word.
    pub goes_round: bool,
}

/// An entry as the index holds it. A million of these must fit a small gateway, beside the store's own index.
#[derive(Clone, Copy)]
pub struct Packed {
    pub fingerprint: Fingerprint,
    /// The home's and the target's.
    numbers: [u16; 2],
    hint: u16,
    lifetime: Lifetime,
    expires: Second,
    /// From the top: whether it has a [`Passport`], the lane, and two bits each of the role and the stage.
    kinds: u8,
    marks: Marks,
    deferral: Deferral,
    tries: u8,
    place: Place,
}

const _: () = assert!(size_of::<Packed>() == 24);

/// The rest of an entry, which only mail between counties has.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Passport {
    codes: [u16; 2],
    trail: Trail,
    has_long_header: bool,
    goes_round: bool,
}

impl Packed {
    const HAS_PASSPORT: u8 = 1 << 7;

    pub fn of(entry: Entry) -> (Self, Option<Passport>) {
        let Entry { fingerprint, to, lifetime, expires, course, marks, deferral, tries, place, .. } = entry;
        let nodes = [to.home, course.target];
        let codes = nodes.map(|node| (node.0 >> u16::BITS) as u16);
        let Entry { trail, has_long_header, goes_round, .. } = entry;
        let passport = Passport { codes, trail, has_long_header, goes_round };
        let passport = (passport != Passport::default()).then_some(passport);
        let kinds = passport.map_or(0, |_| Self::HAS_PASSPORT)
            | (entry.lane as u8) << 4
            | (entry.role as u8) << 2
            | course.stage as u8;
        let (numbers, hint) = (nodes.map(NodeId::number), to.hint);
        (
            Self { fingerprint, numbers, hint, lifetime, expires, kinds, marks, deferral, tries, place },
            passport,
        )
    }

    pub fn hint(&self) -> u16 {
        self.hint
    }

    pub fn has_passport(self) -> bool {
        self.kinds & Self::HAS_PASSPORT != 0
    }

    pub fn unpack(self, Passport { codes, trail, has_long_header, goes_round }: Passport) -> Entry {
        let Self { fingerprint, numbers, hint, lifetime, expires, kinds, marks, deferral, tries, place } =
            self;
        let [home, target] =
            [0, 1].map(|it| NodeId(u32::from(codes[it]) << u16::BITS | u32::from(numbers[it])));
        let (lane, role) = (Lane::ALL[usize::from(kinds >> 4 & 7)], Role::ALL[usize::from(kinds >> 2 & 3)]);
        let (to, course) = (Mailbox { home, hint }, Course::to(target, Stage::from_redirects(kinds & 3)));
        Entry {
            fingerprint,
            to,
            lane,
            lifetime,
            expires,
            role,
            course,
            marks,
            deferral,
            tries,
            place,
            trail,
            has_long_header,
            goes_round,
        }
    }
}

/// Small facts in one byte. From the top: the record is of version 1, it is an emergency, a spare copy has gone round a
/// window, it is excess that has been let out, it last left by a link, standing, and overland.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks(u8);

/// The marks that change while a bundle is held.
#[derive(Clone, Copy, Debug)]
pub enum Flag {
    Overland = 1,
    LeftByLink = 1 << 3,
    /// Excess that has had its turn to leave its origin.
    LetOut = 1 << 4,
    Detoured = 1 << 5,
}

impl Marks {
    const STANDING: u8 = 3 << 1;
    const EMERGENCY: u8 = 1 << 6;
    const FIRST_VERSION: u8 = 1 << 7;

    pub fn of(kind: Kind, route: &Route, is_first_version: bool) -> Self {
        let emergency = u8::from(kind == Kind::Emergency) * Self::EMERGENCY;
        Self(emergency | (u8::from(is_first_version) * Self::FIRST_VERSION))
            .with_standing(route.standing)
            .with(Flag::Overland, route.overland)
    }

    /// It was flagged as one, whatever its lane.
    pub fn is_emergency(self) -> bool {
        self.0 & Self::EMERGENCY != 0
    }

    pub fn with_standing(self, standing: Standing) -> Self {
        Self(self.0 & !Self::STANDING | (standing as u8) << 1)
    }

    pub fn with(self, flag: Flag, is_set: bool) -> Self {
        Self(self.0 & !(flag as u8) | (u8::from(is_set) * flag as u8))
    }

    pub fn is_let_out(self) -> bool {
        self.0 & Flag::LetOut as u8 != 0
    }

    pub fn has_detoured(self) -> bool {
        self.0 & Flag::Detoured as u8 != 0
    }

    pub fn in_latest_version(self) -> Self {
        Self(self.0 & !Self::FIRST_VERSION)
    }

    pub fn left_by_link(self) -> bool {
        self.0 & Flag::LeftByLink as u8 != 0
    }

    pub fn is_overland(self) -> bool {
        self.0 & Flag::Overland as u8 != 0
    }

    pub fn is_first_version(self) -> bool {
        self.0 & Self::FIRST_VERSION != 0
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

impl Role {
    const ALL: [Self; 4] = [Self::Transit, Self::Note, Self::OwnMessage, Self::OwnReceipt];
}

/// What this node owes a bundle. It follows from the rest of the entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It is the custodian, and this may be the only copy.
    Carry,
    /// An app has submitted it here.
    Own,
    /// A further copy, for one place where its reader may be.
    Spare,
    /// Another has taken it, and it is kept only in case.
    Aside,
}

/// What the bundle is waiting for. Queues hold bare keys and may be stale, so this has the last word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Its turn to be routed.
    Queued,
    /// Its turn in the router's queue, and then a carrier's word on this handover.
    Leaving(Serial),
    /// A way to open. It is routed again when anything changes, or else at this second.
    Parked(Second),
    /// Its recipient.
    Mailbox,
    /// Its recipient, away from their home. At this second it goes back there.
    Visiting(Second),
    /// A receipt. It left at this second, and this is the copy for repair.
    Kept(Second),
}

/// Tells one handover of a key from the next. Unaligned, like [`Second`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed)]
pub struct Serial(pub u32);

/// The part of a route that this node may change. It is written back only when two copies merge: after a
/// restart the same decisions are made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Course {
    pub target: NodeId,
    pub stage: Stage,
}

/// Why a bundle is bound for its target. It travels as [`Route::redirects`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// That is its keeper: the home, or the first heir that stands.
    Open,
    /// The sender last saw the recipient there.
    Hinted,
    /// The keeper knows of one claimant, who is there.
    Forwarded,
    /// One claimant is there, and any others get their own copies.
    Copy,
}

impl Stage {
    pub fn from_redirects(redirects: u8) -> Self {
        match redirects {
            0 => Self::Open,
            1 => Self::Hinted,
            2 => Self::Forwarded,
            _ => Self::Copy,
        }
    }
}

impl Course {
    pub fn to(target: NodeId, stage: Stage) -> Self {
        Self { target, stage }
    }

    pub fn of(route: &Route) -> Self {
        Self::to(route.target, Stage::from_redirects(route.redirects))
    }

    /// The route of a new bundle on this course.
    pub fn route(self) -> Route {
        self.onto(Route::to(self.target))
    }

    pub fn onto(self, route: Route) -> Route {
        Route { target: self.target, redirects: self.stage as u8, ..route }
    }
}

impl Entry {
    pub fn tag(&self, key: Key) -> Tag {
        Tag::of(key, self)
    }

    pub fn purpose(&self) -> Purpose {
        match self.role {
            Role::OwnMessage | Role::OwnReceipt => Purpose::Own,
            Role::Transit if matches!(self.place, Place::Kept(_)) => Purpose::Aside,
            // No first copy ever travels as a repair, so this one is not all that is left of its message.
            Role::Transit if (self.course.stage, self.standing()) == (Stage::Copy, Standing::Repair) => {
                Purpose::Spare
            }
            Role::Transit | Role::Note => Purpose::Carry,
        }
    }

    pub fn is_spare(&self) -> bool {
        self.purpose() == Purpose::Spare
    }

    pub fn standing(&self) -> Standing {
        match Standing::ALL[usize::from((self.marks.0 & Marks::STANDING) >> 1)] {
            Standing::Fresh if self.tries > 0 && self.is_own() => Standing::Repair,
            standing => standing,
        }
    }

    /// Low by up to two seconds. The record has the exact age.
    pub fn age(&self, now: Second) -> Duration {
        self.lifetime.duration().saturating_sub(self.expires - now)
    }

    /// False for emergencies, demoted ones too, and for their receipts, which pass a node whose disk is failing.
    pub fn needs_disk(&self) -> bool {
        !self.lane.is_urgent()
            && !self.marks.is_emergency()
            && self.standing() != Standing::Demoted
            && self.role != Role::Note
    }

    pub fn is_own(&self) -> bool {
        matches!(self.role, Role::OwnMessage | Role::OwnReceipt)
    }
}
