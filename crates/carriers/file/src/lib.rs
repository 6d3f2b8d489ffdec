//! The file carrier: one node writes copies of its waiting bundles for another, and somebody walks
//! the stick there.
//!
//! A stick can be lost and sends nothing back, so custody never passes, and it is no part of the contact
//! graph. A file that is imported twice brings duplicates, which apps don't show.

mod format;
mod io;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Arrival, Backlog, Carrier, Contact, Event, SegmentId, Ticket, Verdict};
use harbor_region::{NodeId, NodeKeys, Plan};

pub use format::LARGEST_FILE_BYTES;
pub use io::{Input, Output, Refusal, Request};

struct Export {
    to: NodeId,
    key: [u8; 32],
    all: bool,
    /// The most urgent leave first, in case the stick fills up.
    lanes: [VecDeque<Ticket>; Lane::ALL.len()],
    passed_over: u64,
}

#[derive(Default)]
struct Import {
    unsettled: BTreeSet<Arrival>,
    kept: u64,
    full: u64,
}

/// The input that has yet to be answered.
enum Asked {
    Export,
    Next,
    Import(Import),
    Refused(Refusal),
}

pub struct Files {
    plan: Arc<Plan>,
    id: NodeId,
    keys: NodeKeys,
    export: Option<Export>,
    asked: Option<Asked>,
    arrivals: u64,
    events: VecDeque<Event>,
    output: Option<Output>,
    faults: BTreeMap<&'static str, u64>,
}

impl Files {
    pub fn new(plan: Arc<Plan>, id: NodeId, keys: NodeKeys) -> Self {
        let (events, faults) = Default::default();
        Self { plan, id, keys, export: None, asked: None, arrivals: 0, events, output: None, faults }
    }

    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        self.plan = plan;
    }

    pub fn handle(&mut self, input: Input) {
        let asked = match input {
            Input::Export { to, all } => self.start_export(to, all),
            Input::Next => Ok(Asked::Next),
            Input::Import(contents) => self.start_import(&contents),
        };
        self.asked = Some(asked.unwrap_or_else(Asked::Refused));
    }

    /// True from the start of an export to the next drive. The node then offers a copy of each
    /// bundle that waits for a path.
    pub fn wants_offers(&self) -> bool {
        matches!(self.asked, Some(Asked::Export))
    }

    pub fn offer(&mut self, ticket: Ticket, lane: Lane, target: NodeId) {
        let Some(export) = &mut self.export else { return };
        if export.all || brings_nearer(&self.plan, self.id, export.to, target) {
            export.lanes[lane as usize].push_back(ticket);
        } else {
            export.passed_over += 1;
        }
    }

    /// Makes the answer to the last input, if that is ready. `load` gives the copy that a ticket was offered for.
    pub fn answer(&mut self, load: impl FnMut(Ticket) -> Option<Bundle>) {
        let can_answer = self.can_answer();
        let Some(asked) = self.asked.take_if(|_| can_answer) else { return };
        self.output = Some(match (asked, &self.export) {
            (Asked::Export, Some(Export { lanes, passed_over, .. })) => {
                let bundles = lanes.iter().map(|lane| lane.len() as u64).sum();
                Output::Started { bundles, passed_over: *passed_over }
            }
            (Asked::Export | Asked::Next, _) => self.next_file(load),
            (Asked::Import(Import { kept, full, .. }), _) => Output::Imported { kept, full },
            (Asked::Refused(refusal), _) => {
                *self.faults.entry(refusal.name()).or_default() += 1;
                Output::Refused(refusal)
            }
        });
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.output.take()
    }

    /// How often input was refused, by reason.
    pub fn faults(&self) -> impl Iterator<Item = (&'static str, u64)> + '_ {
        self.faults.iter().map(|(&name, &count)| (name, count))
    }

    fn start_export(&mut self, name: String, all: bool) -> Result<Asked, Refusal> {
        self.export = None;
        let to = self.plan.region.find_node(&name).filter(|&to| to != self.id && self.plan.key(to).is_some());
        let to = to.ok_or(Refusal::NoSuchNode(name))?;
        let key = format::key(&self.plan, &self.keys, to)?;
        self.export = Some(Export { to, key, all, lanes: Default::default(), passed_over: 0 });
        Ok(Asked::Export)
    }

    fn start_import(&mut self, contents: &[u8]) -> Result<Asked, Refusal> {
        let (from, bundles) = format::read(contents, &self.plan, self.id, &self.keys)?;
        let mut import = Import::default();
        for bundle in bundles {
            self.arrivals += 1;
            let arrival = Arrival(self.arrivals);
            import.unsettled.insert(arrival);
            self.events.push_back(Event::Arrived {
                arrival,
                from: Contact { segment: SegmentId(0), peer: from },
                bundle,
            });
        }
        Ok(Asked::Import(import))
    }

    fn next_file(&mut self, mut load: impl FnMut(Ticket) -> Option<Bundle>) -> Output {
        let Some(export) = &mut self.export else { return Output::Finished };
        let mut file = format::Writer::new(self.id, export.to);
        while !file.is_full()
            && let Some(ticket) = export.lanes.iter_mut().find_map(VecDeque::pop_front)
        {
            if let Some(bundle) = load(ticket) {
                file.push(&bundle);
            }
        }
        if file.bundles > 0 {
            return Output::File { bundles: file.bundles, contents: file.finish(&export.key) };
        }
        self.export = None;
        Output::Finished
    }

    fn can_answer(&self) -> bool {
        match &self.asked {
            Some(Asked::Import(import)) => import.unsettled.is_empty(),
            asked => asked.is_some(),
        }
    }
}

/// A copy that is taken the wrong way would only spend airtime on coming back.
fn brings_nearer(plan: &Plan, from: NodeId, to: NodeId, target: NodeId) -> bool {
    let region = &plan.region;
    plan.key(target).is_none()
        || plan.island_of(target) == plan.island_of(to)
        || region.distance_km(to, target) < region.distance_km(from, target)
}

impl Carrier for Files {
    fn settle(&mut self, _now: Instant, arrival: Arrival, verdict: Verdict) {
        if let Some(Asked::Import(import)) = &mut self.asked
            && import.unsettled.remove(&arrival)
        {
            match verdict {
                Verdict::Kept => import.kept += 1,
                Verdict::Full => import.full += 1,
            }
        }
    }

    /// An operator is waiting, and must hear that it is not on disk.
    fn pass(&mut self, arrival: Arrival) -> bool {
        self.settle(Instant::ZERO, arrival, Verdict::Full);
        true
    }

    fn drive(&mut self, _now: Instant, _backlog: &mut dyn Backlog) {}

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn deadline(&self) -> Option<Instant> {
        self.can_answer().then_some(Instant::ZERO)
    }
}
