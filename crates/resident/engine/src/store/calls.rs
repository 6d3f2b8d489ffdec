//! Writes what the client says of calls into the history.

mod jobs;
mod log;
mod replies;

use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_client::{
    Body, CallDraft, CallEvent, CallId, CallState, Draft, Event, MessageId, Need, ShownCall, Spot,
};
use harbor_region::NodeId;

use super::events::Place as Line;
use super::order::PLACE;
use super::{Revisions, Spelt, Store};
use crate::api::{Call, Label, Mark, Message, Place, Rank, Refusal, Stage, State};
use crate::{party, places};

/// Two words of one moment may be dated this far apart.
pub(super) const ROUNDING_MS: i64 = 2;

impl Store {
    pub(super) fn record_call(&self, event: &CallEvent, revisions: &mut Revisions) -> rusqlite::Result<()> {
        match event {
            CallEvent::Queued { draft, need, age } => {
                self.put_own_call(draft, *need, *age, revisions).map(drop)
            }
            CallEvent::Recalled { draft, need, is_named, age } => {
                // It was withheld, and its progress follows.
                if self.message_labelled(Label(draft.id.0.cast_signed()))?.is_some() {
                    return Ok(());
                }
                let name = if *is_named && draft.name.is_empty() {
                    self.profile()?.name
                } else {
                    draft.name.clone()
                };
                let id = self.put_own_call(&CallDraft { name, ..draft.clone() }, *need, *age, revisions)?;
                self.run("UPDATE message SET at_ms = written_at_ms WHERE id = ?", [id])?;
                self.put_by_date(&party::DISPATCH, id)?;
                self.put_above_later_replies(id)
            }
            CallEvent::Sealed { .. } => Ok(()),
            &CallEvent::Progress { id, state, desk } => self.advance_call(id, state, desk, revisions),
            &CallEvent::Overdue { id, lateness } => self.label_message(id, lateness, revisions),
            &CallEvent::Demoted { id } => self.record(&Event::Demoted { id }, revisions),
            &CallEvent::ShownElsewhere { id, desk } => {
                self.advance_call(id, CallState::Shown, Some(desk), revisions)
            }
            &CallEvent::Reply { pos, answers, ref after, desk, is_by_former, ref words, age } => {
                let id = self.put_reply_line(pos, State::Received, revisions)?;
                self.fill_reply(id, words, Some(age), desk)?;
                self.run("UPDATE message SET is_by_former = ? WHERE id = ?", (is_by_former, id))?;
                self.place_heard_reply(id, age, answers, after)
            }
            CallEvent::RepliesOrdered { positions } => self.order_heard_replies(positions, revisions),
            CallEvent::ReplyPending { pos } => {
                self.put_reply_line(*pos, self.kind_of_reply_gap()?, revisions).map(drop)
            }
            &CallEvent::ReplyMissing { pos } => {
                self.close_gap(&party::DISPATCH, pos..pos + 1, State::Missing, revisions)
            }
            &CallEvent::ReplyOverdue { pos, lateness } => {
                self.label_gap(&party::DISPATCH, pos..pos + 1, lateness, revisions)
            }
            &CallEvent::ReplyVacant { pos } => {
                [State::Pending, State::Missing, State::Elsewhere].into_iter().try_for_each(|old| {
                    self.change_gap(&party::DISPATCH, pos..pos + 1, (old, State::Vacant), revisions)
                })
            }

            CallEvent::Shown(shown) => self.put_shown_call(shown, revisions),
            CallEvent::Named { caller, word, name } => {
                let sql = "UPDATE message SET call = json_set(call, '$.name', ?1) WHERE contact = ?2 AND call_id IS NOT NULL
                    AND (call ->> 'name' IS NULL OR call_id = ?3 AND call ->> 'name' != ?1)";
                let word = word.map(|it| it.0.cast_signed());
                self.run(sql, (one_line(name), hex::encode(party::caller(*caller).0), word))?;
                if self.db.changes() == 0 {
                    return Ok(());
                }
                revisions.take();
                self.name_caller(&party::caller(*caller), name)
            }
            CallEvent::FormerDispatcher { desk, name } => {
                self.run("REPLACE INTO memo VALUES (?, ?)", (memo_of_former(desk), one_line(name)))
            }
            CallEvent::MayBeElsewhere { call } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| call.may_be_elsewhere = true)
            }
            CallEvent::Elsewhere { call, desk } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| {
                    (call.may_be_elsewhere, call.elsewhere) = (true, self.desk_of(desk))
                })
            }
            &CallEvent::Placed { call, gateway, position } => {
                let Some((id, _)) = self.line_of(call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| {
                    (call.gateway, call.gateway_position) = self.whereabouts(gateway);
                    call.position = self.place(position);
                })
            }
            CallEvent::Claimed { call, mark: harbor_client::Mark::Closed, by } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| {
                    call.closed_by_former = Some(self.dispatcher(by).unwrap_or_default())
                })
            }
            CallEvent::Claimed { call, by, .. } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| {
                    (call.stage, call.by, call.is_unconfirmed) =
                        (Stage::Taken, Vec::from_iter(self.dispatcher(by)), true)
                })
            }
            &CallEvent::Did { call, ref act, by, unix_s, order } => {
                let Some((id, _)) = self.line_of(call)? else { return Ok(()) };
                self.put_deed(id, act, (by, 1000 * i64::from(unix_s), order), false, revisions)
            }
            CallEvent::PutBack { call } => {
                self.line_of(*call)?.map_or(Ok(()), |(id, _)| self.raise_again(id, revisions))
            }
            CallEvent::WithHolder { call } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.leave_with_holder(id)
            }
            CallEvent::Marked { call, mark, by, unix_s } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                self.put_mark(id, (*mark).into(), by, revisions)?;
                // It may have been closed long before this app heard of that.
                let sql = "UPDATE message SET handled_at_ms = min(handled_at_ms, max(written_at_ms, ?2))
                    WHERE id = ?1 AND handled_at_ms - ?2 > 1000";
                self.run(sql, (id, 1000 * i64::from(*unix_s)))
            }
            &CallEvent::ReplyQueued { call, pos, ref words, label } => {
                self.put_own_reply(call, pos, words, label, revisions)
            }
            CallEvent::Replied(reply) => self.put_shown_reply(reply, revisions),
            &CallEvent::ReplyPlaced { line, pos } => self.give_position(line, pos),
            CallEvent::ReplySaved { label } => self.advance(*label, State::Saved, None, revisions),
            CallEvent::ReplyExpired { label } => self.advance(*label, State::Expired, None, revisions),
            &CallEvent::ReplyRefused { label, has_left: may_have_gone } => {
                let reason = "this device is no longer listed as a dispatcher’s".into();
                let refusal = Refusal { reason, retry_at_ms: None, largest_bytes: None, may_have_gone };
                self.advance(label, State::Refused, Some(refusal), revisions)
            }
            CallEvent::ReplyDelivered { label } => self.advance(*label, State::Delivered, None, revisions),
        }
    }

    fn put_dispatch(&self) -> rusqlite::Result<()> {
        self.put_party(&party::DISPATCH, NodeId(0), false)?;
        self.name_caller(&party::DISPATCH, party::DISPATCH_NAME)
    }

    /// A reply lists its colleagues' of the last days, confirmed or not. So the device before a restore may have had one,
    /// unless the first call came after it.
    fn kind_of_reply_gap(&self) -> rusqlite::Result<State> {
        let restored_ms: Option<i64> = self.value("SELECT restored_at_ms FROM profile", [])?.flatten();
        let is_recent = restored_ms.is_some_and(|at_ms| self.time_since(at_ms) < Draft::DEFAULT_LIFETIME);
        let sql = "SELECT min(written_at_ms) FROM message WHERE contact = ? AND label IS NOT NULL";
        let first_call_ms: Option<i64> = self.value(sql, [hex::encode(party::DISPATCH.0)])?.flatten();
        Ok(if is_recent && first_call_ms < restored_ms { State::Elsewhere } else { State::Pending })
    }

    /// A restored app may get a reply to a call that it has forgotten.
    fn put_reply_line(&self, pos: u64, state: State, revisions: &mut Revisions) -> rusqlite::Result<i64> {
        self.put_dispatch()?;
        self.put(&party::DISPATCH, Line::Theirs { pos }, state, revisions.take())
    }

    fn put_own_call(
        &self,
        draft: &CallDraft,
        need: Option<Need>,
        age: Duration,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<i64> {
        self.put_dispatch()?;
        let id = self.put(&party::DISPATCH, Line::Ours(draft.id), State::Waiting, revisions.take())?;
        self.fill(id, &draft.words, None)?;
        self.run("UPDATE message SET written_at_ms = written_at_ms - ? WHERE id = ?", (ms_of(age), id))?;
        let earlier =
            draft.follows.map(|label| self.message_labelled(Label(label.0.cast_signed()))).transpose()?;
        let first = earlier.flatten().map(|it| it.call.and_then(|call| call.follows).unwrap_or(it.id));
        self.edit_call(id, |call| {
            (call.is_follow_up, call.follows) = (draft.follows.is_some(), first);
            call.name = Some(draft.name.clone()).filter(|name| !name.is_empty());
            (call.position, call.need) = (self.place(draft.position), need.map(Into::into));
        })?;
        Ok(id)
    }

    fn advance_call(
        &self,
        label: MessageId,
        state: CallState,
        desk: Option<ResidentKey>,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let Some(message) = self.message_labelled(Label(label.0.cast_signed()))? else { return Ok(()) };
        // A dispatcher's own app is their call's last resort, and reaches nobody.
        let is_only_here = state == CallState::Shown && desk.is_some() && desk == self.profile_key()?;
        let (state, desk) = if is_only_here { (CallState::NobodyYet, None) } else { (state, desk) };
        let (stage, state) = match state {
            CallState::Saved => (Stage::Saved, State::Saved),
            CallState::NobodyYet => (Stage::NobodyYet, State::Saved),
            CallState::Expired => (Stage::Expired, State::Expired),
            CallState::Shown => (Stage::Shown, State::Delivered),
            CallState::Taken => (Stage::Taken, State::Delivered),
            CallState::Closed => (Stage::Closed, State::Delivered),
        };
        let by = Vec::from_iter(desk.and_then(|desk| self.dispatcher(&desk)));
        self.edit_call(message.id, |call| (call.stage, call.by) = (stage, by))?;
        self.advance(label, state, None, revisions)
    }

    fn put_shown_call(&self, shown: &ShownCall, revisions: &mut Revisions) -> rusqlite::Result<()> {
        // A device that took the identity back from another may be shown a call again.
        if self.line_of(shown.call)?.is_some() {
            return Ok(());
        }
        let caller = party::caller(shown.caller);
        self.put_party(&caller, shown.gateway, shown.is_walk_up)?;
        shown.name.iter().try_for_each(|name| self.name_caller(&caller, name))?;
        let id = self.put(&caller, Line::Notice, State::Received, revisions.take())?;
        self.fill(id, &shown.words, Some(shown.age))?;
        let sql = "UPDATE message SET call_id = ?, written_at_ms = at_ms - ? WHERE id = ?";
        self.run(sql, (shown.call.0.cast_signed(), ms_of(shown.age), id))?;
        self.put_by_date(&caller, id)?;
        let (gateway, gateway_position) = self.whereabouts(shown.gateway);
        let call = Call {
            stage: Stage::Shown,
            need: shown.need.map(Into::into),
            rank: Rank::of(shown.need.map(Into::into)),
            has_waited: shown.has_waited,
            may_be_older: shown.may_be_older,
            is_follow_up: shown.follows.is_some(),
            sender: shown.sender.map(|key| hex::encode(key.0)),
            name: shown.name.as_deref().map(one_line),
            position: self.place(shown.position),
            gateway,
            gateway_position,
            may_be_elsewhere: shown.may_be_elsewhere,
            ..Call::default()
        };
        self.edit_call(id, |blank| *blank = call)?;
        self.carry_positions(&caller)
    }

    /// A signed call is among its caller's lines, and is also listed with the mail from their card.
    pub(super) fn add_signed_calls(
        &self,
        key: &ResidentKey,
        lines: &mut Vec<Message>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> rusqlite::Result<()> {
        let clause =
            "id IN (SELECT id FROM message INDEXED BY message_by_sender WHERE call ->> 'sender' = ?)";
        let calls = self.messages_where(clause, [hex::encode(key.0)])?;
        lines.extend(calls.into_iter().filter(|call| is_wanted(&call.place)));
        lines.sort_by(|a, b| a.place.cmp(&b.place));
        Ok(())
    }

    /// Words may come in any order, so each new one goes above the first that was written after it.
    fn put_by_date(&self, contact: &ResidentKey, id: i64) -> rusqlite::Result<()> {
        let sql = format!(
            "SELECT id FROM message WHERE contact = ?1 AND call IS NOT NULL AND at_ms - clock_ahead_ms <= ?3
            AND written_at_ms - clock_ahead_ms > (SELECT written_at_ms + ?4 FROM message WHERE id = ?2) ORDER BY {PLACE} LIMIT 1"
        );
        let later = self.value(&sql, (hex::encode(contact.0), id, self.now_ms.get(), ROUNDING_MS))?;
        later.map_or(Ok(()), |later| self.put_above(contact, id, later))
    }

    /// A mark is no change of the message's revision, or a script that pages someone for each would page twice.
    pub(super) fn put_mark(
        &self,
        id: i64,
        mark: Mark,
        by: &[ResidentKey],
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let me = self.profile_key()?;
        let (stage, is_mine) = (Stage::from(mark), by.iter().any(|&key| Some(key) == me));
        let by = by.iter().filter_map(|key| self.dispatcher(key)).collect();
        let revision = revisions.take();
        self.edit_call(id, |call| {
            *call = Call {
                stage,
                by,
                is_mine,
                is_unconfirmed: false,
                closed_by_former: None,
                is_with_holder: false,
                marked_revision: revision,
                ..call.clone()
            }
        })?;
        let holder = if mark == Mark::Taken { 1 + u8::from(is_mine) } else { 0 };
        let sql =
            "UPDATE message SET is_open = NOT ?2, holder = ?3, is_unread = is_unread AND NOT ?2 AND ?3 = 0,
            handled_at_ms = iif(?2, coalesce(handled_at_ms, ?4), NULL) WHERE id = ?1";
        self.run(sql, (id, mark == Mark::Closed, holder, self.now_ms.get()))
    }

    /// It needs a person anew, so pages sound the alarm and scripts are told of it again.
    fn raise_again(&self, id: i64, revisions: &mut Revisions) -> rusqlite::Result<()> {
        self.run(
            "UPDATE message SET is_unread = 1, holder = 0, revision = ? WHERE id = ?",
            (revisions.take(), id),
        )
    }

    fn leave_with_holder(&self, id: i64) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET holder = 1, call = json_set(call, '$.is_with_holder', json('true'))
            WHERE id = ? AND is_open AND holder = 0";
        self.run(sql, [id])
    }

    /// Later words are new once whoever has the call has left them untouched for this long.
    pub fn take_back_from_holders(&self, after: Duration) -> rusqlite::Result<()> {
        let sql = "SELECT id FROM message INDEXED BY message_open
            WHERE is_open AND holder = 1 AND call ->> 'is_with_holder' AND abs(? - at_ms) > ?";
        for id in self.rows(sql, (self.now_ms.get(), after.as_millis() as i64), |row| row.get(0))? {
            self.revise(|revisions| {
                self.edit_call(id, |call| call.is_with_holder = false)?;
                self.raise_again(id, revisions)
            })?;
        }
        Ok(())
    }

    /// A reply travels as an emergency, but asks for no help.
    pub(super) fn fill_reply(
        &self,
        id: i64,
        words: &Body,
        age: Option<Duration>,
        author: Option<ResidentKey>,
    ) -> rusqlite::Result<()> {
        self.fill(id, words, age)?;
        let sql = "UPDATE message SET is_emergency = 0, is_open = 0, author = ? WHERE id = ?";
        self.run(sql, (author.and_then(|key| self.dispatcher(&key)), id))
    }

    fn edit_call(&self, id: i64, edit: impl FnOnce(&mut Call)) -> rusqlite::Result<()> {
        let mut call = self.message(id)?.and_then(|message| message.call).unwrap_or_default();
        edit(&mut call);
        self.run("UPDATE message SET call = ? WHERE id = ?", (Spelt(call), id))
    }

    fn put_party(&self, key: &ResidentKey, gateway: NodeId, is_walk_up: bool) -> rusqlite::Result<()> {
        let sql = "INSERT INTO contact (key, home, name, trust, activity, is_walk_up) VALUES (?1, ?2, '', 'accepted', 0, ?3)
            ON CONFLICT DO UPDATE SET home = ?2";
        self.run(sql, (hex::encode(key.0), gateway.0, is_walk_up))
    }

    fn name_caller(&self, key: &ResidentKey, name: &str) -> rusqlite::Result<()> {
        let sql = "UPDATE contact SET given_name = coalesce(nullif(?, ''), given_name) WHERE key = ?";
        self.run(sql, (one_line(name), hex::encode(key.0)))
    }

    /// The call's message, and its conversation.
    pub(super) fn line_of(&self, call: CallId) -> rusqlite::Result<Option<(i64, ResidentKey)>> {
        let sql = "SELECT id, unhex(contact) FROM message WHERE call_id = ?";
        Ok(self.rows(sql, [call.0.cast_signed()], |row| Ok((row.get(0)?, ResidentKey(row.get(1)?))))?.pop())
    }

    pub(super) fn profile_key(&self) -> rusqlite::Result<Option<ResidentKey>> {
        Ok(self.profile()?.identity.map(|identity| identity.card().key))
    }

    pub(super) fn dispatcher(&self, key: &ResidentKey) -> Option<String> {
        let plan = self.plan.borrow().clone()?;
        let listed = plan.region.desks.iter().find(|desk| desk.key == key.0).map(|desk| desk.name.clone());
        listed.or_else(|| self.value("SELECT text FROM memo WHERE key = ?", [memo_of_former(key)]).ok()?)
    }

    /// A call says only which desk shows it, so one with several dispatchers goes by its gateway.
    fn desk_of(&self, key: &ResidentKey) -> Option<String> {
        let plan = self.plan.borrow().clone()?;
        let desk = plan.region.desks.iter().find(|desk| desk.key == key.0)?;
        match plan.region.desks.iter().any(|other| other.home == desk.home && other.key != desk.key) {
            true => Some(self.gateway(desk.home)?.0),
            false => Some(desk.name.clone()),
        }
    }

    fn place(&self, spot: Option<Spot>) -> Option<Place> {
        Some(places::of_spot(&self.plan.borrow().as_ref()?.region, spot?))
    }

    /// The plan doesn't have another county's gateways, so such a one goes by its county.
    fn whereabouts(&self, node: NodeId) -> (Option<String>, Option<Place>) {
        let county = |code| Some(self.plan.borrow().as_ref()?.region.county(code)?.name.clone());
        node.county().map_or_else(|| self.gateway(node).unzip(), |code| (county(code), None))
    }

    pub(super) fn gateway(&self, node: NodeId) -> Option<(String, Place)> {
        places::of_node(&self.plan.borrow().as_ref()?.region, node)
    }
}

impl From<Mark> for Stage {
    fn from(mark: Mark) -> Self {
        match mark {
            Mark::New => Self::Shown,
            Mark::Taken => Self::Taken,
            Mark::Closed => Self::Closed,
        }
    }
}

/// The memo with the name of a dispatcher who has left. Its number is the format's version.
fn memo_of_former(desk: &ResidentKey) -> String {
    format!("former dispatcher.1 {}", hex::encode(&desk.0[..4]))
}

/// A caller chose it, and it stands in a row and a title.
fn one_line(name: &str) -> String {
    name.replace(char::is_control, " ").trim().to_owned()
}

pub(super) fn ms_of(age: Duration) -> i64 {
    i64::try_from(age.as_millis()).unwrap_or(i64::MAX).min(1000 * i64::from(u32::MAX))
}
