//! Both ends of a call: making one, and at a desk marking and answering it.

mod crews;
mod log;
mod triage;

use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CallDraft, CallId, Draft, MessageId, Press, ShownCall};
use harbor_region::NodeId;

use super::Engine;
use super::sending::pack;
use crate::api::{
    Call, CallDetails, Cause, Content, Conversation, Degrees, Label, Mark, Message, Only, Plot, Problem,
    Section, Stage, State,
};
use crate::store::Known;
use crate::{party, places};

/// A little more than the minute that a dispatcher has to touch their page.
const HOLDERS_TIME: Duration = Duration::from_secs(75);
/// As long as a caller listens for a dispatcher's word.
const CALLERS_MEMORY: Duration = Duration::from_secs(14 * 86_400);

/// The most that a call says of who makes it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tells {
    Nothing,
    Name,
    NameAndKey,
}

/// A call's words, packed, and what else is said of them.
pub(super) struct Words {
    pub body: Body,
    pub need: Option<crate::api::Need>,
    pub age: Duration,
}

impl From<Body> for Words {
    fn from(body: Body) -> Self {
        Self { body, need: None, age: Duration::ZERO }
    }
}

impl Engine {
    /// Gives the client and the store the plan. Call it whenever the plan or the client is new.
    pub(super) fn adopt_plan(&mut self) -> Result<(), Problem> {
        let Some(plan) = self.region.as_ref().map(|region| region.plan.clone()) else { return Ok(()) };
        self.store.use_plan(plan.clone());
        let Some(client) = &mut self.client else { return Ok(()) };
        client.set_plan(self.now, plan)?;
        if self.is_desk() {
            self.store
                .calls_within(CALLERS_MEMORY)?
                .into_iter()
                .try_for_each(|(id, call)| self.retell(id, call))?;
            let (now, replies) = (self.now, self.store.earlier_replies(CALLERS_MEMORY)?);
            self.resident()?.0.place_earlier_replies(now, replies)?;
            self.store.reopen_merely_read(Draft::DEFAULT_LIFETIME)?;
            // The clock may have been set while the app was closed.
            self.store.note_clock_gone_back(Duration::ZERO)?;
        }
        self.forget_erased_calls()?;
        self.send_name_ahead()
    }

    /// The client has each call's words too.
    pub(super) fn forget_erased_calls(&mut self) -> Result<(), Problem> {
        let labels = self.store.labels_of_calls()?;
        Ok(self.client.iter_mut().try_for_each(|client| client.keep_only_calls(&labels))?)
    }

    pub(super) fn is_desk(&self) -> bool {
        self.viewer().is_ok_and(|(me, region)| region.desk(&me.key).is_some())
    }

