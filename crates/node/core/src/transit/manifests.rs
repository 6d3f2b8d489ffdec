//! A relay's word on which of its neighbours' texts it still holds, so that they can drop their `shadows` of the rest.
//!
//! A *manifest* is a Bloom filter with one hash and about one bit for each text. It never leaves out a text that is held.
//! It keeps about half of the others, and the next has another salt. So it needs no answer and no agreed order of the
//! queues, and one that is lost costs only precision. The salt is a reading of the store's clock, and so shows an older disk.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;
use harbor_routing::{Graph, Hop, PortId};
use harbor_store::Key;

use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Place, Role};

/// The first byte of this news, and its version.
pub const TOPIC: u8 = 6;
const HEADER_BYTES: usize = 4;
/// About what a carrier adds to news.
const CARRIAGE_BYTES: usize = 9;

/// The air that each text pays for manifests as it passes on. A relay that dies then has about 2.2 / 3 needless copies
/// sent for each that it held.
const BITS_FOR_EACH_PASSED: usize = 3;
/// A few needless copies at a death cost less than a manifest for every few texts.
const LEAST_PASSED: usize = 48;
/// A short filter is cheap beside its header, so it gets up to a byte for each text.
const GENEROUS_BYTES: usize = 12;

/// A text that waits is listed twice before neighbours would forget it, as one manifest may be lost.
const LISTING_GAPS: [Duration; 2] = [Duration::from_secs(150), Duration::from_secs(400)];
/// The same after a start, once neighbours have had word of that, and before they give up on its texts.
const FIRST_LISTINGS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(40)];
/// The longest that they are left to believe in a text which has gone.
const STALE_AFTER: Duration = Duration::from_secs(300);
/// A manifest waits this long for a frame to ride on.
const LINGER: Duration = Duration::from_secs(90);
const REVIEW_EVERY: Duration = Duration::from_secs(10);

/// The salt moves on this often, which is between any two reviews.
const TICK: Duration = Duration::from_secs(8);
/// A manifest that has waited for the air this much longer than the next makes the clock seem to gain.
const MOST_GAINED_TICKS: u8 = 4;

/// Of a modem's duty, for the manifests that no texts have paid for, and as much for the probes of each relay.
const SHARE: f64 = 0.01;

/// How long a port takes to earn one short frame from that share: 100 s at the usual duty.
pub fn thrift(graph: &Graph, port: PortId) -> Duration {
    let segment = graph.segment(port);
    let airtime = segment.airtime(CARRIAGE_BYTES + HEADER_BYTES + GENEROUS_BYTES);
    airtime.mul_f64(segment.bytes_per_s / segment.lasting_bytes_per_s() / SHARE)
}

/// Whether a bundle has a shadow while it is at this node. Origins repair emergencies within seconds, and all else can
/// wait. A node that has a link within its island has a mirror, which knows exactly what is left and needs no air.
pub fn is_shadowed(graph: &Graph, node: NodeId, entry: &Entry) -> bool {
    entry.lane == Lane::Text && entry.role != Role::Note && mates(graph, node).next().is_none()
}

/// A node's neighbours by link within its island, one of which is its mirror while any lives.
pub fn mates(graph: &Graph, node: NodeId) -> impl Iterator<Item = NodeId> {
    let links = graph.ports_of(node).iter().filter(|&&port| !graph.is_metered(port));
    let is_mate =
        move |&other: &NodeId| other != node && graph.plan().island_of(other) == graph.plan().island_of(node);
    links.flat_map(|&port| &graph.segment(port).members).copied().filter(is_mate)
}

/// It speaks for the texts whose fingerprints begin with a byte from `first` to `last`.
pub struct Manifest<'a> {
    pub salt: u8,
    first: u8,
    last: u8,
    filter: &'a [u8],
}

impl<'a> Manifest<'a> {
    pub fn decode(news: &'a [u8]) -> Option<Self> {
        let &[TOPIC, salt, first, last, ref filter @ ..] = news else { return None };
        Some(Self { salt, first, last, filter })
    }

    /// The least time that the relay's store has failed to count, since a manifest with that salt was heard so long ago. It
    /// misses whole turns of the salt, which take 34 minutes.
    pub fn uncounted_since(&self, salt: u8, ago: Duration) -> Duration {
        let most = salt.wrapping_add(ticks(ago)).wrapping_add(MOST_GAINED_TICKS);
        TICK * most.wrapping_sub(self.salt).saturating_sub(MOST_GAINED_TICKS + 1).into()
    }

    /// `None` if it doesn't speak for this text.
    pub fn may_hold(&self, text: Fingerprint) -> Option<bool> {
        let is_set = |(byte, mask): (usize, u8)| self.filter[byte] & mask != 0;
        (self.first..=self.last)
            .contains(&part_of(text))
            .then(|| bit_of(text, self.salt, self.filter.len()).is_some_and(is_set))
    }
}

