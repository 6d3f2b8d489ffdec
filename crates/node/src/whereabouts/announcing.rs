//! Notes over radio, where each costs most of a frame. They travel as bundles, and only to the nodes
//! where the resident's mail gathers: their home, or else its heirs, and the node that they last used.
//!
//! Nobody answers a note, and its holder may be destroyed, so it is sent again with back-off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lane, Lifetime, ResidentKey, Whereabouts as Note};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::Whereabouts;
use crate::context::Context;
use crate::custody::{Course, Stage};

/// The first byte of a note's envelope.
const NOTE_V1: u8 = 1;

/// After a restart, links need this long to come up and show that no radio is needed.
const SETTLING: Duration = Duration::from_secs(5);

/// The wait between refreshes doubles from the first to the longest.
const FIRST_REFRESH: Duration = Duration::from_secs(1800);
const LONGEST_REFRESH: Duration = Duration::from_secs(4 * 3600);

/// A shelter may hold thousands, so it refreshes one note at a time, the longest overdue first. Those
/// are the likeliest to have died with their home.
const CALM_PACE: Duration = Duration::from_secs(30);
const BUSY_PACE: Duration = Duration::from_secs(90);

/// Until a new note that the store had no room for is tried again.
const FULL_REST: Duration = Duration::from_secs(60);

/// A note outlives several refreshes, and is of no use after that.
const NOTE_LIFE: Duration = Duration::from_secs(24 * 3600);

/// New notes, and then refreshes, in one call of `drive`.
const SLICE: usize = 256;

pub struct Announcements {
    /// Residents whose notes have yet to be sent, and the node that each last used.
    new: BTreeMap<ResidentKey, Option<NodeId>>,
    new_rests_until: Instant,
    /// When each refresh is due, and the wait that led up to it.
    refreshes: BTreeSet<(Instant, ResidentKey, Duration)>,
    refreshing: BTreeSet<ResidentKey>,
    refreshes_rest_until: Instant,
}

impl Announcements {
    pub fn new(now: Instant) -> Self {
        Self {
            new: BTreeMap::new(),
            new_rests_until: now + SETTLING,
            refreshes: BTreeSet::new(),
            refreshing: BTreeSet::new(),
            refreshes_rest_until: now,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.new_due().into_iter().chain(self.refresh_due()).min()
    }

    /// A note that this node knew already was announced when it was new.
    pub(super) fn start(
        &mut self,
        now: Instant,
        resident: ResidentKey,
        previous: Option<NodeId>,
        is_news: bool,
    ) {
        if is_news {
            self.new.insert(resident, previous);
        }
        if self.refreshing.insert(resident) {
            self.refreshes.insert((now + FIRST_REFRESH, resident, FIRST_REFRESH));
        }
    }

    fn new_due(&self) -> Option<Instant> {
        (!self.new.is_empty()).then_some(self.new_rests_until)
    }

    fn refresh_due(&self) -> Option<Instant> {
        self.refreshes.first().map(|&(due, ..)| due.max(self.refreshes_rest_until))
    }
}

impl Whereabouts {
    pub fn announce<D: Disk>(&mut self, cx: &mut Context<D>) {
        for _ in 0..SLICE {
            if self.announcements.new_due().is_some_and(|due| due <= cx.now) {
                self.announce_next(cx);
            } else if self.announcements.refresh_due().is_some_and(|due| due <= cx.now) {
                self.refresh_next(cx);
            } else {
                return;
            }
        }
    }

    fn announce_next<D: Disk>(&mut self, cx: &mut Context<D>) {
        let Some((resident, previous)) = self.announcements.new.pop_first() else { return };
        let Some(note) = self.own_note(cx, &resident) else { return };
        // Heirs stand in for a home, but nobody stands in for a node that was only visited.
        let visited = previous.filter(|&node| node != note.home).map(|node| Course::to(node, Stage::Final));
        let mut courses = [Course::to(note.home, Stage::Direct)].into_iter().chain(visited);
        if !courses.all(|course| self.send_note(cx, &note, course)) {
            self.announcements.new.insert(resident, previous);
            self.announcements.new_rests_until = cx.now + FULL_REST;
        }
    }

    fn refresh_next<D: Disk>(&mut self, cx: &mut Context<D>) {
        let Some((_, resident, waited)) = self.announcements.refreshes.pop_first() else { return };
        let is_attached = self.directory.get(&resident).is_some_and(|resident| resident.app.is_some());
        let Some(note) = self.own_note(cx, &resident).filter(|note| is_attached && note.home != cx.me) else {
            self.announcements.refreshing.remove(&resident);
            return;
        };
        if !cx.routes.reaches(note.home) {
            cx.tally.count("notes_refreshed");
            cx.custody.take_in(cx.now, bundle_of(&note, Course::to(note.home, Stage::Direct)), || false);
            let wait = cx.routes.estimate(cx.now, note.home, Lane::Text, 0);
            let pace = if wait.is_some_and(|wait| wait <= CALM_PACE) { CALM_PACE } else { BUSY_PACE };
            self.announcements.refreshes_rest_until = cx.now + pace;
        }
        let wait = (waited * 2).min(LONGEST_REFRESH);
        self.announcements.refreshes.insert((cx.now + wait, resident, wait));
    }

    fn own_note<D: Disk>(&self, cx: &mut Context<D>, resident: &ResidentKey) -> Option<Note> {
        self.directory.get(resident)?.note.filter(|note| note.at == cx.me)
    }

    /// False if the store has no room. A node that an IP path reaches has heard the note by gossip.
    fn send_note<D: Disk>(&mut self, cx: &mut Context<D>, note: &Note, course: Course) -> bool {
        cx.routes.reaches(course.target)
            || cx.custody.take_in(cx.now, bundle_of(note, course), || false).is_some()
    }

    /// Reads a note that has reached the node that it was bound for.
    pub fn open_note<D: Disk>(&mut self, cx: &mut Context<D>, envelope: &Envelope) {
        let body = envelope.sealed.strip_prefix(&[NOTE_V1]);
        match body.and_then(|body| postcard::from_bytes(body).ok()) {
            Some(note) => _ = self.learn(cx, note, None),
            None => cx.tally.drop("malformed_note"),
        }
    }
}

fn bundle_of(note: &Note, course: Course) -> Bundle {
    let sealed = postcard::to_extend(note, vec![NOTE_V1]).expect("a note always encodes").into();
    let envelope =
        Envelope { to: note.mailbox(), kind: Kind::Note, lifetime: Lifetime::at_least(NOTE_LIFE), sealed };
    Bundle { envelope, route: course.route(), age: Duration::ZERO }
}
