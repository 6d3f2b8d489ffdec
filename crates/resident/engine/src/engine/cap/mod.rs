//! Issuing, updating and cancelling alerts as CAP files say.
//!
//! `opening` reads a file and places it, by the clock that `times` chooses. `study` then works out what it would do:
//! `parts` gives each area its own words and `details`, `history` and `known` have the rest of its incident, `by_hand` has what
//! alerters did with no file, and `steps` turns all that into alerts to sign. `latecomers` applies a file to alerts that
//! come after it.

mod by_hand;
mod cover;
mod details;
mod history;
mod hollow;
mod known;
mod latecomers;
mod memos;
mod opening;
mod parts;
mod remarks;
mod sources;
mod steps;
mod study;
mod times;

use harbor_alert::{Extras, Source, Warning};
use harbor_client::Term;

use self::parts::Part;
use self::steps::{Issue, Standing, Steps};
use self::study::Reading;
use self::times::{Times, narrow};
use super::Engine;
use crate::api::{Alert, AlertDraft, CapOrder, Problem};

impl Engine {
    pub(super) fn read_cap(
        &self,
        file: &[u8],
        everywhere: bool,
        told_s: Option<u32>,
    ) -> Result<CapOrder, Problem> {
        let (Reading { record, issued, steps, times, unsure_s, cautions, leaves, .. }, (_, region)) =
            (self.study_cap(file, everywhere, told_s)?, self.viewer()?);
        let draft =
            |issue: &Issue| AlertDraft { lifetime_s: issue.part.left_s(times.now_s), ..issue.draft(region) };
        let mut drafts = steps.issues[..steps.own_issues].iter().map(draft);
        let (draft, further_drafts) = (drafts.next(), drafts.collect());
        let lifts = steps.issues[steps.own_issues..].iter().filter_map(|it| it.lifted(region)).collect();
        let cancels = steps.cancels.into_iter().map(|it| it.alert).collect();
        Ok(CapOrder {
            name: record.name.id,
            issued,
            draft,
            further_drafts,
            cancels,
            lifts,
            leaves: leaves.unwrap_or_default(),
            unsure_s,
            cautions,
        })
    }

    pub(super) fn issue_cap(
        &mut self,
        file: &[u8],
        everywhere: bool,
        told_s: Option<u32>,
    ) -> Result<Vec<Alert>, Problem> {
        let Reading { mut record, issued, steps, times, unsure_s, source, leaves, .. } =
            self.study_cap(file, everywhere, told_s)?;
        if let Some(issued) = issued {
            return Ok(vec![issued]);
        }
        if let Some(alerts) = leaves {
            return self.keep_hollow_update(record.name, record.references).map(|()| alerts);
        }
        if unsure_s.is_some() {
            return Err(Problem::invalid(
                "what this file warns of depends on the time, of which this app is unsure; say what time it is",
            ));
        }
        // If its memo can't be kept, nothing is issued.
        memos::save(&self.store, &record)?;
        let alerts = self.sign_steps(&steps, &source, times, record.name.sent_s)?;
        let mut threads = alerts.iter().map(|alert| (alert.thread, alert.issued_s));
        (record.threads, record.outcome) = (threads.clone().take(steps.own_issues).collect(), threads.next());
        memos::save(&self.store, &record)?;
        Ok(alerts)
    }

    /// Returns the issues' alerts in order, and then the cancellations.
    fn sign_steps(
        &mut self,
        steps: &Steps,
        source: &Source,
        times: Times,
        sent_s: Option<i64>,
    ) -> Result<Vec<Alert>, Problem> {
        let term = Term { date_s: narrow(times.passed_s), sent_s: sent_s.map_or(0, narrow), end_s: None };
        let (mut signed, mut cancelled) = (vec![None; steps.issues.len()], Vec::new());
        // Cancellations make room, and leave nobody to a new thread, as that would have taken theirs.
        for ended in &steps.cancels {
            let (sequels, source) = (
                steps.sequels(&ended.nodes, &signed, times),
                sources::of_cancellation(ended.source(), source),
            );
            let extras = Extras { sequels, source: Some(source), ..Extras::default() };
            cancelled.push(self.sign_step(Some(ended), None, extras, Some(term))?);
        }
        // New threads go first, so that revisions can name them.
        let mut issues = Vec::from_iter(steps.issues.iter().enumerate());
        issues.sort_by_key(|(_, issue)| issue.revised().is_some());
        for (place, issue) in issues {
            let lost = issue.replaced.as_ref().map(|it| &it.nodes - &issue.part.nodes).unwrap_or_default();
            let (draft, sequels) = (issue.draft(self.viewer()?.1), steps.sequels(&lost, &signed, times));
            let source = match &issue.replaced {
                Some(narrowed) if place >= steps.own_issues => {
                    sources::of_narrowing(narrowed.source(), source)
                }
                _ => source.clone(),
            };
            let Part { is_open, start_s, end_s, .. } = issue.part;
            let term = (!is_open).then(|| Term { date_s: narrow(start_s), end_s: end_s.map(narrow), ..term });
            let warning = Some(self.warning_of(draft)?);
            // The gateway's clock and this device's differ on whether it has expired.
            let is_time_unsure =
                end_s.is_some_and(|end_s| (times.now_s + 1..=times.latest_s).contains(&end_s));
            let extras = Extras { sequels, source: Some(source), is_time_unsure, ..Extras::default() };
            signed[place] = self.sign_step(issue.replaced.as_ref(), warning, extras, term)?;
        }
        Ok(signed.into_iter().chain(cancelled).flatten().collect())
    }

    fn sign_step(
        &mut self,
        replaced: Option<&Standing>,
        warning: Option<Warning>,
        extras: Extras,
        term: Option<Term>,
    ) -> Result<Option<Alert>, Problem> {
        self.take_back_identity()?;
        let revised = replaced.map(|it| (it.alert.thread, it.signed.id));
        let now = self.now;
        let id = self.resident()?.0.issue_alert_with(now, revised, warning, extras, term)?.id;
        Ok(self.alert_with(id))
    }
}
