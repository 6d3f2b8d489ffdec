//! The same link works on every kind of modem, whatever it can report or take back.

use harbor_bundle::Kind;
use harbor_region::ModemKind;

use crate::rig::{MODEMS, Rig, region, secs};

#[test]
fn every_modem_carries_traffic_both_ways_through_loss() {
    for (seed, (kind, loss)) in
        (0..).zip(MODEMS.repeat(9).into_iter().zip([0.0, 0.05, 0.3].into_iter().cycle()))
    {
        let mut rig = Rig::pair_of(kind, seed, loss);
        rig.send_mixture(0, 1);
        rig.send_mixture(1, 0);
        rig.finish(secs(900));
    }
}

#[test]
fn many_busy_senders_share_a_channel_with_few_collisions() {
    let others = [ModemKind::Ideal, ModemKind::Sx1262, ModemKind::MeshCore].map(|kind| (kind, 1));
    for (kind, seed) in others.into_iter().chain((1..=32).map(|seed| (ModemKind::RNode, seed))) {
        let mut region = region(&[&(0..12).collect::<Vec<_>>()]);
        region.channels[0].loss = 0.05;
        region.equip(kind);
        let mut rig = Rig::new(region, seed);
        (0..12).for_each(|from| _ = rig.send_texts(from, (from + 5) % 12, 300));
        // 3,600 texts of 64 bytes fill 1,200 frames, which take 700 s.
        rig.finish(secs(if kind == ModemKind::RNode { 1200 } else { 900 }));
    }
}

#[test]
fn an_emergency_waits_for_one_frame_where_the_host_holds_them() {
    for (seed, kind) in (0..).zip([ModemKind::Sx1262, ModemKind::MeshCore].repeat(20)) {
        let mut region = region(&[&[0, 1, 2]]);
        region.equip(kind);
        let mut rig = Rig::new(region, seed);
        (0..3).for_each(|from| _ = rig.send_texts(from, (from + 1) % 3, 500));
        rig.run(secs(5 + seed));
        let emergency = rig.send(seed as usize % 3, (seed as usize + 2) % 3, Kind::Emergency, 50);
        assert!(rig.run_until(secs(2), |rig| rig.wait_of(emergency).is_some()));
    }
}

#[test]
fn a_text_costs_about_five_bytes_beyond_its_sealed_ones() {
    let mut rig = Rig::pair_of(ModemKind::Sx1262, 1, 0.0);
    let before = rig.airs[0].air.totals().bytes;
    let sizes = (0..3000).map(|place| 20 + place * 7 % 41);
    sizes.clone().for_each(|bytes| _ = rig.send(0, 1, Kind::Normal, bytes));
    rig.finish(secs(900));
    let overhead = rig.airs[0].air.totals().bytes - before - sizes.sum::<usize>() as u64;
    assert!(overhead < 3000 * 5, "{overhead} bytes");
}

#[test]
fn the_largest_channel_names_all_of_its_members() {
    let mut region = region(&[&(0..300).collect::<Vec<_>>()]);
    region.channels[0].range_km = Some(3.5);
    let mut rig = Rig::new(region, 1);
    [(5, 9), (62, 66), (299, 250)].into_iter().for_each(|(from, to)| rig.send_mixture(from, to));
    rig.finish(secs(3600));
}
