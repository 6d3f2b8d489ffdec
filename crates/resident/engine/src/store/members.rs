//! Reading a group: its members, who has each copy, and the gaps that it shares with their own conversations.

use harbor_bundle::ResidentKey;
use harbor_client::Card;
use harbor_region::NodeId;

use super::groups::{IS_MARKER, StoredChange};
use super::{Spelt, Store};
use crate::api::{Group, GroupLine, Label, ListChange, Member, MemberCopy, Message, Party, State};
use crate::party;

/// Of a contact whose name has gone to another key, and whom the resident has not accepted since.
pub(super) const IS_REPLACED: &str = "former_name IS NOT NULL AND trust IN ('stranger', 'blocked')";

/// One member's copy of a message of ours.
pub struct SentCopy {
    pub label: Label,
    pub member: ResidentKey,
    /// It has failed, and has not been sent again.
    pub is_owed: bool,
}

pub struct GroupNames {
    pub key: String,
    pub present: String,
    /// When a contact added the resident, or she last wrote to it or named it, unless she has left.
    used: Option<String>,
    pub is_joined: bool,
    pub is_accepted: bool,
}

impl GroupNames {
    pub fn was_known_as(&self, name: &str) -> bool {
        self.used.as_ref().is_some_and(|used| crate::words::is_same_name(used, name))
    }
}

impl Store {
    /// The resident comes first, and the members have no cards.
    pub fn group(&self, key: &ResidentKey) -> rusqlite::Result<Group> {
        let key = hex::encode(key.0);
        let sql = "SELECT key FROM member WHERE group_key = ? AND standing != 'unlisted'";
        let mut members = self.rows(sql, [&key], |row| self.member(&key, row.get(0)?))?;
        members.sort_by_cached_key(|member| (!member.is_me, member.name.to_lowercase()));
        let sql = "SELECT key FROM member WHERE group_key = ? AND is_claimant";
        let mut claimants = self.rows(sql, [&key], |row| self.member(&key, row.get(0)?))?;
        claimants.retain(|it| !it.is_blocked);
        let sql = "SELECT is_joined, is_from_backup FROM contact WHERE key = ?";
        let (is_joined, is_from_backup) =
            self.rows(sql, [&key], |row| row.try_into())?.pop().unwrap_or_default();
        Ok(Group { is_joined, is_from_backup, is_unsaved: false, members, claimants })
    }

    pub fn home_of_member(&self, group: &ResidentKey, member: &Member) -> rusqlite::Result<Option<NodeId>> {
        let sql = "SELECT coalesce(contact.home, member.home) FROM member LEFT JOIN contact USING (key)
            WHERE group_key = ? AND key = ?";
        Ok(self.value(sql, (hex::encode(group.0), &member.key))?.map(NodeId))
    }

    pub fn card_in_any_group(&self, key: ResidentKey) -> rusqlite::Result<Option<Card>> {
        let home = self.value("SELECT home FROM member WHERE key = ? AND NOT is_me", [hex::encode(key.0)])?;
        Ok(home.map(|home| Card { key, home: NodeId(home) }))
    }

    pub fn group_names(&self) -> rusqlite::Result<Vec<GroupNames>> {
        let sql = "SELECT contact.key, coalesce(given_name, ''), used_name, is_joined, trust = 'accepted'
            FROM member JOIN contact ON contact.key = group_key WHERE is_me AND coalesce(given_name, used_name) IS NOT NULL";
        self.rows(sql, [], |row| {
            Ok(GroupNames {
                key: row.get(0)?,
                present: row.get(1)?,
                used: row.get(2)?,
                is_joined: row.get(3)?,
                is_accepted: row.get(4)?,
            })
        })
    }

    /// The resident has accepted the group and knows it by its present name, or else has left it.
    pub fn note_used_name(&self, key: &ResidentKey, is_joined: bool) -> rusqlite::Result<()> {
        let sql = "UPDATE contact SET used_name = iif(?2, given_name, NULL), trust = iif(?2, 'accepted', 'stranger')
            WHERE key = ?1 AND (used_name IS NOT iif(?2, given_name, NULL) OR (trust = 'accepted') != ?2)";
        self.amend(sql, (&hex::encode(key.0), is_joined))
    }

