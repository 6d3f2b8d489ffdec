//! Collects the steps of a timeline, in any order, and turns them into a scenario.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{Medium, NodeId};
use harbor_scenario::{
    Action, Body, Message, MessageId, Notice, Paths, ResidentId, Scenario, StartDisk, Step,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::land::Land;
use crate::people::People;
use crate::texts::{Phrasebook, pick};

/// A small photo.
const BULK_BYTES: usize = 4096;
const BULK_SHARE: f64 = 0.01;
/// Emergency texts that go to a dispatch desk, and not to a contact.
const DESK_SHARE: f64 = 0.4;

pub struct Script {
    pub land: Land,
    pub people: People,
    pub rng: ChaCha8Rng,
    phrasebooks: Vec<Phrasebook>,
    /// Each resident's phrasebook.
    languages: Vec<usize>,
    pub steps: Vec<Step>,
    pub is_control: bool,
}

impl Script {
    pub fn new(land: Land, residents: usize, desks: usize, mut rng: ChaCha8Rng) -> Self {
        let people = People::settle(&land, residents, desks, &mut rng);
        Self::among(land, people, rng)
    }

    pub fn among(land: Land, people: People, mut rng: ChaCha8Rng) -> Self {
        let phrasebooks = Phrasebook::all();
        let lots: Vec<_> =
            (0..).zip(&phrasebooks).flat_map(|(at, book)| vec![at; book.share as usize]).collect();
        let languages = people.residents.iter().map(|_| pick(&lots, &mut rng)).collect();
        Self { land, people, rng, phrasebooks, languages, steps: Vec::new(), is_control: false }
    }

    /// Times are kept to the millisecond.
    pub fn at(&mut self, t_s: f64, action: Action) {
        self.steps.push(Step { at: Duration::from_millis((t_s * 1e3).round() as u64), action });
    }

    /// What a control leaves out. No message may be drawn after it, so that both send the same.
    pub fn fault(&mut self, happen: impl FnOnce(&mut Self)) {
        if !self.is_control {
            happen(self);
        }
    }

    pub fn cut_fiber(&mut self, t_s: f64) {
        self.at(t_s, Action::Cut { paths: self.fiber(), from: None });
    }

    pub fn restore_fiber(&mut self, t_s: f64) {
        self.at(t_s, Action::Restore(self.fiber()));
    }

    fn fiber(&self) -> Paths {
        Paths::of_carrier(&self.land.region, Some(Medium::Fiber))
    }

    pub fn power_cut(&mut self, span_s: Range<f64>, nodes: Vec<NodeId>, disk: StartDisk) {
        self.at(span_s.start, Action::Kill(nodes.clone()));
        self.at(span_s.end, Action::Start { nodes, disk });
    }

    /// The resident goes offline, and later attaches at `node`.
    pub fn absence(&mut self, span_s: Range<f64>, resident: ResidentId, node: NodeId) {
        self.at(span_s.start, Action::Move { resident, node: None });
        self.at(span_s.end, Action::Move { resident, node: Some(node) });
    }

    /// A message in the sender's language. It gets its id once the timeline is sorted.
    pub fn message(&mut self, from: ResidentId, to: ResidentId, class: Class) -> Message {
        let phrasebook = &self.phrasebooks[self.languages[from.index()]];
        let body = match class {
            Class::Emergency => Body::Text(phrasebook.emergency(&mut self.rng)),
            Class::Normal => Body::Text(phrasebook.ordinary(&mut self.rng)),
            Class::Bulk => Body::Bytes(BULK_BYTES),
        };
        Message { body, ..Self::junk(from, to, class, 0) }
    }

    /// A message of meaningless bytes, which don't compress.
    pub fn junk(from: ResidentId, to: ResidentId, class: Class, bytes: usize) -> Message {
        let body = Body::Bytes(bytes);
        Message { id: MessageId::Number(0), from, to, class, body, lifetime: Message::DEFAULT_LIFETIME }
    }

    /// A message from anyone, which is an emergency with the given chance.
    pub fn any_message(&mut self, emergency_share: f64) -> Message {
        let (people, rng) = (&self.people, &mut self.rng);
        let (from, class) = if rng.random_bool(emergency_share) {
            (people.anyone(rng), Class::Emergency)
        } else {
            (people.writer(rng), if rng.random_bool(BULK_SHARE) { Class::Bulk } else { Class::Normal })
        };
        let is_for_desk = class == Class::Emergency && rng.random_bool(DESK_SHARE);
        let desk = is_for_desk.then(|| people.nearest_desk(&self.land.region, from)).flatten();
        let to = desk.unwrap_or_else(|| people.reader_for(&self.land, from, rng));
        self.message(from, to, class)
    }

    /// Sends what `make` makes at random times, at a mean rate.
    pub fn stream(&mut self, span_s: Range<f64>, per_s: f64, mut make: impl FnMut(&mut Self) -> Message) {
        let mut t_s = span_s.start;
        loop {
            t_s -= (1.0 - self.rng.random::<f64>()).ln() / per_s;
            if t_s >= span_s.end {
                return;
            }
            let message = make(self);
            self.at(t_s, Action::Send(message));
        }
    }

    pub fn traffic(&mut self, span_s: Range<f64>, per_s: f64, emergency_share: f64) {
        self.stream(span_s, per_s, |script| script.any_message(emergency_share));
    }

    pub fn end(mut self, t_s: f64) -> Scenario {
        self.at(t_s, Action::End);
        self.steps.sort_by_cached_key(|step| step.at);
        let mut sends = 0;
        for step in &mut self.steps {
            if let Action::Send(Message { id, .. }) | Action::Call(Notice { id, .. }) = &mut step.action {
                sends += 1;
                *id = MessageId::Number(sends);
            }
        }
        let contacts = self.people.contacts.into_iter().collect();
        Scenario::new(self.land.region, self.people.residents, contacts, self.steps)
    }
}
