//! Draws a trial's desks and calls, and judges what came of them.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use harbor_scenario::{Action, Event, FileError, MessageId, Notice, ResidentId, Scenario, Step, What};

use crate::Failure;
use crate::dice::Dice;
use crate::trail::Trail;

/// Of all trials. The rest have no desk, as a region need not.
const SHARE: f64 = 0.3;
const MOST_CALLS: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct Dispatch {
    pub desks: Vec<ResidentId>,
    pub newcomers: Vec<ResidentId>,
    pub unattended: Vec<ResidentId>,
    pub onlookers: Vec<ResidentId>,
}

/// One desk stays, though others may leave for good. These callers neither leave nor forget, as those of `harsh` do.
/// `steps` are the trial's so far.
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
    (Dispatch { onlookers: desks.clone(), desks, newcomers, unattended }, (0..MOST_CALLS).map(call).collect())
}

/// The calls whose callers have left for good, or gone back to a backup from before them. A restore may also withhold
/// a call that no node had saved by its backup.
pub(crate) fn abandoned(
    scenario: &Scenario,
    history: &[Event],
    departed: &[ResidentId],
    trail: &Trail,
) -> Result<HashSet<MessageId>, Failure> {
    let (mut calls, mut backups, mut abandoned) = (Vec::<Notice>::new(), HashMap::new(), HashSet::new());
    let mut may_be_withheld = HashSet::new();
    for step in scenario.timeline()? {
        let Step { at, action } = step?;
        match action {
            Action::Call(call) => calls.push(call),
            Action::BackupApp(who) => _ = backups.insert(who, (calls.len(), at)),
            Action::RestoreApp(who) => {
                let (known, backed_up) = backups[&who];
                let ids = |calls: &[Notice]| {
                    Vec::from_iter(calls.iter().filter(|call| call.from == who).map(|call| call.id.clone()))
                };
                abandoned.extend(ids(&calls[known..]));
                let was_waiting = |id: &MessageId| trail.first_saved(id).is_none_or(|at| at >= backed_up);
                may_be_withheld.extend(ids(&calls[..known]).into_iter().filter(was_waiting));
            }
            _ => {}
        }
    }
    for Notice { id, from, .. } in calls {
        let is_withheld = history.iter().any(|it| matches!(&it.what, What::Withheld { id: it } if *it == id));
        if is_withheld && !may_be_withheld.contains(&id) {
            return Err(Failure::Broken(format!("call {id} was withheld, and had waited in no backup")));
        }
        abandoned.extend((is_withheld || departed.contains(&from)).then_some(id));
    }
    Ok(abandoned)
}

/// The checker wants each call shown. This leaves out the abandoned ones that no desk showed, if no node ever had
/// them or a fault touched them. Nor does it know that a call can be withheld.
pub(crate) fn without_hopeless(
    scenario: &Scenario,
    history: &[Event],
    abandoned: &HashSet<MessageId>,
    trail: &Trail,
) -> Result<(Scenario, Vec<Event>), FileError> {
    let is_hopeless = |call: &MessageId| {
        abandoned.contains(call)
            && (trail.first_saved(call).is_none() || trail.is_lost_to_faults(call, |_, _| false))
            && !history.iter().any(|it| matches!(&it.what, What::Called { id, .. } if id == call))
    };
    let mut steps = scenario.timeline()?.collect::<Result<Vec<_>, _>>()?;
    steps.retain(|step| !matches!(&step.action, Action::Call(call) if is_hopeless(&call.id)));
    let is_kept = |event: &&Event| !matches!(&event.what, What::Withheld { id } if abandoned.contains(id));
    Ok((scenario.with_steps(steps), history.iter().filter(is_kept).cloned().collect()))
}

/// Every caller who still waits must have an answer by the end of the calm.
pub(crate) fn judge(
    scenario: &Scenario,
    history: &[Event],
    abandoned: &HashSet<MessageId>,
) -> Result<(), Failure> {
    let answered: HashSet<_> = history
        .iter()
        .filter_map(|event| if let What::Answered { id } = &event.what { Some(id) } else { None })
        .collect();
    for step in scenario.timeline()? {
        match step?.action {
            Action::Call(call) if !answered.contains(&call.id) && !abandoned.contains(&call.id) => {
                return Err(Failure::Unreceipted(call.id));
            }
            _ => {}
        }
    }
    Ok(())
}
