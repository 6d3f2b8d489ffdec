//! The desks' replies, as a caller sees them: each once, and with a line for each that it has overtaken.

use bytes::Bytes;
use harbor_bundle::ResidentKey;

use super::{Arrived, Client};
use crate::expiry::{Expiry, TimeLeft};
use crate::state::{HEARD_ROW, Heard, Table};
use crate::wire::{self, Written};
use crate::{CallEvent, CallId, Draft, Error, OverdueBy, Storage};

/// Far more than one caller gets in a reply's lifetime, after which it can't come again.
const MOST_HEARD: usize = 4096;

/// A reply as its caller has opened it.
pub(super) struct Said<'a> {
    pub desk: Option<ResidentKey>,
    pub is_by_former: bool,
    pub nonce: [u8; 4],
    pub after: &'a [[u8; 4]],
    pub written: Written,
    pub words: &'a Bytes,
}

/// Names a reply's line, for its caller and at every desk.
pub(super) fn pos_of(nonce: [u8; 4]) -> u64 {
    1 << 32 | u64::from(u32::from_be_bytes(nonce))
}

fn was_shown(heard: &[Heard], pos: u64) -> bool {
    heard.iter().any(|it| matches!(*it, Heard::Shown(shown) if shown == pos))
}

impl<S: Storage> Client<S> {
    /// Shows a reply once, after a line for each that it has overtaken.
    pub(super) fn show_reply(
        &mut self,
        arrived: Arrived<'_>,
        word: CallId,
        said: &Said<'_>,
    ) -> Result<(), Error> {
        let (now, age) = (arrived.now, arrived.delivery.age);
        let (pos, mut heard) = (pos_of(said.nonce), self.heard()?);
        let after = Vec::from_iter(said.after.iter().copied().map(pos_of));
        // A copy that a desk gives back may list more than the first did.
        let order = (!after.is_empty())
            .then(|| CallEvent::RepliesOrdered { positions: [&after[..], &[pos]].concat() });
        let is_listed = |&pos: &u64| heard.iter().any(|it| it.pos() == pos);
        let (is_new, overtaken) =
            (!was_shown(&heard, pos), Vec::from_iter(after.iter().copied().filter(|it| !is_listed(it))));
        if !is_new && order.is_none() {
            return Ok(());
        }
        let (most, left) = (Draft::DEFAULT_LIFETIME, Draft::DEFAULT_LIFETIME.saturating_sub(age));
        let expiry =
            Expiry::new(&self.readings(now), TimeLeft { most, likely: (left, OverdueBy::Age), least: left });
        for pos in overtaken {
            heard.push(Heard::Pending(pos, expiry));
            self.tell(CallEvent::ReplyPending { pos });
        }
        if is_new {
            heard.retain(|it| it.pos() != pos);
            heard.push(Heard::Shown(pos));
            let by_date = self.true_time(now).filter(|_| matches!(said.written, Written::Whole(_)));
            let by_date = by_date.and_then(|unix| said.written.most_age(unix));
            let age = by_date.unwrap_or_else(|| said.written.age(self.true_time(now), age));
            let words = wire::words_of(said.words.clone());
            let answers = self.calls.own.values().find(|it| it.is_known_as(word)).map(|it| it.draft.id);
            self.tell(CallEvent::Reply {
                pos,
                answers,
                after,
                desk: said.desk,
                is_by_former: said.is_by_former,
                words,
                age,
            });
        }
        order.into_iter().for_each(|order| self.tell(order));
        self.put_heard(heard);
        Ok(())
    }

    /// Holds no place for a cancelled reply. It is still shown if it comes.
    pub(super) fn vacate_reply(&mut self, nonce: [u8; 4]) -> Result<(), Error> {
        let (pos, mut heard) = (pos_of(nonce), self.heard()?);
        if !was_shown(&heard, pos) {
            heard.retain(|it| it.pos() != pos);
            heard.push(Heard::Missing(pos));
            self.tell(CallEvent::ReplyVacant { pos });
            self.put_heard(heard);
        }
        Ok(())
    }

    pub(super) fn heard(&self) -> Result<Vec<Heard>, Error> {
        self.records.get_or_default(Table::Dispatch, HEARD_ROW)
    }

    pub(super) fn put_heard(&mut self, mut heard: Vec<Heard>) {
        let forgotten = Vec::from_iter(heard.drain(..heard.len().saturating_sub(MOST_HEARD)));
        for pos in forgotten.iter().filter(|it| it.expiry().is_some()).map(Heard::pos) {
            self.tell(CallEvent::ReplyMissing { pos });
        }
        self.calls.gap_expiries = Some(heard.iter().filter_map(Heard::expiry).collect());
        self.records.put(Table::Dispatch, HEARD_ROW, &heard);
    }
}
