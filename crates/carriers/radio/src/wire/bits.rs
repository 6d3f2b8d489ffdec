//! Fields of any width, and exponential-Golomb numbers, with the most significant bit first.

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};

use super::Malformed;

pub struct Writer(BitWriter<Vec<u8>, BigEndian>);

#[derive(Clone)]
pub struct Reader<'a>(BitReader<&'a [u8], BigEndian>);

impl Writer {
    pub fn new() -> Self {
        Self(BitWriter::new(Vec::new()))
    }

    pub fn field(&mut self, bits: u32, value: impl Into<u64>) {
        self.0.write_var(bits, value.into()).expect("a value that fits its field");
    }

    pub fn flag(&mut self, is_set: bool) {
        self.field(1, is_set);
    }

    pub fn number(&mut self, order: u32, value: impl Into<u32>) {
        let shifted = u64::from(value.into()) + (1 << order);
        (order..shifted.ilog2()).for_each(|_| self.flag(false));
        self.field(shifted.ilog2() + 1, shifted);
    }

    /// Pads to a whole byte.
    pub fn finish(mut self) -> Vec<u8> {
        self.0.byte_align().expect("memory takes any write");
        self.0.into_writer()
    }
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(BitReader::new(bytes))
    }

    pub fn field<T: TryFrom<u64>>(&mut self, bits: u32) -> Result<T, Malformed> {
        narrow(self.0.read_var(bits).map_err(|_| Malformed::Truncated)?)
    }

    pub fn flag(&mut self) -> Result<bool, Malformed> {
        Ok(self.field::<u8>(1)? == 1)
    }

    pub fn number<T: TryFrom<u64>>(&mut self, order: u32) -> Result<T, Malformed> {
        let mut bits = order;
        while bits <= u32::BITS && !self.flag()? {
            bits += 1;
        }
        let low: u64 = self.field(bits)?;
        narrow((1 << bits) + low - (1 << order))
    }

    /// One of a list, named by its place.
    pub fn choice<T: Copy>(&mut self, bits: u32, among: &[T]) -> Result<T, Malformed> {
        among.get(self.field::<usize>(bits)?).copied().ok_or(Malformed::Invalid("code"))
    }

    /// The bytes after the padding.
    pub fn finish(self) -> &'a [u8] {
        self.0.into_reader()
    }
}

fn narrow<T: TryFrom<u64>>(value: u64) -> Result<T, Malformed> {
    value.try_into().map_err(|_| Malformed::Invalid("number"))
}
