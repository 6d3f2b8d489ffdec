//! Faults and prices on metered segments.

use harbor_bundle::Lane::{Emergency, Text};
use harbor_bundle::app::Outlook;
use harbor_carrier::ContactState::{Down, Suspect, Up};
use harbor_carrier::Segment;
use harbor_region::Medium::{Fiber, Wifi};
use harbor_region::NodeId;

use crate::net::{AIR, Net, call, channel, link};

/// Two ways from 0 to 3: by 1, and a longer one by 2 and 4. Node 5 is behind 0.
fn ring() -> Net {
    let trunks = [[0, 1], [1, 3], [0, 2], [2, 4], [4, 3], [5, 0]];
    Net::with_channels(Vec::new(), trunks.iter().map(|members| channel(members)).collect())
}

#[test]
fn a_calm_region_says_nothing_on_the_air() {
    let mut net = Net::with_channels(vec![link(0, 1, Fiber), call(0, 2, 100_000)], vec![channel(&[0, 1, 2])]);
    net.run(7200.0);
    assert_eq!(net.bytes[AIR.index()], 0);
}

#[test]
fn a_dead_hop_is_routed_round_and_used_again_once_it_answers() {
    let mut net = ring();
    assert_eq!(net.walk(5, 3, Text), [5, 0, 1, 3]);
    net.report(AIR, 1, [1, 3], Down);
    net.run(1.0);
    assert_eq!(net.walk(5, 3, Text), [5, 0, 2, 4, 3]);
    net.report(AIR, 1, [1, 3], Up);
    net.run(10.0);
    assert_eq!(net.walk(5, 3, Text), [5, 0, 1, 3]);
}

#[test]
fn mail_gathers_next_to_a_node_that_restarts_and_has_no_route_to_one_that_is_gone() {
    let mut net =
        Net::with_channels(Vec::new(), [[0, 1], [1, 2], [2, 3]].iter().map(|it| channel(it)).collect());
    net.report(AIR, 2, [2, 3], Down);
    net.run(10.0);
    assert_eq!(net.walk(0, 3, Emergency), [0, 1, 2]);
    net.run(60.0);
    assert!((0..3).all(|at| !net.routers[at].has_route(net.now, NodeId(3))));
}

#[test]
fn a_node_that_missed_the_end_of_a_fault_learns_of_it() {
    let mut net = Net::with_channels(Vec::new(), [[0, 1], [1, 2]].iter().map(|it| channel(it)).collect());
    net.report(AIR, 1, [1, 2], Down);
    net.run(100.0);
    net.deaf = vec![0];
    net.report(AIR, 1, [1, 2], Up);
    net.run(100.0);
    assert_eq!(net.walk(0, 2, Text), [0]);
    net.deaf.clear();
    net.run(3600.0);
    assert_eq!(net.walk(0, 2, Text), [0, 1, 2]);
}

#[test]
fn the_end_of_a_fault_is_told_though_the_hop_fails_again_before_it_could_be() {
    let mut net = Net::with_channels(Vec::new(), [[0, 1], [1, 2]].iter().map(|it| channel(it)).collect());
    net.report(AIR, 1, [1, 2], Down);
    net.run(600.0);
    [Up, Down, Up].into_iter().for_each(|state| net.report(AIR, 1, [1, 2], state));
    net.run(1.0);
    assert_eq!(net.walk(0, 2, Text), [0, 1, 2]);
}

#[test]
fn one_witness_condemns_only_its_own_hop_and_two_the_port_until_a_third_vouches() {
    let mut net = Net::with_channels(Vec::new(), vec![channel(&[0, 1, 2, 3])]);
    net.report(AIR, 0, [0, 3], Down);
    net.run(60.0);
    assert_eq!((net.walk(0, 3, Text).len(), net.walk(2, 3, Text)), (3, vec![2, 3]));
    net.report(AIR, 0, [1, 3], Down);
    net.run(60.0);
    assert_eq!(net.walk(2, 3, Text), [2]);
    net.report(AIR, 0, [3, 2], Up);
    net.run(60.0);
    assert_eq!(net.walk(0, 3, Text), [0, 2, 3]);
}

