//! Which node a new bundle, or a further copy, sets out for.
//!
//! Anyone can make a key with another's 16-bit hint, and only the keeper hears of all who share one. So
//! no other node takes a bundle off its way to the keeper on the word of a note, unless the keeper could never hold it.

use harbor_bundle::Mailbox;
use harbor_bundle::app::Outlook;
use harbor_region::NodeId;

use crate::context::Context;
use crate::custody::{Course, Entry, Stage};

/// The course of a new bundle. Only its true recipient can have told the sender's app where they are,
/// but that may have been long ago.
pub fn address_new<D>(cx: &Context<D>, to: Mailbox, seen_at: Option<NodeId>) -> Course {
    let places = || cx.directory.claimants(to).map(|claimant| claimant.at);
    let may_be_at = |at| places().chain(cx.directory.crowds.of(cx.now, to.home)).any(|place| place == at);
    let seen_at = seen_at.filter(|&at| places().next().is_none() || may_be_at(at));
    seen_at.map_or(Course::to(to.home, Stage::Open), |at| Course::to(at, Stage::Hinted))
}

/// The course of a further copy. Every other one asks the keeper, even if there is a shortcut.
pub fn address_repair<D>(cx: &mut Context<D>, entry: &Entry) -> Course {
    let home = Course::to(entry.to.home, Stage::Open);
    let shortcut = shortcuts(cx, entry.to, home.target).pop().filter(|_| entry.tries.is_multiple_of(2));
    shortcut.map_or(home, |at| Course::to(at, Stage::Hinted))
}

/// The end of a bundle's way that no IP path reaches, if there is one. Its receipt may take as long as the
/// air does, also where its keeper is near.
pub fn far_end<D>(cx: &Context<D>, to: Mailbox, target: NodeId) -> Option<NodeId> {
    let places = cx.directory.claimants(to).map(|claimant| claimant.at);
    [target].into_iter().chain(places).find(|&node| !cx.routes.reaches(node))
}

/// What the way to a mailbox is like. A home that is near may send all on by radio, and one that is gone may have
/// left its residents next door.
pub fn outlook<D>(cx: &mut Context<D>, to: Mailbox) -> Outlook {
    let end = likely_end(cx, to);
    cx.routes.outlook(cx.now, end)
}

/// The node at the end of that way.
pub fn likely_end<D>(cx: &mut Context<D>, to: Mailbox) -> NodeId {
    let place = cx.directory.claimants(to).next().map(|claimant| claimant.at);
    let first = place.filter(|_| !cx.routes.has_route(cx.now, to.home)).unwrap_or(to.home);
    far_end(cx, to, first).unwrap_or(first)
}

/// The places of a mailbox's claimants that an IP path reaches, if none reaches the target.
pub fn shortcuts<D>(cx: &Context<D>, to: Mailbox, target: NodeId) -> Vec<NodeId> {
    if cx.routes.reaches(target) {
        return Vec::new();
    }
    cx.directory.claimants(to).map(|claimant| claimant.at).filter(|&at| cx.routes.reaches(at)).collect()
}
