//! A call's words apart from any identity, so that one identity can make a call that was written under another.

use std::time::Duration;

use crate::api::{Command, Content, Message, PAGE_ROWS, Problem, State};
use crate::engine::sending::pack;
use crate::link::Plea;
use crate::{Engine, Now, party};

/// A call that is made again is dated anew, so one that is older says when it was written.
const FRESH: Duration = Duration::from_secs(600);
/// What follows the words then.
const AGE_MARK: &str = " (written ";

impl Engine {
    /// For words in the conversation of calls, and for a failed call that is sent again. Neither names a network.
    pub(crate) fn plea_in(&self, command: &Command) -> Option<Plea> {
        match command {
            Command::Send { contact, label, content: Content::Text(words) | Content::Emergency(words) }
                if self.find(contact).ok()?.key == party::DISPATCH =>
            {
                Some(Plea {
                    label: *label,
                    words: words.clone(),
                    with_name: true,
                    position: None,
                    age: Duration::ZERO,
                })
            }
            Command::SendAgain { message } => {
                let has_failed =
                    |it: &Message| matches!(it.state, State::Refused | State::Expired | State::Withheld);
                let plea = self.plea_of(self.store.message(*message).ok()?.filter(has_failed)?)?;
                Some(Plea { label: plea.label.of_copy(), ..plea })
            }
            _ => None,
        }
    }

    /// The calls that no node has saved.
    pub(crate) fn waiting_pleas(&self) -> Vec<Plea> {
        let lines = self.store.messages(&party::DISPATCH, None, PAGE_ROWS).unwrap_or_default();
        lines.into_iter().filter(|it| it.state == State::Waiting).filter_map(|it| self.plea_of(it)).collect()
    }

    fn plea_of(&self, message: Message) -> Option<Plea> {
        let call = message.call.filter(|_| message.contact == hex::encode(party::DISPATCH.0))?;
        Some(Plea {
            label: self.store.label_of(message.id).ok()??,
            words: message.text?,
            with_name: call.name.is_some(),
            position: call.position.and_then(|place| place.degrees),
            age: self.store.time_since(message.written_at_ms),
        })
    }

    /// It has the resident's name only if they have given that to this network's desks.
    pub(crate) fn take_plea(&mut self, now: Now, plea: &Plea) -> Result<(), Problem> {
        if self.store.message_labelled(plea.label)?.is_some() {
            return self.call_for(plea).map(drop).ok_or_else(|| Problem::invalid("that label is in use"));
        }
        let pack = |words| pack(&Content::Emergency(words), false);
        let dated = || pack(format!("{}{AGE_MARK}{} min ago)", plea.words, plea.age.as_secs() / 60));
        let (words, position) = match (plea.age >= FRESH).then(dated) {
            Some(Ok(words)) => (words, plea.position),
            // With no room for its age, a desk would take the position for the present one.
            Some(Err(_)) => (pack(plea.words.clone())?, None),
            None => (pack(plea.words.clone())?, plea.position),
        };
        self.store.set_for_emergency(true);
        let outcome = self.step(now, |engine| engine.call_as(plea.label, words, plea.with_name, position));
        self.store.set_for_emergency(false);
        outcome
    }

    /// Its line then says that it has been sent again.
    pub(crate) fn give_up_plea(&mut self, now: Now, plea: &Plea) -> Result<(), Problem> {
        self.step(now, |engine| {
            let (now, (client, _)) = (engine.now, engine.resident()?);
            client.withhold_waiting_calls(|id| id == plea.label.into())?;
            client.drive(now)?;
            let withheld = engine.call_for(plea).filter(|call| call.state == State::Withheld);
            Ok(withheld.iter().try_for_each(|call| engine.store.mark_resent(call.id))?)
        })
    }

    /// A command that is given the id of a visit's call must not find a message of the resident's own by it.
    pub(crate) fn number_lines_as_guest(&self, network: &[u8; 32]) {
        // A full device keeps the ids that it has.
        let _ = self.store.number_lines_from((1 << 44) + (i64::from(network[0]) << 36));
    }

    pub(crate) fn note_sent_again(&mut self, now: Now, message: i64) -> Result<(), Problem> {
        self.step(now, |engine| Ok(engine.store.mark_resent(message)?))
    }

    /// It has no words if it has been erased.
    pub(crate) fn call_for(&self, plea: &Plea) -> Option<Message> {
        let message = self.store.message_labelled(plea.label).ok()?;
        let is_same = |words: &String| {
            words.strip_prefix(&plea.words).is_some_and(|rest| rest.is_empty() || rest.starts_with(AGE_MARK))
        };
        message.filter(|it| it.text.as_ref().is_none_or(is_same))
    }

    pub(crate) fn has_open_call(&self) -> bool {
        self.store.has_open_call().unwrap_or(true)
    }
}
