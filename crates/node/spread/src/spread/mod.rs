//! Joins the shelf to the node's links and channels.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::Signed;
use harbor_bundle::{Instant, ResidentKey};
use harbor_carrier::Urgency;
use harbor_region::{NodeId, NodeKind, Plan};
use harbor_routing::{Graph, PortId};
use harbor_tap::{Express, Way};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::afar::Afar;
use crate::air::{Air, Context, Member, hears, is_leaf};
use crate::bulletin::Bulletin;
use crate::clocks::Clocks;
use crate::fountain::Assemblies;
use crate::inquiry::Inquiry;
use crate::link::Link;
use crate::shelf::{Ages, Change, Record, Rejection, Shelf};
use crate::timeline::Timeline;

/// A channel whose frames hold less news than this carries no bulletins.
const LEAST_ROOM_BYTES: usize = Urgency::LEAST_FLASH_ROOM_BYTES;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// The newest plan that the node holds, which it may not be running.
    pub newest_plan: Option<u64>,
    pub live_alerts: u64,
    /// Bulletins that the plan didn't vouch for.
    pub forged: u64,
    /// Of messages for the air, without their frames' own headers.
    pub alert_air_bytes: u64,
    /// The same for plans, summaries and requests.
    pub other_air_bytes: u64,
}

pub struct Spread {
    graph: Arc<Graph>,
    me: NodeId,
    rng: ChaCha8Rng,
    shelf: Shelf,
    afar: Afar,
    assemblies: Assemblies,
    /// Apart, so that a revoked node's symbols spoil no others.
    hearsay: Assemblies,
    /// Those that are up.
    links: BTreeMap<Way, Link>,
    /// Those that were up under the last plan, until they are reported afresh.
    earlier_links: BTreeMap<Way, Link>,
    airs: BTreeMap<Way, (PortId, Air)>,
    inquiries: BTreeMap<Way, Inquiry>,
    express: Express,
    due: Vec<(Way, Urgency)>,
    /// The channels on which a contact has come up since the driver last looked.
    answered: BTreeSet<Way>,
    revision: u64,
    deadline: Option<Instant>,
    stats: Stats,
}

/// Borrows what a channel needs, and leaves the channels themselves free.
macro_rules! context {
    ($spread:ident, $now:ident, $port:expr) => {
        &mut Context {
            now: $now,
            me: $spread.me,
            segment: $spread.graph.segment($port),
            shelf: &mut $spread.shelf,
            rng: &mut $spread.rng,
        }
    };
}

mod borders;
mod counties;
mod file;
mod rider;
mod witnesses;

impl Spread {
    /// `room` gives the most news that one frame of a metered segment holds.
    pub fn new(
        now: Instant,
        graph: Arc<Graph>,
        me: NodeId,
        seed: [u8; 32],
        room: impl Fn(Way) -> usize,
    ) -> Self {
        let (assemblies, hearsay, links, airs, due, answered, stats) = Default::default();
        let (rng, shelf) = (ChaCha8Rng::from_seed(seed), Shelf::new(graph.plan(), Timeline::new(now, &seed)));
        let mut spread = Self {
            graph: graph.clone(),
            me,
            rng,
            shelf,
            afar: Afar::default(),
            assemblies,
            hearsay,
            links,
            earlier_links: BTreeMap::new(),
            airs,
            inquiries: BTreeMap::new(),
            express: Express::default(),
            due,
            answered,
            revision: 0,
            deadline: None,
            stats,
        };
        spread.handle_graph(now, graph, room);
        spread
    }

