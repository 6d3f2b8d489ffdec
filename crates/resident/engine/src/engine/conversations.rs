//! Listing, searching and describing conversations.

use harbor_client::{Card, safety_number};

use super::{Engine, Region};
use crate::api::{Conversation, Found, Message, PAGE_ROWS, Party, Problem, Trust};
use crate::party;
use crate::store::Known;
use crate::words::Query;

/// Enough of a key to tell a desk's strangers apart. It proves nothing: the safety number does that.
const NICKNAME_BYTES: usize = 3;

impl Engine {
    /// A search finds desks too that the resident has never written to.
    pub(super) fn conversations(
        &self,
        search: &str,
        with_emergencies: bool,
        skip: Option<u32>,
    ) -> Result<Vec<Conversation>, Problem> {
        let (query, (me, region)) = (Query::new(search)?, self.viewer()?);
        let mut contacts = self.store.contacts(with_emergencies)?;
        // What an office says is shown in other conversations.
        let is_silent = |key| self.store.messages(key, None, 1).is_ok_and(|it| it.is_empty());
        let silent = Vec::from_iter(
            contacts
                .iter()
                .map(|it| &it.card.key)
                .filter(|it| region.post_office(it).is_some() && is_silent(it))
                .copied(),
        );
        contacts.retain(|known| !silent.contains(&known.card.key));
        if !query.is_empty() {
            for (_, desk) in region.desks().filter(|(_, desk)| desk.key != me.key) {
                contacts.extend(self.store.contact(&desk.key)?.is_none().then(|| Known::unmet(desk)));
            }
            let key_start = search.trim().to_lowercase();
            contacts.retain(|known| {
                let desk = region.desk(&known.card.key).map_or("", |(name, _)| name);
                query.finds_in_name(&format!("{} {desk}", name_of(known, region)))
                    || key_start.len() >= 2 * NICKNAME_BYTES
                        && hex::encode(known.card.key.0).starts_with(&key_start)
            });
        }
        let (skip, rows) = skip.map_or((0, usize::MAX), |skip| (skip as usize, PAGE_ROWS));
        contacts.into_iter().skip(skip).take(rows).map(|known| self.describe(known)).collect()
    }

    pub(super) fn conversation(&self, card: Card) -> Result<Conversation, Problem> {
        self.describe(self.store.contact(&card.key)?.unwrap_or_else(|| Known::unmet(card)))
    }

    pub(super) fn place(&self, messages: Vec<Message>) -> Result<Vec<Found>, Problem> {
        let place = |message: Message| {
            Ok(Found { conversation: self.conversation(self.find(&message.contact)?)?, message })
        };
        messages.into_iter().map(place).collect()
    }

    pub(super) fn describe(&self, known: Known) -> Result<Conversation, Problem> {
        let ((me, region), card) = (self.viewer()?, known.card);
        let (outstanding, is_desk) = (self.store.outstanding(&card.key)?, region.desk(&card.key).is_some());
        let emergency = outstanding.first_open.map(|id| self.store.message(id)).transpose()?.flatten();
        let party = party::of(&card.key);
        let if_person = |text: String| if party == Party::Person { text } else { String::new() };
        Ok(Conversation {
            party,
            group: self.describe_group(&card.key)?,
            calls: match party {
                Party::Dispatch => self.store.own_calls()?,
                _ if emergency.is_none() => Vec::new(),
                _ => self.store.open_calls(&card.key)?,
            },
            consent: self.consent(&known)?,
            key: hex::encode(card.key.0),
            name: name_of(&known, region),
            is_named: is_desk
                || region.post_office(&card.key).is_some()
                || known.given_name.is_some()
                || !known.name.is_empty(),
            card: if_person(region.print(card, known.is_walk_up).to_string()),
            home: if matches!(party, Party::Dispatch | Party::Group | Party::Outside) {
                String::new()
            } else {
                region.node_name(card.home)
            },
            // The operator's signature vouches for a desk.
            trust: if is_desk && known.trust == Trust::Stranger { Trust::Accepted } else { known.trust },
            former_name: known.former_name,
            claimed_name: known.claimed_name,
            is_family: known.is_family,
            is_desk,
            is_walk_up: known.is_walk_up,
            safety_number: if_person(safety_number(&me.key, &card.key)),
            unread: outstanding.unread,
            first_unread: outstanding.first_unread,
            failed: outstanding.failed,
            open_emergencies: outstanding.open_emergencies,
            emergency_at_ms: emergency.as_ref().map(|message| message.written_at_ms),
            emergency,
            cleared: known.cleared,
            last: self.store.messages(&card.key, None, 1)?.pop(),
        })
    }
}

fn name_of(known: &Known, region: &Region) -> String {
    match (region.desk(&known.card.key).or(region.post_office(&known.card.key)), &known.former_name) {
        _ if !known.name.is_empty() => known.name.clone(),
        _ if let Some(given) = &known.given_name => given.clone(),
        (Some((desk, _)), _) => desk.to_owned(),
        (None, Some(former)) => format!("{former} (old key)"),
        _ if let Some(claimed) = &known.claimed_name => format!("{claimed} (unconfirmed)"),
        (None, None) => format!("Unknown {}", hex::encode_upper(&known.card.key.0[..NICKNAME_BYTES])),
    }
}
