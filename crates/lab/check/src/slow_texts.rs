//! Counts the texts that waited for two hours with a way open and air to spare.

use std::ops::Range;

use harbor_bundle::Class;
use harbor_region::Channel;
use harbor_scenario::AirCourse;

use crate::ledger::{Entry, Ledger, Micros};
use crate::openings::Openings;
use crate::past::Past;

const PATIENCE_S: f64 = 7200.0;
/// A way that was busy is looked at again after this.
const NEXT_LOOK_S: f64 = PATIENCE_S / 4.0;
/// A channel has air to spare while it is idle for half of the time, and no modem on it has spent half of its duty.
const MOST_PERCENT: u8 = 50;

pub(crate) fn count(past: &Past, ledger: &Ledger, air: &AirCourse) -> usize {
    let (openings, seconds) = (Openings::new(past, PATIENCE_S), |at: Micros| at as f64 / 1e6);
    let is_owed = |text: &&Entry| {
        // A restore may take back a draft, or the key that opens it.
        let is_restored = |who| ledger.restored.get(&who).is_some_and(|&(first, _)| first <= text.shown);
        text.class == Class::Normal
            && !(text.is_refused() || text.is_superseded() || is_restored(text.from) || is_restored(text.to))
    };
    let was_slow = |text: &&Entry| {
        let last_s = seconds(text.shown.min(text.expiry)).min(past.ended_s) - PATIENCE_S;
        let (sent_s, mut from_s) = (seconds(text.sent), seconds(text.sent));
        while let Some(opening) = openings.first(text.from, sent_s, &[text.to], from_s..last_s) {
            let mut channels = opening.channels.iter().map(|id| &past.scenario.region.channels[id.index()]);
            if channels.all(|channel| has_room(air, channel, opening.at_s..opening.at_s + PATIENCE_S)) {
                return true;
            }
            from_s = opening.at_s + NEXT_LOOK_S;
        }
        false
    };
    ledger.entries.iter().filter(is_owed).filter(was_slow).count()
}

/// False also if the run kept no record of it.
fn has_room(air: &AirCourse, channel: &Channel, span_s: Range<f64>) -> bool {
    let steps = (span_s.start / air.step_s) as usize..(span_s.end / air.step_s).ceil() as usize;
    let Some(busy) = air.channels.get(&channel.name).and_then(|busy| busy.get(steps.clone())) else {
        return false;
    };
    let peak = |duty: &[u8]| duty.iter().max().copied().unwrap_or(0);
    let mut listed = air.modems.iter().filter(|modem| modem.channel == channel.name);
    // Only the most spent modems are listed, so the last of a full list speaks for all the others.
    let unlisted = air.modems.get(AirCourse::MOST_MODEMS - 1).map_or(0, |modem| peak(&modem.duty));
    busy.iter().map(|&it| usize::from(it)).sum::<usize>() < usize::from(MOST_PERCENT) * busy.len()
        && unlisted < MOST_PERCENT
        && listed.all(|modem| modem.duty.get(steps.clone()).is_some_and(|duty| peak(duty) < MOST_PERCENT))
}
