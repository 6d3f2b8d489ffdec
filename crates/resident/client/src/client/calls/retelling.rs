//! Putting back a call that an earlier release showed. It kept no copy for nodes to take on, so every other dispatcher
//! is told what this one was shown.

use std::time::Duration;

use harbor_bundle::{Instant, Kind};

use super::dispatchers::Audience;
use super::{Arrived, Client, Stop};
use crate::state::{CallCopy, Table};
use crate::wire::{self, Retold, ToDispatcher};
use crate::{CallEvent, CallId, Error, Mark, ShownCall, Storage};

impl<S: Storage> Client<S> {
    /// Nobody has this call, and only [`Self::retell`] can pass it on.
    pub fn must_retell(&self, call: CallId) -> Result<bool, Error> {
        Ok(self.mark_of(&self.shown_call(call)?.marks) == Mark::New
            && self.records.find::<CallCopy>(Table::CallCopy, call.0)?.is_none())
    }

    pub fn retell(&mut self, now: Instant, shown: ShownCall) -> Result<(), Error> {
        let ShownCall { call, caller, name, position, gateway, words, age, is_walk_up, .. } = shown;
        let word = ToDispatcher::Retold(Box::new(Retold {
            call,
            answer_to: wire::encode(&self.shown_call(call)?.caller.ok_or(Error::UnknownCall)?).into(),
            caller,
            name,
            position,
            gateway,
            words: words.packed.ok_or(Error::WordsTooLong)?,
            age_s: age.as_secs().try_into().unwrap_or(u32::MAX),
            is_walk_up,
        }));
        for audience in [Audience::Colleagues, Audience::OtherDesks] {
            self.tell_dispatchers(now, audience, Kind::Emergency, &word);
        }
        self.tell(CallEvent::PassedOn { call });
        Ok(())
    }

    pub(super) fn hear_retold(&mut self, arrived: Arrived<'_>, retold: Retold) -> Result<(), Stop> {
        let Retold { call, answer_to, caller, name, position, gateway, words, age_s, is_walk_up } = retold;
        super::await_model(&words)?;
        let mut record = self.desk_call(call)?;
        if record.caller.is_some() {
            return Ok(());
        }
        (record.caller, record.is_spread) = (Some(wire::decode(&answer_to)?), true);
        self.tell(CallEvent::Shown(Box::new(ShownCall {
            call,
            follows: None,
            caller,
            name,
            position,
            gateway,
            words: wire::words_of(words),
            age: Duration::from_secs(age_s.into()) + arrived.delivery.age,
            is_walk_up,
            may_be_elsewhere: true,
        })));
        self.tell_marks(call, &record);
        self.records.put(Table::DeskCall, call.0, &record);
        Ok(())
    }
}
