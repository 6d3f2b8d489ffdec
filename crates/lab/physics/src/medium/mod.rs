//! One channel's air: the frames in flight, who senses each, and who hears it.
//!
//! It knows nothing of when modems choose to send. The work for a frame grows with its sender's
//! neighbours, and not with the channel's members.

mod away;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_modem::{Dial, Reception};
use harbor_region::{ChannelId, ModemKind, Region};
use rand::Rng;

use crate::duty::Duty;
use crate::fading::Fading;
use crate::spectrum::{Arrival, Emission, Loss};
use crate::{Profile, Propagation, Spectrum};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmission {
    pub sender: usize,
    pub start: Instant,
    pub end: Instant,
    pub frame: Bytes,
    pub dial: Dial,
    /// At some member in range it overlapped another frame, or that member's own.
    pub collided: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AirTotals {
    pub frames: u64,
    pub bytes: u64,
    pub airtime: Duration,
    pub collided: u64,
    /// Frames that never left: too long, or given to a full buffer.
    pub dropped: u64,
    /// By member.
    pub modems: Vec<ModemTotals>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ModemTotals {
    pub airtime: Duration,
    /// The most that it sent in any duty window.
    pub peak_duty: Duration,
    /// The same on its side frequencies, if they have an allowance of their own.
    pub peak_side_duty: Duration,
    pub is_over_duty: bool,
}

/// What happens on the medium, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signal {
    /// A member senses one more frame.
    Sensed {
        member: usize,
    },
    /// A frame that a member sensed has ended.
    Faded {
        member: usize,
    },
    Heard {
        member: usize,
        frame: Bytes,
        reception: Option<Reception>,
    },
    /// The last frame that a member sensed has ended, and it could not read it.
    Garbled {
        member: usize,
    },
    /// A member's own frame has ended. The other signals of that end follow.
    Sent {
        member: usize,
    },
    /// The last signal of a frame.
    Ended(Transmission),
}

struct Antenna {
    /// The other members in range, in order.
    neighbours: Vec<usize>,
    on_since: Option<Instant>,
    flight: Option<Flight>,
    /// When its last frame ended. It heard nothing of a frame that began before.
    sent_until: Instant,
    dial: Dial,
    tuned_at: Instant,
    /// The frame that it is reading on a side frequency.
    follows: Option<Arrival>,
    /// The frames on the home frequency that reach it now, its own included.
    reaching: u32,
    /// When the last of them ended.
    reached_until: Instant,
    /// The newest frame that began while another reached it. It spoils all that were then in flight.
    jammed_by: u64,
    sensed: u32,
    lost_last: bool,
    is_cut: bool,
    duty: Duty,
    side_duty: Option<Duty>,
}

impl Antenna {
    fn listens_since(&self, start: Instant) -> bool {
        self.on_since.is_some_and(|on| on.max(self.tuned_at) <= start)
    }
}

struct Flight {
    transmission: Transmission,
    serial: u64,
    emission: Option<Emission>,
    /// Once it has been sensed, the members that failed to.
    missed_by: Option<Vec<usize>>,
    /// A cut or its sender's power loss keeps it from everyone.
    is_spoiled: bool,
}

/// Within one instant, frames end before others are sensed. The first and last are at a receiver on a side frequency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Arrive,
    End,
    Sense,
    Notice,
}

/// A modem is named by its node's place in the channel's members.
pub struct Medium {
    id: ChannelId,
    /// Without one, every member in range hears alike.
    pub(crate) spectrum: Option<Spectrum>,
    profile: Profile,
    burst: f64,
    /// The chip flags a bad header or CRC.
    tells_garbled: bool,
    antennas: Vec<Antenna>,
    /// When, what, and the frame's serial and the member.
    agenda: BTreeSet<(Instant, Stage, u64, usize)>,
    /// Those that have yet to be noticed, by serial and member.
    arrivals: BTreeMap<(u64, usize), Arrival>,
    launched: u64,
    fading: Fading,
    signals: VecDeque<Signal>,
    pub(crate) totals: AirTotals,
}

