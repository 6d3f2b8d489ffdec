//! A deputy takes an emergency that its addressee has missed, which saves the timeout and the repeat.
//!
//! The deputy is a twin of the addressee, so the emergency goes on as well from there. If the slots for the answer stay
//! silent, it says that it has the whole batch, and takes custody once that frame has left. Its modem senses an answer
//! even if it can't read it, so the two don't both take the batch.

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};

use super::schedule::Bid;
use super::{Shared, Station, Task};
use crate::access::Priority;
use crate::access::contention::DEPUTY_SLOT;
use crate::link::inbound::{BatchId, Transit};
use crate::wire::Member;
use crate::wire::frame::{Body, Frame, Progress};
use crate::wire::keys::{Key, TAG_BYTES, Tag};

/// A batch that this modem takes unless its addressee answers.
pub(super) struct Cover {
    id: BatchId,
    packed: Bytes,
    key: Key,
    /// By then it has answered, or something else is on the air.
    until: Instant,
}

impl Station {
    pub(super) fn deputy(&self, sender: Member, addressee: Member, shared: &Shared) -> Option<Member> {
        shared.atlas.deputy(self.id, sender, addressee).filter(|_| self.traits.has_deputies)
    }

    /// Lets the deputy take the batch in this frame, if there is one and the frame has room to say so.
    pub(super) fn name_deputy(&mut self, frame: &mut Frame, shared: &mut Shared) -> Option<()> {
        // Only the addressee could tell how late it is.
        let (nonce, sealed) = frame.body.whole_emergency().filter(|_| frame.late.is_none())?;
        let deputy = self.deputy(self.me, frame.to, shared)?;
        let link_key = self.neighbour(deputy, shared)?.keys.outbound;
        let key = link_key.for_batch(Lane::Emergency, nonce, &sealed[..sealed.len() - TAG_BYTES]);
        let named = Frame { deputy_tag: Some(key.short_tag()), ..frame.clone() };
        let place = self.sending(frame.to, Lane::Emergency)?;
        (named.encoded_bytes() <= self.spec.most_bytes).then(|| {
            (*frame, self.outbound[place].deputy) = (named, Some((deputy, key)));
        })
    }

    /// What this modem may take of another's frame.
    pub(super) fn cover_of(&mut self, now: Instant, frame: &Frame, shared: &mut Shared) -> Option<Cover> {
        let (tag, (nonce, sealed)) = frame.deputy_tag.zip(frame.body.whole_emergency())?;
        (!shared.is_exhausted && self.deputy(frame.from, frame.to, shared)? == self.me).then_some(())?;
        let (id, packed) = (
            BatchId { from: frame.from, lane: Lane::Emergency, nonce },
            sealed.slice(..sealed.len().checked_sub(TAG_BYTES)?),
        );
        let key = self.neighbour(id.from, shared)?.keys.inbound.for_batch(id.lane, nonce, &packed);
        let until = now
            + if self.is_away() {
                self.cover_wait() + self.timing.slot
            } else {
                self.timing.slot * (DEPUTY_SLOT + 1)
            };
        if key.short_tag() != tag {
            self.wrong_deputy_tags.count(now);
            return None;
        }
        (!self.wrong_deputy_tags.are_too_many(now)).then_some(Cover { id, packed, key, until })
    }

    pub(super) fn bid_for_cover(&mut self, now: Instant) -> Option<Bid> {
        let until = self.cover.as_ref()?.until;
        let mut bid = self.bid(Task::Cover, Priority::Answer, now);
        (bid.claim.follows, bid.spends_as) = (Some(DEPUTY_SLOT), Priority::Emergency);
        (!self.is_time(now, until)).then_some(bid)
    }

    pub(super) fn cover_answer(&self) -> Option<(Member, Body)> {
        let Cover { id, key, .. } = self.cover.as_ref()?;
        Some((id.from, Body::Ack { lane: id.lane, progress: Progress::Whole, tag: Progress::Whole.tag(key) }))
    }

    /// That answer has left.
    pub(super) fn take_cover(&mut self, shared: &mut Shared) {
        if let Some(Cover { id, packed, key, .. }) = self.cover.take()
            && let Err(why) = self.deliver(id, (packed, key), Transit::default(), shared)
        {
            shared.drops.add(why, 1);
        }
    }

    /// If this answer is a deputy's, the batch is the deputy's from now on, and its addressee has missed a poll.
    pub(super) fn follow_deputy(
        &mut self,
        now: Instant,
        from: Member,
        (progress, tag): (&Progress, Tag),
        shared: &mut Shared,
    ) -> Option<()> {
        let batch = self.outbound.iter_mut().find(|batch| batch.deputy_of(progress, tag) == Some(from))?;
        let addressee = batch.pass_to_deputy()?;
        let place = self.awaited.iter().position(|it| it.task == Task::Send(addressee, Lane::Emergency))?;
        let awaited = self.awaited.remove(place);
        self.count_miss(now, awaited, shared);
        Some(())
    }
}
