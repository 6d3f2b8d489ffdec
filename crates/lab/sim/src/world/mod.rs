//! The loop: jump to the next deadline, let its actor act, and drive the nodes that got input.

mod actions;

use std::sync::Arc;

use harbor_bundle::Instant;
use harbor_region::{ChannelId, LinkId, NodeId, Region};
use harbor_scenario::{AirLog, Scenario, StartDisk, Summary};
use harbor_stack::{AppConnection, Input, Output};
use harbor_town::{Cue, Ending, Script, Tally, Town};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::agenda::{self, Agenda};
use crate::apps::{Apps, unix_time};
use crate::chronicle::Chronicle;
use crate::host::Host;
use crate::links::{TcpLink, link_of};
use crate::plans::{Edition, Editions};
use crate::radios::Radios;
use crate::tap::LoggedAir;
use crate::{Error, Options, Progress, Tap, ZERO};

/// Nodes boot at random within this, so that their timers are out of step as real ones are.
const BOOT_SPREAD_US: u64 = 1_000_000;
/// All of a node's apps share one connection, which the node's next life may use again.
const APPS_CONNECTION: AppConnection = AppConnection(0);

/// Actors are numbered in the order in which they act within one instant: the channels, the links,
/// the hosts, and then these. So the timeline finds all that was due by its time done.
#[derive(Clone, Copy)]
enum Single {
    Apps,
    Sampler,
    Script,
}

pub(crate) struct World<'a> {
    now: Instant,
    agenda: Agenda,
    channels: Vec<Radios>,
    links: Vec<TcpLink>,
    hosts: Vec<Host>,
    editions: Editions,
    awaiting_drive: Vec<NodeId>,
    apps: Apps,
    script: Script,
    next_cue: Option<Cue>,
    ending: Ending,
    until: Instant,
    tally: Tally,
    air: AirLog,
    region: &'a Region,
    rng: ChaCha8Rng,
    tap: &'a mut dyn Tap,
}

impl<'a> World<'a> {
    pub(crate) fn new(
        scenario: &'a Scenario,
        options: &Options,
        tap: &'a mut dyn Tap,
    ) -> Result<Self, Error> {
        let outline = scenario.outline()?;
        if outline.end.as_secs() > agenda::MOST_DAYS * 86_400 {
            return Err(Error::TooLong);
        }
        tap.begin(&outline);
        let script = Script::new(scenario.timeline()?);
        let (region, mut rng) = (&scenario.region, ChaCha8Rng::seed_from_u64(options.seed));
        let apps_seed = rng.random();
        let division = Arc::new(harbor_town::lab_plans(scenario, apps_seed, rng.random()));
        let mut town =
            Town::found(scenario, &division, apps_seed, 1, |_| Some(0), unix_time(Instant::ZERO))?.remove(0);
        town.set_devices(options.devices.clone(), unix_time(ZERO))?;
        let installed =
            Vec::from_iter(division.parts.iter().map(|it| Edition::new(it.signed().into(), it.plan.clone())));
        let host = |node| Host::new(&division, node, &installed, rng.random(), options);
        let hosts: Vec<_> = region.node_ids().map(host).collect();
        let in_lab = region.in_lab();
        let link = |(link, id)| TcpLink::new(LinkId(id), link, rng.random());
        let links: Vec<_> = region.links.iter().zip(0..=u16::MAX).map(link).collect();
        let channel = |id| Radios::new(&in_lab, ChannelId(id), options, rng.random());
        let channels: Vec<_> = (0..region.channels.len() as u16).map(channel).collect();

        let until = options.until.map_or(outline.end, |until| until.min(outline.end));
        Ok(Self {
            now: Instant::ZERO,
            agenda: Agenda::new(channels.len() + links.len() + hosts.len() + Single::Script as usize + 1),
            channels,
            links,
            hosts,
            editions: Editions::default(),
            awaiting_drive: Vec::new(),
            apps: Apps::new(town),
            script,
            next_cue: None,
            ending: Ending::new(&outline, unix_time(ZERO)),
            until: ZERO + until,
            tally: Tally::default(),
            air: AirLog::new(region),
            region,
            rng,
            tap,
        })
    }

