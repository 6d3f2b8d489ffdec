//! A channel's modem, tuning and band, and plans from before it had them.

use std::time::Duration;

use harbor_region::{Dialect, ModemKind, OperatorId, Plan, Port, Region, Tuning};

const TUNED: &str = r#"
band = "eu868"

[[node]]
name = "quay"
kind = "gateway"
storage_mib = 16

[[node.modem]]
channel = "bay"
hat = "waveshare"

[[node]]
name = "hill"
kind = "radio"
storage_mib = 16

[[node.modem]]
channel = "bay"
wiring = { reset = 22, busy = 23, dio1 = 24, tcxo_mv = 1800 }

[[channel]]
name = "bay"
modem = "sx1262"
frequency_hz = 869_525_000
bandwidth_hz = 125_000
spreading_factor = 8
coding_rate = 5
power_dbm = 22
duty = 0.1
duty_window_s = 3600
members = ["quay", "hill"]
"#;

#[test]
fn a_tuned_channel_is_written_back_as_it_was_read() {
    let region = Region::parse(TUNED).unwrap();
    assert_eq!((region.channels[0].rate_bps, region.channels[0].frame_bytes), (3125, 200));
    assert_eq!(region.nodes[0].site.modems[0].port, Port::Hat("waveshare".into()));
    assert_eq!(Region::parse(&region.to_toml()).unwrap(), region);
}

#[test]
fn no_window_lets_an_ordinary_site_in_eu866_spend_an_access_points_hour() {
    for (duty, window_s, allowed_s) in
        [(0.025, 3600, 90), (0.025, 14_400, 90), (0.025, 2400, 45), (0.1, 3600, 360), (0.1, 2400, 180)]
    {
        let text = TUNED.replace("eu868", "eu866").replace("869_525", "866_300");
        let text = text.replace("0.1\nduty_window_s = 3600", &format!("{duty}\nduty_window_s = {window_s}"));
        let allowance = Region::parse(&text).unwrap().channels[0].allowance();
        assert_eq!(allowance, Duration::from_secs(allowed_s), "{duty} of {window_s} s");
    }
}

#[test]
fn what_the_band_or_the_modem_forbids_is_an_error_on_its_line() {
    for (right, wrong, cause) in [
        ("frequency_hz = 869_525_000", "frequency_hz = 868_000_000", "covers 867.9375 to 868.0625 MHz"),
        ("frequency_hz = 869_525_000", "frequency_hz = 915_000_000", "must lie within one of"),
        ("power_dbm = 22", "power_dbm = 28", "at most 27"),
        ("duty = 0.1", "duty = 0.2", "at most 0.1"),
        ("duty_window_s = 3600", "duty_window_s = 86400", "over an hour"),
        ("bandwidth_hz = 125_000", "bandwidth_hz = 100_000", "one of 7800"),
        ("duty_window_s = 3600", "rate_bps = 3000", "follows from the tuning"),
        ("duty_window_s = 3600", "frame_bytes = 256", "32 to 255"),
        ("hat = \"waveshare\"", "hat = \"wavshare\"", "did you mean \"waveshare\""),
    ] {
        let error = Region::parse(&TUNED.replace(right, wrong)).unwrap_err();
        assert_eq!(
            error.line,
            TUNED.lines().position(|line| line == right).map(|index| index + 1),
            "{error}"
        );
        assert!(error.cause.contains(cause), "{error}");
    }
    let american = TUNED.replace("eu868", "us915").replace("869_525_000", "915_000_000");
    assert!(Region::parse(&american).unwrap_err().cause.contains("at least 500000"));
    assert!(Region::parse(&american.replace("125_000", "500_000").replace("duty = 0.1", "duty = 1")).is_ok());
    assert!(
        Region::parse(&TUNED.replace("band = \"eu868\"", "")).unwrap_err().cause.contains("needs a \"band\"")
    );
}

