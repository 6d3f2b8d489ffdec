//! Sends postcards to a post office, and to the next if that one stays silent.
//!
//! An office may be put back from an older copy without knowing it. So the app reminds it of her open postcards, at
//! once if it sees a sign of that, and otherwise ever less often.

use std::time::Duration;

use harbor_bundle::{Class, ResidentKey};
use harbor_client::{Card, Draft};
use harbor_register::Address;

use super::Engine;
use super::register::address_of;
use super::sending::pack;
use crate::api::{
    Content, Conversation, Fate, Item, LONGEST_POSTCARD_BYTES, LONGEST_TEXTED_CHARS, Label,
    MOST_OFFICES_TRIED, MOST_POSTCARDS_RESTATED, Message, OpenPostcard, Pace, Problem, Trust,
};
use crate::store::{Known, LAST_OFFICE};
use crate::{item, party};

/// For an office's word, after each try. By radio a second try adds to the very backlog that may be the cause.
const PATIENCE_BY_IP: Duration = Duration::from_secs(60);
const PATIENCE_BY_AIR: Duration = Duration::from_secs(2 * 3600);
/// By IP the first reminder waits only for [`PATIENCE_BY_IP`]. By radio one postcard has six at most.
const FIRST_REMINDER_BY_AIR: Duration = Duration::from_secs(24 * 3600);
const LANGUAGE: &str = "post office language.1";
/// From one try's label to the next.
const LABEL_STEP: i64 = 0x2545_F491_4F6C_DD1D;

impl Engine {
    pub(super) fn open_postcards(&mut self, who: &str, language: &str) -> Result<Conversation, Problem> {
        let address = address_of(who).map(|_| Address::to_dial(who).unwrap_or_default())?;
        self.next_office(&[])?;
        self.outdate_backup()?;
        if language.len() == 2 {
            self.set_memo(LANGUAGE, language)?;
        }
        self.store.begin_postcards(&address)?;
        self.describe(self.known(&hex::encode(party::outside(&address).0))?)
    }

    pub(super) fn send_postcard(
        &mut self,
        to: &Known,
        label: Label,
        content: &Content,
    ) -> Result<(), Problem> {
        let (Content::Text(words) | Content::Item { item: Item::Postcard { .. }, words }) = content else {
            return Err(Problem::invalid("a postcard can carry only words, and no emergency"));
        };
        let (address, [a, b, c, d, e, f]) = (to.given_name.clone().unwrap_or_default(), crate::random());
        if words.len() > LONGEST_POSTCARD_BYTES
            || !address.contains('@') && words.chars().count() > LONGEST_TEXTED_CHARS
        {
            return Err(Problem::invalid("this is too long for one postcard; send it in parts"));
        }
        if to.trust == Trust::Blocked {
            return Err(Problem::invalid("this contact is blocked"));
        }
        pack(&Content::Text(words.clone()), true)?;
        self.ensure_consent(to)?;
        self.take_back_identity()?;
        let (name, number) = (self.name_on_postcards(), u64::from_le_bytes([a, b, c, d, e, f, 0, 0]));
        let language = self.memo(LANGUAGE).unwrap_or_default();
        let item =
            Item::Postcard { to: address, name, language, number, age_s: 0, offices: Vec::new(), fate: None };
        self.send_to_office(self.next_office(&[])?, label, item, words.clone())
    }

    fn name_on_postcards(&self) -> String {
        if self.gives_name { item::short_name(&self.name) } else { String::new() }
    }

    fn age_s(&self, at_ms: i64) -> u32 {
        self.store.time_since(at_ms).as_secs().try_into().unwrap_or(u32::MAX)
    }

    fn send_to_office(&mut self, to: Card, label: Label, item: Item, words: String) -> Result<(), Problem> {
        self.ensure_room(Class::Normal)?;
        let (body, lifetime) =
            (pack(&Content::Item { item, words }, false)?, self.viewer()?.1.plan.region.lifetime());
        let (now, (client, _)) = (self.now, self.resident()?);
        Ok(client.send(now, Draft { id: label.into(), to, body, lifetime })?)
    }

