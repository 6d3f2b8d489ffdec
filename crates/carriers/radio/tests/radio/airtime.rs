//! A radio spends airtime only for a purpose, and accounts for all of it.

use harbor_bundle::Kind;

use crate::rig::{Rig, region, secs};

/// Three busy nodes on a lossy channel, after all is delivered and said.
fn after_traffic(seed: u64, frame_bytes: usize) -> Rig {
    let mut region = region(&[&[0, 1, 2]]);
    (region.channels[0].loss, region.channels[0].frame_bytes) = (0.15, frame_bytes);
    let mut rig = Rig::new(region, seed);
    rig.hosts[2].disk_delay = secs(1);
    for from in 0..3 {
        rig.send_mixture(from, (from + 1) % 3);
        rig.send(from, (from + 2) % 3, Kind::Note, 110);
    }
    rig.finish(secs(1800));
    rig.run(secs(120));
    rig
}

#[test]
fn an_idle_radio_has_no_deadline_and_sends_nothing() {
    for mut rig in (0..20).map(|seed| after_traffic(seed, 200)).chain([Rig::pair(1, |_| {})]) {
        assert!(rig.hosts.iter().all(|host| host.deadline().is_none()));
        let frames = rig.frames.len();
        rig.run(secs(86_400));
        // A node drives its radio for reasons of its own, too.
        (0..rig.hosts.len()).for_each(|node| rig.drive(node));
        rig.run(secs(600));
        assert_eq!(rig.frames.len(), frames);
    }
}

#[test]
fn air_bytes_by_purpose_add_up_to_the_channels() {
    for (seed, frame_bytes) in (0..).zip([32, 200, 2048].repeat(5)) {
        let mut rig = after_traffic(seed, frame_bytes);
        let now = rig.now;
        let counted: u64 = (0..3).flat_map(|node| rig.radio(node).stats(now).air_bytes.into_values()).sum();
        assert_eq!(counted, rig.airs[0].air.totals().bytes);
    }
}

#[test]
fn on_a_clean_channel_each_sealed_byte_goes_once_under_its_own_purpose() {
    let mut rig = Rig::pair(1, |_| {});
    rig.send_mixture(0, 1);
    rig.finish(secs(120));
    let now = rig.now;
    let bytes = rig.radio(0).stats(now).air_bytes;
    assert_eq!(["text", "emergency", "receipt", "bulk"].map(|name| bytes[name]), [1200, 440, 18, 4000]);
    assert_eq!(bytes.get("resent"), None);
}

#[test]
fn the_same_seed_gives_the_same_frames() {
    assert_eq!(after_traffic(1, 200).frames, after_traffic(1, 200).frames);
}
