//! Draws a trial's alerts and plans, and judges what came of them.

use std::collections::HashSet;
use std::time::Duration;

use harbor_check::Figures;
use harbor_region::Region;
use harbor_scenario::{Action, Event, MessageId, Notice, ResidentId, Scenario, Step, What};

use crate::Failure;
use crate::dice::Dice;

/// Of the trials that have a desk.
const SHARE: f64 = 0.7;
/// Smaller frames carry no bulletins.
const LEAST_FRAME_BYTES: usize = 48;
/// The second takes several frames on any radio.
const TEXTS: [&str; 2] = [
    "Leave now",
    "Zxq 7741 kvw, 0093 jjq: Pfh 5120 wqz, 8816 xkc; Vvb 3307 qqj, 6652 zzk! Hjx 9984 kqv, 1275 wxz. Gqk 4438 jzv, \
     7769 xqw; Bzj 2201 vkq, 5546 qxj! Kwq 8873 zjx, 3318 jvq. Xvz 6695 qkw, 0042 wjz; Jqx 1187 kzv, 9924 vxq",
];

/// `desks` are those that neither leave for good nor forget, so that what they issue must arrive. The plans revoke
/// nobody, and still restart every radio and router in the middle of the faults.
pub(crate) fn draw(dice: &mut Dice, region: &Region, desks: &[ResidentId], storm: Duration) -> Vec<Step> {
    if desks.is_empty() || !can_spread(region) || !dice.chance(SHARE) {
        return Vec::new();
    }
    let step = |number| {
        let (id, from) = (MessageId::Text(format!("alert-{number}").into()), dice.pick(desks));
        let action = match dice.chance(0.6) {
            true => Action::Alert(Notice { id, from, text: dice.pick(&TEXTS).into() }),
            false => Action::Publish { from, revoke: Vec::new() },
        };
        Step { at: dice.time(storm), action }
    };
    (0..4).map(step).collect()
}

pub(crate) fn can_spread(region: &Region) -> bool {
    region.channels.iter().all(|channel| channel.frame_bytes >= LEAST_FRAME_BYTES)
}

/// By the end of the calm, every resident who is still there has seen each alert, and every node has the last plan.
pub(crate) fn judge(
    scenario: &Scenario,
    history: &[Event],
    figures: &Figures,
    departed: &[ResidentId],
) -> Result<(), Failure> {
    let shown = HashSet::<_>::from_iter(history.iter().filter_map(|event| match &event.what {
        What::Alerted { id, resident, .. } => Some((id, *resident)),
        _ => None,
    }));
    for step in scenario.timeline()? {
        let Action::Alert(Notice { id, from, .. }) = step?.action else { continue };
        let mut readers = scenario.countrymen(from);
        if let Some(reader) =
            readers.find(|who| *who != from && !departed.contains(who) && !shown.contains(&(&id, *who)))
        {
            return Err(Failure::Unalerted { id, resident: scenario.residents[reader.index()].name.clone() });
        }
    }
    match figures.get("nodes_behind").filter(|&count| count > 0.0) {
        Some(count) => Err(Failure::NodesBehind(count as usize)),
        None => Ok(()),
    }
}
