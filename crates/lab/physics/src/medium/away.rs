//! Modems that leave home: retuning, and the frames that reach them on a side frequency.
//!
//! There a receiver follows the first frame that it notices, from any channel, and the [`crate::Spectrum`] says whether
//! it can be read.

use harbor_bundle::Instant;
use harbor_modem::Dial;
use rand::{Rng, RngExt};

use super::{Flight, Medium, Signal, Stage};
use crate::spectrum::{Aerial, Arrival, Loss};

/// The chance that a scan misses a frame that is there. It is assumed.
const SCAN_MISSES: f64 = 0.05;

impl Medium {
    pub fn dial(&self, member: usize) -> Dial {
        self.antennas[member].dial
    }

    /// It hears the frames that start from then on.
    pub fn tuned_at(&self, member: usize) -> Instant {
        self.antennas[member].tuned_at
    }

    /// The modem, which must not be sending, stops sensing what it did, and no signal says so.
    pub fn tune(&mut self, member: usize, dial: Dial, ready_at: Instant) {
        for place in 0..self.antennas[member].neighbours.len() {
            let other = self.antennas[member].neighbours[place];
            let missed_by = self.antennas[other].flight.as_mut().and_then(|flight| flight.missed_by.as_mut());
            missed_by.into_iter().for_each(|missed_by| missed_by.push(member));
        }
        let (aerial, antenna) = (self.aerial(member), &mut self.antennas[member]);
        self.spectrum.iter().for_each(|spectrum| spectrum.waves().tune(aerial, antenna.dial, dial));
        (antenna.dial, antenna.tuned_at, antenna.sensed, antenna.follows) = (dial, ready_at, 0, None);
    }

    /// The modem is deaf between those times. Gives whether it finds a frame that is strong enough to read, and is on the air
    /// throughout the symbols that it looks at.
    pub fn scan(&mut self, member: usize, [start, end]: [Instant; 2], rng: &mut impl Rng) -> bool {
        let (aerial, dial) = (self.aerial(member), self.dial(member));
        self.tune(member, dial, end);
        let looks_until = start + self.profile.sense(dial) / 2;
        let shows = |flight: &Flight| {
            let path = self.spectrum.as_ref().zip(flight.emission);
            flight.transmission.dial.meets(dial)
                && flight.transmission.end >= looks_until
                && path.is_none_or(|(spectrum, emission)| spectrum.waves().is_readable(&emission, aerial))
        };
        let neighbours = self.antennas[member].neighbours.iter();
        neighbours.filter_map(|&other| self.antennas[other].flight.as_ref()).any(shows)
            && !self.is_blocked(member, start, looks_until)
            && rng.random::<f64>() >= SCAN_MISSES
    }

    pub(super) fn aerial(&self, member: usize) -> Aerial {
        Aerial { channel: self.id, member }
    }

    /// Of those that have yet to be taken.
    pub(super) fn first_arrival(&self) -> Option<Instant> {
        let spectrum = self.spectrum.as_ref().filter(|_| self.profile.spec.sides > 0)?;
        spectrum.waves().arrivals(self.id).iter().map(|arrival| arrival.noticed_at).min()
    }

    pub(super) fn take_arrivals(&mut self) {
        let Some(spectrum) = self.spectrum.as_ref().filter(|_| self.profile.spec.sides > 0) else { return };
        for arrival in spectrum.waves().arrivals(self.id).drain(..) {
            let (serial, member) = (arrival.emission.serial, arrival.member);
            self.agenda.insert((arrival.noticed_at, Stage::Notice, serial, member));
            self.arrivals.insert((serial, member), arrival);
        }
    }

    pub(super) fn notice(&mut self, serial: u64, member: usize) {
        let Some(arrival) = self.arrivals.remove(&(serial, member)) else { return };
        let Arrival { noticed_at, emission, .. } = arrival;
        let (is_blocked, antenna) =
            (self.is_blocked(member, emission.start, noticed_at), &mut self.antennas[member]);
        let was_ready = antenna.listens_since(emission.start) && antenna.sent_until <= emission.start;
        if antenna.follows.is_some() {
            self.note_collision(emission.from);
        } else if was_ready && antenna.flight.is_none() && !is_blocked {
            self.agenda.insert((emission.end, Stage::Arrive, serial, member));
            (antenna.follows, antenna.sensed) = (Some(arrival), 1);
            self.signals.push_back(Signal::Sensed { member });
        }
    }

    pub(super) fn arrive(&mut self, serial: u64, member: usize, rng: &mut impl Rng) {
        let (aerial, antenna) = (self.aerial(member), &mut self.antennas[member]);
        let arrival = antenna.follows.take_if(|arrival| arrival.emission.serial == serial);
        let Some((Arrival { emission, frame, .. }, spectrum)) = arrival.zip(self.spectrum.as_ref()) else {
            return;
        };
        (antenna.sensed, antenna.lost_last) = (0, self.fading.loses(antenna.lost_last, rng));
        let outcome = spectrum.waves().receive(&emission, aerial, antenna.dial);
        match outcome.ok().filter(|_| !antenna.lost_last) {
            Some(reception) => {
                self.signals.push_back(Signal::Heard { member, frame, reception: Some(reception) })
            }
            None => self.signals.extend(self.tells_garbled.then_some(Signal::Garbled { member })),
        }
        self.signals.push_back(Signal::Faded { member });
        if outcome == Err(Loss::Collided) {
            self.note_collision(emission.from);
        }
    }

    /// Another channel's frame wasn't meant for this one's members.
    fn note_collision(&mut self, from: Aerial) {
        if from.channel == self.id {
            self.antennas[from.member]
                .flight
                .iter_mut()
                .for_each(|flight| flight.transmission.collided = true);
        }
    }

    pub(super) fn is_blocked(&self, member: usize, start: Instant, end: Instant) -> bool {
        self.spectrum.as_ref().is_some_and(|it| it.waves().is_blocked(self.aerial(member), start, end))
    }
}
