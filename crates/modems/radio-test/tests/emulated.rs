//! The survey of emulated modems, whose true figures are known.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_devices::{Ailment, Bench};
use harbor_driver::Notice;
use harbor_modem::ModemCommand;
use harbor_physics::{Assumed, Profile};
use harbor_radio_test::{Pair, Report, SurveyError, survey};
use harbor_region::{Channel, ModemKind, Region};

struct Emulated(Bench);

impl Pair for Emulated {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn command(&mut self, side: usize, command: ModemCommand) {
        self.0.command(side, command);
    }

    fn next(&mut self, until: Instant) -> Option<(Instant, usize, Notice)> {
        self.0.next(until)
    }
}

fn play(
    kind: ModemKind,
    doubled: &[Assumed],
    seed: u64,
    adjust: impl Fn(&mut Channel),
) -> Result<Report, SurveyError> {
    let text = "node = [{ name = 'a', kind = 'radio', storage_mib = 1 }, { name = 'b', kind = 'radio', storage_mib = 1 }]
        channel = [{ name = 'c', members = ['a', 'b'], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1, loss = 0.05 }]";
    let mut region = Region::parse(text).expect("a sound region");
    region.equip(kind);
    adjust(&mut region.channels[0]);
    let mut profile = Profile::of(&region.channels[0]);
    doubled.iter().for_each(|&number| profile.double(number));
    survey(&mut Emulated(Bench::new(&region, profile, seed)), &region.channels[0], 20)
}

#[test]
fn it_finds_the_profiles_own_figures_and_that_the_slots_fit() {
    for (kind, seed) in [ModemKind::Sx1262, ModemKind::MeshCore]
        .into_iter()
        .flat_map(|kind| (0..20).map(move |seed| (kind, seed)))
    {
        let report = play(kind, &[], seed, |_| {}).unwrap();
        let (timing, near) = (report.spec.timing, Duration::from_millis(2));
        assert!(report.sensing().unwrap().abs_diff(timing.sense) < near, "{report}");
        assert!(
            report.key_up(true).unwrap()[1].abs_diff(timing.key_up.least(200) + timing.key_up.jitter / 2)
                < near,
            "{report}"
        );
        assert!(report.to_string().contains("signal -90 dBm, 7.5 dB"), "{report}");
        assert_eq!(report.slots_fit(), Some(true), "{report}");
    }
}

#[test]
fn slower_modems_get_a_slot_that_fits_them() {
    let slower = [Assumed::Sense, Assumed::KeyUp];
    for kind in [ModemKind::Sx1262, ModemKind::MeshCore] {
        let report = play(kind, &slower, 1, |_| {}).unwrap();
        assert!(report.slots.unwrap().collisions > 0, "{report}");
        let text = report.to_string();
        let advised_ms = text.split_once("slot_ms = ").unwrap().1[..2].parse().unwrap();
        let again =
            play(kind, &slower, 2, |channel| channel.radio.slot = Some(Duration::from_millis(advised_ms)));
        assert_eq!(again.unwrap().slots_fit(), Some(true), "{report}");
    }
}

#[test]
fn it_counts_losses_and_says_what_it_cannot_judge() {
    let lossy = play(ModemKind::RNode, &[], 1, |channel| channel.loss = 0.5).unwrap();
    assert!(lossy.directions.iter().all(|way| way.sent == 20 && (5..=15).contains(&way.heard())), "{lossy}");
    assert!(lossy.to_string().ends_with("have no slots."));
    assert!(!play(ModemKind::Sx1262, &[], 1, |channel| channel.loss = 1.0).unwrap().is_linked());
    assert!(matches!(
        play(ModemKind::Sx1262, &[], 1, |channel| channel.duty = 0.001),
        Err(SurveyError::Duty { .. })
    ));
    assert!(play(ModemKind::Kiss, &[], 1, |_| {}).unwrap().is_linked());
}

/// Two modems that are this far apart on a channel that reaches 8 km. The map's first two nodes would have a lucky path.
fn survey_with_sides(kind: ModemKind, km: f64, prepare: impl Fn(&mut Profile) -> Option<Ailment>) -> Report {
    let text = format!(
        "node = [{{ name = 'idle', kind = 'radio', storage_mib = 1 }}, {{ name = 'a', kind = 'radio', storage_mib = 1 }}, {{ name = 'b', kind = 'radio', storage_mib = 1, x_km = {km:?} }}]
        channel = [{{ name = 'c', members = ['a', 'b'], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1, range_km = 8 }}]"
    );
    let mut region = Region::parse(&text).expect("a sound region");
    region.equip(kind);
    region.give_sides(1);
    let mut profile = Profile::of(&region.channels[0]);
    let ailment = prepare(&mut profile);
    let mut bench = Bench::new(&region, profile, 1);
    ailment.into_iter().for_each(|ailment| (0..2).for_each(|member| bench.afflict(member, ailment)));
    survey(&mut Emulated(bench), &region.channels[0], 20).expect("a survey")
}

#[test]
fn it_finds_a_links_quickest_rate_and_the_time_to_retune() {
    for kind in [ModemKind::Sx1262, ModemKind::MeshCore] {
        let [near, far] = [0.1, 8.0].map(|km| survey_with_sides(kind, km, |_| None));
        assert!(near.to_string().contains("quickest rate is SF5, or 15625 bit/s"), "{near}");
        assert!(far.quickest().is_some_and(|away| away.dial.rung < 2), "{far}");
        let assumed = near.spec.timing.retune;
        assert!((assumed.fixed / 2..assumed.most(0)).contains(&near.retune().unwrap()), "{near}");
    }
}

#[test]
fn it_finds_out_a_board_that_is_slow_to_retune_or_goes_on_listening_at_home() {
    let slow = survey_with_sides(ModemKind::MeshCore, 0.1, |profile| {
        (0..2).for_each(|_| profile.double(Assumed::Retune));
        None
    });
    assert!(slow.to_string().contains("too slow for side turns"), "{slow}");
    let stuck = survey_with_sides(ModemKind::MeshCore, 0.1, |_| Some(Ailment::StaysPut));
    assert!(stuck.to_string().contains("don't follow a retune"), "{stuck}");
}
