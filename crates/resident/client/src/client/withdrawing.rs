//! Which of the cancelled and replaced messages a later one tells of.

use harbor_bundle::Class;

use super::Client;
use crate::state::{Conversation, Outgoing};
use crate::wire::{Cancelled, Withdrawn};
use crate::{Error, Storage};

/// An emergency must stay short, so it leaves a run of many starts to another message.
const EMERGENCY_ROOM_BYTES: usize = 12;

impl<S: Storage> Client<S> {
    pub(super) fn tell_of_withdrawn(
        &self,
        Conversation { handle, sending, .. }: &mut Conversation,
        number: u32,
        message: &Outgoing,
    ) -> Result<Vec<Withdrawn>, Error> {
        let mut room_bytes = message.class.largest_body_bytes().saturating_sub(message.body_bytes as usize);
        if message.class == Class::Emergency {
            room_bytes = room_bytes.min(EMERGENCY_ROOM_BYTES);
        }
        let (is_new, mut told) = (number > sending.count, Vec::new());
        for (run, told_in) in sending.cancelled.iter_mut().take(Cancelled::MOST) {
            *told_in = told_in.or(is_new.then_some(number));
            let mut marks = self.records.marks_going_back(*handle, run.first - 1..=run.last)?.into_iter();
            // A restore may have given its numbers out again.
            if run.last >= number || marks.next().is_some_and(|mark| mark != run.mark) {
                continue;
            }
            let withdrawn = Withdrawn::new(*run, marks);
            match room_bytes.checked_sub(withdrawn.encode_breaks().len()) {
                Some(left) => {
                    room_bytes = left;
                    told.push(withdrawn);
                }
                // This message's receipt will prove nothing about it.
                None => *told_in = None,
            }
        }
        Ok(told)
    }
}
