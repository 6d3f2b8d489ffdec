//! Where a file, read by its letter, would do what neither its office nor the alerters meant.

use harbor_alert::Source;
use harbor_cap::Message;
use harbor_client::KnownAlert;

use super::history::{History, Record, short};
use super::steps::{Standing, Steps};
use super::times::CLOCK_SLACK_S;
use super::{parts, union};
use crate::api::{Alert, Problem};
use crate::engine::Region;

/// Whether it updates an alert for the whole region, and draws the same part that that one's file drew, or only points.
/// Its outline then says no more about this region than that file's did.
pub fn follows_one_for_everywhere(
    region: &Region,
    message: &Message,
    record: &Record,
    in_force: &[Standing],
) -> bool {
    let mut shapes = message.infos.iter().flat_map(|info| &info.shapes);
    let has_only_points = record.shapes.is_some() && shapes.all(|it| it.is_point());
    let is_followed = |source: Source| {
        let is_referred = |id| id == source.name || source.ancestors().contains(&id);
        record.references.iter().any(|name| is_referred(short(name).id))
            && source.shapes.is_some()
            && (has_only_points || source.shapes == record.shapes)
    };
    let everywhere =
        in_force.iter().filter(|it| it.alert.nodes.is_empty() && it.alert.is_test == record.is_test);
    let is_part = |areas: Vec<_>| union(&areas).is_some_and(|it| it.len() < region.warnable().count());
    !record.is_cancellation
        && everywhere.filter_map(Standing::source).any(is_followed)
        && parts::locate(region, &message.infos, false).map_or(true, is_part)
}

/// Nothing here says where a zone lies, so a cancellation that leaves one out can't be applied to the others alone.
pub fn ensure_no_zone_is_left(record: &Record, history: &History, steps: &Steps) -> Result<(), Problem> {
    let message = record.message();
    let incident = history.incident(&message);
    let has_more = |standing: &&Standing| {
        standing.file().and_then(|name| incident.member(name)).is_some_and(|warning| {
            let differs = warning.places.is_some() && warning.places != record.places;
            history.record_of(warning).map_or(differs, |it| !it.codes.is_subset(&record.codes))
        })
    };
    let is_by_zones = record.is_cancellation && record.nodes.is_none() && !record.codes.is_empty();
    match steps.cancels.iter().filter(|_| is_by_zones).find(has_more) {
        Some(Standing { alert: Alert { thread, .. }, .. }) => Err(Problem::invalid(format_args!(
            "it names other zones than alert {thread} has, and draws none, so that alert stays; to cancel it in all of them, apply the file to the whole region"
        ))),
        None => Ok(()),
    }
}

/// An alerter's cancellation is a later word than any file that had been sent by then.
pub fn ensure_not_cancelled_since(
    now_s: i64,
    record: &Record,
    steps: &Steps,
    mut alerts: impl Iterator<Item = KnownAlert>,
) -> Result<(), Problem> {
    let warns_again = |cancellation: &KnownAlert| {
        let (signed, issued_s) = (&cancellation.signed, i64::from(cancellation.signed.issued_s));
        let ends_it = |it: &harbor_alert::Ending| {
            record.references.iter().any(|name| short(name).id == it.name.id)
                && steps.issues[..steps.own_issues].iter().any(|issue| {
                    issue.replaced.is_none() && issue.part.nodes.iter().any(|&node| it.area.contains(node))
                })
        };
        signed.alert().warning.is_none()
            && record.name.sent_s.is_some_and(|sent_s| sent_s < issued_s && issued_s <= now_s + CLOCK_SLACK_S)
            && signed
                .dossier()
                .is_some_and(|it| it.is_test == record.is_test && it.endings.iter().any(ends_it))
    };
    match alerts.find(warns_again) {
        Some(KnownAlert { number, .. }) => Err(Problem::invalid(format_args!(
            "it updates alert {number}, which an alerter cancelled after this file was sent; to warn again, issue a new alert"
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
