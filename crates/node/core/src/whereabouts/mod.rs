//! Who is where.
//!
//! The `directory` holds the residents who have attached here, and the latest note of each one who has moved. Notes within the
//! `coverage` reach every node by `gossip` over IP links. Any other way they go by `announcing`, in `batches`, only to the node
//! last visited and the *keeper* of their resident's mail: the home, or its first standing heir. Those hear of `crowds` whose
//! news is late. The `register` tells the heirs, and other nodes make `inquiries`. Those that go `abroad` must prove themselves.

pub mod abroad;
pub mod addressing;
pub mod alerts;
mod announcing;
pub mod batches;
mod coverage;
mod crowds;
pub mod detours;
mod directory;
pub mod gossip;
mod inquiries;
mod passes;
mod refreshing;
mod register;
pub mod releases;
pub mod spares;
pub mod standbys;

use std::time::Duration;

use harbor_bundle::app::Attach;
use harbor_bundle::{Instant, Whereabouts as Signed};
use harbor_region::NodeId;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use crate::apps::AppId;
use crate::context::Context;
use crate::custody::Sender;
mod sealed;

pub use abroad::crosses_borders;
use announcing::Announcements;
pub use batches::{DESK_NOTE_V1, tells_of_moves};
use directory::Resident;
pub use directory::{Claimant, Directory};
use gossip::Gossip;
use inquiries::Inquiries;
use passes::Passes;
use register::Register;

/// A node speaks for a visitor for this long after they were last attached. Its word lasts as long, so a
/// false note with a high stamp does not outlive the node that forged it.
const WORD_LIFE: Duration = Duration::from_secs(24 * 3600);

/// Where a resident has gone. Of two notes, the later one holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    pub at: NodeId,
    pub stamp_ms: u64,
    /// The resident's own signature stays off the air, so a note that came by radio is a node's word.
    signed: Option<Box<Signed>>,
}

impl From<Signed> for Note {
    fn from(signed: Signed) -> Self {
        Self { at: signed.at, stamp_ms: signed.stamp_ms, signed: Some(Box::new(signed)) }
    }
}

/// Whether the plan names this node to stand in for that home, in its own county or from another.
fn is_heir<D>(cx: &Context<D>, home: NodeId) -> bool {
    let plan = cx.routes.graph().plan();
    plan.heirs(home).contains(&cx.me) || plan.region.heirs_abroad(home).contains(&cx.me)
}

/// An app that is put back to a backup can sign one stamp for two places, and its keeper may have heard of the other first.
/// So a note for this node loses to its like. If she is here, her app is told of that, and signs a later one.
fn break_tie<D>(cx: &Context<D>, id: Sender, note: Note) -> Note {
    let held = cx.directory.get(id).and_then(|known| known.note.as_ref());
    let is_tie = held.is_some_and(|it| (it.at, it.stamp_ms) == (cx.me, note.stamp_ms) && it.signed.is_some())
        && abroad::local_name(cx, note.at) != cx.me
        && note.signed.as_ref().is_none_or(|signed| signed.is_authentic());
    if is_tie { Note { stamp_ms: note.stamp_ms.saturating_add(1), signed: None, ..note } } else { note }
}

pub struct Whereabouts {
    gossip: Gossip,
    announcements: Announcements,
    register: Register,
    inquiries: Inquiries,
    /// Apps whose residents have since attached to another node.
    superseded: Vec<AppId>,
    pub passes: Passes,
}

