//! Moves a conversation from a stand-in's key to the true one.

use harbor_bundle::ResidentKey;

use super::{Revisions, Store};

impl Store {
    /// No line gets a new revision, or a script that pages someone for each emergency would page twice.
    pub(super) fn identify(
        &self,
        stand_in: &ResidentKey,
        key: &ResidentKey,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let [old, new] = [stand_in, key].map(|key| hex::encode(key.0));
        self.run("UPDATE contact SET key = ?1, former_key = ?2 WHERE key = ?2", (&new, &old))?;
        self.run("UPDATE OR IGNORE member SET key = ? WHERE key = ?", (&new, &old))?;
        self.run("DELETE FROM member WHERE key = ?", [&old])?;
        // An open page looks at its conversation again.
        revisions.take();
        self.run("UPDATE message SET contact = ? WHERE contact = ?", (&new, &old))
    }
}

#[cfg(test)]
mod tests {
    use harbor_client::{Card, Contact, Event, Storage, StorageError, Trust, Writes};
    use harbor_region::NodeId;

    use super::*;

    #[test]
    fn a_page_or_a_script_that_has_the_stand_ins_key_still_finds_the_conversation() -> Result<(), StorageError>
    {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let [stand_in, key] = [1, 2].map(|byte| ResidentKey([byte; 32]));
        let card = Card { key: stand_in, home: NodeId(0) };
        let contact = Contact { card, name: String::new(), trust: Trust::Stranger, is_walk_up: false };
        let body = harbor_client::Body::pack(harbor_bundle::Class::Emergency, b"The roof is off");
        let shown = Event::Shown { from: stand_in, pos: 1, body, age: std::time::Duration::ZERO };
        store.commit(Writes::new(), &[Event::Contact(contact), shown])?;
        let seen = store.revision()?;
        store.commit(Writes::new(), &[Event::Identified { stand_in, key }])?;
        assert!(store.revision()? > seen && store.changes(None, seen)?.is_empty(), "it is told only once");
        assert_eq!(store.messages(&key, None, 10)?.len(), 1);
        assert_eq!(store.contact(&stand_in)?.map(|known| known.card.key), Some(key));
        Ok(())
    }
}
