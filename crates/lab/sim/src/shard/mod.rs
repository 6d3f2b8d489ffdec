//! Some nodes, with their apps and their ends of links and channels. Its loop jumps to the next deadline, lets that actor
//! act, and drives the nodes that got input.

mod actions;
mod owned;

use std::collections::VecDeque;
use std::sync::Arc;

use harbor_bundle::Instant;
use harbor_physics::{Launch, Spectrum, Transmission};
use harbor_region::{ChannelId, LinkId, NodeId, Region};
use harbor_scenario::Action;
use harbor_stack::{AppConnection, Input, Output, Status};
use harbor_town::{Note, Town, UserAction};

use self::owned::Owned;
use crate::agenda::Agenda;
use crate::apps::Apps;
use crate::host::Host;
use crate::links::{Handover, TcpLink, link_of};
use crate::plans::Editions;
use crate::radios::Radios;
use crate::{Error, Tap, ZERO};

/// All of a node's apps share one connection, which the node's next life may use again.
const APPS_CONNECTION: AppConnection = AppConnection(0);
const NEVER: Instant = Instant::from_micros(u64::MAX);

/// Actors are numbered in the order in which they act within one instant: the channels, the links,
/// the hosts, and then these. So an order finds all that was due by its time done.
#[derive(Clone, Copy)]
enum Single {
    Apps,
    Orders,
}

pub(crate) enum Order {
    UserAction(UserAction),
    /// The shard does its own part of it.
    Action(Arc<Action>),
    /// Time zero has come.
    SetClocks,
}

/// What the other shards of a link or a channel must learn.
#[derive(Clone)]
pub(crate) enum Crossing {
    Link(LinkId, Handover),
    Channel(ChannelId, Launch),
}

/// A crossing on its way to one shard.
#[derive(Clone)]
pub(crate) struct Letter {
    pub felt: Instant,
    pub from: usize,
    pub crossing: Crossing,
}

/// What a shard's turns leave for the world.
#[derive(Default)]
pub(crate) struct Yield {
    pub notes: Vec<Note>,
    pub frames: Vec<(ChannelId, Transmission)>,
    /// Each with the time at which it is first felt.
    pub crossings: Vec<(Instant, Crossing)>,
    /// Those for links that are cut, which nobody feels before the stretch has ended.
    pub held_up: Vec<Crossing>,
    pub statuses: Vec<(NodeId, Status)>,
    pub lives: Vec<Life>,
    pub failure: Option<Error>,
}

/// A node as it was when it lost power, or the run ended.
pub(crate) struct Life {
    pub node: NodeId,
    pub ended: Instant,
    pub status: Option<Status>,
    pub peak_store_bytes: u64,
    pub store_bytes: u64,
    pub written_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Parts {
    pub channels: Owned<Radios>,
    pub links: Owned<TcpLink>,
    pub hosts: Owned<Host>,
    pub spectrum: Option<Spectrum>,
}

pub(crate) struct Shard {
    now: Instant,
    agenda: Agenda,
    pub channels: Owned<Radios>,
    links: Owned<TcpLink>,
    hosts: Owned<Host>,
    spectrum: Option<Spectrum>,
    editions: Arc<Editions>,
    /// Places among the hosts.
    awaiting_drive: Vec<usize>,
    pub apps: Apps,
    /// In order of time.
    pub orders: VecDeque<(Instant, Order)>,
    /// In the order in which they are felt.
    inbox: VecDeque<Letter>,
    pub out: Yield,
    region: Arc<Region>,
}

impl Shard {
    pub fn new(region: Arc<Region>, parts: Parts, town: Town, editions: Arc<Editions>) -> Self {
        let Parts { channels, links, hosts, spectrum } = parts;
        let actors = channels.items.len() + links.items.len() + hosts.items.len();
        Self {
            now: Instant::ZERO,
            agenda: Agenda::new(actors + Single::Orders as usize + 1),
            channels,
            links,
            hosts,
            spectrum,
            editions,
            awaiting_drive: Vec::new(),
            apps: Apps::new(town),
            orders: VecDeque::new(),
            inbox: VecDeque::new(),
            out: Yield::default(),
            region,
        }
    }

    pub fn deadline(&self) -> Instant {
        let firsts =
            self.inbox.front().map(|it| it.felt).into_iter().chain(self.orders.front().map(|it| it.0));
        let due = firsts.fold(self.agenda.first().0, Instant::min);
        if self.out.failure.is_some() { NEVER } else { due }
    }

    pub fn receive(&mut self, letters: Vec<Letter>) {
        for letter in letters {
            debug_assert!(letter.felt > self.now, "the schedule has let a shard play too far");
            let place = self.inbox.partition_point(|it| (it.felt, it.from) <= (letter.felt, letter.from));
            self.inbox.insert(place, letter);
        }
    }

