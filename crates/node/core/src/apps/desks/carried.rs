//! Shown calls on a USB stick. A stick brings no answer, so each goes whole, and this node goes on seeing to it.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lifetime, Route};
use harbor_calls::{Call, DESKS_TIME, Extent, Name, Row, Staffing, Stop};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::peers::{self, Note};
use super::table::Entry;
use super::{Desks, place_of};
use crate::apps::Apps;
use crate::context::Context;

fn is_cut_off<D>(cx: &Context<D>, node: NodeId) -> bool {
    cx.routes.graph().plan().key(node).is_some() && !cx.routes.reaches(node)
}

pub(super) fn carried<D>(cx: &Context<D>, name: Name, entry: &Entry) -> Option<Note> {
    let row = peers::encode_row(cx, Row { part: entry.call().clone(), extent: Extent::Whole })?;
    Some(Note::Carried(name, row))
}

impl Apps {
    /// Each call that may be wanted at a gateway which `suits`, and which no IP path reaches.
    pub fn calls_by_hand<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        suits: impl Fn(NodeId) -> bool,
    ) -> Vec<Bundle> {
        self.desks.table.load(cx);
        self.desks.open_to_far_desks(cx, &suits, true);
        let mut bundles = Vec::new();
        for (name, entry) in self.desks.table.iter() {
            let mut peers = entry.replica.peers();
            peers.retain(|&peer| {
                is_cut_off(cx, peer)
                    && suits(peer)
                    && (entry.is_current(cx) || entry.replica.owed_to(peer).is_some())
            });
            let Some(note) = carried(cx, name, entry) else { continue };
            bundles.extend(peers.into_iter().map(|peer| Bundle {
                envelope: peers::envelope(cx, peer, Lifetime::DEFAULT, &note),
                route: Route::to(peer),
                age: Duration::ZERO,
            }));
        }
        bundles
    }
}

impl Desks {
    /// For calls that have run out of nearer desks. The next stick may be hours away, so one that nobody has before them
    /// doesn't wait for that if it goes by hand.
    pub(super) fn open_to_far_desks<D>(
        &mut self,
        cx: &Context<D>,
        suits: impl Fn(NodeId) -> bool,
        is_by_hand: bool,
    ) {
        let places = cx.routes.graph().plan().region.desks.iter().map(|desk| place_of(cx, desk));
        let places =
            Vec::from_iter(places.filter(|stop| is_cut_off(cx, stop.gateway) && suits(stop.gateway)));
        for name in self.table.needy() {
            let Some(call) = self.table.exactly(name).map(|entry| entry.call()) else { continue };
            let is_seen_to = |keeper: Stop| match self.staff.staffing(cx, call, keeper.desk) {
                _ if keeper.gateway != cx.me => !is_cut_off(cx, keeper.gateway),
                Staffing::Running { attended } => {
                    !attended.is_zero() && cx.now < Instant::ZERO + attended + DESKS_TIME
                }
                Staffing::Dark { .. } | Staffing::Deserted => false,
            };
            let unshown = places.iter().filter(|stop| !call.shown_at.contains(&stop.desk));
            let part = Call {
                stops: unshown.map(|&stop| (stop, 0)).collect(),
                is_for_anyone: true,
                ..Call::default()
            };
            if !part.stops.is_empty()
                && (call.is_for_anyone || is_by_hand && !call.keeper().is_some_and(is_seen_to))
            {
                self.table.edit(cx, name, |replica| replica.change(&part));
            }
        }
    }
}
