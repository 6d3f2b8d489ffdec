//! What a node says of itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Notes;

const VERSION: u8 = 6;
/// This, a count and that many silences come before a record that has any.
const WITH_SILENCES: u8 = 7;
/// This, a length and that many bytes of notes come before all of that.
const WITH_NOTES: u8 = 8;
const MOST_SILENCES: usize = 4;
pub(crate) const FIXED_BYTES: usize = 14;
/// With the hindrance, the battery's time and the links. Only the exact counts come after these, in three bytes each.
const BRIEF_BYTES: usize = FIXED_BYTES + 10;
const MOST_EXACT: u64 = (1 << 24) - 1;
/// Counts are logarithms to this base, past the few that are exact. That keeps each within about 4%, up to 160 million.
const COUNT_BASE: f64 = 1.07;
pub(crate) const EXACT_COUNTS: u8 = 16;
const NO_BATTERY: u8 = 0x7F;
const DRAINING: u8 = 0x80;
const SHORT_MINUTES: u32 = 8 * 60;
/// In the byte of the disk. A count and that many backlogs then follow the fixed bytes, and no exact counts do.
const HAS_BACKLOGS: u8 = 0x80;
/// The ninth bit of the troubles is the top one in the byte of the duty.
const DUTY_BITS: u8 = 7;
const DISK_BYTE: usize = 11;
/// Without its notes.
const LARGEST_BYTES: usize = 31;
const MOST_BACKLOGS: usize = (LARGEST_BYTES - FIXED_BYTES - 1) / 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// The program's major, minor and patch versions, of which 4, 6 and 6 bits are kept.
    pub release: [u8; 3],
    /// The low bits of the plan's serial, which come round only after 136 years.
    pub plan: u32,
    /// Of [`Trouble::bit`].
    pub troubles: u16,
    /// The emergencies that it holds for someone else, and all such bundles.
    pub emergencies: u64,
    pub waiting: u64,
    /// Of the allowance of its hardest-pressed modem.
    pub duty_percent: u8,
    /// Of its quota or of its disk, whichever is fuller.
    pub disk_percent: u8,
    pub battery: Option<Battery>,
    pub uptime: Duration,
    /// The number for why an emergency can't leave it, or 0.
    pub hindrance: u8,
    /// A bit for each of its first 64 links, in the plan's order.
    pub links_down: u64,
    /// The bundles that wait for other counties, the most first, each after its row's place in the plan. The rest are zeros.
    pub backlogs: [(u8, u32); MOST_BACKLOGS],
    /// The rows of counties that its radios have heard, each with how many seconds ago that was.
    pub silences: [Option<(u8, u32)>; MOST_SILENCES],
    pub notes: Notes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Battery {
    pub percent: u8,
    pub is_draining: bool,
    /// Until it is flat, if it goes on draining as it does.
    pub minutes_left: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Store,
    Modem,
    Link,
    Listener,
    Plan,
    OtherVersion,
    Other,
    /// Two machines have one key: its own, or a neighbour's.
    SharedKey,
    /// It hears nobody on a channel, and can't tell whether its receiver or its neighbours are at fault.
    Silence,
}

impl Battery {
    /// Whether someone should see to it before the night is out.
    pub fn is_short(&self) -> bool {
        self.minutes_left.is_some_and(|minutes| minutes < SHORT_MINUTES)
    }
}

impl Trouble {
    pub const ALL: [Self; 9] = [
        Self::Store,
        Self::Modem,
        Self::Link,
        Self::Listener,
        Self::Plan,
        Self::OtherVersion,
        Self::Other,
        Self::SharedKey,
        Self::Silence,
    ];

    pub fn bit(self) -> u16 {
        1 << self as u8
    }
}

impl Record {
    pub fn link_bits(are_down: impl Iterator<Item = bool>) -> u64 {
        (0..u64::BITS).zip(are_down).fold(0, |bits, (place, is_down)| bits | u64::from(is_down) << place)
    }

