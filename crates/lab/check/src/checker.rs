//! Takes a history's events, and reaches the verdict.

use std::path::Path;
use std::time::Duration;

use harbor_region::input::quoted;
use harbor_scenario::{
    Event, FileError, History, MessageId, Place, ResidentId, SUMMARY_FILE, Scenario, Summary, What,
};
use rustc_hash::FxHashSet;

use crate::backups::Backups;
use crate::fault::{Fault, Findings};
use crate::ledger::{Entry, Ledger, Micros, NEVER, REPORT_WITHIN, clearly_before, describe_place, micros};
use crate::past::Past;
use crate::recipient::{Conversation, Mark, Sight};
use crate::sender::{Answer, SenderRules};
use crate::{Figures, Limit, Report, Unfinished};

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The scenario fills a node's quota or disk, so a refusal for `quota` is right.
    pub full_stores: bool,
    /// These residents' apps aren't told of their restores, so they can't know which positions their waiting drafts have had.
    pub untold: Vec<ResidentId>,
    /// When a resident's device has its clock set, and by how many seconds. Their app may then call a message overdue early,
    /// and a step back hides that much of a backup's age.
    pub clock_steps: Vec<(Duration, ResidentId, i64)>,
    /// The scenario may end while a call has no way to a desk, or even to a node. It is then only unshown.
    pub calls_may_wait: bool,
    /// An emergency or a call that waits for over a minute with a way open fails the run. It is counted either way.
    pub fails_stalls: bool,
    pub limits: Vec<Limit>,
}

/// Checks a history that is in memory.
pub fn check<'a>(
    scenario: &Scenario,
    events: impl IntoIterator<Item = &'a Event>,
    summary: &Summary,
    options: Options,
) -> Result<Report, FileError> {
    let mut checker = Checker::new(scenario, options)?;
    events.into_iter().for_each(|event| checker.record(event));
    Ok(checker.finish(summary))
}

/// Checks the history and summary that playing a scenario left in the folder `out`.
pub fn check_folder(scenario: &Scenario, out: &Path, options: Options) -> Result<Report, FileError> {
    let summary = Summary::load(out)?;
    if !is_of(scenario, &summary)? {
        let words = "this is the record of another scenario, or this one has changed since it was played";
        return Err(FileError::new(words).in_file(&out.join(SUMMARY_FILE)));
    }
    let history = History::open(out, &scenario.residents)?;
    let mut checker = Checker::new(scenario, options)?;
    for event in history {
        checker.record(&event?);
    }
    Ok(checker.finish(&summary))
}

/// A summary without a fingerprint can be told only by its names.
fn is_of(scenario: &Scenario, summary: &Summary) -> Result<bool, FileError> {
    if let Some(played) = &summary.scenario {
        return Ok(*played == scenario.fingerprint()?);
    }
    let nodes = FxHashSet::from_iter(scenario.region.nodes.iter().map(|node| &node.name));
    let channels = FxHashSet::from_iter(scenario.region.channels.iter().map(|channel| &channel.name));
    Ok(summary.nodes.keys().all(|name| nodes.contains(name))
        && summary.channels.keys().all(|name| channels.contains(name)))
}

/// Until when every node's clock is right, and those of these residents' devices.
fn clocks_right_until(options: &Options, first_step: Micros, devices: &[ResidentId]) -> Micros {
    let steps = options.clock_steps.iter().filter(|(_, who, shift_s)| devices.contains(who) && *shift_s != 0);
    steps.map(|&(at, ..)| micros(at)).fold(first_step, Micros::min)
}

pub struct Checker<'a> {
    scenario: &'a Scenario,
    options: Options,
    ledger: Ledger,
    past: Past<'a>,
    marks: Vec<Mark>,
    backups: Backups,
    findings: Findings,
}

impl<'a> Checker<'a> {
    /// Reads the whole timeline.
    pub fn new(scenario: &'a Scenario, options: Options) -> Result<Self, FileError> {
        let mut past = Past::new(scenario, f64::INFINITY);
        let ledger = Ledger::read(scenario, &mut past)?;
        let (marks, backups, findings) = Default::default();
        Ok(Self { scenario, options, ledger, past, marks, backups, findings })
    }

