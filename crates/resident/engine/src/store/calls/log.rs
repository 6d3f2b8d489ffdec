//! What a desk knows of a word besides its marks: its log, and where its caller last was.

use harbor_bundle::ResidentKey;
use harbor_client::{Act, MOST_WORDS};

use crate::api::{DatedPlace, Deed};
use crate::store::{Revisions, Store};

impl Store {
    /// Like a mark, it is no change of the message's revision.
    pub(super) fn put_deed(
        &self,
        id: i64,
        act: &Act,
        (by, at_ms, order): (ResidentKey, i64, u8),
        is_only_here: bool,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        revisions.take();
        let by = self.dispatcher(&by).unwrap_or_default();
        self.edit_call(id, |call| call.note(Deed { at_ms, by, act: act.clone().into(), order, is_only_here }))
    }

    /// For an emergency text, which no colleague has, or a call that is full.
    pub fn act_alone(&self, id: i64, act: &Act) -> rusqlite::Result<()> {
        let (Some(me), Some(call)) = (self.profile_key()?, self.message(id)?.and_then(|it| it.call)) else {
            return Ok(());
        };
        let order = call.log.iter().map(|deed| deed.order.saturating_add(1)).max().unwrap_or(1);
        self.revise(|revisions| {
            self.put_deed(id, act, (me, self.now_ms.get(), order), !call.is_unshared, revisions)
        })
    }

    /// Gives each of a caller's open words that has no position the last one before it. Words come in any order.
    pub(super) fn carry_positions(&self, caller: &ResidentKey) -> rusqlite::Result<()> {
        let clause = "id IN (SELECT id FROM message WHERE contact = ? AND call_id IS NOT NULL ORDER BY id DESC LIMIT ?)
            ORDER BY written_at_ms - clock_ahead_ms, id";
        let mut last = None;
        for word in self.messages_where(clause, (hex::encode(caller.0), MOST_WORDS as i64))? {
            let Some(call) = word.call else { continue };
            let own = call.position.map(|place| DatedPlace { place, written_at_ms: word.written_at_ms });
            last = own.or(last).or(call.earlier_position);
            if word.is_open && own.is_none() && call.earlier_position != last {
                self.edit_call(word.id, |call| call.earlier_position = last)?;
            }
        }
        Ok(())
    }
}
