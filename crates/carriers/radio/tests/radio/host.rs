//! The least of a node that a radio needs: queues in memory, a disk that takes time, and fixed routes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, BundleId, Instant, Lane};
use harbor_carrier::{
    Arrival, Backlog, Carrier, Contact, ContactState, Due, Event, Parcel, Queue, SegmentId, Ticket, Urgency,
    Verdict,
};
use harbor_radio::Radio;
use harbor_region::NodeId;

/// A bundle that is refused is offered again after this long.
const REFUSAL_WAIT: Duration = Duration::from_secs(60);

/// What is true of every bundle, whatever the radios believe.
type Queued = (Due, Ticket, u32);

#[derive(Default)]
pub struct Ledger {
    /// Each bundle as it was sent, and when.
    pub sent: BTreeMap<BundleId, (Instant, Bundle)>,
    /// Who has put it on disk, and when.
    kept: BTreeMap<BundleId, Vec<(NodeId, Instant)>>,
}

#[derive(Default)]
pub struct Queues {
    /// Each bundle with the time at which it had the age that it states. It survives a restart.
    pub held: BTreeMap<Ticket, (Instant, Bundle)>,
    waiting: BTreeMap<(Contact, Lane), (Instant, BTreeSet<Queued>)>,
    queues: Vec<Queue>,
    revision: u64,
    announcements: Vec<(SegmentId, Urgency)>,
    news: VecDeque<Bytes>,
}

impl Queues {
    fn revise(&mut self) {
        self.waiting.retain(|_, (_, queue)| !queue.is_empty());
        self.revision += 1;
        self.queues.clear();
        for (&(contact, lane), (since, queue)) in &self.waiting {
            let &(due, _, next_sealed_bytes) = queue.first().expect("a bundle");
            let (bundles, sealed_bytes) =
                (queue.len() as u32, queue.iter().map(|entry| u64::from(entry.2)).sum());
            self.queues.push(Queue {
                contact,
                lane,
                bundles,
                sealed_bytes,
                due,
                next_sealed_bytes,
                since: *since,
            });
        }
    }

    /// On the first channel. Without an urgency it waits for a ride.
    pub fn tell(&mut self, news: &[u8], urgency: Option<Urgency>) {
        self.news.push_back(Bytes::copy_from_slice(news));
        self.announcements.extend(urgency.map(|urgency| (SegmentId(0), urgency)));
        self.revise();
    }
}

impl Backlog for Queues {
    fn queues(&self) -> &[Queue] {
        &self.queues
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn take(&mut self, _: Instant, contact: Contact, lane: Lane, most_sealed_bytes: u32) -> Option<Parcel> {
        let (_, queue) = self.waiting.get_mut(&(contact, lane))?;
        queue.first().filter(|entry| entry.2 <= most_sealed_bytes)?;
        let (due, ticket, sealed_bytes) = queue.pop_first()?;
        self.revise();
        Some(Parcel { ticket, lane, sealed_bytes, due })
    }

    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        let (since, bundle) = self.held.get(&ticket)?;
        Some(Bundle { age: bundle.age + (now - *since), ..bundle.clone() })
    }

    fn is_void(&self, ticket: Ticket) -> bool {
        !self.held.contains_key(&ticket)
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        &self.announcements
    }

    fn news(&mut self, _: Instant, _: SegmentId, most_bytes: usize) -> Option<Bytes> {
        let news = self.news.pop_front_if(|news| news.len() <= most_bytes)?;
        self.announcements.retain(|_| !self.news.is_empty());
        self.revise();
        Some(news)
    }
}

pub struct Host {
    id: NodeId,
    /// The next hop, by target.
    routes: BTreeMap<NodeId, Contact>,
    /// `None` without power.
    pub radio: Option<Radio>,
    pub queues: Queues,
    pub disk_delay: Duration,
    pub refuses: fn(&Bundle) -> bool,
    /// Every bundle that the radio gave it, with the time and the neighbour.
    pub arrived: Vec<(Instant, NodeId, Bundle)>,
    /// The bundles for this node that reached its disk.
    pub delivered: Vec<(Instant, Bundle)>,
    pub handed: Vec<BundleId>,
    pub returned: Vec<BundleId>,
    /// The neighbour had them whole, and never stored them.
    pub passed: Vec<BundleId>,
    pub changes: Vec<(Instant, NodeId, ContactState)>,
    pub attachments: Vec<bool>,
    pub news: Vec<(NodeId, Bytes)>,
    syncing: VecDeque<(Instant, Arrival, Bundle)>,
    /// Held, and to be queued at this time.
    unrouted: BTreeSet<(Instant, Ticket)>,
    tickets: u64,
}

impl Host {
    pub fn has_given_none_back(&self) -> bool {
        self.returned.is_empty() && self.passed.is_empty()
    }

