//! Working out what a file would do.

use std::collections::BTreeSet;
use std::ops::Range;

use harbor_alert::{Nodes, Source, THREADS_EACH};
use harbor_cap::{Info, Message};

use super::history::{History, Record, short};
use super::opening::{Areas, File};
use super::parts::{self, Part};
use super::steps::{Standing, Steps};
use super::times::{CLOCK_SLACK_S, Times, narrow};
use super::{by_hand, details, hollow, memos, remarks, sources};
use crate::api::{Alert, Problem};
use crate::engine::Engine;

/// What a file would do.
#[derive(Default)]
pub struct Reading {
    pub record: Record,
    /// What has become of it, if it has been issued before. It then has no steps.
    pub issued: Option<Alert>,
    pub steps: Steps,
    pub times: Times,
    /// It has no steps either, if the alerter must say which of these times it is.
    pub unsure_s: Option<[i64; 2]>,
    /// Nor has it any if it is a [`hollow`] update with nothing to repeat. These alerts carry it already.
    pub leaves: Option<Vec<Alert>>,
    pub source: Source,
    pub cautions: Vec<String>,
}

impl Engine {
    pub(super) fn study_cap(
        &self,
        file: &[u8],
        everywhere: bool,
        told_s: Option<u32>,
    ) -> Result<Reading, Problem> {
        let ((_, region), mut file) = (self.viewer()?, self.open_cap(file, everywhere, told_s)?);
        let alerts = self.alerts_at(file.times.passed_s);
        let (mut read, in_force) =
            (memos::load(&self.store, file.times.now_s, &alerts)?, self.standing_among(&alerts)?);
        let told = [self.earlier_releases_messages(region), self.told_messages()?].concat();
        self.ensure_within_reach(&file.record)?;
        if hollow::is_hollow(&file.message) {
            take_record(&mut read, &file.message);
            return self.study_hollow_update(file, read, &told, &in_force);
        }
        let areas = file.place(region, everywhere || self.was_overruled(&file.record), &in_force);

        let memo = take_record(&mut read, &file.message);
        let lacks_outline = memo.as_ref().is_none_or(|it| it.is_recalled);
        let before = self.earlier_reading(memo.unwrap_or_default(), &file.record);
        file.record.seen = Some(in_force.iter().filter_map(Standing::mark).collect());
        file.record.threads = before.threads.clone();
        let issued = self.outcome_of(&before, &file.record, &alerts)?;
        let is_widened = everywhere && was_for_a_part(&file.record, &told, region.warnable().count());
        if is_widened && !file.record.is_cancellation {
            by_hand::ensure_as_filed(&file.record, self.revisable())?;
        }
        let has_more =
            file.record.is_cancellation || file.record.early_blocks < before.early_blocks || is_widened;
        if issued.is_some() && !has_more {
            // Its alert doesn't say what it drew, which a cancellation for a part of that needs.
            if lacks_outline && areas.is_ok() {
                let (outcome, early_blocks) = (before.outcome, before.early_blocks);
                memos::save(&self.store, &Record { outcome, early_blocks, ..file.record.clone() })?;
            }
            return Ok(Reading { record: file.record, issued, ..Reading::default() });
        }

        let areas = areas?;
        let unsure_s = file.doubt.and_then(|it| it.question(region, &file.message, &file.blocks, &areas));
        if unsure_s.is_some() {
            return Ok(Reading { record: file.record, unsure_s, ..Reading::default() });
        }
        read.push(file.record.clone());
        let history = History::new(read, &told);
        let newly = if is_widened { 0..usize::MAX } else { file.record.early_blocks..before.early_blocks };
        let sorted = in_force.iter().cloned().partition(|it| is_left_alone(&file, &areas, &newly, it));
        let (steps, cautions) = self.steps_of(&mut file, areas, &history, sorted)?;
        match (&issued, steps.is_empty()) {
            (Some(_), true) => return Ok(Reading { record: file.record, issued, ..Reading::default() }),
            (None, true) => return Err(self.refuse(&file, &history, &steps, cautions)),
            (Some(_), false) => {}
            (None, false) => ensure_not_overtaken(file.times.now_s, &file.record, &history, &alerts)?,
        }
        self.ensure_all_can_be_issued(&steps, &in_force)?;
        self.conclude(file, &history, steps, cautions)
    }

