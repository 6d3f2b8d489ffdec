//! Modems that have stopped answering, as this node found or was told.
//!
//! The news rides on traffic that is leaving anyway, so it reaches those who need it and a quiet
//! region stays quiet. A silent neighbour is probed only while some bundle waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;

use crate::wire::status::{Port, Span};

/// A fact is said this often on each channel, by whoever speaks first, so that few miss it.
const TELLINGS: u8 = 2;
/// News that a modem is back may never come, so a belief must lapse: soon at first, later as the outage lasts.
const SHORTEST_LIFE: Duration = Duration::from_secs(60);
const LONGEST_LIFE: Duration = Duration::from_secs(3600);
/// A belief is held for twice the outage's age, so one this long is of more than a restart.
const LASTING_LIFE: Duration = Duration::from_secs(400);
/// The span that is told of a modem that is back.
const BACK: Span = Span(0);
/// Probes are a quarter of the outage's age apart, so a reboot is noticed soon and a wreck costs little.
const SHORTEST_PROBE_GAP: Duration = Duration::from_secs(1);
const LONGEST_PROBE_GAP: Duration = Duration::from_secs(600);

struct Outage {
    since: Instant,
    /// `None` for one of this node's own modems, which it need not guess about.
    until: Option<Instant>,
    /// By this node's modem.
    told: Vec<u8>,
    probes: u32,
    is_lasting: bool,
    next_probe: Instant,
}

impl Outage {
    /// Believes it until then, and makes it news again, if that at least doubles the time left.
    /// Gives whether the outage has just become a lasting one.
    fn prolong(&mut self, now: Instant, until: Instant) -> bool {
        let was_lasting = self.is_lasting;
        self.is_lasting |= until - now >= LASTING_LIFE;
        if self.until.is_some_and(|old| old - now < (until - now) / 2) {
            self.until = Some(until);
            self.told.fill(0);
        }
        self.is_lasting != was_lasting
    }
}

pub struct Outages {
    ports: BTreeMap<Port, Outage>,
    /// When each neighbour that has not been heard since first failed to answer. It outlasts the belief,
    /// or the first of several dead twins would be trusted again before the last had been tried.
    unheard_since: BTreeMap<Port, Instant>,
    /// Lasting outages that have ended, and how often that has been told, by this node's modem.
    recoveries: BTreeMap<Port, Vec<u8>>,
    modems: usize,
    openings: u64,
    changed: bool,
}

impl Outages {
    pub fn new(modems: usize) -> Self {
        Self {
            ports: BTreeMap::new(),
            unheard_since: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            modems,
            openings: 0,
            changed: false,
        }
    }

    /// How often it has been probed, if it is out.
    pub fn probes(&self, port: Port) -> Option<u32> {
        self.ports.get(&port).map(|outage| outage.probes)
    }

    pub fn is_lasting(&self, port: Port) -> bool {
        self.ports.get(&port).is_some_and(|outage| outage.is_lasting)
    }

    pub fn next_probe(&self, port: Port) -> Option<Instant> {
        self.ports.get(&port).map(|outage| outage.next_probe)
    }

    pub fn openings(&self) -> u64 {
        self.openings
    }

    /// When the first belief lapses.
    pub fn deadline(&self) -> Option<Instant> {
        self.ports.values().filter_map(|outage| outage.until).min()
    }

    fn entry(&mut self, now: Instant, port: Port) -> &mut Outage {
        self.ports.entry(port).or_insert_with(|| {
            self.changed = true;
            self.recoveries.remove(&port);
            let (told, next_probe) = (vec![0; self.modems], now + SHORTEST_PROBE_GAP);
            Outage { since: now, until: Some(now), told, probes: 0, is_lasting: false, next_probe }
        })
    }

    /// This node has seen for itself that the port is out. The longer that lasts, the longer it is
    /// believed.
    pub fn found(&mut self, now: Instant, port: Port) {
        let unheard_since = self.unheard_since.get(&port).copied().unwrap_or(now);
        let outage = self.entry(now, port);
        let until = now + (2 * (now - outage.since.min(unheard_since))).clamp(SHORTEST_LIFE, LONGEST_LIFE);
        self.changed |= outage.prolong(now, until);
    }

    pub fn neighbour_silent(&mut self, now: Instant, port: Port) {
        self.unheard_since.entry(port).or_insert(now);
        self.found(now, port);
    }

