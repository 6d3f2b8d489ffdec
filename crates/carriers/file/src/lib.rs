//! The file carrier: one node writes copies of its waiting bundles for another, and somebody walks
//! the stick there.
//!
//! A stick can be lost and sends nothing back, so custody never passes, and it is no part of the contact
//! graph. A file that is imported twice brings duplicates, which apps don't show.

mod format;
mod io;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Arrival, Backlog, Carrier, Contact, Event, SegmentId, Ticket, Verdict};
use harbor_region::{NodeId, NodeKeys, Plan};

pub use format::LARGEST_FILE_BYTES;
pub use io::{Input, Output, Refusal, Request};

/// A bad block can take seconds to fail, so the node gets on with its other work after this many.
const MOST_FAILURES_AT_ONCE: u64 = 4;

struct Export {
    to: NodeId,
    key: [u8; 32],
    all: bool,
    /// The most urgent leave first, in case the stick fills up.
    lanes: [VecDeque<Ticket>; Lane::ALL.len()],
    /// These are in no store. They are small, and go first.
    notes: Vec<Bundle>,
    passed_over: u64,
    unreadable: u64,
}

#[derive(Default)]
struct Import {
    /// Each with its place in the file.
    unsettled: BTreeMap<Arrival, u32>,
    kept: u64,
    left: Vec<u32>,
    is_failing: bool,
}

/// The input that has yet to be answered.
enum Asked {
    Export,
    Next(Lane),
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

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        self.plan = plan;
    }

    pub fn handle(&mut self, input: Input) {
        let asked = match input {
            Input::Export { to, all } => self.start_export(to, all),
            Input::Next(lane) => Ok(Asked::Next(lane)),
            Input::Import(contents) => self.start_import(&contents, |_| true),
            Input::ImportRest(contents, places) => {
                self.start_import(&contents, |place| places.binary_search(&place).is_ok())
            }
        };
        self.asked = Some(asked.unwrap_or_else(Asked::Refused));
    }

    /// True from the start of an export to the next drive. The node then offers a copy of each
    /// bundle that waits for a path.
    pub fn wants_offers(&self) -> bool {
        matches!(self.asked, Some(Asked::Export))
    }

    /// Whether the export takes copies for this target.
    pub fn suits(&self, target: NodeId) -> bool {
        self.export.as_ref().is_some_and(|it| it.all || brings_nearer(&self.plan, self.id, it.to, target))
    }

    /// The copies of one bundle. It has none if no target of it suits.
    pub fn offer(&mut self, lane: Lane, tickets: &[Ticket]) {
        let Some(export) = &mut self.export else { return };
        export.lanes[lane as usize].extend(tickets);
        export.passed_over += u64::from(tickets.is_empty());
    }

    pub fn offer_note(&mut self, note: Bundle) {
        if self.suits(note.route.target)
            && let Some(export) = &mut self.export
        {
            export.notes.push(note);
        }
    }

    /// Stops waiting for the disk. What it has yet to confirm counts as left out.
    pub fn give_up(&mut self) {
        if let Some(Asked::Import(import)) = &mut self.asked {
            import.is_failing |= !import.unsettled.is_empty();
            import.left.extend(std::mem::take(&mut import.unsettled).into_values());
        }
    }

    /// Nobody waits for the answer to the last input any more.
    pub fn cancel(&mut self) {
        (self.asked, self.output) = (None, None);
    }

    /// Makes the answer to the last input, if that is ready. `load` gives the copy that a ticket was offered for,
    /// unless that bundle has left.
    pub fn answer(&mut self, load: impl FnMut(Ticket) -> std::io::Result<Option<Bundle>>) {
        let can_answer = self.can_answer();
        let Some(asked) = self.asked.take_if(|_| can_answer) else { return };
        self.output = Some(match (asked, &self.export) {
            (Asked::Export, Some(Export { lanes, notes, passed_over, .. })) => {
                let bundles = (notes.len() + lanes.iter().map(VecDeque::len).sum::<usize>()) as u64;
                Output::Started { bundles, passed_over: *passed_over }
            }
            (Asked::Export, None) => Output::Refused(Refusal::Interrupted),
            (Asked::Next(lane), _) => self.next_file(lane, load),
            (Asked::Import(Import { kept, mut left, is_failing, .. }), _) => {
                left.sort_unstable();
                Output::Imported { kept, left, is_failing }
            }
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
        let (lanes, notes) = Default::default();
        self.export = Some(Export { to, key, all, lanes, notes, passed_over: 0, unreadable: 0 });
        Ok(Asked::Export)
    }

    fn start_import(&mut self, contents: &[u8], wants: impl Fn(u32) -> bool) -> Result<Asked, Refusal> {
        let (from, bundles) = format::read(contents, &self.plan, self.id, &self.keys)?;
        let mut import = Import::default();
        for (place, bundle) in (0..).zip(bundles).filter(|&(place, _)| wants(place)) {
            self.arrivals += 1;
            let arrival = Arrival(self.arrivals);
            import.unsettled.insert(arrival, place);
            self.events.push_back(Event::Arrived {
                arrival,
                from: Contact { segment: SegmentId(0), peer: from },
                bundle,
            });
        }
        Ok(Asked::Import(import))
    }

    fn next_file(
        &mut self,
        last: Lane,
        mut load: impl FnMut(Ticket) -> std::io::Result<Option<Bundle>>,
    ) -> Output {
        let Some(export) = &mut self.export else { return Output::Refused(Refusal::Interrupted) };
        let (mut file, mut failures) = (format::Writer::new(self.id, export.to), 0);
        while !file.is_full()
            && let Some(note) = export.notes.pop()
        {
            file.push(&note);
        }
        while !file.is_full()
            && failures < MOST_FAILURES_AT_ONCE
            && let Some(ticket) = export.lanes[..=last as usize].iter_mut().find_map(VecDeque::pop_front)
        {
            match load(ticket) {
                Ok(bundle) => bundle.iter().for_each(|bundle| file.push(bundle)),
                Err(_) => failures += 1,
            }
        }
        export.unreadable += failures;
        if file.bundles + failures > 0 {
            return Output::File { bundles: file.bundles, contents: file.finish(&export.key) };
        }
        let unreadable = std::mem::take(&mut export.unreadable);
        self.export.take_if(|_| last == Lane::Bulk);
        Output::Finished { unreadable }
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
            && let Some(place) = import.unsettled.remove(&arrival)
        {
            match verdict {
                Verdict::Kept => import.kept += 1,
                Verdict::Full => import.left.push(place),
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
