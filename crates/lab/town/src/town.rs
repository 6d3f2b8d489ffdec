//! One shard of the residents' apps: where each is attached, its timer, and what it saw.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use harbor_bundle::app::{BulletinRequest, Packet, Refusal, ToApp, ToNode};
use harbor_bundle::{BundleId, Instant};
use harbor_client::{
    CallEvent, CallState, Card, Client, Draft, Error, Event, GroupEvent, InGroup, MemoryStorage,
    MessageId as Label, Stats,
};
use harbor_region::{CountyCode, Division, NodeId};
use harbor_scenario::{AppMessage, Deed, GroupStep, MessageId, Place, Reason, ResidentId, Scenario, What};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::app::{App, Apps, Backup};
use crate::bulletins::{self, Bulletins};
use crate::devices::Clocks;
use crate::directory::{Announcement, Directory};
use crate::note::{Sight, digest_of};
use crate::script::Task;
use crate::{Devices, Note, UserAction, calls, founding, groups};

#[derive(Clone, Default)]
struct Link {
    is_open: bool,
    apps: BTreeSet<usize>,
}

/// The driver gives each shard one connection to each node, and all its apps there share it.
/// Give it any number of inputs, call `drive`, and poll until `None`. Call `drive` at `deadline` too.
pub struct Town {
    directory: Arc<Directory>,
    division: Arc<Division>,
    apps: Apps,
    /// By node.
    links: Vec<Link>,
    slots: FxHashMap<u32, usize>,
    last_slot: u32,
    timers: BTreeSet<(Instant, usize)>,
    awaiting_drive: Vec<usize>,
    unattached: FxHashSet<usize>,
    /// The counters of apps that have since restarted.
    earlier_stats: Stats,
    /// The true time of the latest input.
    now: Instant,
    clocks: Option<Clocks>,
    untold: Vec<ResidentId>,
    quota_percents: Vec<u8>,
    rng: ChaCha8Rng,
    packets: VecDeque<(NodeId, Packet<ToNode>)>,
    notes: VecDeque<Note>,
}

