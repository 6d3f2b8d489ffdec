//! A *host* is a county whose gateways take the resident's own identity, as each county's plan has a row for the other.
//!
//! The guest in that network keeps its plan up to date and chooses among its gateways. The resident's own app follows it.

use std::sync::Arc;

use harbor_region::{County, Plan};

use super::strangers::Met;
use super::{App, Candidate};
use crate::Now;

#[derive(Clone)]
pub(super) struct Host {
    pub plan: Arc<Plan>,
    /// Where the guest is attached.
    pub address: String,
}

impl PartialEq for Host {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.plan, &other.plan) && self.address == other.address
    }
}

impl Host {
    /// It comes after the likely gateways of the resident's own county.
    pub fn add_to(&self, candidates: &mut Vec<Candidate>) {
        match candidates.iter_mut().find(|each| each.address == self.address) {
            Some(known) => known.is_likely = true,
            None => candidates.push(Candidate {
                address: self.address.clone(),
                is_home: false,
                is_likely: true,
                is_guess: false,
            }),
        }
    }
}

fn row<'a>(within: &'a Plan, of: &Plan) -> Option<&'a County> {
    let founder = of.succession.founder()?;
    within.region.county(of.region.code()?).filter(|row| row.founder == founder.0)
}

impl App {
    /// Our plan's row for that network, if it is a host.
    pub(super) fn treaty_with(&self, other: &Plan) -> Option<&County> {
        let own = self.engine.plan()?;
        row(other, own).and(row(own, other))
    }

    pub(super) fn has_treaty_with(&self, guest: &Self) -> bool {
        guest.engine.plan().is_some_and(|plan| self.treaty_with(plan).is_some())
    }

    /// Refuses the gateways that the resident's own plan revokes. Each serves a plan from before its theft.
    pub(super) fn heed(&mut self, now: Now, own: Option<&Arc<Plan>>) {
        if own.is_some_and(|own| self.lines.heed(now.steady, own)) {
            self.settle(now);
        }
    }

    /// Looks for our operator's word in the guests' plans, and in that of a network which has just answered.
    pub(super) fn hear_of_hosts<'a>(&mut self, guests: impl Iterator<Item = &'a Self>) {
        // A store that fails is reported by its next use.
        if let Some((_, Met::Foreign(foreign, _))) = self.lines.strangers.best() {
            let _ = self.engine.hear_of_host(&foreign.plan);
        }
        for plan in guests.filter_map(|guest| guest.engine.plan()) {
            let _ = self.engine.hear_of_host(plan);
        }
    }

    pub(super) fn host_behind(&self, guest: &Self) -> Option<Host> {
        let (plan, address) = (guest.engine.plan()?, guest.lines.dialler.address()?);
        self.treaty_with(plan).map(|_| Host { plan: plan.clone(), address: address.into() })
    }

    pub(super) fn set_host(&mut self, now: Now, host: Option<Host>) {
        if self.lines.host != host {
            self.lines.set_host(now.steady, host);
            self.aim = None;
            self.settle(now);
        }
    }
}
