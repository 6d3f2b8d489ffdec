//! The bytes from a solar charger or a battery monitor, and what a node makes of them.

#![no_main]

use std::time::Duration;

use harbor_fuzz::pieces;
use harbor_power::Gauge;
use harbor_power::vedirect::Parser;
use harbor_region::Chemistry;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut parser, mut gauge) = (Parser::default(), Gauge::new(Some(Chemistry::LiFePo4), None));
    for (turn, piece) in (0..).zip(pieces(bytes)) {
        // Few blocks would have the right checksum by chance.
        let block = [piece, b"\r\nChecksum\t"].concat();
        let checksum = block.iter().fold(0, |sum: u8, &byte| sum.wrapping_sub(byte));
        let reading = parser.push(&block).or(parser.push(&[checksum]));
        if let Some(Ok((battery, _))) = reading.map(|it| gauge.handle(Duration::from_mins(7 * turn), it)) {
            assert!(battery.percent <= 100);
        }
    }
});
