//! Whether a gateway is worth leaving for another. Only attaching tells what a gateway reaches, and each
//! move may cost airtime, so the app remembers what it found.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;

/// A node that has just started, or whose link has blinked, reaches the others again within this.
const SETTLING: Duration = Duration::from_secs(10);
/// A gateway that was cut off or failing is worth another look after this long.
const MEMORY: Duration = Duration::from_secs(600);
/// Each look ends an upload or a download, which must have time to finish where no gateway is any better. So this doubles
/// with each look that has ended one, up to what the largest file needs on the slowest link.
const MEMORIES_WHILE_TRANSFERRING: [Duration; 2] =
    [Duration::from_secs(1800), Duration::from_secs(16 * 3600)];
/// An emergency that has had no answer for this long is worth a look, whatever that ends.
const URGENT_PATIENCE: Duration = Duration::from_secs(30);
/// Further looks are a quarter of its age apart, and at least this.
const SHORTEST_MEMORY: Duration = Duration::from_secs(60);

/// A round of looks is over this long after its last find, as the app has settled at the best by then.
const ROUND_TAIL: Duration = SETTLING.saturating_mul(3);

/// What the gateway in use says of the region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Connectivity {
    #[default]
    Unknown,
    /// It reaches few of the other gateways, or none.
    CutOff {
        reached_percent: usize,
    },
    Connected {
        reaches_home: bool,
    },
    /// It can save nothing, and passes only emergencies. The share is there if it is cut off too.
    Failing {
        cut_off_percent: Option<usize>,
    },
}

/// How good a gateway is that is not all it should be. Emergencies come first, so reach counts before the disk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Worth {
    reached_percent: usize,
    saves: bool,
}

impl Connectivity {
    fn shortfall(self) -> Option<Worth> {
        match self {
            Self::CutOff { reached_percent } => Some(Worth { reached_percent, saves: true }),
            Self::Failing { cut_off_percent } => {
                Some(Worth { reached_percent: cut_off_percent.unwrap_or(100), saves: false })
            }
            Self::Unknown | Self::Connected { .. } => None,
        }
    }
}

#[derive(Default)]
pub struct Roaming {
    connectivity: Connectivity,
    /// When it became cut off, or failing.
    since: Instant,
    /// By address: when it was last seen so, and what it was worth then.
    found: BTreeMap<String, (Instant, Worth)>,
    /// Of the latest round of looks.
    round_ends: Instant,
    pub is_transferring: bool,
    /// The age of the resident's latest emergency that nobody has confirmed.
    pub emergency_waited: Option<Duration>,
    /// For a transfer, since the app was last at a gateway that is all it should be.
    memory_while_transferring: Duration,
}

impl Roaming {
    /// `address` is that of the gateway in use.
    pub fn observe(&mut self, now: Instant, address: Option<&str>, connectivity: Connectivity) {
        if self.connectivity.shortfall().is_none() {
            self.since = now;
        }
        // A gateway that fails while in use is no find of a round.
        let was_well = matches!(self.connectivity, Connectivity::Connected { .. });
        self.connectivity = connectivity;
        self.forget_old(now);
        match (address, connectivity.shortfall()) {
            (Some(address), Some(worth)) => {
                let is_new = self.found.insert(address.to_owned(), (now, worth)).is_none();
                if is_new && !was_well {
                    self.round_ends = now + ROUND_TAIL;
                }
            }
            (Some(address), None) if connectivity != Connectivity::Unknown => _ = self.found.remove(address),
            _ => {}
        }
    }

    fn forget_old(&mut self, now: Instant) {
        let [least, most] = MEMORIES_WHILE_TRANSFERRING;
        let is_well = matches!(self.connectivity, Connectivity::Connected { .. });
        self.memory_while_transferring =
            if is_well { least } else { self.memory_while_transferring.max(least) };
        let usual = if self.is_transferring { self.memory_while_transferring } else { MEMORY };
        let waited = self.emergency_waited.filter(|&waited| waited >= URGENT_PATIENCE);
        let urgent = waited.filter(|_| self.connectivity.shortfall().is_some());
        let memory = urgent.map_or(usual, |waited| usual.min(SHORTEST_MEMORY.max(waited / 4)));
        // The pause follows the whole round, or the first of many would be forgotten before the last is seen.
        if !is_well && now < self.round_ends + memory {
            return;
        }
        let count = self.found.len();
        self.found.retain(|_, (at, _)| now - *at < memory);
        if self.is_transferring && memory == usual && self.found.len() < count {
            self.memory_while_transferring = most.min(2 * usual);
        }
    }

    /// A transfer is not given up merely to be at home. But no call must wait for one at a gateway that is cut off.
    pub fn may_leave(&self) -> bool {
        !self.is_transferring || self.connectivity.shortfall().is_some()
    }

    /// From when an attached app would rather be at this other address, if ever.
    pub fn prefers(&self, address: &str, is_home: bool) -> Option<Instant> {
        let found = self.found.get(address).map(|&(_, worth)| worth);
        match (self.connectivity, self.connectivity.shortfall()) {
            (_, Some(here)) => {
                // Of gateways that all fall short alike, home is the best.
                let is_better = |there: Worth| (there, is_home) > (here, false);
                // Those that have not been tried go first.
                let pause = if found.is_some() { 2 * SETTLING } else { SETTLING };
                found.is_none_or(is_better).then_some(self.since + pause)
            }
            (Connectivity::Connected { reaches_home }, _) => {
                (is_home && reaches_home && found.is_none_or(|there| there.saves)).then_some(Instant::ZERO)
            }
            _ => (is_home && found.is_none()).then_some(Instant::ZERO),
        }
    }
}
