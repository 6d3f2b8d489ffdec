//! Sealing a call, once the node has named a desk. It carries only what the desks don't know yet.
//!
//! A call that is still unanswered when the plan's key for calls changes is sealed anew, and keeps its id.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Call, Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey, Signature};
use harbor_region::Position;

use super::{CALL, Client, earlier_by};
use crate::seal::{Key, Secret};
use crate::state::{OwnCall, SealedCall};
use crate::wire::{self, CallHeader, CallText, Fix, Written};
use crate::{Body, CallEvent, CallId, CallState, Draft, Error, Purpose, Storage};

/// Each takes four bytes. Calls of earlier releases have lower numbers, which count repeats.
pub(super) const NONCES: Range<u32> = 1 << 21..1 << 28;
const TICKS_A_SECOND: u32 = NONCES.end / NONCES.start - 1;
/// A caller can get from one gateway to another in this time.
const WALKING_TIME: Duration = Duration::from_secs(120);
/// More new keys than a call lives to see.
const MOST_EARLIER: usize = 8;

/// How this app's calls begin at present: with a ticket, or with a key and a return address.
struct Opening {
    header: Vec<u8>,
    address: Vec<u8>,
    secret: Secret,
    /// What a desk takes the name to be if the call has none.
    implied_name: Option<String>,
}

impl Opening {
    /// With the longest words, the name may have to be cut short. After that any signature goes.
    fn seal(&self, mut text: CallText) -> Bytes {
        loop {
            let plain = [&self.address[..], &text.encode()].concat();
            let sealed = Key::derive(&self.secret, CALL).seal_loose(&self.header, text.form, &plain);
            if sealed.len() <= Call::LARGEST_SEALED_BYTES {
                return sealed;
            }
            match text.name.as_mut().filter(|name| name.chars().count() > 1) {
                Some(name) => _ = name.pop(),
                None if text.signature.take().is_none() => return sealed,
                None => {}
            }
        }
    }
}

fn nonce_from(bytes: [u8; 4]) -> u32 {
    NONCES.start + u32::from_be_bytes(bytes) % (NONCES.end - NONCES.start)
}

/// A call's plaintext, and its form.
pub(super) fn unseal(key: &Key, header: &[u8], sealed: &[u8]) -> Option<(Vec<u8>, u64)> {
    CallText::FORMS.into_iter().find_map(|form| Some((key.open_loose(header, form, sealed)?, form)))
}

impl<S: Storage> Client<S> {
    /// A date is to the second, so the nonce's top bits say how far into that second it is. That is as good as random.
    pub(super) fn draw_nonce(&mut self, written: Instant) -> u32 {
        let ticks = (written - Instant::ZERO).subsec_micros() * TICKS_A_SECOND / 1_000_000;
        (1 + ticks) * NONCES.start + u32::from_be_bytes(self.random.draw().tag(b"nonce", &[])) % NONCES.start
    }

    /// A dispatcher who was listed after the key changed may never be able to open what it sealed.
    pub(super) fn wants_sealing(&self, call: &OwnCall) -> bool {
        // One of an earlier release would get another id, which its desk would show again.
        let outward = if call.pursuit.nonce.is_some() { call.unanswered() } else { call.on_its_way() };
        let is_outdated = |(it, key): (&SealedCall, _)| it.call_key != key || call.pursuit.must_say_shared;
        call.sealed.is_none() || outward.zip(self.call_key()).is_some_and(is_outdated)
    }

