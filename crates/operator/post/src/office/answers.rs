//! Passes in what answers a postcard, and nothing else. It never guesses whose an answer is.

use std::time::{Duration, Instant};

use harbor_desktop::api::{Content, Fate, Item, State};

use super::Office;
use crate::ledger::{OPEN_S, Postcard};
use crate::way::{Arrival, Kind};
use crate::{now_s, wording};

/// A quota with no limit, which notes the answers that are still worth sending again.
pub(super) const PASSED: &str = "passed";
/// The rest would take the air of a dozen texts.
const LONGEST_ANSWER_BYTES: usize = 2000;
/// A sender can be forged, and each text costs money.
const MOST_DISOWNED_A_DAY: u32 = 100;

impl Office {
    pub(super) fn take_arrivals(&mut self, kind: Kind) -> anyhow::Result<()> {
        let (began, pause) = (Instant::now(), Duration::from_secs(self.settings.poll_s.into()));
        let Some(outlet) = self.outlets[kind as usize].as_mut().filter(|it| began >= it.next_poll) else {
            return Ok(());
        };
        let arrivals = outlet.way.arrivals();
        outlet.next_poll = Instant::now() + pause.max(3 * began.elapsed());
        outlet.note(kind, true, arrivals.as_ref().err().map(|error| format!("{error:#}")));
        let arrivals = arrivals.unwrap_or_default();
        for arrival in &arrivals {
            if self.take_arrival(kind, arrival, &arrivals)?
                && let Some(outlet) = &mut self.outlets[kind as usize]
                && let Err(error) = outlet.way.finish(arrival.number)
            {
                outlet.note(kind, true, Some(format!("{error:#}")));
                break;
            }
        }
        Ok(())
    }

    /// False if it is left, for a later round or for another office.
    fn take_arrival(&mut self, kind: Kind, arrival: &Arrival, all: &[Arrival]) -> anyhow::Result<bool> {
        let from = self.address(&arrival.from).filter(|it| Kind::of(it) == kind);
        if let Some(from) = from.as_deref().filter(|_| !arrival.is_automatic)
            && self.take_search(from, arrival)?
        {
            return Ok(true);
        }
        match (kind, from) {
            (Kind::Email, from) => self.take_email(from, arrival),
            (Kind::Text, Some(from)) => self.take_text(&from, arrival, all),
            (Kind::Text, None) => Ok(true),
        }
    }

    /// A sender's address is easily forged, so only a token makes an answer.
    fn take_email(&mut self, from: Option<String>, arrival: &Arrival) -> anyhow::Result<bool> {
        let known = arrival.tokens.iter().find_map(|it| self.ledger.postcard(it).transpose());
        let Some(postcard) = known.transpose()? else {
            let writer = from.filter(|_| !arrival.tokens.is_empty());
            return writer
                .map_or(Ok(()), |from| self.disown(&from, arrival, wording::UNPLACED))
                .and(Ok(false));
        };
        if postcard.is_borrowed && (0..self.settings.takeover_s.into()).contains(&(now_s() - arrival.at_s)) {
            return Ok(false);
        }
        if arrival.is_bounce {
            return self.settle(&postcard.token, Fate::Returned).and(Ok(true));
        }
        if self.take_wish(&postcard.address, arrival)? {
            return Ok(true);
        }
        let words = match from {
            Some(from) if from == postcard.address => arrival.words.clone(),
            // The postcard may have been forwarded.
            _ => format!("<{}>\n{}", arrival.from.escape_debug(), arrival.words),
        };
        self.pass_in(&postcard, arrival, &words)
    }

    /// It may answer a postcard that a resident's app will remind us of. Until then its writer must not think that she was heard.
    pub(super) fn disown(&self, from: &str, arrival: &Arrival, words: &str) -> anyhow::Result<()> {
        let is_due =
            self.peers().is_empty() || now_s() - arrival.at_s > 2 * i64::from(self.settings.takeover_s);
        if is_due && !arrival.is_automatic && self.may_write_back(from, arrival)? {
            self.reply(from, arrival, words)?;
        }
        Ok(())
    }

    fn may_write_back(&self, address: &str, arrival: &Arrival) -> anyhow::Result<bool> {
        Ok(self.ledger.count("SELECT 1 FROM postcard WHERE address = ?", [address])? > 0
            || self.ledger.charge(&[("unknown", MOST_DISOWNED_A_DAY)], &arrival.number.to_string())?)
    }

    /// True if it says nothing else.
    pub(super) fn take_wish(&mut self, address: &str, arrival: &Arrival) -> anyhow::Result<bool> {
        let is_signature = |line: &str| line.starts_with("--") || line.starts_with("Sent from");
        let said = Vec::from_iter(arrival.words.lines().take_while(|it| !is_signature(it))).join(" ");
        let is_stop = match &*said.trim().to_lowercase() {
            "stop" => true,
            "start" if self.ledger.has_stopped(address)? => false,
            _ => return Ok(false),
        };
        if is_stop && self.may_write_back(address, arrival)? {
            self.reply(address, arrival, wording::STOPPED)?;
        }
        self.ledger.note_wish(address, is_stop, arrival.at_s)?;
        self.share_wish(address, is_stop, arrival.at_s).and(Ok(said.trim() == arrival.words.trim()))
    }

    pub(super) fn reply(&self, address: &str, arrival: &Arrival, words: &str) -> anyhow::Result<bool> {
        let about = ["reply", &arrival.number.to_string(), words];
        Ok(arrival.is_automatic
            || self.ledger.at_once(|| self.queue_note(address, &about, words)).and(Ok(true))?)
    }

    /// Past its quota an answer waits. It is finished once a node has it, so that it outlasts this office.
    pub(super) fn pass_in(
        &mut self,
        postcard: &Postcard,
        arrival: &Arrival,
        words: &str,
    ) -> anyhow::Result<bool> {
        if arrival.at_s - postcard.taken_s > OPEN_S {
            return self.reply(&postcard.address, arrival, &wording::too_late(postcard));
        }
        let (number, quota) =
            (arrival.number.to_string(), format!("answers {} {}", postcard.resident, postcard.address));
        let quotas = [(&*quota, self.settings.daily.answers), (PASSED, u32::MAX)];
        if !self.ledger.at_once(|| self.ledger.charge(&quotas, &number))? {
            return Ok(false);
        }
        let is_partial = arrival.is_partial || words.len() > LONGEST_ANSWER_BYTES;
        let item = Item::PostAnswer { from: postcard.to.clone(), number: arrival.number, is_partial };
        let words = words[..words.floor_char_boundary(LONGEST_ANSWER_BYTES)].trim().to_owned();
        let sent = self.write(&postcard.card, &["answer", &number], Content::Item { item, words })?;
        Ok(sent.is_none_or(|it| it.state != State::Waiting))
    }
}
