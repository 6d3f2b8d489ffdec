//! Some apps, and one stand-in node that holds every envelope until a test delivers or loses it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{
    Attach, Bulletin, Challenge, Delivery, GatewayClock, Outlook, Refusal, Submit, ToApp, ToNode, Train,
};
use harbor_bundle::{BundleId, Class, Counting, Envelope, Instant, Kind, ResidentKey};
use harbor_client::{
    Body, Card, Client, Draft, Event, Identity, Lateness, MemoryStorage, MessageId, Now, RecordKey, Storage,
    StorageError, Writes,
};
use harbor_region::{NodeId, Plan};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const HOME: NodeId = NodeId(300);
pub const BUSY: Outlook = Outlook::Slow { wait: secs(1000), is_last_mile: false };

const DIVIDER: &str = "----";
const HIDDEN: &str = "(skipped)";

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Records and history in one transaction, as a real app keeps them.
#[derive(Clone, Default)]
pub struct Phone {
    pub records: MemoryStorage,
    pub history: Vec<Event>,
    pub is_failing: bool,
}

impl Storage for Phone {
    fn get(&self, key: RecordKey) -> Result<Option<Vec<u8>>, StorageError> {
        self.records.get(key)
    }

    fn keys(&self) -> Result<Vec<RecordKey>, StorageError> {
        self.records.keys()
    }

    fn commit(&mut self, writes: Writes, events: &[Event]) -> Result<(), StorageError> {
        if self.is_failing {
            return Err("the disk is full".into());
        }
        self.history.extend(events.iter().filter(|event| !matches!(event, Event::Outlook { .. })).cloned());
        self.records.commit(writes, events)
    }
}

#[derive(Clone, Debug)]
pub struct Parcel {
    pub envelope: Envelope,
    pub written: Instant,
    pub seen_at: Option<NodeId>,
    pub again: bool,
    /// The app that submitted it, unless a sample has it.
    pub sender: Option<usize>,
    /// Its age is whole while this is `written`. So a test that takes time off the age breaks that too.
    pub counted_from: Option<Instant>,
}

pub struct World {
    /// The true time.
    pub now: Instant,
    /// How far ahead each device's wall clock is. With none, the apps are given the true time.
    pub wrong_s: Vec<i64>,
    pub gateway_wrong_s: i64,
    pub gateway_started: Instant,
    pub apps: Vec<Client<Phone>>,
    pub at: Vec<Option<NodeId>>,
    /// Submitted and not yet delivered, oldest first.
    pub air: Vec<Parcel>,
    /// The origin's copies of messages, until they are released.
    pub kept: BTreeMap<BundleId, Parcel>,
    /// The apps that have asked for what they declined.
    pub reconsidering: Vec<usize>,
    /// The requests whose leave has been given back.
    pub forgone: Vec<u64>,
    /// What the apps have offered in place of their latest texts.
    pub trains: Vec<Parcel>,
    pub attaches: Vec<Attach>,
    pub outlook: Outlook,
    pub refuses_bulk: bool,
    /// The node refuses every new message with this.
    pub refusal: Option<Refusal>,
    pub saves: bool,
    /// What apps are told of the place where they start.
    pub machine: Option<&'static [u8]>,
    /// What each app has left with the node.
    pub deposits: BTreeMap<usize, Vec<Bytes>>,
    /// Apps get it whenever they start. The node names its first desk as the nearest.
    pub plan: Option<Arc<Plan>>,
    pub desks: crate::desks::Desks,
    last_answer: Option<bool>,
    last_id: u64,
    /// The boot that an app is told of at its next start.
    pub device_boot: Option<u64>,
    boots: u64,
}

pub fn identity(who: usize) -> Identity {
    Identity::new(blake3::hash(&(who as u64).to_le_bytes()).into(), HOME)
}

impl World {
    /// Apps that have never heard of each other, all attached at home.
    pub fn strangers(count: usize) -> Self {
        Self::build(count, 0, |_, _| {})
    }

    /// A and B know each other, and have ratchets. C is a stranger.
    pub fn friends() -> Self {
        Self::friends_with_keys(0)
    }

    /// The same identities have other ratchets for each number.
    pub fn friends_with_keys(keys: u64) -> Self {
        Self::build(3, keys << 32, |apps, now| {
            let [a, b, _] = apps else { unreachable!() };
            harbor_client::acquaint(a, b, now).expect("memory doesn't fail");
        })
    }

