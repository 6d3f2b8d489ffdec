//! Writes groups into the history.
//!
//! A member's message has its position in their own log, like any other of theirs, and its `group_key` says where it is
//! shown. Nobody can tell what a gap in that log stands for, so it is also shown in each group that they write to next.

use harbor_bundle::ResidentKey;
use harbor_client::{Event, Group, GroupChange, GroupEvent, GroupId, InGroup, Member, MessageId};
use serde::{Deserialize, Serialize};

use super::events::Place;
use super::members::IS_REPLACED;
use super::{Revisions, Spelt, Store};
use crate::api::{Standing, State};
use crate::party;

/// The conversation that shows a line, as the indexes have it.
pub(super) const THREAD: &str = "coalesce(group_key, contact)";
/// A line of a sender's log that is no message.
pub(super) const IS_MARKER: &str =
    "pos IS NOT NULL AND state IN ('pending', 'missing', 'elsewhere', 'discarded', 'restored')";

/// A change to a list, with keys for people, as their names may change.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredChange {
    pub by: Option<String>,
    pub name: Option<String>,
    pub added: Vec<String>,
    pub removed: Vec<String>,
}

impl Store {
    /// False unless the event is about a group.
    pub(super) fn record_in_group(&self, event: &Event, revisions: &mut Revisions) -> rusqlite::Result<bool> {
        match event {
            Event::Group(GroupEvent::Changed { group, by, changes }) => {
                self.put_list(group, revisions)?;
                if changes.contains(&GroupChange::Added(group.me)) {
                    by.iter().try_for_each(|by| self.accept_if_known(group.id, by))?;
                }
                self.tell_of_changes(group.id, *by, changes, revisions)?;
            }
            Event::Group(GroupEvent::Posted { id, group, body, copies }) => {
                let line =
                    self.put(&party::group(*group), Place::Ours(*id), State::Waiting, revisions.take())?;
                self.fill(line, body, None)?;
                for (member, label) in copies {
                    let sql = "REPLACE INTO copy (label, message, member, state) VALUES (?, ?, ?, 'waiting')";
                    self.run(sql, (label.0.cast_signed(), line, hex::encode(member.0)))?;
                }
            }
            Event::Group(GroupEvent::Unsent { id }) => {
                let sql = format!(
                    "DELETE FROM copy WHERE label = ? AND {}
                        AND (SELECT count(*) FROM copy AS any WHERE any.message = copy.message) > 1",
                    is_stopped()
                );
                self.run(&sql, [id.0.cast_signed()])?;
            }
            Event::Queued { draft, .. } => return Ok(draft.body.in_group().is_some()),
            Event::Shown { from, pos, body, age } if let Some(kind) = body.in_group() => {
                let line = self.put_in_group(from, *pos, kind, revisions)?;
                if let InGroup::Post(_) = kind {
                    self.fill(line, body, Some(*age))?;
                }
            }
            _ => return self.advance_copy(event, revisions),
        }
        Ok(true)
    }

    fn begin_group(&self, id: GroupId, revisions: &mut Revisions) -> rusqlite::Result<String> {
        let key = hex::encode(party::group(id).0);
        let sql = "INSERT OR IGNORE INTO contact (key, home, name, trust, activity) VALUES (?, 0, '', 'stranger', ?)";
        self.run(sql, (&key, revisions.take())).and(Ok(key))
    }

    /// A group is a request, unless a contact or a desk has added the resident.
    fn accept_if_known(&self, group: GroupId, by: &ResidentKey) -> rusqlite::Result<()> {
        let sql = "UPDATE contact SET trust = 'accepted', used_name = given_name WHERE key = ?
            AND (? OR (SELECT trust FROM contact WHERE key = ?) IN ('accepted', 'verified'))";
        self.run(sql, (hex::encode(party::group(group).0), self.is_desk(by), hex::encode(by.0)))
    }

