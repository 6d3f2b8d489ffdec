//! Sending a message, and sending a failed one again.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_client::{Body, Card, Draft, Part};

use super::Engine;
use crate::api::{Base64, Cause, Content, Item, Label, Message, Party, Problem, State, Trust};
use crate::store::Known;
use crate::{attachment, item, party};

/// The resident may have moved since, and a reader would take an old position for the present one.
const POSITION_LIFE: Duration = Duration::from_secs(3600);

impl Engine {
    pub(super) fn send(
        &mut self,
        contact: &str,
        label: Label,
        content: &Content,
    ) -> Result<Option<Message>, Problem> {
        if self.store.message_labelled(label)?.is_none() {
            let known = self.known(contact)?;
            match party::of(&known.card.key) {
                Party::Dispatch => self.add_to_call(label, content)?,
                Party::Caller => self.reply(&known, label, content)?,
                Party::Group => self.post(&known, label, content, None)?,
                Party::Outside => self.send_postcard(&known, label, content)?,
                _ if let Content::Item { item: item @ Item::CheckIn { .. }, words } = content => {
                    self.check_in((contact, &known), label, (item, words))?
                }
                Party::Person | Party::Unidentified => {
                    let is_question = matches!(content, Content::Item { item: Item::Ask, .. });
                    let doubt = self.store.doubts(&known.card.key)?.ours.filter(|_| is_question);
                    let body = self.pack_for(&known, content)?;
                    let body = doubt.iter().map(Part::tagged).fold(body, Body::with_if_it_fits);
                    self.write(contact, &known, label, body)?
                }
            }
            let now = self.now;
            self.resident()?.0.drive(now)?;
        }
        Ok(self.store.message_labelled(label)?)
    }

    pub(super) fn pack_for(&self, to: &Known, content: &Content) -> Result<Body, Problem> {
        let is_urgent = matches!(content, Content::Emergency(_)) || self.is_desk();
        pack(content, is_urgent && to.is_walk_up)
    }

    pub(super) fn write(
        &mut self,
        contact: &str,
        known: &Known,
        label: Label,
        body: Body,
    ) -> Result<(), Problem> {
        let (to, now) = (known.card, self.now);
        self.ensure_room(body.class())?;
        if self.store.contact(&to.key)?.is_some_and(|known| known.trust == Trust::Blocked) {
            // Whoever calls a desk for help needs to hear its answer.
            if body.class() != Class::Emergency || self.viewer()?.1.desk(&to.key).is_none() {
                return Err(Problem::invalid("this contact is blocked"));
            }
            self.unblock(contact)?;
        }
        if body.class() != Class::Emergency {
            self.ensure_consent(known)?;
        }
        self.take_back_identity()?;
        let body = self.with_own_name(to, body)?;
        let draft = Draft { id: label.into(), to, body, lifetime: self.viewer()?.1.plan.region.lifetime() };
        let (client, _) = self.resident()?;
        client.send(now, draft)?;
        if known.is_walk_up {
            client.hear_of_walk_up(&to.key, true)?;
        }
        Ok(())
    }

    /// Any message may be the first to arrive, so each has the resident's name until one of them is confirmed.
    /// A name never keeps a message from going.
    pub(super) fn with_own_name(&mut self, to: Card, body: Body) -> Result<Body, Problem> {
        let is_to_desk = self.viewer()?.1.desk(&to.key).is_some();
        // The plan names a dispatcher.
        let is_withheld = !self.gives_name || self.is_desk() || is_to_desk && self.shares_name == Some(false);
        if is_withheld || !self.store.lacks_own_name(&to.key)? {
            return Ok(body);
        }
        Ok(body.with_if_it_fits(Part::Name(item::short_name(&self.name))))
    }

    pub(super) fn ensure_room(&self, class: Class) -> Result<(), Problem> {
        if !self.store.room().lets_out(class) {
            return Err(Problem::invalid("this device is full; free some space to send this"));
        }
        Ok(())
    }

