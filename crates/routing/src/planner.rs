//! Contact-graph routing: the earliest arrival over planned windows, and the volume booked in them.
//!
//! One search gives a tree for all targets. Time and bookings only ever make a path later, so a
//! cached path stays the best for as long as it still catches the same calls.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use harbor_bundle::Lane;
use harbor_region::{LinkId, NodeId, Window};

use crate::bookings::{Bookings, Turn, sending_micros};
use crate::calendar::{Call, MAX_MICROS};
use crate::graph::{Edge, Graph};
use crate::wire::Report;

/// A bundle that needs a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Journey {
    pub target: NodeId,
    pub bytes: u32,
    pub lane: Lane,
    /// The neighbour that has just handed it over. It is not sent straight back if there is another
    /// way, as the two may disagree about how full a window is.
    pub from: Option<NodeId>,
}

/// The first step of the earliest way to a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    pub link: LinkId,
    /// Send it on `link` now. Otherwise hold it until `Router::changes` moves, and ask again.
    pub ready: bool,
    /// How long until it reaches the target.
    pub wait: Duration,
    /// False if the way counts on fiber that can't be seen from here, or on a link that missed its
    /// last call. That is better than no way, but is no reason to pass over a working radio.
    pub sure: bool,
}

/// The region as one node sees it now. Times are microseconds on the plan's clock.
pub(crate) struct View<'a> {
    pub graph: &'a Graph,
    pub reachable: &'a [bool],
    pub me: NodeId,
    pub now: i64,
}

/// One bundle's turn on one link.
#[derive(Clone, Copy)]
struct Leg {
    from: NodeId,
    edge: Edge,
    /// `None` on a link that is open with no end in sight.
    turn: Option<Turn>,
    sent: i64,
}

impl Leg {
    fn last_call(&self) -> Option<i64> {
        self.turn.map(|turn| turn.last.start)
    }

    fn arrival(&self) -> i64 {
        (self.sent + i64::from(self.edge.delay_micros)).min(2 * MAX_MICROS)
    }
}

struct Tree {
    /// Each leg, with the place of the one before it.
    legs: Vec<(Leg, Option<u32>)>,
    last_leg: Vec<Option<u32>>,
}

impl Tree {
    fn path(&self, target: NodeId) -> Option<Vec<Leg>> {
        let last = (*self.last_leg.get(target.index())?)?;
        let places = std::iter::successors(Some(last), |&place| self.legs[place as usize].1);
        let mut path: Vec<_> = places.map(|place| self.legs[place as usize].0).collect();
        path.reverse();
        Some(path)
    }
}

/// What a search may use. Bundles within a factor of two in size share a tree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Terms {
    sure: bool,
    not_via: Option<NodeId>,
    lane: Lane,
    size_class: u32,
}

#[derive(Default)]
pub(crate) struct Planner {
    /// By link, and by the end that sends.
    bookings: BTreeMap<(LinkId, u8), Bookings>,
    /// The last turn given out in each lane of our own open windows. Those bundles are with the carrier.
    under_way: BTreeMap<(LinkId, Lane), (Edge, Turn)>,
    trees: BTreeMap<Terms, Tree>,
}

impl Planner {
    /// Forgets every search, and every booking but those of bundles that are already leaving.
    pub fn reset(&mut self, graph: &Graph, now: i64) {
        self.trees.clear();
        self.bookings.clear();
        self.under_way
            .retain(|_, (edge, turn)| graph.is_up(edge) && turn.first.start <= now && now < turn.end);
        for (&(link, lane), &(edge, turn)) in &self.under_way {
            self.bookings.entry((link, edge.end)).or_default().book(lane, Turn { start: now, ..turn });
        }
    }

    pub fn route(&mut self, view: &View, journey: Journey, book: bool) -> Option<Contact> {
        let (lane, size_class) = (journey.lane, journey.bytes.max(1).ilog2());
        let choices = [(true, journey.from), (true, None), (false, journey.from), (false, None)];
        let (path, sure) = choices.into_iter().find_map(|(sure, not_via)| {
            Some((self.path(view, Terms { sure, not_via, lane, size_class }, journey)?, sure))
        })?;
        let (first, last) = (path.first()?, path.last()?);
        let ready =
            view.graph.is_up(&first.edge) && first.turn.is_none_or(|turn| turn.first.start <= view.now);
        if book {
            for (edge, turn) in path.iter().filter_map(|leg| Some((leg.edge, leg.turn?))) {
                self.bookings.entry((edge.link, edge.end)).or_default().book(lane, turn);
            }
            if let Some(turn) = first.turn.filter(|_| ready) {
                self.under_way.insert((first.edge.link, lane), (first.edge, turn));
            }
        }
        Some(Contact {
            link: first.edge.link,
            ready,
            wait: Duration::from_micros(last.arrival().abs_diff(view.now)),
            sure,
        })
    }