    fn put_list(&self, group: &Group, revisions: &mut Revisions) -> rusqlite::Result<()> {
        let (thread, key) = (party::group(group.id), self.begin_group(group.id, revisions)?);
        if group.is_from_backup && !self.group(&thread)?.is_from_backup {
            self.put(&thread, Place::Notice, State::Restored, revisions.take())?;
        }
        self.run("UPDATE member SET standing = 'unlisted', is_claimant = 0 WHERE group_key = ?", [&key])?;
        let standing = |key| if group.unaware.contains(key) { Standing::Unaware } else { Standing::Listed };
        let members = group.members.iter().map(|member| (member, standing(&member.card.key)));
        for (member, standing) in members.chain(group.former.iter().map(|it| (it, Standing::Unlisted))) {
            let sql = "INSERT INTO member (group_key, key, home, name, is_walk_up, is_me, standing)
                VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE
                SET home = ?3, name = iif(?4 = '', name, ?4), is_walk_up = ?5, standing = ?7";
            let (who, name) = (hex::encode(member.card.key.0), crate::words::without_padding(&member.name));
            let is_me = member.card.key == group.me;
            self.run(sql, (&key, who, member.card.home.0, name, member.is_walk_up, is_me, Spelt(standing)))?;
        }
        for Member { card, name, is_walk_up } in &group.claimants {
            let sql =
                "INSERT INTO member (group_key, key, home, name, is_walk_up, is_me, standing, is_claimant)
                VALUES (?, ?, ?, ?, ?, 0, 'unlisted', 1) ON CONFLICT DO UPDATE SET is_claimant = 1";
            let (who, name) = (hex::encode(card.key.0), crate::words::without_padding(name));
            self.run(sql, (&key, who, card.home.0, name, is_walk_up))?;
        }
        // Until she has used a name, the first that she saw stands for it.
        let sql =
            "UPDATE contact SET used_name = given_name WHERE key = ? AND used_name IS NULL AND is_joined";
        self.run(sql, [&key])?;
        let sql =
            "UPDATE contact SET given_name = nullif(?, ''), is_joined = ?, is_from_backup = ? WHERE key = ?";
        self.run(
            sql,
            (crate::words::without_padding(&group.name), group.is_joined, group.is_from_backup, key),
        )
    }

    fn tell_of_changes(
        &self,
        group: GroupId,
        by: Option<ResidentKey>,
        changes: &[GroupChange],
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut stored = StoredChange { by: by.map(|key| hex::encode(key.0)), ..StoredChange::default() };
        for change in changes {
            match change {
                GroupChange::Named(name) => stored.name = Some(crate::words::without_padding(name)),
                GroupChange::Added(key) => stored.added.push(hex::encode(key.0)),
                GroupChange::Removed(key) => stored.removed.push(hex::encode(key.0)),
            }
        }
        let (thread, revision) = (party::group(group), revisions.take());
        let line = self.put(&thread, Place::Notice, State::ListChanged, revision)?;
        for key in &stored.added {
            let sql = "UPDATE member SET added_by_us_at = ?1 WHERE group_key = ?2 AND key = ?3
                AND (SELECT is_me FROM member WHERE group_key = ?2 AND key = ?4)";
            self.run(sql, (line, hex::encode(thread.0), key, &stored.by))?;
        }
        self.run("UPDATE message SET list_change = ? WHERE id = ?", (Spelt(stored), line))?;
        self.run("UPDATE contact SET activity = ? WHERE key = ?", (revision, hex::encode(thread.0)))
    }

