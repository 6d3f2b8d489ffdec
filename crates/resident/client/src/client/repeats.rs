//! Messages that a node has saved, and that this node may lack.
//!
//! Files take long to go up, so the node is asked first, and those that it lacks go one at a time, after any that no node has
//! yet. A node that says it holds some of our mail is asked about the texts too, in a *digest* of their ids.

use std::collections::BTreeMap;

use harbor_bundle::app::{MOST_IN_DIGEST, ToNode};
use harbor_bundle::{BundleId, Class, Instant};

use super::Client;
use super::foresight::Told;
use crate::state::Outgoing;
use crate::{Error, Storage};

/// On this attachment.
#[derive(Default)]
pub struct Repeats {
    /// With their serials.
    asked: BTreeMap<BundleId, u64>,
    /// By serial.
    lacked: BTreeMap<u64, BundleId>,
    going_up: Option<(u64, BundleId)>,
    /// If the node holds mail of ours: whether it has room for foresights.
    pub holding: Option<bool>,
    /// Oldest first.
    pub told: Vec<Told>,
}

impl Repeats {
    /// The node has saved it, or has said that it can't.
    pub fn handle_answer(&mut self, bundle: BundleId) {
        self.asked.remove(&bundle);
        self.going_up.take_if(|(_, going_up)| *going_up == bundle);
    }
}

impl<S: Storage> Client<S> {
    /// For a new attachment.
    pub(super) fn repeat_all(&mut self, now: Instant, messages: &[(u64, Outgoing)]) -> Result<(), Error> {
        let (holding, mut digest) = (self.link.repeats.holding, Vec::new());
        for (serial, message) in messages {
            match message
                .sealed
                .filter(|_| holding.is_some() && message.is_accepted && message.class == Class::Normal)
            {
                Some(sealed) => {
                    self.link.repeats.asked.insert(sealed.bundle, *serial);
                    digest.push(sealed.bundle);
                }
                None => self.repeat(now, *serial, message)?,
            }
            self.outbox.unforeseen.insert(message.handle);
        }
        if holding == Some(false) {
            self.outbox.unforeseen.clear();
        }
        digest.chunks(MOST_IN_DIGEST).for_each(|ids| self.tell_node(ToNode::Digest(ids.to_vec())));
        Ok(())
    }

    pub(super) fn handle_lacks(&mut self, now: Instant, bundle: BundleId) -> Result<(), Error> {
        let Repeats { asked, going_up, .. } = &mut self.link.repeats;
        let serial = asked.remove(&bundle).filter(|&serial| *going_up != Some((serial, bundle)));
        match serial.and_then(|serial| Some((serial, self.unsettled((serial, bundle))?))) {
            Some((serial, Outgoing { class: Class::Bulk, .. })) => {
                _ = self.link.repeats.lacked.insert(serial, bundle)
            }
            Some((serial, text)) => self.resubmit(now, serial, &text)?,
            None => {}
        }
        Ok(())
    }

    pub(super) fn repeat(&mut self, now: Instant, serial: u64, message: &Outgoing) -> Result<(), Error> {
        match message.sealed.filter(|_| message.is_accepted && message.class == Class::Bulk) {
            Some(sealed) => {
                self.link.repeats.asked.insert(sealed.bundle, serial);
                self.tell_node(ToNode::AskSaved(sealed.bundle));
                Ok(())
            }
            None => self.resubmit(now, serial, message),
        }
    }

    pub(super) fn repeat_next_file(&mut self, now: Instant) -> Result<(), Error> {
        let Repeats { lacked, going_up, .. } = &self.link.repeats;
        let is_new_file = |(_, message): &(u64, Outgoing)| {
            let is_postponed =
                message.sealed.is_some_and(|sealed| self.link.postponed.contains_key(&sealed.bundle));
            message.class == Class::Bulk && !message.is_accepted && !is_postponed
        };
        if lacked.is_empty()
            || going_up.is_some_and(|file| self.unsettled(file).is_some())
            || self.outbox.unexpired(now).iter().any(is_new_file)
        {
            return Ok(());
        }
        while let Some(file) = self.link.repeats.lacked.pop_first() {
            if let Some(message) = self.unsettled(file) {
                self.link.repeats.going_up = Some(file);
                return self.resubmit(now, file.0, &message);
            }
        }
        Ok(())
    }

    /// It may have been settled, or sealed anew, since the node was asked.
    fn unsettled(&self, (serial, bundle): (u64, BundleId)) -> Option<Outgoing> {
        let message = self.outbox.get(serial).filter(|message| !message.is_expired)?;
        (message.sealed?.bundle == bundle).then_some(message)
    }
}
