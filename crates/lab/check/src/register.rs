//! Records and look-ups in the register of who is safe.

use std::collections::BTreeMap;

use harbor_scenario::{Action, ResidentId, What};

use crate::fault::{Fault, Findings};
use crate::ledger::{Micros, NEVER, clearly_before};

struct Row {
    made: Micros,
    answered: Micros,
    is_found: bool,
}

/// By resident, and for a look-up whom she seeks.
#[derive(Default)]
pub(crate) struct Register(BTreeMap<(ResidentId, Option<ResidentId>), Row>);

impl Register {
    pub fn plan(&mut self, made: Micros, action: &Action) {
        let key = match *action {
            Action::Register(who) => (who, None),
            Action::LookUp(who, sought) => (who, Some(sought)),
            _ => return,
        };
        self.0.entry(key).or_insert(Row { made, answered: NEVER, is_found: false });
    }

    pub fn record(&mut self, at: Micros, what: &What, findings: &mut Findings) {
        let (key, is_found) = match *what {
            What::Registered(who) => ((who, None), false),
            What::LookedUp(who, sought) => ((who, Some(sought)), false),
            What::Found(who, sought) => ((who, Some(sought)), true),
            _ => return,
        };
        let is_possible = !is_found || key.1.is_some_and(|sought| self.has_posted(sought, at));
        match self.0.get_mut(&key).filter(|it| is_possible && !clearly_before(at, it.made)) {
            Some(row) if is_found => row.is_found = true,
            Some(row) => row.answered = row.answered.min(at),
            None => findings.add(Fault::Invented, || format!("the register's word {what:?}")),
        }
    }

    fn has_posted(&self, who: ResidentId, by: Micros) -> bool {
        self.0.get(&(who, None)).is_some_and(|it| !clearly_before(by, it.made))
    }

    pub fn end_at(&mut self, ended: Micros) {
        self.0.retain(|_, row| row.made <= ended);
    }

    /// For each group that has any, until the register answered.
    pub fn waits(&self) -> impl Iterator<Item = (&'static str, Vec<Micros>)> {
        let wait =
            |row: &Row| if row.answered == NEVER { NEVER } else { row.answered.saturating_sub(row.made) };
        let group = move |(name, is_look_up)| {
            let rows = self.0.iter().filter(|((_, sought), _)| sought.is_some() == is_look_up);
            Some((name, Vec::from_iter(rows.map(|(_, row)| wait(row))))).filter(|it| !it.1.is_empty())
        };
        [("record", false), ("look_up", true)].into_iter().filter_map(group)
    }

    /// The look-ups that end with no answer, or without a record that was posted. `None` if there is no look-up.
    pub fn untrue(&self) -> Option<f64> {
        let look_ups = Vec::from_iter(self.0.iter().filter_map(|(&(_, sought), row)| Some((sought?, row))));
        let is_untrue = |(sought, row): &&(_, &Row)| {
            row.answered == NEVER || !row.is_found && self.0.contains_key(&(*sought, None))
        };
        (!look_ups.is_empty()).then(|| look_ups.iter().filter(is_untrue).count() as f64)
    }
}