#[test]
fn a_backlog_splits_over_parallel_trunks_and_stays_split() {
    let mut net = Net::with_channels(Vec::new(), vec![channel(&[0, 1]), channel(&[0, 1])]);
    (0..4000).for_each(|_| net.queue(0, 1, Text, 50));
    for _ in 0..5 {
        net.run(300.0);
        let queues = net.routers[0].queues(AIR);
        assert!(
            queues.len() == 2 && queues.iter().all(|queue| (1600..=2400).contains(&queue.bundles)),
            "{queues:?}"
        );
    }
}

#[test]
fn texts_go_the_long_way_round_a_distant_backlog_and_emergencies_do_not() {
    let mut net = ring();
    net.report(AIR, 0, [1, 0], Down);
    (0..2000).for_each(|_| net.queue(1, 3, Text, 50));
    net.run(60.0);
    net.report(AIR, 0, [1, 0], Up);
    net.run(130.0);
    assert_eq!(net.walk(5, 3, Emergency), [5, 0, 1, 3]);
    assert_eq!(net.walk(5, 3, Text), [5, 0, 2, 4, 3]);
}

#[test]
fn a_bundle_that_is_too_large_for_the_air_waits_for_a_window() {
    let mut net = Net::with_channels(vec![call(0, 1, 1000)], vec![channel(&[0, 1])]);
    let mut is_by_air = |bytes| net.step(0, 1, Text, bytes).map(|step| net.graph.is_metered(step.hop.from));
    assert_eq!([10_000, 10_001].map(&mut is_by_air), [Some(true), Some(false)]);
}

#[test]
fn one_cut_puts_distant_fiber_in_doubt_but_a_neighbours_is_still_used() {
    // Islands 0-1, 2-3 and 4-5 lie along channels, and all have fiber to 6. Node 7 is beyond the last.
    let mut links = vec![link(0, 1, Wifi), link(2, 3, Wifi), link(4, 5, Wifi)];
    links.extend([0, 2, 4].map(|gateway| link(gateway, 6, Fiber)));
    let channels = [&[1, 2][..], &[3, 8], &[8, 4], &[5, 7]].map(channel);
    let mut net = Net::with_channels(links, channels.into());
    assert_eq!(net.walk(1, 7, Text), [1, 0, 6, 4, 5, 7]);
    net.set(3, false);
    net.run(20.0);
    assert_eq!(net.walk(1, 7, Text), [1, 2, 6, 4, 5, 7]);
    net.set_where(false, |link| link.medium == Fiber);
    net.run(3.0);
    assert_eq!(net.walk(1, 7, Text), [1, 2, 3, 8, 4, 5, 7]);
}

#[test]
fn a_file_that_needs_more_duty_than_bulk_gets_is_said_to_wait_for_it_at_each_hop() {
    let trunk = |members: &[u16]| Segment { largest_sealed_bytes: 1 << 20, ..channel(members) };
    let mut net = Net::with_channels(Vec::new(), vec![trunk(&[0, 1]), trunk(&[1, 2])]);
    let mut minutes =
        |bytes| net.routers[0].estimate_file(net.now, NodeId(2), bytes).map(|it| it.as_secs() / 60);
    assert!(minutes(5_000).is_some_and(|minutes| minutes < 2));
    assert!(minutes(150_000).is_some_and(|minutes| minutes > 120));
}

#[test]
fn one_word_that_the_fiber_is_back_outweighs_old_news_of_each_cut() {
    // Node 0 has only a modem. It hears 1, and 5 is three hops away by radio.
    let links = [(1, 2), (2, 3), (3, 5)].map(|(a, b)| link(a, b, Fiber));
    let mut net =
        Net::with_channels(links.into(), [&[0, 1][..], &[0, 4], &[4, 6], &[6, 5]].map(channel).into());
    net.set_where(false, |_| true);
    net.run(120.0);
    assert_eq!(net.walk(0, 5, Text), [0, 4, 6, 5]);
    net.deaf.push(0);
    net.set_where(true, |link| link.a.number() > 1);
    net.run(20.0);
    net.deaf.clear();
    net.set(0, true);
    net.run(0.1);
    assert_eq!(net.walk(0, 5, Text), [0, 1, 2, 3, 5]);
}

