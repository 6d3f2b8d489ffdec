//! What the law's spectrum allows: retuning a built network, Europe's further channels, and the floor.

use std::time::Duration;

use harbor_planner::{Floor, Options, page, verdict};
use harbor_region::{Band, ChannelId, ModemKind, NodeId, Permit, Region, Survey, Tuning};
use harbor_setup::{Isolation, fill_in, tune};

use super::design::{draft, findings, written};
use super::growth::{region, wifi};

/// Two towns of so many gateways, and four houses between them, on one busy channel. A last site has its own.
fn towns(gateways: usize, apart_km: f64, range_km: Option<f64>) -> Survey {
    let places = [vec![0.0; gateways], vec![apart_km; gateways], vec![apart_km / 2.0; 5]].concat();
    let rings = (0..2 * gateways).map(|at| wifi(at, at / gateways * gateways + (at + 1) % gateways));
    let last = places.len() - 1;
    let channels = [(1.0, &Vec::from_iter(0..last)[..]), (1.0, &[0, last])];
    let mut survey =
        Survey::from(region(&places, &channels, &String::from_iter(rings.filter(|_| gateways > 1))));
    survey.region.channels[0].range_km = range_km;
    survey.residents = [vec![Some(500 / gateways as u32); 2 * gateways], vec![Some(3); 5]].concat();
    tune(&mut survey, Band::Us915, ModemKind::Sx1262).expect("there is room");
    fill_in(&mut survey.region);
    survey
}

fn for_nothing(retune: Option<bool>) -> Options {
    Options { retune, budget: Some(0.0), cut: Duration::from_hours(1), ..super::options() }
}

fn exposed(region: &Region) -> Vec<(NodeId, Vec<NodeId>)> {
    Isolation::of(region, &[]).by_loss.into_iter().collect()
}

#[test]
fn a_busy_channel_is_split_with_the_same_modems_and_power_and_every_house_keeps_two_ways_out() {
    let mut given = towns(2, 4.0, None);
    given.side_turns = Some(false);
    for channel in &mut given.region.channels {
        channel.equip(ModemKind::Sx1262, channel.lora().map(|it| Tuning { power_dbm: 14, ..it }));
    }
    let found = findings(given.clone(), &[], for_nothing(Some(true)));
    let planned = written(&found).region;
    let ports = |region: &Region| {
        Vec::from_iter(region.nodes.iter().flat_map(|node| &node.site.modems).map(|it| it.port.clone()))
    };
    assert!(planned.channels.len() > 2 && ports(&planned) == ports(&given.region), "{:?}", verdict(&found));
    assert!(planned.channels.iter().all(|channel| channel.lora().is_some_and(|it| it.power_dbm == 14)));
    assert_eq!(found.survey().premises, given.premises, "no antenna is made up for a modem that is there");
    assert_eq!(exposed(&planned), exposed(&given.region));
    assert!(found.best().waits().text_p99_s < found.today.waits().text_p99_s);
    assert!(verdict(&found).concat().contains("--renumber") && page(&found).contains("--renumber"));
}

#[test]
fn a_channel_with_too_few_ways_out_to_split_gets_a_faster_tuning_unless_it_is_to_be_kept() {
    let mut given = towns(1, 2.0, Some(8.0));
    given.residents[..2].fill(Some(800));
    given.side_turns = Some(false);
    let slow =
        given.region.channels[0].lora().map(|it| Tuning { spreading_factor: 12, coding_rate: 8, ..it });
    given.region.channels[0].equip(ModemKind::Sx1262, slow);
    let [free, kept] = [None, Some(false)].map(|retune| findings(given.clone(), &[], for_nothing(retune)));
    let (old, new) = (&given.region.channels[0], &written(&free).region.channels[0]);
    assert!(new.members == old.members && new.rate_bps > 4 * old.rate_bps, "{:?}", verdict(&free));
    assert!(!free.today.waits().passes() && free.best().waits().passes() && new.range_km < old.range_km);
    assert_eq!(kept.region(), given.region);
}

#[test]
fn europes_further_channels_go_only_to_the_sites_that_have_declared_their_conditions() {
    use Permit::{AccessPoint, AdaptivePower, Plain};
    for (permits, expected) in [
        ([AccessPoint, Plain], (Band::Eu868, 14, 0.01)),
        ([AccessPoint, AdaptivePower], (Band::Eu866, 22, 0.025)),
        ([AccessPoint, AccessPoint], (Band::Eu866, 22, 0.1)),
    ] {
        let mut pair = draft(Band::Eu868, &[(0.0, 0.0, 10, ""), (3.0, 0.0, 10, "")]);
        pair.premises.iter_mut().zip(permits).for_each(|(site, permit)| site.permit = permit);
        let options =
            Options { afresh: true, wifi_km: 0.0, cut: Duration::from_mins(10), ..super::options() };
        let channel = written(&findings(pair, &[866_300_000], options)).region.channels.remove(0);
        assert_eq!((channel.radio.band.unwrap(), channel.lora().unwrap().power_dbm, channel.duty), expected);
    }
}

#[test]
fn the_floor_counts_every_way_round_and_names_the_narrowest() {
    let floor = |texts: f64, channels: &[(f64, &[usize])]| {
        Floor::of(&region(&[0.0, 5.0, 10.0], channels, ""), &[([NodeId(0), NodeId(2)], texts)])
    };
    let chain: [(f64, &[usize]); 3] = [(1.0, &[0, 1]), (0.1, &[1, 2]), (0.1, &[0, 2])];
    // Of 12,000 texts, the burst's 99% take 817 s, and a modem may spend 324 s an hour.
    let hours = |floor: Option<Floor>| floor.map(|it| (it.text_p99_s / 3600.0).round());
    assert_eq!([2, 3].map(|count| hours(floor(12_000.0, &chain[..count]))), [Some(2.0), None]);
    assert_eq!([5000.0, 23_000.0].map(|texts| hours(floor(texts, &chain))), [None, Some(2.0)]);
    assert_eq!(floor(12_000.0, &chain[..2]).map(|it| it.channel), Some(ChannelId(1)));
}

#[test]
fn no_floor_is_claimed_where_side_turns_may_beat_it() {
    let mut pair = region(&[0.0, 5.0], &[(0.1, &[0, 1])], "");
    pair.equip(ModemKind::Sx1262);
    let has_floor = |region: &Region| Floor::of(region, &[([NodeId(0), NodeId(1)], 20_000.0)]).is_some();
    pair.clear_sides();
    assert!(has_floor(&pair));
    pair.give_sides(0);
    assert!(!has_floor(&pair));
}

#[test]
fn a_region_with_too_little_air_is_warned_of_a_floor_that_the_simulator_does_not_beat() {
    let mut starved = Survey::from(region(&[0.0, 2.8], &[(0.01, &[0, 1])], ""));
    starved.residents = vec![Some(900); 2];
    let options = Options { steps: Some(0), cut: Duration::from_hours(12), ..super::options() };
    let found = findings(starved, &[], options);
    let floor_s = found.today.floor.expect("a floor").text_p99_s;
    assert!((3600.0..found.today.waits().text_p99_s).contains(&floor_s));
    assert!(verdict(&found).concat().contains("too little air") && page(&found).contains("too little air"));
}
