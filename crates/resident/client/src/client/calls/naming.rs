//! Which desks know a caller's name ahead of her call.
//!
//! An app enrols only with the desks nearest its home. A call may go on to any desk, and her phone may be dead by then,
//! so it leaves the name out only where every desk is near.

use std::collections::BTreeSet;

use harbor_bundle::Mailbox;
use harbor_region::{Desk, NodeId};

use super::Client;
use crate::state::{HOLDERS_ROW, Table};
use crate::{Error, Storage};

/// Each with all of its dispatchers.
const NEAR_DESKS: usize = 3;
/// With no more desks than this, all are near. Leaving so few out saves less than names on the air would cost in a storm.
const FEW_DESKS: usize = 2 * NEAR_DESKS;

impl<S: Storage> Client<S> {
    /// The dispatchers whom this app enrols with, in the plan's order.
    pub fn near_desks(&self) -> impl Iterator<Item = &Desk> {
        let homes = self.near_homes();
        self.desks().iter().filter(move |desk| homes.is_none_or(|homes| homes.contains(&desk.home)))
    }

    pub(super) fn enrols_with_every_desk(&self) -> bool {
        self.near_homes().is_none()
    }

    /// `None` if all are near.
    fn near_homes(&self) -> Option<[NodeId; NEAR_DESKS]> {
        let homes = BTreeSet::from_iter(self.desks().iter().map(|desk| desk.home));
        if homes.len() <= FEW_DESKS {
            return None;
        }
        let here = self.node(self.card().home);
        let km =
            |home| here.zip(self.node(home)).map_or(0.0, |(a, b)| (a.x_km - b.x_km).hypot(a.y_km - b.y_km));
        let mut homes = Vec::from_iter(homes.into_iter().map(|home| (km(home).to_bits(), home)));
        homes.select_nth_unstable(NEAR_DESKS);
        homes.first_chunk().map(|nearest| nearest.map(|(_, home)| home))
    }

    /// A new name, or its withdrawal, must also reach whoever holds the old one. A restored app can't tell who does.
    pub(super) fn desks_to_tell(&self) -> Result<Vec<Mailbox>, Error> {
        let mut hints = self.holders_of_name()?;
        hints.extend(self.near_desks().map(|desk| Mailbox::of(desk).hint));
        let all = self.desks().iter().map(Mailbox::of);
        Ok(all.filter(|desk| self.was_restored() || hints.contains(&desk.hint)).collect())
    }

    /// Earlier releases told every dispatcher, and kept no list.
    fn holders_of_name(&self) -> Result<BTreeSet<u16>, Error> {
        let has_told = self.registration()?.told.is_some();
        let all = self.desks().iter().filter(|_| has_told).map(|desk| Mailbox::of(desk).hint);
        Ok(self.records.find(Table::Dispatch, HOLDERS_ROW)?.unwrap_or_else(|| all.collect()))
    }

    pub(super) fn note_holders(&mut self, desks: &[Mailbox]) -> Result<(), Error> {
        let mut hints = self.holders_of_name()?;
        hints.extend(desks.iter().map(|desk| desk.hint));
        self.records.put(Table::Dispatch, HOLDERS_ROW, &hints);
        Ok(())
    }
}