    /// Does all that is due up to and at this time.
    pub fn play(&mut self, until: Instant, tap: &mut dyn Tap) {
        self.schedule_orders();
        while self.out.failure.is_none() {
            let (due, actor) = self.agenda.first();
            if let Some(letter) = self.inbox.pop_front_if(|it| it.felt <= due.min(until)) {
                self.take_over(letter.crossing);
                continue;
            } else if due > until {
                return;
            }
            self.now = due;
            if let Err(error) = self.serve(actor, tap).and_then(|()| self.drive_hosts(tap)) {
                self.out.failure = Some(error);
            }
        }
    }

    pub fn sample(&mut self, now: Instant, _: &mut dyn Tap) {
        let hosts = self.nodes().into_iter().zip(&self.hosts.items);
        self.out.statuses.extend(hosts.filter_map(|(node, host)| Some((node, host.own_status(now)?))));
    }

    pub fn stop(&mut self, now: Instant, tap: &mut dyn Tap) {
        self.now = now;
        for node in self.nodes() {
            self.close_books(node, tap);
            self.hosts.get(node.index()).stop();
            tap.freed(node);
        }
    }

    fn nodes(&self) -> Vec<NodeId> {
        self.hosts.numbers.iter().map(|&number| NodeId::at(number)).collect()
    }

    /// Between two stretches, as the timeline may then cut what is under way.
    pub fn take_inbox(&mut self) {
        std::mem::take(&mut self.inbox).into_iter().for_each(|letter| self.take_over(letter.crossing));
    }

    pub fn take_over(&mut self, crossing: Crossing) {
        match crossing {
            Crossing::Link(id, handover) => {
                let place = self.links.place(id.index());
                self.links.items[place].take_over(handover);
                self.review_link(place);
            }
            Crossing::Channel(id, launch) => {
                let place = self.channels.place(id.index());
                self.channels.items[place].handle_launch(launch);
                self.review_channel(place);
            }
        }
    }

    fn serve(&mut self, actor: usize, tap: &mut dyn Tap) -> Result<(), Error> {
        let [first_link, first_host, apps] =
            [self.link_actor(0), self.host_actor(0), self.single_actor(Single::Apps)];
        if actor < first_link {
            self.serve_channel(actor, tap);
        } else if actor < first_host {
            self.serve_link(actor - first_link);
        } else if actor < apps {
            self.touch_at(actor - first_host);
        } else if actor == apps {
            self.serve_apps(tap)?;
        } else {
            self.serve_orders(tap)?;
        }
        Ok(())
    }

    fn link_actor(&self, place: usize) -> usize {
        self.channels.items.len() + place
    }

    fn host_actor(&self, place: usize) -> usize {
        self.link_actor(self.links.items.len()) + place
    }

    fn single_actor(&self, single: Single) -> usize {
        self.host_actor(self.hosts.items.len()) + single as usize
    }

    fn schedule_apps(&mut self) {
        self.agenda.set(self.single_actor(Single::Apps), self.apps.deadline());
    }

    fn schedule_orders(&mut self) {
        self.agenda.set(self.single_actor(Single::Orders), self.orders.front().map(|first| first.0));
    }

    /// The node's host, which is driven before time moves on.
    fn touch(&mut self, node: NodeId) -> &mut Host {
        self.touch_at(self.hosts.place(node.index()))
    }

    fn touch_at(&mut self, place: usize) -> &mut Host {
        let host = &mut self.hosts.items[place];
        if !std::mem::replace(&mut host.awaits_drive, true) {
            self.awaiting_drive.push(place);
        }
        host
    }

    fn serve_channel(&mut self, place: usize, tap: &mut dyn Tap) {
        let (now, id) = (self.now, ChannelId(self.channels.numbers[place] as u16));
        self.channels.items[place].drive(now, &mut self.out.frames, tap);
        while let Some((node, event)) = self.channels.items[place].poll() {
            self.touch(node).handle(now, Input::Modem(id, event));
        }
        self.review_channel(place);
    }

    /// Call it after any change to the channel.
    fn review_channel(&mut self, place: usize) {
        let channel = &mut self.channels.items[place];
        self.out.crossings.extend(std::iter::from_fn(|| channel.poll_crossing()));
        self.agenda.set(place, channel.deadline(self.now));
        while let Some(id) = self.spectrum.as_ref().and_then(Spectrum::poll_woken) {
            let place = self.channels.place(id.index());
            self.agenda.set(place, self.channels.items[place].deadline(self.now));
        }
    }

