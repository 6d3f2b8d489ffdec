//! Reading contacts, and what in each one's conversation needs attention.

use harbor_bundle::ResidentKey;
use harbor_client::Card;
use harbor_region::NodeId;
use rusqlite::types::FromSqlError;
use rusqlite::{Params, Row};

use super::groups::THREAD;
use super::order::PLACE;
use super::{Spelt, Store};
use crate::api::Trust;
use crate::words::likeness_to;

pub struct Known {
    pub card: Card,
    pub name: String,
    pub former_name: Option<String>,
    pub trust: Trust,
    pub unblocked_trust: Trust,
    pub cleared: i64,
    pub is_walk_up: bool,
    pub we_agreed: bool,
    pub is_family: bool,
    pub is_from_backup: bool,
    pub claimed_name: Option<String>,
    /// A caller's own word.
    pub given_name: Option<String>,
}

#[derive(Default)]
pub struct Outstanding {
    pub unread: u32,
    pub first_unread: Option<i64>,
    pub open_emergencies: u32,
    /// The one that was written first.
    pub first_open: Option<i64>,
    pub failed: u32,
}

const OLDEST_OPEN: &str = "FROM message INDEXED BY message_open WHERE contact = key AND is_open
    ORDER BY written_at_ms, id LIMIT 1";

/// They share a group with the resident, and the two have never written to each other.
const IS_ONLY_A_MEMBER: &str = "trust = 'stranger' AND key IN (SELECT key FROM member) AND NOT EXISTS (
    SELECT 1 FROM message WHERE coalesce(group_key, contact) = +key
        AND (label IS NOT NULL OR state IN ('received', 'folded', 'unreadable')))";

/// The resident is not in it, and has cleared it.
const IS_SPENT_GROUP: &str = "NOT is_joined AND key IN (SELECT group_key FROM member) AND NOT EXISTS (
    SELECT 1 FROM message WHERE coalesce(group_key, contact) = +key AND state != 'vacant')";

impl Known {
    /// A desk or a card, before there is any conversation.
    pub fn unmet(card: Card) -> Self {
        let trust = Trust::Accepted;
        Self {
            card,
            name: String::new(),
            former_name: None,
            trust,
            unblocked_trust: trust,
            cleared: 0,
            is_walk_up: false,
            we_agreed: false,
            is_family: false,
            is_from_backup: false,
            claimed_name: None,
            given_name: None,
        }
    }
}

impl Store {
    pub fn contact(&self, key: &ResidentKey) -> rusqlite::Result<Option<Known>> {
        Ok(self.contacts_where("key = ?1 OR former_key = ?1", [hex::encode(key.0)])?.pop())
    }

    /// Those whose names look like this one, the most alike first.
    pub fn contacts_named(&self, name: &str) -> rusqlite::Result<Vec<Known>> {
        let is_alike = likeness_to(name);
        let keys = self.rows("SELECT key, name FROM contact WHERE name != ''", [], |row| {
            is_alike(row.get_ref(1)?.as_str()?).then(|| row.get::<_, String>(0)).transpose()
        })?;
        let mut contacts = Vec::new();
        for key in keys.into_iter().flatten() {
            contacts.extend(self.contacts_where("key = ?", [key])?);
        }
        contacts.sort_by_key(|known| (known.name != name, known.name.to_lowercase() != name.to_lowercase()));
        Ok(contacts)
    }

    /// Open emergencies come first, in order of writing, even from someone who has been blocked since.
    /// Otherwise the blocked come last.
    pub fn contacts(&self, with_emergencies: bool) -> rusqlite::Result<Vec<Known>> {
        let clause = format!(
            "NOT ({IS_ONLY_A_MEMBER}) AND NOT ({IS_SPENT_GROUP}) AND (? OR NOT EXISTS (SELECT 1 {OLDEST_OPEN}))
                ORDER BY (SELECT written_at_ms {OLDEST_OPEN}) NULLS LAST,
                (SELECT id {OLDEST_OPEN}), trust = 'blocked', activity DESC"
        );
        self.contacts_where(&clause, [with_emergencies])
    }

    pub fn set_agreed(&self, key: &ResidentKey) -> rusqlite::Result<()> {
        self.amend("UPDATE contact SET we_agreed = 1 WHERE key = ?", [&hex::encode(key.0)])
    }

    pub(super) fn contacts_where(&self, clause: &str, params: impl Params) -> rusqlite::Result<Vec<Known>> {
        let sql = format!(
            "SELECT key, home, name, former_name, trust, unblocked_trust, cleared, is_walk_up, we_agreed,
                is_family, given_name, claimed_name, is_from_backup FROM contact WHERE {clause}"
        );
        self.rows(&sql, params, |row| {
            let mut known = read_known(row)?;
            known.claimed_name = self.unless_a_desks(known.claimed_name);
            if crate::party::group_id(&known.card.key).is_some() {
                known.given_name = self.unless_a_desks(known.given_name);
            }
            Ok(known)
        })
    }

    pub fn outstanding(&self, key: &ResidentKey) -> rusqlite::Result<Outstanding> {
        let sql = format!(
            "SELECT unread.count, unread.first,
                (SELECT count(*) FROM message INDEXED BY message_open WHERE contact = key AND is_open),
                (SELECT id {OLDEST_OPEN}),
                (SELECT count(*) FROM message INDEXED BY message_failed
                    WHERE contact = key AND state IN ('refused', 'expired', 'withheld') AND NOT is_resent
                        AND NOT is_agreement AND author IS NULL)
            FROM (SELECT ?1 AS key), (SELECT count(*) AS count, id AS first, min({PLACE})
                FROM message INDEXED BY message_unread WHERE {THREAD} = ?1 AND is_unread) AS unread"
        );
        self.db.prepare_cached(&sql)?.query_row([hex::encode(key.0)], |row| {
            Ok(Outstanding {
                unread: row.get(0)?,
                first_unread: row.get(1)?,
                open_emergencies: row.get(2)?,
                first_open: row.get(3)?,
                failed: row.get(4)?,
            })
        })
    }
}

fn read_known(row: &Row<'_>) -> rusqlite::Result<Known> {
    let mut key = ResidentKey([0; 32]);
    hex::decode_to_slice(row.get_ref(0)?.as_str()?, &mut key.0).map_err(FromSqlError::other)?;
    Ok(Known {
        card: Card { key, home: NodeId(row.get(1)?) },
        name: row.get(2)?,
        former_name: row.get(3)?,
        trust: row.get::<_, Spelt<_>>(4)?.0,
        unblocked_trust: row.get::<_, Spelt<_>>(5)?.0,
        cleared: row.get(6)?,
        is_walk_up: row.get(7)?,
        we_agreed: row.get(8)?,
        is_family: row.get(9)?,
        is_from_backup: row.get("is_from_backup")?,
        claimed_name: row.get("claimed_name")?,
        given_name: row.get(10)?,
    })
}
