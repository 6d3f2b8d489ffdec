//! A binary range coder whose chances learn as it goes, in integers only.
//!
//! Its code needs no ending: the last byte is chosen to suit whatever follows. Libraries spend a word there, which is
//! more than a small batch's whole table gains.

/// Chances are out of 2 to this power.
pub const CHANCE_BITS: u32 = 16;
pub const CERTAIN: u32 = 1 << CHANCE_BITS;
const WINDOW: u64 = 1 << 32;
/// The interval is always wider than this.
const LAST_BYTE: u64 = WINDOW >> 8;

/// An encoder or a decoder. Each method is given the true value, which a decoder ignores, and returns it. So a format is
/// written once for both.
pub trait Coder {
    /// `chance` is that of `true`.
    fn bit(&mut self, chance: u32, bit: bool) -> bool;

    fn bits(&mut self, count: u32, value: impl Into<u32>) -> u32 {
        let value = value.into();
        (0..count)
            .rev()
            .fold(0, |high, at| high << 1 | u32::from(self.bit(CERTAIN / 2, value >> at & 1 == 1)))
    }
}

fn split(range: u64, chance: u32) -> u64 {
    (range * u64::from(chance.clamp(1, CERTAIN - 1))) >> CHANCE_BITS
}

pub struct Encoder {
    low: u64,
    range: u64,
    bytes: Vec<u8>,
}

impl Encoder {
    pub fn new() -> Self {
        Self { low: 0, range: WINDOW, bytes: Vec::new() }
    }

    /// The code, and then these bytes.
    pub fn finish(mut self, rest: &[u8]) -> Vec<u8> {
        let next = rest.iter().chain(&[0; 3]).take(3).fold(0, |high, &byte| high << 8 | u64::from(byte));
        self.low += next.wrapping_sub(self.low) % LAST_BYTE;
        self.shift();
        self.bytes.extend(rest);
        self.bytes
    }

    fn shift(&mut self) {
        let mut carries = self.low >= WINDOW;
        let mut earlier = self.bytes.iter_mut().rev();
        while carries && let Some(byte) = earlier.next() {
            (*byte, carries) = byte.overflowing_add(1);
        }
        self.bytes.push((self.low / LAST_BYTE) as u8);
        (self.low, self.range) = ((self.low % LAST_BYTE) << 8, self.range << 8);
    }
}

impl Coder for Encoder {
    fn bit(&mut self, chance: u32, bit: bool) -> bool {
        let split = split(self.range, chance);
        (self.low, self.range) = if bit { (self.low, split) } else { (self.low + split, self.range - split) };
        while self.range <= LAST_BYTE {
            self.shift();
        }
        bit
    }
}

pub struct Decoder<'a> {
    offset: u64,
    range: u64,
    bytes: &'a [u8],
    read: usize,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let mut decoder = Self { offset: 0, range: 1, bytes, read: 0 };
        decoder.refill();
        decoder
    }

    /// The bytes after the code, unless that was cut short.
    pub fn rest(&self) -> Option<&'a [u8]> {
        self.bytes.get(self.read - 3..)
    }

    fn refill(&mut self) {
        while self.range <= LAST_BYTE {
            self.offset = self.offset << 8 | u64::from(self.bytes.get(self.read).copied().unwrap_or(0));
            (self.range, self.read) = (self.range << 8, self.read + 1);
        }
    }
}

impl Coder for Decoder<'_> {
    fn bit(&mut self, chance: u32, _: bool) -> bool {
        let split = split(self.range, chance);
        let bit = self.offset < split;
        (self.offset, self.range) =
            if bit { (self.offset, split) } else { (self.offset - split, self.range - split) };
        self.refill();
        bit
    }
}

/// How often a flag has been false and true, in sixteenths of a time. It starts with a guess.
#[derive(Clone, Copy)]
pub struct Flag(pub [u32; 2]);

impl Flag {
    pub const EVEN: Self = Self([16, 16]);
    pub const SELDOM: Self = Self([32, 4]);
    pub const RARE: Self = Self([64, 1]);

    pub fn code(&mut self, coder: &mut impl Coder, is_set: bool) -> bool {
        let [no, yes] = self.0.map(u64::from);
        let is_set = coder.bit(((yes << CHANCE_BITS) / (no + yes)) as u32, is_set);
        self.0[usize::from(is_set)] += 16;
        is_set
    }
}

/// It starts as an exponential-Golomb code, and learns which lengths are common.
#[derive(Clone, Copy)]
pub struct Number {
    order: u32,
    is_longer: [Flag; 12],
}

impl Number {
    pub fn new(order: u32) -> Self {
        Self { order, is_longer: [Flag::EVEN; _] }
    }

    /// In how many cases of a hundred a number outgrows each of the first lengths, once it has reached it.
    pub fn guessing(mut self, percents: &[u32]) -> Self {
        self.is_longer
            .iter_mut()
            .zip(percents)
            .for_each(|(flag, &it)| *flag = Flag([100 - it, it].map(|it| it * 3)));
        self
    }

    pub fn code(&mut self, coder: &mut impl Coder, value: impl Into<u32>) -> u32 {
        let (shifted, mut bits) = (u64::from(value.into()) + (1 << self.order), self.order);
        let last = self.is_longer.len() - 1;
        while bits < u32::BITS
            && self.is_longer[last.min((bits - self.order) as usize)].code(coder, shifted.ilog2() > bits)
        {
            bits += 1;
        }
        let value = (1_u64 << bits) + u64::from(coder.bits(bits, shifted as u32)) - (1 << self.order);
        value.try_into().unwrap_or(u32::MAX)
    }
}

/// A field of which a batch has few values. Those that it has had are asked about first, the latest foremost.
pub struct Repeating {
    latest: Vec<u32>,
    is_other: [Flag; 6],
}

impl Repeating {
    pub fn new(usual: Option<u32>) -> Self {
        let mut is_other = [Flag::EVEN; _];
        is_other[0] = Flag::SELDOM;
        Self { latest: Vec::from_iter(usual), is_other }
    }

    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        value: impl Into<u32>,
        new: impl FnOnce(&mut C, u32) -> u32,
    ) -> u32 {
        let value = value.into();
        let mut known = self.latest.iter().zip(&mut self.is_other);
        let value = match known.position(|(&it, is_other)| !is_other.code(coder, it != value)) {
            Some(place) => self.latest.remove(place),
            None => new(coder, value),
        };
        self.latest.insert(0, value);
        self.latest.truncate(self.is_other.len());
        value
    }
}
