//! Signal strengths, side frequencies, masts and retuning.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Access, Dial, ModemCommand, ModemEvent, Reception};
use harbor_physics::{Air, AirEvent, Propagation, Spectrum, Transmission};
use harbor_region::{Apart, Band, ChannelId, ModemKind, Region};

const SIDE: Dial = Dial { side: 1, rung: 0, softer_db: 0 };
const QUICK: Dial = Dial { rung: 3, ..SIDE };

/// A channel, and a place among its members.
type Modem = (usize, usize);

struct Map {
    now: Instant,
    spectrum: Spectrum,
    airs: Vec<Air>,
    heard: Vec<(Modem, Reception)>,
    sent: Vec<Transmission>,
}

/// Nodes lie along a line, at these kilometres. Channels lose nothing by themselves, and reach 8 km on poor paths.
fn region(spots_km: &[f64], channels: &[&[usize]]) -> Region {
    let node =
        |(number, km)| format!("{{ name = '{number}', kind = 'radio', storage_mib = 1, x_km = {km:?} }}");
    let channel = |(number, members): (usize, &&[usize])| {
        let members = Vec::from_iter(members.iter().map(usize::to_string));
        format!(
            "{{ name = 'c{number}', members = {members:?}, rate_bps = 3000, frame_bytes = 200, overhead_ms = 0, duty = 1 }}"
        )
    };
    let nodes = Vec::from_iter(spots_km.iter().enumerate().map(node)).join(",");
    let channels = Vec::from_iter(channels.iter().enumerate().map(channel)).join(",");
    let mut region =
        Region::parse(&format!("node = [{nodes}]\nchannel = [{channels}]")).expect("a sound region");
    region.equip(ModemKind::Sx1262);
    region.give_sides(2);
    region
}

impl Map {
    fn new(spots_km: &[f64], channels: &[&[usize]]) -> Self {
        Self::of(&region(spots_km, channels))
    }

    fn of(region: &Region) -> Self {
        let (now, spectrum) = (Instant::ZERO, Spectrum::new(region, Propagation::Poor, 1));
        let air = |id: ChannelId| {
            let mut air = Air::new(region, id, 1);
            air.join(&spectrum);
            for member in 0..region.channels[id.index()].members.len() {
                air.power_on(now, member);
                air.handle(now, member, ModemCommand::Access(Access::after(Duration::ZERO)));
            }
            air
        };
        let airs = (0..).map(ChannelId).take(region.channels.len()).map(air).collect();
        Self { now, spectrum, airs, heard: Vec::new(), sent: Vec::new() }
    }

    fn command(&mut self, (channel, member): Modem, command: ModemCommand) {
        self.airs[channel].handle(self.now, member, command);
    }

    fn tune(&mut self, modems: &[Modem], dial: Dial) {
        modems.iter().for_each(|&modem| self.command(modem, ModemCommand::Tune(dial)));
        self.run(2);
    }

    fn send(&mut self, modem: Modem) {
        self.command(modem, ModemCommand::Transmit(vec![0; 200].into()));
    }

    fn run(&mut self, ms: u64) {
        let until = self.now + Duration::from_millis(ms);
        while self.now < until {
            self.now = self.airs.iter().filter_map(Air::deadline).fold(until, Instant::min);
            for (channel, air) in self.airs.iter_mut().enumerate() {
                while let Some(event) = air.poll(self.now) {
                    match event {
                        AirEvent::Modem { member, event: ModemEvent::Heard(_, reception) } => {
                            self.heard.push(((channel, member), reception.expect("a signal")))
                        }
                        AirEvent::Modem { .. } => {}
                        AirEvent::Ended(sent) => self.sent.push(sent),
                    }
                }
            }
        }
    }

    /// The share of so many rounds, far enough apart to fade afresh, in which the modem heard a frame. In each, the senders
    /// start at once.
    fn share_heard(&mut self, senders: &[Modem], by: Modem) -> f64 {
        const ROUNDS: usize = 1000;
        self.heard.clear();
        for _ in 0..ROUNDS {
            senders.iter().for_each(|&sender| self.send(sender));
            self.run(60_000);
        }
        self.heard.iter().filter(|heard| heard.0 == by).count() as f64 / ROUNDS as f64
    }
}