    /// The node runs another plan. Links must be reported afresh, and channels carry on.
    pub fn handle_graph(&mut self, now: Instant, graph: Arc<Graph>, room: impl Fn(Way) -> usize) {
        let mut old = std::mem::take(&mut self.airs);
        for &port in graph.ports_of(self.me).iter().filter(|&&port| graph.is_metered(port)) {
            let (way, segment) = (graph.owner(port), graph.segment(port));
            let is_same = |(old, air): &(PortId, Air)| {
                let old = self.graph.segment(*old);
                air.room_bytes() == room(way)
                    && old.bytes_per_s == segment.bytes_per_s
                    && segment.members.starts_with(&old.members)
            };
            if room(way) >= LEAST_ROOM_BYTES {
                let air = old.remove(&way).filter(is_same).map(|(_, air)| air);
                self.airs.insert(
                    way,
                    (
                        port,
                        air.unwrap_or_else(|| {
                            Air::new(
                                now,
                                segment,
                                room(way),
                                is_leaf(&graph, segment, self.me),
                                &mut self.rng,
                            )
                        }),
                    ),
                );
            }
        }
        self.express.restart();
        if self.shelf.plans.serial() <= Some(graph.plan().serial) {
            self.shelf.follow(graph.plan());
        }
        self.earlier_links = std::mem::take(&mut self.links);
        self.graph = graph;
        self.review(now);
    }

    /// The signed form of the plan that the node runs. Until it has that, it neither takes nor gives plans.
    pub fn handle_running_plan(&mut self, now: Instant, signed: Bytes) {
        match self.newest_plan() {
            Some(_) => _ = self.publish(now, signed),
            None => {
                self.shelf.begin(now, signed, self.graph.plan());
                self.deadline = Some(now);
            }
        }
    }

    /// Takes up the records at the start. One that is of no more use comes back as a [`Change::Forget`].
    pub fn restore(&mut self, now: Instant, records: impl IntoIterator<Item = Record>) {
        self.deadline = Some(now);
        self.shelf.restore(now, records);
    }

    /// A record of a log that was out of reach at the start. It is news, like a neighbour's.
    pub fn take_in(&mut self, now: Instant, record: Record) {
        let taken = match record {
            Record::Plan { delta } => self.shelf.take(now, Bulletin::of_plan(&delta)),
            Record::Departure { .. } | Record::DepartureAndLead { .. } | Record::Moments(_) => {
                self.shelf.take_in_time(record);
                self.deadline = Some(now);
                return;
            }
            // This node has taken it once, so no departure bars it.
            Record::Alert { signed, age_s } | Record::AlertAndLead { signed, age_s, .. } => {
                let Ok(signed) = self.shelf.alerts.open(signed) else { return };
                let bulletin = Bulletin::of_alert(now, &signed, Duration::from_secs(age_s.into()));
                self.shelf.take_alert(now, signed, bulletin)
            }
        };
        _ = self.pass_on(now, taken, None);
    }

    /// A signed plan from the operator or an app.
    pub fn publish(&mut self, now: Instant, signed: Bytes) -> Result<(), Rejection> {
        if let Some(now_s) = self.shelf.clocks.own_s(now) {
            self.shelf.plans.bar_if_lapsed(&signed, now_s)?;
        }
        let taken = self.shelf.take_plan(now, signed);
        self.pass_on(now, taken, None)
    }

    /// An alert from its signer's app, or a revision from any alerter's. Returns how long the app must wait if the
    /// alert's key has flooded this node.
    pub fn issue(
        &mut self,
        now: Instant,
        sender: &ResidentKey,
        alert: Bytes,
        age: Duration,
        is_age_whole: bool,
    ) -> Result<Option<Duration>, Rejection> {
        let signed = self.shelf.alerts.open(alert)?;
        let signer = signed.thread.key;
        let is_listed = self.shelf.alerts.believes(sender) && !self.shelf.departures.contains(sender);
        if !is_listed || signer != *sender && !signed.may_end_others() {
            return Err(Rejection::Forged);
        }
        if self.shelf.bars(now, &signed, None) {
            return Err(Rejection::Stale);
        }
        if !self.shelf.alerts.admits(&signed) {
            let is_known = self.shelf.alerts.has_thread_of(&signed);
            return Err(if is_known { Rejection::Stale } else { Rejection::CrowdedOut });
        }
        let wait = self.shelf.alerts.wait(now, &signer);
        if !wait.is_zero() {
            return Ok(Some(wait));
        }
        let bulletin = Bulletin::of_alert(now, &signed, age).with_whole_age(is_age_whole);
        let taken = self.shelf.take_alert(now, signed, bulletin);
        self.pass_on(now, taken, None).map(|()| None)
    }

    /// The live ones, with their ages.
    pub fn alerts(&self, now: Instant) -> impl Iterator<Item = (&Signed, Ages)> {
        self.shelf.alerts.live_signed(now, &self.shelf.clocks)
    }

