//! Draws a trial's desks and calls, and judges what came of them.

use std::collections::HashSet;
use std::time::Duration;

use harbor_scenario::{Action, Event, MessageId, Notice, ResidentId, Scenario, Step, What};

use crate::Failure;
use crate::dice::Dice;

/// Of all trials. The rest have no desk, as a region need not.
const SHARE: f64 = 0.3;
const MOST_CALLS: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct Dispatch {
    pub desks: Vec<ResidentId>,
    pub newcomers: Vec<ResidentId>,
    pub unattended: Vec<ResidentId>,
}

/// The checker wants each call shown. So one desk stays, though others may leave for good, and no caller leaves or
/// forgets. `steps` are the trial's so far.
pub(crate) fn draw(
    dice: &mut Dice,
    residents: usize,
    steps: &[&Step],
    departed: &[ResidentId],
    storm: Duration,
) -> (Dispatch, Vec<Step>) {
    let everyone = || (0..residents as u32).map(ResidentId);
    let is_restored = |who| steps.iter().any(|step| step.action == Action::RestoreApp(who));
    let staying = Vec::from_iter(everyone().filter(|who| !departed.contains(who)));
    let callers = Vec::from_iter(staying.iter().copied().filter(|&who| !is_restored(who)));
    if callers.is_empty() || !dice.chance(SHARE) {
        return Default::default();
    }
    let sure = dice.pick(&staying);
    let desks = Vec::from_iter(everyone().filter(|&who| who == sure || dice.chance(0.4)));
    let newcomers =
        Vec::from_iter(callers.iter().copied().filter(|who| !desks.contains(who) && dice.chance(0.4)));
    let call = |number| {
        let (id, from) = (MessageId::Text(format!("call-{number}").into()), dice.pick(&callers));
        let text = dice.pick(&["help", "The water is at the door, and my father can't walk"]).to_owned();
        Step { at: dice.time(storm), action: Action::Call(Notice { id, from, text }) }
    };
    let unattended = desks.iter().copied().filter(|desk| desk.0 % 2 == 1).collect();
    (Dispatch { desks, newcomers, unattended }, (0..MOST_CALLS).map(call).collect())
}

/// Every caller must have an answer by the end of the calm.
pub(crate) fn judge(scenario: &Scenario, history: &[Event]) -> Result<(), Failure> {
    let answered: HashSet<_> = history
        .iter()
        .filter_map(|event| if let What::Answered { id } = &event.what { Some(id) } else { None })
        .collect();
    for step in scenario.timeline()? {
        match step?.action {
            Action::Call(call) if !answered.contains(&call.id) => return Err(Failure::Unreceipted(call.id)),
            _ => {}
        }
    }
    Ok(())
}
