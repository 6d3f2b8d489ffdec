//! Joins the queues to the routes: what waits for each modem, and what goes in its next batch.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane, Standing};
use harbor_carrier::{Event, Parcel, Shelf};
use harbor_region::NodeId;

use crate::atlas::uplink;
use crate::queue::{Due, Flow, Queues, Waiting};
use crate::route::{Routes, Scope, Step};
use crate::track::Track;
use crate::wire::frame::{Member, Room};
use crate::wire::status::Port;

/// A bundle goes as if it were this much older for each hop ahead of it. That fills the far
/// channels early, and leaves the last work to the shortest routes.
const HEAD_START_PER_HOP: Duration = Duration::from_secs(30);
const URGENT_HEAD_START_PER_HOP: Duration = Duration::from_millis(500);

/// Bundles count as equally old within this time, and this share of their age on top.
const LEAST_PATIENCE: Duration = Duration::from_secs(30);
const PATIENCE_SHARE: f64 = 0.02;

/// On a scarce channel, second copies of an emergency older than this travel as those of a text. They
/// come until it expires if its recipient is gone, and would leave no duty for anything else.
const STALE_AGE: Duration = Duration::from_secs(3600);

pub struct Dispatch {
    pub routes: Routes,
    pub queues: Queues,
    pub events: VecDeque<Event>,
    /// By modem.
    work: Vec<Work>,
    has_new_work: bool,
    /// By modem: the silent neighbour that some bundle waits for.
    pub wanted: Vec<Option<(Member, Port)>>,
}

/// What waits for one modem.
#[derive(Clone, Debug, Default)]
pub struct Work {
    /// Only what may be sent now.
    pub piles: Vec<Pile>,
    pub text_bytes: usize,
    pub all_bytes: usize,
}

/// The bundles that could go in one batch: those of one track, for one neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pile {
    /// Of its first bundle, as is `queued_at`.
    pub due: Due,
    pub queued_at: Instant,
    pub track: Track,
    pub to: Member,
    pub text_bytes: usize,
    pub all_bytes: usize,
}

/// How much a batch may take. Its first bundle always fits.
pub struct Limits {
    pub bytes: usize,
    pub bundles: usize,
    /// Bundles that fall due after this are left for a later turn.
    pub horizon: Due,
}

impl Work {
    /// Counts so many bytes of a flow, and the first bundle among them.
    fn add(&mut self, routes: &Routes, step: Step, first: &Waiting, text_bytes: usize, all_bytes: usize) {
        self.text_bytes += text_bytes;
        self.all_bytes += all_bytes;
        if is_resting(routes, first.flow, step) {
            return;
        }
        let (due, queued_at, track, to) = (due(first, step), first.queued_at, first.flow.track, step.to);
        let new = Pile { due, queued_at, track, to, text_bytes, all_bytes };
        match self.piles.iter_mut().find(|pile| (pile.track, pile.to) == (track, to)) {
            Some(pile) => {
                let (text_bytes, all_bytes) = (pile.text_bytes + text_bytes, pile.all_bytes + all_bytes);
                *pile = Pile { text_bytes, all_bytes, ..new.min(*pile) };
            }
            None => self.piles.push(new),
        }
    }
}

impl Dispatch {
    pub fn new(routes: Routes) -> Self {
        let modems = routes.atlas.modems(routes.me).len();
        let (work, wanted) = (vec![Work::default(); modems], vec![None; modems]);
        Self { routes, queues: Queues::default(), events: VecDeque::new(), work, has_new_work: false, wanted }
    }

    pub fn work(&self, modem: usize) -> &Work {
        &self.work[modem]
    }

    /// Whether any modem's work has changed since this was last asked.
    pub fn take_has_new_work(&mut self) -> bool {
        std::mem::take(&mut self.has_new_work)
    }

