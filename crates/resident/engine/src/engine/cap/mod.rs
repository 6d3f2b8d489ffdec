//! Issuing, updating and cancelling alerts as CAP files say.
//!
//! `parts` gives each area of a message its own words, and `history` says what the message leaves of earlier ones.

mod history;
mod memos;
mod parts;

use std::collections::BTreeMap;

use harbor_alert::{LONGEST_LIFETIME, MOST_CURRENT, Thread};
use harbor_bundle::Instant;
use harbor_cap::Message;

use self::history::{Incident, Nodes, Record, digest};
use self::parts::Part;
use super::{Engine, Region, area};
use crate::api::{Alert, AlertDraft, AlertState, CapOrder, Cause, Problem, Shape};

/// What a file would do. The first `own_drafts` of the order carry its words, and the rest narrow earlier alerts.
struct Reading {
    order: CapOrder,
    record: Record,
    own_drafts: usize,
}

impl Engine {
    pub(super) fn read_cap(&self, file: &[u8], everywhere: bool) -> Result<CapOrder, Problem> {
        Ok(self.study_cap(file, everywhere)?.order)
    }

    pub(super) fn issue_cap(&mut self, file: &[u8], everywhere: bool) -> Result<Vec<Alert>, Problem> {
        let Reading { order, mut record, own_drafts } = self.study_cap(file, everywhere)?;
        if let Some(issued) = order.issued {
            return Ok(vec![issued]);
        }
        // If its memo can't be kept, nothing is issued.
        memos::save(&self.store, &record)?;
        let (mut cancelled, mut alerts) = (Vec::new(), Vec::new());
        for alert in order.cancels {
            cancelled.extend(self.sign_alert(Some(alert.thread), None)?);
        }
        for draft in order.draft.into_iter().chain(order.further_drafts) {
            // Two files may have the same words, and the memos tell a repeat.
            alerts.extend(self.sign_new_alert(draft.thread, Some(self.warning_of(draft)?))?);
        }
        alerts.extend(cancelled);
        let mut threads = alerts.iter().map(|alert| (alert.thread, alert.issued_s));
        (record.threads, record.outcome) = (threads.clone().take(own_drafts).collect(), threads.next());
        memos::save(&self.store, &record)?;
        Ok(alerts)
    }

