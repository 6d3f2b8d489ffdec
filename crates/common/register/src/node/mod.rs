//! A node's part in the register.
//!
//! Each name has a *shelf*, which is a gateway that its hash picks, and a *keeper*, which is that gateway or its first
//! standing heir. There are two rules. A node *places* each row that was put here at the keeper of its name. And it
//! *gives* each row to the nodes that have placed one here which draws it. So records and look-ups meet at the keeper,
//! in either order, and follow it when it changes.
//!
//! `table` has the rows, `keepers` knows where they belong, `letters` moves them, and `counter` serves the apps.

mod counter;
mod keepers;
mod letters;
mod table;

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Outlook;
use harbor_region::{NodeId, Plan};

use self::counter::Counter;
use self::keepers::Keepers;
use self::letters::Letters;
use self::table::Table;
use crate::{FromApp, decode};

/// While any row is held: how often routes, timers and ends of life are looked at, besides when routes change.
const REVIEW_EVERY: Duration = Duration::from_secs(10);

/// What the register needs of its node.
pub trait Surroundings {
    /// The store's clock, which goes on after a restart from where it stopped.
    fn now(&self) -> Duration;
    fn plan(&self) -> &Plan;
    /// Changes whenever a node may have gained or lost its route.
    fn epoch(&self) -> u64;
    /// The home, or else its first heir that has a route and a working disk.
    fn first_heir(&mut self, home: NodeId, except: Option<NodeId>) -> Option<NodeId>;
    fn outlook(&mut self, node: NodeId) -> Outlook;
    /// Changes whenever that node may have lost its disk.
    fn last_loss(&self, node: NodeId) -> Option<i64>;
    /// It may be lost, repeated or overtaken. In each queue it stands as if it had been sent `yields_for` later.
    fn send(&mut self, to: NodeId, letter: Vec<u8>, yields_for: Duration);
    /// Writes a record, in place of any with that key, and gives its key. `None` if the disk takes nothing.
    fn write(&mut self, key: Option<u32>, record: &[u8]) -> Option<u32>;
    fn erase(&mut self, key: u32);
}

/// `App` is the node's name for an attached app.
pub struct Register<App> {
    table: Table,
    keepers: Keepers,
    letters: Letters,
    counter: Counter<App>,
    next_review: Duration,
    reviewed_epoch: u64,
}

impl<App: Copy + Ord> Register<App> {
    pub fn new(me: NodeId) -> Self {
        Self {
            table: Table::default(),
            keepers: Keepers::new(me),
            letters: Letters::new(me),
            counter: Counter::default(),
            next_review: Duration::ZERO,
            reviewed_epoch: 0,
        }
    }

    /// Takes up a record that [`Surroundings::write`] wrote before the start. False if it is none.
    pub fn replay(&mut self, key: u32, record: &[u8]) -> bool {
        self.table.replay(key, record)
    }

    /// The same for one in another log of this node's.
    pub fn take_in(&mut self, around: &mut impl Surroundings, record: &[u8]) {
        self.table.take_in(around, self.keepers.me, record);
    }

    pub fn handle_plan(&mut self) {
        self.keepers = Keepers::new(self.keepers.me);
        self.table.touch_all();
    }

    /// `writer` stands for the app's key. False if the packet is malformed.
    pub fn handle_app(
        &mut self,
        around: &mut impl Surroundings,
        app: App,
        writer: [u8; 8],
        packet: &[u8],
    ) -> bool {
        let Some(put) = decode::<FromApp>(packet).filter(counter::is_sound) else { return false };
        self.counter.take(around, (&mut self.table, self.keepers.me), (app, writer), put);
        true
    }

    pub fn handle_app_gone(&mut self, app: App) {
        self.counter.forget(app);
    }

    /// `age` is its time on the way. False if it is malformed.
    pub fn handle_letter(&mut self, around: &mut impl Surroundings, letter: &[u8], age: Duration) -> bool {
        self.letters.open(around, &mut self.table, letter, age)
    }

    /// Call it after each batch of inputs, and at the deadline.
    pub fn drive(&mut self, around: &mut impl Surroundings) {
        let now = around.now();
        if !self.table.is_empty() && (now >= self.next_review || around.epoch() != self.reviewed_epoch) {
            (self.next_review, self.reviewed_epoch) = (now + REVIEW_EVERY, around.epoch());
            self.table.expire(around);
            if self.keepers.review(around) {
                self.table.touch_all();
            }
            self.letters.review(around, &mut self.table);
            self.counter.review(now);
        }
        for name in self.table.take_touched() {
            self.table.apply_ends(around, name);
            self.letters.list_needs(around, &mut self.table, &mut self.keepers, name);
            self.counter.tell(now, &self.table, name);
        }
        self.letters.send(around, &mut self.table, &mut self.keepers);
    }

    /// By [`Surroundings::now`].
    pub fn deadline(&self) -> Option<Duration> {
        let review = if self.table.is_touched() { Duration::ZERO } else { self.next_review };
        (!self.table.is_empty()).then(|| self.letters.deadline().map_or(review, |at| at.min(review)))
    }

    pub fn poll_app(&mut self) -> Option<(App, Bytes)> {
        self.counter.poll()
    }
}
