//! Takes postcards from residents, sends them out, and tells of their fates.

use std::time::{Duration, Instant};

use harbor_desktop::api::{
    Command, Content, Conversation, Fate, Item, LONGEST_POSTCARD_BYTES, Message, OpenPostcard,
};
use tracing::{info, warn};

use super::Office;
use crate::languages::Language;
use crate::ledger::{OPEN_S, Postcard, Waiting};
use crate::way::{Failure, Kind};
use crate::{DAY_S, now_s, wording};

const MOST_WAITING: u32 = 100_000;
/// Then answers and the app get their turn.
const LETTERS_A_ROUND: u32 = 20;
const POLLS_DEFERRED: i64 = 20;
/// Behind everyone's first postcard of the day, and with their second.
const NOTES_RANK: u32 = 2;

pub(super) fn token(resident: &str, number: u64) -> String {
    wording::token(&["postcard", resident, &number.to_string()])
}

impl Office {
    pub(super) fn take_postcard(&mut self, line: &Message, item: &Item) -> anyhow::Result<()> {
        let &Item::Postcard { ref to, ref name, ref language, number, age_s, .. } = item else {
            return Ok(());
        };
        let (token, words) = (token(&line.contact, number), line.text.as_deref().unwrap_or_default());
        // Her app has had no word from another office, which has told us of it.
        if let Some(known) = self.ledger.postcard(&token)? {
            return self.ledger.keep(&known, true, false);
        }
        let postcard = self.entry(line, [name, language], to, number, age_s)?;
        let refusal = match self.outlets[Kind::of(to) as usize] {
            None => Some(Fate::NoWay),
            Some(_) => self.ledger.at_once(|| self.admit(&postcard, words))?,
        };
        refusal.map_or(Ok(()), |fate| self.tell(&postcard, fate))
    }

    fn entry(
        &mut self,
        line: &Message,
        [name, language]: [&str; 2],
        to: &str,
        number: u64,
        age_s: u32,
    ) -> anyhow::Result<Postcard> {
        let Conversation { card, .. } =
            self.session.call(&Command::Open { contact: line.contact.clone() })?;
        Ok(Postcard {
            token: token(&line.contact, number),
            resident: line.contact.clone(),
            card,
            number,
            name: name.into(),
            language: Language::of(language),
            to: to.into(),
            address: self.address(to).unwrap_or_default(),
            written_s: line.written_at_ms / 1000 - i64::from(age_s),
            taken_s: now_s(),
            fate: None,
            is_borrowed: false,
            is_recalled: false,
        })
    }

    /// One that the ledger lacks was taken after the copy from which the office has been put back, or by another office.
    pub(super) fn recall(
        &mut self,
        line: &Message,
        writer: [&str; 2],
        open: &OpenPostcard,
    ) -> anyhow::Result<()> {
        if self.ledger.postcard(&token(&line.contact, open.number))?.is_some() {
            return Ok(());
        }
        let postcard = self.entry(line, writer, &open.to, open.number, open.age_s)?;
        if !open.is_handed {
            let item = Item::PostFate { number: open.number, fate: Fate::Forgotten };
            let about = [&*postcard.token, &line.written_at_ms.to_string()];
            return self
                .write(&postcard.card, &about, Content::Item { item, words: String::new() })
                .map(drop);
        }
        // Only her word says that it went, so a stranger could fill the ledger, or gather every code of a number.
        let (writers, hers) =
            (format!("recalled to {}", postcard.address), format!("recalled from {}", postcard.resident));
        self.ledger.at_once(|| {
            let daily = &self.settings.daily;
            let is_allowed = self.ledger.charge(&[(&writers, daily.to_address)], &postcard.resident)?
                && self.ledger.charge(
                    &[(&hers, daily.from_resident.saturating_mul(30)), ("recalled", MOST_WAITING)],
                    &postcard.token,
                )?;
            let postcard = Postcard { fate: Some(Fate::Handed), is_recalled: true, ..postcard };
            if is_allowed { self.ledger.keep(&postcard, false, false) } else { Ok(()) }
        })
    }

    /// Queues it, or says why not.
    pub(super) fn admit(&self, postcard: &Postcard, words: &str) -> anyhow::Result<Option<Fate>> {
        let (ledger, daily, address) = (&self.ledger, &self.settings.daily, &postcard.address);
        if let Some(fate) =
            self.objection_to(address)?.or((words.len() > LONGEST_POSTCARD_BYTES).then_some(Fate::Refused))
        {
            return Ok(Some(fate));
        }
        let (hers, theirs) = (format!("from {}", postcard.resident), format!("to {address}"));
        if ledger.count("SELECT count(*) FROM outbox", [])? >= MOST_WAITING
            || !ledger
                .charge(&[(&hers, daily.from_resident), (&theirs, daily.to_address)], &postcard.token)?
        {
            return Ok(Some(Fate::OverQuota));
        }
        ledger.keep(postcard, false, false)?;
        // Everyone's first goes before anyone's second.
        ledger.queue(&postcard.token, address, words, ledger.used(&hers)?, postcard.is_borrowed).and(Ok(None))
    }

    pub(super) fn objection_to(&self, address: &str) -> anyhow::Result<Option<Fate>> {
        if self.ledger.has_stopped(address)? {
            return Ok(Some(Fate::Stopped));
        }
        if Kind::of(address) == Kind::Email {
            return Ok(None);
        }
        let Some(number) = phonenumber::parse(None, address).ok().filter(|it| it.is_valid()) else {
            return Ok(Some(Fate::Refused));
        };
        let others = self.settings.sms.iter().flat_map(|it| &it.other_countries);
        let is_served =
            self.settings.country.iter().chain(others).any(|it| Some(it.0) == number.country().id());
        let is_dear = number.number_type(&phonenumber::metadata::DATABASE) == phonenumber::Type::PremiumRate;
        Ok((is_dear || !is_served).then_some(Fate::NoWay))
    }

