//! Writes what the client says of calls into the history.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CallDraft, CallEvent, CallId, CallState, Event, MessageId, ShownCall, Spot};
use harbor_region::NodeId;

use super::events::Place as Line;
use super::{Revisions, Spelt, Store};
use crate::api::{Call, Label, Mark, Place, Stage, State};
use crate::{party, places};

impl Store {
    pub(super) fn record_call(&self, event: &CallEvent, revisions: &mut Revisions) -> rusqlite::Result<()> {
        match event {
            CallEvent::Queued { draft, .. } => self.put_own_call(draft, revisions),
            CallEvent::Sealed { .. } => Ok(()),
            &CallEvent::Progress { id, state, desk } => self.advance_call(id, state, desk, revisions),
            &CallEvent::Demoted { id } => self.record(&Event::Demoted { id }, revisions),
            CallEvent::Reply { desk, words, age, .. } => {
                let id = self.put(&party::DISPATCH, Line::Notice, State::Received, revisions.take())?;
                self.fill_reply(id, words, Some(*age), *desk)
            }

            CallEvent::Shown(shown) => self.put_shown_call(shown, revisions),
            CallEvent::Named { caller, name } => {
                revisions.take();
                self.name_caller(&party::caller(*caller), name)
            }
            CallEvent::PassedOn { call } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| call.may_be_elsewhere = true)
            }
            CallEvent::Elsewhere { call, desk } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                revisions.take();
                self.edit_call(id, |call| {
                    (call.may_be_elsewhere, call.elsewhere) = (true, self.dispatcher(desk))
                })
            }
            CallEvent::Marked { call, mark, by } => {
                let Some((id, _)) = self.line_of(*call)? else { return Ok(()) };
                let mark = match mark {
                    harbor_client::Mark::New => Mark::New,
                    harbor_client::Mark::Taken => Mark::Taken,
                    harbor_client::Mark::Closed => Mark::Closed,
                };
                self.put_mark(id, mark, by, revisions)
            }
            CallEvent::Replied { call, by, words, label } => {
                let Some((_, caller)) = self.line_of(*call)? else { return Ok(()) };
                let (line, state) =
                    label.map_or((Line::Notice, State::Colleagues), |id| (Line::Ours(id), State::Waiting));
                let id = self.put(&caller, line, state, revisions.take())?;
                self.fill_reply(id, words, None, label.is_none().then_some(*by))
            }
            CallEvent::ReplySaved { label } => self.advance(*label, State::Saved, None, revisions),
            CallEvent::ReplyExpired { label } => self.advance(*label, State::Expired, None, revisions),
            CallEvent::ReplyDelivered { label } => self.advance(*label, State::Delivered, None, revisions),
        }
    }

    fn put_own_call(&self, draft: &CallDraft, revisions: &mut Revisions) -> rusqlite::Result<()> {
        self.put_party(&party::DISPATCH, NodeId(0), false)?;
        self.name_caller(&party::DISPATCH, party::DISPATCH_NAME)?;
        let id = self.put(&party::DISPATCH, Line::Ours(draft.id), State::Waiting, revisions.take())?;
        self.fill(id, &draft.words, None)?;
        self.edit_call(id, |call| {
            call.is_follow_up = draft.follows.is_some();
            call.name = Some(draft.name.clone()).filter(|name| !name.is_empty());
            call.position = self.place(draft.position);
        })
    }

    fn advance_call(
        &self,
        label: MessageId,
        state: CallState,
        desk: Option<ResidentKey>,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let Some(message) = self.message_labelled(Label(label.0.cast_signed()))? else { return Ok(()) };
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
        self.run("UPDATE message SET call_id = ? WHERE id = ?", (shown.call.0.cast_signed(), id))?;
        let (gateway, gateway_position) = self.gateway(shown.gateway).unzip();
        let call = Call {
            stage: Stage::Shown,
            is_follow_up: shown.follows.is_some(),
            name: shown.name.as_deref().map(one_line),
            position: self.place(shown.position),
            gateway,
            gateway_position,
            may_be_elsewhere: shown.may_be_elsewhere,
            ..Call::default()
        };
        self.edit_call(id, |blank| *blank = call)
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
        self.edit_call(id, |call| (call.stage, call.by, call.is_mine) = (stage, by, is_mine))?;
        let holder = if mark == Mark::Taken { 1 + u8::from(is_mine) } else { 0 };
        let sql =
            "UPDATE message SET is_open = NOT ?2, holder = ?3, is_unread = is_unread AND NOT ?2 AND ?3 = 0,
            handled_at_ms = iif(?2, coalesce(handled_at_ms, ?4), NULL) WHERE id = ?1";
        revisions.take();
        self.run(sql, (id, mark == Mark::Closed, holder, self.now_ms.get()))
    }

    /// A reply travels as an emergency, but asks for no help.
    fn fill_reply(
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
    fn line_of(&self, call: CallId) -> rusqlite::Result<Option<(i64, ResidentKey)>> {
        let sql = "SELECT id, unhex(contact) FROM message WHERE call_id = ?";
        Ok(self.rows(sql, [call.0.cast_signed()], |row| Ok((row.get(0)?, ResidentKey(row.get(1)?))))?.pop())
    }

    fn profile_key(&self) -> rusqlite::Result<Option<ResidentKey>> {
        Ok(self.profile()?.identity.map(|identity| identity.card().key))
    }

    fn dispatcher(&self, key: &ResidentKey) -> Option<String> {
        self.plan
            .borrow()
            .as_ref()?
            .region
            .desks
            .iter()
            .find(|desk| desk.key == key.0)
            .map(|desk| desk.name.clone())
    }

    fn place(&self, spot: Option<Spot>) -> Option<Place> {
        Some(places::of_spot(&self.plan.borrow().as_ref()?.region, spot?))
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

/// A caller chose it, and it stands in a row and a title.
fn one_line(name: &str) -> String {
    name.replace(char::is_control, " ").trim().to_owned()
}
