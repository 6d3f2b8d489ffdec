//! Issuing, updating and cancelling alerts as CAP files say.
//!
//! `parts` gives each area of a message its own words, `history` says what the message leaves of earlier ones, and
//! `steps` turns both into alerts to sign. `times` says which clock each of them goes by, and `latecomers` applies a file
//! to alerts that come after it.

mod cover;
mod history;
mod latecomers;
mod memos;
mod parts;
mod remarks;
mod sources;
mod steps;
mod times;

use harbor_alert::{Extras, MOST_CURRENT, Source};
use harbor_cap::Message;
use harbor_client::{AlertStanding, Client, KnownAlert, Term};

use self::cover::Cover;
use self::history::{Incident, Nodes, Record, digest};
use self::parts::Part;
use self::sources::Carrier;
use self::steps::{Issue, Standing, Steps};
use self::times::{CLOCK_SLACK_S, Times, narrow};
use super::{Engine, Region};
use crate::api::{Alert, AlertDraft, AlertState, CapOrder, Cause, Problem};

/// What a file would do.
#[derive(Default)]
struct Reading {
    record: Record,
    /// What has become of it, if it has been issued before. It then has no steps.
    issued: Option<Alert>,
    steps: Steps,
    times: Times,
    /// It has no steps either, if the alerter must say which of these times it is.
    unsure_s: Option<[i64; 2]>,
    source: Source,
    cautions: Vec<String>,
}

