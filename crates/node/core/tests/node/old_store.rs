//! A store that an earlier version wrote must open in every later one.

use std::fs;

use harbor_bundle::{Envelope, Kind};
use harbor_store::{Disk, FileDisk, MemoryDisk};

use crate::rig::Rig;

/// Named for the version of their bundles' records, and the third for its record of the clock. The last is what this version writes.
const SAMPLES: [&str; 3] = [
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores/v1"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores/v2"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores/v2-clock"),
];

/// The rig's keys and envelopes depend only on the order in which they are made, so every run has the same.
struct Cast {
    rig: Rig,
    ann: usize,
    /// Their recipients are away from node 0, have moved from it to node 1, and live at node 2.
    waiting: (usize, Envelope),
    kept: (usize, Envelope),
    queued: (usize, Envelope),
}

impl Cast {
    fn new() -> Self {
        let mut rig = Rig::line(&[64; 3]);
        let ann = rig.resident(0);
        let [waiting, kept, queued] =
            [(0, Kind::Receipt), (0, Kind::Normal), (2, Kind::Bulk)].map(|(home, kind)| {
                let to = rig.resident(home);
                rig.detach(to);
                (to, rig.seal(ann, to, kind, 100))
            });
        Self { rig, ann, waiting, kept, queued }
    }
}

fn copy(from: &mut impl Disk, to: &mut impl Disk) {
    for (file, len) in from.list().unwrap() {
        let mut bytes = vec![0; len as usize];
        from.read_at(file, 0, &mut bytes).unwrap();
        to.append(file, &bytes).unwrap();
    }
}

#[test]
fn an_old_store_keeps_its_mail_its_kept_copy_and_its_note() {
    // In version 2 the dead node's bundle has also gone to its heir, which is this node.
    SAMPLES
        .into_iter()
        .zip([(3, 1), (4, 2), (4, 2)])
        .for_each(|(sample, held)| open_and_deliver(sample, held));
}

fn open_and_deliver(sample: &str, held_and_kept: (u64, u64)) {
    let Cast { mut rig, ann, waiting, kept, queued } = Cast::new();
    let mut disk = MemoryDisk::default();
    copy(&mut FileDisk::open(sample).unwrap(), &mut disk);
    disk.begin_sync();
    assert!(disk.finish_sync());
    rig.kill(0);
    rig.start(0, disk);
    assert_eq!((rig.held(0), rig.status(0).kept_for_repair), held_and_kept);
    assert_eq!(rig.status(0).drops, [].into());

    // Its recipient has not attached since, so only the stored note can lead the repair to node 1.
    rig.run_s(60);
    assert_eq!(rig.status(1).in_mailboxes, 1);

    for (node, (to, envelope)) in [waiting, kept, queued].into_iter().enumerate() {
        rig.attach(to, node);
        rig.run_s(1);
        assert!(rig.apps[to].copies_of(&envelope) > 0, "at node {node}");
        rig.attach(ann, 0);
        rig.release(ann, envelope.id());
    }
    assert_eq!(rig.held(0), 0);
}

#[test]
#[ignore = "writes the sample; a released version's sample must never change"]
fn write_sample() {
    let Cast { mut rig, ann, waiting, kept, queued } = Cast::new();
    rig.attach(kept.0, 1);
    rig.kill(2);
    rig.run_s(10);
    for (_, envelope) in [waiting, kept, queued] {
        rig.submit(ann, &envelope, None, false);
    }
    // The store is in no hurry to sync the mark of a kept copy.
    rig.run_s(40);
    let [.., sample] = SAMPLES;
    _ = fs::remove_dir_all(sample);
    copy(&mut rig.kill(0), &mut FileDisk::open(sample).unwrap());
}