    fn serve_link(&mut self, place: usize) {
        let now = self.now;
        while let Some((node, input)) = self.links.items[place].poll(now) {
            self.touch(node).handle(now, Input::Stream(input));
        }
        self.review_link(place);
    }

    /// Call it after any change to the link.
    fn review_link(&mut self, place: usize) {
        self.out.crossings.append(&mut self.links.items[place].crossings);
        self.agenda.set(self.link_actor(place), self.links.items[place].deadline());
    }

    fn serve_apps(&mut self, tap: &mut dyn Tap) -> Result<(), Error> {
        let now = self.now;
        while let Some((node, mut packet)) = self.apps.poll_packet(now) {
            tap.to_node(now - ZERO, node, &mut packet.body);
            self.touch(node).handle(now, Input::App(APPS_CONNECTION, packet));
        }
        self.apps.drive(now, tap)?;
        self.out.notes.extend(std::iter::from_fn(|| self.apps.town.poll_note()));
        self.schedule_apps();
        Ok(())
    }

    fn serve_orders(&mut self, tap: &mut dyn Tap) -> Result<(), Error> {
        let now = self.now;
        match self.orders.pop_front().map(|(_, order)| order) {
            Some(Order::UserAction(user_action)) => self.apps.act(now, user_action)?,
            Some(Order::Action(action)) => self.act(&action, tap)?,
            Some(Order::SetClocks) => {
                self.nodes().into_iter().for_each(|it| self.touch(it).step_clock(now, 0.0))
            }
            None => {}
        }
        self.schedule_apps();
        self.schedule_orders();
        Ok(())
    }

    /// What a node puts out reaches no other node within the call, so one pass is enough.
    fn drive_hosts(&mut self, tap: &mut dyn Tap) -> Result<(), Error> {
        while let Some(place) = self.awaiting_drive.pop() {
            let node = NodeId::at(self.hosts.numbers[place]);
            self.hosts.items[place].drive(self.now);
            while let Some(output) = self.hosts.items[place].poll_output() {
                self.carry_out(node, output, tap);
            }
            let host = &mut self.hosts.items[place];
            tap.driven(self.now - ZERO, node, host.disk());
            if tap.wants_status(self.now - ZERO, node)
                && !host.is_paused()
                && let Some(status) = host.status(self.now)
            {
                tap.status(self.now - ZERO, node, &status);
            }
            if tap.wants_books(self.now - ZERO, node)
                && let Some(books) = host.read_books()
            {
                tap.books(self.now - ZERO, node, &books);
            }
            host.awaits_drive = false;
            let due = host.next_drive(self.now);
            if host.is_restless() {
                return Err(Error::Restless {
                    node: self.region.node(node).name.clone(),
                    at: self.now - ZERO,
                });
            }
            self.agenda.set(self.host_actor(place), due);
        }
        Ok(())
    }

    fn carry_out(&mut self, node: NodeId, output: Output, tap: &mut dyn Tap) {
        let (now, at) = (self.now, self.now - ZERO);
        match output {
            Output::Stream(mut output) => {
                let link = link_of(&output);
                if let harbor_stream::Output::Write { bytes, .. } = &mut output {
                    tap.written(at, link, node, bytes);
                }
                let place = self.links.place(link.index());
                self.links.items[place].handle(now, node, output);
                self.review_link(place);
            }
            Output::Modem(id, command) => {
                let place = self.channels.place(id.index());
                self.channels.items[place].handle(now, node, command);
                self.review_channel(place);
            }
            Output::App(_, mut packet) => {
                tap.to_app(at, node, &mut packet.body);
                self.apps.send_to_app(now, packet);
                self.schedule_apps();
            }
            Output::Plan(adoption) => {
                let edition = self.editions.of(adoption);
                tap.adopted(at, node, edition.plan.serial);
                self.hosts.get(node.index()).take_up(now, edition);
            }
            Output::Sync => {
                let host = self.hosts.get(node.index());
                tap.disk(at, node, host.disk());
                host.begin_sync(now);
            }
        }
    }

    /// Records what the node has counted since it started, and its disk as it now is.
    fn close_books(&mut self, node: NodeId, tap: &mut dyn Tap) {
        let host = self.hosts.get(node.index());
        let status = host.status(self.now);
        let [peak_store_bytes, store_bytes] = [host.disk().peak_bytes(), host.disk().size_bytes()];
        let written_bytes = host.written_bytes();
        self.out.lives.push(Life {
            node,
            ended: self.now,
            status,
            peak_store_bytes,
            store_bytes,
            written_bytes,
        });
        tap.disk(self.now - ZERO, node, host.disk());
    }
}