    fn study_cap(&self, file: &[u8], everywhere: bool) -> Result<Reading, Problem> {
        let (_, region) = self.viewer()?;
        let now_s = (self.reading.wall - Instant::ZERO).as_secs().cast_signed();
        let mut message = Message::read(file).map_err(Problem::invalid)?;
        let own = Vec::from_iter(self.alerts().into_iter().filter(|alert| alert.is_own));
        let mut known = memos::load(&self.store, now_s, &own)?;
        let mut record = record_of(now_s, &message);
        let mut order = CapOrder { name: message.name.id.clone(), ..CapOrder::default() };

        let is_revision_of_itself = message.references.iter().any(|it| it.id == message.name.id);
        let is_same = |it: &mut Record| match it.name.sent_s {
            Some(_) => it.name == message.name,
            None => it.name.id == message.name.id && !is_revision_of_itself,
        };
        let before = known.extract_if(.., is_same).next().unwrap_or_default();
        // A crash may have kept the memo, and not the alert.
        let outcome = before.outcome.filter(|&(thread, issued_s)| self.has_signed(thread, issued_s));
        let listed = |(thread, _)| own.iter().find(|alert| alert.thread == thread).cloned();
        let long_ago = || Problem::invalid("it has been issued already, and that alert has ended");
        let issued = outcome.map(|outcome| listed(outcome).ok_or_else(long_ago)).transpose()?;
        if issued.is_some() && before.texts.is_some() && before.texts != record.texts {
            return Err(Problem::invalid(
                "a file with this identifier and <sent>, but other words, has been issued; a correction needs a later <sent>",
            ));
        }
        if issued.is_some() && !message.is_cancellation && record.early_blocks >= before.early_blocks {
            return Ok(Reading { order: CapOrder { issued, ..order }, record, own_drafts: 0 });
        }

        // A plan with no origin can't place an outline, which a cancellation can do without.
        if message.is_cancellation && region.plan.region.origin.is_none() {
            message.infos.iter_mut().for_each(|info| info.shapes.clear());
        }
        let areas = parts::locate(region, &message.infos, everywhere, area::MARGIN_KM)?;
        let inner = parts::locate(region, &message.infos, everywhere, 0.0)?;
        [record.nodes, record.inner] =
            [&areas, &inner].map(|areas| everywhere.then(|| region.homes().collect()).or(union(areas)));
        parts::fill_in_expiry(now_s, &mut message, &areas);
        let warnings = if message.is_cancellation { &[][..] } else { &message.infos };
        parts::ensure_effective(now_s, warnings)?;
        record.threads = before.threads;
        let incident = Incident::of(&record, &known);
        let unreplaced = incident.remains(&record, region.homes().collect());
        let parts = parts::divide(now_s, warnings, &areas, unreplaced);
        let own_drafts = parts.len();
        let (narrowed, mut ended) = review(region, &incident, &record, &own, &mut order.cautions)?;
        let mut drafts = Vec::new();
        for part in parts {
            // An update takes the place of what it replaces, if it can for the same residents.
            let shared = |place: &usize| ended[*place].1.intersection(&part.nodes).count();
            let best = (0..ended.len()).rev().max_by_key(shared);
            let replaced = best.filter(|place| shared(place) > 0).map(|place| ended.remove(place).0);
            // After a restore the app may have this alert, and no memo of the file.
            let is_orphan = |alert: &&Alert| {
                (&alert.wordings, alert.is_test) == (&part.wordings, record.is_test)
                    && is_in_force(alert)
                    && nodes_of(region, alert).is_ok_and(|nodes| nodes == part.nodes)
                    && known
                        .iter()
                        .chain([&record])
                        .flat_map(|it| &it.threads)
                        .all(|&(thread, _)| thread != alert.thread)
            };
            let replaced = replaced.or_else(|| own.iter().find(is_orphan));
            drafts.push(draft(region, replaced.map(|alert| alert.thread), part, record.is_test));
        }
        for (alert, nodes) in narrowed {
            let left_s = alert.expires_s.map_or(0, i64::from) - now_s.max(alert.issued_s.into());
            let part = Part { nodes, wordings: alert.wordings.clone(), lifetime_s: left_s.max(1) as u32 };
            drafts.push(draft(region, Some(alert.thread), part, alert.is_test));
        }
        order.cancels = ended.into_iter().map(|(alert, _)| alert.clone()).collect();

        if drafts.is_empty() && order.cancels.is_empty() {
            if issued.is_some() {
                return Ok(Reading { order: CapOrder { issued, ..order }, record, own_drafts: 0 });
            }
            // The files that it replaces may be opened after it.
            if !record.references.is_empty() {
                memos::save(&self.store, &record)?;
            }
            return Err(why_no_warning(now_s, &message, &record));
        }
        if own_drafts == 0 && !message.is_cancellation {
            let why = why_no_warning(now_s, &message, &record);
            order.cautions.push(format!("{why}, so it only ends what it updates"));
        } else if !message.is_cancellation {
            order.cautions.extend(cautions(now_s, &message, &record));
        }
        self.ensure_all_can_be_issued(&own, &drafts, &order.cancels)?;
        let mut drafts = drafts.into_iter();
        (order.draft, order.further_drafts) = (drafts.next(), drafts.collect());
        Ok(Reading { order, record, own_drafts })
    }

    /// Whether the thread has a version of at least this date.
    fn has_signed(&self, begun_s: u32, issued_s: u32) -> bool {
        self.client.iter().any(|client| {
            let thread = Thread { key: client.card().key, begun_s };
            client
                .alerts(self.now)
                .any(|alert| alert.signed.thread == thread && alert.signed.issued_s >= issued_s)
        })
    }

    fn ensure_all_can_be_issued(
        &self,
        own: &[Alert],
        drafts: &[AlertDraft],
        cancels: &[Alert],
    ) -> Result<(), Problem> {
        for draft in drafts {
            self.warning_of(draft.clone())?.check().map_err(Problem::invalid)?;
        }
        let begun = drafts.iter().filter(|draft| draft.thread.is_none()).count();
        let in_force = own.iter().filter(|alert| is_in_force(alert)).count() + begun - cancels.len();
        if in_force > MOST_CURRENT {
            return Err(Problem::invalid(format_args!(
                "it would leave {in_force} alerts in force, with one for each area that has its own words, and an app may have {MOST_CURRENT}"
            )));
        }
        Ok(())
    }
}

