//! Alerts and plans, between the [`Spread`] and this node's store, apps and driver.

mod bells;
mod notices;
mod public;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::{Bulletin, BulletinId, BulletinRequest, Packet, ToApp, ToNode};
use harbor_bundle::{Instant, ResidentKey};
use harbor_node::{AppConnection, BULLETIN_RECORD, Node};
use harbor_notices::Notices;
use harbor_region::{CountyCode, NodeId, Plan};
use harbor_spread::{Ages, Change, Mail, Record, Rejection, Spread, Stats};
use harbor_store::{Disk, Key, Mark, Store};

pub use self::public::PublicAlert;

/// A record that the store has refused is tried again this often.
const WRITE_PAUSE: Duration = Duration::from_secs(10);
/// No more than a node lets ask for a challenge.
const MOST_PROVING: usize = 1 << 16;

/// Of the counties that one app follows: its own, and those that it has visited.
const MOST_FOLLOWED: usize = 16;

/// A connection, and a slot of it.
type App = (AppConnection, u32);

pub(crate) struct Bulletins {
    pub spread: RefCell<Spread>,
    pub notices: RefCell<Notices>,
    bells: bells::Bells,
    stored: BTreeMap<BulletinId, Key>,
    /// The mark at which all of those are durable.
    stored_at: Mark,
    unwritten: BTreeMap<BulletinId, Vec<u8>>,
    /// Records that go once those which replace them are durable, as a crash could keep a removal and tear a write.
    outdated: Vec<Key>,
    next_write: Instant,
    /// The driver has yet to be given the alerts as they now are.
    have_alerts_changed: bool,
    have_notices_changed: bool,
    driven_at: Instant,
    /// Apps whose proof the node has yet to answer, and those that it has attached.
    proving: BTreeMap<App, (ResidentKey, NodeId)>,
    attached: BTreeMap<App, (ResidentKey, NodeId)>,
    /// The other counties whose alerts an attached app wants.
    followed: BTreeMap<App, Vec<CountyCode>>,
    /// The attached apps that have asked for notices.
    notice_readers: BTreeSet<App>,
    /// Apps that wait to hear that their alert, notice or plan is on disk.
    unconfirmed: BTreeSet<(BulletinId, App)>,
    /// A plan is large, so a connection gets each only once. These are the base of the last step that it was sent, and
    /// the newest serial that this node then had.
    plans_sent: BTreeMap<AppConnection, (u64, u64)>,
    /// Connections that have offered a forged plan, and whose others are not worth checking.
    plans_refused: BTreeSet<AppConnection>,
    outputs: VecDeque<(App, Bulletin)>,
}

fn for_apps(signed: &Bytes, ages: Ages) -> Bulletin {
    Bulletin::Alert { signed: signed.clone(), age: ages.least, oldest: ages.most }
}

fn encode(record: &Record) -> Vec<u8> {
    postcard::to_extend(record, vec![BULLETIN_RECORD]).expect("a vector always has room")
}

impl Bulletins {
    /// `notices` takes up those that were stored.
    pub fn open<D: Disk>(
        now: Instant,
        mut spread: Spread,
        notices: impl FnOnce(Vec<Bytes>) -> Notices,
        node: &mut Node<D>,
    ) -> Self {
        let (mut stored, mut records, mut signed_notices) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut bells = bells::Bells::default();
        for (key, bytes) in node.take_bulletin_records() {
            if let Some(id) = bytes.strip_prefix(&bells::RECORD).and_then(|it| bells.restore(it)) {
                stored.insert(id, key).into_iter().for_each(|twin| node.store_mut().remove(twin));
                continue;
            }
            if let Some(signed) = bytes.strip_prefix(&notices::RECORD) {
                match stored.insert(BulletinId::of(signed), key) {
                    Some(twin) => node.store_mut().remove(twin),
                    None => signed_notices.push(Bytes::copy_from_slice(signed)),
                }
                continue;
            }
            // One that can't be read may be a later version's, so it stays.
            let Ok(record) = postcard::from_bytes::<Record>(&bytes[1..]) else { continue };
            match stored.insert(record.id(), key) {
                Some(twin) => node.store_mut().remove(twin),
                None => records.push(record),
            }
        }
        spread.restore(now, records);
        let (unwritten, outdated, proving, attached, unconfirmed, plans_sent, plans_refused, outputs) =
            Default::default();
        let (spread, next_write) = (RefCell::new(spread), now);
        Self {
            spread,
            notices: RefCell::new(notices(signed_notices)),
            bells,
            stored,
            stored_at: node.store_mut().durable(),
            unwritten,
            outdated,
            next_write,
            have_alerts_changed: true,
            have_notices_changed: true,
            notice_readers: BTreeSet::new(),
            driven_at: now,
            proving,
            attached,
            followed: BTreeMap::new(),
            unconfirmed,
            plans_sent,
            plans_refused,
            outputs,
        }
    }

