//! Mistakes of other delay-tolerant networks that only the whole system can show.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{ChannelId, NodeId};
use harbor_scenario::{Action, Body, MessageId, Paths, ResidentId, StartDisk, What};
use harbor_sim::{Outcome, RADIO_VERSION, Tap, Transmission};

use crate::valley::{ANN, BOB, CAI, CITY, DEE, FARM, TOWN, Valley};

fn delivered_at(outcome: &Outcome, id: MessageId) -> Duration {
    let what = What::Delivered { id };
    outcome.history.iter().find(|event| event.what == what).expect("a delivery").at
}

fn away(valley: &mut Valley, resident: ResidentId, until_s: u64, node: harbor_region::NodeId) {
    valley.at(0, Action::Move { resident, node: None });
    valley.at(until_s, Action::Move { resident, node: Some(node) });
}

#[test]
fn an_old_message_is_not_shown_again_after_thousands_of_newer_ones() {
    let mut valley = Valley::default();
    away(&mut valley, CAI, 10, TOWN);
    valley.send(1, [ANN, CAI], Class::Normal, Body::Bytes(20));
    valley.at(5, Action::Snapshot(vec![TOWN]));
    (0..3000).for_each(|count| _ = valley.send(20 + count / 100, [ANN, CAI], Class::Normal, Body::Bytes(20)));
    valley.at(100, Action::Kill(vec![TOWN]));
    valley.at(101, Action::Start { nodes: vec![TOWN], disk: StartDisk::Snapshot });
    let summary = valley.play(1, &mut ()).summary;
    assert!(summary.drops["app_duplicate"] >= 1);
    assert!(summary.nodes.values().all(|node| node.peak_dedup_bytes < 1000));
}

#[test]
fn delivered_waits_for_the_recipient_and_not_for_their_node() {
    let mut valley = Valley::default();
    away(&mut valley, BOB, 3600, FARM);
    let id = valley.send(1, [ANN, BOB], Class::Normal, Body::Bytes(20));
    assert!(delivered_at(&valley.play(1, &mut ()), id) > Duration::from_secs(3600));
}

#[test]
fn clocks_that_reset_or_leap_lose_and_misorder_nothing() {
    let mut valley = Valley::default();
    away(&mut valley, BOB, 300, FARM);
    for (turn, shift_s) in (0..).zip([-1.7e9, 3.4e9, -1.7e9, 500_000.0]) {
        valley.send(1 + 60 * turn, [ANN, BOB], Class::Normal, Body::Bytes(20));
        valley.at(30 + 60 * turn, Action::Clock { nodes: vec![TOWN, FARM], shift_s });
    }
    assert_eq!(valley.play(1, &mut ()).summary.drops.get("expired"), None);
}

/// By channel, the seconds of requests and their answers, and of all else.
#[derive(Default)]
struct Airtime(BTreeMap<ChannelId, [f64; 2]>);

impl Tap for Airtime {
    fn transmitted(
        &mut self,
        channel: ChannelId,
        _: NodeId,
        Transmission { start, end, frame, .. }: &Transmission,
    ) {
        // No other frame is so short, has no news and is no hello.
        let is_probe = frame.len() <= 9 && frame[0] & 0x80 == 0 && !frame.starts_with(&[RADIO_VERSION, 0]);
        self.0.entry(channel).or_default()[usize::from(!is_probe)] += (*end - *start).as_secs_f64();
    }
}

#[test]
fn an_idle_region_leaves_the_radios_silent_through_a_cut() {
    // A thousandth of the hour, and as much again for health reports. The probes of hearing come with those, and count apart.
    for (health, most_s) in [(false, 3.6), (true, 7.2)] {
        let mut valley = Valley::default();
        let fiber = Paths { links: vec![harbor_region::LinkId(0)], channels: Vec::new() };
        valley.at(600, Action::Cut { paths: fiber.clone(), from: None });
        valley.at(3600, Action::Restore(fiber));
        let mut airtime = Airtime::default();
        valley.play_with(&harbor_sim::Options { health, ..Default::default() }, &mut airtime);
        let is_quiet = |&[probes_s, rest_s]: &[f64; 2]| match health {
            true => probes_s < 3.6 && rest_s < most_s,
            false => probes_s + rest_s < most_s,
        };
        assert!(!airtime.0.is_empty() && airtime.0.values().all(is_quiet), "{:?}", airtime.0);
    }
}

#[test]
fn a_flood_from_the_fiber_holds_up_no_emergency_on_the_radios() {
    let mut valley = Valley::default();
    (0..60).for_each(|_| _ = valley.send(1, [ANN, BOB], Class::Normal, Body::Bytes(4000)));
    let ids = [(120, [CAI, DEE]), (1800, [DEE, CAI])]
        .map(|(at_s, pair)| (at_s, valley.send(at_s, pair, Class::Emergency, Body::Bytes(60))));
    valley.at(3000, Action::Move { resident: BOB, node: Some(CITY) });
    let outcome = valley.play(1, &mut ());
    for (at_s, id) in ids {
        assert!(delivered_at(&outcome, id) < Duration::from_secs(at_s + 20));
    }
}
