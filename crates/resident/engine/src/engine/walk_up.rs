//! Whoever serves a walk-up page can read it. So no private text goes to or from an identity that was made
//! there until both people have agreed, and such an identity can move to a safer app.

use harbor_bundle::Class;
use harbor_client::{Body, Card, Draft};

use super::Engine;
use crate::agreement::Agreement;
use crate::api::{Consent, Label, Party, Problem};
use crate::party;
use crate::store::Known;

impl Engine {
    pub(super) fn consent(&self, known: &Known) -> Result<Consent, Problem> {
        let allows_chat = self.viewer()?.1.allows_walk_up_chat();
        // Whoever has cleared the emergency from their history must be able to get an answer to their offer.
        let is_offered = allows_chat && known.they_agreed && !known.we_agreed;
        Ok(match (known.we_agreed, known.they_agreed) {
            _ if !(self.is_walk_up || known.is_walk_up) => Consent::Needless,
            _ if !is_offered && self.is_about_emergency(known)? => Consent::Needless,
            _ if !allows_chat => Consent::Forbidden,
            (false, _) => Consent::AwaitsUs,
            (true, false) => Consent::AwaitsThem,
            (true, true) => Consent::Given,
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
        Err(Problem::invalid(match self.consent(known)? {
            Consent::Needless | Consent::Given => return Ok(()),
            _ if self.is_about_emergency(known)? => return Ok(()),
            Consent::Forbidden => FORBIDDEN,
            Consent::AwaitsUs => "one of you uses a gateway’s own page, so both must first agree to write",
            Consent::AwaitsThem => "they have not yet agreed to write",
        }))
    }

    /// It is sent again only if the last one has failed.
    pub(super) fn agree(&mut self, contact: &str) -> Result<(), Problem> {
        let known = self.known(contact)?;
        match self.consent(&known)? {
            Consent::Needless | Consent::Given => Ok(()),
            Consent::Forbidden => Err(Problem::invalid(FORBIDDEN)),
            _ if self.store.is_agreement_under_way(&known.card.key)? => Ok(()),
            _ if known.they_agreed => self.send_agreement(known.card, known.is_walk_up, Agreement::Answer),
            _ => self.send_agreement(known.card, known.is_walk_up, Agreement::Offer),
        }
    }

    /// Sending would take the identity back from another device, which only the resident may do.
    pub(super) fn answer_offers(&mut self) -> Result<(), Problem> {
        if self.network.gateway().is_some() {
            for known in self.store.contacts_owed_agreement()? {
                if self.store.is_agreement_under_way(&known.card.key)? {
                    // The two have crossed, and ours is their answer.
                    self.store.settle_agreement(&known.card.key)?;
                } else {
                    self.send_agreement(known.card, known.is_walk_up, Agreement::Answer)?;
                }
            }
        }
        Ok(())
    }

    fn send_agreement(&mut self, to: Card, is_walk_up: bool, agreement: Agreement) -> Result<(), Problem> {
        self.take_back_identity()?;
        let lifetime = self.viewer()?.1.plan.region.lifetime();
        let (now, (client, _)) = (self.now, self.resident()?);
        let (id, body) = (Label::random().into(), Body::without_model(Class::Normal, agreement.bytes()));
        client.send(now, Draft { id, to, body, lifetime })?;
        if is_walk_up {
            client.mark_walk_up(&to.key)?;
        }
        Ok(client.drive(now)?)
    }

    /// The app steps back in the same step, so that all it has ever confirmed is in the backup, and the rest waits with
    /// the nodes for the new one.
    pub(super) fn move_out(&mut self, passphrase: &str) -> Result<Vec<u8>, Problem> {
        let backup = self.store.last_backup(passphrase)?;
        let (now, (client, _)) = (self.now, self.resident()?);
        client.step_back();
        client.drive(now)?;
        self.store.set_moved_out(true)?;
        self.is_moved_out = true;
        Ok(backup)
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

const FORBIDDEN: &str = "this network allows only emergency texts to and from a gateway’s own page";