    /// Asks for a blocked first hop to be probed, unless another's probe is due sooner.
    pub fn want(&mut self, step: Step) {
        let outages = &self.routes.outages;
        let modem = usize::from(step.exit.modem);
        let port = self.routes.next_port(step);
        let probes = [Some((step.to, port)), self.wanted[modem]].into_iter().flatten();
        let first = probes.filter_map(|wanted| Some((outages.next_probe(wanted.1)?, wanted))).min();
        self.wanted[modem] = first.map(|(_, wanted)| wanted);
        self.has_new_work = true;
    }

    /// `is_direct` is as in [`Flow`].
    pub fn offer(&mut self, now: Instant, target: NodeId, is_direct: bool, parcel: Parcel) {
        let overland = if is_direct { parcel.overland } else { self.routes.marks_overland(parcel.overland) };
        let in_lane = |lane| {
            let waiting = Waiting::new(now, target, overland, &Parcel { lane, ..parcel });
            Waiting { flow: Flow { is_direct, ..waiting.flow }, ..waiting }
        };
        let is_open_and_scarce = |routes: &mut Routes, flow| {
            routes.step_of(flow).is_some_and(|step| !step.is_blocked && is_scarce(routes, step))
        };
        let is_stale = (parcel.lane, parcel.standing) == (Lane::Emergency, Standing::Repair)
            && parcel.age > STALE_AGE
            && is_open_and_scarce(&mut self.routes, in_lane(Lane::Text).flow);
        self.push(in_lane(if is_stale { Lane::Text } else { parcel.lane }));
    }

    fn push(&mut self, waiting: Waiting) {
        let Some(step) = self.routes.step_of(waiting.flow).filter(|step| !step.is_blocked) else {
            return self.events.push_back(Event::Returned(waiting.ticket));
        };
        self.queues.push(waiting);
        let work = &mut self.work[usize::from(step.exit.modem)];
        work.add(&self.routes, step, &waiting, waiting.text_bytes(), waiting.bytes as usize);
        self.has_new_work = true;
    }

    /// Brings [`Dispatch::work`] up to date, and gives back what has no way to go.
    pub fn survey(&mut self) {
        if !(self.routes.take_changed() | self.queues.take_has_lost()) {
            return;
        }
        self.work.fill(Work::default());
        self.has_new_work = true;
        let mut stranded = Vec::new();
        for (flow, queue) in self.queues.iter() {
            match self.routes.step_of(flow).filter(|step| !step.is_blocked).zip(queue.head()) {
                Some((step, first)) => {
                    let work = &mut self.work[usize::from(step.exit.modem)];
                    work.add(&self.routes, step, first, queue.text_bytes, queue.all_bytes);
                }
                None => stranded.push(flow),
            }
        }
        stranded.into_iter().for_each(|flow| self.give_back_all(flow));
    }

    pub fn give_back_all(&mut self, flow: Flow) {
        self.give_back(flow, &mut { usize::MAX });
    }

    /// Returns the flow's first bundles to the node, for as long as the budget lasts.
    fn give_back(&mut self, flow: Flow, budget_bytes: &mut usize) {
        while *budget_bytes > 0
            && let Some(waiting) = self.queues.pop(flow)
        {
            *budget_bytes = budget_bytes.saturating_sub(waiting.bytes as usize);
            self.events.push_back(Event::Returned(waiting.ticket));
        }
    }

    /// Returns urgent or ordinary bundles that another gateway is better placed to send, oldest first.
    pub fn share_out(&mut self, is_urgent: bool, mut budget_bytes: usize) {
        let chosen =
            self.queues.iter().filter(|(flow, _)| flow.track.is_urgent() == is_urgent && !flow.is_direct);
        let mut flows: Vec<_> =
            chosen.map(|(flow, queue)| (queue.head().map(|head| head.due), flow)).collect();
        flows.sort_unstable();
        for (_, flow) in flows {
            if has_better_exit(&mut self.routes, flow) {
                self.give_back(flow, &mut budget_bytes);
            }
        }
    }

