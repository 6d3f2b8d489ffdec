//! Finding, adding and describing the people that the resident writes to.

use harbor_bundle::ResidentKey;
use harbor_client::{Card, safety_number};

use super::Engine;
use super::setup::checked_name;
use crate::api::{Cause, Conversation, Problem, Trust};
use crate::card;
use crate::store::Known;

/// Enough of a key to tell a desk's strangers apart. It proves nothing: the safety number does that.
const NICKNAME_DIGITS: usize = 6;

impl Engine {
    /// By key, by card, or by name. A desk's name comes before a contact's, which a card can suggest.
    pub(super) fn find(&mut self, who: &str) -> Result<Card, Problem> {
        let (store, (_, region)) = (self.store.clone(), self.resident()?);
        let mut key = ResidentKey([0; 32]);
        let found = if hex::decode_to_slice(who, &mut key.0).is_ok() {
            store.contact(&key)?.map(|known| known.card).or_else(|| region.desk(&key).map(|(_, card)| card))
        } else if let Ok((_, card)) = card::parse(who) {
            Some(self.checked_card(card)?)
        } else {
            region.desk_named(who).or(store.contact_named(who)?.map(|known| known.card))
        };
        found.ok_or_else(|| {
            Problem::new(Cause::NotFound, format_args!("{who:?} is not a contact, a desk or a valid card"))
        })
    }

    fn checked_card(&mut self, card: Card) -> Result<Card, Problem> {
        let (client, region) = self.resident()?;
        if card.key == client.card().key {
            return Err(Problem::invalid("this is your own card"));
        }
        if !region.has(card.home) {
            return Err(Problem::invalid(
                "this card is from another region, or from a newer plan of this one",
            ));
        }
        Ok(card)
    }

    pub(super) fn add_contact(
        &mut self,
        text: &str,
        name: &str,
        replace: bool,
    ) -> Result<Conversation, Problem> {
        let (claimed, card) = card::parse(text)?;
        let card = self.checked_card(card)?;
        let mut name = checked_name(if name.trim().is_empty() { claimed } else { name })?.to_owned();
        if let Some(holder) = self.store.contact_named(&name)?.filter(|holder| holder.card.key != card.key) {
            if !replace {
                let text =
                    format_args!("you already have a contact named {:?}, with another key", holder.name);
                return Err(Problem::new(Cause::NameTaken, text));
            }
            name = holder.name;
        }
        let (now, (client, region)) = (self.now, self.resident()?);
        if region.desk_named(&name).is_some_and(|desk| desk.key != card.key) {
            return Err(Problem::invalid(
                "that is the name of a dispatch desk, and this card is not the desk's",
            ));
        }
        client.add_contact(card, &name)?;
        client.drive(now)?;
        self.conversation(card)
    }

    pub(super) fn set_trust(&mut self, contact: &str, trust: Trust) -> Result<(), Problem> {
        let trust = match trust {
            Trust::Stranger => harbor_client::Trust::Stranger,
            Trust::Accepted => harbor_client::Trust::Accepted,
            Trust::Verified => harbor_client::Trust::Verified,
            Trust::Blocked => harbor_client::Trust::Blocked,
        };
        let key = self.find(contact)?.key;
        Ok(self.resident()?.0.set_trust(&key, trust)?)
    }

    pub(super) fn conversations(&mut self, search: &str, skip: u32) -> Result<Vec<Conversation>, Problem> {
        self.resident()?;
        self.store.contacts(search.trim(), skip)?.into_iter().map(|known| self.describe(known)).collect()
    }

    /// A desk or a card can be opened before there is any conversation.
    pub(super) fn conversation(&mut self, card: Card) -> Result<Conversation, Problem> {
        let unmet =
            Known { card, name: String::new(), trust: Trust::Accepted, unread: 0, emergency_at_ms: None };
        self.describe(self.store.contact(&card.key)?.unwrap_or(unmet))
    }

    fn describe(
        &mut self,
        Known { card, name, trust, unread, emergency_at_ms }: Known,
    ) -> Result<Conversation, Problem> {
        let (key, last) = (hex::encode(card.key.0), self.store.messages(&card.key, None, 1)?.pop());
        let (client, region) = self.resident()?;
        let desk = region.desk(&card.key).map(|(name, _)| name);
        Ok(Conversation {
            name: match desk {
                _ if !name.is_empty() => name,
                Some(desk) => desk.to_owned(),
                None => format!("Unknown {}", key[..NICKNAME_DIGITS].to_uppercase()),
            },
            key,
            card: card.to_string(),
            home: region.node_name(card.home),
            // The operator's signature vouches for a desk.
            trust: if desk.is_some() && trust == Trust::Stranger { Trust::Accepted } else { trust },
            is_desk: desk.is_some(),
            safety_number: safety_number(&client.card().key, &card.key),
            unread,
            emergency_at_ms,
            last,
        })
    }
}