    /// Those that list both the resident and this member.
    pub(super) fn groups_with(&self, member: &ResidentKey) -> rusqlite::Result<Vec<ResidentKey>> {
        let sql = "SELECT unhex(group_key) FROM member JOIN contact ON contact.key = group_key
            WHERE member.key = ? AND standing != 'unlisted' AND is_joined";
        self.rows(sql, [hex::encode(member.0)], |row| row.get(0).map(ResidentKey))
    }

    pub fn copies(&self, message: i64) -> rusqlite::Result<Vec<SentCopy>> {
        let sql =
            "SELECT label, unhex(member), state NOT IN ('waiting', 'saved', 'delivered') AND NOT is_resent
            FROM copy WHERE message = ?";
        self.rows(sql, [message], |row| {
            Ok(SentCopy { label: Label(row.get(0)?), member: ResidentKey(row.get(1)?), is_owed: row.get(2)? })
        })
    }

    /// This post is only for those whose copy of an earlier one failed.
    pub fn mark_repeat(&self, label: Label) -> rusqlite::Result<()> {
        self.run(
            "UPDATE copy SET is_repeat = 1 WHERE message = (SELECT id FROM message WHERE label = ?)",
            [label.0],
        )
    }

    pub fn mark_copy_resent(&self, label: Label) -> rusqlite::Result<()> {
        self.run("UPDATE copy SET is_resent = 1 WHERE label = ?", [label.0])
    }