    /// Those of another log's records that are bulletins. Plans go first, as they may name more alerters.
    pub fn take_in(&mut self, now: Instant, records: &[Vec<u8>]) {
        let decode = |bytes: &Vec<u8>| postcard::from_bytes(bytes.strip_prefix(&[BULLETIN_RECORD])?).ok();
        let mut records: Vec<Record> = records.iter().filter_map(decode).collect();
        records.sort_by_key(|record| !matches!(record, Record::Plan { .. }));
        records.into_iter().for_each(|record| self.spread.get_mut().take_in(now, record));
    }

    /// Sees each packet from an app, and gives back any that is for the node.
    pub fn handle_app(
        &mut self,
        now: Instant,
        connection: AppConnection,
        packet: Packet<ToNode>,
    ) -> Option<Packet<ToNode>> {
        let app = (connection, packet.slot);
        match &packet.body {
            ToNode::Hello | ToNode::Detach => self.detach(app),
            ToNode::Attach(attach) if self.proving.len() < MOST_PROVING => {
                _ = self.proving.entry(app).or_insert((attach.key, attach.home))
            }
            // An app whose plan lacks this node's key can't attach until it has a later one.
            &ToNode::Bulletin(BulletinRequest::PlanAfter(serial)) if !self.attached.contains_key(&app) => {
                self.send_plan(now, app, serial);
                return None;
            }
            ToNode::Bulletin(request) => {
                // The node counts a packet from an app that is not attached.
                let Some(&(key, home)) = self.attached.get(&app) else { return Some(packet) };
                self.answer(now, app, (&key, home), request);
                return None;
            }
            _ => {}
        }
        Some(packet)
    }

    fn detach(&mut self, app: App) {
        self.attached.remove(&app);
        self.followed.remove(&app);
        self.notice_readers.remove(&app);
    }

    pub fn handle_closed(&mut self, connection: AppConnection) {
        for apps in [&mut self.proving, &mut self.attached] {
            apps.extract_if((connection, 0)..=(connection, u32::MAX), |_, _| true).count();
        }
        self.followed.extract_if((connection, 0)..=(connection, u32::MAX), |_, _| true).count();
        self.notice_readers.extract_if((connection, 0)..=(connection, u32::MAX), |_| true).count();
        self.unconfirmed.retain(|(_, app)| app.0 != connection);
        self.plans_sent.remove(&connection);
        self.plans_refused.remove(&connection);
    }

    /// Sees each packet that the node sends to an app.
    fn observe(&mut self, connection: AppConnection, packet: &Packet<ToApp>) {
        let app = (connection, packet.slot);
        match packet.body {
            ToApp::Attached => {
                self.attached.extend(self.proving.remove(&app).map(|key| (app, key)));
                let later = self.spread.get_mut().later_clock(self.driven_at);
                self.outputs.extend(later.map(|_| (app, Bulletin::LaterClock(later))));
                self.send_alerts(self.driven_at, app);
            }
            ToApp::Detached | ToApp::Displaced => {
                self.proving.remove(&app);
                self.detach(app)
            }
            _ => {}
        }
    }

    fn send_alerts(&mut self, now: Instant, app: App) {
        let alerts = self.spread.get_mut().alerts(now);
        self.outputs.extend(alerts.map(|(alert, ages)| (app, for_apps(alert.bytes(), ages))));
    }

