//! The four trials: frames one at a time, races from an idle channel, races in adjacent slots, and turns away from home.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_driver::Notice;
use harbor_modem::{Access, Contention, Dial, Fault, Ledger, ModemCommand, ModemEvent, Spec};
use harbor_region::Channel;

use crate::report::SHORT_BYTES;
use crate::{Away, Direction, Pair, Report, Slots};

/// A board may restart when its port is opened.
const ATTACH_PATIENCE: Duration = Duration::from_secs(40);
/// How much later than the profile says a frame may be reported.
const SLACK: Duration = Duration::from_millis(500);
/// A real TNC may defer to other stations for this long.
const SEND_PATIENCE: Duration = Duration::from_secs(60);
/// Lets each modem get back to listening.
const PAUSE: Duration = Duration::from_millis(30);
/// The blind time is sought below so many slots, by halving the span so many times.
const WIDEST_SLOTS: u32 = 8;
const HALVINGS: u32 = 8;
const RACES_A_HALVING: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum SurveyError {
    #[error("modem {}: {cause}", ["A", "B"][*.side])]
    Modem { side: usize, cause: Fault },
    #[error("the test needs {needed_s} s of airtime from each modem, and the band allows it {allowed_s} s")]
    Duty { needed_s: u64, allowed_s: u64 },
}

/// What became of one frame.
struct Flight {
    side: usize,
    frame: Bytes,
    left: Option<Instant>,
    heard: Option<Instant>,
}

struct Trials<'a, P> {
    pair: &'a mut P,
    spec: Spec,
    flights: Vec<Flight>,
    serial: u32,
    directions: [Direction; 2],
}

/// Each modem sends `frames` frames alone, half of them full, and then races the other.
pub fn survey(pair: &mut impl Pair, channel: &Channel, frames: usize) -> Result<Report, SurveyError> {
    let spec = Spec::of(channel);
    let dials = (0..=spec.rungs).filter(|_| spec.retunes()).map(|rung| Dial {
        side: spec.sides.min(1),
        rung,
        softer_db: 0,
    });
    let short_frames = frames + HALVINGS as usize * RACES_A_HALVING + dials.clone().count() * frames / 2;
    let needed =
        spec.airtime(spec.most_bytes) * frames as u32 + spec.airtime(SHORT_BYTES) * short_frames as u32;
    // The host keeps part of the allowance back.
    if let Some(allowed) =
        Ledger::new(channel).allowance().map(|all| all * 4 / 5).filter(|&allowed| allowed < needed)
    {
        return Err(SurveyError::Duty { needed_s: needed.as_secs() + 1, allowed_s: allowed.as_secs() });
    }
    let mut trials = Trials { pair, spec, flights: Vec::new(), serial: 0, directions: Default::default() };
    trials.attach()?;
    for round in 0..2 * frames {
        trials.send_alone(round % 2, round / 2 % 2 == 1)?;
    }
    let is_linked = trials.directions.iter().all(|direction| direction.heard() > 0);
    let slots = if is_linked && spec.contention() != Contention::Own {
        let blind = trials.find_blind_time()?;
        let outcomes = (0..frames / 2).map(|round| trials.race_in_slots(round));
        let outcomes: Vec<_> = outcomes.filter_map(Result::transpose).collect::<Result<_, _>>()?;
        Some(Slots {
            blind,
            races: outcomes.len(),
            collisions: outcomes.iter().filter(|&&collided| collided).count(),
        })
    } else {
        None
    };
    let directions = trials.directions.clone();
    let mut aways = Vec::new();
    for (dial, tuning) in dials.filter(|_| is_linked).filter_map(|dial| Some((dial, dial.tuning(channel)?))) {
        let turns = (0..frames / 2).filter_map(|round| trials.send_away(round % 2, dial).transpose());
        aways.push(Away { dial, tuning, sent: frames / 2, delays: turns.collect::<Result<_, _>>()? });
    }
    Ok(Report { spec, directions, slots, aways })
}