    /// Takes a pile's oldest bundles, and gives each with its entry from the queue.
    pub fn take(
        &mut self,
        now: Instant,
        modem: usize,
        pile: Pile,
        limits: Limits,
        shelf: &mut dyn Shelf,
    ) -> Vec<(Waiting, Bundle)> {
        let mut open = BinaryHeap::new();
        for (flow, queue) in self.queues.iter().filter(|(flow, _)| flow.track == pile.track) {
            if let Some((step, first)) = self.routes.step_of(flow).zip(queue.head())
                && (usize::from(step.exit.modem), step.to, step.is_blocked) == (modem, pile.to, false)
                && !is_resting(&self.routes, flow, step)
            {
                open.push(Reverse((due(first, step), flow)));
            }
        }
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(Reverse((first_due, flow))) = open.pop()
            && let Some((step, &first)) = self.routes.step_of(flow).zip(self.queues.head(flow))
        {
            let fits = bytes + first.bytes as usize <= limits.bytes && taken.len() < limits.bundles;
            if !taken.is_empty() && (!fits || first_due > limits.horizon) {
                break;
            }
            self.queues.pop(flow);
            open.extend(self.queues.head(flow).map(|next| Reverse((due(next, step), flow))));
            if let Some(mut bundle) = shelf.load(now, first.ticket) {
                bundle.route.overland = flow.overland;
                bytes += first.bytes as usize;
                self.explain(now, modem, step, &bundle);
                taken.push((Waiting { due: first_due, ..first }, bundle));
            }
        }
        taken
    }

    /// Sees that the next hop learns why a bundle takes an odd way, so that it won't send it back.
    fn explain(&mut self, now: Instant, modem: usize, step: Step, bundle: &Bundle) {
        let routes = &mut self.routes;
        if step.needs_fiber && routes.atlas.is_wired(routes.me) && !routes.is_wide() {
            routes.outages.found(now, uplink(&routes.plan, routes.me));
        }
        if bundle.route.detours > 0 {
            self.routes.outages.retell(modem);
        }
    }
}

/// The latest due time that counts as about as old as this one. Strict order would cut every
/// batch short.
pub fn patience(now: Instant, due: Due) -> Due {
    let overdue = Duration::from_millis(Due::at(now).0.abs_diff(due.0));
    due.plus(LEAST_PATIENCE + overdue.mul_f64(PATIENCE_SHARE))
}

fn due(waiting: &Waiting, step: Step) -> Due {
    let head_start = if waiting.lane.is_urgent() { URGENT_HEAD_START_PER_HOP } else { HEAD_START_PER_HOP };
    waiting.due.minus(head_start * u32::from(step.hops - 1))
}

/// Whether a step from this node is on a scarce channel.
fn is_scarce(routes: &Routes, step: Step) -> bool {
    routes.atlas.layout(routes.atlas.modems(routes.me)[usize::from(step.exit.modem)].0).is_scarce
}

/// Whether another gateway is better placed to put the flow on the air.
pub fn has_better_exit(routes: &mut Routes, flow: Flow) -> bool {
    routes
        .step(Scope::Reach, flow.track.is_urgent(), flow.target)
        .is_some_and(|step| step.exit.node != routes.me)
}

/// Whether the flow waits although its next hop is up. Only gateways wait for room, which keeps a
/// backlog where disks are large and fiber may return. Radio nodes never do, so no two can wait on
/// each other. Nor does anyone on a scarce channel, where asking about room would use it up.
pub fn is_resting(routes: &Routes, flow: Flow, step: Step) -> bool {
    let (modem, is_urgent) = (usize::from(step.exit.modem), flow.track.is_urgent());
    let neighbour = routes.neighbours.get(modem, step.to);
    let waits_for_room = || {
        let next = routes.next_port(step).node;
        routes.atlas.is_wired(routes.me)
            && !routes.atlas.is_wired(next)
            && next != flow.target
            && !is_scarce(routes, step)
    };
    neighbour.is_refusing(is_urgent) || !is_urgent && neighbour.room >= Room::Crowded && waits_for_room()
}
