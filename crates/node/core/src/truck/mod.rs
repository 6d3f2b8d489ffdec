//! A node on a vehicle, which needs no timetable and no setting.
//!
//! It learns its `stops` from links that are up in turn. At each, it asks every node that IP reaches for copies of the mail
//! that has no better way to another stop, and keeps those as inert `cargo`. It takes each into custody once it is where that
//! can go on. The nodes that it asks keep their own, and remember nothing, so its loss loses nothing.
//!
//! | module | job |
//! | --- | --- |
//! | `stops` | Where it has lately been, and what IP reached from there |
//! | `loading` | Its questions to one node |
//! | `dock` | Any node's answers |
//! | `cargo` | The copies in its store |

mod cargo;
mod dock;
mod loading;
mod stops;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use self::cargo::Cargo;
use self::dock::{Answer, Dock};
use self::loading::Loading;
use self::stops::Stops;
use crate::context::Context;
use crate::post::{self, Topic};
use crate::remarks::Remarks;

/// How often it asks a neighbour for mail, and any other node.
const ASK_EVERY: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(300)];
/// A node that took long to answer rests for so many times as long.
const REST_FACTOR: u32 = 10;
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Truck {
    stops: Stops,
    cargo: Cargo,
    dock: Dock,
    loading: Option<Loading>,
    /// The nodes that are due to be asked at this stop, and when each that has been will be again.
    round: VecDeque<NodeId>,
    resting: BTreeMap<NodeId, Instant>,
    questions: u32,
    next_look: Option<Instant>,
}

impl Truck {
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        self.stops.replay(key, bytes) || self.cargo.replay(key, bytes)
    }

    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>, remarks: &mut Remarks) {
        for (truck, (serial, question)) in post::take::<_, (u32, _)>(cx, Topic::ToDock) {
            let answer = self.dock.answer(cx, remarks, truck, question);
            post::send(cx, truck, Topic::FromDock, &(serial, answer));
        }
        for (node, (serial, answer)) in post::take::<_, (u32, Answer)>(cx, Topic::FromDock) {
            if let Some(loading) = self.loading.as_mut().filter(|it| it.awaits(node, serial)) {
                loading.hear(cx, &mut self.cargo, answer);
            }
        }
        if self.stops.follow_links(cx) {
            (self.loading, self.round, self.resting) = Default::default();
            self.next_look = Some(cx.now);
        }
        if self.next_look.is_some_and(|due| due <= cx.now) || self.stops.is_due(cx.now) {
            self.look(cx);
        }
        self.cargo.unload(cx);
        self.load(cx);
    }

    fn look<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.stops.review(cx);
        self.cargo.review(cx, &self.stops);
        let is_loading = self.stops.is_parked() && self.stops.has_others();
        self.next_look =
            (is_loading || self.stops.is_parked() && !self.cargo.is_empty()).then(|| cx.now + LOOK_EVERY);
        if is_loading && self.round.is_empty() && self.loading.is_none() {
            let region = &cx.routes.graph().plan().region;
            let is_due = |node: &NodeId| self.resting.get(node).is_none_or(|&until| until <= cx.now);
            let mut nodes = Vec::from_iter(
                region
                    .node_ids()
                    .filter(|&node| node != cx.me && cx.routes.reaches(node) && !region.is_guest(node))
                    .filter(is_due),
            );
            nodes.sort_by(|&a, &b| {
                self.stops.distance_km(region, a).total_cmp(&self.stops.distance_km(region, b))
            });
            self.round = nodes.into();
        }
    }

    fn load<D: Disk>(&mut self, cx: &mut Context<D>) {
        loop {
            if let Some(loading) = &mut self.loading {
                if loading.drive(cx, &self.cargo, &mut self.questions) {
                    return;
                }
                let rest = ASK_EVERY[usize::from(!self.stops.is_neighbour(loading.node))];
                let rest = rest.max(loading.listing_time * REST_FACTOR);
                self.resting.insert(loading.node, cx.now + rest);
            }
            self.loading = self.round.pop_front().map(|node| Loading::new(cx.now, node, self.stops.ways(cx)));
            if self.loading.as_ref().is_none_or(Loading::is_pointless) {
                (self.loading, self.round) = Default::default();
                return;
            }
        }
    }

    /// Call it now and then.
    pub fn tidy<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.dock.tidy(cx.now);
        self.cargo.tidy(cx);
    }

    pub fn deadline(&self) -> Option<Instant> {
        [self.next_look, self.stops.deadline(), self.loading.as_ref().map(Loading::deadline)]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn riding(&self) -> [u64; Lane::ALL.len()] {
        self.cargo.counts()
    }
}
