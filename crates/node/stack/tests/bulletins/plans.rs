//! What nodes do with plans, good and bad.

use std::time::Duration;

use harbor_bundle::app::BulletinRequest::Publish;
use harbor_region::{Channel, Node, NodeId, NodeKind, OperatorKey, Region};

use crate::net::{DEAF_BPS, Net, chain, operator, plan, sign};

const HOUR_S: u64 = 3600;

/// With so many more nodes, which never run, the whole plan is over a hundred frames.
pub fn grown(region: &Region) -> Region {
    let node = |number| Node::new(format!("far-{number}"), NodeKind::Radio, [f64::from(number), 0.0]);
    Region { nodes: region.nodes.iter().cloned().chain((0..500).map(node)).collect(), ..region.clone() }
}

#[test]
fn a_node_that_missed_several_plans_catches_up_by_their_differences() {
    let mut net = Net::new(&chain(3));
    let mut region = grown(&chain(3));
    net.ask(0, Publish(sign(&region, 2)));
    net.run(12 * HOUR_S);
    assert_eq!(net.serials(), [2; 3]);

    net.kill(2);
    for serial in 3..7 {
        region.nodes[10 * serial].revoked = true;
        net.ask(0, Publish(sign(&region, serial as u64)));
        net.run(60);
    }
    net.run(48 * HOUR_S);
    net.kill(1);
    let before = net.airtime;
    (1..3).for_each(|node| net.start(node));
    net.run(600);
    assert_eq!(net.serials(), [6; 3]);
    assert!(net.airtime - before < Duration::from_secs(15), "{:?}", net.airtime - before);
}

#[test]
fn a_forged_or_older_plan_goes_nowhere() {
    let (region, mut net) = (chain(2), Net::new(&chain(2)));
    net.ask(0, Publish(sign(&region, 5)));
    net.ask(0, Publish(sign(&region, 4)));
    net.ask(1, Publish(OperatorKey::new([8; 32]).sign(&plan(&region, 9)).into()));
    net.run(HOUR_S);
    assert_eq!((net.serials(), net.status(1).bulletins.forged), (vec![5; 2], 1));
}

#[test]
fn a_node_that_is_revoked_by_mistake_says_so_and_takes_the_next_plan() {
    let (mut region, mut net) = (chain(3), Net::new(&chain(3)));
    region.nodes[1].revoked = true;
    net.ask(0, Publish(sign(&region, 2)));
    net.run(HOUR_S);
    assert_eq!(net.serials(), [2, 1, 2]);
    assert!(net.status(1).plan_problems[0].contains("revokes this node"));

    net.ask(0, Publish(sign(&chain(3), 3)));
    net.run(HOUR_S);
    assert_eq!((net.serials(), net.status(1).plan_problems), (vec![3; 3], Vec::new()));
}

#[test]
fn a_node_hands_no_mail_to_a_neighbour_whom_a_waiting_plan_revokes() {
    for is_revoked in [false, true] {
        let (mut region, mut net) = (chain(3), Net::new(&chain(3)));
        region.nodes[1].revoked = is_revoked;
        net.ask(0, Publish(sign(&region, 2)));
        net.send_mail(0, 1);
        net.run(14);
        assert_eq!(net.serials(), [1; 3]);
        assert_eq!(net.status(1).node.in_mailboxes == 0, is_revoked);
        net.run(60);
        assert_eq!(net.serials()[2], 2, "the plan still crosses it");
    }
}

#[test]
fn a_tuning_that_reaches_nobody_falls_back_until_a_better_one_comes() {
    let (mut region, mut net) = (chain(3), Net::new(&chain(3)));
    let rates =
        |net: &Net| Vec::from_iter(net.sites[..2].iter().map(|site| site.plan.region.channels[0].rate_bps));
    region.channels[0].rate_bps = DEAF_BPS;
    net.ask(0, Publish(sign(&region, 2)));
    net.run(600);
    assert_eq!((net.serials(), rates(&net)), (vec![2; 3], vec![DEAF_BPS; 2]));
    net.run(3 * HOUR_S);
    assert_eq!(rates(&net), [3000; 2]);
    assert!(net.status(1).plan_problems[0].contains("\"c0\""));

    region.channels[0].rate_bps = 4000;
    net.ask(0, Publish(sign(&region, 3)));
    net.run(3 * HOUR_S);
    assert_eq!((net.serials(), rates(&net)), (vec![3; 3], vec![4000; 2]));
    assert!(net.status(1).plan_problems.is_empty());
}

#[test]
fn a_plan_that_splits_a_channel_has_time_to_cross_it_first() {
    let mut region = chain(4);
    region.channels.truncate(1);
    region.channels[0].members = (0..4).map(NodeId).collect();
    let mut net = Net::new(&region);
    let members = region.channels[0].members.split_off(2);
    region.channels.push(Channel { name: "part".into(), members, ..region.channels[0].clone() });
    (0..4).for_each(|node| net.ask(node, Publish(sign(&region, 2))));
    net.run(280);
    assert_eq!(net.serials(), [1; 4]);
    net.run(40);
    assert_eq!(net.serials(), [2; 4]);
}