#[test]
fn an_islands_texts_for_one_radio_node_leave_by_one_gateway() {
    let mut net =
        Net::with_channels(vec![link(0, 1, Wifi), link(1, 2, Wifi)], vec![channel(&[0, 1, 2, 3, 4, 5])]);
    let mut senders = [3, 4, 5].map(|target| {
        let mut senders = [0, 1, 2].map(|from| net.walk(from, target, Text).into_iter().nth_back(1)).to_vec();
        senders.dedup();
        senders
    });
    senders.sort();
    assert_eq!(senders, [[Some(0)], [Some(1)], [Some(2)]]);
}

#[test]
fn on_one_frequency_two_islands_emergencies_all_cross_by_one_pair_of_modems() {
    // Islands 0-1, 2-3 and 4-5 lie in a row, and each hears only the next.
    let hears = |a: u16| (0..6).filter(|&b: &u16| b != a && (a / 2).abs_diff(b / 2) < 2).collect();
    let air = Segment { hearers: Some((0..6).map(hears).collect()), ..channel(&[0, 1, 2, 3, 4, 5]) };
    let mut net =
        Net::with_channels([0, 2, 4].map(|gateway| link(gateway, gateway + 1, Wifi)).into(), vec![air]);
    let mut pairs = std::collections::BTreeSet::new();
    for (from, target) in
        [0, 1].into_iter().flat_map(|a| [2, 3].into_iter().flat_map(move |b| [(a, b), (b, a)]))
    {
        let way = net.walk(from, target, Emergency);
        pairs.extend(
            way.windows(2)
                .filter(|hop| hop[0] / 2 != hop[1] / 2)
                .map(|hop| (hop[0].min(hop[1]), hop[0].max(hop[1]))),
        );
    }
    assert_eq!(pairs.len(), 1, "{pairs:?}");
}

#[test]
fn a_node_that_missed_a_vouching_hears_it_again_with_the_accusations() {
    let mut net = Net::with_channels(Vec::new(), vec![channel(&[0, 1, 2, 3]), channel(&[3, 4])]);
    [[0, 3], [1, 3]].into_iter().for_each(|ends| net.report(AIR, 0, ends, Down));
    net.run(120.0);
    net.deaf.push(4);
    net.report(AIR, 0, [3, 2], Up);
    net.run(20.0);
    net.deaf.clear();
    assert_eq!(net.walk(4, 2, Text), [4]);
    net.run(600.0);
    assert_eq!(net.walk(4, 2, Text), [4, 3, 2]);
}

#[test]
fn a_restarted_node_tries_the_hop_that_it_once_called_dead() {
    let mut net = Net::with_channels(Vec::new(), vec![channel(&[0, 1]), channel(&[1, 2])]);
    net.report(AIR, 1, [1, 2], Down);
    net.run(100.0);
    net.restart(NodeId(1));
    net.run(600.0);
    assert_eq!(net.routers[1].poll_probe(), Some(net.hop(AIR, 1, NodeId(1), NodeId(2))));
}

#[test]
fn a_port_that_is_taken_for_dead_tries_a_neighbour_that_it_hears() {
    let mut net = Net::with_channels(Vec::new(), vec![channel(&[0, 1, 2, 3]), channel(&[2, 4])]);
    [[0, 3], [1, 3]].into_iter().for_each(|ends| net.report(AIR, 0, ends, Down));
    net.run(60.0);
    net.report(AIR, 1, [2, 4], Down);
    net.run(1.0);
    let probes = Vec::from_iter(std::iter::from_fn(|| net.routers[3].poll_probe()));
    assert!(probes.contains(&net.hop(AIR, 0, NodeId(3), NodeId(2))), "{probes:?}");
}

#[test]
fn a_bundle_that_comes_with_too_few_hops_has_its_sender_told_of_the_fault() {
    let mut net = ring();
    net.deaf.push(0);
    net.report(AIR, 1, [1, 3], Down);
    net.run(1000.0);
    net.deaf.clear();
    assert_eq!(net.walk(0, 3, Emergency)[..3], [0, 1, 0]);
    let came_by = net.hop(AIR, 0, NodeId(1), NodeId(0));
    net.routers[1].handle_shortfall(net.now, came_by.from, Emergency);
    net.run(0.1);
    assert_eq!(net.walk(0, 3, Emergency), [0, 2, 4, 3]);
}

