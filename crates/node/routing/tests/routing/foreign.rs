//! Link state across another make of bundle node.

use harbor_bundle::Lane::{Emergency, Text};
use harbor_carrier::ContactState;
use harbor_region::Medium::{Fiber, Wifi};
use harbor_region::{Link, Medium, NodeId};
use harbor_routing::Router;

use crate::net::{IP, Net, link};

/// The first links are foreign, and no node has heard of any other's before they come up.
fn with_foreign(count: usize, links: Vec<Link>) -> Net {
    let mut net = Net::new(links.clone());
    net.graph.clone().plan().region.node_ids().for_each(|node| net.restart(node));
    (count..links.len()).for_each(|id| net.set(id, true));
    (0..count).for_each(|id| relay(&mut net, id));
    net
}

fn relay(net: &mut Net, id: usize) {
    let Link { a, b, .. } = net.graph.plan().region.links[id];
    for ends in [[a.number(), b.number()], [b.number(), a.number()]] {
        net.report(IP, id, ends, ContactState::Foreign);
    }
}

/// Node 0 has two foreign links, and behind them are a short way to node 5 and a long one.
fn two_ways(medium: Medium) -> Net {
    with_foreign(
        2,
        [(0, 1), (0, 2), (1, 3), (3, 5), (2, 4), (4, 6), (6, 5)].map(|(a, b)| link(a, b, medium)).into(),
    )
}

const SHORT: [u16; 4] = [0, 1, 3, 5];
const LONG: [u16; 5] = [0, 2, 4, 6, 5];

#[test]
fn mail_goes_round_a_cut_beyond_a_foreign_link_and_comes_back_once_it_is_mended() {
    for (medium, cut) in [(Wifi, 2), (Wifi, 3), (Fiber, 2), (Fiber, 3)] {
        let mut net = two_ways(medium);
        net.run(20.0);
        for (is_up, way) in [(false, &LONG[..]), (true, &SHORT)] {
            net.set(cut, is_up);
            net.run(0.5);
            assert_eq!([Emergency, Text].map(|lane| net.walk(0, 5, lane)), [way; 2]);
            net.run(60.0);
            assert_eq!([Emergency, Text].map(|lane| net.walk(0, 5, lane)), [way; 2]);
        }
        assert!(net.routers.iter().all(|router| router.deadline().is_none()), "a calm region is silent");
    }
}

#[test]
fn what_a_foreign_node_loses_is_told_again() {
    for losses in 1..12 {
        let mut net = with_foreign(3, vec![link(0, 1, Wifi), link(1, 2, Wifi), link(2, 3, Wifi)]);
        net.losses = losses;
        net.run(3600.0);
        for (state, has_route) in [(ContactState::Down, false), (ContactState::Foreign, true)] {
            net.losses = losses;
            net.report(IP, 2, [2, 3], state);
            net.run(3600.0);
            assert_eq!((net.losses, net.step(0, 3, Text, 100).is_some()), (0, has_route));
        }
    }
}

#[test]
fn an_end_that_restarts_unnoticed_learns_all_again_and_outbids_what_it_said() {
    let mut net = two_ways(Wifi);
    net.run(20.0);
    for (node, way) in [(0, &LONG[..]), (1, &SHORT)] {
        net.set(2, false);
        net.run(60.0);
        net.routers[usize::from(node)] =
            Router::new(net.now, net.graph.clone(), NodeId::numbered(node), [9; 32]);
        net.report(IP, 0, [node, 1 - node], ContactState::Foreign);
        if node == 0 {
            net.report(IP, 1, [0, 2], ContactState::Foreign);
        } else {
            net.set(2, true);
        }
        net.run(1.0);
        assert_eq!(net.walk(0, 5, Text), way);
    }
}

/// News of residents doesn't cross, so nobody may count on its having reached them.
#[test]
fn nodes_behind_a_foreign_link_do_not_count_as_reached() {
    let mut net = two_ways(Wifi);
    net.run(1.0);
    assert_eq!(net.routers[0].reach(), [true, true, true, false, false, false, false]);
}

#[test]
fn an_end_that_calls_alone_leaves_word_of_a_mended_link_for_the_other() {
    let mut net = with_foreign(1, vec![link(0, 1, Wifi), link(1, 2, Wifi)]);
    net.set(1, false);
    net.run(60.0);
    net.set(0, false);
    net.set(1, true);
    net.run(3600.0);
    net.report(IP, 0, [1, 0], ContactState::Foreign);
    let port = net.hop(IP, 0, NodeId(1), NodeId(0)).from;
    let word = net.routers[1].news(net.now, port, 60_000).unwrap();
    net.report(IP, 0, [1, 0], ContactState::Down);
    net.run(86_400.0);
    assert!(harbor_routing::lifetime(&word).as_secs() > 86_400);

    net.report(IP, 0, [0, 1], ContactState::Foreign);
    net.report(IP, 0, [0, 1], ContactState::Unheard);
    assert_eq!(net.step(0, 2, Text, 100), None);
    let came_by = net.hop(IP, 0, NodeId(0), NodeId(1));
    net.routers[0].handle_news(net.now, came_by, &word).unwrap();
    assert!(net.step(0, 2, Text, 100).is_some());
}

#[test]
fn letters_keep_off_a_foreign_shortcut_that_mail_takes() {
    let mut net = with_foreign(1, [(0, 2), (0, 1), (1, 2)].map(|(a, b)| link(a, b, Wifi)).into());
    net.run(20.0);
    assert_eq!(net.walk(0, 2, Text), [0, 2]);
    assert_eq!(net.routers[0].next_for_letter(net.now, NodeId::numbered(2)), Some(NodeId::numbered(1)));
}
