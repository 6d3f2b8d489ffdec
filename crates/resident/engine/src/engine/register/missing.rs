//! Reports of missing people. Each is ordinary mail to the nearest dispatchers, and so is its closing, from either side.
//! A dispatcher's app looks each person up. A record only marks her as reported safe.

use std::collections::BTreeMap;

use harbor_register::{Address, Body, Secret};

use super::address_of;
use super::writing::{checked_name, checked_words, not_there};
use crate::api::{Content, Item, Label, MissingPerson, MissingReport, Problem, Progress, State};
use crate::engine::Engine;
use crate::party;
use crate::store::{MissingLine, Purpose};

/// Each takes a slow hash, and a call may be waiting behind them.
const SOUGHT_A_TICK: usize = 4;

impl Engine {
    pub(super) fn report_missing(&mut self, who: &str, name: &str, words: &str) -> Result<(), Problem> {
        address_of(who)?;
        let item = Item::Missing { who: who.trim().to_owned(), name: checked_name(name)?, is_closed: false };
        let (content, (me, region)) = (Content::Item { item, words: checked_words(words)? }, self.viewer()?);
        let mut desks = region.desks_for(me, self.network.gateway().unwrap_or(me.home));
        desks.retain(|desk| desk.is_default);
        if desks.is_empty() {
            return Err(Problem::invalid("this network has no other desk to report to"));
        }
        desks.iter().try_for_each(|desk| self.send_report(&desk.key, &content))
    }

    pub(super) fn close_reports(&mut self, who: &str) -> Result<(), Problem> {
        let reports = self.reports()?.remove(&address_of(who)?).ok_or_else(not_there)?;
        for MissingReport { contact, who, name, .. } in reports.into_iter().filter(|it| !it.is_closed) {
            let item = Item::Missing { who, name, is_closed: true };
            self.send_report(&contact, &Content::Item { item, words: String::new() })?;
        }
        Ok(())
    }

    /// A walk-up page's form has said who could read it.
    fn send_report(&mut self, contact: &str, content: &Content) -> Result<(), Problem> {
        self.agree(contact)?;
        self.send(contact, Label::random(), content).map(drop)
    }

    /// One for each address, however many have reported it and however they typed it. Those that are open come first,
    /// and of those the oldest.
    pub(in crate::engine) fn missing_people(&self) -> Result<Vec<MissingPerson>, Problem> {
        let (mut people, contacts) = (Vec::new(), self.named_contacts()?);
        for (address, mut reports) in self.reports()? {
            reports.sort_by_key(|it| it.written_at_ms);
            let mut look_ups = self.store.own_rows_for(address.as_str())?;
            look_ups.retain(|own| matches!(own.row.body, Body::Ask(_)));
            let records = look_ups.iter().map(|own| self.records_drawn_by(own, &contacts));
            let mut records = records.collect::<Result<Vec<_>, _>>()?.concat();
            records.dedup();
            people.push(MissingPerson {
                who: reports[0].who.clone(),
                is_open: reports.iter().any(|it| !it.is_closed),
                look_up: look_ups.iter().map(|own| self.progress(own)).max().unwrap_or(Progress::Waiting),
                reports,
                records,
            });
        }
        people.sort_by_key(|it| (!it.is_open, it.reports[0].written_at_ms));
        Ok(people)
    }

    /// A household may share a number, so one asker's reports of two names are two.
    fn reports(&self) -> Result<BTreeMap<Address, Vec<MissingReport>>, Problem> {
        let (mut all, region) = (BTreeMap::<_, Vec<MissingReport>>::new(), self.viewer()?.1);
        for MissingLine { contact, contact_name, state, item, words, written_at_ms } in
            self.store.missing_lines()?
        {
            let Item::Missing { who, name, is_closed } = item else { continue };
            let Some((address, key)) = who.parse::<Address>().ok().zip(party::key(&contact)) else {
                continue;
            };
            let is_ours = state != State::Received;
            let has_failed =
                matches!(state, State::Expired | State::Refused | State::Cancelled | State::Withheld);
            let is_with_desk = self.is_desk() || is_ours || region.desk(&key).is_some();
            // A dispatcher's closing stands though its asker never hears of it.
            if !is_with_desk || has_failed && !(is_closed && self.is_desk()) {
                continue;
            }
            let reports = all.entry(address).or_default();
            let earlier = reports.iter().position(|it| {
                it.contact == contact && Secret::plain_word(&it.name) == Secret::plain_word(&name)
            });
            if is_closed {
                earlier.into_iter().for_each(|it| reports[it].is_closed = true);
            } else if is_ours || self.is_desk() {
                earlier.into_iter().for_each(|it| drop(reports.remove(it)));
                let contact_name = region.desk(&key).map_or(contact_name, |(name, _)| name.to_owned());
                reports.push(MissingReport {
                    contact,
                    contact_name,
                    state,
                    who,
                    name,
                    words,
                    written_at_ms,
                    is_closed,
                });
            }
        }
        all.retain(|_, reports| !reports.is_empty());
        Ok(all)
    }

    pub(super) fn seek_missing(&mut self) -> Result<(), Problem> {
        let count = self.store.count_missing_lines()?;
        if std::mem::replace(&mut self.register.missing_lines, count) != count {
            let mut open = if self.is_desk() { self.reports()? } else { BTreeMap::new() };
            open.retain(|_, reports| reports.iter().any(|it| !it.is_closed));
            self.register.unsought =
                open.into_iter().map(|(address, mut all)| (address, all.remove(0).who)).collect();
            self.note_register_change();
        }
        let mut new = Vec::new();
        while new.len() < SOUGHT_A_TICK
            && let Some((address, who)) = self.register.unsought.pop()
        {
            if self.live_rows(&address, &[Purpose::Missing])?.is_empty() {
                new.push(self.own(&self.whose(&who, "")?, Purpose::Missing, Body::Ask));
            }
        }
        if new.is_empty() { Ok(()) } else { self.replace_rows(&[], new) }
    }
}
