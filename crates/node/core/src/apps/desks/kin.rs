//! Calls that may belong together although they have different names, as those of a caller who was restored between them.
//!
//! Each goes to the gateways of the desks that show the other. Only a dispatcher's app can tell whether they do belong.
//! An app that was put back unnoticed can't say that it has forgotten a call, so each new one is sought wherever that is cheap.

use std::collections::{BTreeMap, BTreeSet};

use harbor_calls::{Call, MOST_WORDS, Name, SIGN_BYTES, Stop};
use harbor_store::Disk;
use harbor_sync::Pace;

use super::Desks;
use super::peers::{self, Note, Way};
use crate::context::Context;
use crate::post;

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
    /// Tells the signs that an app at this stop has just given a call to each other desk's gateway that quick links reach.
    pub(super) fn seek_kin<D: Disk>(&self, cx: &mut Context<D>, stop: Stop, news: &Call) {
        for sign in news.signs() {
            let homes = cx.routes.graph().plan().region.desks.iter().map(|desk| desk.home);
            for node in BTreeSet::from_iter(homes.chain(self.places.iter().map(|it| it.gateway))) {
                if post::is_linked(cx, node) && post::pace(cx, node) == Pace::LINK {
                    peers::send(cx, node, Way::Link, &Note::Seek(stop.desk, sign));
                }
            }
        }
    }

    pub(super) fn hear_seeker<D>(&mut self, cx: &Context<D>, stop: Stop, sign: [u8; SIGN_BYTES]) {
        for name in Vec::from_iter(self.table.kin.present.with(u32::from_be_bytes(sign).into())) {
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