#[test]
fn emergencies_take_a_longer_way_for_a_while_past_a_neighbour_that_refuses_them() {
    let mut net = ring();
    let hop = net.hop(AIR, 0, NodeId(0), NodeId(1));
    net.routers[0].handle_refusal(net.now, hop, false);
    let ways = [harbor_bundle::Lane::UrgentReceipt, Emergency].map(|lane| net.walk(0, 3, lane));
    assert_eq!(ways, [vec![0, 2, 4, 3], vec![0, 1, 3]], "a refused receipt turns only receipts away");
    net.routers[0].handle_refusal(net.now, hop, true);
    assert_eq!([Emergency, Text].map(|lane| net.walk(0, 3, lane)), [vec![0, 2, 4, 3], vec![0, 1, 3]]);
    net.run(31.0);
    net.routers[0].drive(net.now, |_| 0.0);
    assert_eq!(net.walk(0, 3, Emergency), [0, 1, 3]);
}

#[test]
fn a_late_answer_is_worth_a_longer_way_only_once_it_lasts() {
    let mut net = ring();
    net.run(10.0);
    net.report(AIR, 0, [0, 1], Suspect);
    let ways = [4.0, 5.0].map(|seconds| {
        net.run(seconds);
        net.routers[0].drive(net.now, |_| 0.0);
        net.walk(0, 3, Emergency)
    });
    assert_eq!(ways, [vec![0, 1, 3], vec![0, 2, 4, 3]]);
}

/// Node 0 has only a modem. It reaches 3 by the fiber of 1, or by three hops of radio. Node 6 is on more fiber.
fn hamlet() -> Net {
    let links = [(1, 2), (2, 3), (2, 6)].map(|(a, b)| link(a, b, Fiber));
    Net::with_channels(links.into(), [[0, 1], [0, 4], [4, 5], [5, 3]].map(|it| channel(&it)).into())
}

#[test]
fn a_bundles_warning_puts_distant_fiber_in_doubt_until_news_should_have_come() {
    let mut net = hamlet();
    let came_by = net.hop(AIR, 1, NodeId(0), NodeId(4));
    net.routers[0].handle_arrival(net.now, came_by.from, true);
    assert_eq!(net.walk(0, 3, Emergency), [0, 4, 5, 3]);
    net.run(31.0);
    assert_eq!(net.walk(0, 3, Emergency), [0, 1, 2, 3]);
}

#[test]
fn a_neighbours_word_that_its_fiber_survived_a_cut_ends_the_doubt() {
    let mut net = hamlet();
    net.deaf.push(4);
    net.set(2, false);
    net.run(100.0);
    assert_eq!(net.walk(0, 3, Text), [0, 1, 2, 3]);
    assert!(net.routers[0].is_overland(net.hop(AIR, 0, NodeId(0), NodeId(1)).from, Text, false));
}

#[test]
fn that_word_is_still_repeated_after_it_has_corrected_a_neighbour() {
    let mut net = hamlet();
    net.set(0, false);
    net.run(100.0);
    net.deaf = vec![0];
    [(2, false), (0, true)].into_iter().for_each(|(link, up)| net.set(link, up));
    net.run(2000.0);
    net.restart(NodeId(0));
    net.deaf.clear();
    net.run(7200.0);
    assert_eq!(net.walk(0, 3, Text), [0, 1, 2, 3]);
}

#[test]
fn emergencies_keep_off_an_islands_other_fiber_until_heartbeats_have_proved_it() {
    let links = vec![link(0, 1, Wifi), link(0, 2, Fiber), link(1, 2, Fiber)];
    let mut net = Net::with_channels(links, vec![channel(&[0, 2])]);
    let is_by_air = |net: &mut Net| net.step(0, 2, Emergency, 100).map(|step| step.metered_hops > 0);
    net.set(2, false);
    net.run(1.0);
    assert_eq!(is_by_air(&mut net), Some(true));
    net.run(2.0);
    assert_eq!(is_by_air(&mut net), Some(false));
}

