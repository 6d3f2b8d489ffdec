//! Which desks know a caller's name, and how the others learn it.
//!
//! An app enrols only with the desks nearest its home. A call carries the name unless it sets out for one of those by radio.
//! If it then goes on to another, that gets it as a remark from a desk that knows it, or else from the caller when she is asked.

use std::collections::BTreeSet;

use harbor_bundle::Mailbox;
use harbor_bundle::app::Outlook;
use harbor_calls::Call;
use harbor_region::{Desk, NodeId};

use super::Client;
use super::desk::Opened;
use super::table::Kept;
use crate::state::{HOLDERS_ROW, Table};
use crate::wire::{Remark, ToCaller};
use crate::{CallEvent, Error, Storage};

/// Each with all of its dispatchers.
const NEAR_DESKS: usize = 3;
/// With no more desks than this, all are near. Leaving so few out saves less than names on the air would cost in a storm.
const FEW_DESKS: usize = 2 * NEAR_DESKS;

impl<S: Storage> Client<S> {
    /// The dispatchers whom this app enrols with, in the plan's order.
    pub fn near_desks(&self) -> impl Iterator<Item = &Desk> {
        let (mut homes, here) = (Vec::from_iter(self.homes_of_desks()), self.node(self.card().home));
        let km =
            |home| here.zip(self.node(home)).map_or(0.0, |(a, b)| (a.x_km - b.x_km).hypot(a.y_km - b.y_km));
        homes.sort_by_cached_key(|&home| km(home).to_bits());
        homes.truncate(if homes.len() > FEW_DESKS { NEAR_DESKS } else { FEW_DESKS });
        self.desks().iter().filter(move |desk| homes.contains(&desk.home))
    }

    /// Those for whom a call may leave the name out. It may go on to a far desk, so that is only to spare the air.
    pub(super) fn desks_needing_no_name(&self, outlook: Outlook) -> Vec<Mailbox> {
        let may_omit = matches!(outlook, Outlook::Slow { .. }) || self.homes_of_desks().len() <= FEW_DESKS;
        self.near_desks().filter(|_| may_omit).map(Mailbox::of).collect()
    }

    fn homes_of_desks(&self) -> BTreeSet<NodeId> {
        self.desks().iter().map(|desk| desk.home).collect()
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

    /// As [`Self::identify_caller`], with the name that the call has. A name that it lacks is added to it.
    pub(super) fn identify_caller_in(
        &mut self,
        kept: &mut Kept,
        opened: &Opened,
    ) -> Result<(Option<String>, ToCaller), Error> {
        let (ticket, (name, answer)) = (opened.ticket.number(), self.identify_caller(opened)?);
        let Some(name) = name else {
            let remarked = kept.call.replies.iter().find_map(|sealed| match self.open_remark(sealed)? {
                Remark::Named { ticket: theirs, name } if theirs == ticket => Some(name),
                _ => None,
            });
            return Ok(remarked.map_or((None, answer), |name| (Some(name), ToCaller::Shown)));
        };
        if opened.text.name.is_none() && !name.is_empty() && self.homes_of_desks().len() > FEW_DESKS {
            self.add_remark(kept, &Remark::Named { ticket, name: name.clone() });
        }
        Ok((Some(name), answer))
    }

    /// For a name that may come after its caller's words were shown without one.
    pub(super) fn take_name(&mut self, call: &Call, ticket: u64, name: String) -> Result<(), Error> {
        let mut words = call.words.iter().filter_map(|(&id, word)| self.open_word(id, word));
        let unnamed = words.find(|it| it.ticket.number() == ticket && it.text.name.is_none());
        if let Some(opened) = unnamed
            && self.identify_caller(&opened)?.0.is_none()
        {
            self.tell(CallEvent::Named { caller: ticket, name });
        }
        Ok(())
    }
}
