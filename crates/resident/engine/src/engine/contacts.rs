//! Finding, adding and trusting the people that the resident writes to.

use harbor_client::{Card, PrintedCard};

use super::setup::checked_name;
use super::{Engine, Region};
use crate::api::{Cause, Conversation, Offer, Party, Problem, Trust};
use crate::store::Known;
use crate::words::{is_same_name, looks_like};
use crate::{card, party};

impl Engine {
    /// By key, by card, or by name.
    pub(super) fn find(&self, who: &str) -> Result<Card, Problem> {
        let (store, (_, region)) = (&self.store, self.viewer()?);
        let found = if let Some(key) = party::key(who) {
            store
                .contact(&key)?
                .map(|known| known.card)
                .or_else(|| region.desk(&key).or(region.post_office(&key)).map(|(_, card)| card))
        } else if let Ok((_, card)) = card::parse_other(who, None) {
            Some(self.checked_card(card)?)
        } else {
            let outside =
                harbor_register::Address::to_dial(who).map(|it| store.contact(&party::outside(&it)));
            self.find_named(who)?.or(outside.unwrap_or(Ok(None))?.map(|known| known.card))
        };
        found.ok_or_else(|| {
            Problem::new(Cause::NotFound, format_args!("{who:?} is not a contact, a desk or a valid card"))
        })
    }

    /// It never guesses. A plan may give a desk the name that a contact already has, and a name that only looks like
    /// this one may be another person's.
    fn find_named(&self, name: &str) -> Result<Option<Card>, Problem> {
        let mut alike = self.store.contacts_named(name)?;
        if looks_like(name, party::DISPATCH_NAME) {
            let calls = self.store.contact(&party::DISPATCH)?;
            alike.extend(calls.map(|known| Known { name: party::DISPATCH_NAME.into(), ..known }));
        }
        let mut contacts: Vec<_> = alike.iter().filter(|known| is_same_name(&known.name, name)).collect();
        if contacts.iter().any(|known| known.name == name) {
            contacts.retain(|known| known.name == name || known.card.key == party::DISPATCH);
        }
        let mut found: Vec<_> = contacts.iter().map(|known| ("contact", known.card)).collect();
        for (_, desk) in self.viewer()?.1.desks().filter(|(desk, _)| is_same_name(desk, name)) {
            found.retain(|(_, card)| card.key != desk.key);
            found.push(("desk", desk));
        }
        match (&found[..], alike.first()) {
            // Anyone can make a group of any name, so one never stands in for a person.
            ([], None) => self.group_named(name),
            ([], Some(like)) => {
                let text = format_args!("{name:?} is not a contact or a desk, though {:?} is", like.name);
                Err(Problem::new(Cause::NotFound, text))
            }
            ([(_, card)], _) => Ok(Some(*card)),
            (several, _) => {
                let keys =
                    several.iter().map(|(what, card)| format!("the {what} {}", hex::encode(card.key.0)));
                let keys = keys.collect::<Vec<_>>().join(", ");
                Err(Problem::invalid(format_args!(
                    "{name} may be any of: {keys}; give the key, or rename the contact"
                )))
            }
        }
    }

    /// A card tells of a home and of a walk-up identity even if it has never been added, until its key has answered.
    pub(super) fn known(&self, who: &str) -> Result<Known, Problem> {
        let card = self.find(who)?;
        let mut known = self.store.contact(&card.key)?.unwrap_or_else(|| Known::unmet(card));
        if self.client.as_ref().map_or(Ok(false), |client| client.has_heard_from(&card.key))? {
            return Ok(known);
        }
        known.is_walk_up |= card::parse_other(who, None).is_ok_and(|(_, printed)| printed.is_walk_up);
        Ok(Known { card, ..known })
    }

    /// A stranger's emergency is kept under a stand-in until her identity follows, or her card is given.
    pub(super) fn recognize(&mut self, card: Card) -> Result<(), Problem> {
        if let (Some(client), None) = (&mut self.client, self.store.contact(&card.key)?) {
            client.recognize(card)?;
            client.drive(self.now)?;
        }
        Ok(())
    }

    /// Call before a choice about them is stored. They may so far be only a card or a desk.
    pub(super) fn keep_contact(&mut self, known: &Known) -> Result<(), Problem> {
        self.outdate_backup()?;
        let is_new = self.store.contact(&known.card.key)?.is_none();
        let (now, (client, _)) = (self.now, self.resident()?);
        if is_new {
            client.add_contact(known.card, "")?;
        }
        if known.is_walk_up {
            client.hear_of_walk_up(&known.card.key, true)?;
        }
        Ok(client.drive(now)?)
    }

    pub(super) fn read_card(&self, text: &str) -> Result<Offer, Problem> {
        let (name, card) = self.their_card(text)?;
        let known_as =
            self.store.contact(&card.card.key)?.map(|known| known.name).filter(|name| !name.is_empty());
        Ok(Offer { card: card.to_string(), name, known_as })
    }