    fn member(&self, group: &str, key: String) -> rusqlite::Result<Member> {
        let sql = format!("SELECT coalesce(nullif(contact.name, ''), former_name, nullif(member.name, ''), claimed_name, ''),
                coalesce(contact.name != '', 0), is_me,
                trust IS 'blocked', coalesce(contact.is_walk_up, member.is_walk_up), standing,
                {IS_REPLACED}
            FROM member LEFT JOIN contact USING (key) WHERE group_key = ? AND key = ?");
        let found = self.rows(&sql, (group, &key), |row| row.try_into())?.pop();
        Ok(match found {
            Some((name, is_contact, is_me, is_blocked, is_walk_up, Spelt(standing), is_replaced)) => Member {
                name: if is_contact || is_me || party::key(&key).is_some_and(|key| self.is_desk(&key)) {
                    name
                } else {
                    self.unless_a_desks(Some(name)).unwrap_or_default()
                },
                key,
                is_contact,
                is_me,
                is_blocked,
                is_walk_up,
                is_replaced,
                standing,
                ..Member::default()
            },
            None => Member { key, ..Member::default() },
        })
    }

    /// `sender` is whose log has the line, which for ours and for a notice is the group itself.
    pub(super) fn group_line(&self, group: &str, sender: String, id: i64) -> rusqlite::Result<GroupLine> {
        let sql = "SELECT member, state FROM copy WHERE message = ?";
        let mut copies = self.rows(sql, [id], |row| {
            Ok(MemberCopy { to: self.member(group, row.get(0)?)?, state: row.get::<_, Spelt<_>>(1)?.0 })
        })?;
        copies.sort_by_cached_key(|copy| copy.to.name.to_lowercase());
        let (mut from, mut change) = (Some(sender).filter(|sender| sender != group), None);
        let stored = self.value("SELECT list_change FROM message WHERE id = ?", [id])?.flatten();
        if let Some(Spelt(StoredChange { by, name, added, removed })) = stored {
            let members =
                |keys: Vec<_>| keys.into_iter().map(|key| self.member(group, key)).collect::<Result<_, _>>();
            (from, change) = (
                by,
                Some(ListChange {
                    name: self.unless_a_desks(name),
                    added: members(added)?,
                    removed: members(removed)?,
                }),
            );
        }
        let sql = "SELECT count(*) FROM member WHERE group_key = ?1 AND standing != 'unlisted' AND NOT is_me
            AND key NOT IN (SELECT member FROM copy WHERE message = ?2)
            AND NOT EXISTS (SELECT 1 FROM copy WHERE message = ?2 AND is_repeat) AND added_by_us_at < ?2";
        let left_out = if copies.is_empty() { 0 } else { self.value(sql, (group, id))?.unwrap_or(0) };
        Ok(GroupLine { left_out, from: from.map(|key| self.member(group, key)).transpose()?, copies, change })
    }

    /// Adds to a group's own lines the gaps that it shares, if `is_wanted` takes their place, and puts all in order.
    pub(super) fn add_shared_gaps(
        &self,
        key: &ResidentKey,
        lines: &mut Vec<Message>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> rusqlite::Result<()> {
        if party::of(key) == Party::Group {
            let clause = format!(
                "id IN (SELECT id FROM message INDEXED BY message_marker WHERE {IS_MARKER} AND instr(awaited_in, ?))"
            );
            for gap in self.messages_where(&clause, [hex::encode(key.0)])? {
                lines.extend(is_wanted(&gap.place).then(|| self.as_seen_in(key, gap)).transpose()?);
            }
            lines.sort_by(|a, b| a.place.cmp(&b.place));
        }
        Ok(())
    }

    /// A gap that has proved to be for another conversation is vacant in this one.
    pub(super) fn as_seen_in(&self, key: &ResidentKey, line: Message) -> rusqlite::Result<Message> {
        use State::{Discarded, Elsewhere, Missing, Pending, Restored};
        let contact = hex::encode(key.0);
        Ok(match line.state {
            _ if line.contact == contact || line.call.as_ref().is_some_and(|call| call.sender.is_some()) => {
                line
            }
            Pending | Missing | Elsewhere | Discarded | Restored => {
                Message { group: Some(self.group_line(&contact, line.contact, line.id)?), contact, ..line }
            }
            _ => Message {
                contact,
                place: line.place,
                revision: line.revision,
                ..super::history::cleared(line.id)
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use harbor_bundle::Class;
    use harbor_client::{Body, Event, GroupId, InGroup, Part, Storage, StorageError, Writes};

    use super::*;

    const ANA: ResidentKey = ResidentKey([1; 32]);
    const GROUP: GroupId = GroupId([7; 6]);

    /// The word 0 is a post, and 3 is a probe.
    fn shown(pos: u64, word: Option<u8>) -> Event {
        let mut body = Body::pack(Class::Normal, pos.to_string().as_bytes());
        if let Some(word) = word {
            body = body.with(Part::Group([&GROUP.0[..], &[0, 0, 0, word]].concat()));
            assert_eq!(
                body.in_group(),
                Some(if word == 0 { InGroup::Post(GROUP) } else { InGroup::Upkeep(GROUP) })
            );
        }
        Event::Shown { from: ANA, pos, body, age: Duration::ZERO }
    }

    #[test]
    fn a_gap_stands_in_the_group_and_in_the_private_conversation_until_it_proves_to_be_for_one()
    -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        // What a page holds that has only followed the changes.
        let mut followed = [(); 2].map(|()| std::collections::BTreeMap::new());
        let mut after = |events: &[Event]| -> Result<Vec<String>, StorageError> {
            let (seen, mut screens) = (store.revision()?, Vec::new());
            store.commit(Writes::new(), events)?;
            for (key, page) in [ANA, party::group(GROUP)].into_iter().zip(&mut followed) {
                page.extend(store.changes(Some(key), seen)?.into_iter().map(|line| (line.id, line)));
                let lines = store.messages(&key, None, 100)?;
                assert!(page.values().filter(|line| line.state != State::Vacant).eq(&lines));
                assert_eq!(store.messages_from(&key, 0)?, lines);
                let words =
                    lines.into_iter().map(|it| it.text.unwrap_or(format!("{:?}*{}", it.state, it.count)));
                screens.push(Vec::from_iter(words).join(" "));
            }
            Ok(screens)
        };
        let gap = |positions| Event::Pending { from: ANA, positions };
        assert_eq!(after(&[gap(1..21), shown(21, None)])?, ["Pending*20 21", ""]);
        assert_eq!(after(&[shown(22, Some(0))])?, ["Pending*20 21", "Pending*20 22"]);
        let filled = after(&[shown(2, Some(0)), shown(3, None), shown(4, Some(3)), shown(23, Some(3))])?;
        assert_eq!(filled, ["Pending*1 3 Pending*16 21", "Pending*1 2 Pending*16 22"]);
        let ended = after(&[shown(1, Some(0)), Event::Missing { from: ANA, positions: 5..21 }])?;
        assert_eq!(ended, ["3 Missing*16 21", "1 2 Missing*16 22"]);
        Ok(())
    }
}
