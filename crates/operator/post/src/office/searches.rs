//! Looks people up in the register for those outside, who write "FIND" and a number or an address.
//!
//! It takes no family word, as every carrier on the way would read that.

use std::time::{Duration, Instant};

use harbor_desktop::api::{self, Command, RegisterChange, RegisterView};
use harbor_register::Address;

use super::Office;
use crate::ledger::OPEN_S;
use crate::way::{Arrival, Kind};
use crate::{hash, now_s, wording};

const KEYWORDS: [&str; 2] = ["find", "buscar"];
/// Reading the register takes longer the more look-ups stand.
const REVIEW_EVERY: Duration = Duration::from_secs(2);
/// For letters that a quota has held back.
const FULL_REVIEW_EVERY: Duration = Duration::from_secs(3600);

/// When the register was last read, and its revision then.
#[derive(Default)]
pub(super) struct Progress(Option<(Instant, u32)>);

fn sought(arrival: &Arrival) -> Option<String> {
    [&*arrival.subject, arrival.words.trim().lines().next().unwrap_or_default()].into_iter().find_map(
        |line| {
            let (keyword, who) = line.trim().split_once(char::is_whitespace)?;
            KEYWORDS.contains(&&*keyword.to_lowercase()).then(|| Address::to_dial(who).ok())?
        },
    )
}

impl Office {
    /// False if it is no look-up.
    pub(super) fn take_search(&mut self, from: &str, arrival: &Arrival) -> anyhow::Result<bool> {
        let Some(who) = sought(arrival).filter(|_| self.settings.look_ups) else { return Ok(false) };
        if self.objection_to(from)?.is_some() {
            return Ok(false);
        }
        let (daily, quota) = (&self.settings.daily, format!("look-ups {from}"));
        let quotas = [(&*quota, daily.look_ups_by_address), ("look-ups", daily.look_ups)];
        let change = RegisterChange::LookUp { who: who.clone(), word: String::new() };
        if !self.ledger.at_once(|| self.ledger.charge(&quotas, &arrival.number.to_string()))?
            || self.try_call::<()>(&Command::ChangeRegister { change })?.is_none()
        {
            // A forged sender must get few letters for it.
            let day = (now_s() / crate::DAY_S).to_string();
            let note = || self.queue_note(from, &["no more", from, &day], wording::TOO_MANY_LOOK_UPS);
            let is_told = self.ledger.at_once(|| {
                self.ledger.charge(&[("refusals", self.settings.daily.look_ups)], &format!("{from} {day}"))
            })?;
            return is_told.then(|| self.ledger.at_once(note)).transpose().and(Ok(true));
        }
        self.searches.0 = None;
        self.ledger.run("REPLACE INTO search VALUES (?, ?, ?, NULL)", (from, who, now_s())).and(Ok(true))
    }

    /// An asker hears once the register has answered, and again whenever the records change.
    pub(super) fn answer_searches(&mut self) -> anyhow::Result<()> {
        let revision = self.session.status().register.revision;
        let is_due = |(at, seen): (Instant, u32)| {
            at.elapsed() > if seen == revision { FULL_REVIEW_EVERY } else { REVIEW_EVERY }
        };
        if !self.settings.look_ups || !self.searches.0.is_none_or(is_due) {
            return Ok(());
        }
        self.searches.0 = Some((Instant::now(), revision));
        let view: RegisterView = self.session.call(&Command::ShowRegister)?;
        let answered = view.look_ups.iter().filter(|it| it.progress == api::Progress::Done);
        let answered = std::collections::BTreeMap::from_iter(
            answered.filter_map(|it| Some((it.who.parse::<Address>().ok()?, it))),
        );
        let sql = "SELECT address, who, at_s, told FROM search";
        for (address, who, at_s, told) in
            self.ledger.rows::<(String, String, i64, Option<String>)>(sql, [])?
        {
            let Some(look_up) = who.parse().ok().and_then(|it| answered.get(&it)) else { continue };
            // The office's owner may have looked for the same person with a word.
            let records = Vec::from_iter(look_up.records.iter().filter(|it| !it.has_word));
            let print = hash(&[&serde_json::to_string(&records)?]).to_string();
            if told.as_ref() != Some(&print) && (told.is_none() || !records.is_empty()) {
                let words = wording::records(Kind::of(&address), &who, &records, now_s());
                self.ledger.at_once(|| {
                    let is_queued =
                        self.queue_note(&address, &[&address, &who, &at_s.to_string(), &print], &words)?;
                    let sql = "UPDATE search SET told = ? WHERE address = ? AND who = ? AND ?";
                    self.ledger.run(sql, (&print, &address, &who, is_queued))
                })?;
            }
        }
        Ok(())
    }

    /// The app's look-up lasts as long as its first asker's, so it is made again for any who came later.
    pub(super) fn end_old_searches(&mut self) -> anyhow::Result<()> {
        self.ledger.run("DELETE FROM search WHERE at_s < ?", [now_s() - OPEN_S])?;
        for (who,) in self.ledger.rows("SELECT DISTINCT who FROM search WHERE ?", [self.settings.look_ups])? {
            let change = RegisterChange::LookUp { who, word: String::new() };
            self.try_call::<()>(&Command::ChangeRegister { change })?;
        }
        Ok(())
    }
}
