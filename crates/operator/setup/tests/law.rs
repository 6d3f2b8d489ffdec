//! The radio rules that turn on a site's antenna and on all of its modems.

use harbor_region::Survey;
use harbor_setup::{Audit, audit};

/// Each channel has a frequency in kHz, a power and a duty. `top` and `hall` are keys of the file and of that node.
fn audited(band: &str, top: &str, hall: &str, channels: &[(u32, u8, f64)]) -> Audit {
    let mut text = format!(
        "band = '{band}'\n{top}\n[[node]]\nname = 'quay'\nkind = 'gateway'\nstorage_mib = 9\n\
         [[node]]\nname = 'hall'\nkind = 'gateway'\nstorage_mib = 9\n{hall}\n"
    );
    let width_hz = if band == "us915" { 500_000 } else { 62_500 };
    for (khz, dbm, duty) in channels {
        text += &format!(
            "[[channel]]\nname = 'c{khz}'\nmodem = 'meshcore'\nfrequency_hz = {khz}000\nbandwidth_hz = {width_hz}\n\
             spreading_factor = 8\ncoding_rate = 5\npower_dbm = {dbm}\nduty = {duty}\nmembers = ['quay', 'hall']\n"
        );
    }
    let survey = Survey::parse(&text).expect("a well-formed region");
    assert_eq!(Survey::parse(&survey.to_toml()).as_ref(), Ok(&survey));
    audit(&survey)
}

#[test]
fn the_most_power_follows_from_the_antenna_and_its_cable() {
    for (band, top, hall, khz, most) in [
        ("eu868", "antenna_dbi = 6\ncable_loss_db = 1", "", 868_300, 11),
        ("eu868", "antenna_dbi = 0\ncable_loss_db = 1", "antenna_dbi = 12.15", 869_525, 18),
        ("us915", "", "", 915_000, 25),
        ("us915", "", "antenna_dbi = 6", 915_000, 25),
        ("us915", "", "antenna_dbi = 12", 915_000, 19),
    ] {
        let errors = |dbm| audited(band, top, hall, &[(khz, dbm, 0.01)]).errors.concat();
        assert_eq!(errors(most), "");
        assert!(
            errors(most + 1).contains(&format!("at most {most} ")) && errors(most + 1).contains("\"hall\"")
        );
    }
}

#[test]
fn a_power_near_the_limit_asks_for_the_antenna() {
    let asks = |top, dbm| {
        audited("eu868", top, "", &[(868_300, dbm, 0.01)]).warnings.concat().contains("antenna_dbi")
    };
    assert!(asks("", 14) && !asks("", 11) && !asks("antenna_dbi = 2", 14));
}

#[test]
fn a_sites_channels_in_one_sub_band_share_its_duty() {
    let errors = |band, channels: &[_]| audited(band, "", "", channels).errors.concat();
    assert!(errors("eu868", &[(865_300, 9, 0.01), (867_800, 9, 0.01)]).contains("add up to 0.02"));
    assert_eq!(errors("eu868", &[(869_442, 9, 0.07), (869_608, 9, 0.03), (868_300, 9, 0.01)]), "");
    assert_eq!(errors("us915", &[(903_000, 9, 1.0), (914_000, 9, 1.0)]), "");
}

#[test]
fn europes_further_channels_need_adaptive_power_and_their_full_duty_an_access_point() {
    let errors = |top, channels: &[_]| audited("eu866", top, "", channels).errors.concat();
    let (adapts, serves) = ("adaptive_power = true", "adaptive_power = true\naccess_point = true");
    assert!(errors("", &[(865_700, 22, 0.01)]).contains("adaptive_power"));
    assert_eq!(errors(adapts, &[(865_700, 27, 0.025)]) + &errors(serves, &[(867_500, 22, 0.1)]), "");
    assert!(errors(adapts, &[(866_300, 22, 0.03)]).contains("at most 0.025"));
    assert!(errors(adapts, &[(866_300, 22, 0.02), (866_900, 22, 0.02)]).contains("add up to 0.04"));
    assert!(errors(serves, &[(866_300, 22, 0.1), (866_900, 22, 0.1)]).contains("865 to 868"));
}

#[test]
fn a_plain_kiss_modem_is_refused_where_the_law_limits_duty_unless_the_operator_accepts_it() {
    let audited = |top: &str, dialect: &str, channel: &str| {
        let node = |name| {
            format!(
                "[[node]]\nname = '{name}'\nkind = 'radio'\nstorage_mib = 9\n\
                 modem = [{{ channel = 'air', device = '/dev/ttyUSB0', dialect = '{dialect}' }}]\n"
            )
        };
        let text = format!(
            "{top}\n{}{}[[channel]]\nname = 'air'\nrate_bps = 1200\nframe_bytes = 200\noverhead_ms = 260\nloss = 0.05\n\
             duty = 0.1\nmembers = ['quay', 'hall']\n{channel}",
            node("quay"),
            node("hall")
        );
        let found = audit(&Survey::parse(&text).expect("a well-formed region"));
        [found.errors, found.warnings]
            .map(|said| said.concat().contains("a plain KISS modem can pass its duty"))
    };
    assert_eq!(audited("band = 'eu868'", "kiss", ""), [true, false]);
    assert_eq!(audited("band = 'eu868'", "kiss", "modem = 'kiss'"), [true, false]);
    assert_eq!(audited("", "kiss", ""), [false, true]);
    assert_eq!(audited("band = 'eu868'", "kiss", "band = 'other'"), [false, false]);
    assert_eq!(audited("band = 'eu868'", "kiss-ackmode", ""), [false, false]);
    assert_eq!(audited("band = 'eu868'", "direwolf", "modem = 'direwolf'"), [false, false]);
}

#[test]
fn side_frequencies_are_held_to_a_sites_antenna_and_share_its_duty() {
    let errors = |side_dbm: u8, side_duty: f64| {
        let channel = |name, hz, sides: &str| {
            format!(
                "[[channel]]\nname = '{name}'\nmembers = ['a']\nmodem = 'sx1262'\nfrequency_hz = {hz}\nbandwidth_hz = 125_000\n\
                 spreading_factor = 8\ncoding_rate = 5\npower_dbm = 9\nduty = 0.005\n{sides}\n"
            )
        };
        let sides = format!(
            "side_frequencies_hz = [866_000_000]\nside_power_dbm = {side_dbm}\nside_duty = {side_duty}"
        );
        let text = format!(
            "band = 'eu868'\nantenna_dbi = 5.15\nnode = [{{ name = 'a', kind = 'radio', storage_mib = 9 }}]\n{}{}",
            channel("town", 869_525_000, &sides),
            channel("trunk", 867_800_000, "")
        );
        audit(&Survey::parse(&text).unwrap()).errors.concat()
    };
    assert_eq!(errors(11, 0.005), "");
    assert!(errors(12, 0.005).contains("\"side_power_dbm\" must be at most 11"));
    assert!(errors(11, 0.01).contains("\"town\" (its side frequencies), \"trunk\" add up to 0.015"));
}
