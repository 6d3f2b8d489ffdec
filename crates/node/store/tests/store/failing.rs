//! A disk that is really full, read-only or hung.

use harbor_store::{Disk, Faults, Key};

use crate::{Records, Rig, record};

const QUOTA: u64 = 16 << 20;

/// Fills a disk that is smaller than the quota. One record in `one_in` is then left.
fn full_of_waste(len: usize, one_in: u64) -> (Rig, Records) {
    let (mut rig, mut records) = (Rig::new(QUOTA), Records::new());
    rig.store.disk_mut().set_capacity(Some(2 << 20));
    let (mut passing, mut jotting) = (Vec::new(), None);
    for number in 0.. {
        if number % one_in == 0 {
            records
                .insert(rig.store.put(&record(number, 100)).expect("room in the quota"), record(number, 100));
        } else {
            passing.push(rig.store.put(&record(number, len)).expect("room in the quota"));
        }
        let key = *jotting.insert(rig.store.jot(jotting, &record(number, 8)).expect("room in the quota"));
        records.insert(key, record(number, 8));
        if !rig.run(30) {
            break;
        }
    }
    assert!(rig.store.stats().failing);
    passing.into_iter().for_each(|key| rig.store.remove(key));
    (rig, records)
}

#[test]
fn a_full_disk_recovers_though_every_file_has_something_live() {
    for (len, one_in) in [(50_000, 2), (100, 20), (100, 3)] {
        let (mut rig, mut records) = full_of_waste(len, one_in);
        let photo = record(u64::MAX, 600_000);
        records.insert(rig.store.put(&photo).unwrap(), photo);
        rig.settle();
        assert!(rig.survivors(1) == records, "with one in {one_in} left");
    }
}

#[test]
fn a_crash_at_any_step_of_that_loses_nothing() {
    let (mut rig, mut records) = full_of_waste(100, 3);
    let saved = rig.survivors(0);
    // The rest were never durable, or have a later version that isn't.
    let jotting = *records.iter().find(|(_, bytes)| bytes.len() == 8).unwrap().0;
    records.retain(|key, bytes| saved.get(key) == Some(bytes));
    rig.store.put(&record(u64::MAX, 600_000)).unwrap();
    for seed in 0.. {
        let Some(deadline_ms) = rig.store.deadline_ms() else { break };
        rig.now_ms = rig.now_ms.max(deadline_ms);
        let is_syncing = rig.store.drive(rig.now_ms);
        let found = rig.survivors(seed);
        assert!(
            found.contains_key(&jotting) && records.iter().all(|(key, bytes)| found.get(key) == Some(bytes))
        );
        if is_syncing {
            rig.store.disk_mut().begin_sync();
            rig.finish_sync();
        }
        assert!(seed < 1_000);
    }
}

#[test]
fn a_record_that_does_not_fit_holds_up_nothing_once_it_is_removed() {
    let mut rig = Rig::new(QUOTA);
    rig.store.disk_mut().set_capacity(Some(100_000));
    let [before, photo, after] = [100, 300_000, 100].map(|len| rig.store.put(&record(1, len)).unwrap());
    assert!(!rig.run(20));
    rig.store.remove(photo);
    rig.settle();
    assert!(rig.survivors(1).keys().eq(&[before, after]));
}

#[test]
fn what_passes_through_a_read_only_store_does_not_pile_up() {
    let mut rig = Rig::new(1 << 20);
    let old = rig.store.put(b"removed while it fails").unwrap();
    rig.settle();
    rig.store.disk_mut().set_faults(Faults { writes: true, ..Faults::default() });
    let waiting = rig.store.put(b"waits").unwrap();
    rig.store.remove(old);
    for number in 0..20_000 {
        let key: Key = rig.store.put(&record(number, 200)).unwrap();
        rig.run(1);
        rig.store.remove(key);
    }
    assert!(rig.store.stats().unsynced_bytes < 16 << 10);
    rig.store.disk_mut().set_faults(Faults::default());
    rig.settle();
    assert_eq!(rig.survivors(1), Records::from([(waiting, b"waits".to_vec())]));
}

#[test]
fn a_sync_that_hangs_counts_as_failing_until_it_ends() {
    let mut rig = Rig::new(QUOTA);
    rig.store.put(b"waits").unwrap();
    assert!(rig.store.drive(0));
    rig.store.disk_mut().begin_sync();
    assert!(!rig.store.drive(5_000) && !rig.store.stats().failing);
    assert!(rig.run(2) && rig.store.stats().failing && rig.store.stats().hung);
    rig.finish_sync();
    assert!(!rig.store.stats().failing && rig.store.durable() == rig.store.mark());
}

