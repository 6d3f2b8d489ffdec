//! What the resident sees of her rows, and of those that they have drawn.

use std::collections::BTreeMap;

use harbor_register::{Body, Row, Standing};

use super::sealed::{Message, Record};
use crate::api::{LeftMessage, LookUp, Posting, Problem, Progress, RegisterView, SafeRecord, Trust};
use crate::engine::Engine;
use crate::item::short_name;
use crate::store::{Known, Own, Purpose};

impl Engine {
    pub(in crate::engine) fn show_register(&self) -> Result<RegisterView, Problem> {
        let (mut view, contacts) = (RegisterView::default(), self.named_contacts()?);
        let rows = self.store.own_rows()?;
        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        rows.iter().for_each(|own| by_address.entry(&own.address).or_default().push(own));
        for own in rows.iter().rev() {
            let alike = &by_address[&own.address];
            match own.purpose {
                Purpose::Record | Purpose::Hearsay if !is_replaced(own, alike) => {
                    view.postings.push(self.posting(own, alike)?)
                }
                Purpose::LookUp if !own.has_word => {
                    view.look_ups.push(self.look_up_of(own, alike, &contacts)?)
                }
                _ => {}
            }
        }
        Ok(view)
    }

    /// One that replaces another is done only once that is gone, which matters if only the new one has a family word.
    fn posting(&self, own: &Own, alike: &[&Own]) -> Result<Posting, Problem> {
        let ends = alike.iter().filter(|it| it.purpose == own.purpose && is_end(it));
        let mut posting = Posting {
            who: own.typed.clone(),
            has_word: own.has_word,
            is_second_hand: own.purpose == Purpose::Hearsay,
            record: record_of(own, &own.row, &[]),
            progress: ends.map(|it| self.progress(it)).fold(self.progress(own), Progress::min),
            asked_at_ms: Vec::new(),
            messages: Vec::new(),
        };
        if own.purpose == Purpose::Hearsay {
            return Ok(posting);
        }
        for heard in self.store.heard_rows(own.row.name)? {
            let is_anothers = !alike.iter().any(|it| it.row == heard.row);
            posting
                .asked_at_ms
                .extend((matches!(heard.row.body, Body::Ask(_)) && is_anothers).then_some(heard.at_ms));
            if let Some(Message { from, words }) = Message::open(&own.secret, &heard.row)
                && let Ok(printed) = from.printed()
                && self.store.contact(&printed.card.key)?.is_none_or(|it| it.trust != Trust::Blocked)
            {
                posting.messages.push(LeftMessage {
                    name: short_name(&from.name),
                    card: printed.to_string(),
                    words,
                    at_ms: heard.at_ms,
                });
            }
        }
        Ok(posting)
    }

    fn look_up_of(&self, first: &Own, alike: &[&Own], contacts: &[Known]) -> Result<LookUp, Problem> {
        let message =
            alike.iter().find_map(|it| Some((Message::open(&it.secret, &it.row)?.words, self.progress(it))));
        let (who, at_ms) = (first.typed.clone(), first.at_ms);
        let mut look_up =
            LookUp { who, has_word: false, at_ms, progress: Progress::Done, records: Vec::new(), message };
        for own in alike.iter().filter(|it| it.purpose == Purpose::LookUp) {
            look_up.has_word |= own.has_word;
            look_up.progress = look_up.progress.min(self.progress(own));
            look_up.records.extend(self.records_drawn_by(own, contacts)?);
        }
        // A false date must not put a record above one that is vouched for.
        look_up
            .records
            .sort_by_key(|it| std::cmp::Reverse((it.has_word || it.signed_by.is_some(), it.written_at_ms)));
        Ok(look_up)
    }

    pub(super) fn records_drawn_by(&self, own: &Own, contacts: &[Known]) -> Result<Vec<SafeRecord>, Problem> {
        let mut heard = self.store.heard_rows(own.row.name)?;
        heard.retain(|it| self.store.time_since(it.at_ms) < harbor_register::LIFE);
        Ok(heard.iter().filter_map(|it| record_of(own, &it.row, contacts)).collect())
    }

    /// A stranger's name is only her own word.
    pub(super) fn named_contacts(&self) -> Result<Vec<Known>, Problem> {
        let mut contacts = self.store.contacts(false)?;
        contacts.retain(|it| matches!(it.trust, Trust::Accepted | Trust::Verified) && !it.name.is_empty());
        Ok(contacts)
    }

    pub(super) fn progress(&self, own: &Own) -> Progress {
        let standing = self.register.standings.get(&own.row.id()).filter(|_| self.is_at_register());
        // Since an earlier attachment, a record may have come or been taken back.
        let is_outdated =
            matches!(own.row.body, Body::Ask(_)) && (standing.is_some() || !self.is_at_register());
        match standing {
            _ if own.is_placed && !is_outdated => Progress::Done,
            Some(Standing::Later) => Progress::Limited,
            Some(_) => Progress::OnItsWay,
            None => Progress::Waiting,
        }
    }
}

fn is_end(own: &Own) -> bool {
    matches!(own.row.body, Body::End(_))
}

fn is_replaced(own: &Own, alike: &[&Own]) -> bool {
    let mut later = alike.iter().skip_while(|it| it.row != own.row).skip(1);
    is_end(own) && later.any(|it| it.purpose == own.purpose)
}

fn record_of(own: &Own, row: &Row, contacts: &[Known]) -> Option<SafeRecord> {
    let record = Record::open(&own.secret, row)?;
    let signed_by =
        contacts.iter().find(|it| record.is_signed_by(row, &it.card.key)).map(|it| it.name.clone());
    Some(SafeRecord {
        name: short_name(&record.word.name),
        written_at_ms: i64::from(record.word.unix_minute) * 60_000,
        needs_supplies: record.word.needs_supplies,
        people: Some(record.word.people).filter(|&it| it > 0),
        words: record.word.words,
        is_second_hand: matches!(row.body, Body::Hearsay(_)),
        has_word: own.has_word,
        signed_by,
    })
}