    pub fn largest_backlogs(all: impl Iterator<Item = (usize, u64)>) -> [(u8, u32); MOST_BACKLOGS] {
        let mut all = Vec::from_iter(
            all.filter(|it| it.1 > 0).map(|(row, count)| (row as u8, grow(shrink(count)) as u32)),
        );
        all.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        std::array::from_fn(|place| all.get(place).copied().unwrap_or_default())
    }

    pub fn silences(mut all: impl Iterator<Item = (usize, u64)>) -> [Option<(u8, u32)>; MOST_SILENCES] {
        std::array::from_fn(|_| all.next().map(|(row, ago_s)| (row as u8, grow(shrink(ago_s)) as u32)))
    }

    /// By the link's place among this node's. `None` past those that a record tells of.
    pub fn is_link_down(&self, place: usize) -> Option<bool> {
        Some(self.links_down.checked_shr(place.try_into().ok()?)? & 1 == 1)
    }

    pub fn encode(&self) -> Vec<u8> {
        match self.notes.encode() {
            notes if notes.is_empty() => self.encode_without_notes(),
            notes => [&[WITH_NOTES, notes.len() as u8], &notes[..], &self.encode_without_notes()].concat(),
        }
    }

    fn encode_without_notes(&self) -> Vec<u8> {
        let rest = self.encode_rest();
        let room = (LARGEST_BYTES - brief(&rest).len()).saturating_sub(2) / 2;
        let told = self.silences.iter().flatten().take(room).map(|&(row, ago_s)| [row, shrink(ago_s.into())]);
        match Vec::from_iter(told) {
            told if told.is_empty() => rest,
            told => [&[WITH_SILENCES, told.len() as u8], told.as_flattened(), brief(&rest)].concat(),
        }
    }

    fn encode_rest(&self) -> Vec<u8> {
        let [major, minor, patch] = self.release.map(u16::from);
        let release = (major.min(15) << 12 | minor.min(63) << 6 | patch.min(63)).to_be_bytes();
        let plan = self.plan.to_be_bytes();
        let battery = self.battery.map_or(NO_BATTERY, |battery| {
            battery.percent.min(100) | if battery.is_draining { DRAINING } else { 0 }
        });
        let [emergencies, waiting, uptime] =
            [self.emergencies, self.waiting, self.uptime.as_secs() / 60].map(shrink);
        let ([troubles, ninth], disk) = (self.troubles.to_le_bytes(), self.disk_percent.min(100));
        let duty = self.duty_percent.min((1 << DUTY_BITS) - 1) | ninth << DUTY_BITS;
        let fixed: [u8; FIXED_BYTES] = [
            VERSION,
            release[0],
            release[1],
            plan[0],
            plan[1],
            plan[2],
            plan[3],
            troubles,
            emergencies,
            waiting,
            duty,
            disk,
            battery,
            uptime,
        ];
        let left =
            self.battery.and_then(|it| it.minutes_left).map_or(0, |it| shrink(it.into()).saturating_add(1));
        let mut bytes = [&fixed[..], &[self.hindrance, left], &self.links_down.to_le_bytes()].concat();
        if self.backlogs[0].1 > 0 {
            bytes.truncate(brief(&bytes).len());
            let told = self.backlogs.iter().filter(|it| it.1 > 0).take((LARGEST_BYTES - bytes.len() - 1) / 2);
            let told = Vec::from_iter(told.map(|&(row, count)| [row, shrink(count.into())]));
            bytes[DISK_BYTE] |= HAS_BACKLOGS;
            bytes.splice(FIXED_BYTES..FIXED_BYTES, [&[told.len() as u8], told.as_flattened()].concat());
            return bytes;
        }
        let counts = [self.emergencies, self.waiting];
        if [emergencies, waiting].map(grow) == counts {
            return brief(&bytes).to_vec();
        }
        counts.iter().for_each(|count| bytes.extend(&count.min(&MOST_EXACT).to_le_bytes()[..3]));
        bytes
    }

