//! Who is where.
//!
//! The `directory` holds the residents who have attached here, and the latest signed note of each
//! one who has moved. Notes reach other nodes by `gossip` over IP links, and by `announcing` over
//! radio to the few nodes that need them. `addressing` sends mail after them.

mod addressing;
mod announcing;
mod directory;
mod gossip;

use harbor_bundle::app::Attach;
use harbor_bundle::{Instant, Whereabouts as Note};
use harbor_region::NodeId;
use harbor_store::Disk;

use crate::apps::AppId;
use crate::context::Context;
use announcing::Announcements;
pub use directory::{Claimant, Directory};
use gossip::Gossip;

pub struct Whereabouts {
    pub directory: Directory,
    gossip: Gossip,
    announcements: Announcements,
    /// Apps whose residents have since signed a note for another node.
    superseded: Vec<AppId>,
}

impl Whereabouts {
    pub fn new(now: Instant, directory: Directory) -> Self {
        Self {
            directory,
            gossip: Gossip::default(),
            announcements: Announcements::new(now),
            superseded: Vec::new(),
        }
    }

    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.announce(cx);
        self.gossip(cx);
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.announcements.deadline().into_iter().chain(self.gossip.deadline()).min()
    }

    pub fn poll_superseded(&mut self) -> Option<AppId> {
        self.superseded.pop()
    }

    /// Takes note of a resident who has just proved their key here. True if they bring news of a move.
    pub fn welcome<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, attach: &Attach) -> bool {
        self.directory.register(cx.now, &mut cx.custody.store, attach.key, attach.home);
        let note =
            attach.note.filter(|note| (note.key, note.home, note.at) == (attach.key, attach.home, cx.me));
        let is_news = note.is_some_and(|note| self.learn(cx, note, None));
        self.directory.set_app(&attach.key, Some(app));
        if note.is_some() {
            self.announcements.start(cx.now, attach.key, attach.previous, is_news);
        }
        cx.custody.news.insert(attach.key.mailbox(attach.home));
        is_news
    }

    /// Acts on a note, and passes it on, if it is later than the one known and is authentic.
    fn learn<D: Disk>(&mut self, cx: &mut Context<D>, note: Note, from: Option<NodeId>) -> bool {
        let known = self.directory.get(&note.key);
        if known.and_then(|resident| resident.note).is_some_and(|known| known.stamp_ms >= note.stamp_ms) {
            return false;
        }
        if !note.is_authentic() {
            cx.tally.drop("forged_note");
            return false;
        }
        if let Some(app) = known.and_then(|resident| resident.app).filter(|_| note.at != cx.me) {
            self.directory.set_app(&note.key, None);
            self.superseded.push(app);
        }
        self.directory.record(cx.now, &mut cx.custody.store, note);
        self.gossip.spread(note, from);
        cx.custody.news.insert(note.mailbox());
        true
    }
}
