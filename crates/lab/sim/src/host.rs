//! One node's machine: its power, its disk and its clocks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_power::{Gauge, Reading};
use harbor_region::{Division, NodeId, Seat};
use harbor_scenario::{DiskState, StartDisk};
use harbor_stack::{Config, Input, Output, Stack, Status};
use harbor_store::{Faults, MemoryDisk};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ZERO;
use crate::agenda::earlier;
use crate::apps::unix_time;
use crate::battery;
use crate::county::County;
use crate::plans::Edition;

/// What one slice of a long job is taken to cost. All other work takes no time.
const SLICE: Duration = Duration::from_micros(100);
/// No job has this many slices, so a node that asks for more is in a loop.
const MOST_SLICES: u32 = 1_000_000;
/// As the daemon does, a host looks over its node this often. It skips the rounds in which nothing can have changed.
const ROUND_EVERY: Duration = Duration::from_secs(5);
/// A monotonic clock starts anywhere, so each boot gets an origin of up to about 12 days.
const LATEST_ORIGIN_US: u64 = 1 << 40;

pub(crate) struct Host {
    /// `None` without power.
    process: Option<Process>,
    /// Whether the world has it on its list of hosts to drive.
    pub(crate) awaits_drive: bool,
    county: Option<County>,
    machine: Box<Machine>,
}

struct Process {
    node: Box<Stack<MemoryDisk>>,
    /// How far its monotonic clock is ahead of the simulator's.
    origin_us: u64,
    sync_ends: Option<Instant>,
    /// The inputs that wait while it is paused.
    paused: Option<Vec<Input>>,
    slices: u32,
    next_round: Option<Instant>,
    gauge: Gauge,
    /// At the last round: what it was told of its machine, which links were up, and how many emergencies waited.
    condition: Option<(harbor_stack::Machine, Vec<bool>, u64)>,
}

/// What outlasts a power loss.
struct Machine {
    config: Config,
    /// The plan that was installed, the one that the disk has, and the one that its snapshot has.
    installed: Edition,
    kept: Edition,
    snapshot_kept: Edition,
    /// The disk, while no node has it.
    idle_disk: MemoryDisk,
    snapshot: MemoryDisk,
    disk_state: DiskState,
    usual_sync_time: Duration,
    spreads_health: bool,
    clock_shift_s: f64,
    charge: Option<Reading>,
    /// Bytes written in earlier lives, and the disk's own count when the latest life began.
    written_before: u64,
    written_mark: u64,
    rng: ChaCha8Rng,
}

impl Process {
    fn clock(&self, now: Instant) -> Instant {
        Instant::from_micros(now.as_micros() + self.origin_us)
    }

    /// Call it after each drive. It tells the node of its machine whenever its condition has changed.
    fn make_round(&mut self, now: Instant, charge: Option<Reading>) {
        self.next_round = earlier(self.next_round, Some(now + ROUND_EVERY));
        if self.next_round.is_some_and(|due| now < due) {
            return;
        }
        let clock = self.clock(now);
        let hindrance = self.node.stuck_emergency(clock).map_or(0, |it| it.hindrance as u8);
        let status = self.node.own_status(clock);
        let machine = harbor_stack::Machine { hindrance, ..battery::judge(&mut self.gauge, now, charge) };
        let condition = (machine, status.links.iter().map(|link| link.up).collect(), status.waiting[0]);
        self.next_round = (status.waiting[0] > 0).then_some(now + ROUND_EVERY);
        self.next_round = self.next_round.or(charge.map(|_| now + battery::READ_EVERY));
        if self.condition.replace(condition) != self.condition {
            self.node.handle(clock, Input::Machine(machine));
            self.node.drive(clock);
        }
    }
}

