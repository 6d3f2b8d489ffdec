//! Which lines say how a relative is. Erasing one of those leaves a *husk*, which has its kind, its time and its place,
//! and no words. So no erasure starts or ends anything.

use harbor_bundle::ResidentKey;
use harbor_client::Repeat;
use serde::{Deserialize, Serialize};

use super::order::PLACE;
use super::{Spelt, Store};
use crate::api::{Item, Message, State};

/// Of each kind, a restatement names so many of the latest words that stand, and so many that have ended.
pub const MOST_MARKS: usize = 64;
/// Earlier releases kept no marks. A writer makes one up from this on, and to a reader all such lines have [`UNMARKED`].
pub const FIRST_MADE_UP: u16 = 1 << 15;
pub const UNMARKED: u16 = u16::MAX;

/// What a line's husk is.
pub(super) const HUSK: &str = "json_object('state', state,
    'item', json(iif(item ->> 'kind' IN ('check_in', 'ask', 'need_ended', 'earlier_emergency'), item, NULL)))";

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

/// What a line has besides its item. It has no words.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Tiding {
    pub mark: Option<u16>,
    pub repeat: Option<Repeat>,
    /// It is there if the line has a restatement.
    pub ends: Option<Vec<u16>>,
    /// The last line of ours that ends a kind of word remembers the marks of those, as their own lines may be erased.
    pub ended_needs: Vec<u16>,
    pub ended_emergencies: Vec<u16>,
}

/// A call for supplies or an emergency.
#[derive(Clone, Copy)]
pub struct Standing {
    pub line: i64,
    pub mark: u16,
    /// The latest line that says it and has not failed.
    pub said: Option<i64>,
}

/// The calls for supplies of one writer, or their emergencies. Each list has the latest last.
#[derive(Default)]
pub struct Pleas {
    pub standing: Vec<Standing>,
    pub ended: Vec<u16>,
    /// The last line that ends them all.
    pub end: Option<i64>,
}

#[derive(Default)]
pub struct Words {
    pub latest: Option<i64>,
    pub check_in: Option<i64>,
    pub ask: Option<i64>,
    pub restatement: Option<i64>,
    pub needs: Pleas,
    /// Until an "I'm safe".
    pub emergencies: Pleas,
    /// The restatements that have ended something.
    named_ends: Vec<i64>,
}

struct Line {
    id: i64,
    item: Option<Item>,
    is_emergency: bool,
    is_theirs: bool,
    tiding: Tiding,
}

impl Item {
    pub(crate) fn ends_needs(&self) -> bool {
        matches!(self, Self::CheckIn { replaces_need: true, .. } | Self::NeedEnded)
    }
}

impl Pleas {
    pub fn lines(&self) -> Vec<i64> {
        self.standing.iter().map(|it| it.line).collect()
    }

    fn add(&mut self, line: &Line, has_failed: bool) {
        let (repeat, said) = (line.tiding.repeat, (!has_failed).then_some(line.id));
        let made_up = if line.is_theirs { UNMARKED } else { FIRST_MADE_UP + (line.id % 0x7FFF) as u16 };
        let mark = repeat.map(|it| it.mark).or(line.tiding.mark).unwrap_or(made_up);
        match repeat.zip(self.standing.iter().position(|it| it.mark == mark)) {
            // The reader may have erased the first. But an emergency itself says more than its repeat.
            Some((repeat, first)) if line.is_theirs && !repeat.is_erased && !repeat.is_emergency => {
                self.standing.remove(first);
            }
            Some((_, first)) => return self.standing[first].said = said.or(self.standing[first].said),
            None => {}
        }
        self.standing.push(Standing { line: line.id, mark, said });
    }

    fn end_all(&mut self, line: &Line, remembered: &[u16]) {
        let unmarked = line.tiding.mark.is_none().then_some(UNMARKED);
        let marks = self.standing.drain(..).map(|it| it.mark);
        let marks = Vec::from_iter(remembered.iter().copied().chain(unmarked).chain(marks));
        self.remember(marks);
        self.end = Some(line.id);
    }

    /// False if none of them stood.
    fn end_named(&mut self, marks: &[u16]) -> bool {
        let ended = Vec::from_iter(self.standing.extract_if(.., |it| marks.contains(&it.mark)));
        self.remember(ended.iter().map(|it| it.mark));
        !ended.is_empty()
    }

    fn remember(&mut self, marks: impl IntoIterator<Item = u16>) {
        for mark in marks {
            self.ended.retain(|&it| it != mark);
            self.ended.push(mark);
            self.ended.drain(..self.ended.len().saturating_sub(MOST_MARKS));
        }
    }
}

impl Words {
    /// Every call for supplies, and the latest emergency.
    pub fn standing(&self) -> impl Iterator<Item = Standing> + use<> {
        self.needs.standing.clone().into_iter().chain(self.emergencies.standing.last().copied())
    }

    pub fn has_had(&self, mark: u16) -> bool {
        let has = |it: &Pleas| it.ended.contains(&mark) || it.standing.iter().any(|it| it.mark == mark);
        has(&self.needs) || has(&self.emergencies)
    }