    /// The records of when this node learnt that each former alerter had left, and of what a witness could place.
    pub fn times(&self) -> impl Iterator<Item = Record> {
        self.shelf.departures.records().chain(self.shelf.timeline.records())
    }

    pub fn held_plans(&self) -> Vec<Bytes> {
        self.shelf.held_plans()
    }

    pub fn newest_plan(&self) -> Option<u64> {
        self.shelf.plans.serial()
    }

    pub fn plan_refusal(&self) -> Option<String> {
        self.shelf.plans.refusal()
    }

    pub fn is_newest_plan(&self, signed: &[u8]) -> bool {
        self.shelf.plans.is_newest(signed)
    }

    /// A [`harbor_region::delta`] that takes the holder of this serial further.
    pub fn plan_after(&mut self, serial: u64) -> Option<Bytes> {
        self.shelf.plans.after(serial).map(|step| step.packed.slice(1..))
    }

    /// What this node's wall clock reads, at the start and after each step.
    pub fn handle_wall_clock(&mut self, now: Instant, unix_s: u32) {
        if !self.change_clocks(now, |clocks| clocks.set_own(now, unix_s)) {
            return;
        }
        self.links.values_mut().for_each(Link::tell_clock);
        // Air is scarce, so there a node that serves no apps only answers.
        let node = self.graph.plan().region.node(self.me);
        if node.kind == NodeKind::Gateway || node.site.apps.is_some() {
            self.airs.values_mut().for_each(|(port, air)| air.tell_clock(context!(self, now, *port)));
        }
    }

    /// The Unix time by the latest clock among the neighbours, if that is ahead of this node's.
    pub fn later_clock(&self, now: Instant) -> Option<Instant> {
        self.shelf.clocks.later_s(now).map(|unix_s| Instant::ZERO + Duration::from_secs(unix_s.into()))
    }

    fn change_clocks<T>(&mut self, now: Instant, change: impl FnOnce(&mut Clocks) -> T) -> T {
        let before = self.later_clock(now);
        let Shelf { alerts, clocks, changes, .. } = &mut self.shelf;
        let unbounded = alerts.live_signed(now, clocks).filter(|(_, ages)| ages.most.is_none());
        let unbounded = Vec::from_iter(unbounded.map(|(alert, _)| alert.clone()));
        let outcome = change(clocks);
        alerts.measure_clock(now, clocks, changes);
        for alert in unbounded {
            let ages = alerts.ages(now, &alert, clocks).filter(|ages| ages.most.is_some());
            changes.extend(ages.map(|ages| Change::Alert(alert, ages)));
        }
        self.shelf.changes.extend((self.later_clock(now) != before).then_some(Change::Clock));
        self.deadline = Some(now);
        outcome
    }

    pub fn poll_change(&mut self) -> Option<Change> {
        self.shelf.changes.pop_front()
    }

    /// A metered segment on which a neighbour has answered.
    pub fn poll_answered(&mut self) -> Option<Way> {
        self.answered.pop_first()
    }

    /// Call it before the carriers are driven. True if it may have something new for them or for the store.
    pub fn drive(&mut self, now: Instant) -> bool {
        let revision = self.revision;
        if self.deadline.is_some_and(|at| at <= now) {
            self.review(now);
        }
        if !self.shelf.changes.is_empty() {
            self.afar.handle_change(now);
        }
        self.afar.drive(now, self.graph.plan(), self.me, &self.shelf.alerts);
        self.revision != revision || !self.shelf.changes.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline.into_iter().chain(self.afar.deadline()).min()
    }

    pub fn stats(&self, now: Instant) -> Stats {
        Stats {
            newest_plan: self.newest_plan(),
            live_alerts: self.alerts(now).count() as u64,
            ..self.stats.clone()
        }
    }