    /// With a caution for each area or block that it leaves out. Of the alerts in force, it may act only on the `others`.
    fn steps_of(
        &self,
        file: &mut File,
        mut areas: Areas,
        history: &History,
        (left_alone, others): (Vec<Standing>, Vec<Standing>),
    ) -> Result<(Steps, Vec<String>), Problem> {
        let all = Nodes::from_iter(self.viewer()?.1.warnable());
        let valid = Vec::from_iter(self.client.iter().flat_map(|it| it.valid_alerts()));
        parts::fill_in_expiry(file.times, &mut file.message, &areas);
        let drawn = areas.clone();
        by_hand::leave_out_ended(file, &mut areas, &all, &valid);
        let cancelled = by_hand::cancelled_since(file, history, &all, &valid, self.revisable());
        let open = cancelled.iter().fold(all.clone(), |open, (_, nodes)| &open - nodes);
        let mut parts = word(file, [&all, &open], &areas, history)?;
        for standing in left_alone.iter().filter(|it| !it.is_by_hand()) {
            parts.iter_mut().for_each(|part| part.nodes = &part.nodes - &standing.nodes);
        }
        parts.retain(|it| !it.nodes.is_empty());
        let mut remarks = BTreeSet::from_iter(parts.iter().flat_map(|it| it.cautions.clone()));
        let is_unused = |(info, area): &(&Info, &Option<Nodes>)| {
            parts::left_s(file.times.passed_s, info) <= 0 || area.as_ref().is_some_and(Nodes::is_empty)
        };
        let unused = file.message.infos.iter().zip(&drawn).filter(is_unused).filter(|_| !parts.is_empty());
        remarks.extend(unused.map(|(info, _)| details::left_out(info)));
        let steps = Steps::new(file.times.passed_s, &file.record, parts, history, &others);
        let cautions = cancelled.iter().map(|(number, _)| {
            format!("an alerter cancelled alert {number} after this file was sent, so its area is left out; to warn that again, issue a new alert")
        });
        Ok((Steps { carrying: left_alone, ..steps }, cautions.chain(remarks).collect()))
    }

    /// Why a file has no steps.
    fn refuse(&self, file: &File, history: &History, steps: &Steps, mut cautions: Vec<String>) -> Problem {
        if !cautions.is_empty() {
            return Problem::invalid(cautions.remove(0));
        }
        // The files that it replaces may be opened after it.
        if !file.record.references.is_empty()
            && let Err(problem) = memos::save(&self.store, &Record { was_idle: true, ..file.record.clone() })
        {
            return problem;
        }
        remarks::why_no_steps(file, history, steps)
    }

    fn conclude(
        &self,
        file: File,
        history: &History,
        steps: Steps,
        mut cautions: Vec<String>,
    ) -> Result<Reading, Problem> {
        let File { message, record, times, is_overruled, .. } = file;
        cautions.extend(remarks::cautions(times, &message, &record, &steps));
        cautions.extend(remarks::what_is_lacking(&record, history, &steps));
        cautions.extend(details::cautions(&message.omissions));
        let source = sources::of(&record, history, &self.published_messages()?, is_overruled);
        Ok(Reading { record, issued: None, steps, times, unsure_s: None, leaves: None, source, cautions })
    }

    fn ensure_all_can_be_issued(&self, steps: &Steps, in_force: &[Standing]) -> Result<(), Problem> {
        for issue in &steps.issues {
            self.warning_of(issue.draft(self.viewer()?.1))?.check().map_err(Problem::invalid)?;
        }
        let in_force =
            in_force.iter().filter(|it| it.alert.is_own).count().saturating_add_signed(steps.growth());
        if in_force > THREADS_EACH {
            return Err(Problem::invalid(format_args!(
                "it would leave {in_force} alerts in force, with one for each area that has its own words, and an app may have {THREADS_EACH}"
            )));
        }
        Ok(())
    }
}