impl Whereabouts {
    pub fn new(now: Instant) -> Self {
        Self {
            gossip: Gossip::default(),
            announcements: Announcements::new(now),
            register: Register::default(),
            inquiries: Inquiries::default(),
            superseded: Vec::new(),
            passes: Passes::default(),
        }
    }

    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.announcements.drive(cx);
        self.gossip(cx);
        self.register.drive(cx);
        self.passes.drive(cx);
        self.seal_desk_notes(cx);
    }

    pub fn deadline(&self) -> Option<Instant> {
        [
            self.announcements.deadline(),
            self.gossip.deadline(),
            self.register.deadline(),
            self.passes.deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn poll_superseded(&mut self) -> Option<AppId> {
        self.superseded.pop()
    }

    /// Takes note of a resident who has just proved their key here. True if they bring news of a move.
    pub fn welcome<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, attach: &Attach) -> bool {
        let (id, home, uptime) = (Sender::of(&attach.key), attach.home, cx.custody.clock.uptime(cx.now));
        // A restart may have swallowed their note before it left. And once this node has stopped speaking for them, its word
        // lapses at their keeper, where an older note may replace it.
        let is_first_visit =
            cx.directory.get(id).is_none_or(|known| !known.has_attached || !batches::is_staying(cx, known));
        if home == cx.me && cx.directory.get(id).is_none_or(|known| known.home != home) {
            self.register.note_change(id);
        }
        cx.directory.update(cx.custody.store_mut(), id, home, |known| {
            known.since.get_or_insert(uptime);
            known.previous = attach.previous;
        });
        let here = if home.is_abroad() { abroad::full_name(cx, cx.me) } else { cx.me };
        let note = attach.note.filter(|note| (note.key, note.home, note.at) == (attach.key, home, here));
        let is_news = note.is_some_and(|note| self.learn_signed(cx, note, None));
        cx.directory.set_app(cx.now, id, Some(app));
        if note.is_some() {
            self.announcements.refreshes.expect(cx, home);
        }
        if is_news || note.is_some() && is_first_visit {
            self.announcements.add(cx, id, home, attach.previous);
        }
        cx.changes.note_arrival(attach.key.mailbox(home));
        is_news
    }

    /// Asks a visitor's keeper for any later note than the one known here.
    pub fn check_with_keeper<D>(&mut self, cx: &Context<D>, id: Sender, home: NodeId) {
        self.announcements.check(cx, id, home);
    }

    /// Takes in a record of another log than this node's, if it is a resident's.
    pub fn take_in<D: Disk>(&mut self, cx: &mut Context<D>, record: &[u8]) {
        let Some((id, Resident { home, note, .. })) = directory::decode(record) else { return };
        cx.directory.introduce(cx.custody.store_mut(), id, home);
        match note {
            Some(Note { signed: Some(signed), .. }) => _ = self.learn_signed(cx, *signed, None),
            Some(note) => _ = self.learn(cx, id, home, note),
            None => {}
        }
    }

    fn learn_signed<D: Disk>(&mut self, cx: &mut Context<D>, note: Signed, from: Option<NodeId>) -> bool {
        let [home, at] = [note.home, note.at].map(|node| abroad::local_name(cx, node));
        let is_news = self.learn(cx, Sender::of(&note.key), home, Note { at, ..note.into() });
        if is_news && cx.directory.coverage.covers(Sender::of(&note.key)) {
            self.gossip.spread(note, from);
        }
        is_news
    }

    /// True if the note replaces the one known.
    fn learn<D: Disk>(&mut self, cx: &mut Context<D>, id: Sender, home: NodeId, note: Note) -> bool {
        let note = break_tie(cx, id, note);
        let known = cx.directory.get(id);
        let rank = |note: &Note| (note.stamp_ms, note.signed.is_some());
        let held = known.filter(|known| known.note_holds(cx.now));
        let held = held.and_then(|known| known.note.as_ref()).map(rank);
        if held >= Some(rank(&note)) {
            if held == Some(rank(&note)) {
                cx.directory.set_app(cx.now, id, known.and_then(|known| known.app));
            }
            return false;
        }
        if note.signed.as_ref().is_some_and(|signed| !signed.is_authentic()) {
            cx.tally.drop("forged_note");
            return false;
        }
        let app = known.and_then(|known| known.app);
        let superseded = app.filter(|_| note.at != cx.me);
        let mailbox = id.mailbox(home);
        let (last_at, last_ms) =
            known.and_then(|known| known.note.as_ref()).map_or((home, 0), |last| (last.at, last.stamp_ms));
        let is_taken_over = Signed::era_of(note.stamp_ms) > Signed::era_of(last_ms);
        if is_taken_over
            && note.at != cx.me
            && [last_at, home].iter().any(|&node| node == cx.me || cx.ties.stands_in_for(node))
        {
            cx.changes.taken_over.push((id, mailbox, note.at));
        }
        cx.directory.update(cx.custody.store_mut(), id, home, |known| known.note = Some(note));
        // A restored app doesn't know where it last was, and no gossip reaches that shelter, which has its roster.
        let is_covered = cx.directory.coverage.covers(id);
        if last_at != home
            && (if cx.routes.reaches(last_at) { !is_covered } else { is_taken_over })
            && cx.routes.keeper(cx.now, home) == Some(cx.me)
        {
            Self::correct(cx, home, last_at, [id]);
        }
        if home == cx.me && !is_covered {
            self.register.note_change(id);
        }
        if is_heir(cx, home) {
            cx.directory.keep_as_heir(cx.custody.store_mut(), id);
        }
        cx.directory.set_app(cx.now, id, app.xor(superseded));
        self.superseded.extend(superseded);
        cx.changes.note_arrival(mailbox);
        true
    }
}
