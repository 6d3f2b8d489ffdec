//! The store's clock only rises, goes on across restarts, and is moved by no bundle's record.

use std::time::Duration;

use harbor_bundle::{Envelope, Kind, Lifetime};
use harbor_store::{Disk, MemoryDisk, RECORD_OVERHEAD_BYTES};

use crate::rig::Rig;

const HOUR_S: u64 = 3600;

/// A copy of a disk in which every list of removals has rotted.
fn without_removals(mut disk: MemoryDisk) -> MemoryDisk {
    let mut copy = MemoryDisk::default();
    for (file, len) in disk.list().unwrap() {
        let (mut bytes, mut at) = (vec![0; len as usize], 0);
        disk.read_at(file, 0, &mut bytes).unwrap();
        while let Some(&[kind, _, _, _, a, b, c]) = bytes.get(at..at + 7) {
            at += RECORD_OVERHEAD_BYTES + u32::from_le_bytes([a, b, c, 0]) as usize;
            bytes[at - 1] ^= u8::from(kind == 0xF6);
        }
        copy.append(file, &bytes).unwrap();
    }
    copy
}

#[test]
fn a_removed_record_that_comes_back_ages_no_other() {
    let mut rig = Rig::line(&[64]);
    let [ann, bob, cyd] = [(); 3].map(|()| rig.resident(0));
    rig.detach(bob);
    rig.run_s(96 * HOUR_S);
    let old = [(); 3].map(|()| rig.post(ann, cyd, Kind::Normal));
    rig.run_s(1);
    old.iter().for_each(|text| rig.release(ann, text.id()));
    rig.run_s(60);
    rig.restart(0);
    assert_eq!(rig.held(0), 0);

    rig.attach(ann, 0);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    assert!(rig.apps[ann].has_saved(&text));
    let disk = without_removals(rig.kill(0));
    rig.start(0, disk);
    assert!(rig.held(0) > 1, "no record came back");
    rig.run_s(5);
    rig.attach(bob, 0);
    let ages = rig.apps[bob].deliveries().into_iter().map(|delivery| delivery.age.as_secs());
    assert_eq!(Vec::from_iter(ages), [5]);
}

#[test]
fn mail_expires_however_often_a_quiet_node_restarts() {
    for (life_s, lifetime_s) in [(48 * HOUR_S, 72 * HOUR_S), (HOUR_S, 72 * HOUR_S), (30, HOUR_S / 2)] {
        let mut rig = Rig::line(&[1]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let lifetime = Lifetime::at_least(Duration::from_secs(lifetime_s));
        let text = Envelope { lifetime, ..rig.seal(ann, bob, Kind::Normal, 100) };
        rig.submit(ann, &text, None, false);
        rig.run_s(1);
        let mut used_s = 1;
        while rig.held(0) > 0 {
            assert!(used_s < 2 * lifetime_s, "with lives of {life_s} s it never expires");
            rig.restart(0);
            rig.run_s(life_s);
            used_s += life_s;
        }
        assert!(used_s >= lifetime_s, "with lives of {life_s} s it expired after {used_s} s");
    }
}