    /// Events must come in the history's order.
    pub fn record(&mut self, event: &Event) {
        let at = micros(event.at);
        match event.what {
            What::Accepted { ref id, pos } => self.answer(at, id, Answer::Accepted { pos }),
            What::Refused { ref id, reason, .. } => self.answer(at, id, Answer::Refused(reason)),
            What::Delivered { ref id } => self.answer(at, id, Answer::Delivered),
            What::Expired { ref id, pos } => self.answer(at, id, Answer::Expired { pos }),
            What::Shown { place, digest } => self.mark(at, place, Sight::Shown(digest)),
            What::Pending(place) => self.mark(at, place, Sight::Pending),
            What::Missing(place) => self.mark(at, place, Sight::Missing),
            What::Overdue { ref id, is_so } => self.answer(at, id, Answer::Overdue(is_so)),
            What::Untimed { ref id } => {
                let entry = self.ledger.by_id.get(id).map(|&index| &self.ledger.entries[index]);
                let is_label = entry.is_some_and(|entry| self.may_stay_untimed(entry, at));
                self.answer(at, id, Answer::Untimed { is_label })
            }
            What::GapOverdue(place) => self.mark(at, place, Sight::Overdue),
            // That stands for a label only once a clock that could have timed the gap has been set wrong.
            What::GapUntimed(place) => {
                let right_until =
                    clocks_right_until(&self.options, self.ledger.first_clock_step, &[place.from, place.to]);
                self.mark(at, place, if right_until <= at { Sight::Overdue } else { Sight::Pending })
            }
            What::Replaced { ref id } => self.answer(at, id, Answer::Replaced),
            What::Stopped { ref id } => {
                self.ledger.groups.stop(id, &mut self.findings);
                self.answer(at, id, Answer::Stopped)
            }
            What::Skipped(place) => self.mark(at, place, Sight::Skipped),
            What::Posted { ref id } => self.ledger.groups.post(id, &mut self.findings),
            What::Listed(ref listing) => self.ledger.groups.list(at, listing, &mut self.findings),
            What::Wrote(ref message) => {
                self.ledger.groups.copy(message, &mut self.findings);
                if !self.ledger.add(at, (**message).clone()) {
                    self.findings
                        .add(Fault::Invented, || format!("a second {}", quoted(&message.id.to_string())));
                }
            }
            What::Called { ref id, desk, digest } => {
                self.ledger.calls.show(at, id, desk, digest, &mut self.findings)
            }
            What::Answered { ref id } => self.ledger.calls.answer(at, id, &mut self.findings),
            What::Alerted { ref id, resident, digest } => {
                self.ledger.alerts.show(at, id, resident, digest, &mut self.findings)
            }
            What::Registered(_) | What::LookedUp(..) | What::Found(..) => {
                self.ledger.register.record(at, &event.what, &mut self.findings)
            }
            What::Withheld { ref id } => self.answer(at, id, Answer::Withheld),
            What::Vacant(place) => self.mark(at, place, Sight::Vacant),
            What::Forked(place) => self.mark(at, place, Sight::Forked),
            What::Above(place, below) => self.mark(at, place, Sight::Above(below)),
            What::Restored { from, to } => self.mark(at, Place { from, to, pos: 0 }, Sight::Notice),
            What::BackupApp(who) => {
                self.ledger.groups.back_up(who);
                self.backups.make(who, at, &self.ledger.entries, &self.marks)
            }
            What::RestoreApp(who) if self.ledger.restored.contains_key(&who) => {
                self.ledger.calls.forget(who);
                self.ledger.alerts.forget(who);
                self.ledger.groups.restore(who);
                self.backups.restore(who, at, &mut self.ledger.entries, &mut self.marks)
            }
            What::RestoreApp(_) => self.findings.add(Fault::FalseRestore, || format!("at {:?}", event.at)),
        }
    }

    fn mark(&mut self, at: Micros, place: Place, sight: Sight) {
        let is_restored =
            |who| self.ledger.restored.get(who).is_some_and(|&(first, _)| !clearly_before(at, first));
        let is_true = match sight {
            Sight::Notice | Sight::Above(_) => [place.from, place.to].iter().any(is_restored),
            Sight::Forked | Sight::Vacant => [place.from].iter().any(is_restored),
            _ => true,
        };
        if !is_true {
            return self.findings.add(Fault::FalseRestore, || describe_place(self.scenario, place));
        }
        self.marks.push(Mark { place, at, sight });
    }

