//! What the fuzz targets share: a real node in a small region, and its neighbour's keys.
//!
//! Most parsers sit behind a tag that a fuzzer can't guess. So the targets play a neighbour who has
//! its keys and says anything at all.

mod neighbour;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{ModemCommand, ModemEvent};
use harbor_region::{ChannelId, NodeId, NodeKeys, Plan, Region};
use harbor_stack::{Atlas, Config, Input, Output, Stack};
use harbor_store::MemoryDisk;

pub use self::neighbour::Neighbour;

pub const NEIGHBOUR: NodeId = NodeId(0);
pub const ME: NodeId = NodeId(1);
pub const MAST: NodeId = NodeId(2);
/// Its link makes the node a truck, if the two are up in turn.
pub const FARM: NodeId = NodeId(4);
pub const CHANNEL: ChannelId = ChannelId(0);
/// A node that asks to be driven this often at one instant is in a loop.
const MOST_DRIVES: usize = 10_000;

const REGION: &str = r#"
node = [
    { name = "neighbour", kind = "gateway", storage_mib = 1 },
    { name = "me", kind = "gateway", storage_mib = 1 },
    { name = "mast", kind = "radio", storage_mib = 1 },
    { name = "ferry", kind = "gateway", storage_mib = 1 },
    { name = "farm", kind = "gateway", storage_mib = 1, x_km = 20 },
]
link = [
    { name = "wifi", a = "neighbour", b = "me", carrier = "wifi", rate_bps = 1000000 },
    { name = "quay", a = "ferry", b = "neighbour", carrier = "wifi", rate_bps = 9600, every_s = 600, for_s = 60 },
    { name = "lane", a = "farm", b = "me", carrier = "wifi", rate_bps = 1000000 },
    { name = "hop", a = "mast", b = "me", carrier = "wifi", rate_bps = 1000000 },
]

[[channel]]
name = "air"
members = ["neighbour", "me", "mast"]
modem = "sx1262"
band = "other"
frequency_hz = 915_000_000
bandwidth_hz = 125_000
spreading_factor = 8
coding_rate = 5
power_dbm = 14
duty = 0.1
"#;

pub struct Map {
    pub plan: Arc<Plan>,
    pub keys: Vec<NodeKeys>,
    atlas: Arc<Atlas>,
}

pub static MAP: LazyLock<Map> = LazyLock::new(|| {
    let (plan, keys) = Plan::with_seeded_keys(Region::parse(REGION).expect("a sound region"), 1);
    let plan = Arc::new(plan);
    Map { atlas: Arc::new(Atlas::new(&plan)), plan, keys }
});

/// The key that the neighbour shares with the node for one purpose.
pub fn pair_key(purpose: &str) -> [u8; 32] {
    MAP.keys[NEIGHBOUR.index()].pair_with(&MAP.keys[ME.index()].public()).derive(purpose)
}

/// Splits an input into pieces, each of which starts with its length.
pub fn pieces(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (&length, rest) = input.split_first()?;
        let piece;
        (piece, input) = rest.split_at(rest.len().min(length.into()));
        Some(piece)
    })
}

pub struct Rig {
    pub now: Instant,
    pub node: Stack<MemoryDisk>,
}

impl Rig {
    /// `None` if the node refuses the disk.
    pub fn open(disk: MemoryDisk) -> Option<Self> {
        let mut rig = Self::open_as(ME, disk, Instant::from_micros(1 << 30))?;
        rig.give(Input::Modem(CHANNEL, ModemEvent::Attached));
        Some(rig)
    }

    pub fn open_as(id: NodeId, disk: MemoryDisk, now: Instant) -> Option<Self> {
        let (plan, atlas, keys) = (MAP.plan.clone(), MAP.atlas.clone(), MAP.keys[id.index()].clone());
        let config = Config { plan, atlas, id, keys, seed: [1; 32], foreign_links: Vec::new() };
        Some(Self { now, node: Stack::open(config, disk, now).ok()? })
    }

    pub fn empty() -> Self {
        Self::open(MemoryDisk::default()).expect("an empty disk opens")
    }

    /// Gives what the node says to its links and apps. Its disk and its modem answer at once.
    pub fn give(&mut self, input: Input) -> Vec<Output> {
        self.node.handle(self.now, input);
        // A deputy answers within a few slots, or not at all.
        [0, 50].into_iter().flat_map(|ms| self.wait(Duration::from_millis(ms))).collect()
    }

    /// Lets the timers of a few minutes, and then of days, act on what the node has been told.
    pub fn finish(mut self) {
        for seconds in [1, 5, 30, 130, 1000, 400_000] {
            self.wait(Duration::from_secs(seconds));
        }
        self.node.status(self.now);
    }

    fn wait(&mut self, span: Duration) -> Vec<Output> {
        self.now += span;
        let mut said = Vec::new();
        for _ in 0..MOST_DRIVES {
            self.node.drive(self.now);
            while let Some(output) = self.node.poll_output() {
                match output {
                    Output::Sync => {
                        self.node.disk_mut().begin_sync();
                        let ok = self.node.disk_mut().finish_sync();
                        self.node.handle(self.now, Input::Synced { ok });
                    }
                    Output::Modem(channel, ModemCommand::Transmit(_)) => {
                        self.node.handle(self.now, Input::Modem(channel, ModemEvent::Left));
                    }
                    other => said.push(other),
                }
            }
            if self.node.deadline().is_none_or(|due| due > self.now) {
                return said;
            }
        }
        panic!("the node never rests");
    }
}
