//! Channels on which mail takes quicker turns, and several at once.

use std::collections::BTreeSet;

use harbor_bundle::Lane;
use harbor_carrier::{Segment, Turns};
use harbor_region::{Medium, NodeId};

use crate::net::{AIR, Net, channel, link};

const SIDE_TURNS: Turns =
    Turns { speedup: 3.0, are_parallel: true, reach_km: Some(16.0), is_exclusive: true };

/// Nodes 0 to 3 reach the gateway 8 by any of four bridges.
fn border(turns: Turns, places_km: &[f64]) -> Net {
    let channels =
        [&[0, 1, 2, 3, 4, 5, 6, 7][..], &[4, 5, 6, 7, 8]].map(|it| Segment { turns, ..channel(it) });
    Net::along_a_line(vec![link(8, 9, Medium::Wifi)], channels.into(), |_| false, places_km)
}

fn bridges(net: &mut Net, lane: Lane) -> BTreeSet<u16> {
    (0..4).map(|from| net.walk(from, 8, lane)[1]).collect()
}

#[test]
fn texts_spread_over_twins_only_where_pairs_send_at_once() {
    assert_eq!([Turns::PLAIN, SIDE_TURNS].map(|it| bridges(&mut border(it, &[]), Lane::Text).len()), [1, 4]);
}

#[test]
fn a_text_takes_the_twin_with_the_quickest_hops_and_an_emergency_its_usual_one() {
    let places_km = [0.0, 0.0, 0.0, 0.0, 15.0, 8.0, 1.0, 14.0, 16.0];
    let [mut plain, mut aside] = [Turns::PLAIN, SIDE_TURNS].map(|it| border(it, &places_km));
    assert_eq!(bridges(&mut aside, Lane::Text), [5].into());
    assert_eq!(bridges(&mut aside, Lane::Emergency), bridges(&mut plain, Lane::Emergency));
}

#[test]
fn a_backlog_is_sooner_gone_with_quicker_turns() {
    let [plain, aside] = [Turns::PLAIN, SIDE_TURNS].map(|turns| {
        let mut net = Net::with_channels(Vec::new(), vec![Segment { turns, ..channel(&[0, 1]) }]);
        (0..9).for_each(|_| net.queue(0, 1, Lane::Text, 5000));
        net.run(5.0);
        net.routers[0].estimate(net.now, NodeId::numbered(1), Lane::Bulk, 9000).unwrap().as_secs()
    });
    assert!(plain >= 180 && aside == plain / 3, "{plain} {aside}");
}

#[test]
fn emergencies_cross_a_border_by_another_bridge_each_way_if_a_bridge_can_use_only_one_channel_at_a_time() {
    let is_shared = |turns| {
        let mut net = border(turns, &[]);
        net.walk(0, 8, Lane::Emergency)[1] == net.walk(8, 0, Lane::Emergency)[1]
    };
    assert_eq!([Turns::PLAIN, SIDE_TURNS].map(is_shared), [true, false]);
}

#[test]
fn mail_takes_the_twin_with_the_best_signal() {
    let measured = |steps: [u8; 4]| {
        let mut net = border(SIDE_TURNS, &[]);
        for (peer, steps) in (4..).zip(steps) {
            let hop = net.hop(AIR, 0, NodeId::numbered(0), NodeId::numbered(peer));
            net.routers[0].handle_weakness(hop, steps);
        }
        net
    };
    assert_eq!(measured([8, 9, 7, 8]).walk(0, 8, Lane::Emergency), [0, 6, 8]);
    // For texts it is a price, and those are read in their own time.
    let mut net = measured([3, 4, 2, 3]);
    net.run(60.0);
    assert_eq!(net.walk(0, 8, Lane::Text), [0, 6, 8]);
}
