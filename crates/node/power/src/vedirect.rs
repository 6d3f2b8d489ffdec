//! VE.Direct's text mode. A device sends a block each second: lines of a label, a tab and a value, each after a line end.
//! The last is `Checksum`, whose one byte makes the block sum to zero. Frames from `:` to a line feed may come anywhere else.

use std::time::Duration;

use crate::{Level, Reading};

pub const BAUD: u32 = 19_200;
const CHECKSUM: &[u8] = b"\nChecksum\t";
/// The protocol allows 22 lines of at most 44 bytes.
const LONGEST_BLOCK_BYTES: usize = 1024;

#[derive(Default)]
pub struct Parser {
    block: Vec<u8>,
    is_in_frame: bool,
}

impl Parser {
    /// The latest reading that these bytes complete. A damaged block, or one without the battery, gives none.
    pub fn push(&mut self, bytes: &[u8]) -> Option<Reading> {
        bytes.iter().fold(None, |latest, &byte| self.push_byte(byte).or(latest))
    }

    fn push_byte(&mut self, byte: u8) -> Option<Reading> {
        if self.block.ends_with(CHECKSUM) {
            let block = std::mem::take(&mut self.block);
            let is_sound = block.iter().fold(byte, |sum, &it| sum.wrapping_add(it)) == 0;
            return is_sound.then(|| reading(&String::from_utf8_lossy(&block)))?;
        }
        if self.is_in_frame || byte == b':' {
            self.is_in_frame = byte != b'\n';
        } else if self.block.len() < LONGEST_BLOCK_BYTES {
            self.block.push(byte);
        } else {
            self.block.clear();
        }
        None
    }
}

/// A value that the device doesn't know is `---`, and a time with no end is -1.
fn reading(block: &str) -> Option<Reading> {
    let value = |label| {
        block.lines().filter_map(|line| line.split_once('\t')).find(|it| it.0 == label)?.1.parse::<i32>().ok()
    };
    let percent = value("SOC").filter(|it| (0..=1000).contains(it)).map(|it| f64::from(it) / 10.0);
    let volts = value("V").map(|millivolts| f64::from(millivolts) / 1e3);
    // A charger doesn't see a load that is wired straight to the battery, so with no sun its current may be zero.
    let is_dark = value("PPV") == Some(0);
    Some(Reading {
        level: percent.map(Level::Percent).or(volts.map(Level::Volts))?,
        is_draining: value("I").map(|milliamps| milliamps < 0 || is_dark),
        time_left: value("TTG").and_then(|minutes| minutes.try_into().ok()).map(Duration::from_mins),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(fields: &str) -> Vec<u8> {
        let lines = fields.split(' ').map(|field| format!("\r\n{}", field.replace('=', "\t")));
        let mut bytes = (String::from_iter(lines) + "\r\nChecksum\t").into_bytes();
        bytes.push(bytes.iter().fold(0, |sum: u8, &byte| sum.wrapping_sub(byte)));
        bytes
    }

    fn read(bytes: &[u8]) -> Option<Reading> {
        Parser::default().push(bytes)
    }

    #[test]
    fn a_monitor_tells_its_percentage_and_a_charger_its_voltage() {
        let time_left = Some(Duration::from_mins(754));
        let monitor = Reading { level: Level::Percent(61.2), is_draining: Some(true), time_left };
        assert_eq!(read(&block("PID=0xA389 V=13120 I=-410 SOC=612 TTG=754")), Some(monitor));
        let charger = Reading { level: Level::Volts(13.12), is_draining: Some(false), time_left: None };
        assert_eq!(read(&block("V=13120 I=900 PPV=14 CS=3")), Some(charger));
        assert_eq!(read(&block("V=13120 I=900 SOC=--- TTG=-1")), Some(charger));
        assert_eq!(read(&block("V=13120 I=0 PPV=0")), Some(Reading { is_draining: Some(true), ..charger }));
        assert_eq!(read(&block("H1=-5000 H2=-200")), None);
    }

    #[test]
    fn a_block_is_read_with_any_checksum_and_with_a_frame_anywhere_in_it() {
        // Their checksums take every value, a colon and a line feed among them.
        for padding in (0..256).map(|count| "a".repeat(count)) {
            assert!(read(&block(&format!("SOC=500 SER#={padding}"))).is_some());
        }
        let whole = block("V=12800 I=-300 SOC=500");
        for at in 0..whole.len() - 1 {
            assert_eq!(read(&[&whole[..at], b":A0102000543\n", &whole[at..]].concat()), read(&whole), "{at}");
        }
    }

    #[test]
    fn damage_gives_no_reading_and_the_blocks_after_it_do() {
        let whole = block("V=12800 I=-300 SOC=500");
        for at in 0..whole.len() {
            let (mut damaged, mut parser) = (whole.clone(), Parser::default());
            damaged[at] ^= 4;
            assert_eq!(parser.push(&damaged), None, "{at}");
            assert_eq!(parser.push(&whole.repeat(2)), read(&whole), "{at}");
        }
        assert_eq!(read(&[vec![b'x'; 100_000], whole.repeat(2)].concat()), read(&whole));
    }
}