    /// The one that last sent a postcard, and otherwise the nearest.
    fn next_office(&self, tried: &[String]) -> Result<Card, Problem> {
        let ((me, region), last) = (self.viewer()?, self.store.memos_from(LAST_OFFICE)?.pop().map(|it| it.1));
        let offices = region
            .plan
            .region
            .post_offices
            .iter()
            .filter(|it| !tried.contains(&it.name) && it.key != me.key.0);
        let best =
            offices.min_by_key(|it| (Some(hex::encode(it.key)) != last, region.distance_m(me.home, it.home)));
        best.map(|it| Card { key: ResidentKey(it.key), home: it.home })
            .ok_or_else(|| Problem::invalid("this network has no post office"))
    }

    /// A store that fails is passed over, as a postcard is no reason to lose a link.
    pub(super) fn review_postcards(&mut self) {
        // The word that she awaits may be at the gateway.
        if self.status.post_offices.is_empty() || self.network.gateway().is_none() {
            self.post_link_since = None;
            return;
        }
        let attached_for = self.now - *self.post_link_since.get_or_insert(self.now);
        let (patience, least_pause) = match self.status.network.pace {
            Pace::Fast => (PATIENCE_BY_IP, PATIENCE_BY_IP),
            _ => (PATIENCE_BY_AIR, FIRST_REMINDER_BY_AIR),
        };
        let offices = self.status.post_offices.len().min(MOST_OFFICES_TRIED);
        for line in self.store.unposted(offices).unwrap_or_default() {
            if let Some(Item::Postcard { offices, fate, .. }) = &line.item
                && (fate.is_some()
                    || attached_for > PATIENCE_BY_IP / 4
                        && self.store.time_since(line.at_ms) > patience * offices.len() as u32)
            {
                _ = self.try_again(line);
            }
        }
        _ = self.remind_offices(least_pause);
    }

    fn try_again(&mut self, Message { id, mut item, text, at_ms, .. }: Message) -> Result<(), Problem> {
        let Some(Item::Postcard { offices, fate, age_s, .. }) = &mut item else { return Ok(()) };
        *age_s = self.age_s(at_ms);
        let to = self.next_office(if *fate == Some(Fate::Forgotten) { &[] } else { offices })?;
        let Some((item, Label(label))) = item.zip(self.store.label_of(id)?) else { return Ok(()) };
        self.send_to_office(to, Label(label.wrapping_add(LABEL_STEP)), item, text.unwrap_or_default())
    }

    fn remind_offices(&mut self, least_pause: Duration) -> Result<(), Problem> {
        for office in self.viewer()?.1.plan.region.post_offices.clone() {
            let card = Card { key: ResidentKey(office.key), home: office.home };
            if !self.store.must_remind(&card.key, least_pause)? {
                continue;
            }
            let restated = |line: Message| match line.item? {
                Item::Postcard { to, number, offices, fate, .. }
                    if fate.is_some() || offices.last() == Some(&office.name) =>
                {
                    let is_handed = fate == Some(Fate::Handed);
                    Some(OpenPostcard { to, number, age_s: self.age_s(line.at_ms), is_handed })
                }
                _ => None,
            };
            let open = Vec::from_iter(self.store.open_postcards()?.into_iter().filter_map(restated));
            for postcards in open.chunks(MOST_POSTCARDS_RESTATED) {
                let item = Item::OpenPostcards {
                    name: self.name_on_postcards(),
                    language: self.memo(LANGUAGE).unwrap_or_default(),
                    postcards: postcards.into(),
                };
                self.send_to_office(card, Label(i64::from_le_bytes(crate::random())), item, String::new())?;
            }
            self.store.note_reminder(&card.key)?;
        }
        Ok(())
    }

    /// The labels of a line's tries before its latest.
    pub(super) fn earlier_tries(
        message: &Message,
        Label(latest): Label,
    ) -> impl Iterator<Item = Label> + use<> {
        let tries =
            if let Some(Item::Postcard { offices, .. }) = &message.item { offices.len() as i64 } else { 0 };
        (1..tries).map(move |back| Label(latest.wrapping_sub(LABEL_STEP.wrapping_mul(back))))
    }
}