impl Engine {
    pub(super) fn read_cap(
        &self,
        file: &[u8],
        everywhere: bool,
        told_s: Option<u32>,
    ) -> Result<CapOrder, Problem> {
        let (Reading { record, issued, steps, times, unsure_s, cautions, .. }, (_, region)) =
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
        let Reading { mut record, issued, steps, times, unsure_s, source, .. } =
            self.study_cap(file, everywhere, told_s)?;
        if let Some(issued) = issued {
            return Ok(vec![issued]);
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
        for Standing { alert, nodes, .. } in &steps.cancels {
            let ended = self.revisable().find(|it| it.signed.line.begun_s == alert.thread);
            let source =
                sources::of_cancellation(source, ended.and_then(|it| it.signed.alert().extras.source));
            let sequels = steps.sequels(nodes, &signed, times);
            let extras = Extras { sequels, source, ..Extras::default() };
            cancelled.push(self.sign_new_alert(Some(alert.thread), None, extras, Some(term))?);
        }
        // New threads go first, so that revisions can name them.
        let mut issues = Vec::from_iter(steps.issues.iter().enumerate());
        issues.sort_by_key(|(_, issue)| issue.replaced.is_some());
        for (place, issue) in issues {
            let lost = issue.replaced.as_ref().map(|it| &it.nodes - &issue.part.nodes).unwrap_or_default();
            let (draft, sequels) = (issue.draft(self.viewer()?.1), steps.sequels(&lost, &signed, times));
            let extras = Extras {
                sequels,
                source: (place < steps.own_issues).then(|| source.clone()),
                ..Extras::default()
            };
            let Part { is_open, start_s, end_s, .. } = issue.part;
            let term = (!is_open).then(|| Term { date_s: narrow(start_s), end_s: end_s.map(narrow), ..term });
            // Two files may have the same words, and the memos tell a repeat.
            signed[place] = self.sign_new_alert(draft.thread, Some(self.warning_of(draft)?), extras, term)?;
        }
        Ok(signed.into_iter().chain(cancelled).flatten().collect())
    }

    fn study_cap(&self, file: &[u8], everywhere: bool, told_s: Option<u32>) -> Result<Reading, Problem> {
        let (_, region) = self.viewer()?;
        if self.client.as_ref().is_some_and(|client| client.is_displaced()) {
            return Err(Problem::invalid(
                "another device has this identity, and may have issued alerts; use this device, and open the file again",
            ));
        }
        let mut message = Message::read(file).map_err(Problem::invalid)?;
        let times @ Times { passed_s, now_s, .. } = self.times_for(&message, told_s);
        let (blocks, doubt) =
            (message.infos.clone(), told_s.is_none().then(|| self.doubt_for(times, &message)));
        let begun_s = doubt.map_or(now_s, |doubt| doubt.begun_s);
        message.infos.iter_mut().for_each(|info| _ = info.effective_s.take_if(|at_s| *at_s <= begun_s));
        let alerts = self.alerts_at(passed_s);
        let mut known = memos::load(&self.store, now_s, &alerts)?;
        let mut record = record_of(now_s, &message);
        self.ensure_within_reach(&record)?;
        let carriers = self.carriers(region);
        record.seen =
            Some(carriers.iter().filter(|it| it.is_listed_in(&alerts)).map(Carrier::name).collect());
        sources::recall(&mut known, &record, carriers);
        let before = take_record(&mut known, &message);
        (record.threads, record.is_recalled) = (before.threads.clone(), before.is_recalled);
        let issued = self.outcome_of(&before, &record, &alerts)?;
        if issued.is_some() && !message.is_cancellation && record.early_blocks >= before.early_blocks {
            // Its alert doesn't say what it drew, which a cancellation for a part of that needs.
            if before.has_lost_outline()
                && place(times, region, everywhere, &mut message, &mut record, &known).is_ok()
            {
                let (outcome, early_blocks) = (before.outcome, before.early_blocks);
                memos::save(&self.store, &Record { outcome, early_blocks, ..record.clone() })?;
            }
            return Ok(Reading { record, issued, ..Reading::default() });
        }

        let unsure_s =
            doubt.map(|it| it.question(region, &message, &blocks, everywhere)).transpose()?.flatten();
        if unsure_s.is_some() {
            return Ok(Reading { record, unsure_s, ..Reading::default() });
        }
        let parts = place(times, region, everywhere, &mut message, &mut record, &known)?;
        let in_force = self.standing_among(&alerts)?;
        let steps = Steps::new(passed_s, &record, parts, &known, &in_force);
        if steps.is_empty() && issued.is_some() {
            return Ok(Reading { record, issued, ..Reading::default() });
        } else if steps.is_empty() {
            // The files that it replaces may be opened after it.
            if !record.references.is_empty() {
                memos::save(&self.store, &record)?;
            }
            return Err(match remarks::what_is_lacking(&record, &known, &steps) {
                Some(lack) => Problem::new(Cause::NotFound, format_args!("the file cancels nothing: {lack}")),
                None => remarks::why_no_warning(now_s, &message, &record),
            });
        }
        if issued.is_none() {
            ensure_not_overtaken(now_s, &record, &known, &alerts)?;
        }
        self.ensure_all_can_be_issued(&steps, in_force.iter().filter(|it| it.alert.is_own).count())?;
        let mut cautions = remarks::cautions(times, &message, &record, &steps);
        cautions.extend(remarks::what_is_lacking(&record, &known, &steps));
        let source = sources::of(&record, &known);
        Ok(Reading { record, issued: None, steps, times, unsure_s, source, cautions })
    }

    /// One that may have been in force then still may be, unless its age has ended it.
    fn alerts_at(&self, passed_s: i64) -> Vec<Alert> {
        let doubt = |known: KnownAlert| {
            let alert = known.signed.alert();
            let may_last = alert.warning.as_ref().is_some_and(|it| {
                known.age.as_secs() < it.lifetime_s.into()
                    && passed_s < i64::from(alert.start_s()) + i64::from(it.lifetime_s)
            });
            let is_unsure = known.standing == AlertStanding::Expired && may_last;
            KnownAlert { standing: if is_unsure { AlertStanding::Unsure } else { known.standing }, ..known }
        };
        self.describe_alerts(self.revisable().map(doubt))
    }

    /// Those of every alerter whom the plan lists.
    fn revisable(&self) -> impl Iterator<Item = KnownAlert> {
        self.client.iter().flat_map(|client| {
            client.alerts(self.now).filter(|KnownAlert { signed, standing, .. }| {
                *standing != AlertStanding::Withdrawn
                    && client.line_begun_at(signed.line.begun_s) == Some(signed.line)
            })
        })
    }

    fn ensure_within_reach(&self, message: &Record) -> Result<(), Problem> {
        let is_out_of_reach = |client: &Client<_>| {
            client.alerts(self.now).any(|KnownAlert { signed, standing, .. }| {
                standing.is_in_force()
                    && client.line_begun_at(signed.line.begun_s) != Some(signed.line)
                    && signed.alert().extras.source.is_some_and(|source| sources::is_named(&source, message))
            })
        };
        match self.client.iter().any(is_out_of_reach) {
            true => Err(Problem::invalid(
                "it is about a colleague’s alert that has the same number as another, as both began in one second; that colleague must open it",
            )),
            false => Ok(()),
        }
    }

    /// The alert that stands for an earlier reading of the same message, if that was issued.
    fn outcome_of(
        &self,
        before: &Record,
        message: &Record,
        alerts: &[Alert],
    ) -> Result<Option<Alert>, Problem> {
        // A crash may have kept the memo, and not the alert.
        let outcome = before.outcome.filter(|&(thread, issued_s)| self.has_signed(thread, issued_s));
        let Some((thread, _)) = outcome else { return Ok(None) };
        let listed = alerts.iter().find(|alert| alert.thread == thread);
        // A block may take effect long after the first has ended.
        if listed.is_none() && message.early_blocks >= before.early_blocks {
            return Err(Problem::invalid("it has been issued already, and that alert has ended"));
        }
        if before.texts.is_some() && before.texts != message.texts {
            return Err(Problem::invalid(
                "a file with this identifier and <sent>, but other words, has been issued; a correction needs a later <sent>",
            ));
        }
        Ok(listed.cloned())
    }

    fn carriers(&self, region: &Region) -> Vec<Carrier> {
        let carrier = |KnownAlert { signed, last_warning, .. }| {
            let (source, warning) = (signed.alert().extras.source?, last_warning.as_ref());
            let nodes =
                region.warnable().filter(|&node| warning.is_some_and(|it| it.area.contains(node))).collect();
            let (version, is_test) =
                ((signed.thread.begun_s, signed.issued_s), warning.is_some_and(|it| it.is_test));
            Some(Carrier { source, version, is_test, nodes })
        };
        self.revisable().filter_map(carrier).collect()
    }

    /// Whether the thread has a version of at least this date.
    fn has_signed(&self, begun_s: u32, issued_s: u32) -> bool {
        self.revisable().any(|it| it.signed.thread.begun_s == begun_s && it.signed.issued_s >= issued_s)
    }

    fn standing_among(&self, alerts: &[Alert]) -> Result<Vec<Standing>, Problem> {
        let (_, region) = self.viewer()?;
        let standing = |KnownAlert { signed, .. }| {
            let alert = alerts.iter().find(|alert| alert.thread == signed.thread.begun_s)?;
            let is_in_force = matches!(alert.state, AlertState::Current | AlertState::Unsure);
            is_in_force.then(|| Standing::new(region, alert.clone(), signed.alert().start_s()))
        };
        Ok(self.revisable().filter_map(standing).collect())
    }

    fn ensure_all_can_be_issued(&self, steps: &Steps, in_force: usize) -> Result<(), Problem> {
        for issue in &steps.issues {
            self.warning_of(issue.draft(self.viewer()?.1))?.check().map_err(Problem::invalid)?;
        }
        let in_force = in_force.saturating_add_signed(steps.growth());
        if in_force > MOST_CURRENT {
            return Err(Problem::invalid(format_args!(
                "it would leave {in_force} alerts in force, with one for each area that has its own words, and an app may have {MOST_CURRENT}"
            )));
        }
        Ok(())
    }
}

fn ensure_not_overtaken(
    now_s: i64,
    message: &Record,
    known: &[Record],
    alerts: &[Alert],
) -> Result<(), Problem> {
    let incident = Incident::of(message, known);
    // A date that a fast clock gave says nothing of what came before it.
    let mut dated = alerts.iter().filter(|alert| i64::from(alert.issued_s) <= now_s + CLOCK_SLACK_S);
    match dated.find(|alert| incident.may_have_overtaken(message, alert)) {
        Some(Alert { thread, .. }) => Err(Problem::invalid(format_args!(
            "it was sent before alert {thread} was last changed, and an earlier release kept no date of the file that did so; if this is the latest, change the alert yourself"
        ))),
        None => Ok(()),
    }
}

/// Takes out the record of an earlier reading of this message.
fn take_record(known: &mut Vec<Record>, message: &Message) -> Record {
    let is_revision_of_itself = message.references.iter().any(|it| it.id == message.name.id);
    let is_same = |it: &mut Record| match it.name.sent_s {
        Some(_) => it.name == message.name,
        None => it.name.id == message.name.id && !is_revision_of_itself,
    };
    known.extract_if(.., is_same).next().unwrap_or_default()
}

/// Notes where the message applies, and returns what it says to the nodes at which no other has replaced it.
fn place(
    times: Times,
    region: &Region,
    everywhere: bool,
    message: &mut Message,
    record: &mut Record,
    known: &[Record],
) -> Result<Vec<Part>, Problem> {
    // A plan with no origin can't place an outline, which a cancellation can do without.
    if message.is_cancellation && region.plan.region.origin.is_none() {
        message.infos.iter_mut().for_each(|info| info.shapes.clear());
    }
    let areas = parts::locate(region, &message.infos, everywhere)?;
    record.nodes = everywhere.then(|| region.warnable().collect()).or(union(&areas));
    if record.nodes.is_some() && !everywhere {
        record.cover = Some(Cover::of(region, &message.infos, message.is_cancellation)?);
    }
    parts::fill_in_expiry(times, message, &areas);
    let warnings = if message.is_cancellation { &[][..] } else { &message.infos };
    parts::ensure_effective(times.now_s, warnings)?;
    let warnings = if parts::has_expired(times.now_s, warnings) { &[] } else { warnings };
    let unreplaced = Incident::of(record, known).remains(record, region.warnable().collect());
    Ok(parts::divide(times, warnings, &areas, unreplaced))
}

/// `None` unless every block draws its area.
fn union(areas: &[Option<Nodes>]) -> Option<Nodes> {
    let drawn = areas.iter().cloned().collect::<Option<Vec<_>>>().filter(|areas| !areas.is_empty())?;
    Some(drawn.into_iter().flatten().collect())
}

fn record_of(now_s: i64, message: &Message) -> Record {
    let infos = || message.infos.iter();
    let shapes = infos().flat_map(|info| &info.shapes);
    Record {
        name: message.name.clone(),
        references: message.references.clone(),
        is_test: message.is_test,
        is_cancellation: message.is_cancellation,
        early_blocks: infos().filter_map(|info| parts::early_minutes(now_s, info)).count(),
        places: digest(infos().flat_map(|info| info.places.clone())),
        shapes: digest(shapes.map(|shape| serde_json::to_string(shape).expect("a shape has no map"))),
        texts: digest(infos().flat_map(|info| [&*info.paragraphs, &info.captions].concat())),
        read_s: now_s,
        expires_s: infos()
            .map(|info| info.expires_s)
            .collect::<Option<Vec<_>>>()
            .and_then(|all| all.into_iter().max()),
        ..Record::default()
    }
}
