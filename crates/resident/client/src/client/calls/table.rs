//! A dispatcher's table of calls. Whatever she learns or does is joined to it, and all that she is shown follows from it.

use std::collections::BTreeSet;

use harbor_bundle::{Instant, Kind, Mailbox, ResidentKey};
use harbor_calls::{Call, MOST_WORDS, Marks, Name};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Client;
use crate::seal::Secret;
use crate::state::{Table, if_stored};
use crate::wire::Fix;
use crate::{CallId, Error, Mark, Storage};

/// A row of [`Table::Call`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Kept {
    pub name: Name,
    pub call: Call,
    pub changed: Instant,
    /// The first bytes of each remark that has been read.
    pub read: BTreeSet<[u8; 8]>,
}

/// A row of [`Table::Word`].
#[derive(Serialize, Deserialize)]
pub(super) struct KeptWord {
    pub call: Name,
    pub shown: Option<Shown>,
}

/// A word that this app has opened and shown.
#[derive(Serialize, Deserialize)]
pub(super) struct Shown {
    pub id: CallId,
    pub mailbox: Mailbox,
    pub secret: Secret,
    pub told: Told,
    pub caller: u64,
    /// When its age began.
    pub sent: Instant,
    /// The listed dispatchers whose take has been told. A new plan can change them, and no mark.
    #[serde(deserialize_with = "if_stored")]
    pub takers: Vec<ResidentKey>,
}

/// What events have said of a word, so that each change is told once.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Told {
    pub marks: Marks,
    pub mark: Mark,
    pub may_be_elsewhere: bool,
    pub is_elsewhere: bool,
    /// Where it was written, while the plan lacks that gateway.
    pub unplaced: Option<(NodeId, Option<Fix>)>,
}

/// Where a part of a call comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    Gateway,
    /// This dispatcher, or her app.
    Deed,
    /// Another dispatcher, across a border or before the upgrade.
    Letter,
    /// A node has handed over this word, and counts its age from then. Its answer is of this kind.
    Delivery(Name, Instant, Kind),
}

/// A word's id is a secret of those who can read it.
pub(super) fn name_of(word: CallId) -> Name {
    harbor_calls::name_of(word.0)
}

pub(super) fn row_of(name: Name) -> u64 {
    u64::from_be_bytes(name) >> 8
}

impl<S: Storage> Client<S> {
    /// The only way in which the table changes. The gateway is told of whatever it doesn't have.
    pub(super) fn join(&mut self, now: Instant, name: Name, part: &Call, cause: Cause) -> Result<(), Error> {
        let before = self.kept(name)?;
        // Gateways have forgotten a call that this app has retired, and its caller may send it again.
        let is_back = !before.call.is_empty() && !self.calls.live.contains(&row_of(name));
        let mut kept = before.clone();
        kept.call.join(part);
        for &word in kept.call.words.keys().filter(|&word| !before.call.words.contains_key(word)) {
            let known = self.kept_word(word)?;
            self.calls.desk_rows += usize::from(known.is_none());
            self.put_word(word, name, known.and_then(|known| known.shown));
        }
        let gateways = if cause == Cause::Gateway { kept.call.clone() } else { before.call.clone() };
        let from_letter = (cause == Cause::Letter).then(|| kept.call.clone());
        self.even_out_twins(&mut kept.call);
        let forgetful = self.show(now, &mut kept, cause)?;
        self.vouch_for_revoked(&mut kept.call);
        self.note_crossing(&mut kept);
        self.write_news(now, &kept, from_letter.as_ref().unwrap_or(&before.call));
        if is_back || kept.call != gateways {
            self.tell_gateway_of(&kept);
        }
        if is_back || kept != before {
            self.put_kept(&Kept { changed: now, ..kept });
        }
        forgetful.map_or(Ok(()), |caller| self.repeat_marks(now, caller, true))
    }

    pub(super) fn put_kept(&mut self, kept: &Kept) {
        self.records.put(Table::Call, row_of(kept.name), kept);
        if self.calls.live.insert(row_of(kept.name)) {
            self.records.put(Table::LiveCall, row_of(kept.name), &());
        }
    }

    pub(super) fn put_word(&mut self, word: Name, call: Name, shown: Option<Shown>) {
        self.records.put(Table::Word, row_of(word), &KeptWord { call, shown });
    }

    /// Takes a call out of the table, to be joined under another name.
    pub(super) fn take_kept(&mut self, name: Name) -> Result<Kept, Error> {
        let kept = self.kept(name)?;
        self.records.remove(Table::Call, row_of(name));
        self.retire_call(name);
        Ok(kept)
    }

    /// The gateway is told of it no more, unless it changes.
    pub(super) fn retire_call(&mut self, name: Name) {
        self.calls.live.remove(&row_of(name));
        self.records.remove(Table::LiveCall, row_of(name));
    }

    /// It is empty if the table lacks it.
    pub(super) fn kept(&self, name: Name) -> Result<Kept, Error> {
        let blank = || Kept { name, call: Call::default(), changed: Instant::ZERO, read: BTreeSet::new() };
        Ok(self.records.find(Table::Call, row_of(name))?.unwrap_or_else(blank))
    }

    /// Those that are open, and those of the last days. The one that changed longest ago comes first.
    pub(super) fn live_calls(&self) -> Result<Vec<Kept>, Error> {
        let rows = self.calls.live.iter().map(|&row| self.records.get(Table::Call, row));
        let mut calls: Vec<Kept> = rows.collect::<Result<_, _>>()?;
        calls.sort_by_key(|kept| kept.changed);
        Ok(calls)
    }

    pub(super) fn kept_word(&self, word: Name) -> Result<Option<KeptWord>, Error> {
        self.records.find(Table::Word, row_of(word))
    }

    pub(super) fn shown_word(&self, word: Name) -> Result<Option<Shown>, Error> {
        Ok(self.kept_word(word)?.and_then(|kept| kept.shown))
    }

    /// A word that this dispatcher may mark or answer, with its call's name.
    pub(super) fn word_at_desk(&self, id: CallId) -> Result<(Name, Shown), Error> {
        match self.kept_word(name_of(id))?.filter(|_| self.is_dispatcher()) {
            Some(KeptWord { call, shown: Some(shown) }) => Ok((call, shown)),
            _ => Err(Error::UnknownCall),
        }
    }

    /// The call that has this word, or else the one that it follows while that has room.
    pub(super) fn call_for(&self, word: Name, follows: Option<CallId>) -> Result<Name, Error> {
        if let Some(kept) = self.kept_word(word)? {
            return Ok(kept.call);
        }
        let Some(first) = follows.map(name_of) else { return Ok(word) };
        let name = self.kept_word(first)?.map_or(first, |kept| kept.call);
        Ok(if self.kept(name)?.call.words.len() < MOST_WORDS { name } else { word })
    }
}