    /// Friends on devices whose wall clocks are this far ahead.
    pub fn on_devices(wrong_s: i64) -> Self {
        let mut world = Self::friends();
        world.wrong_s = vec![wrong_s; world.apps.len()];
        [A, B, C].into_iter().for_each(|who| world.restart(who));
        world
    }

    fn reading(&self, wrong_s: i64) -> Now {
        let wall = Instant::from_micros(self.now.as_micros().saturating_add_signed(wrong_s * 1_000_000));
        Now { wall, steady: self.now }
    }

    /// The app's own time.
    pub fn time(&mut self, who: usize) -> Instant {
        let reading = self.reading(self.wrong_s.get(who).copied().unwrap_or(0));
        self.apps[who].read_clocks(reading)
    }

    fn build(count: usize, boots: u64, prepare: impl FnOnce(&mut [Client<Phone>], Instant)) -> Self {
        let mut world = Self {
            now: Instant::ZERO + secs(1_800_000_000),
            wrong_s: Vec::new(),
            gateway_wrong_s: 0,
            gateway_started: Instant::ZERO,
            apps: Vec::new(),
            at: vec![None; count],
            air: Vec::new(),
            kept: BTreeMap::new(),
            trains: Vec::new(),
            attaches: Vec::new(),
            reconsidering: Vec::new(),
            forgone: Vec::new(),
            outlook: Outlook::Fast,
            refuses_bulk: false,
            refusal: None,
            saves: true,
            machine: None,
            deposits: BTreeMap::new(),
            plan: None,
            desks: Default::default(),
            last_answer: None,
            last_id: 0,
            device_boot: None,
            boots,
        };
        world.apps = (0..count).map(|who| world.boot(who, Phone::default())).collect();
        prepare(&mut world.apps, world.now);
        (0..count).for_each(|who| world.move_to(who, Some(HOME)));
        world
    }

    fn boot(&mut self, who: usize, phone: Phone) -> Client<Phone> {
        self.boots += 1;
        let seed = blake3::hash(&self.boots.to_le_bytes()).into();
        let opened = match self.wrong_s.get(who) {
            Some(&wrong_s) => Client::open_on_device(identity(who), phone, seed, self.reading(wrong_s)),
            None => Client::open(identity(who), phone, seed, self.now),
        };
        opened.expect("the app opens")
    }

    pub fn card(&self, who: usize) -> Card {
        self.apps[who].card()
    }

    pub fn move_to(&mut self, who: usize, node: Option<NodeId>) {
        self.at[who] = node;
        match node {
            Some(_) => {
                let (now, unix) = (self.time(who), self.reading(self.gateway_wrong_s).wall);
                let (run, uptime) =
                    (self.gateway_started.as_micros(), Instant::ZERO + (self.now - self.gateway_started));
                self.apps[who].handle_gateway_clock(now, GatewayClock { unix, run, uptime });
                self.apps[who].handle_link_opened();
            }
            None => self.apps[who].handle_link_closed(),
        }
        self.pump(who);
    }

    /// The gateway says that a neighbour's clock is ahead of its own, and that one is right.
    pub fn hear_neighbours_clock(&mut self, who: usize) {
        let (now, later) = (self.time(who), Bulletin::LaterClock(Some(self.now)));
        self.apps[who].handle_packet(now, ToApp::Bulletin(later)).unwrap();
    }

    pub fn backup(&self, who: usize) -> Phone {
        self.apps[who].storage().clone()
    }

    pub fn restart(&mut self, who: usize) {
        self.restore(who, self.backup(who), false);
    }

    pub fn restore(&mut self, who: usize, phone: Phone, is_told: bool) {
        self.apps[who] = self.boot(who, phone);
        self.apps[who].set_machine(self.machine);
        if let Some(boot) = self.device_boot {
            let now = self.time(who);
            self.apps[who].set_boot(now, boot);
        }
        if let Some(plan) = self.plan.clone() {
            let now = self.time(who);
            self.apps[who].set_plan(now, plan).expect("memory doesn't fail");
        }
        if is_told {
            let now = self.time(who);
            self.apps[who].restored_from_backup(now).expect("memory doesn't fail");
        }
        self.move_to(who, self.at[who]);
    }

    /// Commits once, and has the node hear what comes out. Returns its answers.
    pub fn step(&mut self, who: usize) -> Vec<ToApp> {
        let now = self.time(who);
        self.apps[who].drive(now).expect("the app commits");
        while self.apps[who].poll_event().is_some() {}
        let packets: Vec<_> = std::iter::from_fn(|| self.apps[who].poll_packet()).collect();
        packets.into_iter().filter_map(|packet| self.answer(who, packet)).collect()
    }