impl Host {
    /// `installed` has each county's first plan.
    pub(crate) fn new(
        division: &Arc<Division>,
        node: NodeId,
        installed: &[Edition],
        seed: [u8; 32],
        options: &crate::Options,
    ) -> Self {
        let (Seat { part, id }, keys) = (division.seat(node), division.keys[node.index()].clone());
        let installed = installed[part].clone();
        let Edition { plan, atlas, .. } = installed.clone();
        let config = Config { plan, atlas, id, keys, seed, foreign_links: Vec::new() };
        let machine = Machine {
            rng: ChaCha8Rng::from_seed(config.seed),
            config,
            kept: installed.clone(),
            snapshot_kept: installed.clone(),
            installed,
            idle_disk: MemoryDisk::default(),
            snapshot: MemoryDisk::default(),
            disk_state: DiskState::Healthy,
            usual_sync_time: options.sync_time,
            spreads_health: options.health,
            clock_shift_s: 0.0,
            charge: None,
            written_before: 0,
            written_mark: 0,
        };
        Self {
            process: None,
            awaits_drive: false,
            county: County::of(division, part),
            machine: Box::new(machine),
        }
    }

    pub(crate) fn is_on(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn start(&mut self, now: Instant, disk: StartDisk) -> io::Result<()> {
        self.machine.written_before = self.written_bytes();
        let machine = &mut *self.machine;
        let (mut disk, kept) = match disk {
            StartDisk::Kept => (std::mem::take(&mut machine.idle_disk), &machine.kept),
            StartDisk::Empty => (MemoryDisk::default(), &machine.installed),
            StartDisk::Snapshot => (machine.snapshot.clone(), &machine.snapshot_kept),
        };
        machine.kept = kept.clone();
        let Edition { signed, plan, atlas } = machine.kept.clone();
        set_state(&mut disk, machine.disk_state);
        machine.written_mark = disk.written_bytes();
        let gauge = Gauge::of(&plan.region, machine.config.id);
        let config = Config { seed: machine.rng.random(), plan, atlas, ..machine.config.clone() };
        let origin_us = machine.rng.random_range(0..LATEST_ORIGIN_US);
        let node = Box::new(Stack::open(config, disk, now + Duration::from_micros(origin_us))?);
        let next_round = machine.spreads_health.then_some(now);
        self.process = Some(Process {
            node,
            origin_us,
            sync_ends: None,
            paused: None,
            slices: 0,
            next_round,
            gauge,
            condition: None,
        });
        self.handle(now, Input::SignedPlan { signed, installed: None });
        self.step_clock(now, 0.0);
        Ok(())
    }

    pub(crate) fn take_up(&mut self, now: Instant, edition: Edition) {
        if !matches!(self.machine.disk_state, DiskState::Full | DiskState::Failing) {
            self.machine.kept = edition.clone();
        }
        self.handle(now, Input::Plan(edition.plan, edition.atlas, Vec::new()));
        self.handle(now, Input::SignedPlan { signed: edition.signed, installed: None });
        self.drive(now);
    }

    /// Ends the process, and leaves the disk as it is. Says whether one was running.
    pub(crate) fn stop(&mut self) -> bool {
        self.process.take().map(|process| self.machine.idle_disk = process.node.into_disk()).is_some()
    }

    pub(crate) fn kill(&mut self) {
        if self.stop() {
            self.machine.idle_disk.power_loss(self.machine.rng.random());
        }
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused.is_some())
    }

    pub(crate) fn pause(&mut self) {
        if let Some(process) = &mut self.process {
            process.paused.get_or_insert_default();
        }
    }

    pub(crate) fn resume(&mut self, now: Instant) {
        for input in self.process.as_mut().and_then(|process| process.paused.take()).unwrap_or_default() {
            self.handle(now, input);
        }
    }

    /// Steps the wall clock, and tells the node its reading. The plan has no time before zero.
    pub(crate) fn step_clock(&mut self, now: Instant, shift_s: f64) {
        self.machine.clock_shift_s += shift_s;
        let unix_s = ((unix_time(now) - Instant::ZERO).as_secs_f64() + self.machine.clock_shift_s).max(0.0);
        self.handle(now, Input::WallClock(Duration::try_from_secs_f64(unix_s).unwrap_or(Duration::MAX)));
        if now >= ZERO {
            let reading_s = ((now - ZERO).as_secs_f64() + self.machine.clock_shift_s).max(0.0);
            self.handle(
                now,
                Input::PlanTime(Duration::try_from_secs_f64(reading_s).unwrap_or(Duration::MAX)),
            );
        }
    }