#[test]
fn a_hop_that_was_found_working_before_a_port_was_accused_speaks_for_it() {
    let mut net = Net::with_channels(Vec::new(), vec![channel(&[0, 1, 2, 3]), channel(&[3, 4])]);
    [Down, Up].into_iter().for_each(|state| net.report(AIR, 0, [2, 3], state));
    net.run(10.0);
    [[0, 3], [1, 3]].into_iter().for_each(|ends| net.report(AIR, 0, ends, Down));
    net.run(120.0);
    assert_eq!(net.walk(4, 2, Text), [4, 3, 2]);
}

#[test]
fn texts_go_round_a_radio_node_for_as_long_as_its_disk_fails() {
    let mut net = ring();
    net.routers[1].handle_ailing(net.now, true);
    net.run(5.0);
    assert_eq!(net.bytes[AIR.index()], 0, "a glitch takes no air");
    net.run(60.0);
    assert_eq!([net.walk(5, 3, Text), net.walk(5, 3, Emergency)], [&[5, 0, 2, 4, 3][..], &[5, 0, 1, 3]]);
    net.routers[1].handle_ailing(net.now, false);
    net.run(10.0);
    assert_eq!(net.walk(5, 3, Text), [5, 0, 1, 3]);
}

#[test]
fn emergencies_go_round_a_deep_queue_of_their_own_at_a_node_that_a_link_reaches() {
    let trunks = [[1, 3], [0, 2], [2, 3]].map(|members| channel(&members));
    let mut net = Net::with_channels(vec![link(0, 1, Wifi)], trunks.into());
    (0..3).for_each(|_| net.queue(1, 3, Emergency, 60));
    net.run(12.0);
    assert_eq!(net.walk(0, 3, Emergency), [0, 1, 3]);
    (0..200).for_each(|_| net.queue(1, 3, Emergency, 60));
    net.run(12.0);
    assert_eq!(net.walk(0, 3, Emergency), [0, 2, 3]);
}

#[test]
fn a_lost_modem_leaves_no_way_though_a_neighbour_was_once_found_to_be_back() {
    let mut net = Net::with_channels(vec![link(0, 2, Wifi)], vec![channel(&[0, 1])]);
    for state in [Down, Up] {
        net.report(AIR, 0, [0, 1], state);
        net.run(60.0);
    }
    let outlooks = |net: &mut Net| [0, 2].map(|at| net.routers[at].outlook(net.now, NodeId(1)));
    assert!(outlooks(&mut net).iter().all(|outlook| matches!(outlook, Outlook::Slow { .. })));
    net.report(AIR, 0, [0, 0], Down);
    net.run(5.0);
    assert_eq!(outlooks(&mut net)[0], Outlook::NoPath);
    // Others give any hop half a minute to come back.
    net.run(30.0);
    assert_eq!(outlooks(&mut net), [Outlook::NoPath; 2]);
    net.report(AIR, 0, [0, 0], Up);
    net.run(60.0);
    assert!(outlooks(&mut net).iter().all(|outlook| matches!(outlook, Outlook::Slow { .. })));
}

#[test]
fn texts_go_round_a_relay_whose_battery_is_low_and_emergencies_take_the_short_way() {
    for (has_duty, minutes) in (60..100).flat_map(|minutes| [(true, minutes), (false, minutes)]) {
        let trunks = [[0, 1], [1, 3], [0, 2], [2, 4], [4, 3]].map(|members| match channel(&members) {
            trunk if has_duty => trunk,
            trunk => Segment { capacity: harbor_carrier::Capacity::Metered { duty: None }, ..trunk },
        });
        let mut net = Net::with_channels(Vec::new(), trunks.into());
        net.routers[1].handle_reserve(net.now, harbor_routing::Reserve::Low);
        // A report of a load lapses a minute or two before it is renewed.
        let mut minutes_round = 0;
        for _ in 0..minutes {
            net.run(60.0);
            minutes_round += usize::from(net.walk(0, 3, Text) == [0, 2, 4, 3]);
            assert_eq!(net.walk(0, 3, Emergency), [0, 1, 3]);
        }
        assert!(minutes_round > minutes * 3 / 4, "{minutes_round} of {minutes}");
        net.routers[1].handle_reserve(net.now, harbor_routing::Reserve::Ample);
        net.run(150.0);
        assert_eq!(net.walk(0, 3, Text), [0, 1, 3], "after {minutes}");
    }
}
