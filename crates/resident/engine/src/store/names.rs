//! The names that people give themselves and each other, and who lacks the resident's own.

use harbor_bundle::ResidentKey;
use harbor_client::Event;
use harbor_region::Plan;

use super::Store;
use crate::words::likeness_to;
use crate::{item, party};

/// Anyone can run a gateway with a plan of their own.
const MOST_FOREIGN_DESKS: usize = 1024;

impl Store {
    pub(super) fn is_desk(&self, key: &ResidentKey) -> bool {
        self.plan.borrow().iter().flat_map(|plan| &plan.region.desks).any(|desk| desk.key == key.0)
    }

    /// Her calls may go to the desks of a network that she meets, so their names are kept from others too.
    pub fn note_foreign_desks(&self, plan: &Plan) {
        let mut names = self.foreign_desks.borrow_mut();
        for desk in plan.region.desks.iter().take(MOST_FOREIGN_DESKS) {
            if !names.contains(&desk.name) {
                names.insert(0, desk.name.clone());
            }
        }
        names.truncate(MOST_FOREIGN_DESKS);
    }

    /// Nobody may pass for a desk, even with a warning. It is judged as a name is shown, since desks come and go.
    pub(super) fn unless_a_desks(&self, name: Option<String>) -> Option<String> {
        let is_alike = likeness_to(name.as_deref()?);
        let (plan, foreign) = (self.plan.borrow(), self.foreign_desks.borrow());
        let desks = plan.iter().flat_map(|plan| &plan.region.desks).map(|desk| &desk.name).chain(&*foreign);
        let is_taken = desks.map(|name| &**name).chain(["", party::DISPATCH_NAME]).any(is_alike);
        name.filter(|_| !is_taken)
    }

    /// A line has been given its content, with this name of its sender's.
    pub(super) fn take_name(&self, line: i64, name: Option<&str>, is_theirs: bool) -> rusqlite::Result<()> {
        let of_line = "key = (SELECT contact FROM message WHERE id = ?1";
        if is_theirs {
            // To answer someone who wrote first gives nothing away.
            let sql = format!(
                "UPDATE contact SET own_name = 'unasked' WHERE own_name IS NULL AND {of_line} AND group_key IS NULL)"
            );
            self.run(&sql, [line])?;
        } else {
            self.run(
                &format!("UPDATE contact SET own_name = 'lacked' WHERE own_name IS NULL AND {of_line})"),
                [line],
            )?;
        }
        match name.map(item::short_name) {
            Some(name) if is_theirs => {
                self.run(&format!("UPDATE contact SET claimed_name = ?2 WHERE {of_line})"), (line, name))
            }
            Some(_) => self.run("UPDATE message SET has_own_name = 1 WHERE id = ?", [line]),
            None => Ok(()),
        }
    }

    /// They have the resident's name once a message with it is confirmed, and may lose it in a restore.
    pub(super) fn follow_own_name(&self, event: &Event) -> rusqlite::Result<()> {
        match event {
            Event::Delivered { id } => {
                let sql = "UPDATE contact SET own_name = 'told'
                    WHERE key = (SELECT contact FROM message WHERE label = ? AND has_own_name)";
                self.run(sql, [id.0.cast_signed()])
            }
            Event::Restored { contact } => {
                let sql = "UPDATE contact SET own_name = 'lacked'
                    WHERE key = ? AND (own_name = 'told' OR trust IN ('accepted', 'verified'))";
                self.run(sql, [hex::encode(contact.0)])
            }
            _ => Ok(()),
        }
    }

    pub fn lacks_own_name(&self, key: &ResidentKey) -> rusqlite::Result<bool> {
        let sql = "SELECT coalesce(own_name = 'lacked', 1) FROM contact WHERE key = ?";
        Ok(self.value(sql, [hex::encode(key.0)])?.unwrap_or(true))
    }
}
