//! The code of each envelope's [`Cover`] in a batch's table, and of the length of what follows it.

use harbor_bundle::Kind;
use harbor_bundle::cover::{Cover, Stamp};

use super::coder::{Coder, Flag, Number, Repeating};

pub struct Covers {
    lacks_cover: Flag,
    extras: Repeating,
    is_veiled: Flag,
    handle: Number,
    before: Number,
    more: Number,
    is_bare: Flag,
    /// For a conversation's first message, and for the others.
    parent: [Repeating; 2],
    whole_bytes: Number,
    receipt_bytes: Number,
    /// For a text, and for trains of two, up to four and more.
    text_bytes: [Number; 4],
}

impl Covers {
    pub fn new() -> Self {
        Self {
            lacks_cover: Flag::SELDOM,
            extras: Repeating::new(Some(0)),
            is_veiled: Flag::SELDOM,
            handle: Number::new(3).guessing(&[15, 10]),
            before: Number::new(0),
            more: Number::new(0),
            is_bare: Flag::SELDOM,
            parent: [1, 0].map(|usual| Repeating::new(Some(usual))),
            whole_bytes: Number::new(6),
            receipt_bytes: Number::new(0).guessing(&[10]),
            text_bytes: [3, 4, 5, 6].map(|order| Number::new(order).guessing(&[90, 30, 10])),
        }
    }

    pub fn cover(&mut self, coder: &mut impl Coder, kind: Kind, cover: Option<Cover>) -> Option<Cover> {
        if !Cover::suits(kind) || self.lacks_cover.code(coder, cover.is_none()) {
            return None;
        }
        let mut cover = cover.unwrap_or_default();
        cover.extras = self.extras.code(coder, cover.extras, |coder, it| coder.bits(4, it)) as u8;
        cover.handle = self.handle.code(coder, cover.handle) as u8;
        if kind == Kind::Normal && self.is_veiled.code(coder, cover.veil.is_some()) {
            cover.veil = Some(cover.veil.unwrap_or([0; _]).map(|byte| coder.bits(8, byte) as u8));
        } else {
            cover.before = self.before.code(coder, cover.before) as u8;
            cover.more = self.more.code(coder, cover.more) as u8;
        }
        cover.stamp =
            (kind == Kind::Normal).then(|| self.stamp(coder, cover.before, cover.stamp.unwrap_or_default()));
        Some(cover)
    }

    fn stamp(&mut self, coder: &mut impl Coder, before: u8, Stamp { mark, start }: Stamp) -> Stamp {
        let (parent, name) = start.unwrap_or_default();
        Stamp {
            mark: coder.bits(Stamp::MARK_BITS, mark) as u16,
            start: (!self.is_bare.code(coder, start.is_none())).then(|| {
                let parent =
                    self.parent[usize::from(before > 0)].code(coder, parent, |coder, it| coder.bits(2, it));
                (parent as u8, coder.bits(Stamp::NAME_BITS, name))
            }),
        }
    }

    /// How many bytes follow this cover.
    pub fn length(&mut self, coder: &mut impl Coder, cover: Option<&Cover>, bytes: usize) -> usize {
        let number = match cover {
            None => &mut self.whole_bytes,
            Some(Cover { stamp: None, .. }) => &mut self.receipt_bytes,
            Some(Cover { more, .. }) => {
                &mut self.text_bytes[more.checked_ilog2().map_or(0, |it| 3.min(it as usize + 1))]
            }
        };
        let least = cover.map_or(0, |_| Cover::LEAST_REST_BYTES);
        least.saturating_add(number.code(coder, bytes.saturating_sub(least) as u32) as usize)
    }
}
