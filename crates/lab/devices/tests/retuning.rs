//! The drivers that retune, on their emulated devices.

use std::time::Duration;

use harbor_devices::Bench;
use harbor_driver::Notice;
use harbor_modem::{Access, Dial, ModemCommand, ModemEvent};
use harbor_physics::Profile;
use harbor_region::{ModemKind, Region};

const KINDS: [ModemKind; 2] = [ModemKind::Sx1262, ModemKind::MeshCore];
const QUICK: Dial = Dial { side: 2, rung: 3, softer_db: 20 };

/// Three modems side by side, on a channel with two side frequencies.
fn bench(kind: ModemKind) -> Bench {
    let nodes = ["a", "b", "c"].map(|name| format!("{{ name = '{name}', kind = 'radio', storage_mib = 1 }}"));
    let channel =
        "name = 'c', members = ['a', 'b', 'c'], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40";
    let text = format!("node = [{}]\nchannel = [{{ {channel}, duty = 1, range_km = 8 }}]", nodes.join(","));
    let mut region = Region::parse(&text).expect("a sound region");
    region.equip(kind);
    region.give_sides(2);
    let mut bench = Bench::new(&region, Profile::of(&region.channels[0]), 1);
    heard(&mut bench, 5000);
    (0..3).for_each(|member| bench.command(member, ModemCommand::Access(Access::after(Duration::ZERO))));
    bench
}

/// Who heard which frame in so many milliseconds, and where.
fn heard(bench: &mut Bench, ms: u64) -> Vec<(usize, u8, Dial)> {
    let (until, mut heard) = (bench.now() + Duration::from_millis(ms), Vec::new());
    while let Some((_, member, news)) = bench.next(until) {
        match news {
            Notice::Event(ModemEvent::Heard(frame, reception)) => {
                heard.push((member, frame[0], reception.expect("its signal").dial))
            }
            Notice::Failed(fault) => panic!("{fault}"),
            _ => {}
        }
    }
    heard.sort();
    heard
}

fn frame(number: u8) -> ModemCommand {
    ModemCommand::Transmit(vec![number; 200].into())
}

#[test]
fn each_frame_goes_on_the_dial_that_it_was_given_on() {
    for kind in KINDS {
        let mut bench = bench(kind);
        bench.command(1, ModemCommand::Tune(QUICK));
        heard(&mut bench, 20);
        let (away, home) = (ModemCommand::Tune(QUICK), ModemCommand::Tune(Dial::HOME));
        [frame(1), away, frame(2), frame(3), home, frame(4)].into_iter().for_each(|it| bench.command(0, it));
        let expected = [(1, 2, QUICK), (1, 3, QUICK), (2, 1, Dial::HOME), (2, 4, Dial::HOME)];
        assert_eq!(heard(&mut bench, 3000), expected, "{kind:?}");
        let dials = Vec::from_iter(bench.sent().iter().map(|sent| sent.dial));
        assert_eq!(dials, [Dial::HOME, QUICK, QUICK, Dial::HOME], "{kind:?}");
    }
}

#[test]
fn a_modem_that_is_called_home_sends_nothing_more_aside_and_hears_at_once() {
    for kind in KINDS {
        let mut bench = bench(kind);
        [ModemCommand::Tune(QUICK), frame(1), frame(2)].into_iter().for_each(|it| bench.command(0, it));
        heard(&mut bench, 50);
        [ModemCommand::Withdraw, ModemCommand::Tune(Dial::HOME)]
            .into_iter()
            .for_each(|it| bench.command(0, it));
        heard(&mut bench, 100);
        bench.command(1, frame(3));
        assert_eq!(heard(&mut bench, 1000), [(0, 3, Dial::HOME), (2, 3, Dial::HOME)], "{kind:?}");
        assert_eq!(bench.sent().len(), 2);
    }
}

/// That crosses each driver's checks of its device, and the SX1262's resets of its gain.
#[test]
fn minutes_of_hopping_and_of_staying_away_find_no_fault() {
    for kind in KINDS {
        let mut bench = bench(kind);
        for hop in 0..20_000_u64 {
            let dial = Dial { side: (hop % 3) as u8, rung: (hop % 4) as u8, softer_db: (hop % 5) as u8 };
            bench.command(0, ModemCommand::Tune(dial));
            heard(&mut bench, hop % 7 + 1);
        }
        (0..2).for_each(|member| bench.command(member, ModemCommand::Tune(QUICK)));
        heard(&mut bench, 200_000);
        bench.command(1, frame(1));
        assert_eq!(heard(&mut bench, 1000), [(0, 1, QUICK)], "{kind:?}");
    }
}

#[test]
fn other_kinds_stay_at_home() {
    let mut bench = bench(ModemKind::RNode);
    [ModemCommand::Tune(QUICK), frame(1)].into_iter().for_each(|it| bench.command(0, it));
    assert_eq!(heard(&mut bench, 5000), [(1, 1, Dial::HOME), (2, 1, Dial::HOME)]);
}

#[test]
fn a_frame_waits_for_a_clear_channel_only_on_the_home_frequency() {
    for (kind, side) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 0)]) {
        let mut bench = bench(kind);
        for side in [2, side] {
            (0..2).for_each(|member| bench.command(member, ModemCommand::Tune(Dial { side, ..Dial::HOME })));
            heard(&mut bench, 50);
        }
        for member in [0, 1] {
            bench.command(member, frame(1));
            heard(&mut bench, 200);
        }
        heard(&mut bench, 2000);
        let sent = bench.sent();
        assert_eq!(sent[1].start < sent[0].end, side > 0, "{kind:?}");
    }
}

#[test]
fn an_sx1262_that_was_deaf_finds_a_frame_whose_start_it_missed() {
    let overlaps = |doubts: bool| {
        let mut bench = bench(ModemKind::Sx1262);
        for round in 0..100 {
            bench.command(0, ModemCommand::Tune(QUICK));
            heard(&mut bench, 20);
            bench.command(1, frame(1));
            heard(&mut bench, 470 + round % 50);
            bench.command(0, ModemCommand::Tune(Dial::HOME));
            doubts.then(|| bench.command(0, ModemCommand::Doubt));
            bench.command(0, frame(2));
            heard(&mut bench, 2000);
        }
        assert_eq!(bench.sent().len(), 200);
        bench.sent().chunks(2).filter(|pair| pair[1].start < pair[0].end).count()
    };
    // A scan may miss.
    assert!(overlaps(false) == 100 && overlaps(true) < 20, "{}", overlaps(true));
}

#[test]
fn a_modem_that_is_watched_says_when_frames_begin() {
    for kind in KINDS {
        let mut bench = bench(kind);
        [0, 1].into_iter().for_each(|member| bench.command(member, ModemCommand::Watch));
        bench.command(0, frame(1));
        let until = bench.now() + Duration::from_millis(100);
        let events = std::iter::from_fn(|| bench.next(until)).filter_map(|(_, member, news)| match news {
            Notice::Event(event) => Some((member, event)),
            _ => None,
        });
        let expected = [(0, ModemEvent::Sending), (1, ModemEvent::Sensed)];
        assert_eq!(Vec::from_iter(events), expected[..if kind == ModemKind::Sx1262 { 2 } else { 1 }]);
    }
}