impl Town {
    /// Makes every app, with keys from the seed, on all cores. An app that has no shard is left to another machine.
    pub fn found(
        scenario: &Scenario,
        division: &Arc<Division>,
        seed: u64,
        shards: usize,
        shard_of: impl Fn(ResidentId) -> Option<usize>,
        now: Instant,
    ) -> Result<Vec<Self>, Error> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let clients = founding::clients(scenario, division, &mut rng, now)?;
        let cards: Vec<_> = clients
            .iter()
            .zip(&scenario.residents)
            .map(|(client, who)| Card { home: who.home, ..client.card() })
            .collect();
        let named = scenario.residents.iter().filter(|_| !scenario.desks.is_empty());
        let names = named.map(|who| who.name.clone()).collect();
        let newcomers = FxHashSet::from_iter(&scenario.newcomers);
        let directory = Arc::new(Directory::new(cards, names, Bulletins::new(division)));
        let empty = |_| Self {
            directory: Arc::clone(&directory),
            division: Arc::clone(division),
            apps: Apps::default(),
            links: vec![Link::default(); scenario.region.nodes.len()],
            slots: FxHashMap::default(),
            last_slot: 0,
            timers: BTreeSet::new(),
            awaiting_drive: Vec::new(),
            unattached: FxHashSet::default(),
            earlier_stats: Stats::default(),
            now,
            clocks: None,
            untold: Vec::new(),
            quota_percents: Vec::new(),
            rng: ChaCha8Rng::from_seed(rng.random()),
            packets: VecDeque::new(),
            notes: VecDeque::new(),
        };
        let mut towns: Vec<_> = (0..shards).map(empty).collect();
        for (resident, client) in (0..).map(ResidentId).zip(clients) {
            let Some(town) = shard_of(resident).map(|shard| &mut towns[shard]) else { continue };
            let (app, home) = (resident.index(), scenario.residents[resident.index()].home);
            let at = Some(home).filter(|_| !newcomers.contains(&resident));
            if at.is_some() {
                town.links[home.index()].apps.insert(app);
                town.unattached.insert(app);
            }
            town.apps.0.insert(app, Box::new(App::new(scenario, resident, client, at)));
        }
        Ok(towns)
    }

    /// Call before any link opens. The clocks' steps count from `zero`.
    pub fn set_devices(&mut self, devices: Devices, zero: Instant) -> Result<(), Error> {
        (self.untold, self.quota_percents) = (devices.untold, devices.quota_percents);
        if devices.clock_steps.is_empty() {
            return Ok(());
        }
        self.clocks = Some(Clocks::new(devices.clock_steps, zero));
        BTreeSet::from_iter(self.apps.0.keys().copied())
            .into_iter()
            .try_for_each(|app| self.restart(app, None))
    }

    /// Only devices with clocks of their own need this, before [`Self::handle_link`].
    pub fn handle_node_start(&mut self, now: Instant, node: NodeId) {
        self.now = now;
        self.clocks.iter_mut().for_each(|clocks| clocks.start_gateway(now, node));
    }

    pub fn handle_node_clock_step(&mut self, node: NodeId, shift_s: i64) {
        self.clocks.iter_mut().for_each(|clocks| clocks.step_gateway(node, shift_s));
    }

    /// If this packet tells an app that a message or a call of its own is saved, which one, and in which bundle.
    pub fn saved_by(&self, packet: &Packet<ToApp>) -> Option<(MessageId, BundleId)> {
        let ToApp::Saved { id: bundle, .. } = packet.body else { return None };
        let app = &self.apps[*self.slots.get(&packet.slot)?];
        let label = app.client.message_in(bundle)?;
        (!app.recalled.contains(&label)).then(|| (app.id(label), bundle))
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// The plans as they were when the run began.
    pub fn division(&self) -> &Division {
        &self.division
    }

    /// Whether any app is at this node, and so wants a connection to it.
    pub fn has_apps_at(&self, node: NodeId) -> bool {
        !self.links[node.index()].apps.is_empty()
    }

    /// How many apps have never yet been attached. Time zero waits for none.
    pub fn unattached(&self) -> usize {
        self.unattached.len()
    }

    /// The connection to a node has opened or closed.
    pub fn handle_link(&mut self, node: NodeId, is_open: bool) {
        let link = &mut self.links[node.index()];
        link.is_open = is_open;
        for app in Vec::from_iter(link.apps.iter().copied()) {
            self.close_slot(app);
            self.open_slot(app);
        }
        self.packets.retain(|(to, _)| *to != node);
    }

    pub fn handle_packet(&mut self, now: Instant, packet: Packet<ToApp>) -> Result<(), Error> {
        let Some(&app) = self.slots.get(&packet.slot) else { return Ok(()) };
        self.now = now;
        let own = self.own_time(app);
        let body = match self.border_of(app) {
            Some((home, host)) => packet.body.across(host, home),
            None => packet.body,
        };
        if let ToApp::Register(packet) = &body {
            let App { rows, resident, .. } = &mut self.apps[app];
            let note = |what| Note { at: now, settles: false, unsettles: 0, sight: Sight::Other(what) };
            self.notes.extend(rows.hear(now, *resident, packet).into_iter().map(note));
        }
        self.touch(app).handle_packet(own, body)
    }

    pub fn act(&mut self, now: Instant, user_action: UserAction) -> Result<(), Error> {
        let app = user_action.resident.index();
        self.now = now;
        let own = self.own_time(app);
        if !matches!(user_action.task, Task::Send { .. }) {
            // A send earlier in this instant has been committed by the time of a crash or a move.
            self.drive_app(now, app)?;
        }
        match user_action.task {
            Task::Send { id, to, body, lifetime } => {
                let to = self.cards_for(app)(to);
                let draft = Draft { id: self.apps[app].begin(id), to, body, lifetime };
                self.touch(app).send(own, draft)?;
            }
            Task::Call { id, words } => {
                let (id, who) = (self.apps[app].begin(id), user_action.resident);
                let near = self.apps[app].at.unwrap_or(self.directory.cards[who.index()].home);
                let near = self.division.part_of(near).plan.region.node(self.division.seat(near).id);
                let draft = calls::draft(id, words, (who, &self.directory.names[who.index()]), near);
                self.touch(app).call(own, draft)?;
            }
            Task::Group(step) => self.act_in_group(app, own, *step)?,
            Task::Move(to) => {
                self.leave(app);
                if let Some(from) = std::mem::replace(&mut self.apps[app].at, to) {
                    self.links[from.index()].apps.remove(&app);
                }
                if let Some(to) = to {
                    self.links[to.index()].apps.insert(app);
                }
                self.open_slot(app);
            }
            Task::Alert(notice) => {
                let issued = bulletins::issue(own, self.touch(app), notice)?;
                self.directory.announce(issued);
            }
            Task::Publish(revoke) => {
                let signed = self.directory.bulletins.sign_plan(
                    &self.division,
                    self.county_of(app),
                    &revoke,
                    &self.quota_percents,
                );
                self.apps[app].published = Some(signed);
                self.offer_plan(app);
            }
            Task::Register(sought) => {
                self.apps[app].rows.add(now, user_action.resident, sought);
                self.touch(app);
            }
            Task::Restart => self.restart(app, None)?,
            Task::Backup => self.back_up(now, app),
            Task::Restore => self.restore(now, app)?,
        }
        Ok(())
    }

    /// Gives up an app for another shard. It must be at no node, and have been driven since it left.
    pub fn let_go(&mut self, resident: ResidentId) -> Box<App> {
        let mut app = self.apps.take(resident.index());
        app.timer.take().inspect(|&due| _ = self.timers.remove(&(due, resident.index())));
        self.unattached.remove(&resident.index());
        app
    }

    /// The app rests until its resident does something.
    pub fn take_in(&mut self, app: Box<App>) {
        self.apps.0.insert(app.resident.index(), app);
    }

    fn act_in_group(&mut self, app: usize, own: Instant, step: GroupStep) -> Result<(), Error> {
        let mut label = Label(0);
        if let Deed::Post { id, .. } = &step.deed {
            label = self.apps[app].label(id.clone());
            let sight = Sight::Other(What::Posted { id: id.clone() });
            self.notes.push_back(Note { at: self.now, settles: false, unsettles: 0, sight });
        }
        let (cards, home) = (self.cards_for(app), self.directory.cards[app].home);
        let lifetime = self.division.part_of(home).plan.region.lifetime();
        groups::perform((self.touch(app), own), step, (label, lifetime), cards)
    }

    /// Each resident's card, as this app's county names their home.
    fn cards_for(&self, app: usize) -> impl Fn(ResidentId) -> Card + use<> {
        let (directory, division, county) =
            (Arc::clone(&self.directory), Arc::clone(&self.division), self.county_of(app));
        move |who| {
            let card = directory.cards[who.index()];
            Card { home: division.seen_from(county, card.home), ..card }
        }
    }

    pub fn drive(&mut self, now: Instant) -> Result<(), Error> {
        self.now = now;
        while let Some(&(_, app)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            self.apps[app].timer = None;
            self.touch(app);
        }
        for place in 0..self.awaiting_drive.len() {
            let app = self.awaiting_drive[place];
            self.apps[app].awaits_drive = false;
            self.drive_app(now, app)?;
        }
        self.awaiting_drive.clear();
        Ok(())
    }

    /// The next packet for the connection to a node.
    pub fn poll_packet(&mut self) -> Option<(NodeId, Packet<ToNode>)> {
        self.packets.pop_front()
    }

    pub fn poll_note(&mut self) -> Option<Note> {
        self.notes.pop_front()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(due, _)| due)
    }

    /// The counters of all apps, over all their restarts.
    pub fn stats(&self) -> Stats {
        self.apps.0.values().map(|app| app.client.stats()).chain([&self.earlier_stats]).sum()
    }

    /// While an app is abroad, its county and its node's.
    fn border_of(&self, app: usize) -> Option<(CountyCode, CountyCode)> {
        let host = self.division.part_of(self.apps[app].at?).code()?;
        self.division.parts[self.county_of(app)].code().filter(|&home| home != host).zip(Some(host))
    }

    /// Where its resident lives, as an index into the division's parts.
    fn county_of(&self, app: usize) -> usize {
        self.division.seat(self.directory.cards[self.apps[app].resident.index()].home).part
    }

    /// The app's client, to give it an input.
    fn touch(&mut self, app: usize) -> &mut Client {
        if !std::mem::replace(&mut self.apps[app].awaits_drive, true) {
            self.awaiting_drive.push(app);
        }
        &mut self.apps[app].client
    }

    /// The time as this app reckons it.
    fn own_time(&mut self, app: usize) -> Instant {
        let App { client, resident, .. } = &mut self.apps[app];
        let reading = self.clocks.as_ref().map(|clocks| clocks.of_device(self.now, *resident));
        reading.map_or(self.now, |reading| client.read_clocks(reading))
    }

    fn open_slot(&mut self, app: usize) {
        if let Some(node) = self.apps[app].at.filter(|node| self.links[node.index()].is_open) {
            if let Some(said) = self.clocks.as_ref().map(|clocks| clocks.of_gateway(self.now, node)) {
                let own = self.own_time(app);
                self.touch(app).handle_gateway_clock(own, said);
            }
            self.last_slot = self.last_slot.wrapping_add(1);
            self.slots.insert(self.last_slot, app);
            self.apps[app].slot = Some(self.last_slot);
            self.touch(app).handle_link_opened();
        }
    }

    fn close_slot(&mut self, app: usize) {
        if let Some(slot) = self.apps[app].slot.take() {
            self.slots.remove(&slot);
            self.touch(app).handle_link_closed();
        }
    }

    /// On a shared connection, `Detach` stands for the closing of the app's own.
    fn leave(&mut self, app: usize) {
        if let App { at: Some(node), slot: Some(slot), .. } = self.apps[app] {
            self.packets.push_back((node, Packet { slot, body: ToNode::Detach }));
        }
        self.close_slot(app);
    }

    fn offer_plan(&mut self, app: usize) {
        if let App { at: Some(node), slot: Some(slot), published: Some(signed), .. } = &self.apps[app] {
            let body = ToNode::Bulletin(BulletinRequest::Publish(signed.clone()));
            self.packets.push_back((*node, Packet { slot: *slot, body }));
        }
    }

    fn back_up(&mut self, at: Instant, app: usize) {
        let App { resident, client, unsettled, backup, .. } = &mut self.apps[app];
        *backup = Some(Box::new(Backup { storage: client.storage().clone(), unsettled: unsettled.clone() }));
        let sight = Sight::Other(What::BackupApp(*resident));
        self.notes.push_back(Note { at, settles: false, unsettles: 0, sight });
    }

    /// The app must settle again whatever it has settled since its backup.
    fn restore(&mut self, at: Instant, app: usize) -> Result<(), Error> {
        let Some(backup) = self.apps[app].backup.clone() else { return self.restart(app, None) };
        let reopened = backup.unsettled.iter().filter(|&&id| self.apps[app].unsettled.insert(id)).count();
        let sight = Sight::Other(What::RestoreApp(self.apps[app].resident));
        self.notes.push_back(Note { at, settles: false, unsettles: reopened as u64, sight });
        self.restart(app, Some(backup.storage))
    }

    fn restart(&mut self, app: usize, backup: Option<MemoryStorage>) -> Result<(), Error> {
        self.leave(app);
        let mut taken = self.apps.take(app);
        self.earlier_stats = [&self.earlier_stats, taken.client.stats()].into_iter().sum();
        let (identity, storage) = taken.client.into_parts();
        let is_told = backup.is_some() && !self.untold.contains(&taken.resident);
        let (storage, seed) = (backup.unwrap_or(storage), self.rng.random());
        taken.client = match self.clocks.as_ref().map(|clocks| clocks.of_device(self.now, taken.resident)) {
            Some(reading) => Client::open_on_device(identity, storage, seed, reading)?,
            None => Client::open(identity, storage, seed, self.now)?,
        };
        self.apps.0.insert(app, taken);
        let own = self.own_time(app);
        let plan = Arc::clone(&self.division.parts[self.county_of(app)].plan);
        self.apps[app].client.set_plan(own, plan)?;
        let client = self.touch(app);
        if is_told {
            client.restored_from_backup(own)?;
        }
        self.open_slot(app);
        Ok(())
    }

    fn drive_app(&mut self, now: Instant, index: usize) -> Result<(), Error> {
        let (own, border) = (self.own_time(index), self.border_of(index));
        let app = &mut self.apps[index];
        if let (Some(dispatcher), Some(_)) = (&mut app.dispatcher, app.at) {
            dispatcher.work(now, own, &mut app.client)?;
        }
        app.client.drive(own)?;
        while let Some(body) = app.client.poll_packet() {
            if let (Some(node), Some(slot)) = (app.at, app.slot) {
                let body = if let Some((home, host)) = border { body.across(home, host) } else { body };
                self.packets.push_back((node, Packet { slot, body }));
            }
        }
        while let Some(event) = self.apps[index].client.poll_event() {
            if matches!(event, Event::Attached { .. }) {
                self.unattached.remove(&index);
                self.offer_plan(index);
                let App { rows, slot, .. } = &mut self.apps[index];
                rows.handle_attached(now, *slot);
            }
            if let (Event::Call(CallEvent::Shown(shown)), Some(dispatcher)) =
                (&event, &mut self.apps[index].dispatcher)
            {
                dispatcher.see(now, shown.call);
            }
            if let Event::Queued { draft, .. } = &event {
                self.note_draft(now, index, draft);
            }
            self.note(now, self.apps[index].resident, event);
        }
        let app = &mut self.apps[index];
        // Another county's gateway has another register.
        let link = app.at.zip(app.slot).filter(|_| border.is_none() && app.slot == app.rows.attached_by);
        for body in app.rows.take_due(now) {
            self.packets.extend(link.map(|(node, slot)| (node, Packet { slot, body })));
        }
        let timer = app.client.deadline().map(|due| if own == now { due } else { now + (due - own) });
        // A real app looks at its clocks every few seconds.
        let step = self.clocks.as_ref().and_then(|clocks| clocks.next_step(now, app.resident));
        let work = app.at.and(app.dispatcher.as_ref()).and_then(|dispatcher| dispatcher.deadline());
        let timer = timer.into_iter().chain(step).chain(work).chain(app.rows.due_at).min();
        if timer != app.timer {
            if let Some(due) = std::mem::replace(&mut app.timer, timer) {
                self.timers.remove(&(due, index));
            }
            self.timers.extend(timer.map(|due| (due, index)));
        }
        Ok(())
    }

    /// The history must tell of each message that is not in the timeline.
    fn note_draft(&mut self, at: Instant, app: usize, draft: &Draft) {
        let Some((id, to)) = groups::own_id(draft.id).zip(self.directory.owner(&draft.to.key)) else {
            return self.apps[app].last_send = Some(draft.id);
        };
        let (app, is_copy) = (&mut self.apps[app], matches!(draft.body.in_group(), Some(InGroup::Post(_))));
        let labels = [app.last_send, app.last_post.filter(|_| is_copy)];
        let [after, post] = labels.map(|label| label.map(|label| app.id(label)));
        let (from, digest) = (app.resident, digest_of(&draft.body));
        let message = AppMessage { id, from, to, digest, lifetime: draft.lifetime, after, post };
        app.unsettled.insert(draft.id);
        let sight = Sight::Other(What::Wrote(Box::new(message)));
        self.notes.push_back(Note { at, settles: false, unsettles: 1, sight });
    }

    /// `None` for an event that the history has no line for.
    fn note(&mut self, at: Instant, to: ResidentId, event: Event) -> Option<()> {
        let app = &mut self.apps[to.index()];
        let settles = match event {
            Event::Refused { id, .. }
            | Event::Delivered { id }
            | Event::Replaced { id }
            | Event::Cancelled { id }
            | Event::Expired { id, .. }
            | Event::Call(CallEvent::Progress { id, state: CallState::Shown, .. }) => {
                app.unsettled.remove(&id)
            }
            _ => false,
        };
        let place = |from, pos| Some(Place { from: self.directory.owner(&from)?, to, pos });
        let mut add = |sight| self.notes.push_back(Note { at, settles, unsettles: 0, sight });
        let what = match event {
            Event::Accepted { id, pos } => What::Accepted { id: app.id(id), pos },
            Event::Refused { id, refusal } => {
                let (reason, retry_after) = match refusal {
                    Refusal::Overload { retry_after } | Refusal::LowBattery { retry_after } => {
                        (Reason::Overload, Some(retry_after))
                    }
                    Refusal::Quota { retry_after } => (Reason::Quota, Some(retry_after)),
                    Refusal::TooLarge { .. } => (Reason::Overload, None),
                    Refusal::Invalid => (Reason::Invalid, None),
                };
                What::Refused { id: app.id(id), reason, retry_after }
            }
            Event::Delivered { id } => What::Delivered { id: app.id(id) },
            Event::Expired { id, pos } => What::Expired { id: app.id(id), pos },
            Event::Shown { from, pos, body, .. } => {
                return place(from, pos).map(|it| add(Sight::Shown(it, body)));
            }
            Event::Pending { from, mut positions } => {
                return positions
                    .try_for_each(|pos| place(from, pos).map(|it| add(Sight::Other(What::Pending(it)))));
            }
            Event::Missing { from, mut positions } => {
                return positions
                    .try_for_each(|pos| place(from, pos).map(|it| add(Sight::Other(What::Missing(it)))));
            }
            Event::Overdue { id, lateness: harbor_client::Lateness::Untimed } => {
                What::Untimed { id: app.id(id) }
            }
            Event::Overdue { id, lateness } if !lateness.is_reported() => {
                What::Overdue { id: app.id(id), is_so: lateness.overdue_by().is_some() }
            }
            Event::GapOverdue { from, mut positions, lateness }
                if self.clocks.is_some() && !lateness.is_reported() =>
            {
                let line = match lateness {
                    harbor_client::Lateness::Untimed => What::GapUntimed,
                    _ if lateness.overdue_by().is_some() => What::GapOverdue,
                    _ => What::Pending,
                };
                return positions.try_for_each(|pos| place(from, pos).map(|it| add(Sight::Other(line(it)))));
            }
            Event::Cancelled { id } => What::Stopped { id: app.id(id) },
            Event::Replaced { id } => What::Replaced { id: app.id(id) },
            Event::Skipped { from, mut positions } => {
                return positions
                    .try_for_each(|pos| place(from, pos).map(|it| add(Sight::Other(What::Skipped(it)))));
            }
            Event::Group(GroupEvent::Changed { group, .. }) => {
                What::Listed(Box::new(groups::listing(to, *group, |key| self.directory.owner(key))))
            }
            Event::Group(GroupEvent::Posted { id, .. }) => {
                app.last_post = Some(id);
                return None;
            }
            Event::Alert(signed) => bulletins::line(self.directory.alert_id(signed.thread)?, to, &signed)?,
            Event::Withheld { id } => What::Withheld { id: app.id(id) },
            Event::Vacant { from, mut positions } => {
                return positions
                    .try_for_each(|pos| place(from, pos).map(|it| add(Sight::Other(What::Vacant(it)))));
            }
            Event::Above { from, mut positions, below } => {
                let pos = below[0].start;
                return positions
                    .try_for_each(|new| place(from, new).map(|it| add(Sight::Other(What::Above(it, pos)))));
            }
            Event::Forked { from, pos } => What::Forked(place(from, pos)?),
            Event::Restored { contact } => What::Restored { from: self.directory.owner(&contact)?, to },
            Event::Call(CallEvent::Recalled { draft, .. }) => {
                app.recalled.push(draft.id);
                return None;
            }
            Event::Call(CallEvent::Progress { id, .. }) if app.recalled.contains(&id) => return None,
            Event::Call(CallEvent::Sealed { id, .. }) if app.recalled.contains(&id) => return None,
            Event::Call(CallEvent::Sealed { id, call }) => {
                self.directory.announce(Announcement::Call(call, app.id(id)));
                return None;
            }
            Event::Call(CallEvent::Shown(shown)) => {
                return self.directory.call_id(shown.call).map(|id| add(Sight::Called(id, to, shown.words)));
            }
            Event::Call(CallEvent::Progress { id, state: CallState::Shown, .. }) => {
                What::Answered { id: app.id(id) }
            }
            Event::Aliased { stand_in, .. } => {
                self.directory.announce(Announcement::StandIn(stand_in, to));
                return None;
            }
            _ => return None,
        };
        self.notes.push_back(Note { at, settles, unsettles: 0, sight: Sight::Other(what) });
        Some(())
    }
}
