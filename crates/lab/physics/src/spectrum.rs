//! What all of a map's channels share: the strength of each path, the side frequencies, and the masts.
//!
//! Each channel's [`crate::Medium`] tells it what its modems send and where they listen. A frame on a side frequency
//! reaches every modem that listens there and is near enough, whatever its channel.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_modem::{Dial, Reception, Spec};
use harbor_region::{Channel, ChannelId, NodeId, Region, Tuning};
use harbor_scenario::Action;

use crate::Propagation;
use crate::propagation::{MARGIN_DB, Pair};

/// A frame outlives another of its own spreading factor if it is this much stronger. One of another factor is only noise.
const CAPTURE_DB: f64 = 6.0;
/// The most that a LoRa chip reports.
const MOST_SNR_DB: f64 = 12.0;
/// Thermal noise in one hertz, with the receiver's own 6 dB.
const NOISE_DBM_HZ: f64 = -168.0;

/// Clones are the same spectrum. Its channels must be played in one order of time.
#[derive(Clone)]
pub struct Spectrum(Arc<Mutex<Waves>>);

/// A channel, and a place among its members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Aerial {
    pub channel: ChannelId,
    pub member: usize,
}

/// One frame, as the spectrum knows it.
#[derive(Clone, Copy)]
pub(crate) struct Emission {
    pub serial: u64,
    pub from: Aerial,
    pub dial: Dial,
    pub start: Instant,
    pub end: Instant,
    is_spoiled: bool,
}

/// A frame on a side frequency is strong enough for a modem that listens there to notice.
pub(crate) struct Arrival {
    pub member: usize,
    pub noticed_at: Instant,
    pub emission: Emission,
    pub frame: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loss {
    /// It would have been lost on an empty frequency too.
    Alone,
    Collided,
}

struct Layer {
    members: Vec<NodeId>,
    spec: Spec,
    /// By side.
    tunings: Vec<Tuning>,
    stated_range_km: Option<f64>,
    range_km: f64,
    /// What the weather takes from every path to its members.
    weather_db: f64,
    jammed_sides: BTreeSet<u8>,
    arrivals: Vec<Arrival>,
}

#[derive(Default)]
struct SideFrequency {
    listeners: Vec<(Aerial, Dial)>,
    recent: VecDeque<Emission>,
}

pub(crate) struct Waves {
    propagation: Propagation,
    seed: u64,
    spots_km: Vec<[f64; 2]>,
    layers: Vec<Layer>,
    frequencies: BTreeMap<u32, SideFrequency>,
    /// By node: its recent frames, if it has several modems.
    masts: Vec<Option<VecDeque<Emission>>>,
    /// No frame is longer, so one that ended this long ago overlaps none that is still in flight.
    memory: Duration,
    launched: u64,
    woken: BTreeSet<ChannelId>,
}

impl Spectrum {
    /// The seed decides the fades.
    pub fn new(region: &Region, propagation: Propagation, seed: u64) -> Self {
        let layers = Vec::from_iter(region.channels.iter().map(|it| Layer::new(region, it, propagation)));
        let mut modems = vec![0; region.nodes.len()];
        layers.iter().flat_map(|layer| &layer.members).for_each(|node| modems[node.index()] += 1);
        let sides = layers.iter().flat_map(|layer| &layer.tunings[1..]);
        Self(Arc::new(Mutex::new(Waves {
            propagation,
            seed,
            spots_km: region.nodes.iter().map(|node| [node.x_km, node.y_km]).collect(),
            frequencies: sides.map(|tuning| (tuning.frequency_hz, SideFrequency::default())).collect(),
            masts: modems.into_iter().map(|count| (count > 1).then(VecDeque::new)).collect(),
            memory: layers.iter().map(|it| it.spec.airtime(it.spec.most_bytes)).max().unwrap_or_default(),
            layers,
            launched: 0,
            woken: BTreeSet::new(),
        })))
    }

    /// `None` where every member in range is to hear alike: no paths were asked for, and no modem retunes.
    pub fn if_needed(region: &Region, paths: Option<Propagation>, seed: u64) -> Option<Self> {
        let has_sides = region.channels.iter().any(|channel| channel.sides().is_some());
        Some(Self::new(region, paths.or(has_sides.then_some(Propagation::Usual))?, seed))
    }

    /// A channel whose deadline another's frame has brought forward.
    pub fn poll_woken(&self) -> Option<ChannelId> {
        self.waves().woken.pop_first()
    }

