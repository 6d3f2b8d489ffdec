//! A node whose two modems deafen each other.

use std::time::Duration;

use harbor_bundle::Kind;
use harbor_carrier::Urgency;
use harbor_region::ModemKind;

use crate::rig::{Rig, secs};
use crate::sides::{long_frames, plan_of, play};

/// Node 1 is between 0 and 2, and only it can spoil a frame.
fn relay(is_at_home: bool, seed: u64) -> Rig {
    let mut region = plan_of(ModemKind::Sx1262, &[&[0, 1], &[1, 2]], 4);
    if is_at_home {
        region.clear_sides();
    }
    play(region, seed).0
}

#[test]
fn a_relays_two_modems_are_never_away_at_once_for_long() {
    let (mut rig, _) = play(plan_of(ModemKind::Sx1262, &[&[0, 1], &[1, 2]], 4), 1);
    [(0, 2), (2, 0)].into_iter().for_each(|(from, to)| _ = rig.send_texts(from, to, 500));
    rig.finish(secs(1200));
    let now = rig.now;
    let bytes = (0..3).map(|node| rig.radio(node).stats(now).air_bytes);
    let [resent, texts] = Vec::from_iter(bytes).iter().fold([0, 0], |[resent, texts], it| {
        [resent + it.get("resent").copied().unwrap_or(0), texts + it["text"]]
    });
    assert!(resent * 10 < texts, "{resent} of {texts}");
}

#[test]
fn in_a_wave_one_modem_sends_nothing_while_the_other_receives_even_with_no_side_turns() {
    for seed in 0..10 {
        let mut rig = relay(true, seed);
        for _ in 0..5 {
            rig.send(0, 1, Kind::Emergency, 60);
            rig.run(secs(3));
        }
        rig.frames.clear();
        rig.send(0, 1, Kind::Emergency, 150);
        rig.run(Duration::from_millis(100 + 25 * seed));
        rig.send(1, 2, Kind::Emergency, 150);
        rig.drive(1);
        rig.finish(secs(10));
        assert_eq!(long_frames(&rig).count(), 2);
    }
}

#[test]
fn a_backlog_at_one_modem_does_not_keep_the_mast_from_the_other() {
    let cases = [Kind::Emergency, Kind::Normal].into_iter().flat_map(|it| [(it, [0, 2]), (it, [2, 0])]);
    for ((kind, [busy, other]), is_inward) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = relay(false, 1);
        let [from, to] = if is_inward { [busy, 1] } else { [1, busy] };
        (0..2000).for_each(|_| _ = rig.send(from, to, kind, 100));
        rig.run(secs(2));
        let lone = rig.send(1, other, kind, 100);
        assert!(rig.run_until(secs(3600), |rig| rig.wait_of(lone).is_some()));
        let before = rig.hosts[to].delivered.len();
        assert!(before < 500, "{kind:?} waited for {before}");
    }
}

#[test]
fn nor_do_emergencies_keep_it_from_an_alert() {
    let mut rig = relay(false, 1);
    (0..2000).for_each(|_| _ = rig.send(1, 2, Kind::Emergency, 100));
    rig.run(secs(2));
    rig.hosts[1].queues.tell(b"leave the coast", Some(Urgency::Flash));
    rig.drive(1);
    assert!(rig.run_until(secs(3600), |rig| !rig.hosts[0].news.is_empty()));
    assert!(rig.hosts[2].delivered.len() < 500);
}

#[test]
fn a_neighbour_that_its_other_modem_keeps_deaf_for_some_seconds_is_not_given_up() {
    for seed in 0..10 {
        let mut rig = relay(false, seed);
        (0..170).for_each(|_| _ = rig.send(1, 2, Kind::Emergency, 100));
        rig.run(secs(1));
        rig.send(0, 1, Kind::Emergency, 60);
        rig.finish(secs(120));
        assert_eq!(rig.hosts[0].found(1, harbor_carrier::ContactState::Down), None);
    }
}