    pub(super) fn share_name(&mut self, is_shared: bool) -> Result<(), Problem> {
        if self.shares_name != Some(is_shared) {
            self.outdate_backup()?;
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
        CallDetails { need, age_s, .. }: CallDetails,
    ) -> Result<Option<Message>, Problem> {
        if self.store.message_labelled(label)?.is_none() {
            let body = pack(&Content::Emergency(words.into()), false)?;
            let words = Words { body, need, age: Duration::from_secs(age_s.into()).min(CALLERS_MEMORY) };
            self.viewer()?;
            self.share_name(with_name)?;
            self.call_as(label, words, with_name, position)?;
        }
        Ok(self.store.message_labelled(label)?)
    }

    /// It is a call, unless the plan was signed before there were calls. As any text does, it tells its readers whose card
    /// it is from, but not if the resident keeps their name from the desks.
    pub(super) fn text_desks(&mut self, label: Label, words: &str) -> Result<Vec<Message>, Problem> {
        let (me, region) = self.viewer()?;
        if region.plan.call_key().is_some() {
            if self.store.message_labelled(label)?.is_none() {
                let words = pack(&Content::Emergency(words.into()), false)?;
                let with_name = self.shares_name != Some(false);
                self.share_name(with_name)?;
                let tells = if with_name { Tells::NameAndKey } else { Tells::Nothing };
                self.place_call(label, words.into(), tells, None, self.open_call_of_kind(with_name)?)?;
            }
            return Ok(Vec::from_iter(self.store.message_labelled(label)?));
        }
        let (desks, mut messages) =
            (region.desks_for(me, self.network.gateway().unwrap_or(me.home)), Vec::new());
        for (desk, rank) in desks.into_iter().filter(|desk| desk.is_default).zip(0..) {
            messages.extend(self.send(
                &desk.key,
                Label(label.0 ^ rank),
                &Content::Emergency(words.into()),
            )?);
        }
        Ok(messages)
    }

    /// It leaves the resident's choice about their name as it is, and gives the name only if that allows.
    pub(super) fn call_as(
        &mut self,
        label: Label,
        words: Words,
        with_name: bool,
        position: Option<Degrees>,
    ) -> Result<(), Problem> {
        let with_name = with_name && self.shares_name == Some(true);
        let tells = if with_name { Tells::Name } else { Tells::Nothing };
        self.place_call(label, words, tells, position, self.open_call_of_kind(with_name)?)
    }

    /// Words that followed a call of the other kind would put a name to one that has none.
    fn open_call_of_kind(&self, with_name: bool) -> Result<Option<(Label, Call)>, Problem> {
        Ok(self.open_call()?.filter(|(_, first)| !first.is_follow_up && first.name.is_some() == with_name))
    }

    /// They follow the latest call, unless that is over.
    pub(super) fn add_to_call(&mut self, label: Label, content: &Content) -> Result<(), Problem> {
        let words = short_words(content, false)?.into();
        self.place_call(label, words, Tells::Name, None, self.open_call()?)
    }

    /// The label of the call that more words would follow, and that call.
    pub(super) fn open_call(&self) -> Result<Option<(Label, Call)>, Problem> {
        let calls = self.store.own_calls()?;
        let Some(first) = calls.first() else { return Ok(None) };
        if calls.len() >= harbor_client::MOST_WORDS || !self.store.has_open_call()? {
            return Ok(None);
        }
        Ok(self.store.label_of(first.id)?.zip(first.call.clone()))
    }

    pub(super) fn place_call(
        &mut self,
        label: Label,
        Words { body: words, need, age }: Words,
        tells: Tells,
        position: Option<Degrees>,
        follows: Option<(Label, Call)>,
    ) -> Result<(), Problem> {
        self.take_back_identity()?;
        let is_nameless =
            tells == Tells::Nothing || follows.as_ref().is_some_and(|(_, first)| first.name.is_none());
        let name = if is_nameless { String::new() } else { self.name_for_desks() };
        let (now, follows, (client, region)) = (self.now, follows.map(|(first, _)| first), self.resident()?);
        let position = position.and_then(|degrees| places::spot(&region.plan.region, degrees));
        let draft =
            CallDraft { id: label.into(), words, name, position, follows: follows.map(MessageId::from) };
        client.press(
            now,
            draft,
            Press { need: need.map(Into::into), age, is_signed: tells == Tells::NameAndKey },
        )?;
        Ok(client.drive(now)?)
    }

    pub(super) fn reply(&mut self, caller: &Known, label: Label, content: &Content) -> Result<(), Problem> {
        let words = short_words(content, caller.is_walk_up)?;
        let call = self.store.latest_call_from(&caller.card.key)?.ok_or(harbor_client::Error::UnknownCall)?;
        self.take_back_identity()?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.reply(now, call, label.into(), words)?;
        self.attend()
    }

    pub(super) fn attend(&mut self) -> Result<(), Problem> {
        self.attended_revision = self.store.revision()?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.attend(now);
        self.take_opened_words()
    }

    /// Whoever has a caller takes their later words by opening them. A page reads whatever comes into its sight, so
    /// somebody must also have touched it since they came.
    pub(super) fn take_opened_words(&mut self) -> Result<(), Problem> {
        let (now, opened) = (self.now, self.store.later_words_opened(self.attended_revision)?);
        let Some(client) = &mut self.client else { return Ok(()) };
        opened.into_iter().try_for_each(|call| client.take_if_unmarked(now, call))?;
        Ok(client.drive(now)?)
    }

    /// The queue is in order of the wall clock, so later calls would pass those in it if it didn't allow for a step back.
    pub(super) fn follow_clock(&self, stepped_back: Duration) {
        if stepped_back >= Duration::from_secs(1) && self.is_desk() {
            // If the store fails, the next start makes up for it.
            let _ = self.store.note_clock_gone_back(stepped_back);
        }
    }

    pub(super) fn review_later_words(&self) -> Result<(), Problem> {
        if self.status.attention.taken_callers > 0 {
            self.store.take_back_from_holders(HOLDERS_TIME)?;
        }
        Ok(())
    }

    pub(super) fn queue(
        &self,
        section: Section,
        only: Option<Only>,
        skip: u32,
    ) -> Result<Vec<Conversation>, Problem> {
        self.store.queue(section, only, skip)?.into_iter().map(|known| self.describe(known)).collect()
    }

    /// `take_over` is the latest revision of marks that it may replace, if it may replace another's.
    pub(super) fn mark_calls(
        &mut self,
        messages: &[i64],
        mark: Mark,
        take_over: Option<i64>,
    ) -> Result<(), Problem> {
        let (me, mut changes) = (self.viewer()?.0.key, Vec::new());
        for &id in messages {
            let call = self.received_call(id)?;
            let others = call.by.len().saturating_sub(usize::from(call.is_mine || call.is_unconfirmed));
            let is_no_change =
                call.stage == mark.into() && (mark != Mark::Taken || call.is_mine && others == 0);
            let may_replace = others == 0 || take_over.is_some_and(|seen| call.marked_revision <= seen);
            // Of two who took it unawares, either may step back.
            let withdraws = !may_replace && call.is_mine && mark == Mark::New;
            if !(is_no_change || may_replace || withdraws) {
                return Err(Problem::new(Cause::CallHeld, "another dispatcher has this call now"));
            }
            changes.extend((!is_no_change).then_some((id, withdraws)));
        }
        // Its holder may have taken later words while the question stood open, and a call has one holder.
        for (id, _) in changes.clone().into_iter().filter(|_| mark == Mark::Taken && take_over.is_some()) {
            for other in self.words_marked_alike(id)? {
                changes.extend((!changes.contains(&(other, false))).then_some((other, false)));
            }
        }
        // A caller's later words were with whoever had the call, taken or not, so they go back with it.
        for (id, _) in changes.clone().into_iter().filter(|&(_, withdraws)| mark == Mark::New && !withdraws) {
            for later in self.store.untaken_beside(id)? {
                changes.extend((!changes.contains(&(later, false))).then_some((later, false)));
            }
        }
        changes.into_iter().try_for_each(|(id, withdraws)| self.mark_call(id, mark, me, withdraws))
    }

    /// Opening a call again replaces whoever closed it, but not one who has taken it since.
    pub(super) fn set_handled(&mut self, id: i64, is_handled: bool) -> Result<(), Problem> {
        let reopens = !is_handled && self.received_call(id)?.stage == Stage::Closed;
        let words = if reopens { self.words_marked_alike(id)? } else { vec![id] };
        self.mark_calls(
            &words,
            if is_handled { Mark::Closed } else { Mark::New },
            reopens.then_some(i64::MAX),
        )
    }

    /// This word, and the others of its call that are closed as it is, or taken by the same dispatchers.
    fn words_marked_alike(&mut self, id: i64) -> Result<Vec<i64>, Problem> {
        let (Some(word), call) = (self.store.call_id(id)?, self.received_call(id)?) else {
            return Ok(vec![id]);
        };
        let mut alike = Vec::new();
        for (line, other) in self.store.words_beside(id)? {
            let Call { stage, by, .. } = self.received_call(line)?;
            let is_alike =
                stage == call.stage && (stage == Stage::Closed || stage == Stage::Taken && by == call.by);
            if line == id || is_alike && self.resident()?.0.are_one_call([word, other])? {
                alike.push(line);
            }
        }
        Ok(alike)
    }

    fn received_call(&self, id: i64) -> Result<Call, Problem> {
        let message = self.store.message(id)?.filter(|message| message.state == State::Received);
        Ok(message.and_then(|message| message.call).ok_or(harbor_client::Error::UnknownCall)?)
    }

    /// A dispatcher who has been revoked can still clear their own queue.
    fn mark_call(&mut self, id: i64, mark: Mark, me: ResidentKey, withdraws: bool) -> Result<(), Problem> {
        let is_dispatcher = self.resident()?.0.is_dispatcher();
        let Some(call) = self.store.call_id(id)?.filter(|_| is_dispatcher) else {
            return Ok(self.store.mark_alone(id, mark, me)?);
        };
        self.take_back_identity()?;
        self.retell(id, call)?;
        let (now, (client, _)) = (self.now, self.resident()?);
        Ok(if withdraws { client.withdraw_mark(now, call) } else { client.mark(now, call, mark.into()) }?)
    }

    /// Only the history has the words of a call that an earlier release showed.
    fn retell(&mut self, id: i64, call: CallId) -> Result<(), Problem> {
        if !self.resident()?.0.must_retell(call)? {
            return Ok(());
        }
        let Some(Message { contact, text: Some(text), call: Some(shown), written_at_ms, .. }) =
            self.store.message(id)?
        else {
            return Ok(());
        };
        let Some(Known { card, is_walk_up, .. }) = self.store.contact(&self.find(&contact)?.key)? else {
            return Ok(());
        };
        // Words that no honest app could have sent must not stop a start or a mark.
        let Ok(words) = pack(&Content::Emergency(text), false) else { return Ok(()) };
        let shown = ShownCall {
            call,
            follows: None,
            sender: None,
            caller: party::number_of(&card.key),
            name: shown.name,
            position: shown.position.map(places::spot_of),
            gateway: card.home,
            words,
            need: None,
            has_waited: false,
            may_be_older: false,
            age: self.store.time_since(written_at_ms),
            is_walk_up,
            may_be_elsewhere: shown.may_be_elsewhere,
        };
        let (now, (client, _)) = (self.now, self.resident()?);
        Ok(client.retell(now, shown)?)
    }

    pub(super) fn plot(&self) -> Result<Plot, Problem> {
        let (_, region) = self.viewer()?;
        let map = &region.plan.region;
        let at_node = |node| map.nodes.get(NodeId(node).index()).map(|node| [node.x_km, node.y_km]);
        let gateways = region.homes().filter_map(|node| places::of_node(map, node)).collect();
        let origin = map.origin.map(|it| Degrees { latitude: it.latitude, longitude: it.longitude });
        Ok(Plot { gateways, callers: self.store.pins(at_node)?, origin })
    }
}

/// All that passes between a caller and a desk travels as an emergency.
fn short_words(content: &Content, shuns_model: bool) -> Result<Body, Problem> {
    match content {
        Content::Text(text) | Content::Emergency(text) => {
            pack(&Content::Emergency(text.clone()), shuns_model)
        }
        Content::File { .. } => Err(Problem::invalid("a call and its replies can’t carry a file")),
        Content::Item { .. } => Err(Problem::invalid("a call and its replies can carry only words")),
    }
}

impl From<Label> for MessageId {
    fn from(label: Label) -> Self {
        Self(label.0.cast_unsigned())
    }
}
