//! Cuts are found soon, healthy links are left alone, and a link that returns is used at once.

use harbor_bundle::Kind;
use harbor_carrier::ContactState::{Down, Suspect, Up};
use harbor_carrier::Event;
use harbor_physics::End;

use crate::pair::*;

#[test]
fn a_silent_cut_is_found_at_any_point_between_heartbeats() {
    for (link, limit) in [(FIBER, millis(2010)), (WIFI, millis(2550))] {
        for phase_ms in (0..1000).step_by(101) {
            let mut pair = Pair::up(link);
            pair.run(millis(phase_ms));
            pair.set_cut(true);
            pair.run_until(limit, |pair| pair.a.state() == Down && pair.b.state() == Down).unwrap();
        }
    }
}

#[test]
fn an_unanswered_emergency_makes_a_link_suspect_until_it_is_heard() {
    let mut pair = Pair::up(FIBER);
    pair.set_cut(true);
    let ticket = pair.send(Kind::Emergency, 100);
    let wait = pair.run_until(millis(260), |pair| pair.a.state() == Suspect).unwrap();
    assert!(wait > millis(250));
    pair.set_cut(false);
    pair.run(millis(10));
    assert_eq!((pair.a.state(), &pair.a.fates[..]), (Up, &[Event::Handed(ticket)][..]));
}

#[test]
fn an_emergency_does_not_wait_where_a_heartbeat_is_missing() {
    let mut pair = Pair::up(FIBER);
    pair.set_cut(true);
    pair.run(seconds(1));
    pair.send(Kind::Emergency, 100);
    pair.run_until(millis(1), |pair| pair.a.state() == Suspect).unwrap();
}

#[test]
fn lossy_and_distant_links_stay_up_for_hours() {
    for link in [WIFI, SATELLITE, &WIFI.replace("0.01", "0.1")] {
        let mut pair = Pair::up(link);
        pair.run(seconds(6 * 3600));
        assert_eq!((pair.a.states.len(), pair.b.states.len()), (1, 1), "{link}");
    }
}

#[test]
fn a_packet_that_takes_over_a_second_is_no_silence() {
    for phase_ms in (0..1000).step_by(101) {
        let mut pair = Pair::up(SLOW);
        pair.run(millis(phase_ms));
        pair.send(Kind::Bulk, 5000);
        pair.run(seconds(10));
        assert_eq!((pair.a.states.len(), pair.b.states.len()), (1, 1));
    }
}

#[test]
fn a_link_that_is_worse_than_planned_seldom_drops() {
    let mut pair = Pair::up(FIBER);
    pair.set_loss(0.1);
    pair.run(seconds(3600));
    let drops = pair.a.states.iter().filter(|change| change.1 == Down).count();
    assert!(drops <= 10, "{drops} drops");
}

#[test]
fn an_idle_link_costs_one_wake_and_one_byte_a_second() {
    let mut pair = Pair::up(FIBER);
    (pair.a.wakes, pair.writes) = (0, Vec::new());
    pair.run(seconds(100));
    let bytes: usize = pair.writes.iter().filter(|write| write.0 == End::A).map(|write| write.2.len()).sum();
    assert_eq!((pair.a.wakes, bytes), (100, 100));
}

#[test]
fn a_link_is_back_soon_after_a_cut_of_any_length() {
    for (link, rests, limit) in [(FIBER, false, millis(1050)), (SATELLITE, true, seconds(4))] {
        // An idle satellite link rests, and so doesn't notice a short cut.
        let cuts = [9000, 9700, 60_300, 3_600_000].into_iter().flat_map(|it| [(it, true), (it, false)]);
        for (cut_ms, has_mail) in cuts.filter(|&(ms, has_mail)| has_mail || !rests || ms > 60_000) {
            let mut pair = Pair::up(link);
            pair.set_loss(0.0);
            pair.set_cut(true);
            if has_mail {
                pair.send(Kind::Normal, 100);
            }
            pair.run(millis(cut_ms));
            pair.set_cut(false);
            pair.run_until(limit, Pair::is_up).unwrap();
            pair.run(seconds(20));
            assert_eq!((pair.a.states.len(), pair.b.states.len()), (3, 3));
        }
    }
}

#[test]
fn a_dialler_that_rebooted_replaces_its_old_session() {
    let mut pair = Pair::up(FIBER);
    pair.a = Side::new(&pair.plan, End::A, &pair.keys[0], 1, pair.now);
    let ticket = pair.b.offer(pair.now, bundle(Kind::Normal, 10));
    pair.run(millis(50));
    assert_eq!(pair.b.states.iter().map(|change| change.1).collect::<Vec<_>>(), [Up, Down, Up]);
    assert_eq!(pair.b.fates, [Event::Returned(ticket)]);
}