impl Medium {
    /// Every modem starts without power. Those that retune have usual paths, in a spectrum of their own.
    pub fn new(region: &Region, id: ChannelId, profile: Profile) -> Self {
        let channel = &region.channels[id.index()];
        let (members, aside) = (&channel.members, channel.aside());
        let antenna = |member: usize| Antenna {
            neighbours: (0..members.len())
                .filter(|&other| other != member && region.in_range(channel, members[member], members[other]))
                .collect(),
            on_since: None,
            flight: None,
            sent_until: Instant::ZERO,
            dial: Dial::HOME,
            tuned_at: Instant::ZERO,
            follows: None,
            reaching: 0,
            reached_until: Instant::ZERO,
            jammed_by: 0,
            sensed: 0,
            lost_last: false,
            is_cut: false,
            duty: Duty::new(channel.duty, channel.duty_window),
            side_duty: aside.as_ref().map(|aside| Duty::new(aside.duty, aside.duty_window)),
        };
        Self {
            id,
            spectrum: profile.spec.retunes().then(|| Spectrum::new(region, Propagation::Usual, 0)),
            arrivals: BTreeMap::new(),
            profile,
            burst: channel.burst,
            tells_garbled: profile.spec.kind == ModemKind::Sx1262,
            antennas: (0..members.len()).map(antenna).collect(),
            agenda: BTreeSet::new(),
            launched: 0,
            fading: Fading::new(channel.loss, channel.burst),
            signals: VecDeque::new(),
            totals: AirTotals { modems: vec![ModemTotals::default(); members.len()], ..AirTotals::default() },
        }
    }

    pub fn is_on(&self, member: usize) -> bool {
        self.antennas[member].on_since.is_some()
    }

    /// Whether it neither sends nor senses a frame.
    pub fn is_clear(&self, member: usize) -> bool {
        self.antennas[member].sensed == 0 && self.antennas[member].flight.is_none()
    }

    pub(crate) fn duty(&self, member: usize) -> &Duty {
        &self.antennas[member].duty
    }

    /// The modem hears the frames that start from now on.
    pub fn power_on(&mut self, now: Instant, member: usize) {
        self.antennas[member].on_since.get_or_insert(now);
    }

    /// A frame on the air stops short.
    pub fn power_off(&mut self, now: Instant, member: usize) {
        self.antennas[member].on_since = None;
        if self.dial(member) != Dial::HOME {
            self.tune(member, Dial::HOME, now);
        }
        let Some(flight) = &mut self.antennas[member].flight else { return };
        self.agenda.retain(|entry| entry.3 != member);
        self.arrivals.retain(|key, _| key.1 != member);
        flight.transmission.end = now;
        self.agenda.insert((now, Stage::End, flight.serial, member));
        self.spoil(member);
    }

    fn spoil(&mut self, sender: usize) {
        let Some(flight) = &mut self.antennas[sender].flight else { return };
        flight.is_spoiled = true;
        if let Some((spectrum, emission)) = self.spectrum.as_ref().zip(flight.emission) {
            spectrum.waves().spoil(&emission, flight.transmission.end);
        }
    }

    pub fn set_cut_from(&mut self, member: usize, is_cut: bool) {
        self.antennas[member].is_cut = is_cut;
        if is_cut {
            self.spoil(member);
        }
    }

    pub fn set_loss(&mut self, loss: f64) {
        self.fading = Fading::new(loss, self.burst);
    }