    /// A reply may quote the resident's own card beside the other's.
    fn their_card(&self, text: &str) -> Result<(String, PrintedCard), Problem> {
        let (name, card) = card::parse_other(text, Some(self.viewer()?.0.key))?;
        self.checked_card(card).and(Ok((name, card)))
    }

    fn checked_card(&self, printed: PrintedCard) -> Result<Card, Problem> {
        let (me, region) = self.viewer()?;
        if printed.card.key == me.key {
            return Err(Problem::invalid("this is your own card"));
        }
        region.check(&printed).map_err(Problem::invalid)
    }

    pub(super) fn own_card(&self, (me, region): (Card, &Region)) -> String {
        card::share(&self.name, region.print(me, self.is_walk_up))
    }

    pub(super) fn add_contact(
        &mut self,
        text: &str,
        name: &str,
        replace: bool,
    ) -> Result<Conversation, Problem> {
        let (claimed, printed) = self.their_card(text)?;
        let (card, is_walk_up) = (self.checked_card(printed)?, printed.is_walk_up);
        if name.trim().is_empty()
            && self.store.contact(&card.key)?.is_none_or(|known| known.name != claimed.trim())
            && self.store.group_names()?.iter().any(|it| it.is_accepted && it.was_known_as(claimed.trim()))
        {
            return Err(Problem::invalid(
                "one of your groups has the name on this card; give the contact another",
            ));
        }
        let mut name = checked_name(if name.trim().is_empty() { &claimed } else { name })?.to_owned();
        let holder =
            self.store.contacts_named(&name)?.into_iter().next().filter(|it| it.card.key != card.key);
        if let Some(holder) = &holder {
            if !replace {
                let text =
                    format_args!("you already have a contact named {:?}, with another key", holder.name);
                return Err(Problem::new(Cause::NameTaken, text));
            }
            name.clone_from(&holder.name);
        }
        self.outdate_backup()?;
        let (now, (client, region)) = (self.now, self.resident()?);
        if region.desk_named(&name).is_some_and(|desk| desk.key != card.key)
            || looks_like(&name, party::DISPATCH_NAME)
        {
            return Err(Problem::invalid(
                "that is the name of a dispatch desk, and this card is not the desk's",
            ));
        }
        client.add_contact(card, &name)?;
        client.hear_of_walk_up(&card.key, is_walk_up)?;
        // Whoever holds the old key now is no longer the person who was verified or accepted.
        if let Some(holder) = &holder {
            if holder.trust != Trust::Blocked {
                client.set_trust(now, &holder.card.key, harbor_client::Trust::Stranger)?;
            }
            client.stop_all_posts_to(now, &holder.card.key)?;
        }
        client.drive(now)?;
        // The roster has the names of her family, and a new key takes the old one's place in it.
        if self.store.contact(&card.key)?.is_some_and(|it| it.is_family) {
            let (client, _) = self.resident()?;
            holder.iter().try_for_each(|old| client.choose_family(now, &old.card.key, false))?;
            client.choose_family(now, &card.key, true)?;
        }
        self.conversation(card)
    }

    pub(super) fn set_trust(&mut self, contact: &str, trust: Trust) -> Result<(), Problem> {
        let card = self.find(contact).or_else(|absent| self.fellow_member(contact)?.ok_or(absent))?;
        self.outdate_backup()?;
        if party::of(&card.key) == Party::Outside {
            return Ok(self.store.block_postcards(&card.key, trust == Trust::Blocked)?);
        }
        if party::of(&card.key) == Party::Group && trust == Trust::Accepted {
            return Ok(self.store.note_used_name(&card.key, true)?);
        }
        let trust = match trust {
            Trust::Stranger => harbor_client::Trust::Stranger,
            Trust::Accepted => harbor_client::Trust::Accepted,
            Trust::Verified => harbor_client::Trust::Verified,
            Trust::Blocked => harbor_client::Trust::Blocked,
        };
        let unmet = self.fellow_member(&hex::encode(card.key.0))?;
        let (now, (client, _)) = (self.now, self.resident()?);
        unmet.into_iter().try_for_each(|card| client.meet_stranger(card).map(drop))?;
        Ok(client.set_trust(now, &card.key, trust)?)
    }

    /// Nothing need have passed between the two yet.
    fn fellow_member(&self, key: &str) -> Result<Option<Card>, Problem> {
        Ok(party::key(key).map_or(Ok(None), |key| self.store.card_in_any_group(key))?)
    }

    pub(super) fn unblock(&mut self, contact: &str) -> Result<(), Problem> {
        let known = self.store.contact(&self.find(contact)?.key)?;
        let Some(known) = known.filter(|known| known.trust == Trust::Blocked) else { return Ok(()) };
        let trust = match known.unblocked_trust {
            _ if known.former_name.is_some() => Trust::Stranger,
            Trust::Stranger if !known.name.is_empty() => Trust::Accepted,
            trust => trust,
        };
        self.set_trust(contact, trust)
    }
}