    fn answer(&mut self, at: Micros, id: &MessageId, answer: Answer) {
        let Some(&index) = self.ledger.by_id.get(id) else {
            return self.findings.add(Fault::Invented, || format!("message {}", quoted(&id.to_string())));
        };
        let entry = &self.ledger.entries[index];
        // Only a restore since the send, or a wrong clock, excuses an app that can't time a message.
        let is_early = match answer {
            Answer::Untimed { .. } => !self
                .ledger
                .restored
                .get(&entry.from)
                .is_some_and(|&(first, last)| !clearly_before(at, first) && entry.sent <= last),
            _ => matches!(answer, Answer::Overdue(true)) && clearly_before(at, entry.expiry),
        };
        if is_early && at < clocks_right_until(&self.options, self.ledger.first_clock_step, &[entry.from]) {
            self.findings.add(Fault::OverdueEarly, || entry.describe());
        }
        if matches!(answer, Answer::Replaced)
            && entry.memory.is_accepted
            && !self.ledger.replacements_of(index).any(|later| later.memory.is_accepted)
        {
            self.findings.add(Fault::ReplacedWithoutCause, || entry.describe());
        }
        let rules = self.rules_for(entry);
        let is_taken_back =
            matches!(answer, Answer::Overdue(false)) && entry.overdue <= rules.label_due(entry);
        let again = is_taken_back.then(|| self.overdue_again(entry, at)).flatten();
        let entry = &mut self.ledger.entries[index];
        entry.overdue_again = again.unwrap_or(entry.overdue_again);
        rules.record(entry, at, answer, &mut self.findings);
    }

    /// Whether, from now until its label is due, a clock is wrong or its sender has no gateway to ask.
    fn may_stay_untimed(&self, entry: &Entry, now: Micros) -> bool {
        let due = self.rules_for(entry).label_due(entry).max(now + REPORT_WITHIN);
        clocks_right_until(&self.options, self.ledger.first_clock_step, &[entry.from]) <= due
            || !self.past.has_gateway(entry.from, now as f64 / 1e6..due as f64 / 1e6)
    }

    /// For a label that is taken back now: when its sender's clock will come to the expiry. `None` unless that clock has
    /// been put back since the label, to before the expiry.
    fn overdue_again(&self, entry: &Entry, now: Micros) -> Option<Micros> {
        let own = self.options.clock_steps.iter().filter(|step| step.1 == entry.from);
        let mut steps = Vec::from_iter(own.map(|&(at, _, shift_s)| (micros(at), shift_s)));
        steps.retain(|&(at, _)| at > entry.sent);
        steps.sort_by_key(|&(at, _)| at);
        let (past, later) = steps.split_at(steps.partition_point(|&(at, _)| at <= now));
        let after =
            |expiry: Micros, shift_s: i64| expiry.saturating_add_signed(shift_s.saturating_mul(-1_000_000));
        let expiry = after(entry.expiry, past.iter().map(|&(_, shift_s)| shift_s).sum());
        let is_put_back = past.iter().any(|&(at, shift_s)| shift_s < 0 && at >= entry.overdue);
        let step = |expiry, &(at, shift_s)| if at < expiry { after(expiry, shift_s).max(at) } else { expiry };
        (is_put_back && now < expiry).then(|| later.iter().fold(expiry, step))
    }

    fn rules_for(&self, entry: &Entry) -> SenderRules {
        let restored = self.ledger.restored.get(&entry.from).map(|&(_, last)| last);
        let before_restore = entry.sent..=restored.unwrap_or(0);
        let steps = self.options.clock_steps.iter();
        let put_back: Micros = steps
            .filter(|&&(at, who, shift_s)| {
                who == entry.from && shift_s < 0 && before_restore.contains(&micros(at))
            })
            .map(|(.., shift_s)| micros(Duration::from_secs(shift_s.unsigned_abs())))
            .sum();
        SenderRules {
            unseen: put_back.min(before_restore.end().saturating_sub(entry.sent)),
            running_since: self.ledger.running_since(entry.from),
            stores_fill: self.options.full_stores,
            is_untold: self.options.untold.contains(&entry.from),
            restored,
        }
    }