#[test]
fn airtime_follows_the_datasheet() {
    let mut region = Region::parse(TUNED).unwrap();
    for (kind, expected_us) in [
        (ModemKind::Sx1262, [51_712, 563_712]),
        (ModemKind::MeshCore, [100_864, 612_864]),
        (ModemKind::RNode, [72_192, 584_192]),
    ] {
        region.equip(kind);
        assert_eq!([1, 200].map(|bytes| region.channels[0].airtime(bytes).as_micros()), expected_us);
    }
    // LoRaWAN's well-known figures for its longest frame at the slowest rate, and a short one at SF7.
    assert_eq!(
        Tuning { spreading_factor: 12, ..Tuning::LAB }.airtime(8, 64),
        Duration::from_micros(2_793_472)
    );
    assert_eq!(Tuning { spreading_factor: 7, ..Tuning::LAB }.airtime(8, 13), Duration::from_micros(46_336));
}

/// Release 0.1 signed `version-1.toml` into this file.
#[test]
fn a_version_1_plan_opens_whole() {
    let signed = include_bytes!("version-1.plan");
    let mut plan = Plan::open(signed, &OperatorId::claimed_by(signed).unwrap()).unwrap();
    assert_eq!(signed[8], 1);
    assert_eq!(plan.region, Region::parse(include_str!("version-1.toml")).unwrap());
    assert_eq!(plan.region.nodes[1].site.modems[0].dialect, Dialect::RNode(Tuning::LAB));

    plan.region.infer_modems();
    assert_eq!(plan.region.channels[0].airtime(1), Duration::from_micros(72_192));
}

#[test]
fn a_hat_drives_every_pin_that_its_board_needs() {
    let hat = |name| harbor_region::Wiring::of_hat(name).unwrap();
    assert_eq!([hat("rak6421").power_pins, hat("rak6421-slot2").power_pins], [[12, 13], [26, 23]]);
    // Pin 6 must be low to transmit.
    assert_eq!((hat("waveshare").rx_enable, hat("waveshare").tx_enable), (Some(6), None));
}

#[test]
fn a_hat_may_be_on_another_gpio_chip() {
    let region = Region::parse(&TUNED.to_lowercase().replace("waveshare", "rak6421@/dev/gpiochip4")).unwrap();
    let Port::Hat(hat) = &region.nodes[0].site.modems[0].port else { panic!("it is no HAT") };
    let wiring = harbor_region::Wiring::of_hat(hat).unwrap();
    assert_eq!((&*wiring.gpio, wiring.power_pins.len()), ("/dev/gpiochip4", 2));
    assert_eq!(Region::parse(&region.to_toml()).unwrap(), region);
    let error = Region::parse(&TUNED.to_lowercase().replace("waveshare", "waveshare@4")).unwrap_err();
    assert!(error.to_string().contains("such as /dev/gpiochip4"), "{error}");
}

#[test]
fn side_turns_are_held_to_the_band_and_written_back() {
    let read = |sides: &str| {
        Region::parse(&format!(
            "band = 'eu868'\nnode = [{{ name = 'a', kind = 'radio', storage_mib = 1 }}]\n[[channel]]\nname = 'c'\n\
             members = ['a']\nmodem = 'sx1262'\nfrequency_hz = 869_525_000\nbandwidth_hz = 125_000\n\
             spreading_factor = 8\ncoding_rate = 5\npower_dbm = 22\nduty = 0.1\n{sides}"
        ))
    };
    let lawful = "side_power_dbm = 14\nside_duty = 0.01\nside_frequencies_hz";
    let region =
        read(&format!("{lawful} = [865_300_000, 867_800_000]\nquickest_spreading_factor = 6")).unwrap();
    assert_eq!(region.channels[0].aside().map(|aside| aside.allowance().as_secs()), Some(36));
    assert_eq!(Region::parse(&region.to_toml()).unwrap(), region);
    for (sides, cause) in [
        ("side_frequencies_hz = [866_000_000]", "\"side_power_dbm\" must be at most 14"),
        ("side_frequencies_hz = [866_000_000]\nside_power_dbm = 14", "\"side_duty\" must be at most 0.01"),
        (&format!("{lawful} = [866_000_000, 868_300_000]"), "must all lie in one sub-band"),
        (&format!("{lawful} = [866_000_000, 866_100_000]"), "overlaps 866000000"),
        (&format!("{lawful} = [868_650_000]"), "it must lie within one of"),
        ("side_duty = 0.1", "only for side frequencies in another sub-band"),
        ("quickest_spreading_factor = 9", "from 5 to 8"),
    ] {
        let error = read(sides).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
