//! Room for one more thread. Everybody keeps only so many of a key's, and what goes must never be an alert in force.

use harbor_alert::THREADS_EACH;
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;

use crate::client::Client;
use crate::{Error, Storage};

impl<S: Storage> Client<S> {
    /// Call it before signing an alert, which may revise another.
    pub(super) fn make_room_for_thread(
        &mut self,
        now: Instant,
        revised: Option<BulletinId>,
        is_warning: bool,
    ) -> Result<(), Error> {
        let key = self.card().key;
        let is_own = |id| self.alerts.ledger.iter().any(|(it, _)| it.id == id && it.thread.key == key);
        if self.alerts.ledger.next_to_go(key).is_none() || revised.is_some_and(is_own) {
            return Ok(());
        }
        let own = self.alerts(now).filter(|it| it.signed.thread.key == key && it.standing.is_in_force());
        let mut in_force = Vec::from_iter(own.map(|it| it.signed.id));
        if in_force.len() >= THREADS_EACH {
            return Err(if is_warning { Error::TooManyAlerts } else { Error::TooManyThreads });
        }
        while let Some((signed, note)) = self.alerts.ledger.next_to_go(key).cloned()
            && let Some(place) = in_force.iter().position(|&id| id == signed.id)
        {
            in_force.swap_remove(place);
            self.renew_alert(now, &signed, note)?;
        }
        Ok(())
    }
}
