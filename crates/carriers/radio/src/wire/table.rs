//! A batch's table: all that its bundles have but their tags and ciphertexts.
//!
//! Rows come in *groups* that share a [`Style`] and a home, and by hint within a group. Each field costs about what it
//! says that the rows before it did not. Nothing is carried from one batch to the next.

use harbor_bundle::cover::Cover;
use harbor_bundle::{Kind, Lane, Lifetime, Standing, Trail};
use harbor_region::CountyCode;

use super::Malformed;
use super::coder::{CHANCE_BITS, Coder, Flag, Number, Repeating};
use super::covers::Covers;

const NODE_ORDER: u32 = 9;
/// In place of a kind, it says that an [`Abroad`] comes first. So mail that stays in its county has no bits for that.
const ABROAD: u8 = 7;
/// What many hops round off an age must stay within what an app allows for.
const LONGEST_STEP_S: u32 = 32;
const HINTS: u64 = 1 << u16::BITS;

/// The fields that seldom differ.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Style {
    pub overland: bool,
    pub kind: u8,
    pub standing: u8,
    pub lifetime: u8,
    pub redirects: u8,
    /// `None` for the home.
    pub target: Option<u16>,
    pub abroad: Abroad,
    /// Of its age's count. Only a message has it, as only that has a date to be checked by it.
    pub is_unbroken: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Abroad {
    pub home: Option<CountyCode>,
    pub target: Option<CountyCode>,
    pub trail: Trail,
}

impl Abroad {
    fn code(self, coder: &mut impl Coder, lane: Lane) -> Self {
        let home = county(coder, self.home);
        let is_elsewhere = { Flag::SELDOM }.code(coder, self.target != self.home);
        let target = if is_elsewhere { county(coder, self.target) } else { home };
        let mut trail = Trail {
            crossings: byte(Number::new(1).code(coder, self.trail.crossings)),
            is_overland: { Flag::EVEN }.code(coder, self.trail.is_overland),
            ..Trail::NONE
        };
        if { Flag::RARE }.code(coder, self.trail.dead_ends != trail.dead_ends) {
            trail.dead_ends = self.trail.dead_ends.map(|it| county(coder, it));
        }
        if { Flag::SELDOM }.code(coder, self.trail.nearest.is_some()) {
            trail.nearest =
                Number::new(9).code(coder, self.trail.nearest.map_or(0, u32::from)).try_into().ok();
        }
        let mut is_named = if trail.is_imported() && !lane.is_urgent() { Flag::EVEN } else { Flag::RARE };
        if is_named.code(coder, self.trail.brought_by.is_some()) {
            let row = Number::new(2).code(coder, self.trail.brought_by.map_or(0, u8::from));
            trail.brought_by = byte(row).try_into().ok();
        }
        Self { home, target, trail }
    }
}

fn county(coder: &mut impl Coder, county: Option<CountyCode>) -> Option<CountyCode> {
    { Flag::EVEN }.code(coder, county.is_some()).then_some(())?;
    (coder.bits(u16::BITS, county.map_or(0, |it| it.0.get())) as u16).try_into().ok().map(CountyCode)
}

#[derive(Clone, Copy, Default)]
pub struct Row {
    pub style: Style,
    pub home: u16,
    pub hint: u16,
    pub deferral: u8,
    pub budget: u8,
    pub age_s: u32,
    pub cover: Option<Cover>,
    /// How many follow the cover. The last row leaves this out, as it takes what remains.
    pub bytes: usize,
}

pub fn tells_counting(kind: u8) -> bool {
    [Kind::Emergency, Kind::Normal, Kind::Bulk].map(|it| it as u8).contains(&kind)
}

fn byte(value: u32) -> u8 {
    value.try_into().unwrap_or(u8::MAX)
}

fn node(value: u32) -> u16 {
    value.try_into().unwrap_or(u16::MAX)
}

