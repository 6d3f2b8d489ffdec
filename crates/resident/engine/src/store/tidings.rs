//! Which lines say how a relative is. Erasing one of those leaves a *husk*, which has its kind, its time and its place,
//! and no words. So no erasure starts or ends anything.

use harbor_bundle::ResidentKey;

use super::order::PLACE;
use super::{Spelt, Store};
use crate::api::{Item, Message, State};

/// What a line's husk is.
pub(super) const HUSK: &str = "json_object('state', state,
    'item', json(iif(item ->> 'kind' IN ('check_in', 'ask', 'need_ended'), item, NULL)))";

/// The ids of lines. The latest is the last in its sender's order, whenever it came and whatever any clock said.
#[derive(Default)]
pub struct Tidings {
    pub theirs: Words,
    /// All that the resident wrote, those of them that have not failed, and those that are confirmed.
    pub written: Words,
    pub under_way: Words,
    pub delivered: Words,
    /// Of their lines that are folded, discarded or unreadable, the latest, if no other is later.
    pub hidden: Option<i64>,
}

#[derive(Default)]
pub struct Words {
    pub latest: Option<i64>,
    pub check_in: Option<i64>,
    pub ask: Option<i64>,
    pub needs: Vec<i64>,
    /// Unless an "I'm safe" is later.
    pub emergency: Option<i64>,
    safe: Option<i64>,
    pub end_of_needs: Option<i64>,
}

impl Item {
    pub(crate) fn ends_needs(&self) -> bool {
        matches!(self, Self::CheckIn { replaces_need: true, .. } | Self::NeedEnded)
    }
}

impl Words {
    /// A word that has failed ends nothing, though a need that has may still have arrived.
    fn take(&mut self, id: i64, item: Option<&Item>, has_failed: bool) {
        if item.is_some_and(Item::ends_needs) && !has_failed {
            (self.needs, self.end_of_needs) = (Vec::new(), Some(id));
        }
        match item {
            Some(Item::CheckIn { needs_supplies: true, repeats, .. }) => {
                self.needs.retain(|&need| Some(need) != *repeats || has_failed);
                self.needs.push(id);
                self.check_in = Some(id);
            }
            Some(Item::CheckIn { .. }) => {
                (self.check_in, self.safe, self.emergency) = (Some(id), Some(id), None)
            }
            Some(Item::Ask) => self.ask = Some(id),
            _ => {}
        }
    }

    fn ids(self) -> impl Iterator<Item = i64> {
        let Self { latest, check_in, ask, needs, emergency, safe, end_of_needs } = self;
        [latest, check_in, ask, emergency, safe, end_of_needs].into_iter().flatten().chain(needs)
    }
}

impl Store {
    pub fn tidings(&self, key: &ResidentKey) -> rusqlite::Result<Tidings> {
        let latest = |states| {
            format!(
                "SELECT * FROM (SELECT id FROM message WHERE contact = ?1 AND state IN ({states}) ORDER BY {PLACE} DESC LIMIT 1)"
            )
        };
        let sql = format!(
            "SELECT id, coalesce(husk ->> 'state', state), coalesce(husk ->> 'item', item), is_emergency FROM message
            WHERE id IN (SELECT id FROM message INDEXED BY message_item WHERE contact = ?1 AND item IS NOT NULL
                UNION SELECT id FROM message INDEXED BY message_husk WHERE contact = ?1 AND husk IS NOT NULL
                UNION SELECT id FROM message INDEXED BY message_call WHERE is_emergency AND state = 'received' AND contact = ?1
                UNION {} UNION {}) ORDER BY {PLACE}",
            latest("'received'"),
            latest("'received', 'folded', 'discarded', 'unreadable'"),
        );
        let read = |row: &rusqlite::Row<'_>| <(i64, Spelt<State>, Option<Spelt<Item>>, bool)>::try_from(row);
        let mut tidings = Tidings::default();
        for (id, Spelt(state), item, is_emergency) in self.rows(&sql, [hex::encode(key.0)], read)? {
            let item = item.as_ref().map(|item| &item.0);
            match state {
                State::Received => {
                    (tidings.theirs.latest, tidings.hidden) = (Some(id), None);
                    tidings.theirs.take(id, item, false);
                    tidings.theirs.emergency = is_emergency.then_some(id).or(tidings.theirs.emergency);
                }
                State::Folded | State::Discarded | State::Unreadable => tidings.hidden = Some(id),
                State::Waiting | State::Saved | State::Delivered => {
                    tidings.written.take(id, item, false);
                    tidings.under_way.take(id, item, false);
                    tidings.delivered.take(id, item.filter(|_| state == State::Delivered), false);
                }
                _ => tidings.written.take(id, item, true),
            }
        }
        Ok(tidings)
    }

    /// A line, or as much of it as its husk tells.
    pub fn tiding(&self, id: i64) -> rusqlite::Result<Option<Message>> {
        let sql = "SELECT husk ->> 'state', husk ->> 'item' FROM message WHERE id = ? AND husk IS NOT NULL";
        let husk = self.rows(sql, [id], |row| <(Spelt<State>, Option<Spelt<Item>>)>::try_from(row))?.pop();
        Ok(self.message(id)?.map(|line| match husk {
            Some((Spelt(state), item)) => Message { state, item: item.map(|item| item.0), ..line },
            None => line,
        }))
    }

    pub fn husks(&self, key: &ResidentKey) -> rusqlite::Result<Vec<i64>> {
        let sql = "SELECT id FROM message INDEXED BY message_husk WHERE contact = ? AND husk IS NOT NULL";
        self.rows(sql, [hex::encode(key.0)], |row| row.get(0))
    }

    /// The lines of this sender that must leave a husk. It lets go of any other husks of theirs.
    pub(super) fn review_husks(&self, key: &ResidentKey) -> rusqlite::Result<Vec<i64>> {
        let mut ids = Vec::new();
        if self.is_relative(key)? {
            let Tidings { theirs, written, under_way, delivered, hidden } = self.tidings(key)?;
            ids.extend(
                [theirs, written, under_way, delivered].into_iter().flat_map(Words::ids).chain(hidden),
            );
        }
        let sql = "UPDATE message INDEXED BY message_husk SET husk = NULL
            WHERE contact = ? AND husk IS NOT NULL AND id NOT IN (SELECT value FROM json_each(?))";
        self.run(sql, (hex::encode(key.0), Spelt(&ids))).and(Ok(ids))
    }
}
