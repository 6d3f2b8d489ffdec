//! The items that messages carry, and who the relatives are.

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CheckIn, Doubt, Part, Repeat, Restatement};

use super::tidings::Tiding;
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
        let repeat = body.find::<Repeat>();
        // Only an office's word counts for these, and `record_post` has that.
        let is_an_offices =
            |it: &Item| is_theirs && matches!(it, Item::PostFate { .. } | Item::PostAnswer { .. });
        let item = parts.iter().find_map(item::of_part).filter(|it| !is_an_offices(it));
        let Some(mut item) = item.or(repeat.filter(|it| it.is_emergency).and(Some(Item::EarlierEmergency)))
        else {
            return Ok(false);
        };
        let sql = "SELECT unhex(contact) FROM message WHERE id = ? AND group_key IS NULL";
        if let Some(key) = self.value(sql, [id])?.map(ResidentKey) {
            if let (Some(repeat), Item::CheckIn { repeats, .. }) = (repeat, &mut item) {
                let Tidings { theirs, written, .. } = self.tidings(&key)?;
                let needs = if is_theirs { theirs.needs } else { written.needs };
                *repeats = needs.standing.iter().find(|it| it.mark == repeat.mark).map(|it| it.line);
            }
            self.take_restating(&key, id, body, is_theirs)?;
        }
        self.run("UPDATE message SET item = ?2 WHERE id = ?1", (id, Spelt(item))).and(Ok(true))
    }

    fn take_restating(
        &self,
        key: &ResidentKey,
        id: i64,
        body: &Body,
        is_theirs: bool,
    ) -> rusqlite::Result<()> {
        let (repeat, restatement) = (body.find::<Repeat>(), body.find::<Restatement>());
        if is_theirs {
            body.find::<Doubt>().into_iter().try_for_each(|it| self.hear_doubt(key, it))?;
            restatement.iter().try_for_each(|it| self.hear_restatement(key, it))?;
            let sql = "UPDATE message SET written_at_ms = written_at_ms - 1000 * ? WHERE id = ?";
            repeat.iter().try_for_each(|it| self.run(sql, (it.age_s, id)))?;
        }
        if repeat.is_none() && restatement.is_none() {
            return Ok(());
        }
        let tiding = Tiding { repeat, ends: restatement.map(|it| it.ended), ..Tiding::default() };
        self.run("UPDATE message SET tiding = ? WHERE id = ?", (Spelt(tiding), id))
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

    pub fn family(&self) -> rusqlite::Result<Vec<ResidentKey>> {
        self.rows("SELECT unhex(key) FROM contact WHERE is_family", [], |row| row.get(0).map(ResidentKey))
    }

    pub(super) fn is_relative(&self, key: &ResidentKey) -> rusqlite::Result<bool> {
        Ok(!self.contacts_where(&format!("key = ? AND {IS_RELATIVE}"), [hex::encode(key.0)])?.is_empty())
    }

    pub fn replaced_check_ins(&self, contact: &str) -> rusqlite::Result<Vec<Message>> {
        let clause = "contact = ? AND item IS NOT NULL AND state = 'replaced' ORDER BY id DESC LIMIT 256";
        self.messages_where(clause, [contact])
    }
}