/// The fraction and the result are out of 2^31.
fn power(fraction: u64, exponent: usize) -> u64 {
    (0..=exponent.ilog2()).rev().fold(1 << 31, |high, at| {
        let square = (high * high) >> 31;
        if exponent >> at & 1 == 1 { (square * fraction) >> 31 } else { square }
    })
}

impl Style {
    fn code(self, coder: &mut impl Coder, lane: Lane) -> Self {
        let kind =
            [Kind::Emergency, Kind::UrgentReceipt, Kind::Normal, Kind::Receipt, Kind::Bulk][lane as usize];
        let overland = !{ Flag::SELDOM }.code(coder, !self.overland);
        let (standing, Lifetime(lifetime)) = (Standing::Fresh as u8, Lifetime::DEFAULT);
        let is_unbroken = self.is_unbroken;
        let mut style =
            Self { overland, kind: kind as u8, standing, lifetime, is_unbroken, ..Self::default() };
        let given = if self.abroad == style.abroad { self.kind } else { ABROAD };
        let mut kind = { Flag::SELDOM }.code(coder, self != style).then(|| coder.bits(3, given) as u8);
        if kind == Some(ABROAD) {
            style.abroad = self.abroad.code(coder, lane);
            kind = { Flag::SELDOM }.code(coder, self != style).then(|| coder.bits(3, self.kind) as u8);
        }
        if let Some(kind) = kind {
            style.kind = kind;
            let small = [self.lifetime ^ lifetime, self.standing, self.redirects];
            [style.lifetime, style.standing, style.redirects] =
                small.map(|it| byte(Number::new(0).code(coder, it)));
            style.lifetime ^= lifetime;
            style.target = { Flag::EVEN }
                .code(coder, self.target.is_some())
                .then(|| node(Number::new(NODE_ORDER).code(coder, self.target.unwrap_or(0))));
        }
        // A call's count is broken from the start.
        let mut is_broken = if style.kind == Kind::Emergency as u8 { Flag::EVEN } else { Flag::SELDOM };
        style.is_unbroken = tells_counting(style.kind) && !is_broken.code(coder, !is_unbroken);
        style
    }
}

/// What has been learnt of each field.
struct Table<'a, C> {
    coder: &'a mut C,
    lane: Lane,
    least_age_s: u32,
    is_restyled: Flag,
    home_gap: Number,
    group: Number,
    has_same_hint: Flag,
    deferral: (Repeating, Number),
    /// For the first of a group, and for the others.
    has_other_budget: [Flag; 2],
    budget: Number,
    age: (Repeating, Number),
    covers: Covers,
}

/// An encoder is given the rows, in order. A decoder is given none.
pub fn code(coder: &mut impl Coder, lane: Lane, given: &[Row], most: usize) -> Result<Vec<Row>, Malformed> {
    let count = (Number::new(0).code(coder, given.len().saturating_sub(1) as u32) as usize).saturating_add(1);
    if count > most {
        return Err(Malformed::Invalid("count"));
    }
    let least_age_s = given.iter().map(|row| row.age_s).min().unwrap_or(0);
    let mut table = Table {
        least_age_s: Number::new(if lane.is_urgent() { 0 } else { 6 }).code(coder, least_age_s),
        coder,
        lane,
        is_restyled: Flag::SELDOM,
        home_gap: Number::new(0).guessing(&[40, 80, 90, 90, 60, 50]),
        group: Number::new(0),
        has_same_hint: if lane.is_urgent() { Flag::EVEN } else { Flag::RARE },
        deferral: (
            Repeating::new((lane != Lane::Text).then_some(0)),
            Number::new(0).guessing(&[70, 95, 95, 95, 95, 60, 5]),
        ),
        has_other_budget: [Flag::EVEN, Flag::SELDOM],
        budget: Number::new(2),
        age: (Repeating::new(None), Number::new(0)),
        covers: Covers::new(),
    };
    let mut rows = Vec::with_capacity(count);
    while rows.len() < count {
        table.group(given.get(rows.len()..).unwrap_or_default(), &mut rows, count);
    }
    Ok(rows)
}