    /// Runs an app and the node until neither has anything to say.
    pub fn pump(&mut self, who: usize) {
        loop {
            let answers = self.step(who);
            if answers.is_empty() {
                return;
            }
            answers.into_iter().for_each(|answer| self.tell(who, answer));
        }
    }

    pub fn tell(&mut self, who: usize, packet: ToApp) {
        let now = self.time(who);
        let deposits =
            self.deposits.get(&who).filter(|_| packet == ToApp::Attached).cloned().unwrap_or_default();
        for packet in [packet].into_iter().chain(deposits.into_iter().map(ToApp::Deposit)) {
            self.apps[who].handle_packet(now, packet).expect("the app's records are sound");
        }
    }

    fn answer(&mut self, who: usize, packet: ToNode) -> Option<ToApp> {
        let challenge = Challenge { node: self.at[who].expect("only a linked app speaks"), nonce: [5; 16] };
        match packet {
            ToNode::Hello => return Some(ToApp::Challenge(challenge)),
            ToNode::Attach(attach) => {
                assert!(challenge.is_met_by(&attach));
                self.attaches.push(*attach);
                return Some(ToApp::Attached);
            }
            ToNode::Admit { request, class: Class::Bulk, .. } if self.refuses_bulk => {
                return Some(ToApp::Refused { request, refusal: Refusal::Overload { retry_after: secs(9) } });
            }
            ToNode::Admit { request, .. } if let Some(refusal) = self.refusal => {
                return Some(ToApp::Refused { request, refusal });
            }
            ToNode::Admit { request, .. } => return Some(ToApp::Admitted { request }),
            ToNode::Submit(submit) => {
                assert!(submit.envelope.is_within_limits());
                let written = Instant::ZERO + ((self.now - Instant::ZERO) - submit.age);
                let Submit { request, envelope, seen_at, again, train, .. } = submit;
                let counted_from = request.and(Some(written));
                let parcel = Parcel { envelope, written, seen_at, again, sender: Some(who), counted_from };
                self.trains.extend(train.filter(|train| !train.earlier.is_empty()).map(
                    |Train { sealed, .. }| Parcel {
                        envelope: Envelope { sealed, ..parcel.envelope },
                        ..parcel
                    },
                ));
                let id = parcel.envelope.id();
                if parcel.is_message() {
                    self.kept.insert(id, parcel.clone());
                }
                self.air.push(parcel);
                return self.saves.then_some(ToApp::Saved { id, machines: 2 });
            }
            ToNode::AskSaved(id) if self.kept.contains_key(&id) => {
                return Some(ToApp::Saved { id, machines: 2 });
            }
            ToNode::AskSaved(id) => return Some(ToApp::Lacks(id)),
            ToNode::AskBacklog => return Some(ToApp::Backlog { unanswered: 0, waiting: 0 }),
            ToNode::AskWay(to) => return Some(ToApp::Way { to, outlook: self.outlook }),
            ToNode::AskOutlook(to_home) => return Some(ToApp::Outlook { to_home, outlook: self.outlook }),
            ToNode::Deposit { sealed, replaces } => {
                let held = self.deposits.entry(who).or_default();
                let page = harbor_bundle::app::list_page(&sealed);
                held.retain(|old| {
                    harbor_bundle::app::list_page(old) != page || !(replaces || page.is_some())
                });
                held.push(sealed);
            }
            ToNode::AskDesk => {
                let desk = self.plan.as_ref().and_then(|plan| plan.region.desks.first());
                let to = desk.map(|desk| ResidentKey(desk.key).mailbox(desk.home));
                return Some(ToApp::Desk { to, outlook: self.outlook });
            }
            ToNode::Bulletin(_) | ToNode::Untaken(_) | ToNode::Foresee(_) => {}
            ToNode::Calls(word) => return self.hear_desk(who, word),
            ToNode::Forgo(request) => self.forgone.push(request),
            ToNode::Reconsider => self.reconsidering.push(who),
            ToNode::Release(id) => drop(self.kept.remove(&id)),
            ToNode::Taken(_) => self.last_answer = Some(true),
            ToNode::NotMine(_) | ToNode::Stale(_) => self.last_answer = Some(false),
            _ => unreachable!("the client sends no other packet"),
        }
        None
    }