    fn answer(
        &mut self,
        now: Instant,
        app: App,
        (key, home): (&ResidentKey, NodeId),
        request: &BulletinRequest,
    ) {
        let spread = self.spread.get_mut();
        match request {
            BulletinRequest::Alerts => self.send_alerts(now, app),
            BulletinRequest::Issue { alert, age, is_age_whole } => {
                let id = BulletinId::of(alert);
                match spread.issue(now, key, alert.clone(), *age, *is_age_whole) {
                    Ok(None) | Err(Rejection::Stale) => _ = self.unconfirmed.insert((id, app)),
                    Ok(retry_after) => self.outputs.push_back((app, Bulletin::Declined { id, retry_after })),
                    Err(_) => self.outputs.push_back((app, Bulletin::Declined { id, retry_after: None })),
                }
            }
            BulletinRequest::Notices(has) => self.send_notices(app, has),
            &BulletinRequest::Bell(topic) => self.set_bell(now, *key, home, topic),
            BulletinRequest::Post(signed) => self.post_notice(now, app, key, signed),
            BulletinRequest::Follow(nodes) => {
                let nodes = &nodes[..nodes.len().min(MOST_FOLLOWED)];
                self.outputs
                    .extend(nodes.iter().flat_map(|&node| spread.follow(now, node)).map(|it| (app, it)));
                self.followed.insert(app, nodes.iter().filter_map(|node| node.county()).collect());
            }
            &BulletinRequest::PlanAfter(serial) => self.send_plan(now, app, serial),
            BulletinRequest::Publish(signed) => {
                if !self.plans_refused.contains(&app.0)
                    && spread.publish(now, signed.clone()) == Err(Rejection::Forged)
                {
                    self.plans_refused.insert(app.0);
                }
                let id = BulletinId::of(signed);
                if spread.is_newest_plan(signed) {
                    self.unconfirmed.insert((id, app));
                } else {
                    self.outputs.push_back((app, Bulletin::Declined { id, retry_after: None }));
                }
            }
        }
    }

    fn send_plan(&mut self, now: Instant, app: App, serial: u64) {
        let spread = self.spread.get_mut();
        let newest = spread.newest_plan().unwrap_or(0);
        let last = self.plans_sent.get(&app.0).copied();
        // An app that can't use a step asks for the whole, with no serial.
        let wanted = if serial == 0 { u64::MAX } else { serial };
        if last.is_none_or(|(last_serial, last_newest)| newest > last_newest || wanted > last_serial)
            && let Some(delta) = spread.plan_after(serial)
        {
            let reached = harbor_region::delta::base_of(&delta).unwrap_or(u64::MAX);
            self.plans_sent.insert(app.0, (reached, newest));
            self.outputs.push_back((app, Bulletin::Plan { delta, newest }));
            // It may name an alerter whom the app didn't believe.
            if self.attached.contains_key(&app) {
                self.send_alerts(now, app);
            }
        } else {
            self.outputs.push_back((app, Bulletin::PlanSerial(newest)));
        }
    }

    /// Drives the spread, with the letters that other counties' nodes write about alerts. True as for [`Spread::drive`].
    pub fn drive_spread<D: Disk>(&mut self, now: Instant, node: &mut Node<D>) -> bool {
        let spread = self.spread.get_mut();
        for letter in node.take_alert_letters() {
            if !spread.handle_letter(now, &letter) {
                node.handle_malformed("malformed_note");
            }
        }
        let mut has_news = spread.drive(now);
        while let Some(Mail { to, is_for_heirs, letter }) = spread.poll_mail() {
            node.mail_alerts(now, to, is_for_heirs, &letter);
            has_news = true;
        }
        while let Some((county, news)) = spread.poll_news_from_afar() {
            let apps = self.followed.iter().filter(|(_, counties)| counties.contains(&county));
            self.outputs.extend(apps.map(|(&app, _)| (app, news.clone())));
        }
        has_news
    }

