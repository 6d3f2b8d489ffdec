//! Makes the rows that the resident asks for, and takes them back.

use harbor_client::{CheckIn, PassedCard};
use harbor_register::{Address, Body, Lock, Row, Secret, Token};

use super::address_of;
use super::sealed::{Message, Record, Word};
use crate::api::{Cause, Problem, RegisterChange};
use crate::engine::Engine;
use crate::item::short_name;
use crate::store::{Own, Purpose};

const LONGEST_WORDS_BYTES: usize = 200;
const SHORTEST_WORD_CHARS: usize = 4;
const LONGEST_WORD_BYTES: usize = 200;
/// Twice the longest list, so that there is room for look-ups too.
const MOST_OWN_ROWS: u32 = 4000;
/// A dispatcher looks up everyone who is reported missing.
const MOST_ROWS_AT_DESK: u32 = 16_000;

/// An address as it was typed and in its one spelling, and what opens its rows.
pub(super) struct Whose {
    typed: String,
    address: Address,
    secret: Secret,
    has_word: bool,
}

impl Engine {
    pub(in crate::engine) fn change_register(&mut self, change: RegisterChange) -> Result<(), Problem> {
        self.viewer()?;
        if !matches!(change, RegisterChange::MarkRead) {
            self.ensure_room(harbor_bundle::Class::Normal)?;
            self.outdate_backup()?;
        }
        match change {
            RegisterChange::Post { who, word, name, needs_supplies, people, words } => {
                let most = CheckIn::MOST_PEOPLE;
                if people.is_some_and(|it| !(1..=most).contains(&it)) {
                    return Err(Problem::invalid(format_args!("a check-in is for 1 to {most} people")));
                }
                let (name, words, people) =
                    (checked_name(&name)?, checked_words(&words)?, people.unwrap_or(0));
                self.post_record(
                    &who,
                    &word,
                    Word { unix_minute: self.unix_minute(), name, needs_supplies, people, words },
                )
            }
            RegisterChange::PostFor { who, name } => self.post_for(&who, &checked_name(&name)?),
            RegisterChange::TakeBack { who } => self.end_rows(&who, [Purpose::Record, Purpose::Hearsay]),
            RegisterChange::LookUp { who, word } => self.look_up(&who, &word),
            RegisterChange::LeaveMessage { who, words } => self.leave_message(&who, checked_words(&words)?),
            RegisterChange::StopLooking { who } => self.end_rows(&who, [Purpose::LookUp, Purpose::Message]),
            RegisterChange::ReportMissing { who, name, words } => self.report_missing(&who, &name, &words),
            RegisterChange::CloseReports { who } => self.close_reports(&who),
            RegisterChange::MarkRead => self.store.mark_rows_read().map_err(Problem::from),
        }?;
        self.note_register_change();
        Ok(())
    }

    /// A signature doubles a record's air. A walk-up identity with no contact has no reader who could check it.
    fn post_record(&mut self, who: &str, family_word: &str, word: Word) -> Result<(), Problem> {
        let whose = self.whose(who, family_word)?;
        let old = self.live_rows(&whose.address, &[Purpose::Record])?;
        // A field left empty must not show someone in hiding to whoever has a look-up standing.
        if !whose.has_word && old.iter().any(|own| own.has_word) {
            return Err(Problem::invalid(
                "your record has a family word; give it again, or take that record back before you post one that anyone can read",
            ));
        }
        let is_signed = !self.is_walk_up || !self.store.contacts(false)?.is_empty();
        let signer = self.store.profile()?.identity.filter(|_| is_signed);
        let new = self
            .own(&whose, Purpose::Record, |lock| Record::seal(&whose.secret, lock, word, signer.as_ref()));
        self.replace_rows(&old, vec![new])
    }

    /// A household may share a number. A list that is posted again adds only those who are new.
    fn post_for(&mut self, who: &str, name: &str) -> Result<(), Problem> {
        let is_hers = |own: &Own| Record::open(&own.secret, &own.row).is_some_and(|it| it.word.name == name);
        if self.live_rows(&address_of(who)?, &[Purpose::Hearsay])?.iter().any(is_hers) {
            return Ok(());
        }
        let (whose, minute) = (self.whose(who, "")?, self.unix_minute());
        let new = self
            .own(&whose, Purpose::Hearsay, |lock| Record::seal_hearsay(&whose.secret, lock, minute, name));
        self.replace_rows(&[], vec![new])
    }

    /// A look-up stands, so asking again takes no air. Another word takes the place of an earlier one.
    fn look_up(&mut self, who: &str, word: &str) -> Result<(), Problem> {
        let with_word = Some(self.whose(who, word)?).filter(|it| it.has_word);
        let standing = self.live_rows(&address_of(who)?, &[Purpose::LookUp, Purpose::Message])?;
        let (mut old, mut new) = (Vec::new(), Vec::new());
        if !standing.iter().any(|own| own.purpose == Purpose::LookUp && !own.has_word) {
            new.push(self.own(&self.whose(who, "")?, Purpose::LookUp, Body::Ask));
        }
        if let Some(whose) = with_word.filter(|it| !standing.iter().any(|own| own.secret == it.secret)) {
            old.extend(standing.into_iter().filter(|own| own.has_word));
            new.push(self.own(&whose, Purpose::LookUp, Body::Ask));
        }
        self.replace_rows(&old, new)
    }