impl<C: Coder> Table<'_, C> {
    /// Adds the group that `given` begins with to the rows, of which there are to be `count`.
    fn group(&mut self, given: &[Row], rows: &mut Vec<Row>, count: usize) {
        let (Row { style, home, .. }, coder) = (given.first().copied().unwrap_or_default(), &mut *self.coder);
        let size = given.iter().take_while(|row| (row.style, row.home) == (style, home)).count();
        let (style, home) = match rows.last().filter(|it| !self.is_restyled.code(coder, it.style != style)) {
            Some(last) => {
                let gap = self.home_gap.code(coder, home.saturating_sub(last.home).saturating_sub(1));
                (last.style, node(gap.saturating_add(u32::from(last.home) + 1)))
            }
            None => (style.code(coder, self.lane), node(Number::new(NODE_ORDER).code(coder, home))),
        };
        let room = count - rows.len() - 1;
        let others = if room == 0 { 0 } else { self.group.code(coder, size.saturating_sub(1) as u32) };
        for (place, later) in (0..=room.min(others as usize)).rev().enumerate() {
            let row = Row { style, home, ..given.get(place).copied().unwrap_or_default() };
            let hint = self.hint(rows.last().filter(|_| place > 0).map(|it| it.hint), later, row.hint);
            rows.push(self.row(Row { hint, ..row }, rows, place, count));
        }
    }

    /// It is the least of itself and the `later` ones of its group, which are all above the one `before`.
    fn hint(&mut self, before: Option<u16>, later: usize, hint: u16) -> u16 {
        if let Some(same) = before.filter(|&it| self.has_same_hint.code(self.coder, it == hint)) {
            return same;
        }
        let (mut low, mut high) = (before.map_or(0, u64::from), HINTS);
        while high - low > 1 {
            let middle = low.midpoint(high);
            // The chance that they are all at least this, out of 2^31.
            let [all, upper, beyond] =
                [low, middle, high].map(|least| power(((HINTS - least) << 31) / (HINTS - low), later + 1));
            let chance = ((upper - beyond) << CHANCE_BITS) / (all - beyond);
            *(if self.coder.bit(chance as u32, u64::from(hint) >= middle) { &mut low } else { &mut high }) =
                middle;
        }
        low as u16
    }

    /// Codes all but its address. It has this `place` in its group.
    fn row(&mut self, mut row: Row, earlier: &[Row], place: usize, count: usize) -> Row {
        let Self { coder, deferral, age, least_age_s, .. } = self;
        let coder = &mut **coder;
        row.deferral = byte(deferral.0.code(coder, row.deferral, |coder, it| deferral.1.code(coder, it)));
        let is_same = |&last: &u8| !self.has_other_budget[place.min(1)].code(coder, last != row.budget);
        let same = earlier.last().map(|it| it.budget).filter(is_same);
        row.budget = same.unwrap_or_else(|| byte(self.budget.code(coder, row.budget)));
        // Ages round down by less than this, which keeps the oldest first over many hops.
        let step_s = LONGEST_STEP_S.min(2 + *least_age_s / 64);
        let steps = row.age_s.saturating_sub(*least_age_s) / step_s;
        let steps = if count == 1 { 0 } else { age.0.code(coder, steps, |coder, it| age.1.code(coder, it)) };
        row.age_s = least_age_s.saturating_add(steps.saturating_mul(step_s));
        let kind = Kind::ALL.get(usize::from(row.style.kind));
        row.cover = kind.and_then(|&kind| self.covers.cover(coder, kind, row.cover));
        if earlier.len() + 1 < count {
            row.bytes = self.covers.length(coder, row.cover.as_ref(), row.bytes);
        }
        row
    }
}
