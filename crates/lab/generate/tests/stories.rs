//! Every story is a sound scenario, and has the shape that it claims.

use std::collections::BTreeSet;

use clap::ValueEnum;
use harbor_bundle::Class;
use harbor_generate::{Map, Story, Variant, VariantError};
use harbor_region::{Medium, NodeKind};
use harbor_scenario::{Action, Message, Scenario, Step};

fn sized(nodes: usize) -> Variant {
    Variant { seed: 1, nodes: Some(nodes), ..Variant::default() }
}

fn smallest(story: Story, map: Map) -> Scenario {
    story.generate_as(Variant { map, ..sized(50) }).unwrap_or_else(|_| story.generate_on(map, 1))
}

fn sends(scenario: &Scenario) -> impl Iterator<Item = Message> + use<> {
    steps(scenario).into_iter().filter_map(|step| match step.action {
        Action::Send(message) => Some(message),
        _ => None,
    })
}

fn steps(scenario: &Scenario) -> Vec<Step> {
    scenario.timeline().and_then(Iterator::collect).expect("a sound timeline")
}

#[test]
fn every_story_survives_saving_and_has_no_oversize_message() {
    let on_each_map = |&story: &Story| Map::value_variants().iter().map(move |&map| (story, map));
    for (story, map) in Story::value_variants().iter().flat_map(on_each_map) {
        let (scenario, folder) = (smallest(story, map), tempfile::tempdir().unwrap());
        scenario.save(folder.path()).unwrap();
        let loaded = Scenario::load(folder.path()).unwrap();
        assert_eq!(loaded.outline().unwrap().warnings, [""; 0]);
        assert_eq!((&loaded.region, &loaded.contacts), (&scenario.region, &scenario.contacts), "{story}");
        assert_eq!((&loaded.desks, &loaded.newcomers), (&scenario.desks, &scenario.newcomers), "{story}");
        let read_back = steps(&loaded);
        assert!(read_back == steps(&scenario), "{story}");
        for step in read_back {
            if let Action::Send(message) = step.action {
                assert!(
                    message.body_len() <= message.class.largest_body_bytes() && message.from != message.to
                );
            }
        }
    }
}

#[test]
fn the_seed_alone_decides_the_story() {
    let [first, again, other] = [1, 1, 2].map(|seed| steps(&Story::Village.generate(seed)));
    assert!(first == again && first != other);
}

#[test]
fn the_storm_is_harbor_reach_at_two_thousand_a_second() {
    let storm = Story::Storm.generate(1);
    assert_eq!((storm.region.nodes.len(), storm.residents.len()), (750, 40_006));
    let burst = steps(&storm).iter().filter(|step| (30..150).contains(&step.at.as_secs())).count();
    assert!(burst.abs_diff(240_000) < 2400, "{burst}");
}

#[test]
fn only_a_county_can_be_resized() {
    assert_eq!(Story::Quiet.generate_as(sized(990)).unwrap().region.nodes.len(), 1000);
    assert_eq!(Story::Quiet.generate_as(sized(5001)).err(), Some(VariantError::Nodes));
    assert_eq!(Story::Village.generate_as(sized(100)).err(), Some(VariantError::Fixed(Story::Village)));
}

#[test]
fn each_seed_draws_another_shore_with_a_city_narrow_trunks_and_outlying_people() {
    let [shore, other] = [1, 2].map(|seed| Story::Quiet.generate_on(Map::Shore, seed));
    let region = &shore.region;
    assert!(region.nodes.len() == 750 && *region != other.region);
    let trunks: Vec<_> = region.channels.iter().filter(|channel| channel.range_km.is_none()).collect();
    assert!(trunks.len() > 20 && trunks.iter().all(|trunk| (2..=6).contains(&trunk.members.len())));
    assert!(region.links.iter().any(|link| link.medium == Medium::Wifi && link.rate_bps == 1_000_000));
    let is_outlying = |home| region.node(home).kind == NodeKind::Radio;
    assert!(shore.residents.iter().filter(|who| is_outlying(who.home)).count().abs_diff(4000) < 300);
    let towns = region.channels.iter().filter(|channel| channel.range_km.is_some());
    let sizes: BTreeSet<_> = towns
        .map(|town| shore.residents.iter().filter(|who| town.members.contains(&who.home)).count())
        .collect();
    assert!(sizes.last().unwrap() / sizes.first().unwrap() >= 8, "{sizes:?}");
}

#[test]
fn the_mesh_is_the_grids_sites_on_one_frequency() {
    let [grid, mesh] = [Map::Grid, Map::Mesh].map(|map| Story::Quiet.generate_on(map, 1).region);
    assert_eq!((&mesh.nodes, &mesh.links), (&grid.nodes, &grid.links));
    let channels: Vec<_> = mesh.channels.iter().map(|one| (one.members.len(), one.range_km)).collect();
    assert_eq!(channels, [(720, Some(6.0))]);
}