    /// Runs the timers, and works out what is due and when to look again.
    fn review(&mut self, now: Instant) {
        while let Some(bulletin) = self.shelf.poll_passed() {
            let taken = self.shelf.take(now, bulletin);
            _ = self.pass_on(now, taken, None);
        }
        while let Some(bulletin) = self.shelf.poll_judged(now) {
            let taken = self.shelf.judge(now, bulletin);
            _ = self.pass_on(now, taken, None);
        }
        self.shelf.alerts.drive(now, &mut self.shelf.changes);
        self.shelf.date_departures(now);
        self.shelf.save_timeline(now);
        self.review_inquiries(now);
        self.airs.values_mut().for_each(|(port, air)| air.drive(context!(self, now, *port)));
        self.links.values_mut().for_each(|link| link.drive(now));
        let inquires_at = |way| self.inquiries.get(way)?.due_at(now, &self.shelf.timeline);
        let inquires = |way| inquires_at(way).is_some_and(|at| at <= now);
        let links = self.links.iter().filter(|(way, link)| link.is_due() || inquires(*way));
        let links = links.map(|(&way, _)| (way, Urgency::Routine));
        let airs = self.airs.iter().filter_map(|(way, (_, air))| {
            Some((*way, air.urgency(now, &self.shelf).or(inquires(way).then_some(Urgency::Routine))?))
        });
        let due = Vec::from_iter(links.chain(airs));
        // A carrier that was given nothing asks again only once the revision has moved.
        self.revision += u64::from(!due.is_empty() || !self.due.is_empty());
        self.due = due;
        self.deadline = self
            .airs
            .values()
            .filter_map(|(_, air)| air.deadline(now))
            .chain(self.links.values().filter_map(|link| link.repeats_at))
            .chain(self.shelf.alerts.deadline())
            .chain(self.shelf.judges_at())
            .chain(self.inquiries.keys().filter_map(inquires_at).filter(|&at| now < at))
            .min();
    }

    fn pass_on(
        &mut self,
        now: Instant,
        taken: Result<Bulletin, Rejection>,
        source: Option<(Way, NodeId)>,
    ) -> Result<(), Rejection> {
        self.deadline = Some(now);
        let bulletin = taken.inspect_err(|&why| self.stats.forged += u64::from(why == Rejection::Forged))?;
        for (&way, link) in &mut self.links {
            // A neighbour may have any plan, so it is asked which. The summary also fetches any new alerter's alerts.
            if !bulletin.is_alert() {
                link.owes_summary = true;
            } else if source.is_none_or(|(came_by, _)| came_by != way) {
                link.offer(&bulletin);
            }
        }
        let heard_on = source.and_then(|(way, from)| Some((self.airs.get(&way)?.0, from)));
        for (port, air) in self.airs.values_mut() {
            // A plan may have come whole, or as another difference, and those who heard that have it too.
            if let Some((_, sender)) = heard_on.filter(|(heard_on, _)| heard_on == port) {
                air.note_sender(sender, bulletin.id);
            }
            let rivals = rivals(&self.graph, self.me, *port, heard_on);
            air.forget_who_was_heard();
            air.push(context!(self, now, *port), bulletin.id, rivals);
        }
        self.send_over_borders(now, &bulletin);
        heard_on.inspect(|&(_, sender)| self.hear_holder(sender, bulletin.id));
        Ok(())
    }
}

/// The members of a port's segment that got a bulletin when this node did: those who heard the same sender, or else
/// those of its island.
fn rivals(graph: &Graph, me: NodeId, port: PortId, heard_on: Option<(PortId, NodeId)>) -> Vec<Member> {
    let plan: &Plan = graph.plan();
    let mut holders = match heard_on {
        Some((port, sender)) => {
            let segment = graph.segment(port);
            let members = || (0..).zip(segment.members.iter().copied());
            let sender = members().find(|&(_, node)| node == sender).map_or(0, |(member, _)| member);
            members().filter(|&(member, _)| hears(segment, sender, member)).map(|(_, node)| node).collect()
        }
        None => plan.islands()[plan.island_of(me).index()].clone(),
    };
    holders.sort_unstable();
    let is_later = |node| is_leaf(graph, graph.segment(port), node);
    let is_rival = |node: &NodeId| {
        holders.binary_search(node).is_ok() && is_later(*node) <= is_later(me) && plan.key(*node).is_some()
    };
    (0..)
        .zip(&graph.segment(port).members)
        .filter(|(_, node)| is_rival(node))
        .map(|(member, _)| member)
        .collect()
}
