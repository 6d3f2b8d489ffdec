//! The searches made since nearby routes or prices last changed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{Instant, Trail};

use crate::abroad::{Approaches, Bearings, Choice, Exit};
use crate::router::REPRICE_EVERY;
use crate::search::{Class, Found, Journey, Step, Terms, Tree};
use crate::topology::Topology;

#[derive(Default)]
pub(crate) struct Trees(BTreeMap<Class, (RefCell<Found>, Option<Approaches>)>, Bearings);

impl Trees {
    pub fn get<'a>(
        &'a mut self,
        now: Instant,
        topology: &'a Topology,
        journey: Journey,
        terms: Terms,
    ) -> Tree<'a> {
        let class = Class::of(topology, journey, terms);
        let begin = || (RefCell::new(Found::new(now, topology.me, class)), None);
        let held = self.0.entry(class).or_insert_with(begin);
        // The wait for a window changes with no news at all.
        if topology.graph.has_windows && now - held.0.get_mut().began_at >= REPRICE_EVERY {
            *held = begin();
        }
        Tree { topology, found: &held.0 }
    }

    pub fn bearings(&mut self) -> &mut Bearings {
        &mut self.1
    }

    pub fn forget(&mut self, is_stale: impl Fn(&Class) -> bool) {
        self.0.retain(|class, _| !is_stale(class));
    }

    /// Distant facts about these segments have changed.
    pub fn mend(&mut self, now: Instant, topology: &Topology, segments: &BTreeSet<usize>) {
        self.0.retain(|_, (found, approaches)| {
            *approaches = None;
            found.get_mut().mend(now, topology, segments)
        });
    }

    pub fn step(
        &mut self,
        now: Instant,
        topology: &Topology,
        journey: Journey,
        terms: Terms,
    ) -> Option<Step> {
        match journey.target.is_abroad() {
            true => self.exit(now, topology, journey, terms, Trail::NONE).map(|exit| exit.step),
            false => self.get(now, topology, journey, terms).step(journey.target),
        }
    }

    /// Whether there is any way. Prices don't bear on that, so it shares the search that the bundle's route will need.
    pub fn has_way(&mut self, now: Instant, topology: &Topology, journey: Journey) -> bool {
        let (shortest, target) = (Class::of(topology, journey, Terms::Shortest), journey.target);
        // The shortest ways outlast the others, so only they are searched again for a node that has none.
        let is_settled = self.0.get(&shortest).is_some_and(|it| it.0.borrow().is_exhausted());
        if !is_settled && !topology.graph.has_windows && !target.is_abroad() {
            let mut others = self.0.iter().filter(|(class, _)| class.covers(&shortest));
            if others.any(|(_, it)| it.0.borrow().has_way(topology, target))
                || self.step(now, topology, journey, Terms::Priced).is_some()
            {
                return true;
            }
        }
        self.step(now, topology, journey, Terms::Shortest).is_some()
    }

    pub fn exit(
        &mut self,
        now: Instant,
        topology: &Topology,
        journey: Journey,
        terms: Terms,
        trail: Trail,
    ) -> Option<Exit> {
        let chart = topology.graph.chart.as_ref().filter(|_| journey.target.is_abroad())?;
        self.get(now, topology, journey, terms);
        let (found, approaches) = self.0.get_mut(&Class::of(topology, journey, terms))?;
        let tree = &Tree { topology, found };
        let approaches = approaches
            .get_or_insert_with(|| Approaches::new(now, topology, chart, tree, journey.lane.is_urgent()));
        Choice { topology, chart, tree, approaches, bearings: &mut self.1 }.exit(journey.target, trail)
    }
}
