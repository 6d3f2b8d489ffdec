//! Files that a node has saved, and that this node may lack. They take long to go up, so the node is asked first, and
//! those that it lacks go one at a time, after any that no node has yet.

use std::collections::BTreeMap;

use harbor_bundle::app::ToNode;
use harbor_bundle::{BundleId, Class, Instant};

use super::Client;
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
}

impl Repeats {
    pub fn handle_lacks(&mut self, bundle: BundleId) {
        let serial = self.asked.remove(&bundle).filter(|&serial| self.going_up != Some((serial, bundle)));
        self.lacked.extend(serial.map(|serial| (serial, bundle)));
    }

    /// The node has saved it, or has said that it can't.
    pub fn handle_answer(&mut self, bundle: BundleId) {
        self.asked.remove(&bundle);
        self.going_up.take_if(|(_, going_up)| *going_up == bundle);
    }
}

impl<S: Storage> Client<S> {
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
