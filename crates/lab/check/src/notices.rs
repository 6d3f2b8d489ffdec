//! Calls and alerts. They have no position, and each of their readers shows one once.

use harbor_region::input::quoted;
use harbor_scenario::{Digest, MessageId, Notice, ResidentId, Scenario};
use rustc_hash::FxHashMap;

use crate::fault::{Fault, Findings};
use crate::ledger::{Micros, NEVER, clearly_before};

pub(crate) struct Entry {
    id: MessageId,
    pub from: ResidentId,
    digest: Digest,
    pub sent: Micros,
    pub first_shown: Micros,
    pub answered: Micros,
    /// When each first showed it, and whether their app has since been restored and so may show it again.
    readers: FxHashMap<ResidentId, (Micros, bool)>,
}

#[derive(Default)]
pub(crate) struct Notices {
    entries: Vec<Entry>,
    by_id: FxHashMap<MessageId, usize>,
}

impl Entry {
    pub fn wait(&self, until: Micros) -> Micros {
        if until == NEVER { NEVER } else { until.saturating_sub(self.sent) }
    }

    pub fn describe(&self) -> String {
        format!("{}, made at {} s", quoted(&self.id.to_string()), self.sent as f64 / 1e6)
    }
}

impl Notices {
    pub fn add(&mut self, sent: Micros, Notice { id, from, text }: Notice) {
        self.by_id.insert(id.clone(), self.entries.len());
        let (digest, readers) = (Digest::of(text.as_bytes()), FxHashMap::default());
        self.entries.push(Entry { id, from, digest, sent, first_shown: NEVER, answered: NEVER, readers });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    fn find(&mut self, id: &MessageId, findings: &mut Findings) -> Option<&mut Entry> {
        let index = self.by_id.get(id);
        if index.is_none() {
            findings.add(Fault::Invented, || format!("call or alert {}", quoted(&id.to_string())));
        }
        self.entries.get_mut(*index?)
    }

    pub fn show(
        &mut self,
        at: Micros,
        id: &MessageId,
        reader: ResidentId,
        digest: Digest,
        findings: &mut Findings,
    ) {
        let Some(entry) = self.find(id, findings) else { return };
        entry.first_shown = entry.first_shown.min(at);
        let may_show = std::mem::take(&mut entry.readers.entry(reader).or_insert((at, true)).1);
        let faults = [
            (!may_show, Fault::ShownTwice),
            (digest != entry.digest, Fault::Altered),
            (clearly_before(at, entry.sent), Fault::BeforeItsSend),
        ];
        faults
            .into_iter()
            .filter(|(applies, _)| *applies)
            .for_each(|(_, fault)| findings.add(fault, || entry.describe()));
    }

    pub fn answer(&mut self, at: Micros, id: &MessageId, findings: &mut Findings) {
        if let Some(entry) = self.find(id, findings) {
            entry.answered = entry.answered.min(at);
        }
    }

    /// This reader's app has gone back to a backup.
    pub fn forget(&mut self, reader: ResidentId) {
        self.entries
            .iter_mut()
            .filter_map(|entry| entry.readers.get_mut(&reader))
            .for_each(|seen| seen.1 = true);
    }

    /// Forgets those that were due after the run's end. Nothing may be shown or answered afterwards.
    pub fn end_at(&mut self, ended: Micros) {
        self.by_id.clear();
        self.entries.retain(|entry| entry.sent <= ended || entry.first_shown.min(entry.answered) != NEVER);
    }

    /// A desk must show each call before its caller is told so.
    pub fn require_readers(&self, may_wait: bool, findings: &mut Findings) {
        for entry in &self.entries {
            if clearly_before(entry.answered, entry.first_shown) {
                findings.add(Fault::DeliveredUnshown, || entry.describe());
            } else if entry.first_shown == NEVER && !may_wait {
                findings.add(Fault::CallUnshown, || entry.describe());
            }
        }
    }

    /// To three decimals.
    pub fn mean_readers(&self) -> Option<f64> {
        let readers: usize = self.entries.iter().map(|entry| entry.readers.len()).sum();
        (!self.entries.is_empty()).then(|| (1e3 * readers as f64 / self.entries.len() as f64).round() / 1e3)
    }

    /// For each entry, the wait of every resident of its county but its author.
    pub fn waits_of_all(&self, scenario: &Scenario) -> Vec<Micros> {
        let waits = self.entries.iter().flat_map(|entry| {
            let others = scenario.countrymen(entry.from).filter(|who| *who != entry.from);
            others.map(|who| entry.wait(entry.readers.get(&who).map_or(NEVER, |seen| seen.0)))
        });
        waits.collect()
    }
}
