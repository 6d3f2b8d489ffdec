//! The quota, compaction, full disks and idleness.

use harbor_store::{Error, Faults, Key, MAX_RECORD_BYTES};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Rig, record};

fn fill(rig: &mut Rig, len: usize) -> Vec<Key> {
    let keys = (0..).map_while(|number| rig.store.put(&record(number, len)).ok()).collect();
    rig.settle();
    keys
}

#[test]
fn a_full_quota_refuses_and_recovers_after_scattered_removals() {
    let quota_bytes = 256 << 10;
    let mut rig = Rig::new(quota_bytes);
    let keys = fill(&mut rig, 30);
    assert!(rig.store.stats().live_bytes > quota_bytes * 9 / 10);
    assert!(matches!(rig.store.put(&[0; 30]), Err(Error::Quota)));
    for key in keys.iter().step_by(4) {
        rig.store.remove(*key);
        rig.step();
    }
    rig.settle();
    assert!(fill(&mut rig, 30).len() > keys.len() / 8);
    assert!(rig.store.disk().peak_bytes() <= quota_bytes);
}

#[test]
fn churn_keeps_the_files_under_twice_the_records() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut rig = Rig::new(32 << 20);
    let count = 50_000;
    for number in 0..count * 5 {
        if number >= count {
            rig.store.remove(Key(rng.random_range(0..count)));
        }
        assert!(rig.store.put(&record(number.into(), 150)).unwrap().0 < count, "keys stay dense");
        if number % 500 == 0 {
            rig.step();
        }
    }
    assert!(rig.store.disk().peak_bytes() <= u64::from(count) * 150 * 2);
}

#[test]
fn the_largest_message_passes_through_a_radio_node_again_and_again() {
    let mut rig = Rig::new(16 << 20);
    for number in 0..3 {
        rig.store.put(&record(number, 30)).unwrap();
        let photo = record(number, (8 << 20) + 1_000);
        let key = rig.store.put(&photo).unwrap();
        rig.settle();
        assert!(rig.store.get(key).unwrap() == photo);
        rig.store.remove(key);
        rig.settle();
    }
    assert!(rig.store.stats().copied_bytes < 1_000 && rig.store.disk().size_bytes() < 1_000);
    assert!(matches!(rig.store.put(&vec![0; MAX_RECORD_BYTES + 1]), Err(Error::TooLarge(_))));
}

#[test]
fn removals_free_a_disk_that_is_really_full() {
    let mut rig = Rig::new(1 << 20);
    let keys: Vec<_> = (0..2_000).map(|number| rig.store.put(&record(number, 100)).unwrap()).collect();
    rig.settle();
    let size_bytes = rig.store.disk().size_bytes();
    rig.store.disk_mut().set_capacity(Some(size_bytes));
    let waiting = rig.store.put(b"waits for space").unwrap();
    assert!(!rig.run(10));

    keys[..500].iter().for_each(|key| rig.store.remove(*key));
    rig.settle();
    let survivors = rig.survivors(1);
    assert_eq!((survivors.len(), &survivors[&waiting][..]), (1_501, &b"waits for space"[..]));
}

#[test]
fn a_stalled_disk_does_not_take_all_memory() {
    let mut rig = Rig::new(1 << 30);
    rig.store.disk_mut().set_faults(Faults { writes: true, ..Faults::default() });
    let error = (0..100).find_map(|_| rig.store.put(&vec![0; 1 << 20]).err());
    assert!(matches!(error, Some(Error::Backlog)));
}

#[test]
fn removals_and_flags_wait_for_a_sync_and_an_idle_store_writes_nothing() {
    let mut rig = Rig::new(1 << 20);
    let keys = [rig.store.put(b"gone").unwrap(), rig.store.put(b"kept").unwrap()];
    rig.settle();
    rig.store.remove(keys[0]);
    rig.store.flag(keys[1]);
    assert!(!rig.store.drive(rig.now_ms));
    rig.settle();

    let written_bytes = rig.store.disk().written_bytes();
    let (mut rig, found) = Rig::open(rig.store.disk().snapshot(1), 1 << 20, 2);
    assert!(found.keys().eq(&keys[1..]) && rig.store.is_flagged(keys[1]));
    rig.settle();
    assert!(!rig.store.drive(u64::MAX / 2));
    assert_eq!((rig.store.disk().written_bytes(), rig.store.stats().syncs), (written_bytes, 0));
}

#[test]
fn a_full_store_takes_jottings_for_ever() {
    let mut rig = Rig::new(256 << 10);
    let key = rig.store.jot(None, &record(0, 8)).unwrap();
    fill(&mut rig, 8);
    for number in 1..2_000 {
        rig.store.jot(Some(key), &record(number, 8)).unwrap();
        rig.settle();
    }
    assert_eq!(rig.survivors(1)[&key], record(1_999, 8));
    assert!(rig.store.disk().peak_bytes() <= 256 << 10);
}
