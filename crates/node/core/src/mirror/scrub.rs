//! Reads what waits, over and over. Damage shows only when a record is read, and until then its message is on one disk.

use std::time::Duration;

use harbor_bundle::Instant;

const PASS_EVERY: Duration = Duration::from_secs(50);
/// A small part of the slowest card's rate. Each record counts for the second of these besides its own bytes.
const BYTES_PER_S: u64 = 128 << 10;
const READ_BYTES: u64 = 1 << 10;

/// It sets no deadline, as a node with a link has a turn in each second.
pub struct Scrub<K> {
    /// The record that was read last in this pass, and when the pass began.
    pass: Option<(K, Instant)>,
    due: Option<Instant>,
}

impl<K> Default for Scrub<K> {
    fn default() -> Self {
        Self { pass: None, due: None }
    }
}

impl<K: Copy> Scrub<K> {
    /// `read_after` reads the next record, and gives its name and size. `None` ends the pass.
    pub fn drive(&mut self, now: Instant, mut read_after: impl FnMut(Option<K>) -> Option<(K, u64)>) {
        // A start has just read them all.
        if now < *self.due.get_or_insert(now + PASS_EVERY) {
            return;
        }
        let (began, mut bytes) = (self.pass.map_or(now, |pass| pass.1), 0);
        while bytes < BYTES_PER_S {
            let Some((name, size)) = read_after(self.pass.take().map(|pass| pass.0)) else { break };
            (self.pass, bytes) = (Some((name, began)), bytes + size + READ_BYTES);
        }
        let rested = now + Duration::from_secs(bytes / BYTES_PER_S);
        self.due = Some(if self.pass.is_some() { rested } else { rested.max(began + PASS_EVERY) });
    }
}
