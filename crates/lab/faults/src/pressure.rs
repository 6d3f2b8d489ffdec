//! Draws pressure on the stores: mail for absent residents, and large files.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, ResidentId, Step};

use crate::dice::Dice;
use crate::mishaps::Scars;
use crate::traffic;

/// The audit reads a whole disk after each change, so a store that is filled is first made this small.
const FILLED_STORE_BYTES: u64 = 1 << 20;
/// Within one sender's share.
const PAIR_PERCENT: u64 = 8;
const MOST_FILE_BYTES: usize = 3_000_000;
/// A large file needs a way of such links that outlasts the faults.
const LEAST_RATE_BPS: u64 = 1_000_000;

/// Two new residents, of whom the first writes to the second.
pub(crate) struct Pair {
    pub homes: [NodeId; 2],
    /// Until the calm.
    is_reader_away: bool,
    mail: Vec<(Duration, Class, usize)>,
}

impl Pair {
    pub fn steps(&self, [from, to]: [ResidentId; 2]) -> Vec<Step> {
        let leaving = Step { at: Duration::ZERO, action: Action::Move { resident: to, node: None } };
        let send = |(number, &(at, class, bytes))| {
            let (id, lifetime) =
                (MessageId::Text(format!("load-{}-{number}", from.0).into()), Message::DEFAULT_LIFETIME);
            Step {
                at,
                action: Action::Send(Message { id, from, to, class, body: Body::Bytes(bytes), lifetime }),
            }
        };
        self.is_reader_away
            .then_some(leaving)
            .into_iter()
            .chain(self.mail.iter().enumerate().map(send))
            .collect()
    }
}

/// Fills the stores of up to two homes that outlast the faults, to 40 to 80%.
pub(crate) fn fill_stores(dice: &mut Dice, region: &mut Region, scars: &Scars) -> Vec<Pair> {
    let (mut homes, mut pairs) = (traffic::homes(region), Vec::new());
    homes.retain(|home| !scars.destroyed.contains(home));
    for _ in 0..homes.len().min(dice.pick(&[1, 2])) {
        let home = homes.swap_remove(dice.within(0..homes.len()));
        let store_bytes = &mut region.nodes[home.index()].storage_bytes;
        *store_bytes = FILLED_STORE_BYTES.min(*store_bytes);
        let bytes = (*store_bytes * PAIR_PERCENT / 100) as usize;
        let texts = bytes.div_ceil(Class::Normal.largest_body_bytes());
        let mail = vec![(Duration::ZERO, Class::Normal, bytes / texts); texts];
        let pair = |_| Pair { homes: [home; 2], is_reader_away: true, mail: mail.clone() };
        pairs.extend((0..dice.within(5..11)).map(pair));
    }
    pairs
}

/// Each is of up to half the smallest store that quick links join to its sender's home.
pub(crate) fn large_files(dice: &mut Dice, region: &Region, scars: &Scars, storm: Duration) -> Vec<Pair> {
    let mut homes = traffic::homes(region);
    homes.retain(|home| !scars.destroyed.contains(home));
    let count = if homes.is_empty() { 0 } else { dice.pick(&[1, 2, 4]) };
    let pair = |_| {
        let from = dice.pick(&homes);
        let mut joined = joined_to(from, region, scars);
        let least_bytes =
            joined.iter().map(|&node| region.node(node).storage_bytes as usize).min().unwrap_or(0);
        let most_bytes = MOST_FILE_BYTES.min(least_bytes / 2);
        joined.retain(|node| homes.contains(node));
        let mail = vec![(dice.time(storm), Class::Bulk, dice.within(most_bytes / 8..most_bytes))];
        Pair { homes: [from, dice.pick(&joined)], is_reader_away: dice.chance(0.5), mail }
    };
    (0..count).map(pair).collect()
}

fn joined_to(node: NodeId, region: &Region, scars: &Scars) -> Vec<NodeId> {
    let links = (0..).map(LinkId).zip(&region.links).filter(|(id, link)| {
        link.window.is_none() && link.rate_bps >= LEAST_RATE_BPS && !scars.severed.contains(id)
    });
    let hops = Vec::from_iter(links.flat_map(|(_, link)| [(link.a, link.b), (link.b, link.a)]));
    let mut joined = vec![node];
    while let Some(&(_, next)) =
        hops.iter().find(|(a, b)| joined.contains(a) && !joined.contains(b) && !scars.destroyed.contains(b))
    {
        joined.push(next);
    }
    joined
}
