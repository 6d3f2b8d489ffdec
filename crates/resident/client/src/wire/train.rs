//! The plaintext of a train: consecutive texts of one conversation, under one tag.
//!
//! A table comes first. For each text but the last it has twice that text's length, plus one if the next text's
//! flags of extras follow, and its period. If they don't, it has no extras and the same period. Then come the texts.
//! Up to version 4 there were no periods, and such a text left out its first byte instead.

use super::{Extras, Period, put, take};
use crate::Discard;

/// A longer train would save little more, and costs its reader an encryption for each text.
pub const MOST_CARS: usize = 32;

/// One text of a train, as its own envelope has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Car {
    /// See [`Extras::flags`].
    pub extras: u8,
    pub period: Option<Period>,
    pub plain: Vec<u8>,
}

impl Car {
    /// The first one's flags and period are left to the train's header.
    pub fn join(cars: &[Self]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for [car, next] in cars.array_windows() {
            let is_alike = next.extras == 0 && next.period.is_some() && next.period == car.period;
            put(&mut bytes, &(2 * car.plain.len() as u32 + u32::from(!is_alike)));
            if !is_alike {
                bytes.push(next.extras);
                bytes.extend(next.period.iter().flat_map(|period| period.0));
            }
        }
        bytes.extend(cars.iter().flat_map(|car| &car.plain));
        bytes
    }

    /// `extras` and `period` are the first one's.
    pub fn split(
        count: usize,
        extras: u8,
        period: Option<Period>,
        mut bytes: &[u8],
    ) -> Result<Vec<Self>, Discard> {
        if count > MOST_CARS {
            return Err(Discard::Malformed);
        }
        let mut table = Vec::new();
        for _ in 1..count {
            let entry: u32 = take(&mut bytes)?;
            let extras: Option<u8> = (entry % 2 == 1).then(|| take(&mut bytes)).transpose()?;
            let period = extras.and(period).map(|_| Period::take(&mut bytes)).transpose()?;
            table.push((entry as usize / 2, extras, period));
        }
        let (mut cars, mut next) = (Vec::new(), Self { extras, period, plain: Vec::new() });
        for (length, extras, period) in table {
            next.plain.extend(bytes.split_off(..length).ok_or(Discard::Malformed)?);
            let following = match extras {
                Some(extras @ ..Extras::FLAGS_END) => Self { extras, period, plain: Vec::new() },
                Some(_) => return Err(Discard::Malformed),
                None => {
                    let repeated =
                        next.plain.get(..next.period.is_none().into()).ok_or(Discard::Malformed)?;
                    Self { extras: 0, period: next.period, plain: repeated.to_vec() }
                }
            };
            cars.push(std::mem::replace(&mut next, following));
        }
        next.plain.extend(bytes);
        cars.push(next);
        Ok(cars)
    }
}
