//! A contact goes down when it has failed, and only then, and comes up as soon as it works.

use std::time::Duration;

use harbor_bundle::Kind;
use harbor_carrier::ContactState::{Down, Suspect, Up};
use harbor_carrier::{Carrier, Contact, SegmentId};
use harbor_radio::{ModemEvent, WIRE_VERSION};
use harbor_region::{ChannelId, ModemKind};
use rand::RngExt;

use crate::rig::{MODEMS, Rig, id, region, secs};

#[test]
fn an_emergency_finds_a_dead_or_mute_neighbour_within_seconds() {
    for (seed, kind) in (0..).zip([ModemKind::Ideal, ModemKind::Sx1262].repeat(10)) {
        let mut rig = Rig::pair_of(kind, seed, 0.05);
        match seed % 3 {
            0 => rig.kill(1),
            mute => rig.airs[0].air.set_cut_from(rig.now, mute as usize - 1, true),
        }
        let emergency = rig.send(0, 1, Kind::Emergency, 50);
        assert!(rig.run_until(secs(2), |rig| rig.hosts[0].found(1, Suspect).is_some()));
        assert!(rig.hosts[0].has_given_none_back());
        assert!(rig.run_until(secs(6), |rig| rig.hosts[0].found(1, Down).is_some()));
        assert_eq!(rig.hosts[0].returned, [emergency]);
        assert!(rig.hosts[0].passed.is_empty());
    }
}

#[test]
fn a_neighbour_that_is_heard_but_hears_nothing_goes_down() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    rig.airs[0].air.set_cut_from(rig.now, 0, true);
    rig.send_texts(0, 1, 20);
    for _ in 0..100 {
        rig.send(1, 2, Kind::Normal, 30);
        rig.run(secs(3));
    }
    assert_eq!(rig.hosts[0].changes.iter().map(|change| change.2).collect::<Vec<_>>(), [Suspect, Down]);
}

#[test]
fn a_node_that_starts_after_hours_is_up_within_seconds() {
    for kind in MODEMS {
        let mut rig = Rig::pair_of(kind, 1, 0.0);
        rig.kill(1);
        rig.send(0, 1, Kind::Normal, 60);
        rig.run(secs(3 * 3600));
        assert!(rig.airs[0].air.totals().airtime < secs(10), "probes back off");
        rig.start(1);
        rig.finish(secs(15));
        assert!(rig.hosts[0].found(1, Up) > rig.hosts[0].found(1, Down));
    }
}

#[test]
fn a_cut_that_ends_without_a_word_is_found_by_probes() {
    let mut rig = Rig::pair(1, |_| {});
    rig.airs[0].air.set_cut(rig.now, true);
    rig.send(0, 1, Kind::Normal, 60);
    rig.run(secs(7200));
    rig.airs[0].air.set_cut(rig.now, false);
    rig.finish(secs(1000));
}

#[test]
fn a_probe_that_the_node_asks_for_is_reported_either_way() {
    for (is_alive, states) in [(true, &[Up][..]), (false, &[Suspect, Down])] {
        let mut rig = Rig::pair(1, |_| {});
        if !is_alive {
            rig.kill(1);
        }
        let now = rig.now;
        rig.radio(0).probe(now, Contact { segment: SegmentId(0), peer: id(1) });
        rig.run(secs(60));
        assert_eq!(rig.hosts[0].changes.iter().map(|change| change.2).collect::<Vec<_>>(), states);
    }
}

#[test]
fn a_modem_that_has_long_heard_nothing_asks_for_an_answer_within_a_small_part_of_its_duty() {
    for (duty, probes) in [(0.1, 12..=24), (0.01, 1..=6)] {
        let mut rig = Rig::pair(1, |channel| channel.duty = duty);
        rig.send_texts(0, 1, 1);
        rig.finish(secs(60));
        let frames = rig.frames.len();
        (0..2).for_each(|node| rig.watch_hearing(node));
        rig.run(secs(3600));
        assert!(probes.contains(&((rig.frames.len() - frames) / 2)), "{}", rig.frames.len() - frames);
    }
}

#[test]
fn collisions_with_hidden_terminals_take_no_contact_down() {
    for (seed, kind) in (0..).zip([ModemKind::Ideal, ModemKind::Sx1262, ModemKind::RNode].repeat(3)) {
        let mut region = region(&[&(0..12).collect::<Vec<_>>()]);
        (region.channels[0].range_km, region.channels[0].loss) = (Some(2.5), 0.05);
        region.equip(kind);
        let mut rig = Rig::new(region, seed);
        for _ in 0..150 {
            let from = rig.rng.random_range(0..12);
            let to = (from + rig.rng.random_range(1..12)) % 12;
            rig.send_texts(from, to, 10);
            rig.send(to, from, Kind::Emergency, 50);
            rig.run(secs(4));
        }
        rig.finish(secs(3 * 3600));
        assert!(rig.hosts.iter().flat_map(|host| &host.changes).all(|change| change.2 != Down), "{kind:?}");
    }
}