    /// The frame's first symbol. The sender must not be sending. It may be told late, but before anyone would have sensed it.
    pub fn launch(&mut self, now: Instant, sender: usize, frame: Bytes, is_readable: bool) {
        self.launched += 1;
        let dial = self.dial(sender);
        let (serial, end) = (self.launched, now + self.profile.spec.at(dial).airtime(frame.len()));
        let sense = self.profile.sense(dial);
        self.each_reached(sender, dial, |antenna| {
            if antenna.reaching > 0 || antenna.reached_until > now {
                antenna.jammed_by = serial;
            }
            antenna.reaching += 1;
        });
        self.agenda.insert((end, Stage::End, serial, sender));
        if now + sense < end && dial.side == 0 {
            self.agenda.insert((now + sense, Stage::Sense, serial, sender));
        }
        let from = (self.aerial(sender), dial);
        let emission = self.spectrum.as_ref().map(|it| it.waves().launch(from, [now, end], sense, &frame));
        let transmission = Transmission { sender, start: now, end, frame, dial, collided: false };
        let antenna = &mut self.antennas[sender];
        antenna.flight = Some(Flight { transmission, serial, emission, missed_by: None, is_spoiled: false });
        antenna.follows.take().into_iter().for_each(|_| antenna.sensed = 0);
        if antenna.is_cut || !is_readable {
            self.spoil(sender);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.agenda.first().map(|entry| entry.0).into_iter().chain(self.first_arrival()).min()
    }

    /// The next signal at `now`, which must not be past the deadline.
    pub fn poll(&mut self, now: Instant, rng: &mut impl Rng) -> Option<Signal> {
        if self.signals.is_empty() {
            self.take_arrivals();
        }
        while self.signals.is_empty() && self.agenda.first()?.0 <= now {
            match self.agenda.pop_first()? {
                (_, Stage::End, _, sender) => self.land(sender, rng),
                (at, Stage::Sense, _, sender) => self.sense(at, sender),
                (_, Stage::Notice, serial, member) => self.notice(serial, member),
                (_, Stage::Arrive, serial, member) => self.arrive(serial, member, rng),
            }
        }
        self.signals.pop_front()
    }

    /// Counts the transmissions that have ended.
    pub fn totals(&self) -> &AirTotals {
        &self.totals
    }

    /// On the home frequency, frames that overlap spoil each other whatever their rates and strengths.
    fn each_reached(&mut self, sender: usize, dial: Dial, mut visit: impl FnMut(&mut Antenna)) {
        if dial.side > 0 {
            return;
        }
        for place in 0..self.antennas[sender].neighbours.len() {
            let member = self.antennas[sender].neighbours[place];
            visit(&mut self.antennas[member]);
        }
        visit(&mut self.antennas[sender]);
    }

    fn sense(&mut self, now: Instant, sender: usize) {
        let Some(Flight { transmission: Transmission { start, dial, .. }, .. }) =
            self.antennas[sender].flight
        else {
            return;
        };
        let (neighbours, mut missed_by) = (std::mem::take(&mut self.antennas[sender].neighbours), Vec::new());
        for &member in &neighbours {
            let (is_blocked, antenna) = (self.is_blocked(member, start, now), &mut self.antennas[member]);
            let is_elsewhere = !antenna.dial.meets(dial) || antenna.tuned_at > start;
            if self.profile.needs_preamble && antenna.flight.is_some() || is_elsewhere || is_blocked {
                missed_by.push(member);
            } else {
                antenna.sensed += 1;
                self.signals.push_back(Signal::Sensed { member });
            }
        }
        let antenna = &mut self.antennas[sender];
        antenna.neighbours = neighbours;
        antenna.flight.iter_mut().for_each(|flight| flight.missed_by = Some(std::mem::take(&mut missed_by)));
    }

    fn land(&mut self, sender: usize, rng: &mut impl Rng) {
        let Some(flight) = self.antennas[sender].flight.take() else { return };
        let Flight { mut transmission, serial, emission, missed_by, is_spoiled } = flight;
        let Transmission { start, end, dial, .. } = transmission;
        self.each_reached(sender, dial, |antenna| {
            (antenna.reaching, antenna.reached_until) = (antenna.reaching - 1, end)
        });
        self.antennas[sender].sent_until = end;
        self.signals.push_back(Signal::Sent { member: sender });

        let neighbours = std::mem::take(&mut self.antennas[sender].neighbours);
        for &member in neighbours.iter().filter(|_| dial.side == 0) {
            let (aerial, antenna) = (self.aerial(member), &mut self.antennas[member]);
            if !antenna.dial.meets(dial) {
                continue;
            }
            let is_jammed = antenna.jammed_by >= serial;
            antenna.lost_last = self.fading.loses(antenna.lost_last, rng);
            let is_listening = antenna.listens_since(start);
            let is_whole = is_listening && !(is_jammed || is_spoiled || antenna.lost_last);
            let path = self.spectrum.as_ref().zip(emission).filter(|_| is_whole);
            let outcome =
                path.map(|(it, emission)| it.waves().receive(&emission, aerial, antenna.dial)).transpose();
            transmission.collided |= is_jammed || outcome == Err(Loss::Collided);
            let is_heard = is_whole && outcome.is_ok();
            if is_heard {
                let (frame, reception) = (transmission.frame.clone(), outcome.unwrap_or(None));
                self.signals.push_back(Signal::Heard { member, frame, reception });
            }
            if missed_by.as_ref().is_some_and(|missed_by| !missed_by.contains(&member)) {
                antenna.sensed -= 1;
                if self.tells_garbled
                    && is_listening
                    && !is_heard
                    && antenna.sensed == 0
                    && antenna.flight.is_none()
                    && antenna.sent_until <= start
                {
                    self.signals.push_back(Signal::Garbled { member });
                }
                self.signals.push_back(Signal::Faded { member });
            }
        }
        let antenna = &mut self.antennas[sender];
        antenna.neighbours = neighbours;

        let own = &mut self.totals.modems[sender];
        let (duty, peak) = match &mut antenna.side_duty {
            Some(side_duty) if dial.side > 0 => (side_duty, &mut own.peak_side_duty),
            _ => (&mut antenna.duty, &mut own.peak_duty),
        };
        let in_window = duty.spend(start, end);
        own.airtime += end - start;
        *peak = in_window.max(*peak);
        own.is_over_duty |= in_window > duty.allowance();
        self.totals.frames += 1;
        self.totals.bytes += transmission.frame.len() as u64;
        self.totals.airtime += end - start;
        self.totals.collided += u64::from(transmission.collided);
        self.signals.push_back(Signal::Ended(transmission));
    }
}