    fn path(&mut self, view: &View, terms: Terms, journey: Journey) -> Option<Vec<Leg>> {
        if let Some(tree) = self.trees.get(&terms) {
            let mut path = tree.path(journey.target);
            if path.as_mut().is_none_or(|path| self.retime(view, path, journey)) {
                return path;
            }
        }
        self.bookings.values_mut().for_each(|bookings| bookings.forget_before(view.now));
        let tree = self.search(view, terms, journey);
        let path = tree.path(journey.target);
        self.trees.insert(terms, tree);
        path
    }

    /// Brings a cached path up to date, and says whether it still catches its calls.
    fn retime(&self, view: &View, path: &mut [Leg], journey: Journey) -> bool {
        let mut time = view.now;
        for leg in path {
            let fresh = self.cross(view, leg.from, leg.edge, time, journey);
            if fresh.last_call() > leg.last_call() {
                return false;
            }
            *leg = fresh;
            time = leg.arrival();
        }
        true
    }

    /// Dijkstra's search by arrival. A later arrival in fewer hops is followed too, because waiting
    /// for a window may make it a tie.
    fn search(&self, view: &View, terms: Terms, journey: Journey) -> Tree {
        let count = view.graph.node_count();
        let mut tree = Tree { legs: Vec::new(), last_leg: vec![None; count] };
        let mut fewest_hops = vec![u32::MAX; count];
        let mut open = BinaryHeap::from([Reverse((view.now, 0, view.me, None))]);
        while let Some(Reverse((time, hops, node, place))) = open.pop() {
            if hops >= fewest_hops[node.index()] {
                continue;
            }
            fewest_hops[node.index()] = hops;
            tree.last_leg[node.index()] = tree.last_leg[node.index()].or(place);
            for &edge in view.graph.edges(node) {
                let peer = edge.name.peer;
                let barred =
                    hops + 1 >= fewest_hops[peer.index()] || (hops == 0 && terms.not_via == Some(peer));
                if barred || !view.may_use(node, &edge, terms.sure) {
                    continue;
                }
                let leg = self.cross(view, node, edge, time, journey);
                open.push(Reverse((leg.arrival(), hops + 1, peer, Some(tree.legs.len() as u32))));
                tree.legs.push((leg, place));
            }
        }
        tree
    }

    /// The first turn on a link for a bundle that gets to it at `time`.
    fn cross(&self, view: &View, from: NodeId, edge: Edge, time: i64, journey: Journey) -> Leg {
        let link = view.graph.link(&edge);
        let Some(window) = link.window.filter(|window| !view.is_open_unplanned(from, &edge, window)) else {
            return Leg { from, edge, turn: None, sent: time + sending_micros(link, journey.bytes) };
        };
        let next = Call::at(&window, time);
        let is_missed = view.reachable[from.index()] && !view.graph.is_up(&edge) && next.late() <= view.now;
        let first = if is_missed { next.next() } else { next };
        let bookings = self.bookings.get(&(edge.link, edge.end)).unwrap_or(Bookings::NONE);
        let turn = bookings.turn(link, journey.lane, journey.bytes, first, time);
        Leg { from, edge, turn: Some(turn), sent: turn.end }
    }
}

impl View<'_> {
    fn may_use(&self, from: NodeId, edge: &Edge, sure: bool) -> bool {
        let (link, reports) = (self.graph.link(edge), self.graph.reports(edge));
        if self.graph.plan.key(edge.name.peer).is_none() {
            false
        } else if link.window.is_some() {
            !sure || !reports.contains(&Some(Report::Missed))
        } else if self.reachable[from.index()] {
            self.graph.is_up(edge)
        } else {
            // News from out of reach is old. It may date from before a cut, or before a repair.
            let said_down = reports.contains(&Some(Report::Down));
            if sure { link.is_lasting() && !said_down } else { link.is_lasting() || !said_down }
        }
    }

    fn is_open_unplanned(&self, from: NodeId, edge: &Edge, window: &Window) -> bool {
        self.reachable[from.index()] && self.graph.is_up(edge) && Call::explaining(window, self.now).is_none()
    }
}
