//! While a program is on trial, the one before it may have to read the log again, and would pass over mail in a record of a
//! type that it doesn't know. So no store of the process takes such a record until the trial is over.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// By a record's first byte.
static BARRED: [AtomicBool; 256] = [const { AtomicBool::new(false) }; 256];

/// Ends any earlier bar.
pub fn bar(types: &[u8]) {
    (0..=u8::MAX).zip(&BARRED).for_each(|(kind, it)| it.store(types.contains(&kind), Relaxed));
}

/// Whoever adds a type must ask this, and meanwhile write the old one or nothing.
pub fn allows(kind: u8) -> bool {
    !BARRED[usize::from(kind)].load(Relaxed)
}

/// The program fails its trial, with nothing written.
pub(crate) fn check(record: &[u8]) {
    if let Some(&kind) = record.first() {
        assert!(allows(kind), "a record of type {kind:02x} must wait for the end of the trial");
    }
}