    pub(crate) fn play(mut self, chronicle: &mut Chronicle) -> Result<Summary, Error> {
        let boot = |node| (Instant::from_micros(self.rng.random_range(0..BOOT_SPREAD_US)), node);
        let mut boots: Vec<_> = self.region.node_ids().map(boot).collect();
        boots.sort_unstable();
        for (at, node) in boots {
            self.play_until(at, chronicle)?;
            self.start(node, StartDisk::Kept)?;
            self.drive_hosts()?;
        }
        self.play_until(ZERO, chronicle)?;
        self.region.node_ids().for_each(|node| self.touch(node).step_clock(ZERO, 0.0));
        self.drive_hosts()?;
        self.schedule(Single::Sampler, Some(ZERO));
        self.take_cue()?;
        self.play_until(self.until, chronicle)?;
        Ok(self.summary())
    }

    /// Stops sooner if the run is over.
    fn play_until(&mut self, until: Instant, chronicle: &mut Chronicle) -> Result<(), Error> {
        let [first_link, first_host, first_single] =
            [self.link_actor(LinkId(0)), self.host_actor(NodeId(0)), self.single_actor(Single::Apps)];
        let mut stops_at = self.stops_at().min(until);
        loop {
            let (due, actor) = self.agenda.first();
            self.now = due.min(stops_at);
            if due > stops_at {
                return Ok(());
            }
            if actor < first_link {
                self.serve_channel(ChannelId(actor as u16));
            } else if actor < first_host {
                self.serve_link(LinkId((actor - first_link) as u16));
            } else if actor < first_single {
                self.touch(NodeId::at(actor - first_host));
            } else if actor == self.single_actor(Single::Apps) {
                self.serve_apps(chronicle)?;
                stops_at = self.stops_at().min(until);
            } else if actor == self.single_actor(Single::Sampler) {
                self.sample();
            } else {
                self.serve_script()?;
            }
            self.drive_hosts()?;
        }
    }

    fn stops_at(&self) -> Instant {
        ZERO + (self.ending.stops_at() - unix_time(ZERO))
    }

    fn link_actor(&self, link: LinkId) -> usize {
        self.channels.len() + link.index()
    }

    fn host_actor(&self, node: NodeId) -> usize {
        self.channels.len() + self.links.len() + node.index()
    }

    fn single_actor(&self, single: Single) -> usize {
        self.channels.len() + self.links.len() + self.hosts.len() + single as usize
    }

    fn schedule(&mut self, single: Single, due: Option<Instant>) {
        self.agenda.set(self.single_actor(single), due);
    }

    /// The node's host, which is driven before time moves on.
    fn touch(&mut self, node: NodeId) -> &mut Host {
        let host = &mut self.hosts[node.index()];
        if !std::mem::replace(&mut host.awaits_drive, true) {
            self.awaiting_drive.push(node);
        }
        host
    }

    fn serve_channel(&mut self, id: ChannelId) {
        let now = self.now;
        self.channels[id.index()].drive(now, &mut LoggedAir { log: &mut self.air, tap: self.tap });
        while let Some((node, event)) = self.channels[id.index()].poll() {
            self.touch(node).handle(now, Input::Modem(id, event));
        }
        self.agenda.set(id.index(), self.channels[id.index()].deadline(now));
    }

    fn serve_link(&mut self, id: LinkId) {
        let now = self.now;
        while let Some((node, input)) = self.links[id.index()].poll(now) {
            self.touch(node).handle(now, Input::Stream(input));
        }
        self.agenda.set(self.link_actor(id), self.links[id.index()].deadline());
    }

    fn serve_apps(&mut self, chronicle: &mut Chronicle) -> Result<(), Error> {
        let now = self.now;
        while let Some((node, mut packet)) = self.apps.poll_packet(now) {
            self.tap.to_node(now - ZERO, node, &mut packet.body);
            self.touch(node).handle(now, Input::App(APPS_CONNECTION, packet));
        }
        self.apps.drive(now, self.tap)?;
        while let Some(note) = self.apps.poll_note() {
            self.ending.observe(&note);
            chronicle.add(note)?;
        }
        self.schedule(Single::Apps, self.apps.deadline());
        Ok(())
    }