    fn put_in_group(
        &self,
        from: &ResidentKey,
        pos: u64,
        kind: InGroup,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<i64> {
        let (key, state) = match kind {
            InGroup::Post(id) => (self.begin_group(id, revisions)?, State::Received),
            InGroup::Upkeep(id) => (hex::encode(party::group(id).0), State::Vacant),
        };
        self.run("INSERT OR IGNORE INTO member (group_key, key) VALUES (?, ?)", (&key, hex::encode(from.0)))?;
        self.cut_gap(from, pos, revisions)?;
        let sql = "UPDATE message SET awaited_in = coalesce(awaited_in, '') || contact WHERE contact = ? AND pos = ?";
        self.run(sql, (hex::encode(from.0), pos.cast_signed()))?;
        let line = self.put(from, Place::Theirs { pos }, state, revisions.take())?;
        // No reader is told of a revision below zero, and none needs to be unless a gap has gone.
        let sql = "UPDATE message SET group_key = ?,
            revision = iif(state = 'vacant' AND awaited_in IS NULL, -revision, revision) WHERE id = ?";
        self.run(sql, (key, line)).and(Ok(line))
    }

    /// Call once all of a commit's lines are there. Of those that are settled, a group gets only the ones that came
    /// since their sender's last message to it.
    pub(super) fn share_gaps(&self, event: &Event, revisions: &mut Revisions) -> rusqlite::Result<()> {
        if let Event::Forked { from, pos } = event {
            let sql = "UPDATE message SET awaited_in = (SELECT replace(group_concat(DISTINCT group_key), ',', '') FROM message
                WHERE contact = ?1 AND state = 'received') WHERE contact = ?1 AND pos = ?2";
            return self.run(sql, (hex::encode(from.0), pos.cast_signed()));
        }
        let Event::Shown { from, pos, body, .. } = event else { return Ok(()) };
        let Some(InGroup::Post(id) | InGroup::Upkeep(id)) = body.in_group() else { return Ok(()) };
        let key = hex::encode(party::group(id).0);
        let sql = format!(
            "SELECT id FROM message INDEXED BY message_marker WHERE contact = ?1 AND pos < ?2 AND {IS_MARKER}
                AND NOT instr(coalesce(awaited_in, ''), ?3) AND (state = 'pending' OR at_ms = ?4 OR pos > (
                    SELECT pos FROM message WHERE contact = ?1 AND pos < ?2 AND group_key = ?3 ORDER BY pos DESC LIMIT 1))"
        );
        let params = (hex::encode(from.0), pos.cast_signed(), &key, self.now_ms.get());
        self.rows(&sql, params, |row| row.get::<_, i64>(0))?.into_iter().try_for_each(|gap| {
            let sql =
                "UPDATE message SET awaited_in = coalesce(awaited_in, '') || ?, revision = ? WHERE id = ?";
            self.run(sql, (&key, revisions.take(), gap))
        })
    }

    /// The post's line stands in for the copy while the event is recorded, and then says the worst of all its copies.
    fn advance_copy(&self, event: &Event, revisions: &mut Revisions) -> rusqlite::Result<bool> {
        let mut event = event.clone();
        let Some(id) = label_in(&mut event) else { return Ok(false) };
        let copy = id.0.cast_signed();
        let sql =
            "UPDATE message SET state = copy.state, overdue = copy.overdue, refusal = copy.refusal FROM copy
            WHERE copy.label = ? AND id = copy.message AND message.label IS NOT NULL RETURNING message.label";
        let Some(post) = self.value::<i64>(sql, [copy])? else { return Ok(false) };
        *id = MessageId(post.cast_unsigned());
        self.record(&event, revisions)?;
        let sql =
            "UPDATE copy SET state = message.state, overdue = message.overdue, refusal = message.refusal
            FROM message WHERE copy.label = ? AND id = copy.message";
        self.run(sql, [copy])?;
        let sql = format!(
            "UPDATE message SET (state, overdue, refusal, is_resent) = (
            SELECT state, overdue, refusal, is_resent FROM copy WHERE copy.message = id ORDER BY {}, state = 'delivered',
                is_resent, instr('waiting refused withheld saved expired cancelled', state) LIMIT 1) WHERE label = ?",
            is_stopped()
        );
        self.run(&sql, [post]).and(Ok(true))
    }
}

/// A copy was cancelled for someone who is to get no posts, so the line's state is that of the others.
fn is_stopped() -> String {
    format!(
        "copy.state = 'cancelled' AND EXISTS (SELECT 1 FROM member JOIN contact USING (key) WHERE key = copy.member
            AND group_key = (SELECT contact FROM message WHERE id = copy.message)
            AND (standing = 'unlisted' OR trust = 'blocked' OR {IS_REPLACED}))"
    )
}

pub(super) fn label_in(event: &mut Event) -> Option<&mut MessageId> {
    match event {
        Event::Accepted { id, .. }
        | Event::Postponed { id, .. }
        | Event::Refused { id, .. }
        | Event::MayHaveGone { id }
        | Event::Delivered { id }
        | Event::Expired { id, .. }
        | Event::Overdue { id, .. }
        | Event::Cancelled { id }
        | Event::Withheld { id } => Some(id),
        _ => None,
    }
}
