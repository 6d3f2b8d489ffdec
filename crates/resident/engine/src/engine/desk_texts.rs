//! An emergency text that is meant for the nearest dispatchers, whoever they are.
//!
//! It is a message to each. A memo lists them until those are settled, so that a new plan can take it from one who has been
//! removed, and give it to those who are nearest then.

use harbor_bundle::ResidentKey;
use harbor_client::{Client, Draft};

use super::Engine;
use crate::api::{Cause, Content, Label, Message, Problem, State};

/// Starts the key of a memo, which ends with the text's label. The memo has its dispatchers' keys.
const PREFIX: &str = "desk text ";

fn label_for(text: Label, desk: &str) -> Label {
    Label(text.0 ^ u64::from_str_radix(desk.get(..16).unwrap_or_default(), 16).unwrap_or(0).cast_signed())
}

fn is_unsettled(message: &Message) -> bool {
    matches!(message.state, State::Waiting | State::Saved)
}

impl Engine {
    pub(super) fn text_desks(&mut self, label: Label, words: &str) -> Result<Vec<Message>, Problem> {
        let mut desks = self.nearest_desks()?;
        for (text, theirs) in self.desk_texts()? {
            if text == label { desks = theirs } else { self.forget_if_settled(text, &theirs)? }
        }
        self.held.has_desk_text = true;
        self.send_to_desks(label, words, &desks)
    }

    /// Call it with each new plan.
    pub(super) fn review_desk_texts(&mut self) -> Result<(), Problem> {
        // Sending would take the identity back from the device that has it.
        if self.client.as_ref().is_none_or(Client::is_displaced) {
            return Ok(());
        }
        for (text, desks) in self.desk_texts()? {
            let (_, region) = self.viewer()?;
            let is_listed = |desk: &String| {
                hex::FromHex::from_hex(desk).is_ok_and(|key| region.desk(&ResidentKey(key)).is_some())
            };
            let (mut kept, removed): (Vec<_>, Vec<_>) = desks.iter().cloned().partition(is_listed);
            // One may have got it in the moments before a slow plan came.
            let is_astray = |(label, it): &(Label, Message)| {
                (is_unsettled(it) || self.held.early_receipts.contains(label))
                    && self.store.time_since(it.written_at_ms) < Draft::DEFAULT_LIFETIME
            };
            let astray = Vec::from_iter(self.messages_to(text, &removed)?.into_iter().filter(is_astray));
            let nearest = self.nearest_desks()?;
            // With nobody left to give it to, it stays as it is.
            if let Some(words) =
                astray.iter().find_map(|(_, it)| it.text.clone()).filter(|_| !nearest.is_empty())
            {
                let added = Vec::from_iter(nearest.into_iter().filter(|desk| !kept.contains(desk)));
                kept.extend(added.iter().cloned());
                let waited = self.store.time_since(astray[0].1.written_at_ms);
                match self.send_to_desks(text, &words, &kept) {
                    Ok(_) => {
                        for label in added.iter().map(|desk| label_for(text, desk)) {
                            self.store.backdate(label, waited)?;
                            let now = self.now;
                            self.resident()?.0.backdate(now, label.into(), waited);
                        }
                        astray.iter().try_for_each(|(_, it)| self.cancel(it.id).map(drop))?
                    }
                    Err(problem) if problem.cause == Cause::Storage => return Err(problem),
                    Err(_) => {}
                }
            } else if self.held.early_receipts.is_empty() {
                self.forget_if_settled(text, &desks)?;
            }
        }
        Ok(())
    }

    /// Whether any has yet to reach a node.
    pub(super) fn has_waiting_desk_text(&self) -> Result<bool, Problem> {
        for (text, desks) in self.desk_texts()? {
            if self.messages_to(text, &desks)?.iter().any(|(_, it)| it.state == State::Waiting) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn send_to_desks(&mut self, text: Label, words: &str, desks: &[String]) -> Result<Vec<Message>, Problem> {
        let mut messages = Vec::new();
        for desk in desks {
            messages.extend(self.send(desk, label_for(text, desk), &Content::Emergency(words.into()))?);
        }
        // A full device still sends it.
        let _ = self.store.set_memo(&format!("{PREFIX}{}", text.0), &desks.join(" "));
        Ok(messages)
    }

    fn forget_if_settled(&self, text: Label, desks: &[String]) -> Result<(), Problem> {
        if !self.messages_to(text, desks)?.iter().any(|(_, it)| is_unsettled(it)) {
            let _ = self.store.set_memo(&format!("{PREFIX}{}", text.0), "");
        }
        Ok(())
    }

    fn nearest_desks(&self) -> Result<Vec<String>, Problem> {
        let (me, region) = self.viewer()?;
        let desks = region.desks_for(me, self.network.gateway().unwrap_or(me.home));
        Ok(desks.into_iter().filter(|desk| desk.is_default).map(|desk| desk.key).collect())
    }

    fn desk_texts(&self) -> Result<Vec<(Label, Vec<String>)>, Problem> {
        let parse = |(key, desks): (String, String)| {
            Some((
                Label(key.strip_prefix(PREFIX)?.parse().ok()?),
                desks.split(' ').map(String::from).collect(),
            ))
        };
        Ok(self.store.memos_from(PREFIX)?.into_iter().filter_map(parse).collect())
    }

    fn messages_to(&self, text: Label, desks: &[String]) -> Result<Vec<(Label, Message)>, Problem> {
        let mut messages = Vec::new();
        for label in desks.iter().map(|desk| label_for(text, desk)) {
            messages.extend(self.store.message_labelled(label)?.map(|message| (label, message)));
        }
        Ok(messages)
    }
}
