//! Waits for time zero, and then gives each line of the timeline to its part at its time.

use std::iter::Peekable;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::ensure;
use harbor_bundle::Instant;
use harbor_region::NodeId;
use harbor_scenario::{Action, Outline, StartDisk};
use harbor_town::{Cue, Script, Tally};

use crate::apps::Apps;
use crate::clock::Clock;
use crate::emulator::Emulator;
use crate::fleet::Fleet;
use crate::watch::{News, Order, Progress, Watcher};

/// How often readiness is checked, and progress is told.
const TICK: Duration = Duration::from_millis(100);
/// A thousand nodes start and take their apps in well under this, even on two cores.
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// On a slow machine, links still get one round of dials after the last node has started.
const LEAST_SETTLING: Duration = Duration::from_millis(1500);

pub(crate) struct Director {
    pub clock: Clock,
    pub emulator: Emulator,
    pub fleet: Fleet,
    /// `None` if they are on another machine.
    pub apps: Option<Apps>,
    pub script: Peekable<Script>,
    pub orders: Receiver<Order>,
    pub watcher: Watcher,
    pub tally: Tally,
    pub is_over: bool,
    /// It was a user who ended it.
    pub is_stopped: bool,
}

impl Director {
    /// Starts the nodes. A machine that rejoins a run late starts those that are up by now, on the
    /// disks that it has, with the cuts and clock steps that it missed.
    pub fn start_nodes(&mut self, missed: Duration) -> anyhow::Result<()> {
        let (mut down, mut paused) = (Vec::<NodeId>::new(), Vec::<NodeId>::new());
        while let Some(line) = self.script.next_if(|line| line.as_ref().is_ok_and(|(at, _)| *at < missed)) {
            let (_, Cue::Action(action)) = line? else { continue };
            self.emulator.act(&action);
            match &action {
                Action::Kill(nodes) => {
                    paused.retain(|node| !nodes.contains(node));
                    down.extend(nodes);
                }
                Action::Start { nodes, .. } => down.retain(|node| !nodes.contains(node)),
                Action::Pause(nodes) => paused.extend(nodes),
                Action::Resume(nodes) => paused.retain(|node| !nodes.contains(node)),
                Action::Clock { .. } => self.fleet.act(&action),
                _ => {}
            }
        }
        let nodes = self.fleet.ids().into_iter().filter(|node| !down.contains(node)).collect();
        self.fleet.act(&Action::Start { nodes, disk: StartDisk::Kept });
        self.fleet.act(&Action::Pause(paused));
        Ok(())
    }

    /// Returns at time zero, which on one machine is when all is ready and the links have had `settling`.
    pub fn await_zero(&mut self, agreed: Option<Instant>, settling: Duration) -> anyhow::Result<Instant> {
        let started = self.clock.now();
        let gives_up = agreed.unwrap_or(started + START_TIMEOUT);
        if gives_up < started {
            return Ok(gives_up);
        }
        while !self.is_over {
            let (starting, unattached) =
                (self.fleet.starting(), self.apps.as_ref().map_or(0, Apps::unattached));
            if starting == 0 && unattached == 0 {
                break;
            }
            ensure!(
                self.clock.now() < gives_up,
                "time zero can't come: {starting} nodes are not up, and {unattached} apps are not attached"
            );
            self.settle_until(self.clock.now() + TICK)?;
        }
        let zero = agreed.unwrap_or_else(|| (started + settling).max(self.clock.now() + LEAST_SETTLING));
        while self.clock.now() < zero && !self.is_over {
            self.settle_until(zero)?;
        }
        Ok(zero)
    }

    /// Returns when the run is over, or has been stopped.
    pub fn play(&mut self, zero: Instant, outline: &Outline) -> anyhow::Result<()> {
        let mut next_tick = zero;
        while !self.is_over {
            let now = self.clock.now();
            let is_due =
                |line: &Result<(Duration, Cue), _>| line.as_ref().map_or(true, |(at, _)| zero + *at <= now);
            while let Some(line) = self.script.next_if(is_due) {
                self.take_cue(zero, line?.1);
            }

            let outlook = self.apps.as_ref().and_then(Apps::outlook);
            let (stops_at, unsettled) = outlook.unwrap_or((zero + outline.end, outline.sends));
            if now >= next_tick {
                (self.watcher)(News::Progress(Progress {
                    at: now - zero,
                    settled: outline.sends.saturating_sub(unsettled),
                }));
                next_tick = now + TICK;
            }
            if now >= zero + self.tally.sampling.due() {
                self.tally.sample_backlog(now - zero, self.fleet.statuses());
            }
            if now >= stops_at {
                break;
            }

            let next_line = self.script.peek().and_then(|line| line.as_ref().ok()).map(|(at, _)| zero + *at);
            if let Some(action) = self.await_order(next_line.unwrap_or(stops_at).min(next_tick))? {
                self.take_cue(zero, action.into());
            }
        }
        Ok(())
    }

    fn take_cue(&mut self, zero: Instant, cue: Cue) {
        match cue {
            Cue::UserAction(user_action) => {
                self.tally.sampling.handle_user_action();
                if let Some(apps) = &self.apps {
                    apps.act(user_action);
                }
            }
            Cue::Action(action) => {
                self.tally.sampling.handle_fault();
                // The links come first, so that they hide the closing of a killed node's sockets.
                self.emulator.act(&action);
                self.fleet.act(&action);
                (self.watcher)(News::Action(self.clock.now() - zero, &action));
            }
        }
    }

    /// Before time zero, the only step that is taken is to start a node again.
    fn settle_until(&mut self, until: Instant) -> anyhow::Result<()> {
        if let Some(action @ Action::Start { .. }) = self.await_order(until)? {
            self.fleet.act(&action);
        }
        Ok(())
    }

    /// Sleeps until this time, or until an order comes.
    fn await_order(&mut self, until: Instant) -> anyhow::Result<Option<Action>> {
        match self.orders.recv_timeout(self.clock.until(until)) {
            Ok(Order::Act(action)) => return Ok(Some(action)),
            Ok(Order::Fail(error)) => return Err(error),
            Ok(Order::Stop) => (self.is_over, self.is_stopped) = (true, true),
            Ok(Order::End) => self.is_over = true,
            Err(_) => {}
        }
        Ok(None)
    }
}
