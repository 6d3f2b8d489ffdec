//! The clear header, which tells the recipient what key to try. The common ones take one byte.
//!
//! A *handle* is the number that an app gives a conversation. Once the other side has learnt it, it
//! stands in for the sender's key. A *number* is a message's place among its sender's, from 1.
//! Radios know the usual forms as a [`harbor_bundle::cover::Cover`], and send those in fewer bits.

use super::{Extras, Stamp, put, take};
use crate::seal::{Branch, Print, Veil};
use crate::{Card, Discard};

/// First bytes below `MEDIUM` hold a handle and a number in a nibble each.
const MEDIUM: u8 = 0xC0;
/// Its low nibble says which extras there are.
const EXTRAS: u8 = 0xE0;
/// Comes before the forms that version 2 added: those with a veiled sender, and a contact's handshake.
const VERSION_2: u8 = 0xE0;
/// After `VERSION_2`, comes before the forms that have the recipient's handle in place of a veil.
const UNVEILED: u8 = 0x00;
/// After `VERSION_2`: the masked code of the sender's county, and then a form that has a veil.
const ABROAD: u8 = 0x41;
/// After `VERSION_2`, stands for `EXTRAS` where an aside is among them.
const ASIDE: u8 = 0x20;
/// After `VERSION_2`, stands for either where a branch of version 4 follows. Its five low bits say which extras there are.
const BRANCHED: u8 = 0x60;
const LONG: u8 = 0xF0;
const RANGE: u8 = 0xF1;
const HANDSHAKE: u8 = 0xF2;
const INTRODUCTION: u8 = 0xF3;
const REPLACEMENT: u8 = 0xF4;
/// The very first message. The rest of the byte's values hold the sender's handle.
const FIRST: u8 = 0xF5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// See [`Extras::flags`].
    pub extras: u8,
    pub form: Form,
    /// Of a message, or a train's first. Nothing says whether one follows, so [`Self::take`] leaves it.
    pub stamp: Option<Stamp>,
    pub former_branch: Option<[u8; 3]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// A message, or a receipt for all messages up to `number`. The handle is the recipient's.
    Known {
        handle: u32,
        number: u32,
    },
    /// A receipt for a run that follows a gap, or a train of texts.
    Range {
        handle: u32,
        first: u32,
        last: u32,
    },
    /// A message that needs nothing before it. The handle is the sender's, for use in answers.
    /// Since version 5, the series is zero and nothing is replaced.
    Introduction {
        from: Sender,
        handle: u32,
        series: u64,
        number: u32,
        replaces: Option<Print>,
    },
    Handshake {
        from: Sender,
        handle: u32,
    },
    /// The same from someone whom the recipient is sure to know. `to` is the recipient's handle.
    KnownHandshake {
        to: u32,
        handle: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    Veiled(Veil),
    /// Only in envelopes that version 1 sealed.
    Clear(Card),
    /// The recipient's handle, from someone who knows them only by a stand-in and so can make no veil.
    Known(u32),
    /// Such a message has no header. Its [`super::ReturnAddress`] says the same.
    Aliased,
}

impl Header {
    pub fn new(extras: u8, form: Form) -> Self {
        Self { extras, form, stamp: None, former_branch: None }
    }

    /// Only version 4 or an earlier one can have made it.
    pub fn is_former(&self) -> bool {
        let Form::Introduction { from, series, replaces, .. } = self.form else {
            return self.former_branch.is_some();
        };
        self.former_branch.is_some() || series != 0 || replaces.is_some() || matches!(from, Sender::Clear(_))
    }

    /// That of a train's last text, whose key it has.
    pub fn last_stamp(&self) -> Option<Stamp> {
        let later = if let Form::Range { first, last, .. } = self.form { last - first } else { 0 };
        self.stamp.map(|stamp| stamp.after(later))
    }

    pub fn branch(&self) -> Option<Branch> {
        let former = self.former_branch.map(|[high, low, _]| Branch::bough(u16::from_be_bytes([high, low])));
        self.last_stamp().map(Stamp::branch).or(former)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if let Some(branch) = self.former_branch {
            put(&mut bytes, &(VERSION_2, BRANCHED | self.extras, branch));
        } else if self.extras & Extras::ASIDE != 0 {
            bytes.extend([VERSION_2, ASIDE | (self.extras % Extras::ASIDE)]);
        } else if self.extras != 0 {
            bytes.push(EXTRAS | self.extras);
        }
        match self.form {
            Form::Known { handle, number } => put_address(&mut bytes, handle, number),
            Form::Range { handle, first, last } => {
                put(&mut bytes, &(RANGE, last - first));
                put_address(&mut bytes, handle, last);
            }
            Form::Introduction { from, handle, series: 0, number: 1, replaces: None }
                if handle <= u32::from(u8::MAX - FIRST) =>
            {
                put_sender(&mut bytes, FIRST + handle as u8, from);
            }
            Form::Introduction { from, handle, series, number, replaces } => {
                let form = if replaces.is_some() { REPLACEMENT } else { INTRODUCTION };
                put_sender(&mut bytes, form, from);
                put(&mut bytes, &(handle, series, number));
                bytes.extend(replaces.iter().flat_map(|print| print.0));
            }
            Form::Handshake { from, handle } => {
                put_sender(&mut bytes, HANDSHAKE, from);
                put(&mut bytes, &handle);
            }
            Form::KnownHandshake { to, handle } => put(&mut bytes, &(VERSION_2, LONG, to, handle)),
        }
        bytes.extend(self.stamp.iter().flat_map(Stamp::encode));
        bytes
    }

