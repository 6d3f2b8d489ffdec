//! Shelters that are *crowded*: people come faster than the air can tell of them.
//!
//! Such a shelter says so at once to each node that is owed news. So that node knows where somebody may be who is not with it.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_store::Key;

use crate::context::Context;
use crate::custody::{Place, Sender};

/// A shelter counts as crowded for this long after it last said so. It says so again in half that time, if it still is.
pub const CROWD_TIME: Duration = Duration::from_secs(2 * 3600);
/// Past this, the one that was heard of longest ago goes.
const MOST_CROWDS: usize = 1024;

/// Until when, by the home of those who may be there, and the shelter.
#[derive(Default)]
pub struct Crowds(BTreeMap<(NodeId, NodeId), Instant>);

impl Crowds {
    pub fn of(&self, now: Instant, home: NodeId) -> impl Iterator<Item = NodeId> {
        let all = self.0.range((home, NodeId(0))..=(home, NodeId(u32::MAX)));
        all.filter(move |&(_, &until)| now < until).map(|(&(_, shelter), _)| shelter)
    }
}

/// Takes a shelter's word that it is crowded, if this node may hold mail for such residents as it has named.
pub(super) fn note<D>(
    cx: &mut Context<D>,
    home: NodeId,
    shelter: NodeId,
    mut named: impl Iterator<Item = Sender>,
) {
    let is_concerned = super::is_heir(cx, home)
        || named.any(|id| cx.directory.get(id).is_some_and(|known| known.since.is_some()));
    if !is_concerned || shelter == cx.me {
        return;
    }
    let crowds = &mut cx.directory.crowds.0;
    let is_new = crowds.insert((home, shelter), cx.now + CROWD_TIME).is_none_or(|until| until <= cx.now);
    if crowds.len() > MOST_CROWDS
        && let Some((&oldest, _)) = crowds.iter().min_by_key(|&(_, until)| until)
    {
        crowds.remove(&oldest);
    }
    if is_new {
        let held = (0..cx.custody.index.end()).filter_map(|place| cx.custody.index.get(Key(place as u32)));
        let sought = held.filter(|it| {
            it.to.home == home
                && it.lane.is_urgent()
                && matches!(it.place, Place::Mailbox | Place::Visiting(_))
        });
        cx.changes.mailboxes.extend(sought.map(|entry| entry.to));
    }
}