    /// Carries out the spread's changes, and returns the newest plan among them.
    pub fn drive<D: Disk>(&mut self, now: Instant, node: &mut Node<D>) -> Option<(Bytes, Box<Plan>)> {
        self.driven_at = now;
        let (store, mut newest) = (node.store_mut(), None);
        while let Some(change) = self.spread.get_mut().poll_change() {
            let mut tell_all = |bulletin: Bulletin| {
                self.outputs.extend(self.attached.keys().map(|&app| (app, bulletin.clone())))
            };
            self.have_alerts_changed |= matches!(change, Change::Keep(..) | Change::Forget(_));
            match change {
                Change::Keep(id, record) => self.keep(now, id, encode(&record)),
                Change::Forget(id) => self.forget(id),
                Change::Alert(alert, ages) => tell_all(for_apps(alert.bytes(), ages)),
                Change::Clock => tell_all(Bulletin::LaterClock(self.spread.get_mut().later_clock(now))),
                Change::Plan(signed, plan) => {
                    tell_all(Bulletin::PlanSerial(plan.serial));
                    newest = Some((signed, plan));
                }
            }
        }
        if self.deadline().is_some_and(|at| at <= now) {
            self.next_write = now + WRITE_PAUSE;
            // An alert is as pressing as an emergency.
            store.rush();
            self.unwritten.retain(|&id, bytes| {
                let written = match self.stored.get(&id) {
                    Some(&key) => store.replace(key, bytes).map(|()| key),
                    None => store.put(bytes),
                };
                written.map(|key| (_, self.stored_at) = (self.stored.insert(id, key), store.mark())).is_err()
            });
        }
        // An alert is only as safe as the plan that names its key, and as any later one that stands for it.
        if self.are_durable(store) {
            self.outdated.drain(..).for_each(|key| store.remove(key));
            let confirmed = std::mem::take(&mut self.unconfirmed).into_iter();
            self.outputs.extend(confirmed.map(|(id, app)| (app, Bulletin::Saved(id))));
        }
        newest
    }

    fn keep(&mut self, now: Instant, id: BulletinId, record: Vec<u8>) {
        self.unwritten.insert(id, record);
        self.next_write = now;
    }

    fn forget(&mut self, id: BulletinId) {
        self.unwritten.remove(&id);
        self.outdated.extend(self.stored.remove(&id));
    }

    pub fn are_durable<D: Disk>(&self, store: &Store<D>) -> bool {
        self.unwritten.is_empty() && store.durable() >= self.stored_at
    }

    /// The node's packets, and then these.
    pub fn poll_output<D: Disk>(&mut self, node: &mut Node<D>) -> Option<(AppConnection, Packet<ToApp>)> {
        if let Some((connection, packet)) = node.poll_app() {
            self.observe(connection, &packet);
            return Some((connection, packet));
        }
        let Some(((connection, slot), bulletin)) = self.outputs.pop_front() else {
            self.outputs.shrink_to_fit();
            return None;
        };
        Some((connection, Packet { slot, body: ToApp::Bulletin(bulletin) }))
    }

    /// For writing. The spread has its own.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.unwritten.is_empty()).then_some(self.next_write)
    }
}

impl<D: Disk> crate::Stack<D> {
    /// The records of all live alerts, of the plan that vouches for them and of former alerters, if those have changed.
    /// The driver keeps them apart from the store.
    pub fn poll_alerts(&mut self, now: Instant) -> Option<Vec<Vec<u8>>> {
        std::mem::take(&mut self.bulletins.have_alerts_changed).then_some(())?;
        let spread = self.bulletins.spread.get_mut();
        let mut records = Vec::from_iter(spread.alerts(now).map(|(alert, ages)| Record::Alert {
            signed: alert.bytes().clone(),
            age_s: ages.least.as_secs() as u32,
        }));
        // The driver keeps its own copy of a plan only once it has taken that up.
        if let Some(signed) = spread.held_plans().pop().filter(|_| !records.is_empty()) {
            records.push(Record::Plan { delta: harbor_region::delta::between(None, &signed).into() });
        }
        records.extend(spread.times());
        Some(records.iter().map(encode).collect())
    }

    /// Takes them in at a start, once the node has its newest plan.
    pub fn restore_alerts(&mut self, now: Instant, records: &[Vec<u8>]) {
        self.bulletins.take_in(now, records);
    }
}

/// The radio counts all news alike, so the bulletins' share is moved to purposes of its own.
pub(crate) fn account(stats: &Stats, notice_bytes: u64, air_bytes: &mut BTreeMap<String, u64>) {
    for (purpose, bytes) in [
        ("alert", stats.alert_air_bytes),
        ("plans and summaries", stats.other_air_bytes),
        ("notices", notice_bytes),
    ] {
        // The last message may have yet to leave.
        let Some(news) = air_bytes.get_mut("news").filter(|_| bytes > 0) else { continue };
        let moved = bytes.min(*news);
        *news -= moved;
        *air_bytes.entry(purpose.to_owned()).or_default() += moved;
    }
}
