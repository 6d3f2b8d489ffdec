//! Rewrites the records of version 1. Postcard encodes a tuple as it does a struct, so the parts that have
//! not changed are read with version 4's types.

use harbor_bundle::{Instant, Lifetime, ResidentKey, Whereabouts};
use harbor_region::NodeId;

use super::version_4_series::{
    self as later, About, Acquaintance, OldInbox, OldReview, OldSending, Progress, Series,
};
use super::{Prints, Profile, Records, Table};
use crate::{Card, Contact, Error, Storage, Trust};

type OldProfile = (u8, ResidentKey, Option<Box<Whereabouts>>, Option<NodeId>, bool);
type OldConversation = (
    (Card, String, Trust),
    Acquaintance,
    OldSending,
    (Vec<Series>, u64, Prints, u64, Option<u64>),
    OldReview,
);
type OldOutgoing = (About, (Instant, Instant, Lifetime), Progress);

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
        let (about, times @ (sent, ..), progress): OldOutgoing = records.get(Table::Outgoing, row)?;
        records.put(Table::Outgoing, row, &(about, Some(sent), times, progress));
    }
    Ok(())
}

fn conversation(
    ((card, name, trust), acquaintance, sending, inbox, review): OldConversation,
) -> later::OldConversation {
    let (series, last_pos, prints, offered_ms, restore) = inbox;
    let offers = series.iter().map(|&(id, ..)| (id, offered_ms)).collect();
    let inbox = OldInbox { series, last_pos, prints, offers, restore, ..OldInbox::default() };
    (Contact { card, name, trust, is_walk_up: false }, acquaintance, sending, inbox, review, true, None)
}