#[test]
fn radios_that_a_split_moves_to_a_dead_tuning_fall_back() {
    let mut region = chain(4);
    region.channels.truncate(1);
    region.channels[0].members = (0..4).map(NodeId).collect();
    let mut net = Net::new(&region);
    let members = region.channels[0].members.split_off(2);
    region.channels.push(Channel {
        name: "part".into(),
        members,
        rate_bps: DEAF_BPS,
        ..region.channels[0].clone()
    });
    net.ask(0, Publish(sign(&region, 2)));
    net.run(3 * HOUR_S);
    assert_eq!(net.serials(), [2; 4]);
    region.channels[1].rate_bps = 4000;
    net.ask(2, Publish(sign(&region, 3)));
    net.run(3 * HOUR_S);
    assert_eq!(net.serials(), [2, 2, 3, 3]);
}

#[test]
fn the_spare_key_outranks_whatever_a_thief_has_spread() {
    let (region, mut net) = (chain(3), Net::new(&chain(3)));
    let [spare, next] = [8, 9].map(|secret| operator().successor([secret; 32]));
    let mut plan = plan(&region, 0);
    plan.succession.hand_over(&operator(), operator().id(), Some(spare.id())).unwrap();
    for serial in [plan.succession.serials().start, plan.succession.serials().end - 1] {
        plan.serial = serial;
        net.ask(2, Publish(operator().sign(&plan).into()));
        net.run(120);
    }
    plan.succession.hand_over(&spare, next.id(), Some(spare.id())).unwrap();
    plan.serial = plan.succession.serials().start;
    net.ask(0, Publish(next.sign(&plan).into()));
    net.run(120);
    assert_eq!(net.serials(), [plan.serial; 3]);
}

#[test]
fn a_power_cut_before_a_plan_is_taken_up_loses_nothing() {
    let mut net = Net::new(&chain(2));
    net.kill(1);
    net.ask(0, Publish(sign(&chain(2), 2)));
    net.run(5);
    net.kill(0);
    (0..2).for_each(|node| net.start(node));
    net.run(120);
    assert_eq!(net.serials(), [2; 2]);
}

#[test]
fn a_plan_that_was_installed_at_one_node_crosses_the_channel_once() {
    let mut net = Net::new(&chain(2));
    net.kill(0);
    net.sites[0].signed = sign(&chain(2), 2);
    let heard_before = net.status(1).bulletins.other_air_bytes;
    net.start(0);
    net.run(120);
    assert_eq!(net.serials(), [2; 2]);
    let [sent, asked] = [0, 1].map(|node| net.status(node).bulletins.other_air_bytes);
    assert!(sent < 2 * net.sites[0].signed.len() as u64 && asked - heard_before < 50, "{sent} {asked}");
}

#[test]
fn a_node_that_restarts_on_a_dead_tuning_falls_back_to_the_last_that_worked() {
    let (mut region, mut net) = (chain(2), Net::new(&chain(2)));
    for (serial, rate_bps, seconds) in [(2, 4000, HOUR_S), (3, DEAF_BPS, 400)] {
        region.channels[0].rate_bps = rate_bps;
        net.ask(0, Publish(sign(&region, serial)));
        net.run(seconds);
        assert_eq!(net.serials(), [serial; 2]);
    }
    net.kill(1);
    net.start(1);
    region.channels[0].rate_bps = 4000;
    net.ask(0, Publish(sign(&region, 4)));
    net.run(3 * HOUR_S);
    assert_eq!(net.serials(), [4; 2]);
}

/// Node 2 alone has plan 2, so node 0 must send it the whole of plan 3, which takes 70 s. Node 1 starts in the middle of that.
#[test]
fn a_node_that_overhears_a_part_of_its_own_plan_asks_for_no_more() {
    let mut region = chain(3);
    region.channels[0].members.push(NodeId(2));
    region.channels.truncate(1);
    let (mut net, larger) = (Net::new(&region), grown(&region));
    (0..2).for_each(|node| net.kill(node));
    net.ask(2, Publish(sign(&larger, 2)));
    net.run(HOUR_S);
    net.kill(2);
    (0..2).for_each(|node| net.start(node));
    net.ask(0, Publish(sign(&larger, 3)));
    net.run(12 * HOUR_S);
    net.kill(1);
    net.start(2);
    let before = net.airtime;
    while net.airtime - before < Duration::from_secs(30) {
        net.run(1);
    }
    net.start(1);
    net.run(6 * HOUR_S);
    assert_eq!(net.serials(), [3; 3]);
    assert!(net.airtime - before < Duration::from_secs(90), "{:?}", net.airtime - before);
}
