//! Draws what people do in a real storm: they keep their phones off, and crowd into a shelter.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Resident, ResidentId, Step};

use crate::dice::Dice;
use crate::traffic;

/// Phones go on coming and going for this long after the faults.
const WARY: Duration = Duration::from_secs(3 * 3600);
/// A crowd is no larger than the slowest modem could tell of in an hour, at so many bytes for each.
const BYTES_EACH: usize = 2000;

/// The phone is attached only for short looks, at its home or anywhere, until it stays at `last`.
pub(crate) fn looks(
    dice: &mut Dice,
    region: &Region,
    resident: ResidentId,
    [home, last]: [NodeId; 2],
    storm: Duration,
) -> Vec<Step> {
    let (nodes, strays) = (Vec::from_iter(region.node_ids()), dice.pick(&[0.0, 0.4, 1.0]));
    let until = storm + dice.span(WARY);
    let (mut at, mut steps) = (dice.span(storm), Vec::new());
    let mut go = |at, node| steps.push(Step { at, action: Action::Move { resident, node } });
    while at < until {
        go(at, None);
        at += dice.time(if at < storm { storm / 2 } else { WARY / 3 });
        go(at, Some(if dice.chance(strays) { dice.pick(&nodes) } else { home }));
        let longest = Duration::from_secs(dice.pick(&[1, 10, 60, 60]));
        at += dice.time(longest);
    }
    go(at, Some(last));
    steps
}

pub(crate) fn crowd(dice: &mut Dice, region: &Region) -> Vec<Resident> {
    let (most, homes) = (traffic::bytes_an_hour(region) / BYTES_EACH, traffic::homes(region));
    let count = dice.pick(&[5, 20, 60]).min(most);
    (0..count).map(|number| Resident { name: format!("evacuee-{number}"), home: dice.pick(&homes) }).collect()
}

/// One of a crowd comes to the hall, and may write to someone who is numbered before them, or be written to.
pub(crate) fn evacuation(dice: &mut Dice, resident: ResidentId, hall: NodeId, storm: Duration) -> Vec<Step> {
    let arrives = dice.time(storm);
    let mut steps = vec![Step { at: arrives, action: Action::Move { resident, node: Some(hall) } }];
    let mut pair = [resident, ResidentId(dice.within(0..resident.index()) as u32)];
    for number in 0..dice.pick(&[0, 0, 1, 2]) {
        pair.rotate_left(usize::from(dice.chance(0.6)));
        let (id, [from, to]) = (MessageId::Text(format!("hall-{}-{number}", resident.0).into()), pair);
        let class = dice.pick(&[Class::Emergency, Class::Normal, Class::Normal]);
        let body = Body::Bytes(dice.within(traffic::LEAST_BODY_BYTES..80));
        let message = Message { id, from, to, class, body, lifetime: Message::DEFAULT_LIFETIME };
        let at = if dice.chance(0.5) { arrives + dice.span(storm) } else { dice.time(storm) };
        steps.push(Step { at, action: Action::Send(message) });
    }
    steps
}
