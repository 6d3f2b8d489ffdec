//! The bytes between a node and its modem, in both directions and for every kind of modem.

#![no_main]

use std::io::{self, Read, Write};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_devices::Rack;
use harbor_driver::over_stream;
use harbor_fuzz::{MAP, pieces};
use harbor_modem::ModemCommand;
use harbor_physics::Profile;
use harbor_region::{ChannelId, ModemKind, Region};

const STEP: Duration = Duration::from_millis(300);

/// A modem that says these pieces, whatever it is told.
struct Script<I>(I);

impl<'a, I: Iterator<Item = &'a [u8]>> Read for Script<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.next().unwrap_or_default().read(buffer)
    }
}

impl<I> Write for Script<I> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn play_driver(region: &Region, input: &[u8]) {
    let mut now = Instant::ZERO;
    let Ok(mut device) = over_stream(now, &region.channels[0], Script(pieces(input)), 0) else { return };
    while device.receive(now).is_ok() && device.drive(now).is_ok() {
        device.driver().handle_command(now, ModemCommand::Transmit(Bytes::from_static(b"frame")));
        while device.driver().poll_event().is_some() {}
        now += STEP;
    }
}

fn play_devices(region: &Region, input: &[u8]) {
    let mut now = Instant::ZERO;
    let mut rack = Rack::new(region, ChannelId(0), Profile::of(&region.channels[0]), 0);
    (0..2).for_each(|member| rack.set_power(now, member, true));
    for (piece, member) in pieces(input).zip([0, 1].into_iter().cycle()) {
        rack.handle_bytes(now, member, piece);
        now += STEP / 10;
        while rack.poll(now).is_some() {}
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for (_, kind) in ModemKind::WORDS {
        let mut region = MAP.plan.region.clone();
        region.equip(kind);
        play_driver(&region, input);
        play_devices(&region, input);
    }
});
