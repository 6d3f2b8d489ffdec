//! Judges a trial. The checker knows only what must never happen, so a network that delivers
//! nothing would satisfy it. This adds what must happen by the end of the calm.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use harbor_check::Fault;
use harbor_scenario::{
    Action, AppMessage, Digest, DiskState, Event, FileError, Message, MessageId, ResidentId, Scenario, Step,
    What,
};
use harbor_sim::{HOP, Outcome};

use crate::Settings;
use crate::trail::Trail;

/// No trial's traffic can fill a store of this size.
const AMPLE_STORE_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pass {
    pub messages: usize,
    /// When the last message was first shown or first reported delivered.
    pub settled: Duration,
    /// A change that only tidies the code must leave this as it was.
    pub history: Digest,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it panicked")]
    Panicked,
    #[error(transparent)]
    Stopped(#[from] harbor_sim::Error),
    #[error(transparent)]
    Timeline(#[from] FileError),
    #[error("{0}")]
    Broken(String),
    #[error("at {at:?}, after a turn of {node}, no disk held bundle {bundle:08x} as its custodian")]
    NoCustodian { at: Duration, node: String, bundle: u32 },
    #[error(
        "at {at:?}, only {node} had held bundle {bundle:08x} for over a minute, with a second disk in reach"
    )]
    OneDisk { at: Duration, node: String, bundle: u32 },
    #[error("at {at:?}, {node} had held bundle {bundle:08x} for {wait:?} while links led to its recipient")]
    Waited { at: Duration, node: String, bundle: u32, wait: Duration },
    #[error("{0}")]
    Stalled(String),
    #[error("{0} was still busy hours into the calm")]
    Undrained(String),
    #[error("the files of {0} outgrew its quota")]
    OverQuota(String),
    #[error("message {0} could have arrived, and was never shown")]
    Unshown(MessageId),
    #[error("message {0} was accepted before its sender left or forgot it, and was never shown")]
    Orphaned(MessageId),
    #[error("message {0} was shown, and its sender never had the receipt")]
    Unreceipted(MessageId),
    #[error("{resident} never saw the alert {id}")]
    Unalerted { id: MessageId, resident: String },
    #[error("{0} nodes never got the last plan")]
    NodesBehind(usize),
    #[error("in {0} cases, a member of a group lists another whose own list differs")]
    ListsApart(usize),
    #[error("only late: all settled after {:.1} h, though within the calm {at_first}", settled.as_secs_f64() / 3600.0)]
    Late { settled: Duration, at_first: Box<Failure> },
}

/// What the timeline says of the messages' prospects.
#[derive(Default)]
struct Prospects {
    /// The timeline's, and then those that apps have made.
    messages: Vec<AppMessage>,
    /// The messages that were sent after a backup to which their sender then went back.
    forgotten: HashSet<MessageId>,
    /// Each restore, with the times of its backup and of itself.
    restores: Vec<(ResidentId, Range<Duration>)>,
    fills_disks: bool,
}

/// What a sender's app has said of a message.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Refused,
    Withheld,
    Replaced,
    Delivered,
}

pub(crate) fn judge(
    scenario: &Scenario,
    outcome: &Outcome,
    departed: &[ResidentId],
    trail: &Trail,
    settings: &Settings,
) -> Result<Pass, Failure> {
    let (harbor_sim::Devices { clock_steps, untold, .. }, fails_stalls) =
        (settings.options().devices, settings.checks_stalls);
    let prospects = Prospects::read(scenario)?.with_those_of_apps(&outcome.history);
    let abandoned = crate::calls::abandoned(scenario, &outcome.history, departed, trail)?;
    let (scenario, history) = &crate::calls::without_hopeless(scenario, &outcome.history, &abandoned, trail)?;
    let nodes = &scenario.region.nodes;
    let full_stores =
        prospects.fills_disks || nodes.iter().any(|node| node.storage_bytes < AMPLE_STORE_BYTES);
    let clock_steps = clock_steps.iter().map(|step| (step.at, step.resident, step.shift_s)).collect();
    let options =
        harbor_check::Options { full_stores, untold, clock_steps, fails_stalls, ..Default::default() };
    let report = harbor_check::check(scenario, history, &outcome.summary, options)?;
    let is_excused = |fault| fault == Fault::NothingAnswered && prospects.has_no_sender(departed);
    if let Some((fault, breach)) = report.broken.iter().find(|(fault, _)| !is_excused(**fault)) {
        return Err(Failure::Broken(format!("{fault}: {}", breach.example)));
    }
    if report.over_duty > 0 || report.unfinished.is_some() {
        return Err(Failure::Broken(report.verdict().to_string()));
    }
    let peak_bytes = |name| outcome.summary.nodes.get(name).map_or(0, |node| node.peak_store_bytes);
    match nodes.iter().find(|node| peak_bytes(&node.name) > node.storage_bytes) {
        Some(node) => Err(Failure::OverQuota(node.name.clone())),
        None => crate::calls::judge(scenario, history, &abandoned)
            .and(crate::bulletins::judge(scenario, &outcome.history, &report.figures, departed))
            .and(prospects.judge(history, departed, trail))
            .and_then(|pass| match report.figures.get("lists_apart") {
                Some(count) if count > 0.0 => Err(Failure::ListsApart(count as usize)),
                _ => report.stalled.map_or(Ok(pass), |it| Err(Failure::Stalled(it.example))),
            })
            .and_then(|pass| {
                match report.figures.get("stalled_texts").filter(|_| settings.checks_text_stalls) {
                    Some(count) if count > 0.0 => {
                        Err(Failure::Stalled(format!("{count} texts waited for two hours with a way open")))
                    }
                    _ => Ok(pass),
                }
            }),
    }
}