fn ticks(span: Duration) -> u8 {
    (span.as_secs() / TICK.as_secs()) as u8
}

fn part_of(text: Fingerprint) -> u8 {
    text.0.to_be_bytes()[0]
}

fn bit_of(text: Fingerprint, salt: u8, filter_bytes: usize) -> Option<(usize, u8)> {
    let [a, b, c, d] = text.0.to_be_bytes();
    let bit = harbor_sync::print(&[a, b, c, d, salt]).checked_rem(8 * filter_bytes as u64)?;
    Some(((bit / 8) as usize, 1 << (bit % 8)))
}

/// At 1.2 bits a text, a given amount of air leaves the fewest needless shadows.
fn filter_bytes(texts: usize) -> usize {
    (texts * 3).div_ceil(20).max(texts.min(GENEROUS_BYTES))
}

#[derive(Default)]
pub struct Manifests {
    accounts: BTreeMap<PortId, Account>,
    next_review: Option<Instant>,
    has_begun: bool,
    /// Moves whenever [`Manifests::overdue`] may have.
    pub revision: u64,
}

/// The texts that have come by one port.
#[derive(Default)]
struct Account {
    held: Vec<Held>,
    /// Since the last manifest: how many have gone, and since when any that one had listed.
    passed: usize,
    stale_since: Option<Instant>,
    /// While one is to be sent.
    wanted_since: Option<Instant>,
    is_overdue: bool,
    /// When those that follow a start are due.
    owed_at: Vec<Instant>,
    sent_at: Option<Instant>,
    /// Where the next begins, if the last had no room for all.
    next_part: u8,
}

struct Held {
    key: Key,
    text: Fingerprint,
    from: NodeId,
    /// When it came, or was last listed.
    since: Instant,
    listings: u8,
}

impl Manifests {
    pub fn note_arrival(
        &mut self,
        now: Instant,
        (port, from): (PortId, NodeId),
        key: Key,
        text: Fingerprint,
    ) {
        self.accounts.entry(port).or_default().held.push(Held { key, text, from, since: now, listings: 0 });
        self.next_review.get_or_insert(now + REVIEW_EVERY);
    }

    /// Lists what the disk has kept, on each port, as its bringers are forgotten. If they hear nothing, they take it for lost.
    fn take_up<D>(&mut self, cx: &Context<D>) {
        let (graph, index) = (cx.routes.graph(), &cx.custody.index);
        for &port in graph.ports_of(cx.me).iter().filter(|&&port| graph.is_metered(port)) {
            let held = (0..index.end() as u32).filter_map(|key| Some((Key(key), index.get(Key(key))?)));
            for (key, entry) in held.filter(|(_, it)| !it.is_own() && is_shadowed(graph, cx.me, it)) {
                self.note_arrival(cx.now, (port, cx.me), key, entry.fingerprint);
            }
        }
        for account in self.accounts.values_mut() {
            account.owed_at = FIRST_LISTINGS.map(|wait| cx.now + wait).into();
        }
    }

    /// `find` gives a new plan's hop for an old port and neighbour.
    pub fn renumbered(self, find: impl Fn(PortId, NodeId) -> Option<Hop>) -> Self {
        let mut accounts = BTreeMap::<_, Account>::new();
        for (port, account) in self.accounts {
            for held in account.held {
                if let Some(hop) = find(port, held.from) {
                    accounts.entry(hop.from).or_default().held.push(held);
                }
            }
        }
        Self { accounts, revision: self.revision + 1, ..self }
    }

    /// Each text that is held, with the neighbour that has its shadow.
    pub fn bringers(&self) -> impl Iterator<Item = (Key, NodeId)> {
        self.accounts.values().flat_map(|account| &account.held).map(|held| (held.key, held.from))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_review
    }

    pub fn review<D>(&mut self, cx: &Context<D>) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.take_up(cx);
        }
        if self.next_review.take_if(|due| *due <= cx.now).is_none() {
            return;
        }
        for (&port, account) in &mut self.accounts {
            let was_overdue = account.is_overdue;
            account.review(cx, thrift(cx.routes.graph(), port));
            self.revision += u64::from(account.is_overdue != was_overdue);
            if !account.held.is_empty()
                || account.owed_at.iter().any(|&at| cx.now < at)
                || account.wanted_since.or(account.stale_since).is_some() && !account.is_overdue
            {
                self.next_review = Some(cx.now + REVIEW_EVERY);
            }
        }
    }

    /// The ports whose manifests have found no ride.
    pub fn overdue(&self) -> impl Iterator<Item = PortId> {
        self.accounts.iter().filter(|(_, account)| account.is_overdue).map(|(&port, _)| port)
    }

    /// `uptime` is the store's.
    pub fn compose(
        &mut self,
        now: Instant,
        uptime: Duration,
        port: PortId,
        most_bytes: usize,
    ) -> Option<Bytes> {
        let account = self.accounts.get_mut(&port).filter(|account| account.wanted_since.is_some())?;
        let news = account.compose(now, ticks(uptime), most_bytes.checked_sub(HEADER_BYTES)?)?;
        self.revision += 1;
        Some(news)
    }
}

