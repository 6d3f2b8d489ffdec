//! What surrounds emergencies when many come at once, and what must keep out of their way.

use std::time::Duration;

use harbor_bundle::{Deferral, Kind};
use harbor_carrier::Carrier;
use harbor_carrier::ContactState::Suspect;
use harbor_modem::{Lump, Statement};
use harbor_radio::ModemEvent;
use harbor_region::{ChannelId, ModemKind};

use crate::rig::{Rig, region, secs};

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// So many SX1262s in a row, at 10% duty.
fn row(members: usize, range_km: Option<f64>, seed: u64) -> Rig {
    let mut region = region(&[&(0..members).collect::<Vec<_>>()]);
    (region.channels[0].range_km, region.channels[0].duty) = (range_km, 0.1);
    region.equip(ModemKind::Sx1262);
    Rig::new(region, seed)
}

/// Leaves the node so much of its hour's 360 s.
fn spend(rig: &mut Rig, node: usize, left: Duration) {
    let lumps = vec![Lump { lapses_in: secs(3600), airtime: secs(360) - left }];
    let now = rig.now;
    rig.radio(node).handle_modem(
        now,
        ChannelId(0),
        ModemEvent::Duty(Statement { allowance: Some(secs(360)), lumps }),
    );
    rig.drive(node);
}

#[test]
fn an_emergency_takes_sixteen_bytes_more_and_a_six_byte_answer() {
    let mut rig = row(2, None, 1);
    let before = rig.frames.len();
    rig.send(0, 1, Kind::Emergency, 50);
    rig.finish(secs(1));
    let lengths: Vec<_> = rig.frames[before..].iter().map(|sent| sent.frame.len()).collect();
    assert!(lengths[0] <= 50 + 16 && lengths[1..] == [6], "{lengths:?}");
}

#[test]
fn an_emergency_that_comes_during_another_leaves_its_answer_alone() {
    for seed in 0..100 {
        let mut rig = row(3, None, seed);
        let before = rig.frames.len();
        rig.send(0, 1, Kind::Emergency, 100);
        rig.run(millis(100));
        rig.send(2, 1, Kind::Emergency, 100);
        rig.finish(secs(5));
        assert!(rig.frames[before..].iter().all(|sent| !sent.collided));
    }
}

#[test]
fn two_emergencies_that_cut_into_a_turn_together_both_go_before_it_resumes() {
    for seed in 0..50 {
        let mut rig = row(4, None, seed);
        rig.send_texts(0, 1, 200);
        rig.run(secs(3));
        let both = [2, 3].map(|from| rig.send(from, 1, Kind::Emergency, 50));
        assert!(rig.run_until(secs(4), |rig| both.iter().all(|&id| rig.wait_of(id).is_some())));
        assert!(rig.hosts[1].delivered.iter().all(|(_, bundle)| bundle.envelope.kind == Kind::Emergency));
    }
}

#[test]
fn hidden_senders_with_a_steady_stream_of_emergencies_all_get_through() {
    for seed in 0..20 {
        let mut rig = row(3, Some(1.5), seed);
        let mut sent = Vec::new();
        for _ in 0..40 {
            sent.extend([0, 2].map(|from| rig.send(from, 1, Kind::Emergency, 50)));
            rig.run(millis(1500));
        }
        rig.finish(secs(20));
        let slowest = sent.iter().filter_map(|&id| rig.wait_of(id)).max();
        assert!(slowest < Some(secs(10)), "{slowest:?}");
    }
}

#[test]
fn a_frame_that_could_not_be_read_holds_texts_back_longer_than_emergencies() {
    for (kind, waits) in [(Kind::Emergency, millis(450)..secs(2)), (Kind::Normal, secs(3)..secs(6))] {
        let mut rig = row(3, Some(1.5), 1);
        let now = rig.now;
        rig.radio(0).handle_modem(now, ChannelId(0), ModemEvent::Garbled);
        let before = rig.frames.len();
        rig.send(0, 1, kind, 50);
        rig.finish(secs(10));
        assert!(waits.contains(&(rig.frames[before].start - now)), "{kind:?}");
    }
}

#[test]
fn news_of_a_cut_holds_texts_back_for_the_emergencies_to_come() {
    let mut rig = row(2, None, 1);
    let now = rig.now;
    rig.radio(0).brace(now);
    let text = rig.send(0, 1, Kind::Normal, 50);
    rig.finish(secs(30));
    assert!(rig.wait_of(text) > Some(secs(15)));
}

#[test]
fn an_urgent_receipt_waits_for_company_once_and_not_at_each_hop() {
    let mut rig = Rig::new(region(&[&[0, 1], &[1, 2], &[2, 3], &[3, 4]]), 1);
    let mut receipt = None;
    for second in 0..60 {
        (0..4).filter(|_| second % 3 == 0).for_each(|from| _ = rig.send(from, from + 1, Kind::Emergency, 30));
        if second == 10 {
            receipt = Some(rig.send(0, 4, Kind::UrgentReceipt, 18));
        }
        rig.run(secs(1));
    }
    let wait = receipt.and_then(|id| rig.wait_of(id)).expect("the receipt");
    assert!((secs(5)..secs(20)).contains(&wait), "{wait:?}");
}

