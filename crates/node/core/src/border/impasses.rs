//! Neighbours whose treaties allow no way on to some county, although this county's plan shows one.
//!
//! Such a neighbour says so in a note, and only of itself. That changes what senders are told, and no route, so mail goes on
//! trying that way, and its first receipt ends the *impasse*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Instant, Lane, Mailbox, Trail};
use harbor_region::{CountyCode, NodeId};
use harbor_routing::Journey;
use harbor_store::Disk;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::whereabouts::batches;

/// The first byte of an envelope.
const IMPASSE_V1: u8 = 38;
/// Longer than the gap between a message's repairs, each of which renews the word.
const TERM: Duration = Duration::from_secs(5 * 3600);
/// The same word is said, or passed on, only this often.
const PACE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Impasse {
    towards: CountyCode,
    pub neighbour: CountyCode,
}

#[derive(Default)]
pub struct Impasses {
    heard_at: BTreeMap<Impasse, Instant>,
    said_at: BTreeMap<CountyCode, Instant>,
    /// The counties for which a message has just been released.
    pub answered: BTreeSet<CountyCode>,
}

impl Impasse {
    pub fn decode(sealed: &[u8]) -> Option<Self> {
        postcard::from_bytes(sealed.strip_prefix(&[IMPASSE_V1])?).ok()
    }

    /// True if it is news, which this county's other nodes should hear.
    pub fn hear<D: Disk>(self, cx: &mut Context<D>, is_at_border: bool) -> bool {
        let (now, heard_at) = (cx.now, &mut cx.directory.impasses.heard_at);
        let is_news = cx.routes.graph().plan().region.county(self.towards).is_some()
            && heard_at.get(&self).is_none_or(|&at| now - at >= PACE / 2);
        heard_at.extend(is_news.then_some((self, now)));
        if is_news && is_at_border {
            tell_of_impasse(cx, NodeId(0).in_county(self.towards));
        }
        is_news
    }
}

impl Impasses {
    /// Mail has got to that county after all. True if that is news.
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

/// Tells each neighbour, if the treaties leave this county no way to a node.
pub(super) fn tell_of_impasse<D: Disk>(cx: &mut Context<D>, target: NodeId) -> Option<()> {
    let (now, graph) = (cx.now, cx.routes.graph().clone());
    let region = &graph.plan().region;
    let impasse = Impasse { towards: target.county()?, neighbour: region.code()? };
    (cx.routes.is_beyond_treaties(target) || is_barred(cx, target)).then_some(())?;
    let said_at = &mut cx.directory.impasses.said_at;
    said_at.retain(|_, at| now - *at < PACE);
    // A neighbour may name any number of counties that don't exist.
    (!said_at.contains_key(&impasse.towards) && said_at.len() <= region.counties().len()).then_some(())?;
    said_at.insert(impasse.towards, now);
    let guests = region.guests().iter().filter(|guest| cx.routes.has_route(now, guest.node));
    for home in BTreeMap::from_iter(guests.map(|guest| (guest.name.county(), guest.name))).into_values() {
        let sealed = postcard::to_extend(&impasse, vec![IMPASSE_V1]).ok()?;
        batches::post(cx, batches::bundle(Mailbox { home, hint: 1 }, home, sealed));
    }
    Some(())
}