    pub(crate) fn disk(&mut self) -> &mut MemoryDisk {
        match &mut self.process {
            Some(process) => process.node.disk_mut(),
            None => &mut self.machine.idle_disk,
        }
    }

    /// Over all lives, whatever disk each began with.
    pub(crate) fn written_bytes(&mut self) -> u64 {
        self.disk().written_bytes() - self.machine.written_mark + self.machine.written_before
    }

    pub(crate) fn take_snapshot(&mut self) {
        let seed = self.machine.rng.random();
        self.machine.snapshot = self.disk().snapshot(seed);
        self.machine.snapshot_kept = self.machine.kept.clone();
    }

    pub(crate) fn corrupt_disk(&mut self) {
        let seed = self.machine.rng.random();
        self.disk().corrupt(seed);
    }

    pub(crate) fn set_disk_state(&mut self, state: DiskState) {
        self.machine.disk_state = state;
        set_state(self.disk(), state);
    }

    pub(crate) fn set_charge(&mut self, percent: u8, is_draining: bool) {
        self.machine.charge = Some(battery::reading(percent, is_draining));
    }

    pub(crate) fn begin_sync(&mut self, now: Instant) {
        let Some(process) = &mut self.process else { return };
        process.node.disk_mut().begin_sync();
        let takes = match self.machine.disk_state {
            DiskState::Slow(takes) => takes,
            _ => self.machine.usual_sync_time.mul_f64(self.machine.rng.random_range(0.5..1.5)),
        };
        process.sync_ends = Some(now + takes);
    }

    pub(crate) fn handle(&mut self, now: Instant, mut input: Input) {
        match &mut self.process {
            Some(Process { paused: Some(held), .. }) => held.push(input),
            Some(process) => {
                self.county.iter().for_each(|county| county.renumber_input(&mut input));
                process.node.handle(process.clock(now), input);
            }
            None => {}
        }
    }

    pub(crate) fn drive(&mut self, now: Instant) {
        if let Some(process) = &mut self.process
            && process.sync_ends.take_if(|ends| *ends <= now).is_some()
        {
            let ok = process.node.disk_mut().finish_sync();
            self.handle(now, Input::Synced { ok });
        }
        if let Some(process @ Process { paused: None, .. }) = &mut self.process {
            process.node.drive(process.clock(now));
            if self.machine.spreads_health {
                process.make_round(now, self.machine.charge);
            }
        }
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        let mut output = self.process.as_mut()?.node.poll_output()?;
        self.county.iter().for_each(|county| county.renumber_output(&mut output));
        Some(output)
    }

    /// When to drive it next. Ask once after each drive.
    pub(crate) fn next_drive(&mut self, now: Instant) -> Option<Instant> {
        let process = self.process.as_mut()?;
        let wanted = process.node.deadline().filter(|_| process.paused.is_none());
        let wanted =
            wanted.map(|due| Instant::from_micros(due.as_micros().saturating_sub(process.origin_us)));
        let is_behind = wanted.is_some_and(|due| due <= now);
        process.slices = if is_behind { process.slices + 1 } else { 0 };
        let round = process.next_round.filter(|_| process.paused.is_none());
        earlier(earlier(process.sync_ends, round), if is_behind { Some(now + SLICE) } else { wanted })
    }

    pub(crate) fn is_restless(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.slices > MOST_SLICES)
    }

    pub(crate) fn own_status(&self, now: Instant) -> Option<Status> {
        self.process.as_ref().map(|process| process.node.own_status(process.clock(now)))
    }

    pub(crate) fn read_books(&mut self) -> Option<harbor_stack::Books> {
        self.process.as_mut().map(|process| process.node.read_books())
    }

    pub(crate) fn status(&self, now: Instant) -> Option<Status> {
        self.process.as_ref().map(|process| process.node.status(process.clock(now)))
    }
}

fn set_state(disk: &mut MemoryDisk, state: DiskState) {
    let is_failing = state == DiskState::Failing;
    disk.set_faults(Faults { reads: false, writes: is_failing, syncs: is_failing });
    disk.set_capacity((state == DiskState::Full).then_some(0));
}
