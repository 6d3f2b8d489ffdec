//! Side turns, on paths with a signal strength that fades.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Kind;
use harbor_carrier::{ContactState, Urgency};
use harbor_modem::Dial;
use harbor_physics::{Ether, Profile, Propagation, Spectrum, Transmission};
use harbor_region::{Apart, Band, ChannelId, ModemKind, Region};

use crate::rig::{Rig, region, secs};

const CHANNEL: ChannelId = ChannelId(0);

/// So many members a kilometre apart, whose modems reach ten.
pub fn plan(kind: ModemKind, members: usize, sides: usize) -> Region {
    let mut region = plan_of(kind, &[&Vec::from_iter(0..members)], sides);
    region.channels[0].loss = 0.05;
    region
}

/// The same on several channels, which lose nothing by themselves.
pub fn plan_of(kind: ModemKind, channels: &[&[usize]], sides: usize) -> Region {
    let mut region = region(channels);
    region.channels.iter_mut().for_each(|channel| channel.range_km = Some(10.0));
    region.equip(kind);
    region.give_sides(sides);
    region
}

pub fn play(region: Region, seed: u64) -> (Rig, Spectrum) {
    let spectrum = Spectrum::new(&region, Propagation::Poor, seed);
    let ether = |(id, on)| Ether::new(&region, ChannelId(id), Profile::of(on), seed).within(&spectrum);
    let airs = (0..).zip(&region.channels).map(ether).collect();
    (Rig::on(region, airs, seed), spectrum)
}

pub fn long_frames(rig: &Rig) -> impl Iterator<Item = &Transmission> {
    rig.frames.iter().filter(|it| it.frame.len() > 100)
}

fn airtime(rig: &Rig, sender: usize, which: impl Fn(Dial) -> bool) -> Duration {
    rig.frames.iter().filter(|it| it.sender == sender && which(it.dial)).map(|it| it.end - it.start).sum()
}

#[test]
fn texts_and_files_go_aside_both_ways_and_news_stays_at_home() {
    for (kind, sides) in [(ModemKind::Sx1262, 4), (ModemKind::Sx1262, 0), (ModemKind::MeshCore, 1)] {
        for seed in 0..10 {
            let (mut rig, _) = play(plan(kind, 2, sides), seed);
            [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| _ = rig.send_texts(from, to, 200));
            rig.send(0, 1, Kind::Bulk, 20_000);
            rig.finish(secs(600));
            assert!(long_frames(&rig).all(|it| (it.dial.side > 0, it.dial.rung > 0) == (sides > 0, true)));
            assert!(rig.hosts.iter().all(|host| host.has_given_none_back()));

            rig.frames.clear();
            rig.hosts[0].queues.tell(&[7; 150], Some(Urgency::Flash));
            rig.drive(0);
            rig.run(secs(60));
            assert!(long_frames(&rig).count() == 1 && rig.frames.iter().all(|it| it.dial == Dial::HOME));
        }
    }
}

#[test]
fn the_rate_and_the_power_follow_the_signal() {
    let dials = |km| {
        let mut region = plan(ModemKind::Sx1262, 2, 4);
        region.nodes[1].x_km = km;
        let (mut rig, _) = play(region, 1);
        rig.send_texts(0, 1, 200);
        rig.finish(secs(600));
        Vec::from_iter(long_frames(&rig).map(|it| it.dial))
    };
    assert!(dials(0.5).iter().all(|dial| dial.rung == 3 && dial.softer_db > 0));
    assert!(dials(9.5).iter().all(|dial| dial.rung < 3 && dial.softer_db == 0));
}

#[test]
fn pairs_of_one_channel_have_turns_at_once() {
    let (mut rig, _) = play(plan(ModemKind::Sx1262, 6, 4), 1);
    (0..3).for_each(|pair| _ = rig.send_texts(2 * pair, 2 * pair + 1, 500));
    rig.finish(secs(600));
    let is_in_flight = |it: &&Transmission, at| (it.start..it.end).contains(&at);
    let sides_at =
        |at| BTreeSet::from_iter(long_frames(&rig).filter(|it| is_in_flight(it, at)).map(|it| it.dial.side));
    assert!(long_frames(&rig).any(|it| sides_at(it.start).len() == 3));
}

