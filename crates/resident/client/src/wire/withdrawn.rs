//! What a message says of earlier ones that will not be sent. Those were the links from it to its ancestors, so it
//! gives their marks. Otherwise another life of its app could take their places unnoticed.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::header::take_number;
use super::{Mark, encode, take};
use crate::Discard;

/// Consecutive messages that their sender has taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, u32, u16)", into = "(u32, u32, u16)")]
pub struct Cancelled {
    pub first: u32,
    pub last: u32,
    /// The last one's.
    pub mark: Mark,
    /// They were check-ins, and a later one stands for them. This is the bit above the mark's.
    pub is_replaced: bool,
}

const IS_REPLACED: u16 = 1 << harbor_bundle::cover::Stamp::MARK_BITS;

impl From<(u32, u32, u16)> for Cancelled {
    fn from((first, last, bits): (u32, u32, u16)) -> Self {
        Self { first, last, mark: Mark(bits & !IS_REPLACED), is_replaced: bits & IS_REPLACED != 0 }
    }
}

impl From<Cancelled> for (u32, u32, u16) {
    fn from(Cancelled { first, last, mark, is_replaced }: Cancelled) -> Self {
        (first, last, mark.0 | if is_replaced { IS_REPLACED } else { 0 })
    }
}

impl Cancelled {
    /// As many as always fit beside the largest body, if each is within one start.
    pub const MOST: usize = 3;
}

/// A cancelled run, with the mark of each of its messages and of its parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawn {
    pub run: Cancelled,
    /// Going back from the last, each number whose mark is not one below the next one's.
    breaks: Vec<(u32, Mark)>,
    has_parent: bool,
}

impl Withdrawn {
    /// Their count then fits a byte. The part of a run that lies further back is left out.
    const MOST_BREAKS: usize = 127;

    /// `earlier` are the marks before the last one's, going back, as far as they are known.
    pub fn new(run: Cancelled, earlier: impl IntoIterator<Item = Mark>) -> Self {
        let (mut breaks, mut lowest, mut next) = (Vec::new(), run.last, run.mark);
        for (number, mark) in (run.first - 1..run.last).rev().zip(earlier) {
            if mark.plus(1) != next {
                if breaks.len() == Self::MOST_BREAKS {
                    return Self { run: Cancelled { first: lowest + 1, ..run }, breaks, has_parent: true };
                }
                breaks.push((number, mark));
            }
            (lowest, next) = (number, mark);
        }
        Self {
            run: Cancelled { first: run.first.max(lowest), ..run },
            breaks,
            has_parent: lowest < run.first,
        }
    }

    /// The number and mark of the message before the first.
    pub fn parent(&self) -> Option<(u32, Mark)> {
        Some((self.run.first - 1, self.mark_at(self.run.first - 1)?))
    }

    pub fn mark_at(&self, number: u32) -> Option<Mark> {
        let (last, mark) = self.ends().take_while(|&(last, _)| number <= last).last()?;
        (self.lowest() <= number).then(|| mark.minus(last - number))
    }

    /// Whether their life has another message with this number.
    pub fn denies(&self, number: u32, mark: Mark) -> bool {
        self.mark_at(number).is_some_and(|ours| ours != mark)
    }

    /// Going back, the parts of the run in which the marks count up. With each, its last mark.
    pub fn stretches(&self) -> impl Iterator<Item = (RangeInclusive<u32>, Mark)> {
        let firsts = self.breaks.iter().map(|&(number, _)| number + 1).chain([self.run.first]);
        self.ends()
            .zip(firsts)
            .map(|((last, mark), first)| (first..=last, mark))
            .filter(|it| !it.0.is_empty())
    }

    fn ends(&self) -> impl Iterator<Item = (u32, Mark)> {
        [(self.run.last, self.run.mark)].into_iter().chain(self.breaks.iter().copied())
    }

    fn lowest(&self) -> u32 {
        self.run.first - u32::from(self.has_parent)
    }

    /// What it takes beyond a run that is within one start.
    pub fn encode_breaks(&self) -> Vec<u8> {
        let steps = self.ends().zip(&self.breaks);
        steps.flat_map(|((next, _), (number, mark))| encode(&(next - number, mark.0.to_be_bytes()))).collect()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let (first, last, bits) = self.run.into();
        let count = (self.breaks.len() as u8) << 1 | u8::from(self.has_parent);
        [encode(&(first, last, bits.to_be_bytes(), count)), self.encode_breaks()].concat()
    }

    pub(super) fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let (first, last) = (take_number(bytes)?, take_number(bytes)?);
        let (bits, count): ([u8; 2], u8) = take(bytes)?;
        let (run, mut number) = (Cancelled::from((first, last, u16::from_be_bytes(bits))), last);
        let take_break = |_| {
            let (step, mark): (u32, [u8; 2]) = take(bytes)?;
            number = number.checked_sub(step).filter(|_| step > 0).ok_or(Discard::Malformed)?;
            Ok((number, Mark::new(u16::from_be_bytes(mark).into())))
        };
        let breaks = (0..count >> 1).map(take_break).collect::<Result<_, Discard>>()?;
        let withdrawn = Self { run, breaks, has_parent: count & 1 == 1 };
        Some(withdrawn)
            .filter(|it| first <= last && (1..=number).contains(&it.lowest()))
            .ok_or(Discard::Malformed)
    }
}
