//! Calls that may belong together although they have different names, as those of a caller who was restored between them.
//!
//! Each goes to the gateways of the desks that show the other. Only a dispatcher's app can tell whether they do belong.
//! An app that was put back unnoticed can't say that it has forgotten a call, so each new one is sought at every other desk:
//! at once by quick links, and otherwise with others, when the air is free.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::{Call, MOST_WORDS, Name, SIGN_BYTES, Stop};
use harbor_region::NodeId;
use harbor_store::Disk;
use harbor_sync::Pace;

use super::Desks;
use super::peers::{self, Note, Way};
use crate::context::Context;
use crate::post;

/// Calls gather for this long before they are sought beyond quick links, and many are closed meanwhile.
const GATHERING_TIME: Duration = Duration::from_secs(300);
/// They wait no longer than this for the radios' queues to empty.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// Those of one note, which is then under 2 KB.
const MOST_SIGNS: usize = 400;

/// The calls that have yet to be sought beyond quick links, by the desks that have shown them.
#[derive(Default)]
pub struct Search {
    calls: BTreeMap<NodeId, BTreeSet<Name>>,
    since: Option<Instant>,
}

fn is_quick<D>(cx: &mut Context<D>, node: NodeId) -> bool {
    post::is_linked(cx, node) && post::pace(cx, node) == Pace::LINK
}

/// A caller's closed calls must not crowd out her open ones, so there are two indexes.
#[derive(Default)]
pub struct Kin {
    present: Index,
    /// As if every call were still open.
    ever: Index,
}

/// The table's calls by their [clues](harbor_bundle::Call::clues).
#[derive(Default)]
struct Index {
    clues: BTreeMap<Name, BTreeSet<u64>>,
    calls: BTreeSet<(u64, Name)>,
}

impl Kin {
    pub fn set(&mut self, name: Name, call: &Call, is_open: bool) {
        self.present.set(name, harbor_bundle::Call::clues(call, is_open));
        self.ever.set(name, harbor_bundle::Call::clues(call, true));
    }

    pub fn remove(&mut self, name: Name) {
        self.present.remove(name);
        self.ever.remove(name);
    }

    pub fn of(&self, name: Name) -> BTreeSet<Name> {
        &self.present.of(name) | &self.ever.of(name)
    }
}

impl Index {
    fn set(&mut self, name: Name, clues: BTreeSet<u64>) {
        self.remove(name);
        self.calls.extend(clues.iter().map(|&clue| (clue, name)));
        self.clues.insert(name, clues);
    }

    fn remove(&mut self, name: Name) {
        self.clues.remove(&name).into_iter().flatten().for_each(|clue| _ = self.calls.remove(&(clue, name)));
    }

    /// Enough for a whole call whose every word was kept apart.
    fn of(&self, name: Name) -> BTreeSet<Name> {
        let all = self.clues.get(&name).into_iter().flatten().flat_map(|&clue| self.with(clue));
        all.filter(|&kin| kin != name).collect()
    }

    fn with(&self, clue: u64) -> impl Iterator<Item = Name> {
        self.calls.range((clue, [0; 8])..=(clue, [u8::MAX; 8])).take(MOST_WORDS).map(|&(_, name)| name)
    }
}

impl Desks {
    fn other_desks_gateways<D>(&self, cx: &Context<D>) -> BTreeSet<NodeId> {
        let plan = cx.routes.graph().plan();
        let all =
            plan.region.desks.iter().map(|desk| desk.home).chain(self.places.iter().map(|it| it.gateway));
        all.filter(|&node| node != cx.me && plan.key(node).is_some() && !node.is_abroad()).collect()
    }

    /// Tells the other desks' gateways the signs that an app at this stop has just given a call.
    pub(super) fn seek_kin<D: Disk>(&mut self, cx: &mut Context<D>, stop: Stop, name: Name, news: &Call) {
        let signs = Vec::from_iter(news.signs());
        for node in self.other_desks_gateways(cx).into_iter().filter(|_| !signs.is_empty()) {
            if is_quick(cx, node) {
                peers::send(cx, node, Way::Link, &Note::Seek(stop.desk, signs.clone()));
            } else {
                self.search.calls.entry(stop.desk).or_default().insert(name);
                self.search.since.get_or_insert(cx.now);
            }
        }
    }

    /// Returns when to look again.
    pub(super) fn seek_far_kin<D: Disk>(&mut self, cx: &mut Context<D>) -> Option<Instant> {
        let since = self.search.since?;
        let wait = if cx.routes.quiet_since().is_some() { GATHERING_TIME } else { LONGEST_WAIT };
        if cx.now < since + wait {
            return Some((since + wait).min(cx.now + GATHERING_TIME));
        }
        for (desk, names) in std::mem::take(&mut self.search).calls {
            for node in self.other_desks_gateways(cx) {
                // A gateway that has the call finds its kin by itself.
                let calls = names.iter().filter_map(|&name| self.table.exactly(name));
                let calls = calls.filter(|entry| entry.is_open && !entry.replica.peers().contains(&node));
                for signs in Vec::from_iter(calls.flat_map(|entry| entry.call().signs())).chunks(MOST_SIGNS) {
                    let way = if post::is_linked(cx, node) { Way::Link } else { Way::Calm };
                    peers::send(cx, node, way, &Note::Seek(desk, signs.to_vec()));
                }
            }
        }
        None
    }

    pub(super) fn hear_seeker<D>(&mut self, cx: &Context<D>, stop: Stop, signs: &[[u8; SIGN_BYTES]]) {
        let clues = signs.iter().take(MOST_SIGNS).map(|&sign| u32::from_be_bytes(sign).into());
        for name in Vec::from_iter(clues.flat_map(|clue| self.table.kin.present.with(clue))) {
            if self.table.exactly(name).is_some_and(|entry| entry.is_member()) {
                self.table.edit(cx, name, |replica| replica.change(&Call::of_stop(stop, 0)));
            }
        }
    }

    pub(super) fn gather_kin<D>(&mut self, cx: &Context<D>, name: Name) {
        let present = self.table.kin.present.of(name);
        for (shown, kin) in self.table.kin.of(name).into_iter().flat_map(|kin| [(name, kin), (kin, name)]) {
            let [Some(call), Some(other)] = [shown, kin]
                .map(|name| self.table.exactly(name).filter(|it| it.is_member()).map(|it| it.call()))
            else {
                continue;
            };
            let showing = call.stops.keys().filter(|stop| call.shown_at.contains(&stop.desk));
            let is_due = |stop: &&Stop| match present.contains(&shown) || present.contains(&kin) {
                // A desk's other gateways get it only if an app there keeps it.
                true => call.has_been_to(**stop),
                // Once either is closed it goes to no further desk, and only follows one that has missed it.
                false => {
                    self.places.contains(stop)
                        && !other.shown_at.contains(&stop.desk)
                        && other.stops.keys().any(|it| it.desk == stop.desk)
                }
            };
            let stops = showing.filter(is_due).map(|&stop| (stop, 0)).collect();
            self.table.edit(cx, kin, |replica| replica.change(&Call { stops, ..Call::default() }));
            self.staff.offer_kin(&self.table, shown, kin);
        }
    }
}