#[test]
fn a_jammed_frequency_is_shunned_and_with_all_jammed_a_link_works_at_home() {
    for seed in 0..10 {
        let (mut rig, spectrum) = play(plan(ModemKind::Sx1262, 2, 2), seed);
        spectrum.set_jammed(CHANNEL, [1]);
        rig.send_texts(0, 1, 2000);
        rig.finish(secs(1200));
        assert!(airtime(&rig, 0, |dial| dial.side == 1) * 2 < airtime(&rig, 0, |dial| dial.side == 2));

        spectrum.set_jammed(CHANNEL, [1, 2]);
        rig.send_texts(0, 1, 200);
        rig.finish(secs(1200));
        spectrum.set_jammed(CHANNEL, []);
        rig.run(secs(1800));
        rig.frames.clear();
        rig.send_texts(0, 1, 200);
        rig.finish(secs(600));
        assert!(long_frames(&rig).any(|it| it.dial.side > 0), "it never tries again");
    }
}

#[test]
fn a_link_steps_down_from_a_rate_that_loses_its_frames_though_the_signal_is_strong() {
    let (mut rig, _) = play(plan(ModemKind::Sx1262, 2, 0), 1);
    rig.quickest_rung = 1;
    rig.send_texts(0, 1, 1000);
    rig.finish(secs(3600));
    assert!(long_frames(&rig).any(|it| it.dial.rung == 1));
}

#[test]
fn a_node_with_an_emergency_comes_home_and_one_for_an_absent_modem_gives_no_contact_up() {
    for seed in 0..30 {
        let (mut rig, _) = play(plan(ModemKind::Sx1262, 3, 4), seed);
        rig.send_texts(0, 1, 1000);
        rig.run_until(secs(60), |rig| long_frames(rig).count() as u64 > 20 + seed);
        let (from, sent_at) = ([0, 1, 2][seed as usize % 3], rig.now);
        let emergency = rig.send(from, (from + 2) % 3, Kind::Emergency, 60);
        rig.run_until(secs(60), |rig| rig.wait_of(emergency).is_some());
        let mut since = rig
            .frames
            .iter()
            .filter(|it| it.sender == from && it.start > sent_at + Duration::from_millis(10));
        assert!(since.all(|it| it.dial.side == 0));
        rig.finish(secs(600));
        assert!(rig.hosts.iter().all(|host| host.has_given_none_back()));
    }
}

#[test]
fn nothing_is_lost_if_either_end_restarts_in_a_turn_and_a_death_is_found() {
    for seed in 0..20 {
        let (mut rig, _) = play(plan(ModemKind::Sx1262, 2, 4), seed);
        [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| _ = rig.send_texts(from, to, 200));
        rig.run_until(secs(60), |rig| long_frames(rig).count() as u64 > seed);
        rig.kill(seed as usize % 2);
        rig.run(secs(if seed < 10 { 0 } else { 120 }));
        let found = rig.hosts[1 - seed as usize % 2].found(seed as usize % 2, ContactState::Down);
        assert_eq!(found.is_some(), seed >= 10);
        rig.start(seed as usize % 2);
        rig.finish(secs(1200));
    }
}

#[test]
fn a_grant_whose_dial_was_altered_by_another_member_takes_nobody_away() {
    let (mut rig, _) = play(plan(ModemKind::Sx1262, 2, 4), 1);
    let insider = rig.insider();
    // The low bit of the side follows the flags and addresses, the code, the lane, the length and four more.
    rig.meddler = Some(Box::new(move |node, frame, _| {
        let mut frame = frame.to_vec();
        if node == 0 && frame.len() == 9 && frame[1] & 0x7F == 0b011_0101 {
            frame[3] ^= 0x08;
            return vec![insider(&frame)];
        }
        vec![frame.into()]
    }));
    rig.send_texts(0, 1, 50);
    rig.run(secs(20));
    assert!(rig.frames.iter().all(|it| it.sender == 1 || it.dial == Dial::HOME));
    assert!(rig.radio(0).stats(harbor_bundle::Instant::ZERO).drops["stale answer"] > 0);
}

#[test]
fn a_sub_band_of_its_own_has_its_own_allowance_and_then_turns_stay_on_the_home_frequency() {
    let mut region = plan(ModemKind::Sx1262, 2, 2);
    let channel = &mut region.channels[0];
    channel.duty = 0.1;
    let apart = Apart { band: Band::Other, power_dbm: 14, duty: 0.01 };
    channel.radio.sides.iter_mut().for_each(|sides| sides.apart = Some(apart));
    let (mut rig, _) = play(region, 1);
    rig.send_texts(0, 1, 3000);
    rig.finish(secs(1800));
    assert!((secs(20)..=secs(36)).contains(&airtime(&rig, 0, |dial| dial.side > 0)));
    assert!(airtime(&rig, 0, |dial| dial.side == 0 && dial.rung > 0) > secs(20));
}