impl Prospects {
    fn read(scenario: &Scenario) -> Result<Self, FileError> {
        let (mut prospects, mut backups) = (Self::default(), BTreeMap::new());
        for step in scenario.timeline()? {
            let Step { at, action } = step?;
            match action {
                Action::Send(message) => {
                    let digest = Digest::of(&message.body_bytes());
                    let Message { id, from, to, lifetime, .. } = message;
                    prospects.messages.push(AppMessage {
                        id,
                        from,
                        to,
                        digest,
                        lifetime,
                        after: None,
                        post: None,
                    });
                }
                Action::BackupApp(resident) => _ = backups.insert(resident, (prospects.messages.len(), at)),
                Action::RestoreApp(resident) => {
                    let (known, backed_up) = backups[&resident];
                    prospects.forget(resident, known);
                    prospects.restores.push((resident, backed_up..at));
                }
                Action::Disk { state: DiskState::Full | DiskState::Failing, .. } => {
                    prospects.fills_disks = true
                }
                _ => {}
            }
        }
        Ok(prospects)
    }

    fn with_those_of_apps(mut self, history: &[Event]) -> Self {
        let mut backups = BTreeMap::new();
        for event in history {
            match &event.what {
                What::Wrote(message) => self.messages.push((**message).clone()),
                What::BackupApp(who) => _ = backups.insert(who, self.messages.len()),
                What::RestoreApp(who) => self.forget(*who, backups[who]),
                _ => {}
            }
        }
        self
    }

    /// Their backup has only those among the first `known` messages.
    fn forget(&mut self, who: ResidentId, known: usize) {
        let since = self.messages[known..].iter().filter(|sent| sent.from == who);
        self.forgotten.extend(since.map(|sent| sent.id.clone()));
    }

    /// Whether every message's sender left for good or forgot it, so that none need get an answer.
    fn has_no_sender(&self, departed: &[ResidentId]) -> bool {
        self.messages.iter().all(|sent| departed.contains(&sent.from) || self.forgotten.contains(&sent.id))
    }

    /// Whether a fault has touched a message that nobody is left to send again.
    fn may_be_lost(&self, AppMessage { id, to, .. }: &AppMessage, trail: &Trail) -> bool {
        // It reached an app that had gone back to before it was sealed, and so may lack its key.
        trail.is_lost_to_faults(id, |bundle, saved| {
            let delivered = trail.delivered.get(&bundle);
            self.restores.iter().any(|(who, span)| {
                who == to && span.start <= saved && delivered.is_some_and(|&at| at + HOP >= span.end)
            })
        })
    }

    fn judge(&self, history: &[Event], departed: &[ResidentId], trail: &Trail) -> Result<Pass, Failure> {
        let (mut accepted, mut delivered, mut shown) = <(HashSet<_>, HashSet<_>, HashSet<_>)>::default();
        let senders: HashMap<_, _> = self.messages.iter().map(|sent| (&sent.id, sent.from)).collect();
        // What each app knows at the end. It must learn again whatever a restore takes from it.
        let (mut fates, mut backups) = <(BTreeMap<_, HashMap<_, _>>, BTreeMap<_, _>)>::default();
        let mut replaced = HashSet::new();
        let mut settled = Duration::ZERO;
        for event in history {
            let mut tell = |id, fate| fates.entry(senders[id]).or_default().insert(id, fate);
            match &event.what {
                What::Accepted { id, .. } => _ = accepted.insert(id),
                What::Refused { id, .. } => _ = tell(id, Fate::Refused),
                What::Withheld { id } => _ = tell(id, Fate::Withheld),
                What::Replaced { id } | What::Stopped { id } => {
                    tell(id, Fate::Replaced);
                    replaced.insert(id);
                }
                What::Delivered { id } => {
                    tell(id, Fate::Delivered);
                    settled = if delivered.insert(id) { event.at } else { settled };
                }
                What::Shown { place, digest } if shown.insert((place.from, place.to, *digest)) => {
                    settled = event.at
                }
                What::BackupApp(who) => _ = backups.insert(who, fates.get(who).cloned().unwrap_or_default()),
                What::RestoreApp(who) => _ = fates.insert(*who, backups[who].clone()),
                _ => {}
            }
        }
        for message @ AppMessage { id, from, to, digest, lifetime, .. } in &self.messages {
            let fate = fates.get(from).and_then(|known| known.get(id)).copied();
            if *lifetime < Message::DEFAULT_LIFETIME || fate == Some(Fate::Refused) || departed.contains(to) {
                continue;
            }
            // A life that its app has forgotten may have replaced it, and so have released it.
            let is_unowned =
                departed.contains(from) || self.forgotten.contains(id) || fate == Some(Fate::Withheld);
            if fate == Some(Fate::Replaced) || is_unowned && replaced.contains(id) {
                continue;
            }
            let is_shown = shown.contains(&(*from, *to, *digest));
            if is_unowned {
                if !is_shown && accepted.contains(id) && !self.may_be_lost(message, trail) {
                    return Err(Failure::Orphaned(id.clone()));
                }
            } else if !is_shown {
                return Err(Failure::Unshown(id.clone()));
            } else if fate != Some(Fate::Delivered) {
                return Err(Failure::Unreceipted(id.clone()));
            }
        }
        Ok(Pass {
            messages: self.messages.len(),
            settled,
            history: Digest::of(format!("{history:?}").as_bytes()),
        })
    }
}
