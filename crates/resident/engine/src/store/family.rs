//! The items that messages carry, and who the relatives are.

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CheckIn, Event, Part, Role};

use super::{Known, Revisions, Spelt, Store, Tidings};
use crate::api::{Degrees, Directions, Item, Message};
use crate::{item, places};

/// They are of the resident's family, or a check-in or a question has passed between the two.
const IS_RELATIVE: &str = "(is_family OR EXISTS (SELECT 1 FROM message INDEXED BY message_item
        WHERE contact = key AND item IS NOT NULL AND item ->> 'kind' IN ('check_in', 'ask'))
    OR EXISTS (SELECT 1 FROM message INDEXED BY message_husk
        WHERE contact = key AND husk IS NOT NULL AND husk ->> 'item' IS NOT NULL))";

impl Store {
    /// Returns whether the line now has an item.
    pub(super) fn take_parts(&self, id: i64, body: &Body, is_theirs: bool) -> rusqlite::Result<bool> {
        let parts = body.parts().unwrap_or_default();
        let name = parts.iter().find_map(|it| if let Part::Name(name) = it { Some(&**name) } else { None });
        self.take_name(id, name, is_theirs)?;
        let Some(mut item) = parts.iter().find_map(item::of_part) else { return Ok(false) };
        let role = Role::of(&parts);
        if let (Role::Repeat, Item::CheckIn { repeats, people, .. }) = (role, &mut item) {
            *repeats = self.need_from_before_restore(id, is_theirs, *people, body)?;
        }
        if is_theirs && let Item::CheckIn { replaces_need, .. } = item {
            let sql =
                "UPDATE contact SET is_from_backup = 0 FROM message WHERE id = ? AND key = message.contact
                AND is_from_backup AND (? OR ? AND restored_at_ms IS NULL)";
            self.run(sql, (id, role == Role::Whole, replaces_need && role == Role::Plain))?;
        }
        self.run("UPDATE message SET item = ?2 WHERE id = ?1", (id, Spelt(item))).and(Ok(true))
    }

    /// The need that stands and that this line says again, if we have its words.
    fn need_from_before_restore(
        &self,
        id: i64,
        is_theirs: bool,
        people: Option<u8>,
        body: &Body,
    ) -> rusqlite::Result<Option<i64>> {
        let sender = self.contacts_where("key = (SELECT contact FROM message WHERE id = ?)", [id])?.pop();
        let Some(key) = sender.map(|it| it.card.key) else { return Ok(None) };
        let words = body.unpack().ok().filter(|_| body.has_words());
        let sql = "SELECT min(id) FROM message WHERE id IN (SELECT value FROM json_each(?)) AND id <= ?
            AND item IS NOT NULL AND item ->> 'people' IS ? AND text IS ?";
        let Tidings { theirs, written, .. } = self.tidings(&key)?;
        let needs = if is_theirs { theirs.needs } else { written.needs };
        let words = words.as_deref().map(String::from_utf8_lossy);
        Ok(self.value(sql, (Spelt(needs), self.restored_after(&key)?, people, words))?.flatten())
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
        let order = "is_family DESC, name = '', name COLLATE NOCASE";
        self.contacts_where(&format!("trust != 'blocked' AND {IS_RELATIVE} ORDER BY {order}"), [])
    }

    pub(super) fn is_relative(&self, key: &ResidentKey) -> rusqlite::Result<bool> {
        Ok(!self.contacts_where(&format!("key = ? AND {IS_RELATIVE}"), [hex::encode(key.0)])?.is_empty())
    }

    /// It is kept apart from the notice, which can be erased.
    pub(super) fn follow_restores(&self, event: &Event) -> rusqlite::Result<()> {
        let (Event::Restored { contact } | Event::Forked { from: contact, .. }) = event else {
            return Ok(());
        };
        let sql = "UPDATE contact SET restored_after = (SELECT max(id) FROM message) WHERE key = ?";
        self.run(sql, [hex::encode(contact.0)])
    }

    /// Their app may have lost our lines up to the one with this id.
    pub fn restored_after(&self, key: &ResidentKey) -> rusqlite::Result<Option<i64>> {
        Ok(self.value("SELECT restored_after FROM contact WHERE key = ?", [hex::encode(key.0)])?.flatten())
    }

    /// Our app may have forgotten lines that came after the one with this id.
    pub fn went_back_after(&self) -> rusqlite::Result<Option<i64>> {
        Ok(self.value("SELECT restored_after FROM profile", [])?.flatten())
    }

    pub fn replaced_check_ins(&self, contact: &str) -> rusqlite::Result<Vec<Message>> {
        let clause = "contact = ? AND item IS NOT NULL AND state = 'replaced' ORDER BY id DESC LIMIT 256";
        self.messages_where(clause, [contact])
    }
}