#[test]
fn the_pests_send_eight_megabytes_as_texts_and_flag_junk_under_two_hundred_keys() {
    let pests = smallest(Story::Pests, Map::Shore);
    let junk =
        sends(&pests).filter(|message| pests.residents[message.from.index()].name.starts_with("pest-"));
    let (flagged, texts): (Vec<_>, Vec<_>) = junk.partition(|message| message.class == Class::Emergency);
    assert_eq!(texts.iter().map(Message::body_len).sum::<usize>(), 8_192_000);
    assert_eq!(flagged.iter().map(|message| message.from).collect::<BTreeSet<_>>().len(), 200);
}

#[test]
fn the_hotline_is_one_desk_and_each_district_has_a_mute_gateway() {
    let hotline = Story::Hotline.generate(1);
    let calls: Vec<_> = sends(&hotline).filter(|message| message.class == Class::Emergency).collect();
    assert!(calls.len().abs_diff(3600) < 200 && calls.iter().all(|call| call.to == calls[0].to));
    let is_muting = |step: &&Step| matches!(step.action, Action::Cut { from: Some(_), .. });
    assert_eq!(steps(&Story::MuteGateways.generate(1)).iter().filter(is_muting).count(), 10);
}

#[test]
fn a_control_sends_the_same_messages_without_the_fault() {
    let small = Variant { nodes: Some(50), residents: Some(300), ..Variant::default() };
    for &story in Story::value_variants() {
        let Ok(control) = story.generate_as(Variant { is_control: true, ..small }) else { continue };
        let whole = story.generate_as(small).unwrap();
        assert!(sends(&control).eq(sends(&whole)) && steps(&control).len() < steps(&whole).len(), "{story}");
        assert!(!steps(&control).iter().any(|step| matches!(step.action, Action::Kill(_))), "{story}");
    }
    let control = Story::Storm.generate_as(Variant { is_control: true, ..small });
    assert_eq!(control.err(), Some(VariantError::NoControl(Story::Storm)));
}

#[test]
fn a_phone_in_a_pocket_is_at_a_lit_node_whenever_it_sends_and_is_mostly_off() {
    let storm = Story::RealStorm.generate_as(Variant { residents: Some(300), ..Variant::default() }).unwrap();
    let mut places = Vec::from_iter(storm.residents.iter().map(|who| Some(who.home)));
    let (mut dark, mut attached, mut sends) = (BTreeSet::new(), 0, 0);
    for step in steps(&storm) {
        match step.action {
            Action::Move { resident, node } => places[resident.index()] = node,
            Action::Kill(nodes) => dark.extend(nodes),
            Action::Start { nodes, .. } => dark.retain(|node| !nodes.contains(node)),
            Action::Send(message) => {
                assert!(
                    places[message.from.index()].is_some_and(|node| !dark.contains(&node)),
                    "{message:?}"
                );
                if step.at.as_secs() > 600 {
                    (attached, sends) = (attached + places.iter().flatten().count(), sends + 1);
                }
            }
            _ => {}
        }
    }
    assert!((5..40).contains(&(attached / sends)), "{attached} in {sends}");
}

#[test]
fn in_place_of_the_burst_30_000_residents_check_in_to_four_relatives_each() {
    let mut relatives = std::collections::BTreeMap::<_, BTreeSet<_>>::new();
    for Step { at, action } in steps(&Story::CheckIns.generate(1)) {
        match action {
            Action::Send(Message { from, to, body: harbor_scenario::Body::CheckIn(_), .. }) => {
                assert!(relatives.entry(from).or_default().insert(to) && (30..=150).contains(&at.as_secs()))
            }
            Action::Send(other) => {
                assert!(other.class == Class::Emergency || !(30..150).contains(&at.as_secs()))
            }
            _ => {}
        }
    }
    assert!(relatives.len() == 30_000 && relatives.values().all(|them| them.len() == 4));
}

#[test]
fn satellites_are_spread_out_and_change_no_message() {
    let variant = Variant { residents: Some(500), ..sized(1000) };
    let [plain, linked] = [None, Some(0.1)]
        .map(|satellites| Story::Storm.generate_as(Variant { satellites, ..variant }).unwrap());
    assert!(steps(&plain) == steps(&linked));
    let region = &linked.region;
    let terminals =
        Vec::from_iter(region.links.iter().filter(|it| it.medium == Medium::Satellite).map(|it| it.a));
    assert_eq!(terminals.len(), 4);
    let is_served = |node| terminals.iter().any(|&terminal| region.distance_km(node, terminal) < 32.0);
    assert!(plain.region.node_ids().all(is_served));
    let too_many = Story::Storm.generate_as(Variant { satellites: Some(1.5), ..variant });
    assert_eq!(too_many.err(), Some(VariantError::Satellites));
}

#[test]
fn a_front_cuts_each_fiber_once_from_west_to_east() {
    let front = Story::Front.generate_as(Variant { residents: Some(100), ..sized(750) }).unwrap();
    let cuts = steps(&front).into_iter().filter_map(|step| match step.action {
        Action::Cut { paths, .. } => {
            Some(front.region.node(front.region.links[paths.links[0].index()].a).x_km)
        }
        _ => None,
    });
    let easts_km = Vec::from_iter(cuts);
    assert_eq!(easts_km.len(), front.region.links.iter().filter(|it| it.medium == Medium::Fiber).count());
    assert!(easts_km.is_sorted_by(|earlier, later| *earlier < later + 6.0));
}
