//! Calls that a desk has shown. From then on only gateways move one, and always whole.
//!
//! The `table` has this node's copies, and takes in what `earlier` releases stored. `staff` keeps dispatchers' apps in step
//! with it, and `peers` the other gateways and the mirror, with `overdue`. `moving` finds a person for each call that needs one, `room` for one that a staffed desk leaves, and
//! `callers` has a call shown again if all its copies are lost. `stuck` tells the operator of one that can't go on.
//! `kin` brings together those that may be parts of one, `carried` puts them on a USB stick, and `round` sends them through a neighbour.
//! `abroad` does by mail for a dispatcher in another county what `staff` does for one who is here, and `plans` keeps her plan up to date.

mod abroad;
mod callers;
mod carried;
mod earlier;
mod kin;
mod moving;
mod overdue;
mod peers;
mod plans;
mod room;
mod round;
mod staff;
mod stuck;
mod table;

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::ToApp;
use harbor_calls::{Call, Name, Stop};
use harbor_region::{Desk, NodeId, NodeKeys};
use harbor_store::{Disk, Key, Mark};

use super::Apps;
use super::calls::{dispatcher, has_left_island};
use crate::context::Context;
use abroad::Abroad;
use callers::Callers;
use kin::Search;
use peers::Peers;
pub(super) use peers::is_about_move;
use plans::Plans;
use room::Room;
use round::Round;
use staff::Staff;
pub use table::Edition;
use table::Table;

const LOOK_GAP: Duration = Duration::from_secs(1);

pub struct Desks {
    table: Table,
    staff: Staff,
    peers: Peers,
    callers: Callers,
    room: Room,
    search: Search,
    round: Round,
    plans: Plans,
    abroad: Abroad,
    /// Where the plan's dispatchers were known to work at the last look.
    places: BTreeSet<Stop>,
    has_new_plan: bool,
    last_look: Instant,
    next_look: Option<Instant>,
}

impl Desks {
    pub fn new(now: Instant) -> Self {
        Self {
            table: Table::default(),
            staff: Staff::new(now),
            peers: Peers::default(),
            callers: Callers::default(),
            room: Room::default(),
            search: Search::default(),
            round: Round::default(),
            plans: Plans::default(),
            abroad: Abroad::default(),
            places: BTreeSet::new(),
            has_new_plan: false,
            last_look: now,
            next_look: None,
        }
    }

    pub fn set_keys(&mut self, keys: &NodeKeys) {
        self.abroad.keys = Some(keys.clone());
    }