/// Takes out the record of an earlier reading of this message.
fn take_record(known: &mut Vec<Record>, message: &Message) -> Option<Record> {
    let is_revision_of_itself = message.references.iter().any(|it| it.id == message.name.id);
    let is_same = |it: &mut Record| match it.name.sent_s {
        Some(_) => it.name == message.name,
        None => it.name.id == message.name.id && !is_revision_of_itself,
    };
    known.extract_if(.., is_same).next()
}

/// Whether it has been issued, and for fewer than `all` nodes.
fn was_for_a_part(record: &Record, told: &[harbor_alert::Message], all: usize) -> bool {
    let areas = told.iter().filter(|it| it.name == short(&record.name)).map(|it| it.nodes.as_ref());
    areas.map(|it| it.map_or(all, Nodes::len)).max().is_some_and(|it| it < all)
}

/// A file that is issued again leaves its own alert as it is, if an alerter has changed that, or no block that is
/// `newly` in effect applies to it.
fn is_left_alone(file: &File, areas: &Areas, newly: &Range<usize>, standing: &Standing) -> bool {
    let has_news = |(block, area): (_, &Option<Nodes>)| {
        file.begins_within(block, newly.clone())
            && area.as_ref().is_none_or(|it| !it.is_disjoint(&standing.nodes))
    };
    (standing.file(), standing.alert.is_test) == (Some(short(&file.record.name)), file.record.is_test)
        && (standing.is_by_hand() || !file.blocks.iter().zip(areas).any(has_news))
}

/// What the message says to the `open` nodes at which no other has replaced it. It notes those that it has no words for.
fn word(
    File { message, record, times, .. }: &mut File,
    [all, open]: [&Nodes; 2],
    areas: &[Option<Nodes>],
    history: &History,
) -> Result<Vec<Part>, Problem> {
    let warnings = if message.is_cancellation { &[][..] } else { &message.infos };
    parts::ensure_effective(times.now_s, warnings)?;
    let warnings = if parts::has_expired(times.now_s, warnings) { &[] } else { warnings };
    let short = record.message();
    let unreplaced = history.remains(&history.incident(&short), &short, open.clone());
    let parts = parts::divide(*times, warnings, areas, unreplaced);
    if let Some(until_s) = parts.iter().map(|it| it.start_s + i64::from(it.lifetime_s)).min() {
        let area = record.nodes.as_ref().unwrap_or(all).clone();
        let early =
            warnings.iter().zip(areas).filter(|(it, _)| parts::early_minutes(times.now_s, it).is_some());
        let is_waiting =
            |node: &_| early.clone().any(|(_, area)| area.as_ref().is_none_or(|it| it.contains(node)));
        (record.waiting, record.wordless) =
            parts.iter().fold(area, |rest, part| &rest - &part.nodes).into_iter().partition(is_waiting);
        let early_ends = early
            .filter(|_| !record.waiting.is_empty())
            .map(|(it, _)| times.now_s + parts::left_s(times.now_s, it));
        record.worded_until_s = narrow(early_ends.fold(until_s, i64::max));
    }
    Ok(parts)
}

fn ensure_not_overtaken(
    now_s: i64,
    message: &Record,
    history: &History,
    alerts: &[Alert],
) -> Result<(), Problem> {
    let short = message.message();
    let incident = history.incident(&short);
    // A date that a fast clock gave says nothing of what came before it.
    let mut dated = alerts.iter().filter(|alert| i64::from(alert.issued_s) <= now_s + CLOCK_SLACK_S);
    match dated.find(|alert| history.may_have_overtaken(&incident, message, alert)) {
        Some(Alert { thread, .. }) => Err(Problem::invalid(format_args!(
            "it was sent before alert {thread} was last changed, and an earlier release kept no date of the file that did so; if this is the latest, change the alert yourself"
        ))),
        None => Ok(()),
    }
}