    /// Plays a timeline's fade or jammer, and passes over any other action.
    pub fn act(&self, action: &Action) {
        match action {
            Action::Fade { paths, db } => paths.channels.iter().for_each(|&id| self.set_fade(id, *db)),
            Action::Jam { paths, sides } => {
                paths.channels.iter().for_each(|&id| self.set_jammed(id, sides.iter().copied()))
            }
            _ => {}
        }
    }

    /// Every path to the channel's members loses so much more, until the next call.
    pub fn set_fade(&self, channel: ChannelId, db: f64) {
        self.waves().layers[channel.index()].weather_db = db;
    }

    /// The channel's members can read nothing on these of its side frequencies, until the next call.
    pub fn set_jammed(&self, channel: ChannelId, sides: impl IntoIterator<Item = u8>) {
        self.waves().layers[channel.index()].jammed_sides = sides.into_iter().collect();
    }

    pub(crate) fn waves(&self) -> MutexGuard<'_, Waves> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Layer {
    fn new(region: &Region, channel: &Channel, propagation: Propagation) -> Self {
        let (spec, members) = (Spec::of(channel), &channel.members);
        let pairs = members.iter().flat_map(|&a| members.iter().map(move |&b| region.distance_km(a, b)));
        Self {
            members: members.clone(),
            spec,
            tunings: (0..=spec.sides).map(|side| channel.tuning_on(side).unwrap_or(Tuning::LAB)).collect(),
            stated_range_km: channel.range_km,
            range_km: channel.range_km.unwrap_or_else(|| propagation.range_km(pairs.fold(0.0, f64::max))),
            weather_db: 0.0,
            jammed_sides: BTreeSet::new(),
            arrivals: Vec::new(),
        }
    }
}

impl Emission {
    fn overlaps(&self, start: Instant, end: Instant) -> bool {
        self.start < end && start < self.end
    }
}

impl Waves {
    pub(crate) fn tune(&mut self, aerial: Aerial, old: Dial, new: Dial) {
        if let Some(left) = self.frequency(aerial, old) {
            left.listeners.retain(|listener| listener.0 != aerial);
        }
        if let Some(joined) = self.frequency(aerial, new).filter(|_| new.side > 0) {
            joined.listeners.push((aerial, new));
        }
    }

    /// `sense` is how long others take to notice it.
    pub(crate) fn launch(
        &mut self,
        (from, dial): (Aerial, Dial),
        [start, end]: [Instant; 2],
        sense: Duration,
        frame: &Bytes,
    ) -> Emission {
        self.launched += 1;
        let emission = Emission { serial: self.launched, from, dial, start, end, is_spoiled: false };
        let memory = self.memory;
        self.each_record(&emission, |recent| {
            recent.retain(|old| old.end + memory >= start);
            recent.push_back(emission);
        });
        let tuning = self.tuning(from, dial);
        let rate = |tuning: Tuning| (tuning.spreading_factor, tuning.bandwidth_hz);
        let notices = |&(to, dial): &(Aerial, Dial)| {
            to != from
                && rate(self.tuning(to, dial)) == rate(tuning)
                && self.snr_db(&emission, to) >= f64::from(tuning.needed_snr_db())
        };
        let listeners = self.frequencies.get(&tuning.frequency_hz).into_iter().flat_map(|it| &it.listeners);
        for (to, _) in Vec::from_iter(listeners.copied().filter(notices)) {
            let arrival =
                Arrival { member: to.member, noticed_at: start + sense, emission, frame: frame.clone() };
            self.layers[to.channel.index()].arrivals.push(arrival);
            self.woken.extend((to.channel != from.channel).then_some(to.channel));
        }
        emission
    }

    /// Nobody can read it, and it ends at `end`.
    pub(crate) fn spoil(&mut self, emission: &Emission, end: Instant) {
        self.each_record(emission, |recent| {
            let own = recent.iter_mut().filter(|it| it.serial == emission.serial);
            own.for_each(|it| (it.is_spoiled, it.end) = (true, end));
        });
    }

    pub(crate) fn arrivals(&mut self, channel: ChannelId) -> &mut Vec<Arrival> {
        &mut self.layers[channel.index()].arrivals
    }

    /// Whether another modem of the same node sent at some time in that span.
    pub(crate) fn is_blocked(&self, aerial: Aerial, start: Instant, end: Instant) -> bool {
        let mut recent = self.masts[self.node(aerial).index()].iter().flatten();
        recent.any(|it| it.from != aerial && it.overlaps(start, end))
    }

    /// Whether it is strong enough there, on an empty frequency.
    pub(crate) fn is_readable(&self, emission: &Emission, to: Aerial) -> bool {
        self.snr_db(emission, to) >= f64::from(self.tuning(to, emission.dial).needed_snr_db())
    }

