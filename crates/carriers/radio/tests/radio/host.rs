//! The least of a node that a radio needs: a shelf in memory, a disk that takes time, and forwarding.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant};
use harbor_carrier::{Arrival, Carrier, Event, Parcel, Shelf, Ticket, Verdict};
use harbor_radio::{Radio, Way};
use harbor_region::NodeId;

/// What is true of every bundle, whatever the radios believe.
#[derive(Default)]
pub struct Ledger {
    /// Each bundle as it was sent, and when.
    pub sent: BTreeMap<BundleId, (Instant, Bundle)>,
    /// Who has put it on disk, and when.
    kept: BTreeMap<BundleId, Vec<(NodeId, Instant)>>,
}

/// Each bundle with the time at which it had the age that it states. It survives a restart.
#[derive(Default)]
pub struct Held(pub BTreeMap<Ticket, (Instant, Bundle)>);

impl Shelf for Held {
    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        self.0
            .get(&ticket)
            .map(|(since, bundle)| Bundle { age: bundle.age + (now - *since), ..bundle.clone() })
    }
}

pub struct Host {
    id: NodeId,
    /// `None` without power.
    pub radio: Option<Radio>,
    pub held: Held,
    pub disk_delay: Duration,
    pub refuses: fn(&Bundle) -> bool,
    /// Every bundle that the radio gave it, with the time and the neighbour.
    pub arrived: Vec<(Instant, NodeId, Bundle)>,
    /// The bundles for this node that reached its disk.
    pub delivered: Vec<(Instant, Bundle)>,
    pub handed: Vec<BundleId>,
    pub returned: Vec<BundleId>,
    syncing: VecDeque<(Instant, Arrival, Bundle)>,
    /// Held, and not in the radio's care.
    unrouted: Vec<Ticket>,
    parked: Vec<Ticket>,
    openings: u64,
    tickets: u64,
}

impl Host {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            radio: None,
            held: Held::default(),
            disk_delay: Duration::from_millis(2),
            refuses: |_| false,
            arrived: Vec::new(),
            delivered: Vec::new(),
            handed: Vec::new(),
            returned: Vec::new(),
            syncing: VecDeque::new(),
            unrouted: Vec::new(),
            parked: Vec::new(),
            openings: 0,
            tickets: 0,
        }
    }

    /// Loses all but the disk.
    pub fn reboot(&mut self, radio: Option<Radio>) {
        (self.radio, self.unrouted) = (radio, self.held.0.keys().copied().collect());
        self.syncing.clear();
        self.parked.clear();
    }

    pub fn hold(&mut self, since: Instant, bundle: Bundle) {
        self.tickets += 1;
        self.held.0.insert(Ticket(self.tickets), (since, bundle));
        self.unrouted.push(Ticket(self.tickets));
    }

    pub fn deadline(&self) -> Option<Instant> {
        let radio = self.radio.as_ref()?;
        let has_work =
            !self.unrouted.is_empty() || !self.parked.is_empty() && radio.openings() != self.openings;
        let sync = self.syncing.front().map(|&(at, ..)| at);
        [radio.deadline(), sync, has_work.then_some(Instant::ZERO)].into_iter().flatten().min()
    }

    pub fn drive(&mut self, now: Instant, ledger: &mut Ledger) {
        let Some(mut radio) = self.radio.take() else { return };
        self.take_events(now, &mut radio, ledger);
        while let Some((at, arrival, bundle)) = self.syncing.pop_front_if(|(at, ..)| *at <= now) {
            radio.settle(now, arrival, self.store(at, bundle, ledger));
        }
        if std::mem::replace(&mut self.openings, radio.openings()) != self.openings {
            self.unrouted.append(&mut self.parked);
        }
        for ticket in std::mem::take(&mut self.unrouted) {
            self.route(now, &mut radio, ticket);
        }
        radio.drive(now, &mut self.held);
        self.take_events(now, &mut radio, ledger);
        self.radio = Some(radio);
    }

    fn store(&mut self, now: Instant, bundle: Bundle, ledger: &mut Ledger) -> Verdict {
        if (self.refuses)(&bundle) {
            return Verdict::Full;
        }
        ledger.kept.entry(bundle.envelope.id()).or_default().push((self.id, now));
        if bundle.route.target == self.id {
            self.delivered.push((now, bundle));
        } else {
            self.hold(now, bundle);
        }
        Verdict::Kept
    }

    fn route(&mut self, now: Instant, radio: &mut Radio, ticket: Ticket) {
        let Some(bundle) = self.held.load(now, ticket) else { return };
        let (Bundle { envelope, route, age }, lane) = (&bundle, bundle.lane());
        if radio.way(now, route.target, lane, route.overland) != Way::Here {
            return self.parked.push(ticket);
        }
        let parcel = Parcel {
            ticket,
            lane,
            sealed_bytes: envelope.sealed.len() as u32,
            age: *age,
            lifetime: envelope.lifetime,
            standing: route.standing,
            overland: route.overland,
        };
        radio.offer(now, route.target, parcel);
    }

    fn take_events(&mut self, now: Instant, radio: &mut Radio, ledger: &Ledger) {
        while let Some(event) = radio.poll_event() {
            match event {
                Event::Arrived { arrival, from, bundle } => {
                    let (sent_at, sent) = ledger.sent.get(&bundle.envelope.id()).expect("an altered bundle");
                    let true_age = sent.age + (now - *sent_at);
                    assert!(
                        bundle.age <= true_age,
                        "a bundle of {true_age:?} is said to be {:?}",
                        bundle.age
                    );
                    self.arrived.push((now, from, bundle.clone()));
                    self.syncing.push_back((now + self.disk_delay, arrival, bundle));
                }
                Event::Handed(ticket) => {
                    let (since, bundle) = self.held.0.remove(&ticket).expect("a ticket that is held");
                    let id = bundle.envelope.id();
                    let mut keepers = ledger.kept.get(&id).into_iter().flatten();
                    assert!(
                        keepers.any(|&(by, at)| by != self.id && at >= since),
                        "custody was let go early"
                    );
                    self.handed.push(id);
                }
                Event::Returned(ticket) | Event::Refused(ticket) => {
                    let (since, bundle) = self.held.0.remove(&ticket).expect("a ticket that is held");
                    self.returned.push(bundle.envelope.id());
                    self.hold(since, bundle);
                }
                Event::Relayed(_) => panic!("every radio neighbour promises custody"),
            }
        }
    }
}
