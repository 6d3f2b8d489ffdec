//! A region with so much fiber that the air can't tell of it all at once, and with channels far from each other.

use harbor_bundle::Lane;
use harbor_carrier::ContactState;
use harbor_region::{Link, Medium, NodeId};

use crate::net::*;

const DISTRICTS: u16 = 60;
const GATEWAY: u16 = 0;
const RELAY: u16 = 1;
const BRIDGES: [u16; 2] = [2, 3];
const OUTPOST: u16 = 4;

fn node(district: u16, role: u16) -> u16 {
    5 * district + role
}

/// A row of districts. Each has a channel, and its bridges are also on the next one's.
fn coast() -> Net {
    let drops = (0..DISTRICTS).map(|it| link(node(it, GATEWAY), node(it, RELAY), Medium::Fiber));
    let trunks = (1..DISTRICTS).map(|it| link(node(it - 1, RELAY), node(it, RELAY), Medium::Fiber));
    let channels = (0..DISTRICTS).map(|district| {
        let own = [GATEWAY, BRIDGES[0], BRIDGES[1], OUTPOST].map(|role| node(district, role));
        let earlier = district.checked_sub(1).into_iter().flat_map(|it| BRIDGES.map(|role| node(it, role)));
        channel(&Vec::from_iter(earlier.chain(own)))
    });
    let mut net = Net::with_relays(drops.chain(trunks).collect(), channels.collect(), |it| it % 5 == RELAY);
    net.run(10.0);
    net
}

fn is_drop(link: &Link, districts: std::ops::Range<u16>) -> bool {
    districts.into_iter().any(|it| link.a.number() == node(it, GATEWAY))
}

/// The hops by air from one district's outpost to another's, if each node goes by its own view.
fn hops_by_air(net: &mut Net, from: u16, to: u16) -> usize {
    let way = net.walk(node(from, OUTPOST), node(to, OUTPOST), Lane::Emergency);
    assert_eq!(way.last(), Some(&node(to, OUTPOST)), "{way:?}");
    way.windows(2).filter(|ends| ends.iter().all(|it| it % 5 != RELAY)).count()
}

#[test]
fn news_of_a_whole_cut_takes_little_of_the_air_and_still_reaches_everyone() {
    let mut net = coast();
    net.set_where(false, |_| true);
    net.run(300.0);
    let share = net.bytes[AIR.index()] as f64 / (f64::from(DISTRICTS) * 300.0 * 300.0);
    assert!(share < 0.01, "{share}");
    assert_eq!(hops_by_air(&mut net, 10, 30), 21);
    net.run(4.0 * 3600.0);
    for district in [0, 30, 59] {
        let router = &mut net.routers[usize::from(node(district, OUTPOST))];
        assert!(!router.has_route(net.now, NodeId::numbered(node(20, RELAY))), "{district}");
    }
}

#[test]
fn radio_nodes_use_the_fiber_that_is_left_and_no_other() {
    let mut net = coast();
    net.set_where(false, |link| is_drop(link, 0..50));
    net.run(20.0);
    assert_eq!(hops_by_air(&mut net, 59, 51), 2);
    assert_eq!(hops_by_air(&mut net, 59, 30), 22);
    assert_eq!(hops_by_air(&mut net, 45, 59), 7);
}

#[test]
fn radio_nodes_use_fiber_soon_after_some_or_all_of_it_returns() {
    let mut net = coast();
    net.set_where(false, |_| true);
    net.run(3600.0);
    net.set_where(true, |link| !is_drop(link, 0..2));
    net.run(20.0);
    assert_eq!([hops_by_air(&mut net, 59, 5), hops_by_air(&mut net, 59, 0)], [2, 4]);
    net.set_where(true, |link| is_drop(link, 0..2));
    net.run(5.0);
    assert_eq!(hops_by_air(&mut net, 59, 0), 2);
}

#[test]
fn a_distant_channel_is_passed_by_whichever_twin_works() {
    let mut net = coast();
    net.set_where(false, |link| is_drop(link, 0..DISTRICTS));
    net.run(4.0 * 3600.0);
    let unplug = |net: &mut Net, role| {
        net.report(AIR, 5, [node(5, role); 2], ContactState::Down);
        net.run(120.0);
        [5, 9].map(|district| net.step(0, node(district, OUTPOST), Lane::Text, 100).map(|it| it.metered_hops))
    };
    assert_eq!(unplug(&mut net, BRIDGES[0]), [Some(6), Some(10)]);
    assert_eq!(unplug(&mut net, OUTPOST), [None, Some(10)]);
    assert_eq!(unplug(&mut net, BRIDGES[1]), [None, None]);
}

#[test]
fn the_reach_follows_each_link_that_goes_or_comes() {
    let mut net = coast();
    for turn in 0..60 {
        let id = turn * 37 % 40 * 3;
        net.set(id, !net.up[id]);
        net.run(3.0);
        let (drops, trunks) = net.up.split_at(DISTRICTS.into());
        for (from, to) in (0..DISTRICTS).flat_map(|from| (0..DISTRICTS).map(move |to| (from, to))) {
            let is_joined =
                drops[usize::from(to)] && !trunks[from.min(to).into()..from.max(to).into()].contains(&false);
            let router = &net.routers[usize::from(node(from, RELAY))];
            assert_eq!(
                router.reaches(NodeId::numbered(node(to, GATEWAY))),
                is_joined,
                "{turn}: {from} to {to}"
            );
        }
    }
}

#[test]
fn a_text_takes_a_satellite_only_to_save_much_air_and_an_emergency_to_save_less() {
    let channels = (0..14).map(|it| channel(&[it, it + 1])).collect();
    let mut net =
        Net::with_channels(vec![link(0, 15, Medium::Satellite), link(14, 15, Medium::Satellite)], channels);
    let mut takes_it = |target, lane| net.walk(1, target, lane).contains(&15);
    assert_eq!(
        [takes_it(9, Lane::Emergency), takes_it(9, Lane::Text), takes_it(13, Lane::Text)],
        [true, false, true]
    );
}