    fn leave_message(&mut self, who: &str, words: String) -> Result<(), Problem> {
        let (address, (me, region)) = (address_of(who)?, self.viewer()?);
        if self.is_walk_up && !region.allows_walk_up_chat() {
            return Err(Problem::invalid(
                "this network allows only emergency texts to and from a gateway’s own page",
            ));
        }
        let look_up =
            self.live_rows(&address, &[Purpose::LookUp])?.into_iter().max_by_key(|own| own.has_word);
        let Own { typed, secret, has_word, .. } = look_up.ok_or_else(not_there)?;
        let name = if self.gives_name { short_name(&self.name) } else { String::new() };
        let message = Message { from: PassedCard::new(name, &region.print(me, self.is_walk_up)), words };
        let whose = Whose { typed, address, secret, has_word };
        let new = self.own(&whose, Purpose::Message, |lock| message.seal(&whose.secret, lock));
        self.replace_rows(&self.live_rows(&whose.address, &[Purpose::Message])?, vec![new])
    }

    /// Saying it again while that is under way changes nothing.
    fn end_rows(&mut self, who: &str, purposes: [Purpose; 2]) -> Result<(), Problem> {
        let address = address_of(who)?;
        if !self.store.own_rows_for(address.as_str())?.iter().any(|own| purposes.contains(&own.purpose)) {
            return Err(not_there());
        }
        self.replace_rows(&self.live_rows(&address, &purposes)?, Vec::new())
    }

    pub(super) fn live_rows(&self, address: &Address, purposes: &[Purpose]) -> Result<Vec<Own>, Problem> {
        let mut rows = self.store.own_rows_for(address.as_str())?;
        rows.retain(|own| purposes.contains(&own.purpose) && !matches!(own.row.body, Body::End(_)));
        Ok(rows)
    }

    /// Takes some rows back and puts others, in one commit.
    pub(super) fn replace_rows(&mut self, old: &[Own], mut new: Vec<Own>) -> Result<(), Problem> {
        let most = if self.is_desk() { MOST_ROWS_AT_DESK } else { MOST_OWN_ROWS };
        if new.len() > old.len() && self.store.count_own_rows()? >= most {
            return Err(Problem::invalid("this app has too many records and look-ups; take some back first"));
        }
        let ends = old.iter().filter(|own| own.row.body.sealed().is_some()).map(|own| {
            let row = Row { name: own.row.name, body: Body::End(own.token) };
            Own { row, at_ms: self.wall_ms(), is_placed: false, ..own.clone() }
        });
        new.splice(..0, ends);
        let store = &self.store;
        store.change_register(|| {
            new.iter().try_for_each(|own| store.keep_own_row(own))?;
            old.iter()
                .try_for_each(|own| store.drop_heard_row(&own.row).and_then(|()| store.drop_own_row(own)))
        })?;
        new.iter().for_each(|own| self.put_row(own));
        Ok(())
    }

    pub(super) fn whose(&self, typed: &str, word: &str) -> Result<Whose, Problem> {
        let (address, has_word) = (address_of(typed)?, !word.trim().is_empty());
        let plain = Secret::plain_word(&word[..word.floor_char_boundary(LONGEST_WORD_BYTES)]);
        // Two Chinese characters say as much as six letters.
        if has_word && (plain.len() < SHORTEST_WORD_CHARS || word.len() > LONGEST_WORD_BYTES) {
            return Err(Problem::invalid("a family word needs 4 to 200 letters or digits"));
        }
        let founder = self.viewer()?.1.plan.succession.founder().map_or([0; 32], |it| it.0);
        Ok(Whose {
            typed: typed.trim().to_owned(),
            secret: Secret::derive(&founder, &address, word),
            address,
            has_word,
        })
    }

    pub(super) fn own(&self, whose: &Whose, purpose: Purpose, body: impl FnOnce(Lock) -> Body) -> Own {
        let token = Token(crate::random());
        Own {
            row: Row { name: whose.secret.name(), body: body(token.lock()) },
            token,
            secret: whose.secret.clone(),
            purpose,
            address: whose.address.as_str().to_owned(),
            typed: whose.typed.clone(),
            has_word: whose.has_word,
            at_ms: self.wall_ms(),
            is_placed: false,
        }
    }

    fn unix_minute(&self) -> u32 {
        (self.wall_ms() / 60_000).try_into().unwrap_or(0)
    }
}

pub(super) fn checked_name(name: &str) -> Result<String, Problem> {
    Some(short_name(name))
        .filter(|it| !it.is_empty())
        .ok_or_else(|| Problem::invalid("a record needs a name"))
}

pub(super) fn checked_words(words: &str) -> Result<String, Problem> {
    let words = Some(words.trim().to_owned()).filter(|it| it.len() <= LONGEST_WORDS_BYTES);
    words.ok_or_else(|| Problem::invalid("these words are too long for one message"))
}

pub(super) fn not_there() -> Problem {
    Problem::new(Cause::NotFound, "this app has no such record or look-up")
}
