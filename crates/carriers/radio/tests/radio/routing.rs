//! Bundles find their way across channels, round the dead, and between members who can't hear each other.

use harbor_bundle::{Kind, Lane};
use harbor_carrier::{Carrier, Event};
use harbor_radio::Way;

use crate::rig::{Rig, id, region, secs};

fn way(rig: &mut Rig, from: usize, to: usize) -> Way {
    let now = rig.now;
    rig.radio(from).way(now, id(to), Lane::Text, false)
}

#[test]
fn bundles_cross_ten_channels_with_no_detour() {
    let channels: Vec<_> = (0..10).map(|left| [left, left + 1]).collect();
    let mut rig = Rig::new(region(&channels.iter().map(|pair| &pair[..]).collect::<Vec<_>>()), 1);
    let emergency = rig.send(0, 10, Kind::Emergency, 100);
    rig.send_mixture(10, 0);
    rig.finish(secs(600));
    assert!(rig.wait_of(emergency).is_some_and(|wait| wait < secs(10)));
    assert!(rig.hosts.iter().flat_map(|host| &host.arrived).all(|(.., bundle)| bundle.route.detours == 0));
}

#[test]
fn whichever_twins_are_dead_the_last_one_carries_everything() {
    for (seed, survivor) in (0..).zip([1, 2, 3].repeat(5)) {
        let mut rig = Rig::new(region(&[&[0, 1, 2, 3], &[1, 2, 3, 4]]), seed);
        (1..4).filter(|&twin| twin != survivor).for_each(|twin| rig.kill(twin));
        for (from, to) in [(0, 4), (4, 0)] {
            let emergency = rig.send(from, to, Kind::Emergency, 100);
            assert!(rig.run_until(secs(10), |rig| rig.wait_of(emergency).is_some()));
            rig.send_mixture(from, to);
            rig.finish(secs(300));
        }
    }
}

#[test]
fn a_dead_bridge_two_hops_off_is_passed_by_a_longer_way() {
    for seed in 0..10 {
        let mut rig = Rig::new(region(&[&[0, 1, 4], &[1, 2], &[2, 3], &[4, 5], &[5, 6], &[6, 3]]), seed);
        rig.kill(2);
        rig.send_mixture(0, 3);
        rig.finish(secs(900));
    }
}

#[test]
fn a_silent_target_is_blocked_until_it_is_back() {
    let mut rig = Rig::pair(1, |_| {});
    rig.kill(1);
    rig.send_mixture(0, 1);
    rig.run(secs(60));
    let airtime = rig.airs[0].totals().airtime;
    for _ in 0..60 {
        assert_eq!(way(&mut rig, 0, 1), Way::Blocked);
        rig.run(secs(60));
    }
    assert!(rig.airs[0].totals().airtime - airtime < secs(10), "probes are few and short");

    let openings = rig.radio(0).openings();
    rig.start(1);
    rig.run(secs(5));
    assert!(rig.radio(0).openings() > openings);
    assert_eq!(way(&mut rig, 0, 1), Way::Here);
    rig.finish(secs(60));
}

#[test]
fn a_distant_node_keeps_texts_from_a_target_that_is_long_silent_until_it_hears_that_it_is_back() {
    let mut rig = Rig::new(region(&[&[0, 1], &[1, 2], &[2, 3]]), 1);
    let chat = |rig: &mut Rig, minutes| {
        for _ in 0..minutes {
            rig.send_texts(2, 0, 1);
            rig.run(secs(60));
        }
    };
    rig.kill(3);
    rig.send_texts(2, 3, 1);
    chat(&mut rig, 2);
    assert_eq!(way(&mut rig, 0, 3), Way::Here, "it may only be restarting");
    chat(&mut rig, 30);
    let now = rig.now;
    assert_eq!(way(&mut rig, 0, 3), Way::Blocked);
    assert_eq!(rig.radio(0).way(now, id(3), Lane::Emergency, false), Way::Here);
    rig.start(3);
    chat(&mut rig, 2);
    assert_eq!(way(&mut rig, 0, 3), Way::Here);
}

#[test]
fn a_probe_finds_that_a_cut_channel_is_back() {
    let mut rig = Rig::pair(1, |_| {});
    rig.airs[0].set_cut(rig.now, true);
    rig.send_mixture(0, 1);
    rig.run(secs(300));
    assert_eq!(way(&mut rig, 0, 1), Way::Blocked);
    rig.airs[0].set_cut(rig.now, false);
    rig.finish(secs(200));
}

#[test]
fn a_target_that_no_radio_leads_to_is_blocked() {
    let mut rig = Rig::new(region(&[&[0, 1], &[2, 3]]), 1);
    assert_eq!([1, 2, 999].map(|to| way(&mut rig, 0, to)), [Way::Here, Way::Blocked, Way::Blocked]);
}

#[test]
fn bundles_that_an_ip_path_now_reaches_come_back() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    rig.send_texts(0, 1, 200);
    rig.send_texts(0, 2, 300);
    rig.run(secs(1));
    let now = rig.now;
    let radio = rig.radio(0);
    radio.set_reach(now, &[true, true, false]);
    let events: Vec<_> = std::iter::from_fn(|| radio.poll_event()).collect();
    assert!(events.iter().all(|event| matches!(event, Event::Returned(ticket) if ticket.0 <= 200)));
    assert_eq!(events.len(), 200);
}

#[test]
fn hidden_terminals_share_a_neighbour_and_reach_each_other() {
    for seed in 0..30 {
        let mut region = region(&[&[0, 1, 2, 3]]);
        (region.channels[0].range_km, region.channels[0].loss) = (Some(1.5), 0.05);
        let mut rig = Rig::new(region, seed);
        for (from, to) in [(0, 1), (2, 1), (0, 3), (3, 0)] {
            rig.send_mixture(from, to);
        }
        rig.finish(secs(1200));
    }
}

#[test]
fn neighbours_that_gave_up_on_each_other_together_do_not_probe_in_step_for_ever() {
    for seed in 0..300 {
        let mut rig = Rig::new(region(&[&[0, 1, 2]]), seed);
        rig.airs[0].set_cut(rig.now, seed % 2 == 0);
        rig.send_mixture(0, 1);
        rig.send_mixture(1, 0);
        rig.run(secs(10));
        rig.airs[0].set_cut(rig.now, false);
        rig.finish(secs(300));
    }
}

#[test]
fn a_node_whose_modem_has_spent_its_duty_sends_by_its_other_one() {
    let mut region = region(&[&[0, 1], &[0, 1]]);
    region.channels.iter_mut().for_each(|channel| channel.duty = 0.1);
    let mut rig = Rig::new(region, 1);
    // About 500 s of airtime, of which one modem may spend 360 in an hour.
    for _ in 0..36 {
        rig.send(0, 1, Kind::Normal, 4000);
        rig.finish(secs(60));
    }
}
