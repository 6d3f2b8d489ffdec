//! When a shelter tells of its visitors, to the nodes that gossip doesn't reach.
//!
//! Each node that may hold a newcomer's mail hears within seconds either of the move, or that the shelter is
//! [crowded](super::crowds). The rest of a crowd's news goes before the texts that it will redirect, in a share of the air.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Allowance, Instant, Kind, Lane, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_routing::Journey;
use harbor_store::Disk;

use super::abroad::{CROWDED, MOST_PROOFS, encode_proofs, encode_roll};
use super::batches::{CROWDED_V2, bundle, encode, post};
use super::crowds::CROWD_TIME;
use super::inquiries::informant;
use super::refreshing::{Refreshes, Visitor};
use crate::border::way_round_by_lot;
use crate::context::Context;
use crate::custody::Sender;

/// A batch's *toll* is the time that the scarcest modem on its way takes to earn the duty for it, which is about a second
/// for a lone note. A slower modem is charged no more than this, or one far home would hold up all the others' news.
const MOST_TOLL_A_BYTE: Duration = Duration::from_millis(200);
/// What a batch costs on each hop besides its own bytes.
const OVERHEAD_BYTES: u32 = 12;

/// Urgent batches travel with emergencies' receipts, and have this part of one modem's duty.
const URGENT_DIVISOR: u32 = 15;
/// A shelter that is ahead of that by the first of these tolls is crowded. Past the second, even that word waits.
const URGENT_LEADS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(600)];
/// Urgent batches queue for no longer than this toll, so that they crowd out no receipt.
const URGENT_BURST: Duration = Duration::from_secs(8);
/// Duty is counted by the hour, and emergencies wait for these batches. So they may leave so many times as fast as it is
/// earned, in at most half of the channel's time.
const URGENT_HASTE: u32 = 4;
/// The word that a shelter is crowded names only so many, as other keepers wait for theirs.
const WARNING_NOTES: usize = 2;
/// Of one modem's duty, for the rest of the news. Each note saves its resident's mail an hour or more.
const NEWS_SHARE: f64 = 0.67;
const REFRESH_SHARE: f64 = 0.2;
/// News goes before the texts of this much time.
const HEAD_START: Duration = Duration::from_secs(2 * 3600);

/// A new note waits this long for company.
const GATHERING: Duration = Duration::from_millis(500);

/// Gossip has no answer, and may have gone into a link that was already cut. Any such cut is known within this.
pub(super) const DOUBT: Duration = Duration::from_secs(60);

const NO_ROOM_REST: Duration = Duration::from_secs(10);

/// Any more wait for a refresh.
const MAX_UNSENT: usize = 1 << 16;
/// The same for proofs that go by air to a part of this county which may be gone.
const MAX_UNSENT_ROUND: usize = 64;

/// The borders are told of an unheard visitor no more often than this, and of so many in that time. The rest wait for a refresh.
const BORDERS_GAP: Duration = Duration::from_secs(4 * 3600);
const MOST_UNHEARD: usize = 1 << 14;

