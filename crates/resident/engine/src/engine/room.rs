//! What is let in and out when the device is full. The store decides which writes may spend its reserve.

use harbor_bundle::Class;

use super::Engine;
use crate::api::{Command, Content, Party, Room};
use crate::party;

impl Room {
    pub(super) fn lets_out(self, class: Class) -> bool {
        class == Class::Emergency || self == Self::Ample || (self, class) == (Self::NoFiles, Class::Normal)
    }
}

impl Engine {
    /// Whether it sends an emergency, works a call, or warns the public.
    pub(super) fn is_for_emergency(&self, command: &Command) -> bool {
        match command {
            Command::Send { content: Content::Emergency(_), .. }
            | Command::TextDesks { .. }
            | Command::Call { .. }
            | Command::MarkCalls { .. }
            | Command::RankCalls { .. }
            | Command::NoteCall { .. }
            | Command::SendCrew { .. }
            | Command::AnswerJob { .. }
            | Command::MarkHandled { .. }
            | Command::SetHandled { .. }
            | Command::Attend
            | Command::IssueAlert { .. }
            | Command::IssueCap { .. }
            | Command::CancelAlert { .. } => true,
            Command::Send { contact, .. } => self
                .find(contact)
                .is_ok_and(|card| matches!(party::of(&card.key), Party::Dispatch | Party::Caller)),
            Command::SendAgain { message } => {
                self.store.message(*message).is_ok_and(|it| it.is_some_and(|it| it.is_emergency))
            }
            _ => false,
        }
    }
}
