//! The plaintext of a train: consecutive texts of one conversation, under one tag.
//!
//! A table comes first. For each text but the last it has twice that text's length, plus one if the next text's
//! flags of extras follow. If they don't, it has no extras, and leaves out its first bytes, which are as in the one before.
//! That is usual, as they are the time of writing. Then come the texts.

use super::{Extras, Written, put, take};
use crate::Discard;

/// A longer train would save little more, and costs its reader an encryption for each text.
pub const MOST_CARS: usize = 32;

/// One text of a train, as its own envelope has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Car {
    /// See [`Extras::flags`].
    pub extras: u8,
    pub plain: Vec<u8>,
}

impl Car {
    /// The first one's flags are left to the train's header.
    pub fn join(cars: &[Self]) -> Vec<u8> {
        let (mut table, mut texts) = (Vec::new(), Vec::new());
        let mut repeated = 0;
        for (place, car) in cars.iter().enumerate() {
            let text = &car.plain[repeated..];
            texts.extend(text);
            let Some(next) = cars.get(place + 1) else { break };
            let is_alike = next.extras == 0
                && car.plain.get(..Written::SLOT_BYTES).is_some_and(|it| next.plain.starts_with(it));
            put(&mut table, &(2 * text.len() as u32 + u32::from(!is_alike)));
            table.extend((!is_alike).then_some(next.extras));
            repeated = usize::from(is_alike) * Written::SLOT_BYTES;
        }
        [table, texts].concat()
    }

    /// Up to version 4, which had no stamps, only one byte was left out.
    pub fn split(
        count: usize,
        first_extras: u8,
        is_stamped: bool,
        mut bytes: &[u8],
    ) -> Result<Vec<Self>, Discard> {
        let repeated = if is_stamped { Written::SLOT_BYTES } else { 1 };
        if count > MOST_CARS {
            return Err(Discard::Malformed);
        }
        let mut table = Vec::new();
        for _ in 1..count {
            let entry: u32 = take(&mut bytes)?;
            let extras: Option<u8> = (entry % 2 == 1).then(|| take(&mut bytes)).transpose()?;
            table.push((entry as usize / 2, extras));
        }
        let (mut cars, mut next) = (Vec::new(), Self { extras: first_extras, plain: Vec::new() });
        for (length, extras) in table {
            next.plain.extend(bytes.split_off(..length).ok_or(Discard::Malformed)?);
            let following = match extras {
                Some(extras @ ..Extras::FLAGS_END) => Self { extras, plain: Vec::new() },
                Some(_) => return Err(Discard::Malformed),
                None => {
                    Self { extras: 0, plain: next.plain.get(..repeated).ok_or(Discard::Malformed)?.to_vec() }
                }
            };
            cars.push(std::mem::replace(&mut next, following));
        }
        next.plain.extend(bytes);
        cars.push(next);
        Ok(cars)
    }
}
