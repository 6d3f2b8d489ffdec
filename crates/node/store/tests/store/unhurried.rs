//! Records that may wait for another's sync.

use crate::{Rig, record};

fn with_one_waiting() -> Rig {
    let mut rig = Rig::new(1 << 20);
    rig.settle();
    rig.store.unhurried(|store| store.put(&record(1, 100))).expect("there is room");
    rig.step();
    assert!(rig.store.durable() < rig.store.mark());
    rig
}

#[test]
fn one_is_durable_within_50_ms_by_itself() {
    let mut rig = with_one_waiting();
    rig.now_ms += 50;
    assert_eq!(rig.store.deadline_ms(), Some(rig.now_ms));
    rig.step();
    assert_eq!(rig.survivors(1).len(), 1);
    assert_eq!(rig.store.durable(), rig.store.mark());
}

#[test]
fn and_at_once_with_another_record_or_a_waiter_or_a_full_block() {
    let causes: [fn(&mut Rig); 3] = [
        |rig| _ = rig.store.put(&record(2, 100)),
        |rig| rig.store.hurry(),
        |rig| _ = rig.store.unhurried(|store| store.put(&record(2, 4096))),
    ];
    for cause in causes {
        let mut rig = with_one_waiting();
        cause(&mut rig);
        rig.step();
        assert_eq!(rig.store.durable(), rig.store.mark());
    }
}

/// How many syncs a record every 5 ms takes in ten seconds, and the longest that one waits.
fn syncs_and_wait(prepare: fn(&mut Rig), bytes: usize) -> (u64, u64) {
    let mut rig = Rig::new(64 << 20);
    rig.settle();
    rig.store.space_syncs();
    let (mut waiting_since, mut longest_ms) = (None, 0);
    for number in 0..2000 {
        rig.now_ms += 5;
        rig.store.put(&record(number, bytes)).expect("there is room");
        prepare(&mut rig);
        rig.step();
        longest_ms = longest_ms.max(rig.now_ms - *waiting_since.get_or_insert(rig.now_ms));
        waiting_since.take_if(|_| rig.store.durable() == rig.store.mark());
    }
    (rig.store.stats().syncs, longest_ms)
}

#[test]
fn small_records_that_come_thick_and_fast_share_syncs_unless_they_are_rushed() {
    let (syncs, longest_ms) = syncs_and_wait(|_| {}, 100);
    assert!(syncs < 400 && longest_ms <= 30, "{syncs} syncs, and a wait of {longest_ms} ms");
    assert_eq!(syncs_and_wait(|rig| rig.store.rush(), 100).1, 0);
    assert_eq!(syncs_and_wait(|_| {}, 8192).1, 0);
}