    pub(super) fn seal_calls(&mut self, now: Instant, nearest: Mailbox) -> Result<(), Error> {
        let waiting = self.calls.own.values().filter(|call| self.wants_sealing(call));
        let waiting = Vec::from_iter(waiting.map(|call| call.draft.id));
        let Some(call_key) = self.call_key().filter(|_| !waiting.is_empty()) else { return Ok(()) };
        let Some(opening) = self.opening(call_key)? else { return Ok(()) };
        let may_have_forgotten = self.may_have_forgotten_calls(now)?;
        self.edit_calls(
            |call| waiting.contains(&call.draft.id),
            |client, call| {
                let holder = client.holder_before(now, call).filter(|&holder| holder != client.card().key);
                let to = holder
                    .and_then(|holder| client.listed(&holder))
                    .or(client.desk_before(call))
                    .unwrap_or(nearest);
                // An earlier release gave it none, and each copy of that app's folder must make the same call of it.
                let of_draft = || nonce_from(client.tag_of(b"nonce", call.draft.id));
                let nonce = *call.pursuit.nonce.get_or_insert_with(of_draft);
                let mut text = client.text_of(now, call, nonce, opening.implied_name.as_ref());
                if may_have_forgotten && text.follows.is_none() {
                    text.form = CallText::RESTORED;
                }
                call.pursuit.must_say_shared = false;
                call.timing.is_dated = matches!(text.written, Written::Whole(_));
                if call.is_signed {
                    let statement = text.statement(client.card().mailbox());
                    text.signature =
                        Some((client.card().key, Signature::sign(&client.identity.signing, &statement)));
                }
                let sealed = opening.seal(text.clone());
                let id = CallId::of(client.card().mailbox(), &text, &sealed[opening.header.len()..]);
                let words_bytes = call.draft.words.packed().len();
                client.stats.spend(Purpose::Text, words_bytes);
                client.stats.spend(Purpose::Call, sealed.len() - words_bytes);
                let lifetime = call.sealed.as_ref().map_or(client.call_lifetime(), |it| it.envelope.lifetime);
                let envelope = Envelope { to, kind: Kind::Emergency, lifetime, sealed };
                let at = call.sealed.as_ref().map_or(now, |earlier| earlier.at);
                let sealed = SealedCall { call: id, secret: opening.secret.clone(), call_key, envelope, at };
                // Nodes keep the earlier envelope until a desk has answered, as it may be the one that opens.
                let earlier = &mut call.pursuit.earlier;
                earlier.extend(call.sealed.replace(sealed));
                earlier.drain(..earlier.len().saturating_sub(MOST_EARLIER));
                client.tell(CallEvent::Sealed { id: call.draft.id, call: id });
                client.submit_call(now, call);
            },
        );
        Ok(())
    }

    /// A region that shortens its messages' lives to save room doesn't shorten a call's.
    pub(super) fn call_lifetime(&self) -> Lifetime {
        let regions = self.plan.as_ref().map_or(Duration::ZERO, |plan| plan.region.lifetime());
        Lifetime::at_least(regions.max(Draft::DEFAULT_LIFETIME))
    }

    /// Whoever has taken the call that these words follow, or any others that follow it, or else whoever shows it.
    fn holder_before(&self, now: Instant, call: &OwnCall) -> Option<ResidentKey> {
        let first = self.followed_by(call)?;
        let alike = |it: &&OwnCall| it.draft.id == first.draft.id || it.draft.follows == call.draft.follows;
        let taken = self.calls.own.values().filter(alike).filter(|it| it.state == Some(CallState::Taken));
        let latest = taken.max_by_key(|it| it.since).unwrap_or(first);
        // A call that was left open days ago says nothing of who should have this one.
        latest.desk.filter(|_| now - latest.since < Draft::DEFAULT_LIFETIME)
    }

    /// The desk that this word or its call first set out for. Nodes note each desk that they try, so whichever shows a copy
    /// finds the rest of the call by way of that one.
    fn desk_before(&self, call: &OwnCall) -> Option<Mailbox> {
        let to = call.sealed.as_ref().or_else(|| self.followed_by(call)?.sealed.as_ref())?.envelope.to;
        (to != self.card().mailbox() && self.desks().iter().any(|desk| Mailbox::of(desk) == to)).then_some(to)
    }