#[test]
fn a_full_disk_recovers_though_what_is_left_is_larger_than_the_reserve() {
    let (mut rig, mut records, mut passing) = (Rig::new(QUOTA), Records::new(), Vec::new());
    for number in 0..4 {
        passing.extend((0..3).map(|_| rig.store.put(&record(number, 90_000)).unwrap()));
        records.insert(rig.store.put(&record(number, 200_000)).unwrap(), record(number, 200_000));
        rig.settle();
    }
    let disk = rig.store.disk_mut();
    disk.set_capacity(Some(disk.size_bytes()));
    passing.into_iter().for_each(|key| rig.store.remove(key));
    rig.run(5);
    records.insert(rig.store.put(&record(9, 600_000)).unwrap(), record(9, 600_000));
    rig.settle();
    assert!(rig.survivors(1) == records);
}

#[test]
fn a_copy_that_does_not_fit_holds_up_nothing() {
    // Under a larger quota the photo is not too large to follow another record.
    let mut rig = Rig::new(4 * QUOTA);
    let [gone, photo] = [400_000, 150_000].map(|len| rig.store.put(&record(1, len)).unwrap());
    rig.settle();
    let (mut rig, _) = Rig::open(rig.store.disk().as_synced(), QUOTA / 4, 2);
    let disk = rig.store.disk_mut();
    disk.set_capacity(Some(disk.size_bytes() + 10_000));
    rig.store.remove(gone);
    rig.run(5);
    let (text, mark) = (rig.store.put(b"a text").unwrap(), rig.store.mark());
    rig.run(10);
    assert!(rig.store.durable() >= mark);
    assert_eq!(rig.survivors(1), Records::from([(text, b"a text".to_vec()), (photo, record(1, 150_000))]));
}

#[test]
fn a_jotted_record_passes_what_does_not_fit_and_uses_up_no_room() {
    let mut rig = Rig::new(QUOTA);
    let photo = rig.store.put(&record(1, 300_000)).unwrap();
    let key = rig.store.jot(None, &record(0, 8)).unwrap();
    rig.settle();
    let full_bytes = rig.store.disk().size_bytes();
    rig.store.disk_mut().set_capacity(Some(full_bytes));
    rig.store.put(&record(2, 300_000)).unwrap();
    let mark = rig.store.mark();
    for number in 1..50 {
        rig.store.jot(Some(key), &record(number, 8)).unwrap();
        rig.run(3);
        let saved = Records::from([(photo, record(1, 300_000)), (key, record(number, 8))]);
        assert!(rig.survivors(number) == saved && rig.store.durable() < mark);
    }
    assert!(rig.store.disk().size_bytes() < full_bytes + 100);
}

#[test]
fn a_full_disk_cuts_no_file_that_is_kept_under_another_name() {
    let mut rig = Rig::new(QUOTA);
    let [_, unread] = [200_000, 50_000].map(|len| rig.store.put(&record(1, len)).unwrap());
    rig.settle();
    let disk = rig.store.disk_mut();
    let (file, len) = disk.list().unwrap()[0];
    disk.share(file);
    disk.set_capacity(Some(len));
    rig.store.remove(unread);
    rig.store.put(&record(2, 300_000)).unwrap();
    assert!(!rig.run(20));
    assert!(rig.store.disk_mut().list().unwrap().contains(&(file, len)));
}

/// Another program takes all that is free.
fn fill_up(rig: &mut Rig) {
    let disk = rig.store.disk_mut();
    disk.set_capacity(Some(disk.used_bytes()));
}

#[test]
fn jotting_beside_a_program_that_takes_all_room_leaves_enough_of_the_reserve() {
    let mut rig = Rig::new(QUOTA);
    // No block is all waste.
    let keys = Vec::from_iter((0..9_000).map(|number| rig.store.put(&record(number, 100)).unwrap()));
    let key = rig.store.jot(None, &record(0, 8)).unwrap();
    rig.settle();
    fill_up(&mut rig);
    rig.store.put(&record(1, 100_000)).unwrap();
    for number in 1..200 {
        rig.store.jot(Some(key), &record(number, 8)).unwrap();
        rig.now_ms += 600_000;
        if rig.store.drive(rig.now_ms) {
            rig.store.disk_mut().begin_sync();
            fill_up(&mut rig);
            rig.finish_sync();
        }
    }
    keys.into_iter().filter(|key| key.0 % 10 != 0).for_each(|key| rig.store.remove(key));
    rig.settle();
}

#[test]
fn a_full_disk_recovers_with_no_reserve_and_a_crash_meanwhile_loses_nothing() {
    let (mut rig, mut records, mut passing) = (Rig::new(QUOTA), Records::new(), Vec::new());
    for number in 0..40 {
        passing.push(rig.store.put(&record(number, 50_000)).unwrap());
        records.insert(rig.store.put(&record(number, 9_000)).unwrap(), record(number, 9_000));
    }
    rig.settle();
    rig.store.disk_mut().set_reserve(0);
    fill_up(&mut rig);
    let photo = rig.store.put(&record(99, 600_000)).unwrap();
    passing.into_iter().filter(|key| key.0 % 16 != 0).for_each(|key| rig.store.remove(key));
    for seed in 0..200 {
        rig.run(1);
        let found = rig.survivors(seed);
        assert!(records.iter().all(|(key, bytes)| found.get(key) == Some(bytes)));
    }
    rig.settle();
    assert!(rig.survivors(1)[&photo] == record(99, 600_000));
}
