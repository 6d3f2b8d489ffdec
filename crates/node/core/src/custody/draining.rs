//! A lower quota takes effect as the store drains, while that holds copies that another node's "saved" rests on.
//!
//! At once, it would leave emergencies no room, and those copies would have to give way. The store never grows past the
//! quota that it had, and takes no text or file meanwhile.

use harbor_store::Disk;

use super::Custody;

/// The store counts as this full, which leaves their reserves to receipts and emergencies.
const DRAINING_PERCENT: u64 = 80;

impl<D: Disk> Custody<D> {
    pub fn planned_quota_bytes(&self) -> u64 {
        self.planned_quota_bytes
    }

    pub fn plan_quota(&mut self, bytes: u64) {
        self.planned_quota_bytes = bytes;
        self.drain_quota();
    }

    /// At the start. Only a cut can have left the store over its quota. Emergencies earn no room, or each start would add some.
    pub fn resume_draining(&mut self) {
        let live_bytes = self.store.stats().live_bytes;
        if live_bytes > self.planned_quota_bytes {
            let bytes = live_bytes.saturating_sub(self.emergency_bytes()) * 100 / DRAINING_PERCENT;
            self.set_quota(bytes.max(self.planned_quota_bytes));
        }
    }

    /// Call it once the copies have been counted.
    pub fn drain_quota(&mut self) {
        if self.quota_bytes != self.planned_quota_bytes {
            let kept_bytes = self.store.stats().live_bytes.saturating_sub(self.aside.bytes);
            let wanted_bytes =
                if self.aside.last_copy_bytes() > 0 { kept_bytes * 100 / DRAINING_PERCENT } else { 0 };
            let bytes = wanted_bytes.min(self.quota_bytes).max(self.planned_quota_bytes);
            if bytes != self.quota_bytes {
                self.set_quota(bytes);
            }
        }
    }
}