impl<P: Pair> Trials<'_, P> {
    fn attach(&mut self) -> Result<(), SurveyError> {
        let (until, mut absent) = (self.pair.now() + ATTACH_PATIENCE, vec![0, 1]);
        while let Some(&side) = absent.first() {
            match self.pair.next(until) {
                Some((_, side, Notice::Event(ModemEvent::Attached))) => absent.retain(|&other| other != side),
                Some((_, side, Notice::Failed(cause))) => return Err(SurveyError::Modem { side, cause }),
                Some(_) => {}
                None => return Err(SurveyError::Modem { side, cause: "it never became ready".into() }),
            }
        }
        Ok(())
    }

    fn send(&mut self, side: usize, wait: Duration, bytes: usize) {
        self.serial += 1;
        let frame = Bytes::from_iter(self.serial.to_be_bytes().into_iter().cycle().take(bytes));
        self.pair.command(side, ModemCommand::Access(Access::after(wait)));
        self.pair.command(side, ModemCommand::Transmit(frame.clone()));
        self.flights.push(Flight { side, frame, left: None, heard: None });
    }

    /// Takes news until that time, or until every flight is done.
    fn watch(&mut self, until: Instant, is_done: fn(&Flight) -> bool) -> Result<(), SurveyError> {
        while (self.flights.is_empty() || !self.flights.iter().all(is_done))
            && let Some((at, side, news)) = self.pair.next(until)
        {
            let mut flights = self.flights.iter_mut();
            match news {
                Notice::Event(ModemEvent::Left) => {
                    let oldest = flights.find(|flight| flight.side == side && flight.left.is_none());
                    oldest.into_iter().for_each(|flight| flight.left = Some(at));
                }
                Notice::Event(ModemEvent::Heard(frame, reception)) => {
                    self.directions[1 - side].receptions.extend(reception);
                    flights.filter(|flight| flight.frame == frame).for_each(|flight| flight.heard = Some(at))
                }
                Notice::Failed(cause) => return Err(SurveyError::Modem { side, cause }),
                _ => {}
            }
        }
        Ok(())
    }

    /// Waits until the frames have left, and have been heard or must be lost.
    fn settle(&mut self) -> Result<Vec<Flight>, SurveyError> {
        self.watch(self.pair.now() + SEND_PATIENCE, |flight| flight.left.is_some())?;
        if let Some(stuck) = self.flights.iter().find(|flight| flight.left.is_none()) {
            return Err(SurveyError::Modem {
                side: stuck.side,
                cause: "it never finds the channel clear".into(),
            });
        }
        let doubt = if self.spec.reports_end() {
            Duration::ZERO
        } else {
            2 * self.spec.airtime(self.spec.most_bytes)
        };
        self.watch(self.pair.now() + SLACK + doubt, |flight| flight.heard.is_some())?;
        let flights = std::mem::take(&mut self.flights);
        self.watch(self.pair.now() + PAUSE, |_| false)?;
        Ok(flights)
    }

    fn send_alone(&mut self, side: usize, is_full: bool) -> Result<(), SurveyError> {
        let (bytes, given) = (if is_full { self.spec.most_bytes } else { SHORT_BYTES }, self.pair.now());
        self.send(side, Duration::ZERO, bytes);
        let (heard, direction) = (self.settle()?[0].heard, &mut self.directions[side]);
        let delays = if is_full { &mut direction.full_delays } else { &mut direction.short_delays };
        delays.extend(heard.map(|heard| heard - (given + self.spec.airtime(bytes))));
        direction.sent += 1;
        Ok(())
    }

    /// As in a side turn, the receiver speaks last at home, and the sender moves just after it. Gives the frame's delay, if it was heard.
    fn send_away(&mut self, side: usize, dial: Dial) -> Result<Option<Duration>, SurveyError> {
        self.send(1 - side, Duration::ZERO, SHORT_BYTES);
        self.settle()?;
        let timing = self.spec.timing;
        self.pair.command(1 - side, ModemCommand::Tune(dial));
        self.watch(self.pair.now() + timing.retune.jitter + timing.cable.jitter, |_| false)?;
        let given = self.pair.now();
        self.pair.command(side, ModemCommand::Tune(dial));
        self.send(side, Duration::ZERO, SHORT_BYTES);
        let heard = self.settle()?[0].heard;
        [0, 1].into_iter().for_each(|side| self.pair.command(side, ModemCommand::Tune(Dial::HOME)));
        self.watch(self.pair.now() + PAUSE, |_| false)?;
        Ok(heard.map(|heard| heard - (given + self.spec.at(dial).airtime(SHORT_BYTES))))
    }

    /// Frames of one size that end together overlapped. Where ends are not reported, all that shows
    /// is that neither was heard.
    fn collided(&self, a: &Flight, b: &Flight) -> bool {
        let apart = a.left.zip(b.left).map(|(a, b)| (a - b).max(b - a)).filter(|_| self.spec.reports_end());
        a.heard.or(b.heard).is_none() && apart.is_none_or(|apart| apart < self.spec.airtime(a.frame.len()))
    }

    /// The head start with which one modem is noticed by the other about half of the time.
    fn find_blind_time(&mut self) -> Result<Duration, SurveyError> {
        let (mut low, mut high) = (Duration::ZERO, self.spec.slot * WIDEST_SLOTS);
        for _ in 0..HALVINGS {
            let (head_start, mut collisions) = ((low + high) / 2, 0);
            for leader in (0..RACES_A_HALVING).map(|race| race % 2) {
                self.send(leader, PAUSE, SHORT_BYTES);
                self.send(1 - leader, PAUSE + head_start, SHORT_BYTES);
                let flights = self.settle()?;
                collisions += usize::from(self.collided(&flights[0], &flights[1]));
            }
            *if 2 * collisions > RACES_A_HALVING { &mut low } else { &mut high } = head_start;
        }
        Ok((low + high) / 2)
    }

    /// Both wait behind one frame, a slot apart. Says whether they collided, unless that frame was lost.
    fn race_in_slots(&mut self, round: usize) -> Result<Option<bool>, SurveyError> {
        let (opener, leader) = (round / 2 % 2, round % 2);
        self.send(opener, Duration::ZERO, SHORT_BYTES);
        self.watch(self.pair.now() + self.spec.airtime(SHORT_BYTES) * 3 / 4, |_| false)?;
        self.send(leader, self.spec.slot, self.spec.most_bytes);
        self.send(1 - leader, 2 * self.spec.slot, self.spec.most_bytes);
        let flights = self.settle()?;
        Ok(flights[0].heard.map(|_| self.collided(&flights[1], &flights[2])))
    }
}
