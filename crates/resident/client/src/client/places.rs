//! Keeping a message in its place when it is sealed anew.
//!
//! Its earlier numbers may stand in gaps, where it would otherwise be called missing while it is shown further down.
//! So a replacement names them, fills the first such gap, and closes any other.
//! A message that its sender has forgotten has no gap, so it goes above the *seam* at which their new messages begin.

use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use super::Client;
use super::receive::Incoming;
use crate::clock::TOLERANCE;
use crate::state::{Conversation, Sealed, Table};
use crate::wire::{self, Place, Written};
use crate::{Error, Event, Storage};

/// Of one contact's messages that have come, and that no gap has yet been opened for.
const MOST_AHEAD: usize = 1024;

const MOST_SEAMS: usize = 512;
/// Dates and ages are in whole seconds.
const AGE_GRAIN: Duration = Duration::from_secs(2);

/// A message that has room above it.
#[derive(Serialize, Deserialize)]
pub struct Seam {
    series: u64,
    number: u32,
    pos: u64,
    written: Moment,
    /// By the gateway's clock, if ours is in doubt. That one's error cancels out, but only between two dates of one form.
    dated: Option<Moment>,
}

/// In the app's steady time, and by a wall clock. The first may have missed some time, and the second may have been set.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Moment([Instant; 2]);

impl Moment {
    /// When a message was written, with its date read against `unix`. The nodes never count more time than has passed.
    fn of(incoming: &Incoming<'_>, written: Written, unix: Option<Instant>, wall: Instant) -> Self {
        let age = written.age(unix, incoming.delivery.age).max(incoming.delivery.age);
        Self([incoming.now, wall].map(|at| Instant::ZERO + (at - Instant::ZERO).saturating_sub(age)))
    }

    /// The wall clock has kept in step with the steady time between the two.
    fn is_by_the_clock_of(self, other: Self) -> bool {
        let lead_us =
            |Self([steady, wall]): Self| i128::from(wall.as_micros()) - i128::from(steady.as_micros());
        lead_us(self).abs_diff(lead_us(other)) <= TOLERANCE.as_micros()
    }

    fn is_no_later_than(self, other: Self) -> bool {
        self.0.into_iter().zip(other.0).all(|(ours, theirs)| ours <= theirs + AGE_GRAIN)
    }
}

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

    /// The seam of a message that has taken the positions from `pos` on.
    pub(super) fn seam_at(
        &self,
        incoming: &Incoming<'_>,
        written: Written,
        (series, number): (u64, u32),
        pos: u64,
    ) -> Seam {
        let (unix, gateways) = (self.true_time_at_least(incoming.now), self.gateways_wall(incoming.now));
        let is_exact = matches!(written, Written::Second(_)) && written.most_age(gateways).is_some();
        let dated =
            (unix.is_none() && is_exact).then(|| Moment::of(incoming, written, Some(gateways), gateways));
        Seam {
            series,
            number,
            pos,
            written: Moment::of(incoming, written, unix, self.wall(incoming.now)),
            dated,
        }
    }

    /// Leaves room above the first new message of a series, or one whose number was used before. Call before telling of it.
    pub(super) fn note_seam(
        &mut self,
        conversation: &Conversation,
        seam: Seam,
        is_reused: bool,
    ) -> Result<(), Error> {
        let (row, inbox) = (conversation.handle.into(), &conversation.inbox);
        if !is_reused && (seam.series == 0 || seam.series != inbox.series[inbox.latest_in_use()].id) {
            return Ok(());
        }
        let mut seams: Vec<Seam> = self.records.get_or_default(Table::Seams, row)?;
        if is_reused || seams.iter().all(|other| other.series < seam.series) {
            seams.push(seam);
            self.records.put(Table::Seams, row, &&seams[seams.len().saturating_sub(MOST_SEAMS)..]);
            self.events.push(Event::Seam { from: conversation.contact.card.key });
        }
        Ok(())
    }

    /// The position of the first seam that a late message belongs above. A lower series or number may be in use again
    /// later, so its time of writing must bear that out.
    pub(super) fn seam_below(&self, conversation: &Conversation, late: &Seam) -> Result<Option<u64>, Error> {
        let seams: Vec<Seam> = self.records.get_or_default(Table::Seams, conversation.handle.into())?;
        let is_dated_before = |(ours, theirs): (Moment, Moment)| {
            ours.is_by_the_clock_of(theirs) && ours.is_no_later_than(theirs)
        };
        let follows = |seam: &Seam| {
            (seam.series, seam.number) > (late.series, late.number)
                && (late.written.is_no_later_than(seam.written)
                    || late.dated.zip(seam.dated).is_some_and(is_dated_before))
        };
        Ok(seams.into_iter().find(follows).map(|seam| seam.pos))
    }

    /// A gap has opened in a superseded series. Returns the positions in it whose messages have come already.
    pub(super) fn fill_places_ahead(&mut self, conversation: &mut Conversation) -> Result<Vec<u64>, Error> {
        let row = conversation.handle.into();
        let ahead: Vec<Place> = self.records.get_or_default(Table::PlacesAhead, row)?;
        self.records.remove(Table::PlacesAhead, row);
        self.fill_places(conversation, &ahead)
    }
}
