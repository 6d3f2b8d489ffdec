//! The stand-in node's table of calls. It tells each desk of its own calls and their kin at once, and moves none.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::app::ToApp;
use harbor_calls::{Call, Digest, FromDesk, Name, Source, ToDesk};

use crate::world::World;

#[derive(Default)]
pub struct Desks {
    pub calls: BTreeMap<Name, Call>,
    /// What each app that has listed its calls is known to have.
    known: BTreeMap<usize, BTreeMap<Name, Digest>>,
    offered: BTreeSet<(usize, Name)>,
    /// The apps that have said that a person is there.
    pub attended: Vec<usize>,
}

impl World {
    pub fn hear_desk(&mut self, who: usize, word: FromDesk) -> Option<ToApp> {
        let key = self.card(who).key.0;
        let plan = self.plan.as_ref().filter(|plan| plan.region.desks.iter().any(|desk| desk.key == key));
        let Desks { calls, known, attended, .. } = &mut self.desks;
        match word {
            FromDesk::Has(theirs) => {
                let wanted =
                    theirs.iter().filter(|(name, digest)| calls.get(name).map(Call::digest) != Some(*digest));
                let wants = ToDesk::Wants(wanted.map(|&(name, _)| name).collect());
                known.insert(who, theirs.into_iter().collect());
                return Some(ToApp::Calls(wants));
            }
            FromDesk::Join(name, theirs) => {
                known.entry(who).or_default().insert(name, theirs.digest());
                let ours = calls.entry(name).or_default();
                ours.join(&ours.screen(theirs, plan?, Source::OwnApp));
            }
            FromDesk::Attended => attended.push(who),
            FromDesk::Shows(_) => {}
        }
        None
    }

    pub fn sync_desks(&mut self) {
        let Some(plan) = self.plan.clone() else { return };
        for who in Vec::from_iter(self.desks.known.keys().copied().filter(|&who| self.at[who].is_some())) {
            let Some(desk) = plan.region.desks.iter().find(|desk| desk.key == self.card(who).key.0) else {
                continue;
            };
            for (name, call) in self.desks.calls.clone() {
                let (known, digest) = (self.desks.known.entry(who).or_default(), call.digest());
                if call.shown_at.contains(&desk.home) && known.insert(name, digest) != Some(digest) {
                    self.tell(who, ToApp::Calls(ToDesk::Join(name, call)));
                    self.pump(who);
                }
            }
            let calls = self.desks.calls.clone();
            let clues = |call: &Call| harbor_bundle::Call::clues(call, call.is_open(&plan));
            let (ours, others): (Vec<_>, Vec<_>) =
                calls.iter().partition(|(_, call)| call.shown_at.contains(&desk.home));
            for (&name, call) in others {
                if let Some(&(&of, _)) = ours.iter().find(|(_, it)| !clues(it).is_disjoint(&clues(call)))
                    && self.desks.offered.insert((who, name))
                {
                    self.tell(who, ToApp::Calls(ToDesk::Kin { of, name, call: call.clone().into() }));
                    self.pump(who);
                }
            }
        }
    }
}