    /// The office's own letter. It is queued once for one `about`, and within that address's quota.
    pub(super) fn queue_note(&self, address: &str, about: &[&str], words: &str) -> anyhow::Result<bool> {
        let (token, quota) = (wording::token(about), format!("notes {address}"));
        if self.ledger.is_charged(&quota, &token)? || self.objection_to(address)?.is_some() {
            return Ok(true);
        }
        let is_allowed = self.ledger.charge(&[(&quota, self.settings.daily.to_address)], &token)?;
        is_allowed
            .then(|| self.ledger.queue(&token, address, words, NOTES_RANK, false))
            .transpose()
            .and(Ok(is_allowed))
    }

    pub(super) fn send_letters(&mut self, kind: Kind) -> anyhow::Result<()> {
        let most = [self.settings.daily.emails, self.settings.daily.texts][kind as usize];
        let left = most.saturating_sub(self.ledger.used(kind.name())?);
        let down_for = self.outlets[kind as usize].as_ref().and_then(|it| Some(it.down_at?.elapsed()));
        // After an outage that both have had, the office that took a postcard should be the one to send it.
        let with_borrowed = down_for.is_none_or(|it| it.as_secs() >= self.settings.takeover_s.into());
        for waiting in self.ledger.due(kind, with_borrowed, left.min(LETTERS_A_ROUND))? {
            if self.outlets[kind as usize].as_ref().is_some_and(|it| Instant::now() < it.rests_until) {
                return self.ledger.hand_over(kind);
            }
            self.send_letter(kind, &waiting)?;
        }
        Ok(())
    }

    fn send_letter(
        &mut self,
        kind: Kind,
        Waiting { token, address, words, since_s }: &Waiting,
    ) -> anyhow::Result<()> {
        let (postcard, region, poll_s) = (self.ledger.postcard(token)?, self.region(), self.settings.poll_s);
        let letter = match &postcard {
            Some(postcard) => wording::postcard(postcard, words, &region, now_s()),
            None => wording::note(token, address, words, &region),
        };
        if postcard.is_some() && self.ledger.has_stopped(address)? {
            return self.settle(token, Fate::Stopped);
        }
        let Some(outlet) = &mut self.outlets[kind as usize] else { return self.settle(token, Fate::NoWay) };
        let (began, outcome) = (Instant::now(), outlet.way.send(&letter));
        outlet.note(
            kind,
            false,
            if let Err(Failure::Down(cause)) = &outcome { Some(cause.clone()) } else { None },
        );
        match outcome {
            Ok(()) => self.settle(token, Fate::Handed),
            Err(Failure::Deferred(cause)) if now_s() - since_s < OPEN_S => {
                warn!("{token} must wait: {}", cause.escape_debug());
                let due_s = now_s() + (POLLS_DEFERRED * i64::from(poll_s)).min(DAY_S);
                self.ledger.run("UPDATE outbox SET due_s = ? WHERE token = ?", (due_s, token))
            }
            Err(Failure::Refused(cause) | Failure::Deferred(cause)) => {
                info!("{token} was refused: {}", cause.escape_debug());
                self.settle(token, Fate::Refused)
            }
            Err(Failure::Down(_)) => {
                // A server that never answers must leave most of the time to the other way.
                outlet.rests_until =
                    Instant::now() + Duration::from_secs(poll_s.into()).max(3 * began.elapsed());
                outlet.down_at = Some(Instant::now());
                self.ledger.hand_over(kind)
            }
        }
    }

    pub(super) fn settle(&self, token: &str, fate: Fate) -> anyhow::Result<()> {
        self.ledger.at_once(|| {
            if fate == Fate::Handed {
                let sql = "INSERT OR IGNORE INTO charge SELECT kind, token, ? FROM outbox WHERE token = ?";
                self.ledger.run(sql, (now_s(), token))?;
            }
            match self.ledger.postcard(token)? {
                Some(postcard) => self.ledger.keep(
                    &Postcard { fate: Some(fate), is_borrowed: false, ..postcard },
                    true,
                    true,
                ),
                None => self.ledger.unqueue(token),
            }
        })
    }

    pub(super) fn tell_and_share(&mut self) -> anyhow::Result<()> {
        let sql = "SELECT token, must_tell, must_share FROM postcard WHERE must_tell OR must_share LIMIT 200";
        for (token, must_tell, must_share) in self.ledger.rows::<(String, bool, bool)>(sql, [])? {
            let Some(postcard) = self.ledger.postcard(&token)? else { continue };
            // Once she has heard, her app turns to no other office, so they must know by then.
            must_share.then(|| self.share(&postcard)).transpose()?;
            postcard.fate.filter(|_| must_tell).map(|fate| self.tell(&postcard, fate)).transpose()?;
            self.ledger.run("UPDATE postcard SET must_tell = 0, must_share = 0 WHERE token = ?", [token])?;
        }
        Ok(())
    }

    fn tell(&mut self, postcard: &Postcard, fate: Fate) -> anyhow::Result<()> {
        let content =
            Content::Item { item: Item::PostFate { number: postcard.number, fate }, words: String::new() };
        self.write(&postcard.card, &[&postcard.token, &format!("{fate:?}")], content).map(drop)
    }
}
