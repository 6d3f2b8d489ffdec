//! Ranks and notes, which dispatchers share and callers never see.

use harbor_client::{Act, LONGEST_NOTE_BYTES};

use crate::Engine;
use crate::api::{Problem, Rank};

impl Engine {
    pub(crate) fn rank_calls(&mut self, messages: &[i64], rank: Rank) -> Result<(), Problem> {
        self.act_on(messages, &Act::Ranked(rank.into()))?;
        self.attend()
    }

    pub(crate) fn note_call(&mut self, message: i64, text: &str) -> Result<(), Problem> {
        let text = text.trim();
        if text.is_empty() {
            return Err(Problem::invalid("a note needs some words"));
        }
        if text.len() > LONGEST_NOTE_BYTES {
            return Err(Problem::invalid("this note is too long, so split it in two"));
        }
        self.act_on(&[message], &Act::Noted(text.into()))?;
        self.attend()
    }

    /// An emergency text is no call that colleagues have, so only this device keeps what is done with it.
    pub(super) fn act_on(&mut self, messages: &[i64], act: &Act) -> Result<(), Problem> {
        let (is_dispatcher, mut words, mut texts) =
            (self.resident()?.0.is_dispatcher(), Vec::new(), Vec::new());
        for &id in messages {
            self.received_call(id)?;
            match self.store.call_id(id)?.filter(|_| is_dispatcher) {
                Some(word) => words.push(word),
                None => texts.push(id),
            }
        }
        self.take_back_identity()?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.act(now, &words, act)?;
        Ok(texts.into_iter().try_for_each(|id| self.store.act_alone(id, act))?)
    }
}