#[test]
fn a_modem_that_is_gone_or_keeps_its_frame_is_reported() {
    let mut rig = Rig::pair(1, |_| {});
    for event in [ModemEvent::Detached, ModemEvent::Attached] {
        let now = rig.now;
        rig.radio(0).handle_modem(now, ChannelId(0), event);
        rig.drive(0);
    }
    assert_eq!(rig.hosts[0].attachments, [false, true]);
    rig.run(secs(10));

    rig.airs[0].set_power(rig.now, 0, false);
    let emergency = rig.send(0, 1, Kind::Emergency, 50);
    rig.run(Duration::from_secs(20));
    assert_eq!(
        (&rig.hosts[0].attachments[2..], &rig.hosts[0].returned[..]),
        (&[false][..], &[emergency][..])
    );
    rig.airs[0].set_power(rig.now, 0, true);
    rig.finish(secs(10));
}

#[test]
fn a_neighbour_of_another_version_is_named() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    let gossip = rig.gossip_key();
    let tag = |parts: &[&[u8]]| blake3::keyed_hash(&gossip, &parts.concat()).as_bytes()[..4].to_vec();
    for hello in [[WIRE_VERSION + 1, 0, 1], [WIRE_VERSION - 1, 0, 2]] {
        rig.inject(0, [&hello[..], &tag(&[b"hello", &hello, b"ch-0"])].concat().into());
    }
    let now = rig.now;
    let named = rig.radio(0).stats(now).other_versions;
    assert_eq!(named, [("node-1".into(), WIRE_VERSION + 1), ("node-2".into(), WIRE_VERSION - 1)].into());

    rig.kill(2);
    rig.start(2);
    rig.run(secs(10));
    let now = rig.now;
    assert_eq!(rig.radio(0).stats(now).other_versions.len(), 1);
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
        rig.airs[0].air.set_cut(rig.now, seed % 2 == 0);
        rig.send_mixture(0, 1);
        rig.send_mixture(1, 0);
        rig.run(secs(10));
        rig.airs[0].air.set_cut(rig.now, false);
        rig.finish(secs(300));
    }
}

fn rivals(rig: &mut Rig) -> [bool; 3] {
    let now = rig.now;
    [0, 1, 2].map(|node| rig.radio(node).stats(now).has_rival)
}

#[test]
fn another_machine_with_this_nodes_key_is_reported_for_an_hour() {
    for kind in MODEMS {
        let mut region = region(&[&[0, 1, 2]]);
        region.equip(kind);
        let mut rig = Rig::new(region, 1);
        rig.send_mixture(0, 1);
        rig.send_mixture(1, 0);
        rig.finish(secs(600));
        assert_eq!(rivals(&mut rig), [false; 3]);
        rig.kill(2);
        rig.start_as(2, 0);
        rig.run(secs(60));
        assert_eq!(rivals(&mut rig), [true, false, true], "{kind:?}");
        rig.run(secs(3500));
        assert_eq!(rivals(&mut rig), [true, false, true]);
        rig.run(secs(100));
        assert_eq!(rivals(&mut rig), [false; 3]);
    }
}

#[test]
fn another_machine_with_this_nodes_key_is_reported_though_only_one_hears_the_other() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    rig.kill(2);
    // The second machine hears the first, and nobody hears it.
    rig.airs[0].air.set_cut_from(rig.now, 2, true);
    rig.start_as(2, 0);
    for _ in 0..6 {
        rig.send_texts(0, 1, 5);
        rig.run(secs(300));
    }
    assert_eq!(rig.hosts[1].delivered.len(), 30);
    assert!(rivals(&mut rig).contains(&true), "neither machine raises the alarm");
    for _ in 0..36 {
        rig.send_texts(0, 1, 1);
        rig.run(secs(300));
        assert_eq!(rivals(&mut rig), [false, false, true], "the alarm lasts");
    }
}

#[test]
fn neither_a_neighbour_with_other_numbers_nor_an_echo_is_taken_for_such_a_machine() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    rig.kill(2);
    rig.start_renumbered(2);
    rig.send_texts(0, 1, 5);
    rig.run(secs(60));
    let own =
        Vec::from_iter(rig.frames.iter().filter(|sent| sent.sender == 0).map(|sent| sent.frame.clone()));
    own.into_iter().for_each(|frame| rig.inject(0, frame));
    rig.run(secs(60));
    assert_eq!(rivals(&mut rig), [false; 3]);
}

/// An old app would misread what a new one has sealed, so no mail may cross between releases.
#[test]
fn a_neighbour_of_release_0_3_exchanges_nothing() {
    // What node 1 of this rig sends in version 4.
    const EMERGENCY: &[u8] =
        b"\x04D\x91\xc0(\x03/\x96\x04\x0ee\x06\x076\x03+\xb8\x98B\r\x08c\xdc\xa7%8\x1b9\x08\xddH\x1f";
    const NEWS: &[u8] = b"\x84\xb8_\xb0\0\x05\0news<ac\x82";
    let mut rig = Rig::pair(1, |_| {});
    let frames = rig.frames.len();
    [EMERGENCY, NEWS].into_iter().for_each(|frame| rig.inject(0, frame.into()));
    rig.run(secs(10));
    assert!(rig.hosts[0].delivered.is_empty() && rig.hosts[0].news.is_empty() && rig.frames.len() == frames);
}