/// The residents' home, and whom a batch is for.
type Audience = (NodeId, Hearer);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hearer {
    /// The home's keeper, unless gossip reaches it. The envelope's hint is 0.
    Keeper,
    /// The same whatever the path, for its correction. Gossip catches up only on signed notes.
    KeeperToCheck,
    /// A keeper abroad, by a way that leaves out a county between.
    KeeperByBypass,
    /// The node that they visited last, or that is asked about them, unless gossip reaches it. The hint is 1.
    Other(NodeId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    News,
    Refresh,
}

pub struct Announcements {
    unsent: BTreeSet<(Rank, Audience, Sender)>,
    /// Where each backlog's last batch ended. If all began at the lowest key, a flood of keys would starve the highest.
    cursors: BTreeMap<(Rank, Audience), Sender>,
    /// Those that have news waiting, and don't know that this shelter is crowded. The longest waiting comes first.
    unwarned: VecDeque<Audience>,
    /// Those that do know, and since when.
    warned: BTreeMap<Audience, Instant>,
    entrusted: Vec<Entrusted>,
    /// Until this time, the visitors whom the borders have been told of.
    told_borders: (Instant, BTreeSet<Sender>),
    /// The router's epoch and the breadth of gossip, when those were last reviewed.
    reviewed: (u64, Option<u8>),
    /// Audiences take turns.
    last: Audience,
    next_batch: Instant,
    next_urgent: Instant,
    /// What urgent batches have taken of the air's time, and of their part of a modem's duty.
    urgent_time: Allowance,
    urgent_duty: Allowance,
    pub(super) refreshes: Refreshes,
}

/// Notes that were left to gossip, as IP seemed to reach their target.
struct Entrusted {
    at: Instant,
    target: NodeId,
    audience: Audience,
    ids: Vec<Sender>,
}

/// A visitor's refuge hears of her before it is needed, unless her proof would have to take the air for that.
fn cheap_refuge<D>(cx: &mut Context<D>, home: NodeId) -> Option<NodeId> {
    let gateways = home.is_abroad().then(|| cx.routes.graph().plan().region.refuge_of(home))?;
    let first = gateways.into_iter().find(|&node| cx.routes.has_route(cx.now, node))?;
    (!first.is_abroad() || cx.routes.outlook(cx.now, first) == Outlook::Fast).then_some(first)
}

impl Announcements {
    pub fn new(now: Instant) -> Self {
        Self {
            unsent: BTreeSet::new(),
            cursors: BTreeMap::new(),
            unwarned: VecDeque::new(),
            warned: BTreeMap::new(),
            entrusted: Vec::new(),
            told_borders: (now, BTreeSet::new()),
            reviewed: (0, None),
            last: (NodeId(0), Hearer::Keeper),
            next_batch: now,
            next_urgent: now,
            urgent_time: Allowance::UNUSED,
            urgent_duty: Allowance::UNUSED,
            refreshes: Refreshes::default(),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let watch = self.refreshes.deadline();
        let urgent = (!self.unwarned.is_empty()).then_some(self.next_urgent);
        urgent.or((!self.unsent.is_empty()).then_some(self.next_batch)).into_iter().chain(watch).min()
    }

    pub(super) fn add<D>(&mut self, cx: &mut Context<D>, id: Sender, home: NodeId, previous: Option<NodeId>) {
        self.tell_keeper(cx, id, home);
        self.tell_round(cx, id, home);
        let informant = informant(cx, home).filter(|_| !cx.directory.coverage.covers(id));
        for node in
            previous.into_iter().chain(informant).chain(cheap_refuge(cx, home)).filter(|&node| node != home)
        {
            self.add_for(cx, Rank::News, (home, Hearer::Other(node)), id);
        }
    }

    pub(super) fn tell_keeper<D>(&mut self, cx: &Context<D>, id: Sender, home: NodeId) {
        self.add_for(cx, Rank::News, (home, Hearer::Keeper), id);
    }

    /// A home in another part of this county still takes itself for the keeper, and only a neighbour can tell it.
    fn tell_round<D>(&mut self, cx: &mut Context<D>, id: Sender, home: NodeId) {
        let doors = cx.routes.doors_to(cx.now, home);
        for name in cx.routes.name_in_other_part(cx.now, home).into_iter().chain(doors) {
            let audience = (home, Hearer::Other(name));
            let [first, last] = [0, u8::MAX].map(|fill| (Rank::Refresh, audience, Sender([fill; 8])));
            if self.unsent.range(first..=last).nth(MAX_UNSENT_ROUND - 1).is_none()
                || cx.routes.outlook(cx.now, name) == Outlook::Fast
            {
                self.add_for(cx, Rank::Refresh, audience, id);
            }
        }
    }

    /// For a visitor from abroad whose notes find no keeper. Her mail will be sought at any of this county's borders.
    pub(super) fn tell_borders<D>(&mut self, cx: &mut Context<D>, id: Sender, home: NodeId) {
        if self.told_borders.0 <= cx.now {
            self.told_borders = (cx.now + BORDERS_GAP, BTreeSet::new());
        }
        if self.told_borders.1.len() >= MOST_UNHEARD || !self.told_borders.1.insert(id) {
            return;
        }
        // Gossip spreads the word in each island.
        let (graph, mut islands) = (cx.routes.graph().clone(), BTreeSet::new());
        for node in cx.routes.border_nodes() {
            if cx.routes.has_route(cx.now, node)
                && (islands.insert(graph.plan().island_of(node)) || !cx.directory.coverage.covers(id))
            {
                self.add_for(cx, Rank::Refresh, (home, Hearer::Other(node)), id);
            }
        }
    }

    /// Asks a visitor's keeper for any later note than the one known here, as word of their move may have been lost.
    pub(super) fn check<D>(&mut self, cx: &Context<D>, id: Sender, home: NodeId) {
        self.add_for(cx, Rank::Refresh, (home, Hearer::KeeperToCheck), id);
    }

    fn add_for<D>(&mut self, cx: &Context<D>, rank: Rank, audience: Audience, id: Sender) {
        if self.unsent.is_empty() {
            self.next_batch = self.next_batch.max(cx.now + GATHERING);
        }
        if self.unwarned.is_empty() {
            self.next_urgent = self.next_urgent.max(cx.now + GATHERING);
        }
        if self.unsent.len() < MAX_UNSENT {
            self.unsent.insert((rank, audience, id));
            let is_warned = self.warned.get(&audience).is_some_and(|&at| cx.now - at < CROWD_TIME / 2);
            if rank == Rank::News && !is_warned && !self.unwarned.contains(&audience) {
                self.unwarned.push_back(audience);
            }
        }
    }

    pub(super) fn drive<D: Disk>(&mut self, cx: &mut Context<D>) {
        if std::mem::replace(&mut self.reviewed, (cx.routes.epoch(), cx.directory.coverage.breadth()))
            != self.reviewed
        {
            self.review_entrusted(cx);
        }
        for Visitor { id, home, is_news, also_by_bypass } in self.refreshes.poll(cx, self.unsent.is_empty()) {
            // A keeper abroad says whose proofs it lacks, so a border's flap costs only a roll.
            let is_news = is_news && !cx.routes.keeper(cx.now, home).is_some_and(NodeId::is_abroad);
            is_news.then(|| self.warned.remove(&(home, Hearer::Keeper)));
            self.add_for(cx, if is_news { Rank::News } else { Rank::Refresh }, (home, Hearer::Keeper), id);
            self.tell_round(cx, id, home);
            if home.is_abroad() && cx.routes.keeper(cx.now, home).is_none() && !is_news {
                self.tell_borders(cx, id, home);
            }
            if also_by_bypass {
                self.add_for(cx, Rank::Refresh, (home, Hearer::KeeperByBypass), id);
            }
        }
        while self.next_urgent <= cx.now
            && let Some(audience) = self.unwarned.pop_front()
        {
            if self.urgent_lead(cx.now) < URGENT_LEADS[1] {
                self.send_batch(cx, Rank::News, audience, true);
            }
        }
        while self.next_batch <= cx.now
            && self.unwarned.is_empty()
            && let Some(&(rank, first, _)) = self.unsent.first()
        {
            let next = self.unsent.range((rank, self.last, Sender([u8::MAX; 8]))..).next();
            self.last = next.filter(|next| next.0 == rank).map_or(first, |next| next.1);
            self.send_batch(cx, rank, self.last, false);
        }
    }

    fn urgent_lead(&self, now: Instant) -> Duration {
        self.urgent_duty.owed(now) / URGENT_DIVISOR
    }

    fn review_entrusted<D>(&mut self, cx: &Context<D>) {
        let cut_off = Vec::from_iter(self.entrusted.extract_if(.., |it| {
            !cx.routes.reaches(it.target) || it.ids.iter().any(|&id| !cx.directory.coverage.covers(id))
        }));
        for Entrusted { audience, ids, .. } in cut_off.into_iter().filter(|it| cx.now - it.at < DOUBT) {
            ids.into_iter().for_each(|id| self.add_for(cx, Rank::News, audience, id));
        }
    }

    fn send_batch<D: Disk>(&mut self, cx: &mut Context<D>, rank: Rank, audience: Audience, is_urgent: bool) {
        let (home, hearer) = audience;
        let [first, last] = [0, u8::MAX].map(|fill| (rank, audience, Sender([fill; 8])));
        let next = self.cursors.remove(&(rank, audience)).map_or(first, |id| (rank, audience, id));
        // With no keeper, the next one will be told.
        let target =
            if let Hearer::Other(node) = hearer { Some(node) } else { cx.routes.keeper(cx.now, home) };
        let is_reached = target.is_some_and(|node| cx.routes.reaches(node));
        let needs_bypass = hearer == Hearer::KeeperByBypass;
        let bypass = target
            .filter(|_| needs_bypass)
            .and_then(|target| way_round_by_lot(cx, Journey { target, lane: Lane::Text, sealed_bytes: 0 }));
        let target = target.filter(|&node| node != cx.me && needs_bypass == bypass.is_some());
        let is_gossiped =
            |id| is_reached && hearer != Hearer::KeeperToCheck && cx.directory.coverage.covers(id);
        let needless = self.unsent.extract_if(first..=last, |&(.., id)| target.is_none() || is_gossiped(id));
        let ids = Vec::from_iter(needless.map(|(.., id)| id));
        let Some(target) = target else { return };
        self.entrusted.drain(..self.entrusted.partition_point(|it| cx.now - it.at >= DOUBT));
        self.entrusted.extend((!ids.is_empty()).then_some(Entrusted { at: cx.now, target, audience, ids }));
        let waiting =
            self.unsent.range(next..=last).chain(self.unsent.range(first..next)).map(|&(.., id)| id);
        // A reply that asked for her proof would come by the usual way.
        let proves_unasked = rank == Rank::News || needs_bypass;
        let needs_proof = |id| {
            target.is_abroad()
                && (target.county() != home.county() || proves_unasked && cx.directory.tag(id).is_none())
        };
        let needs_proofs = waiting.clone().next().is_some_and(needs_proof);
        let most = if needs_proofs { MOST_PROOFS } else { Kind::SEALING_BYTES / 9 };
        let is_warning = is_urgent && !is_reached && self.urgent_lead(cx.now) >= URGENT_LEADS[0];
        let most = if is_warning { most.min(WARNING_NOTES) } else { most };
        let mut ids: Vec<_> =
            waiting.clone().filter(|&id| needs_proof(id) == needs_proofs).take(most).collect();
        let sealed = loop {
            let sealed = match target.is_abroad() {
                true if needs_proofs => break encode_proofs(cx, cx.me, &ids),
                true => encode_roll(cx, &ids),
                false => encode(cx.me, cx.directory, &ids),
            };
            match sealed {
                Some(sealed) if sealed.len() > Kind::SEALING_BYTES => _ = ids.pop(),
                sealed => break sealed,
            }
        };
        if let Some(mut sealed) = sealed {
            let rest = waiting.clone().find(|id| !ids.contains(id));
            let has_more = rest.inspect(|&id| _ = self.cursors.insert((rank, audience), id)).is_some();
            let is_prompt = is_reached || is_urgent && !has_more && !is_warning;
            if rank == Rank::News && !is_prompt {
                sealed[0] = if target.is_abroad() { sealed[0] | CROWDED } else { CROWDED_V2 };
            }
            let sealed_bytes = sealed.len() as u32 + OVERHEAD_BYTES;
            let journey =
                Journey { target: bypass.map_or(target, |exit| exit.guest), lane: Lane::Text, sealed_bytes };
            let toll = cx.routes.toll(cx.now, journey);
            let rate =
                cx.routes.route(cx.now, journey).map(|it| cx.routes.graph().segment(it.hop.from).bytes_per_s);
            let airtime =
                rate.map_or(Duration::ZERO, |it| Duration::from_secs_f64(f64::from(sealed_bytes) / it));
            self.pay(cx.now, (toll.min(MOST_TOLL_A_BYTE * sealed_bytes), airtime), rank, is_urgent);
            let to = Mailbox { home, hint: matches!(hearer, Hearer::Other(_)).into() };
            let mut batch = bundle(to, target, sealed);
            batch.route.trail = bypass.map(|exit| exit.trail).unwrap_or_default();
            if is_urgent {
                batch.route.standing = Standing::Repair;
            } else if rank == Rank::News {
                batch.age = HEAD_START;
            }
            if !post(cx, batch) {
                return self.next_batch = self.next_batch.max(cx.now + NO_ROOM_REST);
            }
            self.unwarned.extend((is_urgent && is_prompt && has_more).then_some(audience));
            if is_urgent && !is_prompt {
                self.warned.retain(|_, at| cx.now - *at < CROWD_TIME / 2);
                self.warned.insert(audience, cx.now);
            }
        }
        ids.into_iter().for_each(|id| _ = self.unsent.remove(&(rank, audience, id)));
    }

    fn pay(&mut self, now: Instant, (toll, airtime): (Duration, Duration), rank: Rank, is_urgent: bool) {
        let share = if rank == Rank::News { NEWS_SHARE } else { REFRESH_SHARE };
        self.next_batch = self.next_batch.max(now) + toll.div_f64(share);
        if is_urgent {
            self.urgent_time.spend(now, (2 * airtime).clamp(toll / URGENT_HASTE, toll));
            self.urgent_duty.spend(now, toll * URGENT_DIVISOR);
            self.next_urgent = self.urgent_time.allows_at(URGENT_BURST).max(now);
        }
    }
}
