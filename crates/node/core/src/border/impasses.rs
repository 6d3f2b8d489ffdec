//! Neighbours whose treaties allow no way on to some county, although this county's plan shows one.
//!
//! Such a neighbour says so in a note, and only of itself. That changes what senders are told, and no route, so mail goes on
//! trying that way. The *impasse* ends with the first receipt, or when the neighbour takes its word back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane, Mailbox, Trail};
use harbor_region::{CountyCode, NodeId, NodeKind, Region};
use harbor_routing::Journey;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::whereabouts::batches;

/// The first byte of an envelope.
const IMPASSE_V1: u8 = 38;
const IMPASSE_ENDED_V1: u8 = 39;
/// The hints of a note from a neighbour, and of one that a node at the border has passed on.
const FROM_NEIGHBOUR: u16 = 1;
const PASSED_ON: u16 = 2;
/// Longer than the gap between a message's repairs, each of which renews the word.
const TERM: Duration = Duration::from_secs(5 * 3600);
/// The same word is said, or gossiped, only this often.
const PACE: Duration = Duration::from_secs(600);
/// And sent to the gateways that gossip doesn't reach.
const AIR_PACE: Duration = Duration::from_secs(2 * 3600);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Impasse {
    pub towards: CountyCode,
    pub neighbour: CountyCode,
}

#[derive(Default)]
pub struct Impasses {
    heard_at: BTreeMap<Impasse, Instant>,
    /// When each was last passed on in notes, and whether its end has been since.
    passed_on: BTreeMap<Impasse, (Instant, bool)>,
    said_at: BTreeMap<CountyCode, Instant>,
    has_started: bool,
    /// The counties for which a message has just been released.
    pub answered: BTreeSet<CountyCode>,
}

impl Impasse {
    /// With whether it has ended.
    pub fn decode(sealed: &[u8]) -> Option<(Self, bool)> {
        let (&form @ (IMPASSE_V1 | IMPASSE_ENDED_V1), body) = sealed.split_first()? else { return None };
        Some((postcard::from_bytes(body).ok()?, form == IMPASSE_ENDED_V1))
    }

    fn send<D: Disk>(self, cx: &mut Context<D>, to: Mailbox, has_ended: bool) {
        let form = if has_ended { IMPASSE_ENDED_V1 } else { IMPASSE_V1 };
        let sealed = postcard::to_extend(&self, vec![form]).expect("an impasse always encodes");
        batches::post(cx, batches::bundle(to, to.home, sealed));
    }

    /// True if it is news, which this county's other nodes should hear.
    pub fn hear<D>(self, cx: &mut Context<D>) -> bool {
        let (now, heard_at) = (cx.now, &mut cx.directory.impasses.heard_at);
        let is_news = cx.routes.graph().plan().region.county(self.towards).is_some()
            && heard_at.get(&self).is_none_or(|&at| now - at >= PACE / 2);
        heard_at.extend(is_news.then_some((self, now)));
        is_news
    }

    /// For a note with this address that has been heard. A neighbour's goes on to the gateways that IP doesn't reach, and
    /// to the counties that have no other way.
    pub fn pass_on<D: Disk>(self, cx: &mut Context<D>, to: Mailbox, has_ended: bool) {
        let (now, graph) = (cx.now, cx.routes.graph().clone());
        let region = &graph.plan().region;
        if to.hint == PASSED_ON || region.county(self.towards).is_none() {
            return;
        }
        let passed_on = &mut cx.directory.impasses.passed_on;
        let is_due = if has_ended {
            passed_on.get_mut(&self).is_some_and(|(_, has_ended)| !std::mem::replace(has_ended, true))
        } else {
            let is_due = passed_on.get(&self).is_none_or(|&(at, _)| now - at >= AIR_PACE);
            passed_on.extend(is_due.then_some((self, (now, false))));
            tell_of_impasse(cx, NodeId(0).in_county(self.towards));
            is_due
        };
        let gateways = region.node_ids().filter(|&it| region.node(it).kind == NodeKind::Gateway);
        for home in gateways.filter(|&it| is_due && graph.plan().key(it).is_some()) {
            if !cx.routes.reaches(home) && cx.routes.has_route(now, home) {
                self.send(cx, Mailbox { home, hint: PASSED_ON }, has_ended);
            }
        }
    }
}

