//! The items and names that messages carry, and the latest word of each relative.

use harbor_bundle::ResidentKey;
use harbor_client::{CheckIn, Part};

use super::order::PLACE;
use super::{Known, Revisions, Spelt, Store};
use crate::api::{Degrees, Directions, Message};
use crate::words::looks_like;
use crate::{item, party, places};

/// Whose lines of a conversation count.
#[derive(Clone, Copy)]
pub enum Side {
    Theirs,
    Ours,
}

/// What to look for among them.
#[derive(Clone, Copy)]
pub enum Sought {
    CheckIn,
    /// A check-in that begins a need for supplies, or ends one.
    AboutNeed,
    Ask,
}

impl Store {
    /// Returns whether the line now has an item.
    pub(super) fn take_parts(&self, id: i64, parts: &[Part], is_theirs: bool) -> rusqlite::Result<bool> {
        for part in parts.iter().filter(|_| is_theirs) {
            if let Part::Name(name) = part {
                self.note_claimed_name(id, &item::short_name(name))?;
            }
        }
        let Some(item) = parts.iter().find_map(item::of_part) else { return Ok(false) };
        self.run("UPDATE message SET item = ?2 WHERE id = ?1", (id, Spelt(item))).and(Ok(true))
    }

    /// A check-in is never sent again as it was, so a new one stands for those that have failed.
    pub(super) fn settle_failed_check_ins(
        &self,
        to: &ResidentKey,
        new: CheckIn,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let sql = "SELECT id FROM message INDEXED BY message_failed WHERE contact = ?
            AND state IN ('refused', 'expired', 'withheld') AND NOT is_resent AND item ->> 'kind' = 'check_in'
            AND (? OR NOT item ->> 'needs_supplies')";
        let is_about_need = new.needs_supplies || new.replaces_need;
        for id in self.rows(sql, (hex::encode(to.0), is_about_need), |row| row.get::<_, i64>(0))? {
            self.run("UPDATE message SET is_resent = 1, revision = ? WHERE id = ?", (revisions.take(), id))?;
        }
        Ok(())
    }

    /// Nobody may pass for a desk, even with a warning.
    fn note_claimed_name(&self, message: i64, name: &str) -> rusqlite::Result<()> {
        let plan = self.plan.borrow();
        let desks = plan.iter().flat_map(|plan| &plan.region.desks).map(|desk| &*desk.name);
        if desks.chain(["", party::DISPATCH_NAME]).any(|taken| looks_like(name, taken)) {
            return Ok(());
        }
        let sql =
            "UPDATE contact SET claimed_name = ? WHERE key = (SELECT contact FROM message WHERE id = ?)";
        self.run(sql, (name, message))
    }

    pub(super) fn directions(&self, to: Degrees) -> Directions {
        let here = self.last_gateway.get().and_then(|node| self.gateway(node));
        let (gateway, bearing) =
            here.and_then(|(name, place)| Some((name, places::bearing(place.degrees?, to)))).unzip();
        Directions { link: format!("geo:{},{}", to.latitude, to.longitude), gateway, bearing }
    }

    pub fn set_family(&self, key: &ResidentKey, is_family: bool) -> rusqlite::Result<()> {
        self.amend("UPDATE contact SET is_family = ? WHERE key = ?", (is_family, &hex::encode(key.0)))
    }

    /// The resident's own choice comes first.
    pub fn relatives(&self) -> rusqlite::Result<Vec<Known>> {
        let clause = "trust != 'blocked' AND (is_family OR EXISTS (SELECT 1 FROM message INDEXED BY message_item
                WHERE contact = key AND item IS NOT NULL AND state = 'received' AND item ->> 'kind' IN ('check_in', 'ask')))
            ORDER BY is_family DESC, name = '', name COLLATE NOCASE";
        self.contacts_where(clause, [])
    }

    /// The latest is the last in its sender's order, whenever it came and whatever any clock said.
    pub fn latest_item(
        &self,
        key: &ResidentKey,
        side: Side,
        sought: Sought,
    ) -> rusqlite::Result<Option<Message>> {
        let side = match side {
            Side::Theirs => "state = 'received'",
            Side::Ours => "label IS NOT NULL",
        };
        let sought = match sought {
            Sought::CheckIn => "item ->> 'kind' = 'check_in'",
            Sought::AboutNeed => {
                "(item ->> 'needs_supplies'
                    OR item ->> 'replaces_need' AND state NOT IN ('refused', 'expired', 'withheld', 'cancelled'))"
            }
            Sought::Ask => "item ->> 'kind' = 'ask'",
        };
        let clause = format!(
            "id = (SELECT id FROM message INDEXED BY message_item
                WHERE contact = ? AND item IS NOT NULL AND {side} AND {sought} ORDER BY {PLACE} DESC LIMIT 1)"
        );
        Ok(self.messages_where(&clause, [hex::encode(key.0)])?.pop())
    }

    pub fn latest_from(&self, key: &ResidentKey) -> rusqlite::Result<Option<Message>> {
        let clause = format!("contact = ? AND state = 'received' ORDER BY {PLACE} DESC LIMIT 1");
        Ok(self.messages_where(&clause, [hex::encode(key.0)])?.pop())
    }
}