    pub fn own_modem_failed(&mut self, now: Instant, port: Port) {
        let outage = self.entry(now, port);
        outage.until = None;
        outage.told.fill(TELLINGS);
    }

    /// Probes go so many in a row, as a run of losses ends only after some frames, however far apart.
    pub fn probe_failed(&mut self, now: Instant, port: Port, in_a_row: u32) {
        // Only a node's cheapest port is probed. If the others lapsed, it would never seem gone for long.
        let twins = Port { modem: 0, ..port }..Port { modem: Port::UPLINK, ..port };
        for silent in self.ports.range(twins).map(|(&twin, _)| twin).chain([port]).collect::<Vec<_>>() {
            self.found(now, silent);
        }
        let outage = self.entry(now, port);
        outage.probes += 1;
        if outage.probes.is_multiple_of(in_a_row) {
            outage.next_probe = now + ((now - outage.since) / 4).clamp(SHORTEST_PROBE_GAP, LONGEST_PROBE_GAP);
        }
        // The node asks the way again if anything still waits, and so gets another probe.
        self.openings += 1;
        self.changed = true;
    }

    pub fn hear(&mut self, now: Instant, modem: usize, port: Port, lasts: Span) {
        if lasts == BACK {
            self.clear(port);
            if let Some(told) = self.recoveries.get_mut(&port) {
                told[modem] = told[modem].saturating_add(1);
            }
            return;
        }
        let (outage, until) = (self.entry(now, port), now + lasts.duration().min(LONGEST_LIFE));
        let changed = outage.prolong(now, until);
        outage.told[modem] = outage.told[modem].saturating_add(1);
        self.changed |= changed;
    }

    pub fn clear(&mut self, port: Port) {
        self.unheard_since.remove(&port);
        if let Some(outage) = self.ports.remove(&port) {
            // Distant nodes have been keeping mail away, and would not find out for themselves.
            if outage.is_lasting && port.modem != Port::UPLINK {
                self.recoveries.insert(port, vec![0; self.modems]);
            }
            self.openings += 1;
            self.changed = true;
        }
    }

    /// A bundle has been turned back, so somebody on this channel is behind with the news.
    pub fn retell(&mut self, modem: usize) {
        self.ports.values_mut().for_each(|outage| outage.told[modem] = outage.told[modem].min(TELLINGS - 1));
    }

    /// Up to `most` facts to say on a channel now, the least told first.
    pub fn tell(&mut self, now: Instant, modem: usize, most: usize) -> Vec<(Port, Span)> {
        let outages = self.ports.iter_mut().map(|(&port, outage)| {
            let lasts = Span::of(outage.until.map_or(SHORTEST_LIFE, |until| until - now));
            (port, lasts.max(Span(BACK.0 + 1)), &mut outage.told[modem])
        });
        let recoveries = self.recoveries.iter_mut().map(|(&port, told)| (port, BACK, &mut told[modem]));
        let mut news: Vec<_> = outages.chain(recoveries).filter(|(.., told)| **told < TELLINGS).collect();
        news.sort_by_key(|(.., told)| **told);
        let tell = |(port, lasts, told): (Port, Span, &mut u8)| {
            *told += 1;
            (port, lasts)
        };
        news.into_iter().take(most).map(tell).collect()
    }

    pub fn expire(&mut self, now: Instant) {
        let count = self.ports.len();
        self.ports.retain(|_, outage| outage.until.is_none_or(|until| until > now));
        if self.ports.len() < count {
            self.openings += 1;
            self.changed = true;
        }
    }

    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }
}

#[cfg(test)]
mod tests {
    use harbor_region::NodeId;

    use super::*;

    #[test]
    fn a_neighbour_that_is_found_silent_again_is_believed_gone_for_longer_unless_it_was_heard() {
        for was_heard in [false, true] {
            let (mut outages, port) = (Outages::new(1), Port { node: NodeId(1), modem: 0 });
            let again = Instant::ZERO + 2 * SHORTEST_LIFE;
            outages.neighbour_silent(Instant::ZERO, port);
            outages.expire(again);
            if was_heard {
                outages.clear(port);
            }
            outages.neighbour_silent(again, port);
            outages.expire(again + 3 * SHORTEST_LIFE);
            assert_eq!(outages.probes(port).is_none(), was_heard);
        }
    }
}
