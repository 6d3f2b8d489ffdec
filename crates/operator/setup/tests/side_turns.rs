//! The side turns that `sign` and `design` give to channels that state none.

use harbor_region::{Band, Region, Sides, Survey};
use harbor_setup::{audit, give_side_turns};

/// Each channel has its members, its frequency in kHz, and any further lines. What comes of it must be lawful.
fn given(band: &str, top: &str, channels: &[(&str, u32, &str)]) -> Vec<Option<Sides>> {
    let (width_hz, factor) = if band == "us915" { (500_000, 10) } else { (125_000, 8) };
    let channel = |(number, &(members, khz, rest)): (usize, &(&str, u32, &str))| {
        let members = Vec::from_iter(members.chars().map(String::from));
        let modem = if rest.contains("modem") { "" } else { "modem = 'sx1262'" };
        let (dbm, duty) = if (863_000..869_000).contains(&khz) { (12, 0.01) } else { (20, 0.1) };
        format!(
            "[[channel]]\nname = 'c{number}'\nmembers = {members:?}\nfrequency_hz = {khz}000\nbandwidth_hz = {width_hz}\n\
             spreading_factor = {factor}\ncoding_rate = 5\npower_dbm = {dbm}\nduty = {duty}\n{modem}\n{rest}\n"
        )
    };
    let nodes = ["a", "b", "c", "d"]
        .map(|name| format!("{{ name = '{name}', kind = 'radio', storage_mib = 9 }}"))
        .join(",");
    let channels = String::from_iter(channels.iter().enumerate().map(channel));
    let survey = Survey::parse(&format!("band = '{band}'\n{top}\nnode = [{nodes}]\n{channels}"))
        .expect("a sound region");
    assert_eq!(Survey::parse(&survey.to_toml()).as_ref(), Ok(&survey));
    let mut region = survey.region.clone();
    give_side_turns(&mut region, &survey);
    assert_eq!(Region::parse(&region.to_toml()).as_ref(), Ok(&region));
    let errors = audit(&survey).errors;
    assert_eq!(audit(&Survey { region: region.clone(), ..survey }).errors, errors);
    region.channels.into_iter().map(|channel| channel.radio.sides).collect()
}

/// The band, power and duty of another sub-band.
type Limits = (Band, u8, f64);

fn rules(sides: &Option<Sides>) -> Option<(usize, Option<Limits>)> {
    sides.as_ref().map(|it| (it.frequencies_hz.len(), it.apart.map(|it| (it.band, it.power_dbm, it.duty))))
}

const ON: &str = "side_turns = true";

#[test]
fn they_are_the_default() {
    let channels = [("ab", 903_000, "")];
    assert_eq!(given("us915", "", &channels), given("us915", ON, &channels));
}

#[test]
fn america_has_sixteen_that_are_nobodys_home() {
    let sides = given("us915", ON, &[("ab", 903_000, ""), ("bc", 914_000, "")]);
    assert_eq!((rules(&sides[0]), &sides[0]), (Some((16, None)), &sides[1]));
    assert!(
        sides[0].iter().flat_map(|it| &it.frequencies_hz).all(|hz| ![903_000_000, 914_000_000].contains(hz))
    );
}

#[test]
fn europe_has_as_much_power_and_duty_as_each_site_may_use() {
    let town = |top: &str| rules(&given("eu868", &format!("{ON}\n{top}"), &[("ab", 869_525, "")])[0]);
    assert_eq!(town(""), Some((15, Some((Band::Eu868, 14, 0.01)))));
    assert_eq!(town("antenna_dbi = 6"), Some((15, Some((Band::Eu868, 10, 0.01)))));
    assert_eq!(town("antenna_dbi = 9"), Some((0, None)));
    assert_eq!(town("adaptive_power = true"), Some((4, Some((Band::Eu866, 20, 0.025)))));
    assert_eq!(town("adaptive_power = true\naccess_point = true"), Some((4, Some((Band::Eu866, 20, 0.1)))));
}

#[test]
fn a_sites_modems_share_a_sub_band_and_none_takes_the_duty_of_anothers_home() {
    let sides = given("eu868", ON, &[("ab", 869_525, ""), ("bc", 868_300, "")]);
    assert_eq!(sides.iter().filter_map(|it| Some(rules(it)?.1?.2)).collect::<Vec<_>>(), [0.005, 0.005]);
    let sides = given("eu868", ON, &[("ab", 869_525, ""), ("bc", 867_900, "")]);
    assert_eq!(sides[0].as_ref().map(|it| it.frequencies_hz[0]), Some(868_100_000));
    assert_eq!(rules(&sides[1]), Some((14, None)));
}

#[test]
fn other_modems_and_channels_that_state_their_own_are_left_alone() {
    let channels = [("ab", 903_000, "modem = 'meshcore'"), ("cd", 905_000, "quickest_spreading_factor = 10")];
    assert_eq!(Vec::from_iter(given("us915", ON, &channels).iter().map(rules)), [None, Some((0, None))]);
    assert_eq!(given("us915", "side_turns = false", &[("ab", 903_000, "")]), [None]);
    assert_eq!(rules(&given("other", ON, &[("ab", 433_000, "")])[0]), Some((0, None)));
}

#[test]
fn channels_that_meet_on_a_mast_say_so_even_with_no_side_turns() {
    let channels = [("ab", 903_000, "modem = 'meshcore'"), ("bc", 905_000, "")];
    let sides = given("us915", "side_turns = false", &channels);
    let at_home = Sides { frequencies_hz: Vec::new(), quickest_factor: 10, apart: None };
    assert_eq!(sides, [Some(at_home.clone()), Some(at_home)]);
}
