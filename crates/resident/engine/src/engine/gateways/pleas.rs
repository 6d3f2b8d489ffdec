//! A call's words apart from any identity, so that one identity can make a call that was written under another.

use std::time::Duration;

use crate::api::{Call, Command, Content, Label, Message, PAGE_ROWS, Problem, State};
use crate::engine::calls::{Tells, Words};
use crate::engine::sending::pack;
use crate::link::Plea;
use crate::{Engine, Now, party};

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
                    need: None,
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
        let label = self.store.label_of(message.id).ok()??;
        let age = self.client.as_ref().and_then(|client| client.time_since_call(self.now, label.into()));
        Some(Plea {
            label,
            words: message.text?,
            with_name: call.name.is_some(),
            position: call.position.and_then(|place| place.degrees),
            need: call.need,
            age: age.unwrap_or_else(|| self.store.time_since(message.written_at_ms)),
        })
    }

    /// It has the resident's name only if they have given that to this network's desks.
    pub(crate) fn take_plea(&mut self, now: Now, plea: &Plea) -> Result<(), Problem> {
        self.call_with(now, plea, |engine, words| {
            engine.call_as(plea.label, words, plea.with_name, plea.position)
        })
    }

    pub(crate) fn add_plea_to(&mut self, now: Now, plea: &Plea, open: (Label, Call)) -> Result<(), Problem> {
        let follow = |engine: &mut Self, words| {
            engine.place_call(plea.label, words, Tells::Name, plea.position, Some(open))
        };
        self.call_with(now, plea, follow)
    }

    /// The open call that a host's new one may be added to. Unless the resident has said whether it `is_wanted`, one without a
    /// name goes with a call that has one only if the host has had that too.
    pub(crate) fn open_call_for(
        &self,
        plea: &Plea,
        host: &Self,
        is_wanted: Option<bool>,
    ) -> Option<(Label, Call)> {
        let is_hosts = |first| matches!(host.store.message_labelled(first), Ok(Some(_)));
        let tells_nothing =
            |(first, call): &(Label, Call)| plea.with_name || call.name.is_none() || is_hosts(*first);
        self.open_call().ok()?.filter(|open| is_wanted.unwrap_or_else(|| tells_nothing(open)))
    }

    pub(crate) fn note_shared(&mut self, plea: &Plea) {
        self.client.iter_mut().for_each(|client| client.note_call_is_shared(plea.label.into()));
    }

    fn call_with(
        &mut self,
        now: Now,
        plea: &Plea,
        call: impl FnOnce(&mut Self, Words) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        if self.store.message_labelled(plea.label)?.is_some() {
            return self.call_for(plea).map(drop).ok_or_else(|| Problem::invalid("that label is in use"));
        }
        let body = pack(&Content::Emergency(plea.words.clone()), false)?;
        let words = Words { body, need: plea.need, age: plea.age };
        self.store.set_for_emergency(true);
        let outcome = self.step(now, |engine| call(engine, words));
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
        message.filter(|it| it.text.as_ref().is_none_or(|words| *words == plea.words))
    }

    pub(crate) fn has_open_call(&self) -> bool {
        self.store.has_open_call().unwrap_or(true)
    }
}
