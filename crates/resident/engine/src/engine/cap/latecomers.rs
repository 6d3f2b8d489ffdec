//! Applying a file to an alert that comes after it was opened.
//!
//! Readers apply by themselves every file that an alert tells of. This is for what they can't know: a file that changed
//! nothing when it was opened, and the edge of an outline. It only ever ends a warning, or narrows it.

use harbor_alert::Message;

use super::history::{History, Record};
use super::opening::follows_everywhere;
use super::steps::{Standing, Steps};
use super::{Engine, memos, sources};
use crate::api::{Cause, Problem};

impl Engine {
    /// Call when the gateway has given its alerts, and after each further one.
    pub(in crate::engine) fn apply_cap_to_latecomers(&mut self) -> Result<(), Problem> {
        if !self.client.as_ref().is_some_and(|it| it.is_alerter()) {
            return Ok(());
        }
        // What is signed for one alert may settle others.
        let mut tried = Vec::new();
        while self.apply_cap_to_another(&mut tried)? {}
        Ok(())
    }

    fn apply_cap_to_another(&mut self, tried: &mut Vec<String>) -> Result<bool, Problem> {
        let (times, alerts) = (self.times_by_clocks(), self.describe_alerts(self.revisable()));
        let (in_force, read) =
            (self.standing_among(&alerts)?, memos::load(&self.store, times.now_s, &alerts)?);
        let told = self.told_messages()?;
        let mut untried = in_force.iter().filter(|it| !tried.contains(&it.alert.id));
        let due = untried.find_map(|it| Some((it, steps_for(times.passed_s, it, &read, &told)?)));
        let Some((standing, (mut steps, record, history))) = due else { return Ok(false) };
        tried.push(standing.alert.id.clone());
        let name = record.message().name;
        steps.carrying = in_force.iter().filter(|it| it.file() == Some(name)).cloned().collect();
        let source = sources::of(&record, &history, &self.published_messages()?, false);
        // Any other refusal is one that the alerter hears on opening the file again.
        if let Err(problem) = self.sign_steps(&steps, &source, times, None)
            && problem.cause == Cause::Storage
        {
            return Err(problem);
        }
        let now = self.now;
        self.resident()?.0.drive(now)?;
        for mut record in history.read.into_iter().filter(|it| !has_seen(it, standing)) {
            record.seen.get_or_insert_default().extend(standing.mark());
            memos::save(&self.store, &record)?;
        }
        Ok(true)
    }
}

fn has_seen(record: &Record, standing: &Standing) -> bool {
    record.seen.as_ref().zip(standing.mark()).is_none_or(|(seen, mark)| seen.contains(&mark))
}

/// What the files that this app has `read` do to the alert, if anything, with the latest of them and all that count.
fn steps_for(
    passed_s: i64,
    standing: &Standing,
    read: &[Record],
    told: &[Message],
) -> Option<(Steps, Record, History)> {
    let (all, name) = (History::new(read.to_vec(), told), standing.file()?);
    let incident = all.incident(told.iter().find(|it| it.name == name)?);
    // An alerter may have overruled a file by hand, and a crash may have kept an update's memo and not its words.
    let is_as_filed = standing.signed.dossier().is_some_and(|it| !it.is_by_hand);
    let counts = |it: &Record| !has_seen(it, standing) || is_as_filed && (it.was_idle || it.is_cancellation);
    let (own, mut others): (Vec<_>, Vec<_>) =
        all.read_of(&incident).into_iter().partition(|(_, it)| it.name == name);
    let is_in_doubt = |it: &Record| follows_everywhere(it, it.nodes.as_ref(), standing.nodes.len(), standing);
    others.retain(|(it, _)| counts(it) && !is_in_doubt(it));
    let latest = others.iter().max_by_key(|(_, it)| it.name.sent_s)?.0.clone();
    let counted = own.into_iter().chain(others).map(|(it, _)| it.clone()).collect();
    let told = Vec::from_iter(told.iter().filter(|it| is_as_filed || it.name == name).cloned());
    let history = History::new(counted, &told);
    let steps = Steps::new(passed_s, &latest, Vec::new(), &history, std::slice::from_ref(standing));
    (!steps.is_empty()).then_some((steps, latest, history))
}
