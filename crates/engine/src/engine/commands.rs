//! Carries out each command of the interface.

use harbor_bundle::Class;
use harbor_client::{Body, Draft, MessageId};
use serde::Serialize;
use serde_json::Value;

use super::Engine;
use crate::api::{Base64, Cause, Command, Content, Label, Message, PAGE_ROWS, Problem, Trust};
use crate::{attachment, card};

impl Engine {
    pub(super) fn execute(&mut self, command: Command) -> Result<Value, Problem> {
        let store = self.store.clone();
        match command {
            Command::SetRegion { plan } => self.set_region(&plan.0).map(done),
            Command::Homes => answer(self.homes()?),
            Command::CreateIdentity { name, home } => self.create_identity(&name, &home).map(done),
            Command::Rename { name } => self.rename(&name).map(done),
            Command::Backup { passphrase, with_files } => {
                self.resident()?;
                answer(Base64(store.backup(&passphrase, with_files)?))
            }
            Command::Restore { backup, passphrase } => self.restore(&backup.0, &passphrase).map(done),

            Command::CardQr => {
                let card = self.resident()?.0.card();
                answer(card::draw_qr(&card::share(&self.name, card))?)
            }
            Command::ReadQr { width, pixels } => answer(card::read_qr(width, &pixels.0)?),
            Command::AddContact { card, name, replace } => answer(self.add_contact(&card, &name, replace)?),
            Command::SetTrust { contact, trust } => self.set_trust(&contact, trust).map(done),

            Command::Conversations { search, skip } => answer(self.conversations(&search, skip)?),
            Command::Open { contact } => {
                let card = self.find(&contact)?;
                if self.network.watch(card.home) {
                    self.resident()?.0.ask_outlook(card.home);
                }
                answer(self.conversation(card)?)
            }
            Command::Messages { contact, before } => {
                answer(store.messages(&self.find(&contact)?.key, before, PAGE_ROWS)?)
            }
            Command::Changes { contact, after } => {
                let card = contact.map(|contact| self.find(&contact)).transpose()?;
                answer(store.changes(card.map(|card| card.key), after)?)
            }
            Command::File { message } => {
                let absent = || Problem::new(Cause::NotFound, "this file is not on this device");
                answer(Base64(store.file(message)?.ok_or_else(absent)?))
            }
            Command::Send { contact, label, content } => answer(self.send(&contact, label, &content)?),
            Command::MarkRead { contact, revision } => {
                let key = self.find(&contact)?.key;
                let (client, region) = self.resident()?;
                // At a desk, an emergency stays on top until somebody says that it is dealt with.
                if region.desk(&client.card().key).is_none() {
                    store.mark_handled(&key, revision)?;
                }
                Ok(store.mark_read(&key, revision).map(done)?)
            }
            Command::MarkHandled { contact, revision } => {
                Ok(store.mark_handled(&self.find(&contact)?.key, revision).map(done)?)
            }
            Command::Clear { contact } => Ok(store.clear(&self.find(&contact)?.key).map(done)?),
        }
    }

    fn send(&mut self, contact: &str, label: Label, content: &Content) -> Result<Option<Message>, Problem> {
        if self.store.message_labelled(label)?.is_none() {
            let (to, now) = (self.find(contact)?, self.now);
            if self.store.contact(&to.key)?.is_some_and(|known| known.trust == Trust::Blocked) {
                return Err(Problem::invalid("this contact is blocked"));
            }
            let draft = Draft {
                id: MessageId(label.0.cast_unsigned()),
                to,
                body: pack(content)?,
                lifetime: Draft::DEFAULT_LIFETIME,
            };
            let (client, _) = self.resident()?;
            client.send(now, draft)?;
            client.drive(now)?;
        }
        Ok(self.store.message_labelled(label)?)
    }
}

fn pack(content: &Content) -> Result<Body, Problem> {
    let (class, text) = match content {
        Content::File { name, bytes } => {
            return Ok(Body::pack(Class::Bulk, &attachment::wrap(name, &bytes.0)?));
        }
        Content::Text(text) => (Class::Normal, text),
        Content::Emergency(text) => (Class::Emergency, text),
    };
    let (bytes, most) = (text.len(), class.largest_body_bytes());
    if !(1..=most).contains(&bytes) {
        return Err(Problem::invalid(format_args!("this text has {bytes} bytes, and may have 1 to {most}")));
    }
    Ok(Body::pack(class, text.as_bytes()))
}

fn answer(value: impl Serialize) -> Result<Value, Problem> {
    serde_json::to_value(value).map_err(Problem::invalid)
}

fn done((): ()) -> Value {
    Value::Null
}
