//! Both ends of a call: making one, and at a desk marking and answering it.

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CallDraft, Draft, MessageId};
use harbor_region::NodeId;

use super::Engine;
use super::sending::pack;
use crate::api::{
    Cause, Content, Conversation, Degrees, Label, Mark, Message, Plot, Problem, Section, Stage, State,
};
use crate::places;
use crate::store::Known;

impl Engine {
    /// Gives the client and the store the plan. Call it whenever the plan or the client is new.
    pub(super) fn adopt_plan(&mut self) -> Result<(), Problem> {
        let Some(plan) = self.region.as_ref().map(|region| region.plan.clone()) else { return Ok(()) };
        self.store.use_plan(plan.clone());
        let Some(client) = &mut self.client else { return Ok(()) };
        client.set_plan(self.now, plan)?;
        if self.is_desk() {
            self.store.reopen_merely_read(Draft::DEFAULT_LIFETIME)?;
        }
        self.send_name_ahead()
    }

    pub(super) fn is_desk(&self) -> bool {
        self.viewer().is_ok_and(|(me, region)| region.desk(&me.key).is_some())
    }

    pub(super) fn share_name(&mut self, is_shared: bool) -> Result<(), Problem> {
        if self.shares_name != Some(is_shared) {
            self.store.set_shares_name(is_shared)?;
            self.shares_name = Some(is_shared);
        }
        self.send_name_ahead()
    }

    pub(super) fn send_name_ahead(&mut self) -> Result<(), Problem> {
        let name = self.name_for_desks();
        Ok(self.client.iter_mut().try_for_each(|client| client.set_caller_name(self.now, &name))?)
    }

    fn name_for_desks(&self) -> String {
        if self.shares_name == Some(true) { self.name.clone() } else { String::new() }
    }

    /// A position that the plan can't place is left out, as nothing may stop a call.
    pub(super) fn call(
        &mut self,
        label: Label,
        words: &str,
        with_name: bool,
        position: Option<Degrees>,
    ) -> Result<Option<Message>, Problem> {
        if self.store.message_labelled(label)?.is_none() {
            let words = pack(&Content::Emergency(words.into()), false)?;
            self.viewer()?;
            self.share_name(with_name)?;
            self.place_call(label, words, position, None)?;
        }
        Ok(self.store.message_labelled(label)?)
    }

    /// They follow the latest call, unless that is over.
    pub(super) fn add_to_call(&mut self, label: Label, content: &Content) -> Result<(), Problem> {
        let words = short_words(content, false)?;
        let is_over = |call: &Message| {
            call.call.as_ref().is_some_and(|it| matches!(it.stage, Stage::Closed | Stage::Expired))
        };
        let latest = self.store.own_calls()?.into_iter().next().filter(|call| !is_over(call));
        let follows = latest.map(|call| self.store.label_of(call.id)).transpose()?.flatten();
        self.place_call(label, words, None, follows)
    }

    fn place_call(
        &mut self,
        label: Label,
        words: Body,
        position: Option<Degrees>,
        follows: Option<Label>,
    ) -> Result<(), Problem> {
        self.take_back_identity()?;
        let (now, name, (client, region)) = (self.now, self.name_for_desks(), self.resident()?);
        let position = position.and_then(|degrees| places::spot(&region.plan.region, degrees));
        client.call(
            now,
            CallDraft { id: label.into(), words, name, position, follows: follows.map(MessageId::from) },
        )?;
        Ok(client.drive(now)?)
    }

    pub(super) fn reply(&mut self, caller: &Known, label: Label, content: &Content) -> Result<(), Problem> {
        let words = short_words(content, caller.is_walk_up)?;
        let call = self.store.latest_call_from(&caller.card.key)?.ok_or(harbor_client::Error::UnknownCall)?;
        self.take_back_identity()?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.reply(now, call, label.into(), words)?;
        Ok(client.drive(now)?)
    }

    pub(super) fn attend(&mut self) -> Result<(), Problem> {
        let (now, (client, _)) = (self.now, self.resident()?);
        client.attend()?;
        Ok(client.drive(now)?)
    }

    pub(super) fn queue(&self, section: Section, skip: u32) -> Result<Vec<Conversation>, Problem> {
        self.store.queue(section, skip)?.into_iter().map(|known| self.describe(known)).collect()
    }

    pub(super) fn mark_calls(
        &mut self,
        messages: &[i64],
        mark: Mark,
        take_over: bool,
    ) -> Result<(), Problem> {
        let (me, mut changes) = (self.viewer()?.0.key, Vec::new());
        for &id in messages {
            let message = self.store.message(id)?.filter(|message| message.state == State::Received);
            let call = message.and_then(|message| message.call).ok_or(harbor_client::Error::UnknownCall)?;
            let is_held = !call.by.is_empty() && !call.is_mine;
            let is_no_change =
                call.stage == mark.into() && (mark != Mark::Taken || call.is_mine && call.by.len() <= 1);
            if is_held && !is_no_change && !take_over {
                return Err(Problem::new(Cause::CallHeld, "another dispatcher has this call now"));
            }
            changes.extend((!is_no_change).then_some(id));
        }
        changes.into_iter().try_for_each(|id| self.mark_call(id, mark, me))
    }

    /// A dispatcher who has been revoked can still clear their own queue.
    fn mark_call(&mut self, id: i64, mark: Mark, me: ResidentKey) -> Result<(), Problem> {
        let is_dispatcher = self.resident()?.0.is_dispatcher();
        let Some(call) = self.store.call_id(id)?.filter(|_| is_dispatcher) else {
            return Ok(self.store.mark_alone(id, mark, me)?);
        };
        let mark = match mark {
            Mark::New => harbor_client::Mark::New,
            Mark::Taken => harbor_client::Mark::Taken,
            Mark::Closed => harbor_client::Mark::Closed,
        };
        let (now, (client, _)) = (self.now, self.resident()?);
        Ok(client.mark(now, call, mark)?)
    }

    pub(super) fn plot(&self) -> Result<Plot, Problem> {
        let (_, region) = self.viewer()?;
        let map = &region.plan.region;
        let at_node = |node| map.nodes.get(NodeId(node).index()).map(|node| [node.x_km, node.y_km]);
        let gateways = region.homes().filter_map(|node| places::of_node(map, node)).collect();
        Ok(Plot { gateways, callers: self.store.pins(at_node)? })
    }
}

/// All that passes between a caller and a desk travels as an emergency.
fn short_words(content: &Content, shuns_model: bool) -> Result<Body, Problem> {
    match content {
        Content::Text(text) | Content::Emergency(text) => {
            pack(&Content::Emergency(text.clone()), shuns_model)
        }
        Content::File { .. } => Err(Problem::invalid("a call and its replies can’t carry a file")),
    }
}

impl From<Label> for MessageId {
    fn from(label: Label) -> Self {
        Self(label.0.cast_unsigned())
    }
}
