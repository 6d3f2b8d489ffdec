//! Asking for what this node lacks, and hearing others ask.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::NodeId;
use rand::RngExt;

use super::{Air, Context};
use crate::bulletin::is_large;
use crate::wire::{Summary, Wanted};

/// The silence after which a node asks for the rest of a bulletin, in frames. It doubles with each request.
const PATIENCE_FRAMES: u32 = 3;
/// A large bulletin goes as routine news, with long pauses.
const LARGE_PATIENCE_FRAMES: u32 = 150;
/// How often a node that can't say whom it asks is sent a plan.
const RESCUE_EVERY: Duration = Duration::from_secs(30);
const MOST_REQUESTS: usize = 32;

pub(super) struct Request {
    pub wanted: Wanted,
    pub holder: NodeId,
    pub symbols: u16,
    pub patience: Duration,
    pub at: Instant,
    pub tries: u32,
}

impl Air {
    /// A symbol has come, and its bulletin still lacks so many.
    pub fn ask_for_rest(
        &mut self,
        cx: &mut Context,
        holder: NodeId,
        id: BulletinId,
        length: usize,
        symbols: u16,
    ) {
        let is_answered = |it: &Request| matches!(it.wanted, Wanted::PlanAfter(_)) && it.holder == holder;
        self.requests.retain(|it| it.wanted != Wanted::Bulletin(id) && !is_answered(it));
        let patience = self.frame * if is_large(length) { LARGE_PATIENCE_FRAMES } else { PATIENCE_FRAMES };
        let at = cx.now + patience + patience.max(self.scatter).mul_f64(cx.rng.random());
        self.ask(Request { wanted: Wanted::Bulletin(id), holder, symbols, patience, at, tries: 0 });
    }

    fn ask(&mut self, request: Request) {
        match self.requests.iter().position(|it| it.wanted == request.wanted) {
            // The latest to speak is the likeliest to be alive.
            Some(place) => self.requests[place].holder = request.holder,
            None if self.requests.len() < MOST_REQUESTS => self.requests.push(request),
            None => {}
        }
    }

    pub(super) fn ask_for_all(&mut self, cx: &mut Context, holder: NodeId, wanted: Wanted) {
        let (patience, at) =
            (self.frame * 2 * PATIENCE_FRAMES, cx.now + self.frame.mul_f64(2.0 * cx.rng.random::<f64>()));
        self.ask(Request { wanted, holder, symbols: 0, patience, at, tries: 0 });
    }

    /// If the summary has a newer one.
    pub fn ask_for_plan(&mut self, cx: &mut Context, holder: NodeId, summary: &Summary) {
        // What is on its way may be that plan.
        let is_receiving = self.requests.iter().any(|it| it.symbols > 0);
        // A holder that this node's plan doesn't list can't be named, so that is the last resort.
        if holder == cx.me && self.requests.iter().any(|it| matches!(it.wanted, Wanted::PlanAfter(_))) {
            return;
        }
        let is_newer = |&(own, other): &(u64, u64)| own < other && !cx.shelf.plans.is_barred(other);
        if let Some((own, _)) =
            cx.shelf.plans.serial().zip(summary.plan).filter(is_newer).filter(|_| !is_receiving)
        {
            self.ask_for_all(cx, holder, Wanted::PlanAfter(own));
        }
    }

    /// Once members have changed places, the holder of an older plan takes one for another, and asks the wrong one.
    pub fn rescue_if_renumbered(&mut self, cx: &mut Context, serial: Option<u64>) {
        if let Some(serial) = serial.filter(|&serial| cx.shelf.plans.is_before_renumbering(serial)) {
            self.rescue(cx, serial);
        }
    }

    /// All who hear it answer, each a little later, and so they share the work.
    pub fn rescue(&mut self, cx: &mut Context, serial: u64) {
        let Some(step) = cx.shelf.plans.after(serial).filter(|_| self.rescues_at <= cx.now) else { return };
        self.rescues_at = cx.now + RESCUE_EVERY;
        if self.offers.iter().all(|offer| offer.fountain.bulletin.id != step.id) {
            let at = cx.now + (self.frame + 4 * self.scatter).mul_f64(cx.rng.random());
            self.offer(cx, step, at, 0, None);
        }
    }

    pub fn hear_request(&mut self, cx: &mut Context, holder: NodeId, wanted: Wanted, symbols: u16) {
        if holder != cx.me {
            if let Wanted::PlanAfter(serial) = wanted {
                self.rescue_if_renumbered(cx, Some(serial));
            }
            let will_do = |it: &&mut Request| {
                (it.wanted, it.holder) == (wanted, holder)
                    && (symbols == 0 || (1..=symbols).contains(&it.symbols))
            };
            for request in self.requests.iter_mut().filter(will_do) {
                let wait = request.patience + request.patience.max(self.scatter).mul_f64(cx.rng.random());
                request.at = request.at.max(cx.now + wait);
            }
            return;
        }
        let found = match wanted {
            Wanted::Bulletin(id) => cx.shelf.airable(cx.now, id),
            Wanted::PlanAfter(serial) => cx.shelf.plans.after(serial).map(|step| (step, cx.now)),
        };
        let Some((bulletin, at)) = found else { return };
        self.offers.retain(|offer| offer.fountain.bulletin.id != bulletin.id || offer.election.is_none());
        // What is still to come may be enough. If not, they ask again.
        if self.offers.iter().all(|offer| offer.fountain.bulletin.id != bulletin.id) {
            self.offer(cx, bulletin, at, symbols.into(), None);
        }
    }
}
