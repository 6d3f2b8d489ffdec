//! Trains: the texts to one contact that wait at the node for a busy radio, sealed once more as one envelope.
//!
//! A tag and an address are half of what a text costs on the air, and a train has one of each. It stands in for its
//! texts only on the way. Sealing is deterministic, so the recipient makes each text's own envelope again from it, and
//! receives those as if they had come alone. Receipts, duplicates and repair know nothing of trains.

use harbor_bundle::app::{Delivery, Outlook, Train};
use harbor_bundle::{BundleId, Envelope, Kind, Lifetime, Mailbox, ResidentKey};

use super::Client;
use super::open::OpenedWith;
use super::receive::{Incoming, Stop};
use crate::seal::{Binding, Key};
use crate::state::Conversation;
use crate::wire::{Car, Form, Header, MOST_CARS, Stamp};
use crate::{Discard, Storage};

/// The texts to one mailbox that the node has not yet said have left.
pub struct Waiting {
    coupling: Coupling,
    /// The first one's.
    stamp: Stamp,
    ids: Vec<BundleId>,
    cars: Vec<Car>,
}

/// What a text must share with the one before it to join its train.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Coupling {
    /// It changes when a stand-in is identified, and the lasting key with it.
    pub contact: ResidentKey,
    pub ratchet: Option<u64>,
    pub lifetime: Lifetime,
    pub their_handle: u32,
    pub number: u32,
    pub stamp: Stamp,
}

impl<S: Storage> Client<S> {
    /// What the node may send in place of a new text and those that wait there. `key` and `binding` are the text's.
    pub(super) fn offer_train(
        &mut self,
        (key, binding): (&Key, &Binding<'_>),
        coupling: Coupling,
        id: BundleId,
        car: Car,
    ) -> Option<Train> {
        let is_slow =
            matches!(self.link.outlook, Some((home, Outlook::Slow { .. })) if home == binding.to.home);
        if binding.kind != Kind::Normal || !is_slow {
            return None;
        }
        let has_room = |waiting: &Waiting| {
            let bytes: usize = waiting.cars.iter().chain([&car]).map(|car| car.plain.len()).sum();
            waiting.cars.len() < MOST_CARS && bytes <= Train::LARGEST_BYTES / 2
        };
        let mut waiting = (self.link.waiting.remove(&binding.to))
            .filter(|waiting| waiting.coupling == coupling && has_room(waiting))
            .unwrap_or(Waiting { coupling, stamp: coupling.stamp, ids: Vec::new(), cars: Vec::new() });
        let earlier = waiting.ids.clone();
        waiting.cars.push(car);
        let Coupling { their_handle: handle, number: last, .. } = coupling;
        let form = Form::Range { handle, first: last - earlier.len() as u32, last };
        let header =
            Header { stamp: Some(waiting.stamp), ..Header::new(waiting.cars[0].extras, form) }.encode();
        let seal = || key.seal(&Binding { header: &header, ..*binding }, &Car::join(&waiting.cars));
        let sealed = if earlier.is_empty() { Default::default() } else { seal() };
        waiting.ids.push(id);
        waiting.coupling = Coupling { number: last + 1, stamp: coupling.stamp.after(1), ..coupling };
        self.link.waiting.insert(binding.to, waiting);
        Some(Train { earlier, sealed })
    }

    pub(super) fn handle_departed(&mut self, to: Mailbox, last: BundleId) {
        let Some(waiting) = self.link.waiting.get_mut(&to) else { return };
        let count = waiting.ids.iter().position(|&id| id == last).map_or(0, |place| place + 1);
        waiting.ids.drain(..count);
        waiting.cars.drain(..count);
        waiting.stamp = waiting.stamp.after(count as u32);
        if waiting.ids.is_empty() {
            self.link.waiting.remove(&to);
        }
    }

    /// The last text's key opens the train, so that text is received last: a train that had to wait still opens.
    pub(super) fn receive_train(&mut self, handle: u32, incoming: &Incoming<'_>) -> Result<(), Stop> {
        if !self.book.handles().contains(&handle) {
            return Err(Discard::Unopened.into());
        }
        let mut loan = self.book.lend(&self.records, handle)?;
        let envelopes = self.uncouple(&mut loan.conversation, incoming);
        self.book.take_back(loan, false);
        for envelope in envelopes? {
            match self.receive(incoming.now, &Delivery { envelope, ..*incoming.delivery }) {
                Err(Stop::Discard(reason @ (Discard::Duplicate | Discard::Stale | Discard::Blocked))) => {
                    self.stats.discard(reason)
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// The envelopes of a train's texts, but for those that have come already and whose keys are gone.
    fn uncouple(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
    ) -> Result<Vec<Envelope>, Stop> {
        let Form::Range { handle, first, last } = incoming.header.form else {
            return Err(Discard::Malformed.into());
        };
        let opened = match self.open_message(conversation, incoming, last) {
            // Its last text has come before it, as a repair or in a copy of the train. So will any others.
            Err(Stop::Discard(Discard::Unopened)) if incoming.may_have_come(conversation, last) => {
                return Err(Discard::Stale.into());
            }
            opened => opened?,
        };
        let cars = Car::split(
            (last - first) as usize + 1,
            incoming.header.extras,
            opened.header.stamp.is_some(),
            &opened.plain,
        )?;
        let mut envelopes = Vec::new();
        for (number, car) in (first..).zip(cars) {
            // Under version 4, each text's branch followed its plaintext.
            let (plain, former_branch) =
                match opened.header.former_branch.map(|_| car.plain.split_last_chunk()) {
                    Some(Some((plain, &branch))) => (plain, Some(branch)),
                    Some(None) => return Err(Discard::Malformed.into()),
                    None => (&car.plain[..], None),
                };
            let stamp = opened.header.stamp.map(|stamp| stamp.after(number - first));
            let header =
                Header { extras: car.extras, form: Form::Known { handle, number }, stamp, former_branch };
            let key = match &opened.key {
                OpenedWith::Ratchet(id, _) => self
                    .leaf_of(conversation, *id, number)?
                    .and_then(|leaf| leaf.key(opened.branch_of(&header))),
                OpenedWith::Lasting(key) => Some(key.clone()),
                OpenedWith::Header => None,
            };
            let header = header.encode();
            let binding = Binding { header: &header, ..incoming.binding(opened.expected) };
            envelopes.extend(key.map(|key| key.envelope(&binding, plain)));
        }
        Ok(envelopes)
    }
}