    /// Hands a draft to an app, which has not committed it yet.
    pub fn write(
        &mut self,
        from: usize,
        to: usize,
        class: Class,
        plain: &[u8],
        lifetime: Duration,
    ) -> MessageId {
        self.write_body(from, to, Body::pack(class, plain), lifetime)
    }

    pub fn write_body(&mut self, from: usize, to: usize, body: Body, lifetime: Duration) -> MessageId {
        self.last_id += 1;
        let draft = Draft { id: MessageId(self.last_id), to: self.card(to), body, lifetime };
        let now = self.time(from);
        self.apps[from].send(now, draft).expect("the card is sound");
        MessageId(self.last_id)
    }

    pub fn send_as(
        &mut self,
        from: usize,
        to: usize,
        class: Class,
        text: &str,
        lifetime: Duration,
    ) -> MessageId {
        let id = self.write(from, to, class, text.as_bytes(), lifetime);
        self.pump(from);
        id
    }

    pub fn send(&mut self, from: usize, to: usize, text: &str) -> MessageId {
        self.send_as(from, to, Class::Normal, text, Draft::DEFAULT_LIFETIME)
    }

    pub fn take_air(&mut self) -> Vec<Parcel> {
        std::mem::take(&mut self.air)
    }

    pub fn take_one(&mut self) -> Parcel {
        assert_eq!(self.air.len(), 1, "{:?}", self.air);
        self.air.remove(0)
    }

    pub fn delivery(&self, parcel: &Parcel) -> ToApp {
        let (age, urgent) = (self.now - parcel.written, parcel.envelope.kind == Kind::Emergency);
        let counting =
            if parcel.counted_from == Some(parcel.written) { Counting::Whole } else { Counting::Broken };
        ToApp::Deliver(Delivery { number: 1, envelope: parcel.envelope.clone(), age, counting, urgent })
    }

    /// Whether the app took it.
    pub fn hand(&mut self, who: usize, parcel: &Parcel) -> bool {
        self.last_answer = None;
        self.tell(who, self.delivery(parcel));
        self.pump(who);
        self.last_answer.expect("every delivery is answered")
    }

    pub fn recipient(&self, parcel: &Parcel) -> usize {
        (0..self.apps.len())
            .find(|&who| self.card(who).mailbox().hint == parcel.envelope.to.hint)
            .expect("it is for someone")
    }

    /// Delivers everything in order, and whatever that brings about.
    pub fn flush(&mut self) {
        for round in 0.. {
            self.sync_desks();
            if self.air.is_empty() {
                return;
            }
            assert!(round < 100, "the apps never fall silent");
            for parcel in self.take_air() {
                self.hand(self.recipient(&parcel), &parcel);
            }
        }
    }

    /// Lets time pass, waking each app at its deadlines. Nothing is delivered.
    pub fn wait(&mut self, span: Duration) {
        let (end, count) = (self.now + span, self.apps.len());
        let soonest = |world: &mut Self| {
            let due = |who: usize| Some((world.now + (world.apps[who].deadline()? - world.time(who)), who));
            (0..count).filter_map(due).min()
        };
        while let Some((at, who)) = soonest(self).filter(|&(at, _)| at <= end) {
            self.now = self.now.max(at);
            self.pump(who);
        }
        self.now = end;
    }

    /// A calm network, whose origins repair, for this many minutes.
    pub fn calm(&mut self, minutes: u32) {
        for _ in 0..minutes {
            self.flush();
            self.air.extend(self.kept.values().cloned());
            self.flush();
            self.wait(secs(60));
        }
        self.flush();
    }

    pub fn history(&self, who: usize) -> &[Event] {
        &self.apps[who].storage().history
    }

