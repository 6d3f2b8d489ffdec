//! What alerters have done with no file. A file that had been sent by then doesn't undo it.

use harbor_alert::{Ending, Name, Nodes, Signed};
use harbor_client::KnownAlert;

use super::history::{History, Record, short};
use super::opening::{Areas, File};
use super::times::CLOCK_SLACK_S;
use crate::api::Problem;

/// Where these alerts have taken that file's words back.
fn endings(name: Name, is_test: bool, alerts: &[&Signed]) -> Vec<Ending> {
    let dossiers = alerts.iter().filter_map(|it| it.dossier()).filter(|it| it.is_test == is_test);
    dossiers.flat_map(|it| it.endings).filter(|it| it.name == name).collect()
}

/// Takes out of each block's area the nodes at which an alerter has taken its words back.
pub fn leave_out_ended(file: &File, areas: &mut Areas, all: &Nodes, valid: &[&Signed]) {
    let endings = endings(short(&file.record.name), file.record.is_test, valid);
    for (block, area) in file.blocks.iter().zip(areas) {
        for ending in endings.iter().filter(|it| !file.begins_within(block, 0..it.early_blocks.into())) {
            area.get_or_insert_with(|| all.clone()).retain(|&node| !ending.area.contains(node));
        }
    }
}

/// The alerts for other files of its incident that have been cancelled by hand since this update was sent. Each is given
/// as its number, with the nodes of the update that it had.
pub fn cancelled_since(
    File { record, times, .. }: &File,
    history: &History,
    all: &Nodes,
    valid: &[&Signed],
    alerts: impl Iterator<Item = KnownAlert>,
) -> Vec<(u32, Nodes)> {
    let message = record.message();
    let incident = history.incident(&message);
    let ended = |KnownAlert { signed, number, .. }| {
        let issued_s = i64::from(signed.issued_s);
        let is_later = record.name.sent_s? < issued_s && issued_s <= times.now_s + CLOCK_SLACK_S;
        let name = incident.member(signed.alert().extras.source?.file()?)?.name;
        (is_later && signed.is_cancellation_by_hand() && name != message.name && !record.is_cancellation)
            .then_some(())?;
        // The first change by hand has the ending, and that may be a colleague's.
        let versions =
            Vec::from_iter(valid.iter().copied().filter(|it| it.id == signed.id || signed.replaces(it)));
        let nodes = Nodes::from_iter(
            endings(name, record.is_test, &versions).iter().flat_map(|it| it.area.among(all)),
        );
        (!nodes.is_disjoint(record.nodes.as_ref().unwrap_or(all))).then_some((number, nodes))
    };
    alerts.filter_map(ended).collect()
}

/// A file can't go to the whole region if its words have been taken back in a part.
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