    pub fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let has_aside = bytes.get(1).is_some_and(|next| next & 0xF0 == ASIDE);
        let is_branched = bytes.get(1).is_some_and(|next| next & 0xE0 == BRANCHED);
        let mut branch = None;
        let (extras, form) = match take(bytes)? {
            VERSION_2 if is_branched => {
                let extras = take::<u8>(bytes)? - BRANCHED;
                branch = Some(take(bytes)?);
                (extras, take(bytes)?)
            }
            VERSION_2 if has_aside => (Extras::ASIDE | (take::<u8>(bytes)? - ASIDE), take(bytes)?),
            byte if byte > EXTRAS && byte < LONG => (byte - EXTRAS, take(bytes)?),
            byte => (0, byte),
        };
        let is_new = form == VERSION_2;
        let form = if is_new { take(bytes)? } else { form };
        let county = (is_new && form == ABROAD).then(|| take(bytes)).transpose()?;
        let form = match county {
            Some(_) => Some(take(bytes)?).filter(|&form| form >= HANDSHAKE).ok_or(Discard::Malformed)?,
            None => form,
        };
        let is_unveiled = is_new && form == UNVEILED;
        let take_sender = |bytes: &mut &[u8]| match (is_unveiled, is_new) {
            (true, _) => take(bytes).map(Sender::Known),
            (_, true) => take(bytes).map(|veil: Veil| Sender::Veiled(veil.with_county(county))),
            _ => take(bytes).map(Sender::Clear),
        };
        let form = match if is_unveiled { take(bytes)? } else { form } {
            LONG if is_new => Form::KnownHandshake { to: take(bytes)?, handle: take(bytes)? },
            ..HANDSHAKE if is_new => return Err(Discard::Malformed),
            RANGE => {
                let (earlier, form): (u32, u8) = take(bytes)?;
                let (handle, last) = take_address(form, bytes)?;
                let first = last.checked_sub(earlier).filter(|&first| first > 0).ok_or(Discard::Malformed)?;
                Form::Range { handle, first, last }
            }
            HANDSHAKE => Form::Handshake { from: take_sender(bytes)?, handle: take(bytes)? },
            form @ (INTRODUCTION | REPLACEMENT) => Form::Introduction {
                from: take_sender(bytes)?,
                handle: take(bytes)?,
                series: take(bytes)?,
                number: take_number(bytes)?,
                replaces: (form == REPLACEMENT).then(|| take(bytes)).transpose()?,
            },
            form @ FIRST.. => {
                let handle = u32::from(form - FIRST);
                Form::Introduction { from: take_sender(bytes)?, handle, series: 0, number: 1, replaces: None }
            }
            form => take_address(form, bytes).map(|(handle, number)| Form::Known { handle, number })?,
        };
        Ok(Self { former_branch: branch, ..Self::new(extras, form) })
    }
}

fn put_address(bytes: &mut Vec<u8>, handle: u32, number: u32) {
    if handle < u32::from(MEDIUM >> 4) && number <= 16 {
        bytes.push((handle << 4 | (number - 1)) as u8);
    } else if handle < u32::from(EXTRAS - MEDIUM) {
        put(bytes, &(MEDIUM + handle as u8, number));
    } else {
        put(bytes, &(LONG, handle, number));
    }
}

fn take_address(form: u8, bytes: &mut &[u8]) -> Result<(u32, u32), Discard> {
    match form {
        ..MEDIUM => Ok((u32::from(form >> 4), u32::from(form & 15) + 1)),
        MEDIUM..EXTRAS => Ok((u32::from(form - MEDIUM), take_number(bytes)?)),
        LONG => Ok((take(bytes)?, take_number(bytes)?)),
        _ => Err(Discard::Malformed),
    }
}

/// Every number has a predecessor and a successor.
pub(super) fn take_number(bytes: &mut &[u8]) -> Result<u32, Discard> {
    Some(take(bytes)?).filter(|number| (1..u32::MAX).contains(number)).ok_or(Discard::Malformed)
}

fn put_sender(bytes: &mut Vec<u8>, form: u8, from: Sender) {
    match from {
        Sender::Veiled(veil @ Veil { county: Some(code), .. }) => {
            put(bytes, &(VERSION_2, ABROAD, code, form, veil))
        }
        Sender::Veiled(veil) => put(bytes, &(VERSION_2, form, veil)),
        Sender::Clear(card) => put(bytes, &(form, card)),
        Sender::Known(handle) => put(bytes, &(VERSION_2, UNVEILED, form, handle)),
        Sender::Aliased => unreachable!("a message under an alias has no header"),
    }
}
