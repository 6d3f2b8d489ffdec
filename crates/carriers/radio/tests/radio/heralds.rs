//! Urgent batches that a herald takes to a quicker rate.

use harbor_bundle::Kind;
use harbor_carrier::ContactState;
use harbor_modem::Dial;
use harbor_region::{ChannelId, ModemKind};

use crate::rig::{Rig, secs};
use crate::sides::{long_frames, plan, plan_of, play};

const KINDS: [ModemKind; 2] = [ModemKind::Sx1262, ModemKind::MeshCore];

/// Each has heard the other, as a sender must have before it can choose a rate.
fn acquaint(rig: &mut Rig, from: usize, to: usize) {
    rig.send(from, to, Kind::Emergency, 20);
    rig.finish(secs(60));
    rig.run(secs(5));
    rig.frames.clear();
}

#[test]
fn urgent_mail_goes_quickly_on_the_home_frequency_of_a_trunk_and_aside_where_many_listen() {
    for (kind, (members, sides)) in
        KINDS.into_iter().flat_map(|it| [(it, (2, 4)), (it, (8, 0)), (it, (8, 4))])
    {
        for seed in 0..10 {
            let mut region = plan(kind, members, sides);
            region.channels[0].loss = 0.0;
            let (mut rig, _) = play(region, seed);
            acquaint(&mut rig, 0, 1);
            (0..20).for_each(|_| _ = rig.send(0, 1, Kind::Emergency, 300));
            (0..20).for_each(|_| _ = rig.send(1, 0, Kind::UrgentReceipt, 150));
            rig.finish(secs(60));
            let is_aside = members > 2 && sides > 0;
            assert!(long_frames(&rig).all(|it| it.dial.rung == 3), "{kind:?}");
            assert!(long_frames(&rig).any(|it| it.dial.side > 0) == is_aside, "{kind:?}");
        }
    }
}

#[test]
fn a_weak_link_keeps_the_rate_of_its_home() {
    let mut region = plan(ModemKind::Sx1262, 2, 4);
    region.nodes[1].x_km = 9.9;
    let (mut rig, spectrum) = play(region, 1);
    spectrum.set_fade(ChannelId(0), 5.0);
    (0..10).for_each(|_| acquaint(&mut rig, 0, 1));
    rig.send(0, 1, Kind::Emergency, 150);
    rig.finish(secs(60));
    assert!(rig.frames.iter().all(|it| it.dial == Dial::HOME));
}

#[test]
fn a_deputy_follows_the_herald_and_takes_only_what_its_addressee_missed() {
    for (kind, others) in KINDS.into_iter().flat_map(|it| [(it, &[][..]), (it, &[4, 5, 6, 7])]) {
        let region = plan_of(kind, &[&[&[0, 1, 2], others].concat(), &[1, 2, 3]], 4);
        let (mut rig, _) = play(region, 1);
        for _ in 0..10 {
            acquaint(&mut rig, 0, 3);
        }
        rig.send(0, 3, Kind::Emergency, 150);
        rig.finish(secs(10));
        assert!(rig.hosts[2].arrived.is_empty(), "{kind:?}");

        rig.frames.clear();
        rig.kill(1);
        rig.send(0, 3, Kind::Emergency, 150);
        rig.finish(secs(10));
        let dials = Vec::from_iter(long_frames(&rig).map(|it| it.dial));
        assert!(
            matches!(dials[..], [first, _] if first.rung > 0 && (first.side == 0) == others.is_empty()),
            "{dials:?}"
        );
    }
}

#[test]
fn an_emergency_ends_up_at_home_if_every_other_dial_fails_it() {
    for seed in 0..20 {
        let (mut rig, spectrum) = play(plan(ModemKind::Sx1262, 8, 4), seed);
        acquaint(&mut rig, 0, 1);
        spectrum.set_jammed(ChannelId(0), 1..=4);
        rig.quickest_rung = 0;
        for bytes in [60, 350, 60] {
            rig.send(0, 1, Kind::Emergency, bytes);
            rig.finish(secs(30));
        }
        assert_eq!(rig.hosts[0].found(1, ContactState::Down), None);
    }
}

#[test]
fn nothing_is_lost_if_either_end_restarts_in_a_heralded_turn() {
    for seed in 0..20 {
        let (mut rig, _) = play(plan(ModemKind::Sx1262, 8, 4), seed);
        acquaint(&mut rig, 0, 1);
        for (from, to) in [(0, 1), (1, 0), (2, 1)] {
            (0..30).for_each(|_| _ = rig.send(from, to, Kind::Emergency, 120));
        }
        assert!(rig.run_until(secs(60), |rig| long_frames(rig).count() as u64 > seed));
        rig.kill(seed as usize % 2);
        rig.start(seed as usize % 2);
        rig.finish(secs(300));
    }
}

#[test]
fn prompt_news_goes_although_heralded_emergencies_never_end() {
    let (mut rig, _) = play(plan(ModemKind::Sx1262, 2, 4), 1);
    acquaint(&mut rig, 0, 1);
    (0..2000).for_each(|_| _ = rig.send(0, 1, Kind::Emergency, 100));
    rig.run(secs(1));
    rig.hosts[0].queues.tell(b"a hop is down", Some(harbor_carrier::Urgency::Prompt));
    rig.drive(0);
    let is_told = |rig: &Rig| rig.frames.iter().any(|it| it.frame.windows(4).any(|bytes| bytes == b"down"));
    assert!(rig.run_until(secs(3600), is_told));
    assert!(rig.hosts[1].delivered.len() < 500);
}

#[test]
fn replays_of_a_herald_neither_deafen_its_addressee_nor_silence_the_others() {
    for (members, from) in [(3, 0), (3, 2), (8, 0), (8, 2)] {
        let (mut rig, _) = play(plan_of(ModemKind::Sx1262, &[&Vec::from_iter(0..members)], 4), 1);
        acquaint(&mut rig, 0, 1);
        (0..8).for_each(|_| _ = rig.send(0, 1, Kind::Emergency, 150));
        rig.finish(secs(60));
        let first_quick = rig.frames.iter().position(|it| it.dial != Dial::HOME).expect("a heralded turn");
        let herald = rig.frames[first_quick - 1].frame.clone();

        let mut emergency = None;
        for step in 0..1500 {
            (0..members).for_each(|node| rig.inject(node, herald.clone()));
            rig.run(secs(1) / 20);
            emergency = emergency.or((step == 100).then(|| rig.send(from, 1, Kind::Emergency, 60)));
        }
        assert!(emergency.and_then(|it| rig.wait_of(it)).is_some(), "from {from} of {members}");
    }
}
