//! The secrets with which a dispatcher opens calls: those that the plan gives, and those of a lost operator's key. A
//! newcomer gets the latter in a letter from each other dispatcher.

use bytes::Bytes;
use harbor_bundle::app::ToNode;
use harbor_bundle::{Envelope, Instant, Kind, Mailbox, ResidentKey};
use harbor_region::{Desk, Plan};

use super::{Arrived, Client, Stop};
use crate::seal::{Key, Role, Secret, pair_secret};
use crate::state::{DISPATCHERS_ROW, DROPPED_ROW, ROLES_ROW, Table};
use crate::wire::{self, CallHeader, ToDispatcher};
use crate::{Discard, Error, Purpose, Storage};

/// The generations of the dispatchers' secret that still open a call. Each costs a forgery one key agreement.
const MOST_ROLES: usize = 32;
/// More than leave in a letter's lifetime.
const MOST_DROPPED: usize = 256;

/// Each direction has its own, apart from those of the two dispatchers' conversation.
fn key_between(pair: &Secret, from: &[u8; 32]) -> Key {
    Key::derive(pair, &[&b"to dispatcher"[..], from].concat())
}

impl<S: Storage> Client<S> {
    /// True if they have changed. `heard` come last, so no other dispatcher's word can displace one.
    pub(super) fn take_up_secrets(&mut self, plan: &Plan, heard: Vec<[u8; 32]>) -> Result<bool, Error> {
        let mut secrets = Vec::from_iter(plan.call_secrets(&self.identity.signing).take(MOST_ROLES));
        let mut has_changed = false;
        if !secrets.is_empty() {
            let stored: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, ROLES_ROW)?;
            for old in stored.iter().chain(&heard) {
                if secrets.len() < MOST_ROLES && !secrets.contains(old) {
                    secrets.push(*old);
                }
            }
            has_changed = secrets != stored;
            if has_changed {
                self.records.put(Table::Dispatch, ROLES_ROW, &secrets);
            }
        }
        self.calls.roles = secrets.into_iter().map(Role::new).collect();
        Ok(has_changed)
    }

    /// Tells each dispatcher whom this plan adds the secrets that it doesn't give.
    pub(super) fn welcome_dispatchers(&mut self, now: Instant) -> Result<(), Error> {
        let Some(plan) = self.plan.clone().filter(|_| self.is_dispatcher()) else { return Ok(()) };
        let listed = Vec::from_iter(plan.region.desks.iter().map(|desk| desk.key));
        let known: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, DISPATCHERS_ROW)?;
        if listed == known {
            return Ok(());
        }
        self.records.put(Table::Dispatch, DISPATCHERS_ROW, &listed);
        let mut dropped: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, DROPPED_ROW)?;
        dropped.extend(known.iter().filter(|key| !listed.contains(key)));
        if !dropped.is_empty() {
            self.records.put(
                Table::Dispatch,
                DROPPED_ROW,
                &&dropped[dropped.len().saturating_sub(MOST_DROPPED)..],
            );
        }
        let given = Vec::from_iter(plan.call_secrets(&self.identity.signing).take(MOST_ROLES));
        let mut secrets: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, ROLES_ROW)?;
        secrets.retain(|secret| !given.contains(secret));
        let me = self.card();
        let is_owed =
            |desk: &&Desk| !secrets.is_empty() && !known.contains(&desk.key) && desk.key != me.key.0;
        for desk in plan.region.desks.iter().filter(is_owed) {
            self.write_to_dispatcher(now, desk, Kind::Normal, &ToDispatcher::Secrets(secrets.clone()));
        }
        Ok(())
    }

    pub(super) fn write_to_dispatcher(&mut self, now: Instant, desk: &Desk, kind: Kind, word: &ToDispatcher) {
        let Some(pair) = pair_secret(&self.identity, &ResidentKey(desk.key)) else { return };
        let header = CallHeader::ToDispatcher(self.card().mailbox().hint).encode();
        let sealed = key_between(&pair, &self.card().key.0).seal_loose(&header, 0, &wire::encode(word));
        let envelope = self.dispatch(Mailbox::of(desk), kind, sealed);
        self.send_letter(now, envelope, &pair, None);
    }

    /// A letter that is too long for its kind goes as the first that it fits.
    pub(super) fn dispatch(&mut self, to: Mailbox, kind: Kind, sealed: Bytes) -> Envelope {
        self.stats.spend(Purpose::Dispatch, sealed.len());
        let fits = |kind: &Kind| sealed.len() <= kind.largest_sealed_bytes();
        let kind = [kind, Kind::Normal].into_iter().find(fits).unwrap_or(Kind::Bulk);
        Envelope { to, kind, lifetime: self.call_lifetime(), sealed }
    }

    /// With the secret that the two share. Only a dispatcher whom the present plan lists is heard.
    pub(super) fn open_from_dispatcher(&self, whole: &[u8]) -> Option<(Desk, Secret, ToDispatcher)> {
        self.desks()
            .iter()
            .find_map(|desk| self.open_letter(whole, desk.key).map(|it| (desk.clone(), it.0, it.1)))
    }

    fn open_letter(&self, mut sealed: &[u8], from: [u8; 32]) -> Option<(Secret, ToDispatcher)> {
        let header = CallHeader::take_letter(&mut sealed).filter(|_| self.is_dispatcher())?;
        let hint = ResidentKey(from).mailbox(self.card().home).hint;
        let pair = (header == CallHeader::ToDispatcher(hint))
            .then(|| pair_secret(&self.identity, &ResidentKey(from)))??;
        let plain = key_between(&pair, &from).open_loose(&header.encode(), 0, sealed)?;
        Some((pair, wire::decode(&plain).ok()?))
    }

    pub(super) fn receive_from_dispatcher(&mut self, arrived: Arrived<'_>) -> Result<(), Stop> {
        let whole = &arrived.delivery.envelope.sealed;
        let Some((desk, pair, word)) = self.open_from_dispatcher(whole) else {
            let dropped: Vec<[u8; 32]> = self.records.get_or_default(Table::Dispatch, DROPPED_ROW)?;
            return match dropped.into_iter().find_map(|key| self.open_letter(whole, key)) {
                Some((_, ToDispatcher::Part(_, row))) => Ok(self.hear_left_words(arrived.now, row)?),
                _ => Err(Discard::Unopened.into()),
            };
        };
        match word {
            ToDispatcher::Secrets(heard) => self.hear_secrets(arrived.now, heard)?,
            ToDispatcher::Part(name, row) => self.hear_part(arrived.now, Some(&desk), name, row)?,
            ToDispatcher::Lists(listed) => self.hear_list(arrived.now, &desk, &listed)?,
            earlier => self.receive_earlier_letter(arrived, &desk, earlier)?,
        }
        // A gateway of 0.4.0 sent what a dispatcher had left for herself.
        if desk.key != self.card().key.0 {
            self.acknowledge(arrived, Mailbox::of(&desk), &pair);
        }
        Ok(())
    }

    fn hear_secrets(&mut self, now: Instant, heard: Vec<[u8; 32]>) -> Result<(), Error> {
        if let Some(plan) = self.plan.clone()
            && self.take_up_secrets(&plan, heard)?
        {
            self.tell_node(ToNode::Reconsider);
            self.review_table(now)?;
        }
        Ok(())
    }
}
