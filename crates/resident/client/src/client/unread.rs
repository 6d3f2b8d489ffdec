//! Mail that can't be read until a phone has the text model.
//!
//! The first of it goes unanswered, so the node keeps it at hand. But a node hands over only so much that is unanswered,
//! and an emergency that travels as a text waits behind that. So further texts are declined, and asked for again later.

use harbor_bundle::app::{Delivery, ToNode};
use harbor_bundle::{Instant, Kind};

use super::Client;
use super::receive::Stop;
use crate::{Error, Storage};

/// Half of what a node hands over unanswered, and few enough bytes to leave room for the longest text.
const MOST_UNANSWERED: usize = 32;
const UNANSWERED_BYTES: usize = 1536;
/// Of declined texts, which the node may have sent on by the time that they are asked for.
const MOST_KEPT: usize = 1024;

/// On this attachment.
#[derive(Default)]
pub struct Unread {
    unanswered: Vec<Delivery>,
    declined: Vec<Delivery>,
}

impl Unread {
    pub fn is_readable(&self) -> bool {
        !(self.unanswered.is_empty() && self.declined.is_empty()) && harbor_text::has_model()
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn await_model(&mut self, delivery: &Delivery) {
        let Unread { unanswered, declined } = &mut self.link.unread;
        let bytes: usize = unanswered.iter().chain([delivery]).map(|it| it.envelope.sealed.len()).sum();
        let has_room = unanswered.len() < MOST_UNANSWERED && bytes <= UNANSWERED_BYTES;
        if has_room || delivery.envelope.kind != Kind::Normal {
            return unanswered.push(delivery.clone());
        }
        declined.extend((declined.len() < MOST_KEPT).then(|| delivery.clone()));
        self.tell_node(ToNode::NotMine(delivery.number));
    }

    pub(super) fn read_unread(&mut self, now: Instant) -> Result<(), Error> {
        let Unread { unanswered, declined } = std::mem::take(&mut self.link.unread);
        unanswered.iter().try_for_each(|delivery| self.handle_delivery(now, delivery))?;
        for delivery in &declined {
            if let Err(Stop::Failure(error)) = self.receive(now, delivery) {
                return Err(error);
            }
        }
        if !declined.is_empty() {
            self.tell_node(ToNode::Reconsider);
        }
        Ok(())
    }
}