#[test]
fn an_emergency_to_a_neighbour_that_is_short_of_duty_outlasts_lost_frames_and_tells_its_node() {
    for seed in 0..20 {
        let mut rig = row(3, Some(1.5), seed);
        spend(&mut rig, 1, secs(10));
        rig.send(1, 0, Kind::Emergency, 30);
        rig.finish(secs(5));
        let mut lost = 0;
        rig.meddler = Some(Box::new(move |node, frame, _| {
            lost += usize::from(node == 1);
            if node == 1 && lost <= 8 { Vec::new() } else { vec![frame] }
        }));
        rig.send(0, 1, Kind::Emergency, 50);
        assert!(rig.run_until(secs(1), |rig| rig.hosts[0].found(1, Suspect).is_some()));
        rig.finish(secs(10));
    }
}

#[test]
fn a_neighbour_that_is_short_of_duty_gets_no_more_texts_to_answer() {
    let mut rig = row(2, None, 1);
    spend(&mut rig, 1, secs(10));
    for _ in 0..100 {
        rig.send(0, 1, Kind::Normal, 50);
        rig.run(secs(10));
    }
    assert_eq!(rig.hosts[1].delivered.len(), 1);
    rig.finish(secs(3600));
}

#[test]
fn after_news_of_a_cut_an_emergency_asks_first_only_where_some_are_hidden() {
    for (range_km, asks) in [(Some(1.5), true), (None, false)] {
        let mut rig = row(3, range_km, 1);
        let (now, before) = (rig.now, rig.frames.len());
        rig.radio(0).brace(now);
        rig.send(0, 1, Kind::Emergency, 50);
        rig.finish(secs(2));
        assert_eq!(rig.frames[before].frame.len() == 6, asks);
    }
}

#[test]
fn lone_news_takes_less_of_the_air_in_a_wave() {
    let [calm, wave] = [false, true].map(|is_wave| {
        let mut rig = row(2, None, 1);
        let (now, before) = (rig.now, rig.frames.len());
        if is_wave {
            rig.radio(0).brace(now);
        }
        (0..100).for_each(|_| rig.hosts[0].queues.tell(&[7; 20], Some(harbor_carrier::Urgency::Prompt)));
        rig.drive(0);
        rig.run(secs(19));
        rig.frames.len() - before
    });
    assert!(wave > 2 && calm > 2 * wave, "{calm} and {wave}");
}

#[test]
fn an_urgent_receipt_is_kept_out_of_an_rnode_until_emergencies_pause() {
    let mut region = region(&[&[0, 1, 2]]);
    region.equip(ModemKind::RNode);
    let mut rig = Rig::new(region, 1);
    let mut receipt = None;
    for tick in 0..25 {
        rig.send(0, 1, Kind::Emergency, 50);
        rig.run(secs(1));
        if tick == 2 {
            receipt = Some(rig.send(2, 1, Kind::UrgentReceipt, 18));
        }
    }
    assert_eq!(receipt.map(|id| rig.wait_of(id)), Some(None));
    rig.finish(secs(30));
}

#[test]
fn noise_that_never_stops_holds_an_emergency_back_only_for_a_while() {
    let mut rig = row(3, Some(1.5), 1);
    let emergency = rig.bundle(1, Kind::Emergency, 50);
    let id = emergency.envelope.id();
    for tick in 0..20 {
        let now = rig.now;
        rig.radio(0).handle_modem(now, ChannelId(0), ModemEvent::Garbled);
        if tick == 0 {
            rig.submit(0, emergency.clone());
        }
        rig.drive(0);
        rig.run(millis(400));
    }
    assert!(rig.wait_of(id).is_some_and(|wait| wait > secs(1) && wait < secs(3)), "{:?}", rig.wait_of(id));
}

#[test]
fn an_rnode_asks_after_a_long_emergency_and_repeats_a_short_one() {
    for (sealed_bytes, repeats) in [(40, true), (150, false)] {
        let mut rig = Rig::pair_of(ModemKind::RNode, 1, 0.0);
        rig.meddler = Some(Box::new(|node, frame, _| Vec::from_iter((node != 0).then_some(frame))));
        rig.send(0, 1, Kind::Emergency, sealed_bytes);
        rig.run(secs(6));
        rig.meddler = None;
        rig.finish(secs(30));
        assert_eq!(rig.frames.iter().filter(|sent| sent.frame.len() > sealed_bytes).count() > 1, repeats);
    }
}

#[test]
fn an_emergency_waits_for_no_round_of_a_deferred_flood() {
    let mut ahead = 0;
    for (seed, from) in (0..).zip([0, 5].repeat(10)) {
        let mut region = region(&[&Vec::from_iter(0..7)]);
        region.equip(ModemKind::Sx1262);
        let mut rig = Rig::new(region, seed);
        for flooder in (0..5).cycle().take(100) {
            let mut junk = rig.bundle(6, Kind::Emergency, 260);
            junk.route.deferral = Deferral::at_least(secs(500));
            rig.submit(flooder, junk);
        }
        rig.run(secs(20 + seed));
        let (id, before) = (rig.send(from, 6, Kind::Emergency, 50), rig.hosts[6].arrived.len());
        assert!(rig.run_until(secs(60), |rig| rig.wait_of(id).is_some()));
        ahead += rig.hosts[6].arrived.len() - before - 1;
    }
    // One is on the air, and another may be in its own sender's modem. A round has five.
    assert!(ahead < 20 * 5 / 2, "{ahead} went ahead of 20");
}