    /// The copy's label follows from the original's, so however often this is asked there is one copy.
    pub(super) fn send_again(&mut self, id: i64) -> Result<Option<Message>, Problem> {
        let has_failed = |(message, _): &(Message, Label)| {
            !message.is_agreement
                && matches!(
                    message.state,
                    State::Refused | State::Expired | State::Withheld | State::Cancelled
                )
        };
        let (original, label) = Option::zip(self.store.message(id)?, self.store.label_of(id)?)
            .filter(has_failed)
            .ok_or_else(|| Problem::invalid("this message has not failed"))?;
        if original.is_resent {
            return Ok(self.store.message_labelled(label.of_copy())?);
        }
        let is_of_job = self.send_job_again(&original, label.of_copy())?;
        let content = match (original.file, original.text.unwrap_or_default()) {
            (Some(file), _) => Content::File { name: file.name, bytes: self.file(id)? },
            (None, words) if let Some(item) = original.item => {
                Content::Item { item: self.item_again(item, original.written_at_ms)?, words }
            }
            (None, text) if original.is_emergency => Content::Emergency(text),
            (None, text) => Content::Text(text),
        };
        let copy = match (original.call.clone(), &content) {
            _ if is_of_job => self.store.message_labelled(label.of_copy())?,
            (Some(call), Content::Emergency(_))
                if party::of(&self.known(&original.contact)?.card.key) == Party::Dispatch =>
            {
                let is_recent = self.store.time_since(original.written_at_ms) < POSITION_LIFE;
                let position = call.position.and_then(|place| place.degrees).filter(|_| is_recent);
                if self.store.message_labelled(label.of_copy())?.is_none() {
                    let words = super::calls::Words { need: call.need, ..pack(&content, false)?.into() };
                    self.call_as(label.of_copy(), words, call.name.is_some(), position)?;
                }
                self.store.message_labelled(label.of_copy())?
            }
            _ if original.group.is_some() => {
                self.post_again(id, &self.known(&original.contact)?, &content)?
            }
            _ => self.send(&original.contact, label.of_copy(), &content)?,
        };
        if original.overdue.is_some() && original.call.is_none() && original.group.is_none() {
            self.cancel(id)?;
        }
        self.store.mark_resent(id)?;
        Ok(copy)
    }

    /// A copy is dated anew, so its reader would take it for the latest word, over any that she has sent since.
    fn item_again(&self, item: Item, written_at_ms: i64) -> Result<Item, Problem> {
        let is_stale = match item {
            Item::CheckIn { .. } | Item::NeedEnded | Item::EarlierEmergency | Item::OpenPostcards { .. } => {
                true
            }
            Item::Position { .. } => self.store.time_since(written_at_ms) >= POSITION_LIFE,
            Item::Ask | Item::Card { .. } | Item::Missing { .. } => false,
            Item::Postcard { .. } | Item::PostFate { .. } | Item::PostAnswer { .. } => false,
        };
        if is_stale { Err(Problem::invalid("this may be out of date; send a new one")) } else { Ok(item) }
    }

    pub(super) fn cancel(&mut self, id: i64) -> Result<Option<Message>, Problem> {
        if self.store.message(id)?.is_some_and(|message| message.call.is_some()) {
            return Err(Problem::invalid("a call can’t be taken back; write to the desk that all is well"));
        }
        self.outdate_backup()?;
        let (copies, label) = (self.store.copies(id)?, self.store.label_of(id)?);
        let label = label.ok_or_else(|| Problem::new(Cause::NotFound, "you have sent no such message"))?;
        if let Some(Message { item: Some(Item::CheckIn { .. }), contact, .. }) = self.store.message(id)? {
            self.cancel_check_in(&contact, label)?;
        }
        let tries = self.store.message(id)?.map(|it| Self::earlier_tries(&it, label));
        let (now, (client, _)) = (self.now, self.resident()?);
        client.cancel(now, label.into())?;
        tries.into_iter().flatten().try_for_each(|label| client.cancel(now, label.into()).map(drop))?;
        copies.into_iter().try_for_each(|copy| client.cancel(now, copy.label.into()).map(drop))?;
        client.cancel_reply(now, label.into())?;
        client.drive(now)?;
        Ok(self.store.message(id)?)
    }

    pub(super) fn file(&self, message: i64) -> Result<Base64, Problem> {
        let absent = || Problem::new(Cause::NotFound, "this file is not on this device");
        self.store.file(message)?.map(Base64).ok_or_else(absent)
    }
}

/// A walk-up phone may be minutes from having the text model.
pub(super) fn pack(content: &Content, shuns_model: bool) -> Result<Body, Problem> {
    let (class, text) = match content {
        Content::File { name, bytes } => {
            return Ok(Body::pack(Class::Bulk, &attachment::wrap(name, &bytes.0)?));
        }
        Content::Item { item, words } => {
            let rest = if words.is_empty() {
                Body::wordless()
            } else {
                pack(&Content::Text(words.clone()), shuns_model)?
            };
            let body = Some(rest.with(item::to_part(item)?)).filter(Body::fits);
            return body.ok_or_else(|| Problem::invalid("these words are too long for one message"));
        }
        Content::Text(text) => (Class::Normal, text),
        Content::Emergency(text) => (Class::Emergency, text),
    };
    let (bytes, most) = (text.len(), class.largest_body_bytes());
    if !(1..=most).contains(&bytes) {
        return Err(Problem::invalid(format_args!("this text has {bytes} bytes, and may have 1 to {most}")));
    }
    let pack = if shuns_model { Body::without_model } else { Body::pack };
    Ok(pack(class, text.as_bytes()))
}