    /// `None` for another version's, which nodes pass on all the same.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (notes, bytes) = split_notes(bytes);
        let notes = Notes::decode(notes.get(2..).unwrap_or_default())?;
        let (silences, bytes) = match bytes {
            [WITH_SILENCES, count, rest @ ..] => rest.split_at_checked(2 * usize::from(*count))?,
            _ => (&[][..], bytes),
        };
        let &[
            VERSION,
            r0,
            r1,
            p0,
            p1,
            p2,
            p3,
            troubles,
            emergencies,
            waiting,
            duty,
            disk,
            battery,
            uptime,
            ref tail @ ..,
        ] = bytes
        else {
            return None;
        };
        let release = u16::from_be_bytes([r0, r1]);
        let (told, tail) = match tail.split_first().filter(|_| disk & HAS_BACKLOGS != 0) {
            Some((&count, rest)) => rest.split_at_checked(2 * usize::from(count))?,
            None => (&[][..], tail),
        };
        let (tail, exact) = tail.split_at(tail.len().min(BRIEF_BYTES - FIXED_BYTES));
        let [emergencies, waiting] = match *exact.as_chunks().0 {
            [emergencies, waiting] => {
                [emergencies, waiting].map(|[a, b, c]| u32::from_le_bytes([a, b, c, 0]).into())
            }
            _ => [emergencies, waiting].map(grow),
        };
        let (percent, is_draining) = (battery & !DRAINING, battery & DRAINING != 0);
        let minutes_left = tail.get(1).and_then(|left| left.checked_sub(1)).map(|left| grow(left) as u32);
        Some(Self {
            notes,
            release: [release >> 12, release >> 6 & 63, release & 63].map(|part| part as u8),
            plan: u32::from_be_bytes([p0, p1, p2, p3]),
            troubles: u16::from_le_bytes([troubles, duty >> DUTY_BITS]),
            emergencies,
            waiting,
            duty_percent: duty % (1 << DUTY_BITS),
            disk_percent: disk & !HAS_BACKLOGS,
            backlogs: Self::largest_backlogs(
                told.as_chunks().0.iter().map(|&[row, count]| (row.into(), grow(count))),
            ),
            silences: Self::silences(
                silences.as_chunks().0.iter().map(|&[row, ago]| (row.into(), grow(ago))),
            ),
            battery: (percent <= 100).then_some(Battery { percent, is_draining, minutes_left }),
            uptime: Duration::from_secs(60 * grow(uptime)),
            hindrance: tail.first().copied().unwrap_or(0),
            links_down: tail.iter().skip(2).rev().fold(0, |bits, &byte| bits << u8::BITS | u64::from(byte)),
        })
    }

    /// Whether nothing has changed that a link should carry at once.
    pub(crate) fn is_routine_after(&self, old: &Self) -> bool {
        old.gist() == self.gist()
            && (old.links_down, old.emergencies) == (self.links_down, self.emergencies)
            && old.notes == self.notes
    }

    /// What an operator would act on. A change in it is news, and goes ahead of a mere refresh.
    pub(crate) fn gist(&self) -> impl PartialEq + use<> {
        let battery =
            self.battery.map(|battery| (battery.percent / 25, battery.is_draining, battery.is_short()));
        let levels = (self.duty_percent >= 90, self.disk_percent >= 75, (self.waiting / 10 + 1).ilog10());
        (
            self.release,
            self.plan,
            self.troubles,
            self.hindrance,
            battery,
            levels,
            self.notes.update.settled(),
            self.notes.fallen,
        )
    }
}

/// A record as it goes where room is scarce: with rounded counts, and no zeros at its end.
pub(crate) fn brief(bytes: &[u8]) -> &[u8] {
    let (notes, rest) = split_notes(bytes);
    &bytes[..notes.len() + brief_without_notes(rest).len()]
}

/// The first part has its two bytes of header.
fn split_notes(bytes: &[u8]) -> (&[u8], &[u8]) {
    let length = if let [WITH_NOTES, length, ..] = bytes { 2 + usize::from(*length) } else { 0 };
    bytes.split_at(length.min(bytes.len()))
}