#[test]
fn loss_follows_from_the_signal_the_rate_and_the_power() {
    let share = |km, dial| {
        let mut map = Map::new(&[0.0, km], &[&[0, 1]]);
        map.tune(&[(0, 0), (0, 1)], dial);
        map.share_heard(&[(0, 0)], (0, 1))
    };
    // At the range, 5 dB stand against fades of 2.35 dB, and each rung takes 2.5 dB.
    for (rung, expected) in [(0, 0.98), (1, 0.86), (2, 0.5), (3, 0.14)] {
        for side in [0, 1] {
            let share = share(8.0, Dial { side, rung, softer_db: 0 });
            assert!((share - expected).abs() < 0.04, "{share} on side {side} at rung {rung}");
        }
    }
    assert_eq!(share(1.0, QUICK), 1.0);
    assert!(share(1.0, Dial { softer_db: 20, ..QUICK }) < 0.1);
}

#[test]
fn a_modem_tells_of_a_signal_that_fades_slowly_and_never_of_more_than_a_chip_would() {
    let mut map = Map::new(&[0.0, 4.0, 0.1], &[&[0, 1, 2]]);
    for _ in 0..5000 {
        map.send((0, 0));
        map.run(1000);
    }
    let snrs = |by| Vec::from_iter(map.heard.iter().filter(|it| it.0 == by).map(|it| it.1.snr_db));
    assert_eq!(snrs((0, 2)), [12.0; 5000]);
    let snrs = snrs((0, 1));
    let change = |lag| {
        let squares = snrs.iter().zip(&snrs[lag..]).map(|(a, b)| (a - b).powi(2));
        (squares.sum::<f32>() / (snrs.len() - lag) as f32).sqrt()
    };
    // Half the range gives 6.9 dB, of which poor paths keep 4.4.
    assert!((snrs.iter().sum::<f32>() / snrs.len() as f32 + 0.6).abs() < 0.5);
    assert!(change(1) < 1.6 && change(60) > 3.0, "{} {}", change(1), change(60));
}

#[test]
fn a_side_frequency_is_spoiled_by_another_channel_nearby_and_not_by_one_far_off() {
    let share = |km: f64, dial| {
        let mut map = Map::new(&[0.0, 2.0, km, km + 2.0], &[&[0, 1], &[2, 3]]);
        map.tune(&[(0, 0), (0, 1)], SIDE);
        map.tune(&[(1, 0)], dial);
        map.share_heard(&[(0, 0), (1, 0)], (0, 1))
    };
    assert!(share(4.0, SIDE) < 0.1);
    assert!(share(30.0, SIDE) > 0.99);
    assert!(share(4.0, Dial { softer_db: 20, ..SIDE }) > 0.95);
    assert_eq!(share(4.0, Dial { side: 2, ..SIDE }), 1.0);
    // Another spreading factor is only noise.
    assert!(share(4.0, Dial { rung: 1, ..SIDE }) > 0.99);
    assert!(share(2.1, Dial { rung: 1, ..SIDE }) < 0.01);
}

#[test]
fn on_a_side_frequency_a_modem_hears_another_channels_frame_unless_it_has_its_own_to_send() {
    let mut map = Map::new(&[0.0, 2.0, 2.1], &[&[0], &[1, 2]]);
    map.tune(&[(0, 0), (1, 0)], SIDE);
    map.send((0, 0));
    map.run(1000);
    assert_eq!(map.spectrum.poll_woken(), Some(ChannelId(1)));
    assert_eq!(Vec::from_iter(map.heard.drain(..).map(|it| (it.0, it.1.dial))), [((1, 0), SIDE)]);

    map.send((0, 0));
    map.run(100);
    map.tune(&[(1, 1)], SIDE);
    for member in [0, 1] {
        map.command((1, member), ModemCommand::Transmit("short".into()));
        map.run(100);
    }
    assert_eq!(Vec::from_iter(map.heard.iter().map(|it| it.0)), [(1, 1), (1, 0)]);
    assert_eq!(map.sent.len(), 3);
}

#[test]
fn a_modem_neither_reads_nor_senses_while_another_on_its_mast_sends() {
    let mut map = Map::new(&[0.0, 1.0, 0.5], &[&[0, 1, 2], &[1]]);
    map.send((1, 0));
    map.run(100);
    map.send((0, 0));
    map.run(100);
    assert_eq!([1, 2].map(|member| map.airs[0].is_clear(member)), [true, false]);
    map.run(1000);
    assert_eq!(Vec::from_iter(map.heard.iter().map(|it| it.0)), [(0, 2)]);
    assert_eq!(map.share_heard(&[(0, 0)], (0, 1)), 1.0);
}

