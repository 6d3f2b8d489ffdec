//! Finds the emergencies and calls that waited for over a minute with a way open.
//!
//! Only other emergencies excuse that, if they needed the time of a channel on that way or its modems' lawful duty.

use std::cell::OnceCell;
use std::ops::Range;

use harbor_bundle::Class;
use harbor_region::ChannelId;
use harbor_scenario::{ResidentId, Scenario};

use crate::Breach;
use crate::ledger::{Entry, Ledger, Micros, NEVER};
use crate::openings::{Opening, Openings, PATIENCE_S, hop_s};
use crate::past::Past;

/// An emergency's receipt or answer takes the same channels, and about as much of them.
const WITH_RECEIPT: f64 = 2.0;
/// Emergencies that needed this part of one modem's allowance in a window are taken to have spent it.
const SPENDING_SHARE: f64 = 0.5;

#[derive(Default)]
pub(crate) struct Stalls {
    /// From its opening, for each that took over a minute in all and had one.
    pub waits: Vec<Micros>,
    /// How many of those are over a minute with no excuse, and the longest.
    pub found: Option<Breach>,
}

/// An emergency or a call.
struct Plea {
    name: String,
    from: ResidentId,
    readers: Vec<ResidentId>,
    /// Until it was shown or expired, or the run ended.
    wait_s: Range<f64>,
    is_shown: bool,
    /// False if it may rightly be slow, or never come.
    is_owed: bool,
    opening: OnceCell<Option<Opening>>,
}

struct Judge<'a> {
    scenario: &'a Scenario,
    openings: Openings<'a>,
    pleas: Vec<Plea>,
}

fn seconds(at: Micros) -> f64 {
    at as f64 / 1e6
}

impl Stalls {
    pub fn find(past: &Past, ledger: &Ledger, is_abuse: impl Fn(&Entry) -> bool) -> Self {
        let judge = Judge {
            scenario: past.scenario,
            openings: Openings::new(past, PATIENCE_S),
            pleas: pleas(past, ledger, is_abuse),
        };
        let (mut waits, mut stalled) = (Vec::new(), Vec::new());
        for plea in judge.pleas.iter().filter(|it| it.is_owed && it.wait_s.end - it.wait_s.start > PATIENCE_S)
        {
            let Some(opening) = judge.opening(plea) else { continue };
            let wait_s = plea.wait_s.end - opening.at_s;
            waits.extend(match plea.is_shown {
                true => Some((wait_s * 1e6) as Micros),
                false => (wait_s > PATIENCE_S).then_some(NEVER),
            });
            if wait_s > PATIENCE_S && !judge.is_excused(plea, opening) {
                stalled.push((wait_s, plea, opening.at_s));
            }
        }
        let found = stalled.iter().max_by(|a, b| a.0.total_cmp(&b.0)).map(|(wait_s, plea, at_s)| Breach {
            count: stalled.len() as u64,
            example: format!("{}, waited {wait_s:.0} s after a way opened at {at_s:.1} s", plea.name),
        });
        Self { waits, found }
    }
}

fn pleas(past: &Past, ledger: &Ledger, is_abuse: impl Fn(&Entry) -> bool) -> Vec<Plea> {
    let scenario = past.scenario;
    let wait_s = |sent, until: Micros| seconds(sent)..seconds(until).min(past.ended_s);
    // A restore may take back a draft, or the key that opens it.
    let is_restored = |who, by: Micros| ledger.restored.get(&who).is_some_and(|&(first, _)| first <= by);
    let emergencies = ledger.entries.iter().filter(|it| it.class == Class::Emergency && !it.is_refused());
    let emergencies = emergencies.map(|it| Plea {
        name: it.describe(),
        from: it.from,
        readers: vec![it.to],
        wait_s: wait_s(it.sent, it.shown.min(it.expiry)),
        is_shown: it.shown != NEVER,
        is_owed: !is_abuse(it)
            && !it.is_oversize
            && !is_restored(it.from, it.shown)
            && !is_restored(it.to, it.shown),
        opening: OnceCell::new(),
    });
    let home = |who: ResidentId| scenario.residents[who.index()].home;
    let calls = ledger.calls.iter().map(|it| {
        let is_manned = |desk: &&ResidentId| {
            scenario.is_one_county(home(**desk), home(it.from))
                && !scenario.unattended.contains(desk)
                && !is_restored(**desk, it.first_shown)
        };
        Plea {
            name: format!("call {}", it.describe()),
            from: it.from,
            readers: scenario.desks.iter().filter(is_manned).copied().collect(),
            wait_s: wait_s(it.sent, it.first_shown),
            is_shown: it.first_shown != NEVER,
            is_owed: !is_restored(it.from, it.first_shown),
            opening: OnceCell::new(),
        }
    });
    emergencies.chain(calls).collect()
}

impl Judge<'_> {
    fn opening<'p>(&self, plea: &'p Plea) -> Option<&'p Opening> {
        plea.opening
            .get_or_init(|| {
                self.openings.first(plea.from, plea.wait_s.start, &plea.readers, plea.wait_s.clone())
            })
            .as_ref()
    }

    fn is_excused(&self, plea: &Plea, opening: &Opening) -> bool {
        opening.channels.iter().any(|&id| {
            let channel = &self.scenario.region.channels[id.index()];
            let window_s = opening.at_s - channel.duty_window.as_secs_f64()..opening.at_s + PATIENCE_S;
            self.needed_s(plea, id, opening.at_s..plea.wait_s.end)
                >= plea.wait_s.end - opening.at_s - PATIENCE_S
                || self.needed_s(plea, id, window_s) >= SPENDING_SHARE * channel.allowance().as_secs_f64()
        })
    }

    /// The airtime on a channel that the others needed which were under way in that time.
    fn needed_s(&self, plea: &Plea, id: ChannelId, span_s: Range<f64>) -> f64 {
        let others = self.pleas.iter().filter(|it| {
            !std::ptr::eq(*it, plea)
                && it.is_shown
                && it.wait_s.start < span_s.end
                && span_s.start < it.wait_s.end
        });
        let hops =
            others.filter_map(|it| self.opening(it)).flat_map(|it| &it.channels).filter(|&&it| it == id);
        WITH_RECEIPT * hop_s(&self.scenario.region.channels[id.index()]) * hops.count() as f64
    }
}