    pub fn finish(mut self, summary: &Summary) -> Report {
        let ended = (summary.ended_s * 1e6).round() as Micros;
        // Sorting the entries voids this index, and the sorts need the room.
        self.ledger.by_id = Default::default();
        let unfinished = self.judge_length(ended);
        // A run that was stopped never wrote the rest of its timeline's messages, calls and alerts.
        [&mut self.ledger.calls, &mut self.ledger.alerts].into_iter().for_each(|it| it.end_at(ended));
        self.ledger.register.end_at(ended);
        self.ledger.entries.retain(|entry| entry.sent <= ended || entry.is_answered());
        self.judge_conversations(ended);
        for entry in &self.ledger.entries {
            self.rules_for(entry).conclude(entry, ended, &mut self.findings);
        }
        if unfinished.is_none() {
            self.ledger.calls.require_readers(self.options.calls_may_wait, &mut self.findings);
            self.ledger.groups.conclude(&mut self.findings);
        }
        self.past.ended_s = summary.ended_s;
        let (figures, stalled) = Figures::of(&self.past, &self.ledger, summary);
        let stalled = stalled.filter(|_| self.options.fails_stalls);
        let over_duty = summary.channels.values().map(|channel| channel.over_duty).sum();
        Report {
            figures,
            broken: self.findings.0,
            over_duty,
            unfinished,
            stalled,
            limits: self.options.limits,
        }
    }

    /// A run that stops early, or does nothing, would otherwise keep every promise.
    fn judge_length(&mut self, ended: Micros) -> Option<Unfinished> {
        let Ledger { entries, calls, alerts, plans, last_step, end, .. } = &self.ledger;
        let is_over = entries.iter().all(Entry::is_settled)
            && calls.iter().all(|call| call.first_shown != NEVER)
            && !alerts.waits_of_all(self.scenario).contains(&NEVER)
            && plans.is_empty();
        let due = *if is_over { last_step } else { end };
        if ended < due {
            return Some(Unfinished { ended_s: ended as f64 / 1e6, due_s: due as f64 / 1e6 });
        }
        if !entries.is_empty() && !entries.iter().any(Entry::is_answered) {
            self.findings.add(Fault::NothingAnswered, || entries[0].describe());
        }
        None
    }

    fn judge_conversations(&mut self, ended: Micros) {
        let (entry_pair, mark_pair) =
            (|entry: &Entry| (entry.from, entry.to), |mark: &Mark| (mark.place.from, mark.place.to));
        // Both sorts are stable, so each conversation keeps its order in time.
        self.ledger.entries.sort_by_cached_key(|entry| (entry_pair(entry), entry.rank));
        self.marks.sort_by_key(mark_pair);
        let running_since = Vec::from_iter(
            (0..self.scenario.residents.len()).map(|it| self.ledger.running_since(ResidentId(it as _))),
        );
        let (mut entries, mut marks) = (&mut self.ledger.entries[..], &self.marks[..]);
        while let Some(pair) =
            entries.first().map(entry_pair).into_iter().chain(marks.first().map(mark_pair)).min()
        {
            let (sends, screen);
            let count = entries.iter().take_while(|entry| entry_pair(entry) == pair).count();
            (sends, entries) = entries.split_at_mut(count);
            (screen, marks) = marks.split_at(marks.iter().take_while(|mark| mark_pair(mark) == pair).count());
            let right_until =
                clocks_right_until(&self.options, self.ledger.first_clock_step, &[pair.0, pair.1]);
            let first_expiry = sends.iter().map(|send| send.expiry).min().unwrap_or(0);
            let too_early = first_expiry.min(right_until);
            for mark in screen
                .iter()
                .filter(|mark| matches!(mark.sight, Sight::Overdue) && clearly_before(mark.at, too_early))
            {
                self.findings.add(Fault::OverdueEarly, || describe_place(self.scenario, mark.place));
            }
            let mut conversation =
                Conversation { scenario: self.scenario, sends, marks: screen, findings: &mut self.findings };
            conversation.judge_overdue_gaps(running_since.get(pair.1.index()).map_or(NEVER, |&it| it), ended);
            if [pair.0, pair.1].iter().any(|who| self.ledger.restored.contains_key(who)) {
                conversation.judge_by_content(ended);
            } else {
                conversation.judge(ended);
            }
        }
    }
}
