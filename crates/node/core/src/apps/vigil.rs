//! The calls that a desk has shown and nobody has taken, kept for callers who close their apps.
//!
//! That desk's apps and gateway see to such a call, unless all go down together. Then its caller's node sends it again, as
//! her app would. None of this is on disk, as a node that has been off can't know what became of a call meanwhile.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{MOST_UNTAKEN, Untaken};
use harbor_bundle::{Bundle, Call, Deferral, Envelope, Instant, Kind, Lifetime, Mailbox, Route};
use harbor_store::Disk;

use super::Apps;
use super::calls::has_left_island;
use crate::context::Context;
use crate::custody::Sender;
use crate::whereabouts::addressing;

/// A desk's gateway that has restarted is back by then, and its dispatchers have found another if it isn't.
const DARK_TIME: Duration = Duration::from_secs(120);
const LOOK_GAP: Duration = Duration::from_secs(20);
/// About 2 MiB of memory at the most, and as a rule a fifth of that.
const MOST_CALLERS: usize = 1024;

#[derive(Default)]
pub struct Vigils {
    held: BTreeMap<(Mailbox, Sender), Vec<Kept>>,
    next_look: Instant,
}

struct Kept {
    call: Untaken,
    since: Instant,
    /// While there is no way to its desk's gateway.
    dark_since: Option<Instant>,
    /// An answer has come that its caller has not read, so any desk may have it now.
    may_have_moved: bool,
}

impl Vigils {
    pub fn deadline(&self) -> Option<Instant> {
        (!self.held.is_empty()).then_some(self.next_look)
    }

    /// These replace what the caller had left.
    pub fn keep<D>(&mut self, cx: &mut Context<D>, caller: Sender, calls: Vec<Untaken>) {
        let Some(home) = cx.directory.get(caller).map(|known| known.home) else { return };
        self.held.remove(&(caller.mailbox(home), caller));
        let is_sound = |call: &Untaken| {
            Call::is_call(Kind::Emergency, &call.sealed)
                && call.sealed.len() <= Kind::Emergency.largest_sealed_bytes()
                && cx.routes.graph().plan().key(call.to.home).is_some()
                && call.age < Lifetime::DEFAULT.duration()
        };
        // A copy, as the packet may be a slice of a large buffer.
        let kept = |call: Untaken| Kept {
            call: Untaken { sealed: Bytes::copy_from_slice(&call.sealed), ..call },
            since: cx.now,
            dark_since: None,
            may_have_moved: false,
        };
        let calls = Vec::from_iter(calls.into_iter().filter(is_sound).take(MOST_UNTAKEN).map(kept));
        if self.held.len() >= MOST_CALLERS {
            cx.tally.drop("too_many_untaken_calls");
        } else if !calls.is_empty() {
            self.held.insert((caller.mailbox(home), caller), calls);
        }
    }
}

fn callers_of(mailbox: Mailbox) -> RangeInclusive<(Mailbox, Sender)> {
    (mailbox, Sender([0; 8]))..=(mailbox, Sender([u8::MAX; 8]))
}

/// Whether there is no way to this dispatcher's home, or to the gateway that they are known to have moved to.
fn is_dark<D>(cx: &mut Context<D>, desk: Mailbox) -> bool {
    let places = Vec::from_iter(cx.directory.claimants(desk).map(|it| it.at).chain([desk.home]));
    places
        .into_iter()
        .any(|node| node != cx.me && (!cx.routes.has_route(cx.now, node) || has_left_island(cx, node)))
}

impl Apps {
    pub(super) fn review_vigils<D: Disk>(&mut self, cx: &mut Context<D>) {
        // A mark or a reply shows that a person has had it. An app that reads one says again what is left.
        for key in std::mem::take(&mut cx.custody.watched.words) {
            let Some(to) = cx.custody.index.get(key).map(|entry| entry.to) else { continue };
            self.vigils.held.extract_if(callers_of(to), |_, _| true).for_each(drop);
        }
        for key in std::mem::take(&mut cx.custody.watched.showings) {
            let Some(to) = cx.custody.index.get(key).map(|entry| entry.to) else { continue };
            let theirs = self.vigils.held.range_mut(callers_of(to)).flat_map(|(_, calls)| calls);
            theirs.for_each(|kept| kept.may_have_moved = true);
        }
        if self.vigils.deadline().is_none_or(|at| cx.now < at) {
            return;
        }
        self.vigils.next_look = cx.now + LOOK_GAP;
        let graph = cx.routes.graph().clone();
        let is_any_dark = graph.plan().region.desks.iter().any(|desk| is_dark(cx, Mailbox::of(desk)));
        for ((mailbox, caller), mut calls) in std::mem::take(&mut self.vigils.held) {
            let here = cx.directory.claimants(mailbox).find(|it| it.id == caller && it.at == cx.me);
            let Some(is_attached) = here.map(|it| it.app.is_some()) else { continue };
            calls.retain_mut(|Kept { call, since, dark_since, may_have_moved }| {
                let age = call.age + (cx.now - *since);
                let is_dark = if *may_have_moved { is_any_dark } else { is_dark(cx, call.to) };
                *dark_since = (is_dark && !is_attached).then(|| dark_since.unwrap_or(cx.now));
                let is_due = dark_since.is_some_and(|at| cx.now - at >= DARK_TIME);
                age < Lifetime::DEFAULT.duration() && !(is_due && self.call_again(cx, caller, call, age))
            });
            self.vigils.held.extend((!calls.is_empty()).then_some(((mailbox, caller), calls)));
        }
    }

    /// It goes within the caller's own allowance. False if there is no room.
    fn call_again<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        caller: Sender,
        call: &Untaken,
        age: Duration,
    ) -> bool {
        let (to, kind, lifetime) = (call.to, Kind::Emergency, Lifetime::DEFAULT);
        let course = addressing::address_new(cx, to, None);
        let mut ledger = self.ledger(cx, caller, to, course.target);
        let (standing, wait) = ledger.charge_again(kind, call.sealed.len() as u64);
        let route = Route { standing, deferral: Deferral::of(wait), ..course.route() };
        let envelope = Envelope { to, kind, lifetime, sealed: call.sealed.clone() };
        let bundle = Bundle { envelope, route, age: age.min(lifetime.duration() / 2) };
        let is_taken = cx.custody.take_in(cx.now, bundle, || true).is_some();
        if is_taken {
            self.shares.commit(&ledger);
            cx.tally.count("untaken_calls_sent");
        }
        is_taken
    }
}