fn is_in_force(alert: &Alert) -> bool {
    matches!(alert.state, AlertState::Current | AlertState::Unsure)
}

fn nodes_of(region: &Region, alert: &Alert) -> Result<Nodes, Problem> {
    let named = alert.nodes.iter().map(|name| region.home_named(name)).collect::<Result<Nodes, _>>()?;
    Ok(if named.is_empty() { region.homes().collect() } else { named })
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
        texts: digest(infos().flat_map(|info| info.paragraphs.clone())),
        read_s: now_s,
        ..Record::default()
    }
}

type Alerts<'a> = Vec<(&'a Alert, Nodes)>;

/// The incident's alerts that stay in force for fewer nodes, with those, and the ones that end, with the nodes that they had.
fn review<'a>(
    region: &Region,
    incident: &Incident,
    message: &Record,
    own: &'a [Alert],
    cautions: &mut Vec<String>,
) -> Result<(Alerts<'a>, Alerts<'a>), Problem> {
    let mut threads = BTreeMap::new();
    for (thread, record) in incident.threads() {
        let Some(alert) = own.iter().find(|alert| alert.thread == thread && is_in_force(alert)) else {
            continue;
        };
        let had = nodes_of(region, alert)?;
        let (_, _, left) = threads.entry(thread).or_insert((alert, had.clone(), had));
        *left =
            if record.name == message.name { Nodes::new() } else { incident.remains(record, left.clone()) };
    }
    let (mut narrowed, mut ended) = (Vec::new(), Vec::new());
    for (thread, (alert, had, left)) in threads {
        if left.is_empty() {
            ended.push((alert, had));
            continue;
        }
        cautions.push(format!(
            "alert {thread}, from an earlier file of this incident, stays in force at {} gateways",
            left.len()
        ));
        narrowed.extend((left != had).then_some((alert, left)));
    }
    Ok((narrowed, ended))
}

fn draft(region: &Region, thread: Option<u32>, part: Part, is_test: bool) -> AlertDraft {
    let Part { nodes, wordings, lifetime_s } = part;
    let near = nodes.iter().map(|&node| Shape::Near { node: region.node_name(node), km: 0.0 });
    let area = near.filter(|_| nodes.len() < region.homes().count()).collect();
    AlertDraft { thread, wordings, lifetime_s, is_test, area }
}

fn why_no_warning(now_s: i64, message: &Message, record: &Record) -> Problem {
    let left_s = message.infos.iter().map(|info| parts::left_s(now_s, info)).max().unwrap_or(0);
    if message.is_cancellation && record.nodes.is_some() {
        Problem::new(
            Cause::NotFound,
            "this app has nothing that the file cancels in force inside its area; to cancel it elsewhere too, apply the file to the whole region",
        )
    } else if message.is_cancellation {
        Problem::new(
            Cause::NotFound,
            "the file cancels nothing that this app has in force, and a drill cancels only drills",
        )
    } else if left_s <= 0 {
        let minutes = -left_s / 60;
        Problem::invalid(format_args!("it expired {minutes} minutes ago, by this machine’s clock"))
    } else if record.nodes.as_ref().is_some_and(Nodes::is_empty) {
        Problem::invalid(area::NO_GATEWAY)
    } else {
        Problem::invalid("a later file has replaced it, or what it says of this region has expired")
    }
}

fn cautions(now_s: i64, message: &Message, record: &Record) -> impl Iterator<Item = String> {
    let longest_s = LONGEST_LIFETIME.as_secs().cast_signed();
    let is_cut_short = message.infos.iter().any(|info| parts::left_s(now_s, info) > longest_s);
    let days = longest_s / 86_400;
    let cut_short = format!("an alert lasts at most {days} days; update it before then");
    let undrawn =
        "the file gives an area with no polygon or circle, so the whole region is warned".to_owned();
    let early = message.infos.iter().filter_map(|info| parts::early_minutes(now_s, info)).min();
    let early = early
        .map(|minutes| format!("a part of it takes effect only in {minutes} minutes; issue it again then"));
    [early, is_cut_short.then_some(cut_short), record.nodes.is_none().then_some(undrawn)]
        .into_iter()
        .flatten()
}