impl Account {
    fn review<D>(&mut self, cx: &Context<D>, thrift: Duration) {
        let now = cx.now;
        let has_gone = |held: &mut Held| {
            let entry = cx.custody.index.get(held.key).filter(|entry| entry.fingerprint == held.text);
            entry.is_none_or(|entry| matches!(entry.place, Place::Kept(_)))
        };
        for gone in self.held.extract_if(.., has_gone) {
            self.passed += 1;
            self.stale_since = self.stale_since.or((gone.listings > 0).then_some(now));
        }
        self.held.shrink_to(2 * self.held.len());
        let cost_bits = 8 * (CARRIAGE_BYTES + HEADER_BYTES + filter_bytes(self.held.len()));
        let is_paid_for = self.passed >= LEAST_PASSED.max(cost_bits / BITS_FOR_EACH_PASSED);
        let is_due = self.stale_since.is_some_and(|since| self.held.is_empty() || now - since >= STALE_AFTER)
            || self.held.iter().any(|held| {
                LISTING_GAPS.get(usize::from(held.listings)).is_some_and(|&gap| now - held.since >= gap)
            });
        let is_owed = self.owed_at.iter().any(|&at| at <= now);
        let is_wanted = is_owed || is_paid_for || is_due && self.sent_at.is_none_or(|at| now - at >= thrift);
        self.wanted_since = self.wanted_since.or(is_wanted.then_some(now));
        self.is_overdue = is_owed || self.wanted_since.is_some_and(|since| now - since >= LINGER);
    }

    fn compose(&mut self, now: Instant, salt: u8, room_bytes: usize) -> Option<Bytes> {
        let first = self.next_part;
        let wanted_bytes = filter_bytes(self.held.iter().filter(|held| part_of(held.text) >= first).count());
        let bytes = wanted_bytes.min(room_bytes);
        // A small piece is not worth its header, unless frames have room for no more.
        if bytes < wanted_bytes.min(if self.is_overdue { 1 } else { 3 * GENEROUS_BYTES }) {
            return None;
        }
        let further = usize::from(u8::MAX - first);
        let last = first + (further * bytes).checked_div(wanted_bytes).unwrap_or(further) as u8;
        let mut filter = vec![0; bytes];
        for held in self.held.iter_mut().filter(|held| (first..=last).contains(&part_of(held.text))) {
            let (byte, mask) = bit_of(held.text, salt, bytes)?;
            filter[byte] |= mask;
            (held.since, held.listings) = (now, held.listings.saturating_add(1));
        }
        (self.next_part, self.sent_at) = (last.wrapping_add(1), Some(now));
        if last == u8::MAX {
            (self.passed, self.stale_since, self.wanted_since, self.is_overdue) = (0, None, None, false);
            self.owed_at.retain(|&at| now < at);
        }
        Some([&[TOPIC, salt, first, last], &filter[..]].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn manifests_of_any_size_keep_all_that_is_held_and_soon_clear_the_rest() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (count, room_bytes) in [(0, 100), (3, 100), (400, 100), (400, 20), (5000, 150)] {
            let mut draw = |count| Vec::from_iter((0..count).map(|_| Fingerprint(rng.random())));
            let (held, mut gone) = (draw(count), draw(1000));
            let listed = held.iter().map(|&text| Held {
                key: Key(0),
                text,
                from: NodeId(0),
                since: Instant::ZERO,
                listings: 0,
            });
            let mut account = Account { held: listed.collect(), ..Account::default() };
            for salt in 1..=6 {
                (account.wanted_since, account.is_overdue) = (Some(Instant::ZERO), true);
                while account.wanted_since.is_some() {
                    let news = account.compose(Instant::ZERO, salt, room_bytes).unwrap();
                    assert!(news.len() <= HEADER_BYTES + room_bytes);
                    let manifest = Manifest::decode(&news).unwrap();
                    assert!(held.iter().all(|&text| manifest.may_hold(text) != Some(false)));
                    gone.retain(|&text| manifest.may_hold(text) != Some(false));
                }
            }
            assert!(gone.len() < 60, "{} of {count}", gone.len());
        }
    }
}
