//! A bulletin as RaptorQ symbols (RFC 6330). Any `count` of them nearly always give it back, so one more symbol makes
//! up for a different loss at each receiver, and senders need not agree on who says which.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::delta::LARGEST_SPREAD_PLAN_BYTES;
use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder, SourceBlockEncoder,
};

use crate::bulletin::{Bulletin, is_large};
use crate::wire::{SYMBOL_HEADER_BYTES, Symbol};

/// Solving for this many takes a small computer a good part of a second, and they are over an hour on the air.
const MOST_SYMBOLS: usize = 4096;
/// An index below this takes two bytes.
const INDEXES: u16 = 1 << 14;
/// The odds that honest symbols need more than this many to spare are below one in a million.
const MOST_SPARE: usize = 4;
/// Bulletins that are being joined at once, of the small kind and of the large.
const MOST_ASSEMBLIES: [usize; 2] = [32, 2];

pub struct Fountain {
    pub bulletin: Bulletin,
    symbol_bytes: usize,
    next_index: u16,
    encoder: Option<Box<SourceBlockEncoder>>,
}

impl Fountain {
    /// `None` if messages of this size are too small for it. It begins with the bulletin's own bytes.
    pub fn new(bulletin: Bulletin, room_bytes: usize) -> Option<Self> {
        let most_bytes = room_bytes.checked_sub(SYMBOL_HEADER_BYTES).filter(|&bytes| bytes > 0)?;
        let count = bulletin.packed.len().div_ceil(most_bytes);
        let symbol_bytes = bulletin.packed.len().div_ceil(count);
        (count <= MOST_SYMBOLS).then_some(Self { bulletin, symbol_bytes, next_index: 0, encoder: None })
    }

    /// Goes on from a place that another sender is unlikely to have chosen.
    pub fn skip(&mut self, luck: u16) {
        self.next_index = luck % INDEXES;
    }

    /// How many symbols a receiver needs.
    pub fn count(&self) -> usize {
        self.bulletin.packed.len().div_ceil(self.symbol_bytes)
    }

    pub fn message_bytes(&self) -> usize {
        SYMBOL_HEADER_BYTES + self.symbol_bytes
    }

    pub fn next(&mut self, now: Instant) -> Symbol {
        let (count, size, packed) = (self.count(), self.symbol_bytes, &self.bulletin.packed);
        let index = if count == 1 { 0 } else { self.next_index };
        self.next_index = (index + 1) % INDEXES;
        let padded = |from: usize, length| {
            Vec::from_iter(packed[from..].iter().copied().chain(std::iter::repeat(0)).take(length))
        };
        let bytes = match usize::from(index).checked_sub(count) {
            None => padded(usize::from(index) * size, size),
            Some(repair) => {
                let new =
                    || Box::new(SourceBlockEncoder::new(0, &layout(count, size), &padded(0, count * size)));
                self.encoder.get_or_insert_with(new).repair_packets(repair as u32, 1).remove(0).split().1
            }
        };
        let age_s = self.bulletin.age(now).as_secs() as u32;
        let Bulletin { id, is_age_whole, .. } = self.bulletin;
        Symbol { id, age_s, is_age_whole, length: packed.len() as u32, index, bytes: bytes.into() }
    }
}

fn layout(count: usize, symbol_bytes: usize) -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new((count * symbol_bytes) as u64, symbol_bytes as u16, 1, 1, 1)
}

/// The symbols of bulletins that are not yet whole. The one that was added to last is at the back.
#[derive(Default)]
pub struct Assemblies(VecDeque<Vec<Symbol>>);

pub enum Progress {
    Malformed,
    Lacks(u16),
    Whole(Bulletin),
}

impl Assemblies {
    pub fn add(&mut self, now: Instant, symbol: Symbol) -> Progress {
        let shape = |symbol: &Symbol| (symbol.id, symbol.length as usize, symbol.bytes.len());
        let ((id, length, size), age) = (shape(&symbol), Duration::from_secs(symbol.age_s.into()));
        let is_age_whole = symbol.is_age_whole;
        let is_sound = (1..=length.min(u16::MAX.into())).contains(&size)
            && length <= LARGEST_SPREAD_PLAN_BYTES.min(size * MOST_SYMBOLS);
        if !is_sound {
            return Progress::Malformed;
        }
        let place = self.0.iter().position(|symbols| shape(&symbols[0]) == shape(&symbol));
        let mut symbols = place.and_then(|place| self.0.remove(place)).unwrap_or_default();
        if symbols.iter().all(|held| held.index != symbol.index) {
            symbols.push(symbol);
        }
        let count = length.div_ceil(size);
        if symbols.len() >= count {
            let packet =
                |it: &Symbol| EncodingPacket::new(PayloadId::new(0, it.index.into()), it.bytes.to_vec());
            let mut decoder = SourceBlockDecoder::new(0, &layout(count, size), (count * size) as u64);
            if let Some(mut packed) = decoder.decode(symbols.iter().map(packet)) {
                packed.truncate(length);
                return Progress::Whole(
                    Bulletin::new(now, id, packed.into(), age).with_whole_age(is_age_whole),
                );
            }
        }
        if symbols.len() >= count + MOST_SPARE {
            return Progress::Malformed;
        }
        let lacks = count.saturating_sub(symbols.len()).max(1) as u16;
        let is_alike = |symbols: &Vec<Symbol>| is_large(symbols[0].length as usize) == is_large(length);
        if self.0.iter().filter(|it| is_alike(it)).count() >= MOST_ASSEMBLIES[usize::from(is_large(length))] {
            self.0.iter().position(is_alike).map(|stalest| self.0.remove(stalest));
        }
        self.0.push_back(symbols);
        Progress::Lacks(lacks)
    }

    pub fn forget(&mut self, id: BulletinId) {
        self.0.retain(|symbols| symbols[0].id != id);
    }
}