#[test]
fn a_retune_follows_the_frames_given_before_it_and_takes_time() {
    let mut map = Map::new(&[0.0, 1.0, 0.5], &[&[0, 1, 2]]);
    map.tune(&[(0, 1)], QUICK);
    map.send((0, 0));
    map.command((0, 0), ModemCommand::Tune(QUICK));
    map.send((0, 0));
    map.run(1000);
    assert_eq!(
        Vec::from_iter(map.heard.iter().map(|it| (it.0, it.1.dial))),
        [((0, 2), Dial::HOME), ((0, 1), QUICK)]
    );
    let [home, away] = &map.sent[..] else { panic!("{:?}", map.sent) };
    assert_eq!(away.end - away.start, Duration::from_micros(110_400));
    // The retune, and the key-up for 200 bytes.
    assert!((2800..4300).contains(&(away.start - home.end).as_micros()));
}

#[test]
fn a_modem_that_retunes_misses_a_frame_that_has_begun_and_talks_over_it() {
    for (from, to) in [(SIDE, Dial::HOME), (Dial::HOME, SIDE)] {
        let mut map = Map::new(&[0.0, 1.0, 0.5], &[&[0, 1, 2]]);
        map.tune(&[(0, 0), (0, 2)], to);
        map.tune(&[(0, 1)], from);
        map.send((0, 0));
        map.run(4);
        map.tune(&[(0, 1)], to);
        map.run(100);
        map.send((0, 1));
        map.run(1000);
        assert!(map.sent[1].start < map.sent[0].end && map.sent[0].collided);
        assert_eq!(map.heard, []);
    }
}

#[test]
fn a_quick_frame_at_home_goes_unsensed_and_spoils_a_slow_one() {
    let mut map = Map::new(&[0.0, 1.0, 0.5], &[&[0, 1, 2]]);
    map.tune(&[(0, 0)], Dial { side: 0, ..QUICK });
    map.send((0, 0));
    map.run(50);
    map.send((0, 1));
    map.run(1000);
    assert!(map.sent[1].start < map.sent[0].end);
    assert_eq!(map.heard, []);
}

#[test]
fn a_jammer_takes_one_frequency_and_weather_takes_the_quick_rates() {
    let mut map = Map::new(&[0.0, 1.0], &[&[0, 1]]);
    let share = |map: &mut Map, dial| {
        map.tune(&[(0, 0), (0, 1)], dial);
        map.share_heard(&[(0, 0)], (0, 1))
    };
    map.spectrum.set_jammed(ChannelId(0), [1]);
    assert_eq!([SIDE, Dial { side: 2, ..SIDE }].map(|dial| share(&mut map, dial)), [0.0, 1.0]);
    map.spectrum.set_jammed(ChannelId(0), []);
    map.spectrum.set_fade(ChannelId(0), 18.0);
    assert!(share(&mut map, SIDE) > 0.95 && share(&mut map, QUICK) < 0.25);
}

#[test]
fn a_modem_that_loses_power_aside_is_not_read_and_starts_at_home() {
    let mut map = Map::new(&[0.0, 1.0, 0.5], &[&[0, 1, 2]]);
    map.tune(&[(0, 0), (0, 1)], SIDE);
    map.send((0, 0));
    map.run(100);
    map.airs[0].power_off(map.now, 0);
    map.airs[0].power_on(map.now, 0);
    map.run(1000);
    map.send((0, 2));
    map.run(1000);
    assert_eq!(Vec::from_iter(map.heard.iter().map(|it| it.0)), [(0, 0)]);
    assert!(map.airs[0].is_clear(1));
}

#[test]
fn side_frequencies_in_another_sub_band_have_their_own_allowance() {
    let mut region = region(&[0.0], &[&[0]]);
    let channel = &mut region.channels[0];
    (channel.duty, channel.duty_window) = (0.1, Duration::from_secs(10));
    channel
        .radio
        .sides
        .iter_mut()
        .for_each(|it| it.apart = Some(Apart { band: Band::Other, power_dbm: 14, duty: 0.06 }));
    let mut map = Map::of(&region);
    let mut is_over_after = |dial| {
        map.tune(&[(0, 0)], dial);
        map.send((0, 0));
        map.run(1000);
        map.airs[0].totals().modems[0].is_over_duty
    };
    assert_eq!([Dial::HOME, SIDE, SIDE].map(&mut is_over_after), [false, false, true]);
}