fn brief_without_notes(bytes: &[u8]) -> &[u8] {
    let mut bytes = match bytes {
        [VERSION, ..] if bytes.get(DISK_BYTE).is_some_and(|disk| disk & HAS_BACKLOGS == 0) => {
            &bytes[..bytes.len().min(BRIEF_BYTES)]
        }
        _ => return bytes,
    };
    while bytes.len() > FIXED_BYTES
        && let [rest @ .., 0] = bytes
    {
        bytes = rest;
    }
    bytes
}

pub(crate) fn shrink(count: u64) -> u8 {
    let exact = f64::from(EXACT_COUNTS);
    let count = count as f64;
    (if count <= exact { count } else { exact + (count / exact).log(COUNT_BASE).round() }) as u8
}

pub(crate) fn grow(byte: u8) -> u64 {
    let steps = byte.saturating_sub(EXACT_COUNTS);
    (f64::from(byte - steps) * COUNT_BASE.powi(steps.into())).round() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_exact_on_a_link_and_take_no_more_air_for_that() {
        let record = Record { emergencies: 41, waiting: 1585, ..Record::default() };
        let bytes = record.encode();
        assert_eq!((Record::decode(&bytes), brief(&bytes).len()), (Some(record), FIXED_BYTES));
        assert_eq!(Record::decode(brief(&bytes)).map(|record| record.waiting), Some(1593));
    }

    #[test]
    fn notes_take_only_their_own_bytes_and_leave_counts_exact() {
        let mut record = Record { waiting: 1585, ..Record::default() };
        record.notes.riding[0] = crate::Rounded::of(7);
        let bytes = record.encode();
        assert_eq!(Record::decode(&bytes), Some(record));
        assert_eq!(Record::decode(brief(&bytes)).map(|it| it.notes), Some(record.notes));
        assert_eq!(brief(&bytes).len(), FIXED_BYTES + 2 + record.notes.encode().len());
    }

    #[test]
    fn the_largest_backlogs_for_other_counties_take_the_room_that_is_left() {
        let backlogs = Record::largest_backlogs((0..12).zip(0..));
        for (links_down, told) in [(0, 8), (1, 6), (u64::MAX, 3)] {
            let mut record = Record { backlogs, links_down, disk_percent: 100, ..Record::default() };
            let bytes = record.encode();
            record.backlogs[told..].fill((0, 0));
            assert!(bytes.len() <= LARGEST_BYTES && backlogs[0] == (11, 11));
            assert_eq!(Record::decode(brief(&bytes)), Some(record));
        }
    }

    #[test]
    fn version_6_keeps_its_bytes_and_counts_stay_within_4_percent() {
        let record = Record {
            silences: Default::default(),
            notes: Default::default(),
            release: [0, 2, 1],
            plan: 0x6789_ABCD,
            troubles: Trouble::Modem.bit() | Trouble::Silence.bit(),
            emergencies: 3,
            waiting: 16,
            duty_percent: 91,
            disk_percent: 7,
            battery: Some(Battery { percent: 40, is_draining: true, minutes_left: Some(12) }),
            uptime: Duration::from_secs(300),
            hindrance: 3,
            links_down: 0x0102,
            backlogs: Default::default(),
        };
        let bytes = [6, 0, 0x81, 0x67, 0x89, 0xAB, 0xCD, 2, 3, 16, 0x80 | 91, 7, 0xA8, 5, 3, 13, 2, 1];
        assert_eq!((record.encode(), Record::decode(&bytes)), (bytes.to_vec(), Some(record)));
        assert_eq!(Record::decode(&Record::default().encode()), Some(Record::default()));
        assert_eq!(Record::decode(&[3; 14]), None);
        for count in (0..3000).chain([100_000, 16_000_000]) {
            assert!(grow(shrink(count)).abs_diff(count) as f64 <= 0.04 * count as f64 + 0.5, "{count}");
        }
    }
}
