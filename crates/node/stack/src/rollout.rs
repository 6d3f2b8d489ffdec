//! When a running node takes up a plan that has spread to it, and what it does if that silences a radio.
//!
//! A plan that retunes a channel is on trial there until a neighbour answers. Meanwhile the modem goes to and fro
//! between the new tuning and the old, so that it is still there to hear the plan that mends a bad one.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::{Contact, SegmentId};
use harbor_region::{Channel, ChannelId, NodeId, OperatorId, Plan, parts_neighbours, retuned};

/// A new plan restarts the radios, so they get this long to pass it on first.
const PASS_ON: Duration = Duration::from_secs(15);
/// After a retuning they can't pass it on at all, so there is time for a few rounds of repair.
const PASS_ON_BEFORE_RETUNING: Duration = Duration::from_secs(300);
/// The least time on each tuning. Neighbours that got the plan a little later have changed over by its end.
const SPELL: Duration = Duration::from_secs(600);
/// Neighbours are probed this often during a trial, a few at a time.
const PROBE_EVERY: Duration = Duration::from_secs(120);
const PROBES_AT_ONCE: usize = 3;
/// The first answer on the old tuning may be from one who has yet to get the plan. The second ends the trial there.
const ANSWERS_TO_STAY: u32 = 2;

/// A plan that the driver should now run. It answers with [`crate::Input::Plan`].
#[derive(Clone, Debug)]
pub struct Adoption {
    pub signed: Bytes,
    /// The channels to run as an earlier plan had them.
    pub fallbacks: Vec<(ChannelId, Channel)>,
}

impl PartialEq for Adoption {
    fn eq(&self, other: &Self) -> bool {
        self.signed == other.signed
            && self.fallbacks.iter().map(|it| it.0).eq(other.fallbacks.iter().map(|it| it.0))
    }
}

impl Eq for Adoption {}

impl Adoption {
    /// `plan` is what `signed` opens to.
    pub fn apply(&self, plan: &mut Plan) {
        for (id, old) in &self.fallbacks {
            if let Some(channel) = plan.region.channels.get_mut(id.index()) {
                *channel = with_members(old, channel);
            }
        }
    }
}

fn with_members(channel: &Channel, other: &Channel) -> Channel {
    Channel { members: other.members.clone(), ..channel.clone() }
}

struct Trial {
    /// As it last worked.
    old: Channel,
    is_on_old: bool,
    is_answered: bool,
    answers_on_old: u32,
    /// `None` once the node has settled on the old tuning.
    changes_at: Option<Instant>,
}

pub(crate) struct Rollout {
    me: NodeId,
    /// The signed form of the plan that runs.
    running: Option<Bytes>,
    waiting: Option<(Instant, Bytes)>,
    trials: BTreeMap<ChannelId, Trial>,
    /// From before the start, until the first plan runs.
    restored: Option<Vec<Channel>>,
    /// Whether [`Self::worked`] may have changed since it was polled.
    has_news: bool,
    next_probe: Instant,
    probes: usize,
    /// Why the newest plan is not the one that runs.
    refusal: Option<String>,
}

/// A plan's serial and channels. Each was checked as it came.
fn reopen(signed: &[u8]) -> Option<(u64, Vec<Channel>)> {
    Plan::open_channels(signed, &OperatorId::claimed_by(signed).ok()?).ok()
}

impl Rollout {
    pub fn new(me: NodeId) -> Self {
        let (running, waiting, trials, restored, has_news, next_probe, probes, refusal) = Default::default();
        Self { me, running, waiting, trials, restored, has_news, next_probe, probes, refusal }
    }

    pub fn restore(&mut self, worked: Vec<Channel>) {
        self.restored = Some(worked);
    }

    pub fn poll_worked(&mut self) -> Option<Vec<Channel>> {
        std::mem::take(&mut self.has_news).then(|| self.worked()).flatten()
    }

    /// The channels of the plan that runs, with those on trial as they were before.
    fn worked(&self) -> Option<Vec<Channel>> {
        let channels = (0..).map(ChannelId).zip(reopen(self.running.as_ref()?)?.1);
        Some(channels.map(|(id, new)| self.trials.get(&id).map_or(new, |trial| trial.old.clone())).collect())
    }

    /// The node runs this plan now. At a start with nothing restored, its radios are taken to have worked under `installed`.
    pub fn handle_running(&mut self, now: Instant, signed: Bytes, installed: Option<Bytes>) {
        if self.running.as_ref() == Some(&signed) {
            return;
        }
        let worked = self.restored.take().or_else(|| self.worked());
        let worked = worked.or_else(|| Some(reopen(&installed?)?.1));
        (self.running, self.has_news) = (Some(signed.clone()), true);
        let Some((worked, (serial, channels))) = worked.and_then(|worked| Some((worked, reopen(&signed)?)))
        else {
            return;
        };
        self.waiting.take_if(|(_, waiting)| reopen(waiting).is_none_or(|waiting| waiting.0 <= serial));
        self.trials.clear();
        for (id, old) in retuned(self.me, &worked, &channels) {
            if channels[id.index()].members.contains(&self.me) {
                let old = old.clone();
                let changes_at = Some(now + SPELL);
                self.trials.insert(
                    id,
                    Trial { old, is_on_old: false, is_answered: false, answers_on_old: 0, changes_at },
                );
            }
        }
        self.next_probe = now + PASS_ON;
    }