    /// What becomes of a frame at a modem that has listened on its dial throughout. Frames that channels send at home
    /// never disturb each other here: the plan keeps channels apart, and the medium has the rule within one.
    pub(crate) fn receive(&self, emission: &Emission, to: Aerial, dial: Dial) -> Result<Reception, Loss> {
        let (tuning, snr_db) = (self.tuning(to, dial), self.snr_db(emission, to));
        let needed_db = f64::from(tuning.needed_snr_db());
        let recent = self.frequencies.get(&tuning.frequency_hz).into_iter().flat_map(|it| &it.recent);
        if snr_db < needed_db
            || self.layers[to.channel.index()].jammed_sides.contains(&dial.side)
            || self.is_blocked(to, emission.start, emission.end)
            || recent.clone().any(|it| it.serial == emission.serial && it.is_spoiled)
        {
            return Err(Loss::Alone);
        }
        let disturbs = |it: &&Emission| {
            it.serial != emission.serial
                && it.overlaps(emission.start, emission.end)
                && (it.dial.side > 0 || dial.side > 0)
        };
        // Both are multiples of the receiver's own noise.
        let (mut noise, mut harm) = (1.0, 1.0);
        for other in recent.filter(disturbs) {
            let power = from_db(self.snr_db(other, to));
            let is_alike = self.tuning(other.from, other.dial).spreading_factor == tuning.spreading_factor;
            noise += power;
            harm += if is_alike { power * from_db(CAPTURE_DB - needed_db) } else { power };
        }
        if snr_db - to_db(harm) < needed_db {
            return Err(Loss::Collided);
        }
        let rssi_dbm = NOISE_DBM_HZ + to_db(f64::from(tuning.bandwidth_hz) * (noise + from_db(snr_db)));
        let reported_db = (snr_db - to_db(noise)).min(MOST_SNR_DB);
        Ok(Reception {
            rssi_dbm: rssi_dbm.round().min(0.0) as f32,
            snr_db: (4.0 * reported_db).round() as f32 / 4.0,
            dial,
        })
    }

    fn snr_db(&self, emission: &Emission, to: Aerial) -> f64 {
        let Emission { from, dial, start, serial, .. } = *emission;
        let [sender, receiver] = [from, to].map(|it| &self.layers[it.channel.index()]);
        let nodes = [from, to].map(|it| self.node(it));
        let ([a, b], pair) = (nodes.map(|node| self.spots_km[node.index()]), Pair::new(nodes[0], nodes[1]));
        let km = (a[0] - b[0]).hypot(a[1] - b[1]);
        // A range stands for the height and gain of both ends' antennas, so each channel gives half of its own.
        let spare_db = self.propagation.spare_db((sender.range_km * receiver.range_km).sqrt(), km, pair);
        // The plan's word holds that two members hear each other, as an installer would have seen to that.
        let is_planned = from.channel == to.channel && sender.stated_range_km.is_none_or(|range| km <= range);
        let at_range_db =
            f64::from(sender.tunings[0].needed_snr_db() + sender.spec.gain_db(dial)) + MARGIN_DB;
        at_range_db + if is_planned { spare_db.max(0.0) } else { spare_db } - receiver.weather_db
            + pair.fade_db(self.seed, self.tuning(from, dial).frequency_hz, start, serial)
    }

    fn node(&self, aerial: Aerial) -> NodeId {
        self.layers[aerial.channel.index()].members[aerial.member]
    }

    fn tuning(&self, aerial: Aerial, dial: Dial) -> Tuning {
        let tuning = self.layers[aerial.channel.index()].tunings[usize::from(dial.side)];
        Tuning { spreading_factor: tuning.spreading_factor - dial.rung, ..tuning }
    }

    /// `None` for a home frequency that is nobody's side frequency.
    fn frequency(&mut self, aerial: Aerial, dial: Dial) -> Option<&mut SideFrequency> {
        self.frequencies.get_mut(&self.tuning(aerial, dial).frequency_hz)
    }

    fn each_record(&mut self, emission: &Emission, mut visit: impl FnMut(&mut VecDeque<Emission>)) {
        let node = self.node(emission.from);
        self.masts[node.index()].iter_mut().for_each(&mut visit);
        self.frequency(emission.from, emission.dial).into_iter().for_each(|it| visit(&mut it.recent));
    }
}

fn from_db(db: f64) -> f64 {
    10f64.powf(db / 10.0)
}

fn to_db(ratio: f64) -> f64 {
    10.0 * ratio.log10()
}