impl Impasses {
    /// Mail can get to that county after all. True if that is news.
    pub fn end(&mut self, county: CountyCode) -> bool {
        self.heard_at.extract_if(.., |it, _| it.towards == county).count() > 0
    }
}

/// What a sender is told of the way to a node, if the router sees it so.
pub fn outlook_past_borders<D>(cx: &mut Context<D>, target: NodeId, outlook: Outlook) -> Outlook {
    if is_barred(cx, target) { Outlook::NoPath } else { outlook }
}

fn is_barred<D>(cx: &mut Context<D>, target: NodeId) -> bool {
    let heard = cx.directory.impasses.heard_at.iter();
    let holding = heard.filter(|&(it, &at)| Some(it.towards) == target.county() && cx.now - at < TERM);
    let trail =
        holding.fold(Trail::NONE, |trail, (it, _)| trail.with_dead_end(it.neighbour).unwrap_or(trail));
    trail != Trail::NONE
        && cx.routes.exit(cx.now, Journey { target, lane: Lane::Text, sealed_bytes: 0 }, trail).is_none()
}

fn has_no_way<D>(cx: &mut Context<D>, target: NodeId) -> bool {
    cx.routes.is_beyond_treaties(target) || is_barred(cx, target)
}

/// Tells each neighbour, if the treaties leave this county no way to a node.
pub(super) fn tell_of_impasse<D: Disk>(cx: &mut Context<D>, target: NodeId) -> Option<()> {
    let (now, towards) = (cx.now, target.county()?);
    has_no_way(cx, target).then_some(())?;
    let said_at = &mut cx.directory.impasses.said_at;
    // A neighbour may name any number of counties that don't exist.
    let recent = Vec::from_iter(said_at.iter().filter(|&(_, &at)| now - at < PACE).map(|(&it, _)| it));
    (!recent.contains(&towards) && recent.len() <= cx.routes.graph().plan().region.counties().len())
        .then_some(())?;
    said_at.insert(towards, now);
    tell_neighbours(cx, towards, false)
}

/// Takes back what this node has said of each county that there is a way to again. One that has just started doesn't know
/// what it has said, so it speaks of each treaty that has been renewed.
pub fn review_impasses<D: Disk>(cx: &mut Context<D>) {
    let (now, impasses) = (cx.now, &mut cx.directory.impasses);
    if !std::mem::replace(&mut impasses.has_started, true)
        && is_at_border(&cx.routes.graph().plan().region, cx.me)
    {
        let plan = cx.routes.graph().plan();
        let renewed = plan.region.counties().iter().filter(|it| plan.endings_with(&it.founder) > 0);
        impasses.said_at.extend(renewed.map(|it| (it.code, now)));
    }
    for (towards, at) in std::mem::take(&mut impasses.said_at) {
        if !has_no_way(cx, NodeId(0).in_county(towards)) {
            tell_neighbours(cx, towards, true);
        } else if now - at < TERM {
            cx.directory.impasses.said_at.insert(towards, at);
        }
    }
}

fn is_at_border(region: &Region, node: NodeId) -> bool {
    let joins = |ends: &[NodeId]| ends.contains(&node) && ends.iter().any(|&end| region.is_guest(end));
    region.links.iter().any(|link| joins(&[link.a, link.b]))
        || region.channels.iter().any(|it| joins(&it.members))
}

fn tell_neighbours<D: Disk>(cx: &mut Context<D>, towards: CountyCode, has_ended: bool) -> Option<()> {
    let graph = cx.routes.graph().clone();
    let (region, mut homes) = (&graph.plan().region, BTreeMap::new());
    let impasse = Impasse { towards, neighbour: region.code()? };
    // A new plan's links may have yet to come up.
    for guest in region.guests().iter().filter(|it| it.name.county() != Some(towards)) {
        if cx.routes.has_route(cx.now, guest.node) {
            homes.insert(guest.name.county(), guest.name);
        } else if has_ended && graph.plan().peer_key(guest.node).is_some() {
            homes.entry(guest.name.county()).or_insert(guest.name);
        }
    }
    homes.into_values().for_each(|home| impasse.send(cx, Mailbox { home, hint: FROM_NEIGHBOUR }, has_ended));
    Some(())
}
