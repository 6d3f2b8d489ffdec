//! The desks' replies, as a caller sees them: each once, and with a line for each that it has overtaken.

use bytes::Bytes;
use harbor_bundle::ResidentKey;

use super::{Arrived, Client};
use crate::expiry::{Expiry, TimeLeft};
use crate::state::{HEARD_ROW, Heard, Table};
use crate::wire::{self, Written};
use crate::{CallEvent, Draft, Error, OverdueBy, Storage};

/// Far more than one caller gets in a reply's lifetime, after which it can't come again.
const MOST_HEARD: usize = 4096;

/// A reply as its caller has opened it.
pub(super) struct Said<'a> {
    pub desk: Option<ResidentKey>,
    pub nonce: u32,
    pub after: &'a [[u8; 4]],
    pub written: Written,
    pub words: &'a Bytes,
}

fn pos_of(nonce: u32) -> u64 {
    1 << 32 | u64::from(nonce)
}

fn was_shown(heard: &[Heard], pos: u64) -> bool {
    heard.iter().any(|it| matches!(*it, Heard::Shown(shown) if shown == pos))
}

impl<S: Storage> Client<S> {
    /// Shows a reply once, after a line for each that it has overtaken.
    pub(super) fn show_reply(&mut self, arrived: Arrived<'_>, said: &Said<'_>) -> Result<(), Error> {
        let (now, age) = (arrived.now, arrived.delivery.age);
        let (pos, mut heard) = (pos_of(said.nonce), self.heard()?);
        if was_shown(&heard, pos) {
            return Ok(());
        }
        let (most, left) = (Draft::DEFAULT_LIFETIME, Draft::DEFAULT_LIFETIME.saturating_sub(age));
        let expiry =
            Expiry::new(&self.readings(now), TimeLeft { most, likely: (left, OverdueBy::Age), least: left });
        for pos in said.after.iter().map(|&nonce| pos_of(u32::from_be_bytes(nonce))) {
            if heard.iter().all(|it| it.pos() != pos) {
                heard.push(Heard::Pending(pos, expiry));
                self.tell(CallEvent::ReplyPending { pos });
            }
        }
        heard.retain(|it| it.pos() != pos);
        heard.push(Heard::Shown(pos));
        let (words, age) = (wire::words_of(said.words.clone()), said.written.age(self.true_time(now), age));
        self.tell(CallEvent::Reply { pos, desk: said.desk, words, age });
        self.put_heard(heard);
        Ok(())
    }

    /// Holds no place for a cancelled reply. It is still shown if it comes.
    pub(super) fn vacate_reply(&mut self, nonce: [u8; 4]) -> Result<(), Error> {
        let (pos, mut heard) = (pos_of(u32::from_be_bytes(nonce)), self.heard()?);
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