    /// Takes up a record at the start. False if it is none of these.
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        self.table.replay(Some(key), bytes)
    }

    /// Each call as it is on disk.
    pub fn editions(&self) -> impl Iterator<Item = Edition> {
        self.table.editions.keys().copied()
    }

    /// Its key and size, unless the call has changed or gone since.
    pub fn record(&self, edition: Edition) -> Option<(Key, u32)> {
        self.table.editions.get(&edition).copied()
    }

    /// The editions that have come or gone since the last time.
    pub fn take_changes(&mut self) -> Vec<Edition> {
        std::mem::take(&mut self.table.changed_editions)
    }

    pub fn has_changes(&self) -> bool {
        !self.table.changed_editions.is_empty()
    }

    /// Takes in the calls of another log, or of the second folder.
    pub fn take_in<D: Disk>(&mut self, cx: &mut Context<D>, records: &[Vec<u8>]) {
        self.table.load(cx);
        records.iter().for_each(|record| _ = self.table.replay(None, record));
        self.table.load(cx);
        self.table.save(cx);
    }

    pub(super) fn note_plan(&mut self) {
        self.has_new_plan = true;
    }

    /// A first copy of the word with this print has been sent on to this desk.
    pub(super) fn note_tried<D>(&mut self, cx: &Context<D>, print: u64, desk: NodeId) {
        if let Some(name) = self.table.with_print(print) {
            self.table.edit(cx, name, |replica| replica.change(&Call::of_stop(Stop::home(desk), 0)));
        }
    }

    /// Whether the word with this print is known to be taken or closed.
    pub(super) fn is_seen_to<D>(&self, cx: &Context<D>, print: u64) -> bool {
        let entry = self.table.with_print(print).and_then(|name| self.table.exactly(name));
        entry.into_iter().flat_map(|entry| entry.call().words.values()).any(|word| {
            word.sealed.iter().any(|sealed| harbor_sync::print(sealed) == print)
                && word.mark(cx.routes.graph().plan()) != harbor_calls::Mark::New
        })
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        [self.next_look, self.peers.deadline(), self.callers.deadline(), self.room.deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.table.load(cx);
        if std::mem::take(&mut self.has_new_plan) {
            self.table.take_up_plan(cx);
            self.staff.take_up_plan(cx);
            self.peers.take_up_plan();
        }
        self.staff.review(cx);
        self.listen(cx);
        self.read_passing_letters(cx);
        self.offer_room(cx);
        // Whatever has woken the node may have ended an attachment, or brought word of a move or a route.
        let soonest = self.last_look + LOOK_GAP;
        self.next_look = (!self.table.is_empty()).then_some(soonest);
        if self.next_look.is_some_and(|at| at <= cx.now) {
            self.last_look = cx.now;
            let places =
                cx.routes.graph().plan().region.desks.iter().map(|desk| place_of(cx, desk)).collect();
            if std::mem::replace(&mut self.places, places) != self.places {
                self.table.touch_all();
            }
            self.table.forget_old(cx);
            let dues = [
                self.find_people(cx),
                self.ask_for_room(cx),
                self.seek_far_kin(cx),
                self.send_round(cx),
                self.write_abroad(cx),
            ];
            self.next_look = dues.into_iter().flatten().min();
            self.peers.entrust(cx, &self.table);
        }
        while let Some(name) = self.table.poll_touched() {
            self.follow_dispatchers(cx, name);
            self.staff.offer(cx, &mut self.table, name);
            self.gather_kin(cx, name);
            self.peers.spread(cx, &mut self.table, name);
        }
        self.table.save(cx);
        self.peers.send(cx, &self.table);
        self.acknowledge_letters(cx);
    }

    /// A desk's calls are at its home, and wherever its dispatchers work. A mirror sees to that for a gateway that it has lost.
    fn follow_dispatchers<D>(&mut self, cx: &Context<D>, name: Name) {
        let Some(entry) = self.table.get(name).filter(|it| it.is_current(cx)) else { return };
        let gateways = || entry.call().stops.keys().map(|stop| stop.gateway);
        let is_lost = |node| cx.routes.graph().plan().key(node).is_none() || !cx.routes.reaches(node);
        if !(entry.is_member() || gateways().all(is_lost) || gateways().any(|node| has_left_island(cx, node)))
        {
            return;
        }
        let shown_at = &entry.call().shown_at;
        let places = self.places.iter().copied().filter(|stop| shown_at.contains(&stop.desk));
        let stops =
            places.chain(shown_at.iter().map(|&desk| Stop::home(desk))).map(|stop| (stop, 0)).collect();
        self.table.edit(cx, name, |replica| replica.change(&Call { stops, ..Call::default() }));
    }
}

/// Whether all that was written up to this mark is safe, or can't be made so.
fn is_settled<D: Disk>(cx: &mut Context<D>, mark: Mark) -> bool {
    mark <= cx.custody.store_mut().durable() || cx.custody.store_stats().failing
}

fn place_of<D>(cx: &Context<D>, desk: &Desk) -> Stop {
    let known = cx.directory.get(dispatcher(desk)).filter(|known| known.home == desk.home);
    Stop { desk: desk.home, gateway: known.map_or(desk.home, |known| known.place(cx.me)) }
}

impl Apps {
    pub(super) fn review_desks<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.review_callers(cx);
        self.desks.drive(cx);
        while let Some((app, word)) = self.desks.staff.poll() {
            self.tell(app, ToApp::Calls(word));
        }
    }
}
