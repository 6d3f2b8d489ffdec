//! Where a file, read by its letter, would do what neither its office nor the alerters meant.

use harbor_alert::{Ending, Nodes, Source};
use harbor_client::KnownAlert;

use super::history::{History, Record, Zones, short};
use super::steps::{Standing, Steps};
use super::times::CLOCK_SLACK_S;
use crate::api::{Alert, Problem};

/// Whether the file updates this alert for the whole region, and draws the same part as that one's file, or only points
/// that are far from here. Its outline, which has `drawn` of `all` nodes, then says no more than that file's did.
pub fn follows_everywhere(record: &Record, drawn: Option<&Nodes>, all: usize, standing: &Standing) -> bool {
    let is_followed = |(source, drawn): (Source, &Nodes)| {
        let is_referred = |id| id == source.name || source.ancestors().contains(&id);
        let is_same_part = source.shapes == record.shapes && drawn.len() < all;
        record.references.iter().any(|name| is_referred(short(name).id))
            && source.shapes.is_some()
            && (is_same_part || record.has_only_points && drawn.is_empty())
    };
    !record.is_cancellation
        && standing.alert.nodes.is_empty()
        && standing.alert.is_test == record.is_test
        && standing.source().zip(drawn).is_some_and(is_followed)
}

/// Nothing here says where a zone lies, so a cancellation that leaves one out can't be applied to the others alone.
pub fn leaves_a_zone(record: &Record, history: &History, standing: &Standing) -> bool {
    let (message, is_undrawn) = (record.message(), record.is_cancellation && record.nodes.is_none());
    let incident = history.incident(&message);
    let warning = standing.file().and_then(|name| incident.member(name));
    let Some((Zones { codes, names }, warning)) = record.zones.as_ref().filter(|_| is_undrawn).zip(warning)
    else {
        return false;
    };
    match history.record_of(warning).and_then(|it| it.zones.as_ref()) {
        Some(warned) if !codes.is_empty() && !warned.codes.is_empty() => !warned.codes.is_subset(codes),
        // Names are free text, so only a part of the same ones shows anything.
        Some(warned) => !names.is_empty() && names.is_subset(&warned.names) && *names != warned.names,
        None => !codes.is_empty() && warning.places.is_some() && warning.places != record.places,
    }
}

pub fn ensure_no_zone_is_left(record: &Record, history: &History, steps: &Steps) -> Result<(), Problem> {
    match steps.cancels.iter().find(|it| leaves_a_zone(record, history, it)) {
        Some(Standing { alert: Alert { thread, .. }, .. }) => Err(Problem::invalid(format_args!(
            "it names other zones than alert {thread} has, and draws none, so that alert stays; to cancel it in all of them, apply the file to the whole region"
        ))),
        None => Ok(()),
    }
}

/// An alerter's cancellation is a later word than any update that had been sent by then. This gives the number of each
/// such alert, with its nodes.
pub fn cancelled_since(
    now_s: i64,
    record: &Record,
    history: &History,
    all: &Nodes,
    alerts: impl Iterator<Item = KnownAlert>,
) -> Vec<(u32, Nodes)> {
    let message = record.message();
    let incident = history.incident(&message);
    let ended = |KnownAlert { signed, number, .. }| {
        let issued_s = i64::from(signed.issued_s);
        let is_later = record.name.sent_s? < issued_s && issued_s <= now_s + CLOCK_SLACK_S;
        let dossier = signed.dossier().filter(|it| it.is_test == record.is_test)?;
        // One that a later file has ended tells of that file, and may keep the endings of an earlier change by hand.
        let sent_s = signed.alert().extras.source?.sent_s;
        dossier.messages(all).iter().all(|it| it.name.sent_s <= Some(sent_s)).then_some(())?;
        let is_referred = |it: &&Ending| it.name != message.name && incident.member(it.name).is_some();
        let nodes = dossier.endings.iter().filter(is_referred).flat_map(|it| it.area.among(all));
        (is_later && signed.alert().warning.is_none()).then(|| (number, nodes.collect()))
    };
    alerts.filter_map(ended).collect()
}

/// The file's words must not take the place of an alerter's own.
pub fn ensure_as_filed(record: &Record, mut alerts: impl Iterator<Item = KnownAlert>) -> Result<(), Problem> {
    let is_by_hand = |it: &KnownAlert| {
        it.signed.alert().extras.source.is_some_and(|source| {
            source.file() == Some(short(&record.name)) && source.dossier().is_some_and(|it| it.is_by_hand)
        })
    };
    match alerts.find(is_by_hand) {
        Some(KnownAlert { number, .. }) => Err(Problem::invalid(format_args!(
            "its alert {number} has been changed by hand since; to warn the whole region, update that alert or issue a new one"
        ))),
        None => Ok(()),
    }
}

pub fn ensure_not_overtaken(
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
