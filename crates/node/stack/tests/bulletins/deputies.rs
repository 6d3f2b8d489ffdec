//! A deputy's addition, before and after the key lapses.

use std::time::Duration;

use harbor_region::{Addition, Deputy, Medium, NodeId, Plan, Region};
use harbor_stack::Input;

use crate::net::*;

const UNTIL_S: u64 = 1_800_000_000;

#[test]
fn a_lapsed_key_adds_nothing_but_what_it_added_in_time_still_spreads() {
    let key = operator().successor([5; 32]);
    let deputies = vec![Deputy { name: "Sam".into(), key: key.id().0, until_s: UNTIL_S }];
    let mut net = Net::new(&Region { deputies, ..chain(3) });
    let (ends, delay) = ([NodeId(0), NodeId(2)], Duration::ZERO);
    let addition = Addition { node: None, ends, medium: Medium::Satellite, rate_bps: 9600, delay };
    let added = key.add_to(&net.sites[0].signed, addition);
    for (node, now_s) in [(0, UNTIL_S - 600), (1, UNTIL_S + 600), (2, UNTIL_S + 600)] {
        net.give(node, Input::WallClock(Duration::from_secs(now_s)));
    }
    for (node, links) in [(2, 0), (0, 1)] {
        net.give(node, Input::OfferedPlan(added.clone().into()));
        net.run(200);
        assert!(net.sites.iter().all(|site| site.plan.region.links.len() == links));
    }
}

#[test]
fn two_deputies_additions_leave_the_nodes_with_one_plan() {
    add_side_by_side(1);
}

/// Nodes compare plans by their serials alone, and a deputy has few to draw from.
#[test]
#[should_panic(expected = "the nodes stay split")]
fn known_issue_one_deputys_two_additions_to_one_plan_leave_the_nodes_with_one_plan() {
    add_side_by_side(0);
}

/// The first deputy and this one add at the two ends of a chain, with the same serial if that can be.
fn add_side_by_side(second: usize) {
    let keys = [5, 6].map(|it| operator().successor([it; 32]));
    let listed = |it: usize| Deputy { name: format!("d{it}"), key: keys[it].id().0, until_s: UNTIL_S };
    let mut net = Net::new(&Region { deputies: vec![listed(0), listed(1)], ..chain(3) });
    let (signed, founder) = (net.sites[0].signed.clone(), operator().id());
    let add = |place: usize, rate_bps| {
        let (ends, delay) = ([NodeId(0), NodeId::at(1 + place)], Duration::ZERO);
        keys[place * second]
            .add_to(&signed, Addition { node: None, ends, medium: Medium::Satellite, rate_bps, delay })
    };
    let serial = |file: &[u8]| Plan::open(file, &founder).expect("it opens").serial;
    let first = add(0, 9600);
    let twin = (9600..12_000).map(|it| add(1, it)).find(|it| serial(it) == serial(&first));
    net.give(2, Input::OfferedPlan(twin.unwrap_or_else(|| add(1, 9600)).into()));
    net.give(0, Input::OfferedPlan(first.into()));
    net.run(3600);
    let links = Vec::from_iter(net.sites.iter().map(|site| &site.plan.region.links));
    assert!(links.iter().all(|it| !it.is_empty()));
    assert!(links[0] == links[2], "the nodes stay split");
}
