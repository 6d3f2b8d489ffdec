//! Applying a file to an alert that comes after it was opened, as from another device or from across a partition.

use harbor_alert::Source;
use harbor_client::{AlertStanding, KnownAlert};

use super::history::{Incident, Record};
use super::sources::{self, Carrier};
use super::steps::{Standing, Steps};
use super::times::Times;
use super::{Engine, memos};
use crate::api::{Cause, Problem};

impl Engine {
    /// Call when the gateway has given its alerts, and after each further one.
    pub(in crate::engine) fn apply_cap_to_latecomers(&mut self) -> Result<(), Problem> {
        if !self.client.as_ref().is_some_and(|it| it.is_alerter()) {
            return Ok(());
        }
        self.cancel_late_twins()?;
        self.part_shared_threads()?;
        let (times, alerts) = (self.times_by_clocks(), self.describe_alerts(self.revisable()));
        let (in_force, mut read) =
            (self.standing_among(&alerts)?, memos::load(&self.store, times.now_s, &alerts)?);
        for carrier in self.carriers(self.viewer()?.1) {
            let Some((place, steps, source)) = steps_for(times.passed_s, &carrier, &read, &in_force) else {
                continue;
            };
            // Any other refusal is one that the alerter hears on opening the file again.
            if let Err(problem) = self.sign_steps(&steps, &source, times, None)
                && problem.cause == Cause::Storage
            {
                return Err(problem);
            }
            let now = self.now;
            self.resident()?.0.drive(now)?;
            read[place].seen.get_or_insert_default().push(carrier.name());
            memos::save(&self.store, &read[place])?;
        }
        Ok(())
    }

    fn cancel_late_twins(&mut self) -> Result<(), Problem> {
        let (me, all) = (self.viewer()?.0.key, Vec::from_iter(self.revisable()));
        let cancelled =
            all.iter().filter(|it| it.standing == AlertStanding::Cancelled && it.signed.thread.key == me);
        let is_due = |it: &&KnownAlert| {
            it.standing.is_in_force() && cancelled.clone().any(|own| own.is_revised_twin_of(it))
        };
        for twin in all.iter().filter(is_due) {
            match self.sign_alert(Some(twin.signed.line.begun_s), None) {
                Err(problem) if problem.cause == Cause::Storage => return Err(problem),
                _ => {}
            }
        }
        Ok(())
    }

    /// Across a cut, two alerters may each give a warning's one thread to the update for their own part of its area.
    fn part_shared_threads(&mut self) -> Result<(), Problem> {
        let (now, times) = (self.now, self.times_by_clocks());
        for displaced in Vec::from_iter(self.resident()?.0.displaced_alerts(now)) {
            let Some((steps, source)) = self.parting_of(times, displaced) else { continue };
            match self.sign_steps(&steps, &source, times, None) {
                Err(problem) if problem.cause == Cause::Storage => return Err(problem),
                _ => self.resident()?.0.drive(now)?,
            }
        }
        Ok(())
    }

    fn parting_of(&self, times: Times, displaced: KnownAlert) -> Option<(Steps, Source)> {
        let (region, signed) = (self.viewer().ok()?.1, displaced.signed.clone());
        let (source, carriers) = (signed.alert().extras.source?, self.carriers(region));
        let theirs = &carriers.iter().find(|it| it.version.0 == signed.thread.begun_s)?.source;
        // Anything else that theirs has replaced may itself have replaced ours.
        let is_sibling = !theirs.is_amended()
            && theirs.references.iter().all(|it| *it != source.name && source.references.contains(it));
        (is_sibling && carriers.iter().all(|it| it.source.name != source.name)).then_some(())?;

        let alerts = self.describe_alerts(self.revisable());
        let taker = self
            .standing_among(&alerts)
            .ok()?
            .into_iter()
            .find(|it| it.alert.thread == signed.thread.begun_s)?;
        let own = Standing::new(
            region,
            self.describe_alerts([displaced].into_iter()).pop()?,
            signed.alert().start_s(),
        );
        let mut known = memos::load(&self.store, times.now_s, &alerts).ok()?;
        sources::recall(&mut known, &Record::default(), carriers);
        let record = known.iter().find(|it| sources::is_of(&source, it))?;
        let nodes = Incident::of(record, &known).remains(record, &own.nodes - &taker.nodes);
        (!nodes.is_empty()).then(|| (Steps::parting(times.passed_s, &own, nodes, &taker), source))
    }
}

/// The latest file of its incident that has yet to be applied to the alert, and what that does to it.
///
/// Only files that this app has `read` count. Of a colleague's, some alerts may have come and others be on their way.
fn steps_for(
    passed_s: i64,
    carrier: &Carrier,
    read: &[Record],
    in_force: &[Standing],
) -> Option<(usize, Steps, Source)> {
    let standing = in_force.iter().find(|it| it.alert.thread == carrier.version.0)?;
    let mut known = read.to_vec();
    sources::recall(&mut known, &Record::default(), vec![carrier.clone()]);
    let carried = known.iter().find(|it| sources::is_of(&carrier.source, it))?;
    let later =
        |it: &&Record| it.seen.is_some() && it.name != carried.name && it.name.sent_s >= carried.name.sent_s;
    let message = Incident::of(carried, &known).members().filter(later).max_by_key(|it| it.name.sent_s)?;
    // A colleague who had not heard of a Cancel may have signed the same warning again, for another part of its area.
    let may_be_undone = message.is_cancellation && !standing.alert.is_own && !carrier.source.is_amended();
    message.seen.as_ref().filter(|seen| may_be_undone || !seen.contains(&carrier.name()))?;
    let carries_it = |it: &&Standing| message.threads.iter().any(|&(thread, _)| thread == it.alert.thread);
    let mut steps = Steps::new(passed_s, message, Vec::new(), &known, std::slice::from_ref(standing));
    steps.carrying = in_force.iter().filter(carries_it).cloned().collect();
    // If the older file has taken the later one's own thread, ending that would leave no warning at all.
    let is_due = !steps.is_empty() && !carries_it(&standing);
    read.iter()
        .position(|it| is_due && it.name == message.name)
        .map(|place| (place, steps, sources::of(message, &known)))
}
