//! Keeping a message in its place when it is sealed anew.
//!
//! Its earlier numbers may stand in gaps, where it would otherwise be called missing while it is shown further down.
//! So a replacement names them, fills the first such gap, and closes any other.
//! A message that its sender has forgotten has no gap, so it goes above the *seam* at which their new messages begin.

use std::ops::Range;

use super::Client;
use crate::state::{Conversation, Sealed, Table};
use crate::wire::{self, Place};
use crate::{Error, Event, Storage};

/// Of one contact's messages that have come, and that no gap has yet been opened for.
const MOST_AHEAD: usize = 1024;

impl<S: Storage> Client<S> {
    /// For a message that leaves this series.
    pub(super) fn leave_place(&mut self, serial: u64, series: u64, sealed: &Sealed) -> Result<(), Error> {
        let mut places = self.places_left(serial, sealed)?;
        if places.len() == Place::MOST {
            places.remove(1);
        }
        places.push(Place { series, number: sealed.number, print: sealed.digests[0] ^ sealed.digests[1] });
        self.records.put(Table::PlacesLeft, serial, &places);
        Ok(())
    }

    /// As a replacement lists them. Where a full-sized body leaves too little room, the first and the latest stay.
    pub(super) fn encode_places(&self, serial: u64, room_bytes: usize) -> Result<Vec<u8>, Error> {
        let mut places: Vec<Place> = self.records.get(Table::PlacesLeft, serial)?;
        while places.len() > 2 && wire::encode(&places).len() > room_bytes {
            places.remove(1);
        }
        Ok(wire::encode(&places))
    }

    fn places_left(&self, serial: u64, sealed: &Sealed) -> Result<Vec<Place>, Error> {
        if sealed.is_replacement() {
            self.records.get_or_default(Table::PlacesLeft, serial)
        } else {
            Ok(Vec::new())
        }
    }

    /// Notes that the message of these places has come, and returns the positions of the gaps that it stood in.
    pub(super) fn fill_places(
        &mut self,
        conversation: &mut Conversation,
        places: &[Place],
    ) -> Result<Vec<u64>, Error> {
        let (row, inbox) = (conversation.handle.into(), &mut conversation.inbox);
        let filled = places.iter().filter_map(|place| inbox.fill(place)).collect();
        if places.iter().any(|place| inbox.is_ahead(place)) {
            let mut ahead: Vec<Place> = self.records.get_or_default(Table::PlacesAhead, row)?;
            ahead.retain(|place| !places.contains(place));
            ahead.extend(places.iter().filter(|place| inbox.is_ahead(place)));
            self.records.put(Table::PlacesAhead, row, &&ahead[ahead.len().saturating_sub(MOST_AHEAD)..]);
        }
        Ok(filled)
    }

    /// A message of this series, which replaces none, has taken the positions from `first` on. Call before telling of them.
    pub(super) fn note_seam(
        &mut self,
        conversation: &Conversation,
        series: u64,
        first: u64,
    ) -> Result<(), Error> {
        let (row, inbox) = (conversation.handle.into(), &conversation.inbox);
        if series == 0 || series != inbox.series[inbox.latest_in_use()].id {
            return Ok(());
        }
        let mut seams: Vec<(u64, u64)> = self.records.get_or_default(Table::Seams, row)?;
        if seams.last().is_none_or(|&(last, _)| last < series) {
            seams.retain(|&(of, _)| of >= inbox.series[0].id);
            seams.push((series, first));
            self.records.put(Table::Seams, row, &seams);
            self.events.push(Event::Seam { from: conversation.contact.card.key });
        }
        Ok(())
    }

    /// For positions at the end that a superseded series has taken.
    pub(super) fn lift_over_seam(
        &mut self,
        conversation: &Conversation,
        series: u64,
        positions: Range<u64>,
    ) -> Result<(), Error> {
        let seams: Vec<(u64, u64)> = self.records.get_or_default(Table::Seams, conversation.handle.into())?;
        let seam = seams.into_iter().find(|&(later, _)| later > series).filter(|_| !positions.is_empty());
        let from = conversation.contact.card.key;
        self.events.staged.extend(seam.map(|(_, before)| Event::Earlier { from, positions, before }));
        Ok(())
    }

    /// A gap has opened in a superseded series. Returns the positions in it whose messages have come already.
    pub(super) fn fill_places_ahead(&mut self, conversation: &mut Conversation) -> Result<Vec<u64>, Error> {
        let row = conversation.handle.into();
        let ahead: Vec<Place> = self.records.get_or_default(Table::PlacesAhead, row)?;
        self.records.remove(Table::PlacesAhead, row);
        self.fill_places(conversation, &ahead)
    }
}