    /// A ticket from before a dispatcher's removal is not used, as they could read the call.
    fn opening(&self, call_key: [u8; 32]) -> Result<Option<Opening>, Error> {
        let registration = self.registration()?;
        Ok(match registration.grant.filter(|(key, _)| *key == call_key) {
            Some((_, grant)) => Some(Opening {
                header: CallHeader::Ticketed(grant.ticket).encode(),
                address: Vec::new(),
                secret: grant.secret(),
                // A desk may have missed the withdrawal of a name, so a call without one always says so.
                implied_name: self
                    .is_enrolled(&registration)
                    .then_some(registration.name)
                    .filter(|name| !name.is_empty() && self.enrols_with_every_desk()),
            }),
            None => self.alias_for_desks().map(|alias| Opening {
                header: CallHeader::Keyed(alias.public).encode(),
                address: self.return_address(),
                secret: alias.secret,
                implied_name: Some(String::new()),
            }),
        })
    }

    pub(super) fn followed_by(&self, call: &OwnCall) -> Option<&OwnCall> {
        self.calls.own.values().find(|earlier| Some(earlier.draft.id) == call.draft.follows)
    }

    fn text_of(&self, now: Instant, call: &OwnCall, nonce: u32, implied_name: Option<&String>) -> CallText {
        let (draft, gateway) = (&call.draft, self.away_at());
        CallText {
            form: CallText::USUAL,
            nonce,
            is_shared: call.pursuit.is_shared,
            is_walk_up: self.identity.is_walk_up,
            need: call.need,
            has_waited: call.age(now, self.wall(now)) >= WALKING_TIME,
            written: self.date_call(now, call),
            gateway,
            name: Some(draft.name.clone()).filter(|name| implied_name != Some(name)),
            position: draft.position.map(|spot| Fix::of(spot, call.pursuit.origin.or(self.origin()))),
            follows: self.followed_by(call).and_then(|earlier| Some(earlier.sealed.as_ref()?.call)),
            signature: None,
            words: draft.words.clone(),
        }
    }

    pub(super) fn origin(&self) -> Option<Position> {
        self.plan.as_ref()?.region.origin
    }

    /// It gives its time in full, as a node can change its age, and may send it to a new dispatcher weeks later.
    fn date_call(&self, now: Instant, call: &OwnCall) -> Written {
        self.true_time(now)
            .map_or(Written::Unknown, |unix| Written::whole(earlier_by(unix, call.age(now, unix))))
    }
}

impl CallText {
    /// How long ago it was written, finely enough to order a caller's words. It is zero for a date that is yet to come.
    pub(super) fn age(&self, unix: Option<Instant>, counted: Duration) -> Duration {
        match (self.written, unix) {
            (Written::Whole(second), Some(unix)) if self.form != Self::EARLIER => {
                let within = Duration::from_secs(1) * (self.nonce / NONCES.start) / TICKS_A_SECOND;
                (unix - Instant::ZERO).saturating_sub(Duration::from_secs(second).saturating_add(within))
            }
            _ => self.written.age(unix, counted),
        }
    }
}

impl SealedCall {
    /// A desk that showed it under an earlier release knows it by its tag.
    pub(super) fn ids(&self) -> impl Iterator<Item = CallId> {
        let mut sealed = &self.envelope.sealed[..];
        let by_tag = CallHeader::take_call(&mut sealed).ok().map(|_| CallId::starting(sealed));
        std::iter::once(self.call).chain(by_tag.filter(|&id| id != self.call))
    }
}

impl CallId {
    /// It is the same under any key, and only those who can read the call can work it out. A call of an earlier
    /// release goes by its tag, with which `sealed` begins.
    pub(super) fn of(caller: Mailbox, text: &CallText, sealed: &[u8]) -> Self {
        if NONCES.contains(&text.nonce) {
            Self::hashed(caller, text.nonce, &text.words)
        } else {
            Self::starting(sealed)
        }
    }

    pub(super) fn hashed(caller: Mailbox, nonce: u32, words: &Body) -> Self {
        let named = wire::encode(&(caller.home, caller.hint, nonce, words.packed()));
        Self::starting(&blake3::derive_key("harbor call id 1", &named))
    }

    pub(super) fn starting(bytes: &[u8]) -> Self {
        Self(u64::from_be_bytes(bytes.first_chunk().copied().unwrap_or_default()) >> 8)
    }
}