#[test]
fn a_machine_that_stalls_blames_no_peer() {
    let mut pair = Pair::up(FIBER);
    pair.send(Kind::Emergency, 100);
    pair.run(millis(1));
    (pair.a.is_paused, pair.b.is_paused) = (true, true);
    pair.run(seconds(10));
    (pair.a.is_paused, pair.b.is_paused) = (false, false);
    pair.run(seconds(10));
    assert_eq!((pair.a.states.len(), pair.b.states.len()), (1, 1));
}

/// One end runs only for a moment between stalls, which grow to 8 s.
fn fall_behind(pair: &mut Pair, end: End) {
    for stall_ms in [700, 700, 700, 1500, 4000, 8000, 3000, 8000] {
        (pair.a.is_paused, pair.b.is_paused) = (end == End::A, end == End::B);
        pair.run(millis(stall_ms));
        (pair.a.is_paused, pair.b.is_paused) = (false, false);
        pair.run(millis(10));
    }
}

#[test]
fn a_machine_that_falls_behind_keeps_its_link() {
    for end in End::BOTH {
        let mut pair = Pair::up(FIBER);
        fall_behind(&mut pair, end);
        assert_eq!((pair.a.states.len(), pair.b.states.len()), (1, 1));
    }
}

#[test]
fn a_cut_is_found_late_only_while_a_machine_is_behind_and_holds_up_no_emergency() {
    for (calm, limit) in [(seconds(1), millis(32_010)), (seconds(62), millis(2010))] {
        let mut pair = Pair::up(FIBER);
        fall_behind(&mut pair, End::B);
        pair.run(calm);
        pair.set_cut(true);
        pair.send(Kind::Emergency, 100);
        let wait = pair.run_until(millis(260), |pair| pair.a.state() == Suspect).unwrap();
        pair.run_until(limit - wait, |pair| pair.a.state() == Down && pair.b.state() == Down).unwrap();
    }
}

#[test]
fn a_paused_node_is_back_soon_after_it_wakes() {
    for end in End::BOTH {
        let mut pair = Pair::up(FIBER);
        (pair.a.is_paused, pair.b.is_paused) = (end == End::A, end == End::B);
        pair.run(seconds(20));
        (pair.a.is_paused, pair.b.is_paused) = (false, false);
        pair.run(millis(1100));
        assert!(pair.is_up());
    }
}

#[test]
fn a_flapping_link_is_held_down_and_then_forgiven() {
    let mut pair = Pair::up(FIBER);
    let flap = |pair: &mut Pair| {
        pair.set_cut(true);
        pair.run_until(seconds(3), |pair| pair.a.state() == Down).unwrap();
        pair.set_cut(false);
        pair.run_until(seconds(10), Pair::is_up).unwrap()
    };
    let waits: Vec<_> = (0..8).map(|_| flap(&mut pair)).collect();
    assert!(waits[2] < millis(100) && waits[7] >= seconds(8), "{waits:?}");
    pair.run(seconds(10));
    assert!(flap(&mut pair) < millis(100));
}

#[test]
fn short_calls_of_a_planned_window_are_no_flaps() {
    let mut pair = Pair::new(&format!("{WIFI}\nevery_s = 10\nfor_s = 4\noffset_s = 0"));
    pair.set_loss(0.0);
    for _ in 0..10 {
        pair.set_cut(false);
        let wait = pair.run_until(millis(1100), Pair::is_up).unwrap();
        pair.run(seconds(4) - wait);
        pair.set_cut(true);
        pair.run(seconds(6));
    }
}

#[test]
fn an_idle_satellite_link_rests() {
    let mut pair = Pair::up(SATELLITE);
    pair.run(seconds(10));
    pair.writes.clear();
    pair.run(seconds(3600));
    assert!((350..=370).contains(&pair.writes.len()), "{} heartbeats", pair.writes.len());
    pair.set_cut(true);
    pair.run_until(seconds(29), |pair| pair.a.state() == Down && pair.b.state() == Down).unwrap();
}

#[test]
fn mail_finds_a_resting_link_dead_at_any_point_of_its_rest() {
    for phase_s in 5..26 {
        let cut_with = |kind| {
            let mut pair = Pair::up(SATELLITE);
            pair.run(seconds(phase_s));
            pair.set_cut(true);
            let ticket = pair.send(kind, 100);
            (pair, ticket)
        };
        cut_with(Kind::Emergency).0.run_until(millis(1500), |pair| pair.a.state() == Suspect).unwrap();
        let (mut pair, ticket) = cut_with(Kind::Normal);
        pair.run_until(seconds(9), |pair| pair.a.fates == [Event::Returned(ticket)]).unwrap();
    }
}

#[test]
fn a_slow_disk_beyond_a_resting_link_is_no_cut() {
    for phase_s in 5..26 {
        let mut pair = Pair::up(SATELLITE);
        pair.run(seconds(phase_s));
        pair.b.verdict = |_| None;
        pair.send(Kind::Normal, 100);
        pair.run(seconds(25));
        assert_eq!((pair.a.states.len(), pair.b.states.len()), (1, 1));
    }
}
