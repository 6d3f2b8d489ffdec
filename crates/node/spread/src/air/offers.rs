//! The symbols that this node sends, unasked or in answer.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::NodeId;
use rand::RngExt;

use super::election::Election;
use super::{Air, Context, Member};
use crate::bulletin::{Bulletin, is_large};
use crate::fountain::Fountain;
use crate::wire::Message;

/// The wait for each rival that goes before this node, in frames: time to win the channel and be heard.
const TURN_FRAMES: f64 = 3.0;
/// Those further down all wait about as long as this place, at random.
const LAST_RANK: usize = 6;
/// A sender adds one symbol, and one more for each so many. At 5% loss, under 1% of receivers then need to ask.
const SPARE_EVERY: usize = 12;
/// Among hidden senders every frame may spoil an emergency. So a leaf waits this many frames longer to push, by when
/// those with other ways on have often covered its neighbours.
const LEAF_FRAMES: f64 = 12.0;
/// The senders that are remembered, over all bulletins.
const MOST_SENDERS: usize = 64;
/// Whatever neighbours ask, a node's answers take one part in so many of the time, after a burst.
const TIME_SHARE: u32 = 20;
const BURST: Duration = Duration::from_secs(60);

/// Symbols that this node means to send.
pub(super) struct Offer {
    pub fountain: Fountain,
    pub symbols: usize,
    pub at: Instant,
    /// Until it has begun, or been asked.
    pub election: Option<Election>,
    pub is_asked: bool,
    is_replaced: bool,
}

impl Offer {
    /// Any other waits for a lull.
    pub fn is_pressing(&self) -> bool {
        !self.is_replaced && !is_large(self.fountain.bulletin.packed.len())
    }
}

fn with_spare(symbols: usize) -> usize {
    symbols + 1 + symbols / SPARE_EVERY
}

impl Air {
    /// A bulletin is new at this node. A large or a replaced one goes only to those who ask.
    pub fn push(&mut self, cx: &mut Context, id: BulletinId, rivals: Vec<Member>) {
        let airable = cx.shelf.airable(cx.now, id);
        // No summary lists one that waits for its key's allowance.
        if airable.as_ref().is_none_or(|&(_, at)| at <= cx.now) {
            self.trickle.reset(cx.now, cx.rng.random());
        }
        let small = airable.filter(|(bulletin, _)| !is_large(bulletin.packed.len()));
        if let Some((bulletin, at)) = small.filter(|_| !cx.shelf.is_replaced(id)) {
            self.offer(cx, bulletin, at, 0, Some(Election { id, rivals }));
            self.hold_election(cx, id);
        }
    }

    /// An offer also ends when its alert is replaced, and is put off when a later one takes its key's allowance.
    pub(super) fn review_offers(&mut self, cx: &mut Context) {
        let mut put_off = Vec::new();
        self.offers.retain(|offer| {
            let id = offer.fountain.bulletin.id;
            let airs_at = cx.shelf.airable(cx.now, id).map(|(_, at)| at);
            put_off.extend((offer.election.is_some() && airs_at > Some(offer.at.max(cx.now))).then_some(id));
            airs_at.is_some() && cx.shelf.is_replaced(id) == offer.is_replaced
        });
        put_off.into_iter().for_each(|id| self.hold_election(cx, id));
    }

    /// No `symbols` is all of them.
    pub(super) fn offer(
        &mut self,
        cx: &mut Context,
        bulletin: Bulletin,
        at: Instant,
        symbols: usize,
        election: Option<Election>,
    ) {
        let Some(mut fountain) = Fountain::new(bulletin, self.room_bytes) else { return };
        fountain.skip(cx.rng.random());
        let count = fountain.count();
        let symbols = with_spare(if symbols == 0 { count } else { symbols.min(count) });
        let is_replaced = cx.shelf.is_replaced(fountain.bulletin.id);
        self.offers.push(Offer {
            fountain,
            symbols,
            at,
            is_asked: election.is_none(),
            election,
            is_replaced,
        });
    }

    fn hold_election(&mut self, cx: &mut Context, id: BulletinId) {
        let senders = self.senders.iter().filter(|(sent, _)| *sent == id);
        let senders = Vec::from_iter(senders.filter_map(|&(_, sender)| cx.member(sender)));
        let (me, airs_at) = (cx.member(cx.me), cx.shelf.airable(cx.now, id).map_or(cx.now, |(_, at)| at));
        let head_start = if self.is_leaf { LEAF_FRAMES } else { 0.0 };
        self.offers.retain_mut(|offer| {
            let Some(election) = offer.election.as_ref().filter(|election| election.id == id) else {
                return true;
            };
            let Some(rank) = me.and_then(|me| election.rank(cx.segment, me, &senders)) else { return false };
            let turns = if rank < LAST_RANK {
                rank as f64
            } else {
                LAST_RANK as f64 * (1.0 + cx.rng.random::<f64>())
            };
            // The last sender here has a spare symbol yet to send.
            let frames = head_start + turns * TURN_FRAMES + if senders.is_empty() { 0.0 } else { 1.0 };
            offer.at = cx.now.max(airs_at) + self.frame.mul_f64(frames);
            true
        });
    }

    pub fn note_sender(&mut self, from: NodeId, id: BulletinId) {
        if !self.senders.contains(&(id, from)) {
            self.senders.truncate(MOST_SENDERS - 1);
            self.senders.push_front((id, from));
        }
    }

    pub fn hear_symbol(&mut self, cx: &mut Context, from: NodeId, id: BulletinId) {
        self.note_sender(from, id);
        self.hold_election(cx, id);
        // Two that began together share the work.
        self.offers.retain_mut(|offer| {
            let is_shared =
                offer.fountain.bulletin.id == id && offer.election.is_none() && cx.speaks_for_me(from);
            offer.symbols -= usize::from(is_shared);
            offer.symbols > 0
        });
    }

    pub(super) fn ready_at(&self, offer: &Offer) -> Instant {
        let rested_at = self.time_used.allows_at(BURST * TIME_SHARE);
        if offer.is_asked { offer.at.max(rested_at) } else { offer.at }
    }

    /// The most pressing of the offers that are due: pushes, then alerts, then the shortest. Replaced alerts go last.
    pub(super) fn due_offer(&self, now: Instant) -> Option<usize> {
        let due = self.offers.iter().enumerate().filter(|(_, offer)| self.ready_at(offer) <= now);
        due.min_by_key(|(_, it)| (it.is_replaced, it.is_asked, !it.fountain.bulletin.is_alert(), it.symbols))
            .map(|(place, _)| place)
    }

    pub(super) fn symbol(&mut self, now: Instant, place: usize, most_bytes: usize) -> Option<(Bytes, bool)> {
        let offer =
            Some(&mut self.offers[place]).filter(|offer| offer.fountain.message_bytes() <= most_bytes)?;
        let message = if offer.is_replaced { Message::ReplacedSymbol } else { Message::Symbol };
        let (bytes, is_alert) =
            (message(offer.fountain.next(now)).encode(), offer.fountain.bulletin.is_alert());
        (offer.symbols, offer.election) = (offer.symbols - 1, None);
        self.offers.retain(|offer| offer.symbols > 0);
        let airtime = self.frame.mul_f64(bytes.len() as f64 / self.room_bytes as f64);
        self.time_used.spend(now, airtime * TIME_SHARE);
        Some((bytes, is_alert))
    }
}