    /// `new` has spread to this node, which runs `current`. True if it is to be taken up.
    pub fn handle_newer(&mut self, now: Instant, signed: Bytes, new: &Plan, current: &Plan) -> bool {
        self.refusal = None;
        if new.serial <= current.serial {
            return false;
        }
        let fault = match new.succeeds(current) {
            Err(error) => Some(error.to_string()),
            Ok(()) => {
                (new.key(self.me) != current.key(self.me)).then(|| "it revokes this node's key".to_owned())
            }
        };
        if let Some(fault) = fault {
            self.refusal = Some(format!("plan {} has come, and is not taken up: {fault}", new.serial));
            return false;
        }
        let old = self.running.as_deref().and_then(reopen).map_or(Vec::new(), |old| old.1);
        let retunes = parts_neighbours(self.me, &old, &new.region.channels);
        self.waiting = Some((now + if retunes { PASS_ON_BEFORE_RETUNING } else { PASS_ON }, signed));
        true
    }

    /// `luck`, from 0 to 1, keeps two neighbours from changing over in step, each to where the other is not.
    pub fn poll_adoption(&mut self, now: Instant, luck: impl FnOnce() -> f64) -> Option<Adoption> {
        if let Some((_, signed)) = self.waiting.take_if(|(at, _)| *at <= now) {
            return Some(Adoption { signed, fallbacks: Vec::new() });
        }
        let trial = self.trials.values_mut().find(|trial| trial.changes_at.is_some_and(|at| at <= now))?;
        (trial.is_on_old, trial.is_answered) = (!trial.is_on_old, false);
        trial.changes_at = Some(now + SPELL.mul_f64(1.0 + luck() / 2.0));
        self.next_probe = now + PASS_ON;
        let fallbacks = self
            .trials
            .iter()
            .filter(|(_, trial)| trial.is_on_old)
            .map(|(&id, trial)| (id, trial.old.clone()));
        Some(Adoption { signed: self.running.clone()?, fallbacks: fallbacks.collect() })
    }

    /// The neighbours to probe now.
    pub fn poll_probes(&mut self, now: Instant, plan: &Plan) -> Vec<Contact> {
        let mut contacts = Vec::new();
        if self.unanswered().next().is_none() || now < self.next_probe {
            return contacts;
        }
        for (id, channel) in
            self.unanswered().filter_map(|id| Some((id, plan.region.channels.get(id.index())?)))
        {
            let is_near = |&&peer: &&NodeId| peer != self.me && plan.region.in_range(channel, self.me, peer);
            let near = channel.members.iter().filter(is_near);
            let chosen = near
                .clone()
                .cycle()
                .skip(self.probes % channel.members.len().max(1))
                .take(PROBES_AT_ONCE.min(near.count()));
            contacts.extend(chosen.map(|&peer| Contact { segment: SegmentId(id.0), peer }));
        }
        (self.next_probe, self.probes) = (now + PROBE_EVERY, self.probes + PROBES_AT_ONCE);
        contacts
    }

    fn unanswered(&self) -> impl Iterator<Item = ChannelId> {
        self.trials.iter().filter(|(_, trial)| !trial.is_answered).map(|(&id, _)| id)
    }

    pub fn deadline(&self) -> Option<Instant> {
        let changes = self.trials.values().filter_map(|trial| trial.changes_at);
        changes
            .chain(self.waiting.as_ref().map(|&(at, _)| at))
            .chain(self.unanswered().next().map(|_| self.next_probe))
            .min()
    }

    /// What the operator should know.
    pub fn problems(&self) -> Vec<String> {
        let fallen = self.trials.values().filter(|trial| trial.is_on_old);
        let say = |trial: &Trial| {
            format!("nobody answers on the new tuning of channel {:?}, so it is on the old", trial.old.name)
        };
        self.refusal.iter().cloned().chain(fallen.map(say)).collect()
    }

    /// A neighbour has answered on a channel.
    pub fn handle_answer(&mut self, id: ChannelId) {
        match self.trials.get_mut(&id) {
            Some(trial) if trial.is_on_old => {
                trial.answers_on_old += u32::from(!std::mem::replace(&mut trial.is_answered, true));
                trial.changes_at.take_if(|_| trial.answers_on_old >= ANSWERS_TO_STAY);
            }
            _ => self.has_news |= self.trials.remove(&id).is_some(),
        }
    }
}
