//! Draws the residents and their messages. Every body is unique, so a digest names its message.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{Channel, NodeId, NodeKind, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Resident, ResidentId, Step};

use crate::dice::Dice;

/// Shorter bodies of random bytes could repeat.
pub(crate) const LEAST_BODY_BYTES: usize = 8;
/// Above the node's delivery window, and well above a stream's segment.
const MOST_BULK_BYTES: usize = 100_000;
/// A few messages follow the faults by up to this, and meet whatever state those left behind.
const AFTERMATH: Duration = Duration::from_secs(900);

pub(crate) fn homes(region: &Region) -> Vec<NodeId> {
    region.node_ids().filter(|&id| region.node(id).kind != NodeKind::Relay).collect()
}

pub(crate) fn residents(dice: &mut Dice, region: &Region) -> Vec<Resident> {
    let homes = homes(region);
    let resident = |(number, home)| Resident { name: format!("resident-{number}"), home };
    (0..dice.within(2..9)).map(|number| (number, dice.pick(&homes))).map(resident).collect()
}

pub(crate) fn contacts(dice: &mut Dice, residents: usize) -> Vec<(ResidentId, ResidentId)> {
    let share = dice.pick(&[0.0, 0.5, 1.0]);
    let pairs = (0..residents as u32).flat_map(|b| (0..b).map(move |a| (ResidentId(a), ResidentId(b))));
    pairs.filter(|_| dice.chance(share)).collect()
}

/// Messages in bursts, and never so many bytes that the calm is too short to carry them.
pub(crate) fn sends(dice: &mut Dice, region: &Region, residents: usize, storm: Duration) -> Vec<Step> {
    let smallest_store = region.nodes.iter().map(|node| node.storage_bytes as usize).min().unwrap_or(0);
    // Custody is of whole bundles, so each must fit every store.
    let largest_bytes = smallest_store / 8;
    let mut spare_bytes = bytes_an_hour(region);
    let (large_share, short_lived_share) = (dice.pick(&[0.0, 0.1, 0.6]), dice.pick(&[0.0, 0.0, 0.3]));
    let mut steps = Vec::new();
    for _ in 0..dice.within(2..30) {
        let from = dice.within(0..residents);
        let to = (from + dice.within(1..residents)) % residents;
        let mut pair = [from, to].map(|who| ResidentId(who as u32));
        let mut at = if dice.chance(0.1) { storm + dice.time(AFTERMATH) } else { dice.time(storm) };
        for _ in 0..dice.pick(&[1, 1, 2, 4, 12]) {
            let class =
                dice.pick(&[Class::Emergency, Class::Normal, Class::Normal, Class::Normal, Class::Bulk]);
            let most = if dice.chance(large_share) { class.largest_body_bytes() } else { 80 };
            let most = most.min(MOST_BULK_BYTES).min(largest_bytes).min(spare_bytes);
            let bytes = dice.within(0..most + 1).max(LEAST_BODY_BYTES);
            spare_bytes = spare_bytes.saturating_sub(bytes);
            let lifetime = match dice.chance(short_lived_share) {
                true => Duration::from_secs(dice.pick(&[1, 10, 60, 300, 1800])),
                false => Message::DEFAULT_LIFETIME,
            };
            let (id, [from, to]) = (MessageId::Number(steps.len() as u64 + 1), pair);
            let message = Message { id, from, to, class, body: Body::Bytes(bytes), lifetime };
            steps.push(Step { at, action: Action::Send(message) });
            at += dice.span(Duration::from_secs(30));
            pair.rotate_left(usize::from(dice.chance(0.3)));
        }
    }
    steps
}

/// What the slowest modem can send in an hour, at no more than a tenth of the channel's time.
pub(crate) fn bytes_an_hour(region: &Region) -> usize {
    let bytes = |channel: &Channel| {
        let frames = 3600.0 * channel.duty.min(0.1) / channel.airtime(channel.frame_bytes).as_secs_f64();
        frames as usize * channel.frame_bytes
    };
    region.channels.iter().map(bytes).min().unwrap_or(usize::MAX)
}
