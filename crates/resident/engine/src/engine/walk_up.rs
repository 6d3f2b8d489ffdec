//! Whoever serves a walk-up page can read it. So no private text goes to or from an identity that was made
//! there until its sender has agreed, and such an identity can move to a safer app.

use std::time::Duration;

use harbor_bundle::Instant;

use super::Engine;
use crate::api::{Consent, Party, Problem};
use crate::party;
use crate::store::{Known, Store};

/// The memo with the Unix time in seconds of the latest move. Its number is the format's version.
const MOVED_AT: &str = "moved.1";

impl Engine {
    pub(super) fn consent(&self, known: &Known) -> Result<Consent, Problem> {
        let has_walk_up = self.is_walk_up || known.is_walk_up || self.has_walk_up_member(&known.card.key)?;
        Ok(if !has_walk_up || self.is_about_emergency(known)? {
            Consent::Needless
        } else if !self.viewer()?.1.allows_walk_up_chat() {
            Consent::Forbidden
        } else if known.we_agreed {
            Consent::Given
        } else {
            Consent::AwaitsUs
        })
    }

    /// A call, or a conversation with a desk that has an emergency in it. Any other with a desk is private.
    fn is_about_emergency(&self, known: &Known) -> Result<bool, Problem> {
        let key = &known.card.key;
        let has_desk = self.is_desk() || self.viewer()?.1.desk(key).is_some();
        Ok(matches!(party::of(key), Party::Dispatch | Party::Caller)
            || has_desk && self.store.has_emergency(key)?)
    }

    pub(super) fn ensure_consent(&self, known: &Known) -> Result<(), Problem> {
        match self.consent(known)? {
            Consent::Needless | Consent::Given => Ok(()),
            Consent::Forbidden => Err(Problem::invalid(
                "this network allows only emergency texts to and from a gateway’s own page",
            )),
            Consent::AwaitsUs => Err(Problem::invalid(
                "one of you uses a gateway’s own page, so you must first agree to write",
            )),
        }
    }

    /// Each risks only her own words, so the other is not asked, and nothing is sent.
    pub(super) fn agree(&mut self, contact: &str) -> Result<(), Problem> {
        let known = self.known(contact)?;
        if self.consent(&known)? != Consent::AwaitsUs {
            return self.ensure_consent(&known);
        }
        self.keep_contact(&known)?;
        Ok(self.store.set_agreed(&known.card.key)?)
    }

    /// The app steps back in the same step, so that all it has ever confirmed is in the backup, and the rest waits with
    /// the nodes for the new one.
    pub(super) fn move_out(&mut self, passphrase: &str) -> Result<Vec<u8>, Problem> {
        // A device with no room for the date must still be able to move.
        _ = self.store.set_own_memo(MOVED_AT, &(self.reading.wall - Instant::ZERO).as_secs().to_string());
        let backup = self.store.last_backup(passphrase)?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.step_back();
        client.drive(now)?;
        self.store.set_moved_out(true)?;
        self.is_moved_out = true;
        Ok(backup)
    }

    /// One that has no date, as none had up to 0.5.0, may be of any age.
    pub(super) fn age_of_move(&self, backup: &Store) -> Duration {
        let unix_s = backup.memos_from(MOVED_AT).ok().and_then(|memos| memos.first()?.1.parse().ok());
        let wall = self.reading.wall - Instant::ZERO;
        unix_s.map_or(Duration::MAX, |unix_s| wall.saturating_sub(Duration::from_secs(unix_s)))
    }

    /// Call before the resident changes what a backup holds. This copy may then be erased only after another.
    pub(super) fn outdate_backup(&mut self) -> Result<(), Problem> {
        if self.is_moved_out {
            self.store.set_moved_out(false)?;
            self.is_moved_out = false;
        }
        Ok(())
    }
}
