//! Issuing, updating and cancelling alerts as CAP files say.
//!
//! `parts` gives each area of a message its own words, `history` has the other messages of its incident, and
//! `steps` turns both into alerts to sign. `times` says which clock each of them goes by, and `latecomers` applies a file
//! to alerts that come after it. `intent` has the exceptions.

mod cover;
mod history;
mod intent;
mod latecomers;
mod memos;
mod parts;
mod remarks;
mod sources;
mod steps;
mod times;

use harbor_alert::{Extras, MOST_CURRENT, Nodes, Sequel, Source, Warning};
use harbor_cap::Message;
use harbor_client::{AlertStanding, Client, KnownAlert, Term};

use self::cover::Cover;
use self::history::{History, Record, Zones, digest, short};
use self::parts::Part;
use self::steps::{Issue, Standing, Steps};
use self::times::{Times, narrow};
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
        for ended in &steps.cancels {
            let (sequels, source) =
                (steps.sequels(&ended.nodes, &signed, times), sources::of_ending(ended.source(), source));
            cancelled.push(self.sign_step(Some(ended), None, sequels, source, Some(term))?);
        }
        // New threads go first, so that revisions can name them.
        let mut issues = Vec::from_iter(steps.issues.iter().enumerate());
        issues.sort_by_key(|(_, issue)| issue.revised().is_some());
        for (place, issue) in issues {
            let lost = issue.replaced.as_ref().map(|it| &it.nodes - &issue.part.nodes).unwrap_or_default();
            let (draft, sequels) = (issue.draft(self.viewer()?.1), steps.sequels(&lost, &signed, times));
            let source = match &issue.replaced {
                Some(narrowed) if place >= steps.own_issues => sources::of_ending(narrowed.source(), source),
                _ => source.clone(),
            };
            let Part { is_open, start_s, end_s, .. } = issue.part;
            let term = (!is_open).then(|| Term { date_s: narrow(start_s), end_s: end_s.map(narrow), ..term });
            let warning = Some(self.warning_of(draft)?);
            signed[place] = self.sign_step(issue.replaced.as_ref(), warning, sequels, source, term)?;
        }
        Ok(signed.into_iter().chain(cancelled).flatten().collect())
    }

    fn sign_step(
        &mut self,
        replaced: Option<&Standing>,
        warning: Option<Warning>,
        sequels: Vec<Sequel>,
        source: Source,
        term: Option<Term>,
    ) -> Result<Option<Alert>, Problem> {
        self.take_back_identity()?;
        let revised = replaced.map(|it| (it.alert.thread, it.signed.id));
        let (now, extras) = (self.now, Extras { sequels, source: Some(source), ..Extras::default() });
        let id = self.resident()?.0.issue_alert_with(now, revised, warning, extras, term)?.id;
        Ok(self.alert_with(id))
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
        let (mut read, in_force) = (memos::load(&self.store, now_s, &alerts)?, self.standing_among(&alerts)?);
        let (mut record, told) = (record_of(now_s, &message), self.told_messages()?);
        self.ensure_within_reach(&record)?;
        let all = Nodes::from_iter(region.warnable());
        let told = [self.earlier_releases_messages(region), told].concat();
        let issued_areas =
            told.iter().filter(|it| it.name == short(&record.name)).map(|it| it.nodes.as_ref());
        let is_widened = everywhere
            && issued_areas.map(|it| it.map_or(all.len(), Nodes::len)).max().is_some_and(|it| it < all.len());
        // A plan with no origin can place no outline.
        let drawn = parts::locate(region, &message.infos, false).map_or(Some(Nodes::new()), |it| union(&it));
        let everywhere = everywhere
            || in_force.iter().any(|it| intent::follows_everywhere(&record, drawn.as_ref(), all.len(), it));
        record.seen = Some(in_force.iter().filter_map(Standing::mark).collect());
        let memo = take_record(&mut read, &message);
        let lacks_outline = memo.as_ref().is_none_or(|it| it.is_recalled);
        let before = self.earlier_reading(memo.unwrap_or_default(), &record);
        record.threads = before.threads.clone();
        let issued = self.outcome_of(&before, &record, &alerts)?;
        if is_widened && !message.is_cancellation {
            intent::ensure_as_filed(&record, self.revisable())?;
        }
        let has_more = message.is_cancellation || record.early_blocks < before.early_blocks || is_widened;
        if issued.is_some() && !has_more {
            // Its alert doesn't say what it drew, which a cancellation for a part of that needs.
            if lacks_outline && locate(region, everywhere, &mut message, &mut record).is_ok() {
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
        let areas = locate(region, everywhere, &mut message, &mut record)?;
        read.push(record.clone());
        let history = History::new(read, &told);
        let mut cancelled = intent::cancelled_since(now_s, &record, &history, &all, self.revisable());
        cancelled.retain(|(_, nodes)| {
            !record.is_cancellation && !nodes.is_disjoint(record.nodes.as_ref().unwrap_or(&all))
        });
        let open = cancelled.iter().fold(all.clone(), |open, (_, nodes)| &open - nodes);
        let parts = word(times, [&all, &open], &mut message, &areas, &mut record, &history)?;
        let mut cautions = Vec::from_iter(cancelled.iter().map(|(number, _)| {
            format!("an alerter cancelled alert {number} after this file was sent, so its area is left out; to warn that again, issue a new alert")
        }));
        let steps = Steps::new(passed_s, &record, parts, &history, &in_force);
        if steps.is_empty() && issued.is_some() {
            return Ok(Reading { record, issued, ..Reading::default() });
        } else if steps.is_empty() && !cautions.is_empty() {
            return Err(Problem::invalid(cautions.remove(0)));
        } else if steps.is_empty() {
            // The files that it replaces may be opened after it.
            if !record.references.is_empty() {
                memos::save(&self.store, &Record { was_idle: true, ..record.clone() })?;
            }
            return Err(match remarks::what_is_lacking(&record, &history, &steps) {
                Some(lack) => Problem::new(Cause::NotFound, format_args!("the file cancels nothing: {lack}")),
                None => remarks::why_no_warning(now_s, &message, &record),
            });
        }
        if issued.is_none() {
            intent::ensure_not_overtaken(now_s, &record, &history, &alerts)?;
        }
        intent::ensure_no_zone_is_left(&record, &history, &steps)?;
        self.ensure_all_can_be_issued(&steps, in_force.iter().filter(|it| it.alert.is_own).count())?;
        cautions.extend(remarks::cautions(times, &message, &record, &steps));
        cautions.extend(remarks::what_is_lacking(&record, &history, &steps));
        let source = sources::of(&record, &history, &self.published_messages()?);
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
        let is_named = |it: Source| {
            message.references.iter().chain([&message.name]).any(|name| short(name).id == it.name)
        };
        let is_out_of_reach = |client: &Client<_>| {
            client.alerts(self.now).any(|KnownAlert { signed, standing, .. }| {
                standing.is_in_force()
                    && client.line_begun_at(signed.line.begun_s) != Some(signed.line)
                    && signed.alert().extras.source.is_some_and(is_named)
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

    /// The memo of the same message, put right by the alerts that carry it. Those may be a colleague's.
    fn earlier_reading(&self, memo: Record, message: &Record) -> Record {
        let carrier = |it: KnownAlert| {
            let source = it.signed.alert().extras.source?;
            let is_same = source.file() == Some(short(&message.name))
                && it.last_warning.as_ref().is_none_or(|it| it.is_test == message.is_test);
            is_same.then_some((it, source))
        };
        let carriers = self.revisable().filter_map(carrier);
        match carriers.min_by_key(|(it, source)| (source.early_blocks, !it.standing.is_in_force())) {
            Some((it, Source { texts, early_blocks, .. })) => {
                let outcome = Some((it.number, it.signed.issued_s));
                Record { outcome, texts, early_blocks: early_blocks.into(), ..memo }
            }
            None => memo,
        }
    }

    fn told_messages(&self) -> Result<Vec<harbor_alert::Message>, Problem> {
        let alerts = self.client.as_ref().map(|client| client.valid_alerts()).unwrap_or_default();
        Ok(harbor_alert::Message::told_by(&alerts, &self.viewer()?.1.warnable().collect()))
    }

    /// Those in the dossiers of this app's own alerts.
    fn published_messages(&self) -> Result<Vec<harbor_alert::Message>, Problem> {
        let (me, region) = self.viewer()?;
        let (alerts, all) =
            (self.client.iter().flat_map(|it| it.valid_alerts()), region.warnable().collect());
        let own = alerts.filter(|it| it.thread.key == me.key).filter_map(|it| it.dossier());
        Ok(own.flat_map(|it| it.messages(&all)).collect())
    }

    /// An alert with no dossier doesn't give its message's area, so that is taken to be where its alerts are.
    fn earlier_releases_messages(&self, region: &Region) -> Vec<harbor_alert::Message> {
        let (all, mut messages) = (region.warnable().collect(), Vec::<harbor_alert::Message>::new());
        let message = |KnownAlert { signed, last_warning, .. }| {
            let (source, warning) = (signed.alert().extras.source?, last_warning?);
            source.message(warning.is_test, warning.area.among(&all)).filter(|_| source.dossier().is_none())
        };
        for message in self.revisable().filter_map(message) {
            match messages.iter_mut().find(|it| it.name == message.name) {
                Some(same) => same.nodes.get_or_insert_default().extend(message.nodes.into_iter().flatten()),
                None => messages.push(message),
            }
        }
        messages
    }

    /// Whether the thread has a version of at least this date.
    fn has_signed(&self, thread: u32, issued_s: u32) -> bool {
        let mut all = self.client.iter().flat_map(|client| client.valid_alerts());
        all.any(|it| it.line.begun_s == thread && it.issued_s >= issued_s)
            || self.revisable().any(|it| (it.number, it.signed.issued_s) == (thread, issued_s))
    }

    /// The oldest thread first.
    fn standing_among(&self, alerts: &[Alert]) -> Result<Vec<Standing>, Problem> {
        let (_, region) = self.viewer()?;
        let standing = |KnownAlert { signed, .. }| {
            let alert = alerts.iter().find(|alert| alert.id == hex::encode(signed.id.0))?;
            let is_in_force = matches!(alert.state, AlertState::Current | AlertState::Unsure);
            is_in_force.then(|| Standing::new(region, alert.clone(), signed))
        };
        let mut all = Vec::from_iter(self.revisable().filter_map(standing));
        all.sort_by_key(|it| it.alert.thread);
        Ok(all)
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

/// Takes out the record of an earlier reading of this message.
fn take_record(known: &mut Vec<Record>, message: &Message) -> Option<Record> {
    let is_revision_of_itself = message.references.iter().any(|it| it.id == message.name.id);
    let is_same = |it: &mut Record| match it.name.sent_s {
        Some(_) => it.name == message.name,
        None => it.name.id == message.name.id && !is_revision_of_itself,
    };
    known.extract_if(.., is_same).next()
}

/// Notes where the message applies, and returns the nodes of each block that draws its area.
fn locate(
    region: &Region,
    everywhere: bool,
    message: &mut Message,
    record: &mut Record,
) -> Result<Vec<Option<Nodes>>, Problem> {
    // A plan with no origin can't place an outline, which a cancellation can do without.
    if message.is_cancellation && region.plan.region.origin.is_none() {
        message.infos.iter_mut().for_each(|info| info.shapes.clear());
    }
    let areas = parts::locate(region, &message.infos, everywhere)?;
    record.nodes = everywhere.then(|| region.warnable().collect()).or(union(&areas));
    if record.nodes.is_some() && !everywhere {
        record.cover = Some(Cover::of(region, &message.infos, message.is_cancellation)?);
    }
    Ok(areas)
}

/// What the message says to the `open` nodes at which no other has replaced it. It notes those that it has no words for.
fn word(
    times: Times,
    [all, open]: [&Nodes; 2],
    message: &mut Message,
    areas: &[Option<Nodes>],
    record: &mut Record,
    history: &History,
) -> Result<Vec<Part>, Problem> {
    parts::fill_in_expiry(times, message, areas);
    let warnings = if message.is_cancellation { &[][..] } else { &message.infos };
    parts::ensure_effective(times.now_s, warnings)?;
    let warnings = if parts::has_expired(times.now_s, warnings) { &[] } else { warnings };
    let short = record.message();
    let unreplaced = history.remains(&history.incident(&short), &short, open.clone());
    let parts = parts::divide(times, warnings, areas, unreplaced);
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

/// `None` unless every block draws its area.
fn union(areas: &[Option<Nodes>]) -> Option<Nodes> {
    let drawn = areas.iter().cloned().collect::<Option<Vec<_>>>().filter(|areas| !areas.is_empty())?;
    Some(drawn.into_iter().flatten().collect())
}

fn record_of(now_s: i64, message: &Message) -> Record {
    let infos = || message.infos.iter();
    let shapes = infos().flat_map(|info| &info.shapes);
    let originals = infos().filter(|it| it.language == message.infos[0].language);
    let names = originals.flat_map(|info| info.places.iter().filter(|it| !info.codes.contains(it)));
    Record {
        name: message.name.clone(),
        references: message.references.clone(),
        is_test: message.is_test,
        is_cancellation: message.is_cancellation,
        early_blocks: infos().filter_map(|info| parts::early_minutes(now_s, info)).count(),
        places: digest(infos().flat_map(|info| info.places.clone())),
        shapes: digest(shapes.map(|shape| serde_json::to_string(shape).expect("a shape has no map"))),
        texts: digest(infos().flat_map(|info| [&*info.paragraphs, &info.captions].concat())),
        zones: Some(Zones {
            codes: infos().flat_map(|info| info.codes.clone()).collect(),
            names: names.flat_map(|it| it.split(';')).map(|it| it.trim().to_owned()).collect(),
        }),
        has_only_points: infos().flat_map(|info| &info.shapes).all(|it| it.is_point()),
        read_s: now_s,
        expires_s: infos()
            .map(|info| info.expires_s)
            .collect::<Option<Vec<_>>>()
            .and_then(|all| all.into_iter().max()),
        ..Record::default()
    }
}
