//! Rewrites the records of version 1. Postcard encodes a tuple as it does a struct, so the parts that have
//! not changed are read with today's types.

use bytes::Bytes;
use harbor_bundle::{BundleId, Class, Instant, Lifetime, ResidentKey, Whereabouts};
use harbor_region::NodeId;

use super::{Conversation, Hold, Inbox, Outgoing, Profile, Records, Sealed, Sending, Series, Table};
use crate::seal::Secret;
use crate::{Card, Contact, Error, MessageId, Storage, Trust};

type OldProfile = (u8, ResidentKey, Option<Box<Whereabouts>>, Option<NodeId>, bool);
type OldConversation = (
    (Card, String, Trust),
    (Secret, u32, Option<u32>, bool, Option<NodeId>, Option<NodeId>, Sending),
    (Vec<Series>, u64, Bytes, u64, Option<u64>),
    (Option<Hold>, Option<(BundleId, u64, u32)>, bool),
);
type OldOutgoing =
    ((MessageId, u32, NodeId, Class, u32), (Instant, Instant, Lifetime), (Option<Sealed>, bool, bool));

/// The writes join the next commit, so a crash leaves one version or the other.
pub fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    let (_, owner, note, previous, note_is_doubtful): OldProfile = records.get(Table::Profile, 0)?;
    records.put_profile(&Profile { owner, note, previous, note_is_doubtful, is_displaced: false });
    let keys = records.storage.keys()?;
    for row in Table::Conversation.rows(&keys) {
        let upgraded = conversation(records.get(Table::Conversation, row)?);
        records.put(Table::Conversation, row, &upgraded);
    }
    for row in Table::Outgoing.rows(&keys) {
        let upgraded = outgoing(records.get(Table::Outgoing, row)?);
        records.put(Table::Outgoing, row, &upgraded);
    }
    Ok(())
}

fn conversation(((card, name, trust), middle, inbox, end): OldConversation) -> Conversation {
    let (pair, handle, their_handle, they_know_our_handle, seen_at, told_at, sending) = middle;
    let (series, last_pos, prints, offered_ms, restored_ms) = inbox;
    let (hold, slow_receipt, awaits_outlook) = end;
    let offers = series.iter().map(|series| (series.id, offered_ms)).collect();
    Conversation {
        contact: Contact { card, name, trust, is_walk_up: false },
        pair,
        handle,
        their_handle,
        they_know_our_handle,
        seen_at,
        told_at,
        sending,
        inbox: Inbox { series, last_pos, prints: prints.into(), offers, restored_ms, ..Inbox::default() },
        hold,
        slow_receipt,
        awaits_outlook,
        may_get_version_1: true,
        alias: None,
    }
}

fn outgoing((about, (sent, expiry, lifetime), (sealed, is_accepted, is_expired)): OldOutgoing) -> Outgoing {
    let ((id, handle, to_home, class, body_bytes), written) = (about, Some(sent));
    Outgoing {
        id,
        handle,
        to_home,
        class,
        body_bytes,
        written,
        sent,
        expiry,
        lifetime,
        sealed,
        is_accepted,
        is_expired,
        by_clocks: None,
    }
}
