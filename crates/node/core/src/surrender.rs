//! Mail that a revoked node holds. It may have the only copy, as of a ward that has lost its disk.
//!
//! A thief may be writing, so nothing is believed but what any stranger's app could hand in: an envelope, which its recipient
//! checks, its age and its reader. It travels as excess, behind all other mail.

use harbor_bundle::{Bundle, Counting, Instant, Kind, Route, Standing};
use harbor_carrier::Ticket;
use harbor_store::{Disk, Key};

use crate::context::Context;
use crate::custody::{Claim, Custody, Entry, Rank, Role};
use crate::whereabouts::addressing;

/// Of the store, so that a thief keeps no resident's file out.
const LEFT_FOR_FILES_PERCENT: u64 = 15;

/// With the fingerprint, as a key may pass to another bundle.
fn ticket(Key(key): Key, entry: &Entry) -> Ticket {
    Ticket(u64::from(entry.fingerprint.0) << 32 | u64::from(key))
}

pub fn held<D: Disk>(custody: &Custody<D>) -> Vec<Ticket> {
    let all = (0..custody.index.end() as u32).map(Key).filter_map(|key| Some((key, custody.index.get(key)?)));
    all.filter(|(_, entry)| entry.role != Role::Note).map(|(key, entry)| ticket(key, &entry)).collect()
}

/// `None` if it has left meanwhile, or can't be read.
pub fn copy<D: Disk>(now: Instant, custody: &mut Custody<D>, wanted: Ticket) -> Option<Bundle> {
    let key = Key(wanted.0 as u32);
    custody.index.get(key).filter(|entry| ticket(key, entry) == wanted)?;
    custody.peek(now, key)
}

/// False if it has found no room. Otherwise it needs no keeping, or is safe once the store's mark is durable.
pub fn take<D: Disk>(cx: &mut Context<D>, Bundle { envelope, route, age }: Bundle) -> bool {
    if !envelope.is_within_limits() || envelope.kind == Kind::Note || age >= envelope.lifetime.duration() {
        return true;
    }
    let (id, bytes) = (envelope.id(), envelope.sealed.len() as u64);
    if !cx.custody.can_acknowledge() {
        return false;
    }
    if cx.custody.was_released(id) || cx.custody.find(id, |_| true).is_some() {
        return true;
    }
    let (standing, counting, reader) = (Standing::Excess, Counting::Broken, route.reader);
    let route =
        Route { standing, counting, reader, ..addressing::address_new(cx, envelope.to, None).route() };
    let has_room =
        cx.custody.has_room(Claim::Bulk, bytes + cx.custody.quota_bytes() / 100 * LEFT_FOR_FILES_PERCENT);
    let key = has_room.then(|| cx.custody.take_in(cx.now, Bundle { envelope, route, age }, || false));
    let Some(key) = key.flatten() else { return false };
    cx.custody.expose(key, Rank::Second);
    cx.tally.count("taken_from_revoked");
    true
}