    /// What is on an app's screen, but for dividers, with `?` for a pending gap and `-` for a missing one.
    pub fn screen(&self, who: usize, sender: usize) -> Vec<String> {
        let (key, mut screen) = (self.card(sender).key, Vec::<Option<String>>::new());
        let stand_in = self.history(who).iter().find_map(|event| match event {
            Event::Identified { stand_in, key: theirs } if *theirs == key => Some(*stand_in),
            _ => None,
        });
        let is_theirs = |from: &_| *from == key || Some(*from) == stand_in;
        // The indexes of its lines, from the top.
        let mut order = Vec::new();
        for event in self.history(who) {
            let (positions, text) = match event {
                Event::Above { from, positions, below } if is_theirs(from) => {
                    let pos = &below[0].start;
                    let row = order
                        .iter()
                        .position(|&index| index + 1 == *pos as usize)
                        .expect("that line is there");
                    let is_lifted = |index: &mut usize| positions.contains(&(*index as u64 + 1));
                    let lifted = Vec::from_iter(order.extract_if(row + 1.., is_lifted));
                    assert_eq!(lifted.len(), positions.clone().count());
                    order.splice(row..row, lifted);
                    continue;
                }
                Event::Shown { from, pos, body, .. } if is_theirs(from) => (
                    *pos..pos + 1,
                    Some(String::from_utf8(body.unpack().expect("it was packed")).expect("it is text"))
                        .filter(|_| !matches!(body.in_group(), Some(harbor_client::InGroup::Upkeep(_)))),
                ),
                Event::Pending { from, positions } if is_theirs(from) => {
                    (positions.clone(), Some("?".into()))
                }
                Event::Missing { from, positions } if is_theirs(from) => {
                    (positions.clone(), Some("-".into()))
                }
                Event::GapOverdue { from, positions, lateness } if is_theirs(from) => {
                    for line in &mut screen[positions.start as usize - 1..positions.end as usize - 1] {
                        line.iter_mut()
                            .filter(|it| *it == "-" && !lateness.is_reported())
                            .for_each(|it| *it = "?".into());
                    }
                    continue;
                }
                Event::Vacant { from, positions } if is_theirs(from) => (positions.clone(), None),
                Event::Skipped { from, positions } if is_theirs(from) => {
                    (positions.clone(), Some(HIDDEN.into()))
                }
                Event::Forked { from, pos } if is_theirs(from) => (*pos..pos + 1, Some(DIVIDER.into())),
                _ => continue,
            };
            for index in positions.map(|pos| pos as usize - 1) {
                if index == screen.len() {
                    screen.push(text.clone());
                    order.push(index);
                } else {
                    assert!(
                        matches!(screen[index].as_deref(), Some("?" | "-" | HIDDEN))
                            || text.is_none() && screen[index].as_deref() == Some(DIVIDER),
                        "{event:?} is over a shown message"
                    );
                    screen[index].clone_from(&text);
                }
            }
        }
        order
            .into_iter()
            .filter_map(|index| screen[index].take())
            .filter(|it| it != DIVIDER && it != HIDDEN)
            .collect()
    }

    /// What the sender was told of a message, in order.
    pub fn fate(&self, who: usize, message: MessageId) -> Vec<String> {
        let told = self.history(who).iter().filter_map(|event| match event {
            Event::Accepted { id, pos } if *id == message => Some(format!("accepted {pos}")),
            Event::Refused { id, refusal } if *id == message => Some(format!("{refusal:?}")),
            Event::Delivered { id } if *id == message => Some("delivered".into()),
            Event::Cancelled { id } if *id == message => Some("cancelled".into()),
            Event::Replaced { id } if *id == message => Some("replaced".into()),
            Event::Withheld { id } if *id == message => Some("withheld".into()),
            Event::Expired { id, pos: None } if *id == message => Some("expired".into()),
            Event::Expired { id, pos: Some(pos) } if *id == message => Some(format!("expired {pos}")),
            _ => None,
        });
        told.collect()
    }

    /// The latest word on whether a message or a gap is overdue.
    pub fn lateness(&self, who: usize) -> Lateness {
        let told = self.history(who).iter().rev().find_map(|event| match event {
            Event::Overdue { lateness, .. } | Event::GapOverdue { lateness, .. } => Some(*lateness),
            Event::Expired { .. } | Event::Missing { .. } => Some(Lateness::Ended),
            _ => None,
        });
        told.unwrap_or_default()
    }

    pub fn is_delivered(&self, who: usize, id: MessageId) -> bool {
        self.history(who).contains(&Event::Delivered { id })
    }

    pub fn dividers(&self, who: usize) -> usize {
        self.history(who).iter().filter(|event| matches!(event, Event::Forked { .. })).count()
    }

    pub fn was_warned(&self, who: usize) -> bool {
        self.history(who).iter().any(|event| matches!(event, Event::Restored { .. } | Event::Forked { .. }))
    }
}

impl Parcel {
    pub fn is_message(&self) -> bool {
        !matches!(self.envelope.kind, Kind::Receipt | Kind::UrgentReceipt)
    }

    /// The sealed bytes beyond the packed text.
    pub fn overhead(&self, text: &str) -> usize {
        self.envelope.sealed.len() - Body::pack(Class::Normal, text.as_bytes()).packed().len()
    }
}