    fn serve_script(&mut self) -> Result<(), Error> {
        match self.next_cue {
            Some(Cue::UserAction(_)) => self.tally.sampling.handle_user_action(),
            _ => self.tally.sampling.handle_fault(),
        }
        self.schedule_sample();
        match self.next_cue.take() {
            Some(Cue::UserAction(user_action)) => self.apps.act(self.now, user_action)?,
            Some(Cue::Action(action)) => self.act(action)?,
            None => {}
        }
        self.schedule(Single::Apps, self.apps.deadline());
        self.take_cue()
    }

    fn take_cue(&mut self) -> Result<(), Error> {
        let (at, cue) = self.script.next().transpose()?.unzip();
        self.next_cue = cue;
        self.schedule(Single::Script, at.map(|at| ZERO + at));
        Ok(())
    }

    /// What a node puts out reaches no other node within the call, so one pass is enough.
    fn drive_hosts(&mut self) -> Result<(), Error> {
        while let Some(node) = self.awaiting_drive.pop() {
            self.hosts[node.index()].drive(self.now);
            while let Some(output) = self.hosts[node.index()].poll_output() {
                self.carry_out(node, output);
            }
            let host = &mut self.hosts[node.index()];
            self.tap.driven(self.now - ZERO, node, host.disk());
            host.awaits_drive = false;
            let due = host.next_drive(self.now);
            if host.is_restless() {
                return Err(Error::Restless {
                    node: self.region.node(node).name.clone(),
                    at: self.now - ZERO,
                });
            }
            self.agenda.set(self.host_actor(node), due);
        }
        Ok(())
    }

    fn carry_out(&mut self, node: NodeId, output: Output) {
        let (now, at) = (self.now, self.now - ZERO);
        match output {
            Output::Stream(mut output) => {
                let link = link_of(&output);
                if let harbor_stream::Output::Write { bytes, .. } = &mut output {
                    self.tap.written(at, link, node, bytes);
                }
                self.links[link.index()].handle(now, node, output);
                self.agenda.set(self.link_actor(link), self.links[link.index()].deadline());
            }
            Output::Modem(id, command) => {
                let channel = &mut self.channels[id.index()];
                channel.handle(now, node, command);
                self.agenda.set(id.index(), channel.deadline(now));
            }
            Output::App(_, mut packet) => {
                self.tap.to_app(at, node, &mut packet.body);
                self.apps.send_to_app(now, packet);
                self.schedule(Single::Apps, self.apps.deadline());
            }
            Output::Plan(adoption) => {
                let edition = self.editions.of(adoption);
                self.tap.adopted(at, node, edition.plan.serial);
                self.hosts[node.index()].take_up(now, edition);
            }
            Output::Sync => {
                let host = &mut self.hosts[node.index()];
                self.tap.disk(at, node, host.disk());
                host.begin_sync(now);
            }
        }
    }

    fn sample(&mut self) {
        let at = self.now - ZERO;
        let statuses = self.region.node_ids().zip(&self.hosts).filter_map(|(node, host)| {
            host.status(self.now).inspect(|status| self.tap.status(at, node, status))
        });
        self.tally.sample_backlog(at, statuses);
        self.tap.progress(Progress { at, unsettled: self.ending.unsettled() });
        self.schedule_sample();
    }

    fn schedule_sample(&mut self) {
        self.schedule(Single::Sampler, Some(self.now.max(ZERO + self.tally.sampling.due())));
    }

    /// Records what the node has counted since it started, and its disk as it now is.
    fn close_books(&mut self, node: NodeId) {
        let (at, host) = (self.now - ZERO, &mut self.hosts[node.index()]);
        if let Some(status) = host.status(self.now) {
            self.tap.status(at, node, &status);
            self.tally.add_life(&status);
        }
        self.tap.disk(at, node, host.disk());
        let figures = self.tally.node(&self.region.node(node).name);
        figures.peak_store_bytes = figures.peak_store_bytes.max(host.disk().peak_bytes());
        figures.end_store_bytes = host.disk().size_bytes();
        figures.written_bytes = Some(host.written_bytes());
    }

    fn summary(mut self) -> Summary {
        for node in self.region.node_ids() {
            self.close_books(node);
            self.hosts[node.index()].stop();
            self.tap.freed(node);
        }
        for (channel, radios) in self.region.channels.iter().zip(&self.channels) {
            self.tally.add_channel(self.region, channel, radios.totals());
        }
        self.tally.add_apps(&self.apps.town().stats());
        self.tally.finish(self.now - ZERO, self.region, self.air)
    }
}