    pub fn new(id: NodeId, routes: BTreeMap<NodeId, Contact>) -> Self {
        Self {
            id,
            routes,
            radio: None,
            queues: Queues::default(),
            disk_delay: Duration::from_millis(2),
            refuses: |_| false,
            arrived: Vec::new(),
            delivered: Vec::new(),
            handed: Vec::new(),
            returned: Vec::new(),
            passed: Vec::new(),
            changes: Vec::new(),
            attachments: Vec::new(),
            news: Vec::new(),
            syncing: VecDeque::new(),
            unrouted: BTreeSet::new(),
            tickets: 0,
        }
    }

    /// Loses all but the disk.
    pub fn reboot(&mut self, radio: Option<Radio>) {
        self.radio = radio;
        self.unrouted = self.queues.held.keys().map(|&ticket| (Instant::ZERO, ticket)).collect();
        self.queues = Queues { held: std::mem::take(&mut self.queues.held), ..Queues::default() };
        self.syncing.clear();
    }

    pub fn hold(&mut self, since: Instant, bundle: Bundle, queued_at: Instant) {
        self.tickets += 1;
        self.queues.held.insert(Ticket(self.tickets), (since, bundle));
        self.unrouted.insert((queued_at, Ticket(self.tickets)));
    }

    /// When it last took this neighbour to be so.
    pub fn found(&self, peer: usize, state: ContactState) -> Option<Instant> {
        self.changes
            .iter()
            .rfind(|change| (change.1.index(), change.2) == (peer, state))
            .map(|change| change.0)
    }

    pub fn deadline(&self) -> Option<Instant> {
        let (sync, route) =
            (self.syncing.front().map(|&(at, ..)| at), self.unrouted.first().map(|&(at, _)| at));
        [self.radio.as_ref()?.deadline(), sync, route].into_iter().flatten().min()
    }

    pub fn drive(&mut self, now: Instant, ledger: &mut Ledger) {
        let Some(mut radio) = self.radio.take() else { return };
        self.take_events(now, &mut radio, ledger);
        while let Some((at, arrival, bundle)) = self.syncing.pop_front_if(|(at, ..)| *at <= now) {
            radio.settle(now, arrival, self.store(at, bundle, ledger));
        }
        let ready: Vec<_> = self.unrouted.extract_if(..=(now, Ticket(u64::MAX)), |_| true).collect();
        ready.iter().for_each(|&(_, ticket)| self.route(now, ticket));
        if !ready.is_empty() {
            self.queues.revise();
        }
        radio.drive(now, &mut self.queues);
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
            self.hold(now, bundle, now);
        }
        Verdict::Kept
    }

    fn route(&mut self, now: Instant, ticket: Ticket) {
        let Some(bundle) = self.queues.load(now, ticket) else { return };
        let contact = self.routes.get(&bundle.route.target).or(self.routes.values().next()).expect("a route");
        let delay = Duration::from_secs(if bundle.lane() > Lane::Text { 7200 } else { 0 });
        let entry = (
            Due::at(now).minus(bundle.age).plus(delay + bundle.route.deferral.duration()),
            ticket,
            bundle.envelope.sealed.len() as u32,
        );
        self.queues
            .waiting
            .entry((*contact, bundle.lane()))
            .or_insert((now, BTreeSet::new()))
            .1
            .insert(entry);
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
                    self.arrived.push((now, from.peer, bundle.clone()));
                    self.syncing.push_back((now + self.disk_delay, arrival, bundle));
                }
                Event::Handed(ticket) => {
                    let (since, bundle) = self.queues.held.remove(&ticket).expect("a ticket that is held");
                    let id = bundle.envelope.id();
                    let mut keepers = ledger.kept.get(&id).into_iter().flatten();
                    assert!(
                        keepers.any(|&(by, at)| by != self.id && at >= since),
                        "custody was let go early"
                    );
                    self.handed.push(id);
                }
                Event::Returned(ticket) | Event::Passed(ticket) | Event::Refused(ticket) => {
                    let (since, bundle) = self.queues.held.remove(&ticket).expect("a ticket that is held");
                    let list =
                        if matches!(event, Event::Passed(_)) { &mut self.passed } else { &mut self.returned };
                    list.push(bundle.envelope.id());
                    let wait = if matches!(event, Event::Refused(_)) { REFUSAL_WAIT } else { Duration::ZERO };
                    self.hold(since, bundle, now + wait);
                }
                Event::Changed(contact, state) => self.changes.push((now, contact.peer, state)),
                Event::Attached(_, is_attached) => self.attachments.push(is_attached),
                Event::Hearsay { .. } | Event::Started(_) | Event::Silent(_) | Event::Weak(..) => {}
                Event::News { from, bytes } => self.news.push((from.peer, bytes)),
                Event::Relayed(_) => panic!("every radio neighbour promises custody"),
            }
        }
    }
}
