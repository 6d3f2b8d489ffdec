//! Learning the keys under which other counties check their frames on a shared channel.
//!
//! Plans are public, so no such key can be in one. But any two members have a key of their own, from their counties' plans.
//! A modem that starts asks the members of each other county in turn, and gives its own county's secret as it does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use harbor_region::CountyCode;
use rand::RngExt;

use super::schedule::Bid;
use super::{Shared, Station, Task, sharing};
use crate::access::Priority;
use crate::wire::frame::{Body, Frame};
use crate::wire::introduction::{self, Introduction};
use crate::wire::keys::Key;
use crate::wire::{Malformed, Member, brief};

/// A county may be off for days. A member that has mail for this one doesn't wait for it to ask.
const ASKS: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(1800));
/// A neighbour that misses so many polls may be unable to read them.
const UNREAD_MISSES: u32 = 3;
/// It is introduced to no more often than this, or than earns so many introductions. Nor does a replay get more answers.
const LEAST_GAP: Duration = Duration::from_secs(10);
const DUTY_SHARE: u32 = 32;

#[derive(Default)]
pub(super) struct Introductions {
    counties: BTreeMap<CountyCode, County>,
    /// The members that are to get one.
    owed: BTreeSet<Member>,
    given_at: BTreeMap<Member, Instant>,
}

struct County {
    key: Option<Key>,
    /// Those that this modem hears. The first is asked next.
    members: Vec<Member>,
    ask_at: Instant,
    gaps: Backoff,
}

impl Station {
    fn county_of(&self, member: Member, shared: &Shared) -> Option<CountyCode> {
        shared.plan.region.guest(*self.channel.members.get(usize::from(member))?)?.name.county()
    }

    /// The modem has attached. `spread` is a time over which all members could each ask once.
    pub(super) fn begin_introductions(&mut self, now: Instant, spread: Duration, shared: &mut Shared) {
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for (member, &node) in (0..).zip(&self.channel.members).filter(|_| self.is_shared) {
            let is_heard =
                shared.atlas.hears(self.id, self.me, member) && shared.plan.peer_key(node).is_some();
            if let Some(code) = self.county_of(member, shared).filter(|_| is_heard) {
                members.entry(code).or_default().push(member);
            }
        }
        for (code, mut members) in members {
            let first = shared.rng.random_range(0..members.len());
            members.rotate_left(first);
            let ask_at = now + spread.mul_f64(shared.rng.random());
            self.introductions.counties.entry(code).or_insert(County {
                key: None,
                members,
                ask_at,
                gaps: ASKS,
            });
        }
    }

    pub(super) fn bid_for_introductions(&self, now: Instant) -> impl Iterator<Item = Bid> {
        let Introductions { counties, owed, .. } = &self.introductions;
        let asks = counties.values().filter(|it| it.key.is_none()).map(|it| (it.members[0], it.ask_at));
        owed.iter().map(move |&to| (to, now)).chain(asks).map(|(to, at)| Bid {
            airtime: self.spec.airtime(introduction::BYTES),
            // No emergency crosses the border without it.
            spends_as: Priority::Emergency,
            ..self.bid(Task::Introduce(to), Priority::Control, at)
        })
    }

    pub(super) fn introduce(&mut self, to: Member, shared: &mut Shared) -> Option<Bytes> {
        let asks = self.lacks_key_of(to, shared);
        let (from, secret) = (self.me, sharing::county_secret(&self.gossip_key, &self.channel));
        let link = self.neighbour(to, shared)?.keys.outbound;
        Some(Introduction { from, to, asks, secret }.encode(&link, &self.channel.name))
    }

    /// One has left.
    pub(super) fn note_introduction(&mut self, now: Instant, to: Member) {
        let Introductions { counties, owed, given_at } = &mut self.introductions;
        owed.remove(&to);
        given_at.insert(to, now);
        for county in counties.values_mut().filter(|it| it.members[0] == to) {
            county.members.rotate_left(1);
            county.ask_at =
                now + county.gaps.fail().mul_f64(1.0 + f64::from(self.luck) / f64::from(u32::MAX));
        }
    }

    /// A poll has gone unanswered. One of the two may have restarted, and so lack the other's key.
    pub(super) fn doubt_introduction(&mut self, now: Instant, to: Member, shared: &Shared) {
        let is_unread = self.neighbours.get(&to).is_some_and(|it| it.misses >= UNREAD_MISSES);
        if self.county_of(to, shared).is_some() && (is_unread || self.lacks_key_of(to, shared)) {
            self.owe_introduction(now, to);
        }
    }

    fn owe_introduction(&mut self, now: Instant, to: Member) {
        let gap = LEAST_GAP.max(self.duty.time_to_earn(self.spec.airtime(introduction::BYTES)) * DUTY_SHARE);
        if self.introductions.given_at.get(&to).is_none_or(|&at| now - at >= gap) {
            self.introductions.owed.insert(to);
        }
    }

    fn lacks_key_of(&self, member: Member, shared: &Shared) -> bool {
        let county = self.county_of(member, shared).and_then(|code| self.introductions.counties.get(&code));
        county.is_some_and(|it| it.key.is_none())
    }

    /// `None` unless the frame is one for this modem.
    pub(super) fn receive_introduction(
        &mut self,
        now: Instant,
        bytes: &[u8],
        shared: &mut Shared,
    ) -> Option<()> {
        let from = Introduction::sender(bytes, self.me).filter(|_| self.is_shared)?;
        let (code, link) = (self.county_of(from, shared)?, self.neighbour(from, shared)?.keys.inbound);
        let Introduction { asks, secret, .. } =
            Introduction::decode(bytes, self.me, &link, &self.channel.name)?;
        let new = County { key: None, members: vec![from], ask_at: now, gaps: ASKS };
        let county = self.introductions.counties.entry(code).or_insert(new);
        county.key = Some(Key::of_county(&secret).for_frames(&self.channel.name));
        if asks {
            self.owe_introduction(now, from);
        }
        self.neighbours.entry(from).and_modify(|it| it.has_hailed = true);
        self.seen = None;
        Some(())
    }

    /// Reads a frame under the key of any county. `None` if none fits.
    pub(super) fn decode(&self, bytes: &Bytes, shared: &Shared) -> Option<Result<Frame, Malformed>> {
        let others = self.introductions.counties.iter().filter_map(|(&code, it)| Some((Some(code), it.key?)));
        let readings = [(None, self.frame_key)].into_iter().chain(others).filter_map(|(county, key)| {
            // A brief frame's check is so short that it may also name some member under another county's key.
            Frame::decode(bytes, &key, self.members.len()).filter(|frame| match frame {
                Ok(Frame { from, body: Body::Rts { .. } | Body::Cts { .. }, .. })
                    if bytes.len() == brief::BYTES =>
                {
                    !self.is_shared || self.county_of(*from, shared) == county
                }
                _ => true,
            })
        });
        readings.min_by_key(|frame| !frame.as_ref().is_ok_and(|it| it.to == self.me))
    }
}
