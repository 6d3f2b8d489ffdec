//! What an alerter is told of a file that is not issued, or not quite as it asks.

use harbor_alert::{LONGEST_LIFETIME, Nodes};
use harbor_cap::Message;

use super::history::{History, Record};
use super::opening::File;
use super::parts;
use super::steps::{Standing, Steps};
use super::times::Times;
use crate::api::{Cause, Problem};
use crate::engine::area;

pub fn why_no_steps(File { message, record, times, .. }: &File, history: &History, steps: &Steps) -> Problem {
    let cancellation = Some(record.message()).filter(|it| it.is_cancellation && it.nodes.is_none());
    let has_other_zones = |(standing, _): &&(Standing, usize)| {
        let warning = |it| history.incident(it).member(standing.file()?);
        cancellation.iter().any(|it| warning(it).is_some_and(|warning| warning.has_zone_beyond(&[it])))
    };
    if let Some(lack) = what_is_lacking(record, history, steps) {
        Problem::new(Cause::NotFound, format_args!("the file cancels nothing: {lack}"))
    } else if let Some(thread) = steps.staying.iter().find(has_other_zones).map(|(it, _)| it.alert.thread) {
        Problem::invalid(format_args!(
            "it names other zones than alert {thread} has, and draws none, so that alert stays; to cancel it in all of them, apply the file to the whole region"
        ))
    } else {
        why_no_warning(times.now_s, message, record)
    }
}

fn why_no_warning(now_s: i64, message: &Message, record: &Record) -> Problem {
    let left_s = message.infos.iter().map(|info| parts::left_s(now_s, info)).max().unwrap_or(0);
    if message.is_cancellation && record.nodes.is_some() {
        Problem::new(
            Cause::NotFound,
            "the file lifts a warning at no gateway, as none is in force inside its area and over 2 km from what stays warned; to cancel it elsewhere too, apply the file to the whole region",
        )
    } else if message.is_cancellation {
        Problem::new(
            Cause::NotFound,
            "the file cancels nothing that this app knows to be in force, and a drill cancels only drills; if its alert comes later, this app ends it then",
        )
    } else if left_s <= 0 {
        let minutes = -left_s / 60;
        Problem::invalid(format_args!("it expired {minutes} min ago, by this machine’s clock"))
    } else if record.nodes.as_ref().is_some_and(Nodes::is_empty) {
        Problem::invalid(area::NO_GATEWAY)
    } else {
        Problem::invalid("a later file has replaced it, or what it says of this region has expired")
    }
}

/// A cancellation may leave an alert in force only for want of a file, and the alerter can put that right.
pub fn what_is_lacking(record: &Record, history: &History, steps: &Steps) -> Option<String> {
    let message = Some(record.message()).filter(|it| it.is_cancellation)?;
    let incident = history.incident(&message);
    let carried = |it: &Standing| incident.member(it.file()?);
    let mut staying = steps.staying.iter().map(|(it, _)| (it.alert.thread, carried(it)));
    if record.nodes.is_some() {
        let (thread, _) =
            staying.find(|(_, warning)| warning.is_some_and(|it| history.lacks_outline_of(it)))?;
        Some(format!(
            "this app lacks the outline of alert {thread}, which so stays wherever the file leaves any ground within 2 km; open that alert's own file, and then this one again"
        ))
    } else {
        let lacks_one =
            message.references.iter().any(|name| incident.members().all(|it| it.name.id != name.id));
        let (thread, _) = staying.next().filter(|_| lacks_one)?;
        Some(format!(
            "it refers to a message that this app has not read, which may or may not have replaced alert {thread}; open that message's file, or cancel the alert yourself"
        ))
    }
}

pub fn cautions(
    Times { passed_s, now_s, latest_s }: Times,
    message: &Message,
    record: &Record,
    steps: &Steps,
) -> Vec<String> {
    let stays = |(standing, nodes): &(Standing, usize)| {
        let thread = standing.alert.thread;
        format!("alert {thread}, from an earlier file of this incident, stays in force at {nodes} gateways")
    };
    let mut cautions = Vec::from_iter(steps.staying.iter().map(stays));
    let is_disputed = |info| parts::left_s(now_s, info) > 0 && parts::left_s(latest_s, info) <= 0;
    if message.infos.iter().any(is_disputed) {
        cautions.push(
            "the clocks of this device and its gateway differ, and by the later one it has expired; if that is right, it still sounds at any gateway whose clock is slow, and nowhere else".into(),
        );
    }
    let is_unproven = |info| parts::left_s(passed_s, info) > 0 && parts::left_s(now_s, info) <= 0;
    if steps.own_issues > 0 && message.infos.iter().any(is_unproven) {
        cautions.push(
            "by this machine’s clock a part of it has expired; no gateway bears that out, so that part is issued too, and residents’ own clocks end it".into(),
        );
    }
    match steps.own_issues {
        _ if message.is_cancellation => {}
        0 => cautions
            .push(format!("{}, so it only ends what it updates", why_no_warning(now_s, message, record))),
        _ => cautions.extend(differences(now_s, message, record)),
    }
    cautions
}

fn differences(now_s: i64, message: &Message, record: &Record) -> impl Iterator<Item = String> {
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