    /// A word that has failed ends nothing, though a need that has may still have arrived.
    fn take(&mut self, line: &Line, has_failed: bool) {
        let (id, item, tiding) = (line.id, line.item.as_ref(), &line.tiding);
        if !has_failed {
            if let Some(marks) = &tiding.ends {
                self.restatement = Some(id);
                if self.needs.end_named(marks) | self.emergencies.end_named(marks) {
                    self.named_ends.push(id);
                }
            }
            if item.is_some_and(Item::ends_needs) {
                self.needs.end_all(line, &tiding.ended_needs);
            }
            if let Some(Item::CheckIn { needs_supplies: false, .. }) = item {
                self.emergencies.end_all(line, &tiding.ended_emergencies);
            }
        }
        match item {
            Some(&Item::CheckIn { needs_supplies, .. }) => {
                self.check_in = Some(id);
                if needs_supplies {
                    self.needs.add(line, has_failed);
                }
            }
            Some(Item::Ask) => self.ask = Some(id),
            _ => {}
        }
        if line.is_emergency || item == Some(&Item::EarlierEmergency) {
            self.emergencies.add(line, has_failed);
        }
    }

    /// A restatement must be able to name each emergency of ours, but only their latest is shown.
    fn ids(self, most_emergencies: usize) -> impl Iterator<Item = i64> {
        let Self { latest, check_in, ask, restatement, needs, emergencies, named_ends } = self;
        let latest = [latest, check_in, ask, restatement, needs.end, emergencies.end];
        let standing = emergencies.standing.into_iter().rev().take(most_emergencies).chain(needs.standing);
        latest.into_iter().chain(standing.flat_map(|it| [Some(it.line), it.said])).flatten().chain(named_ends)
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
            "SELECT id, coalesce(husk ->> 'state', state), coalesce(husk ->> 'item', item), is_emergency, tiding FROM message
            WHERE id IN (SELECT id FROM message INDEXED BY message_item WHERE contact = ?1 AND item IS NOT NULL
                UNION SELECT id FROM message INDEXED BY message_husk WHERE contact = ?1 AND husk IS NOT NULL
                UNION SELECT id FROM message INDEXED BY message_call WHERE is_emergency AND state = 'received' AND contact = ?1
                UNION SELECT id FROM message INDEXED BY message_tiding WHERE contact = ?1 AND tiding IS NOT NULL
                UNION {} UNION {}) ORDER BY {PLACE}",
            latest("'received'"),
            latest("'received', 'folded', 'discarded', 'unreadable'"),
        );
        let read = |row: &rusqlite::Row<'_>| {
            let (id, Spelt(state), item, is_emergency, tiding) = row.try_into()?;
            let item = Option::<Spelt<Item>>::map(item, |it| it.0);
            let tiding = Option::<Spelt<Tiding>>::map(tiding, |it| it.0).unwrap_or_default();
            Ok((state, Line { id, item, is_emergency, is_theirs: state == State::Received, tiding }))
        };
        let mut tidings = Tidings::default();
        for (state, line) in self.rows(&sql, [hex::encode(key.0)], read)? {
            match state {
                State::Received => {
                    (tidings.theirs.latest, tidings.hidden) = (Some(line.id), None);
                    tidings.theirs.take(&line, false);
                }
                State::Folded | State::Discarded | State::Unreadable => tidings.hidden = Some(line.id),
                State::Waiting | State::Saved | State::Delivered => {
                    tidings.written.take(&line, false);
                    tidings.under_way.take(&line, false);
                    if state == State::Delivered {
                        tidings.delivered.take(&line, false);
                    }
                }
                State::Vacant => {}
                _ => tidings.written.take(&line, true),
            }
        }
        Ok(tidings)
    }

    /// For a line that has just been written.
    pub(super) fn mark_ours(&self, to: &ResidentKey, id: i64, mark: u16) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET tiding = json_set(coalesce(tiding, '{}'), ?, json(?)) WHERE id = ?";
        self.run(sql, ("$.mark", mark, id))?;
        let Words { needs, emergencies, .. } = self.tidings(to)?.written;
        [("$.ended_needs", needs), ("$.ended_emergencies", emergencies)]
            .into_iter()
            .filter(|(_, pleas)| pleas.end == Some(id))
            .try_for_each(|(field, pleas)| self.run(sql, (field, Spelt(pleas.ended), id)))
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
        let (mut ids, Tidings { theirs, written, under_way, delivered, hidden }) =
            (Vec::new(), self.tidings(key)?);
        if self.is_relative(key)? {
            ids.extend(
                [written, under_way, delivered]
                    .into_iter()
                    .flat_map(|it| it.ids(MOST_MARKS))
                    .chain(theirs.ids(1))
                    .chain(hidden),
            );
        } else {
            // The reader may have the resident in her family, and lose an emergency that a check-in must then restate.
            let ours = [written, under_way, delivered].into_iter();
            ids.extend(
                ours.flat_map(|it| Words { emergencies: it.emergencies, ..Words::default() }.ids(MOST_MARKS)),
            );
        }
        let sql = "UPDATE message INDEXED BY message_husk SET husk = NULL, tiding = NULL
            WHERE contact = ? AND husk IS NOT NULL AND id NOT IN (SELECT value FROM json_each(?))";
        self.run(sql, (hex::encode(key.0), Spelt(&ids))).and(Ok(ids))
    }
}
