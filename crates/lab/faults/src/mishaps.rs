//! Draws the faults. Each trial has only some kinds, as one kind often hides what another would show.

use std::time::Duration;

use harbor_region::{ChannelId, LinkId, Medium, NodeId, Region};
use harbor_scenario::{Action, DiskState, Paths, ResidentId, StartDisk, Step};

use crate::dice::Dice;
use crate::terrain::is_connected;

/// Steps that stand or fall together when a failure is shrunk.
#[derive(Clone, Default)]
pub(crate) struct Episode {
    pub steps: Vec<Step>,
    pub scars: Scars,
}

/// What the calm does not undo.
#[derive(Clone, Default)]
pub(crate) struct Scars {
    pub destroyed: Vec<NodeId>,
    pub severed: Vec<LinkId>,
    pub departed: Vec<ResidentId>,
}

#[derive(Clone, Copy)]
enum Kind {
    PowerLoss,
    Blackout,
    Wipe,
    Rollback,
    Destruction,
    Pause,
    ClockStep,
    BadDisk,
    Corruption,
    Cut,
    OneWayCut,
    FiberCut,
    Severance,
    Loss,
    Duplication,
    Move,
    Absence,
    Departure,
    AppRestart,
    AppRestore,
}

/// Each kind's chance of being part of a trial.
const KINDS: [(Kind, f64); 20] = [
    (Kind::PowerLoss, 0.5),
    (Kind::Blackout, 0.2),
    (Kind::Wipe, 0.3),
    (Kind::Rollback, 0.3),
    (Kind::Destruction, 0.3),
    (Kind::Pause, 0.3),
    (Kind::ClockStep, 0.3),
    (Kind::BadDisk, 0.3),
    (Kind::Corruption, 0.2),
    (Kind::Cut, 0.4),
    (Kind::OneWayCut, 0.3),
    (Kind::FiberCut, 0.3),
    (Kind::Severance, 0.4),
    (Kind::Loss, 0.3),
    (Kind::Duplication, 0.2),
    (Kind::Move, 0.4),
    (Kind::Absence, 0.3),
    (Kind::Departure, 0.15),
    (Kind::AppRestart, 0.3),
    (Kind::AppRestore, 0.15),
];

/// From a drifted clock, through part of a window's period, to one that has lost its battery.
const CLOCK_STEPS_S: [f64; 6] = [-1.7e9, -400.0, -20.0, 45.0, 7200.0, 500_000.0];

pub(crate) struct Fates<'a> {
    pub dice: &'a mut Dice,
    pub region: &'a Region,
    pub residents: usize,
    pub sends: &'a [Step],
    pub storm: Duration,
}

impl Scars {
    pub fn of(episodes: &[Episode]) -> Self {
        let mut all = Self::default();
        for Episode { scars, .. } in episodes {
            all.destroyed.extend(&scars.destroyed);
            all.severed.extend(&scars.severed);
            all.departed.extend(&scars.departed);
        }
        all
    }
}

impl Fates<'_> {
    /// Lasting damage never parts the survivors, so all that they send each other can arrive.
    pub fn draw(mut self) -> Vec<Episode> {
        let mut episodes = Vec::new();
        for (kind, chance) in KINDS {
            let count = if self.dice.chance(chance) { self.dice.pick(&[1, 1, 2, 3, 8]) } else { 0 };
            for _ in 0..count {
                episodes.push(self.episode(kind));
                let scars = Scars::of(&episodes);
                if !is_connected(self.region, &scars.destroyed, &scars.severed) {
                    episodes.pop();
                }
            }
        }
        episodes
    }

    fn episode(&mut self, kind: Kind) -> Episode {
        let (begin, sender) = self.moment();
        let lasts =
            if self.dice.chance(0.5) { self.dice.time(self.storm) } else { self.dice.span(self.storm) };
        let (before, end) = (self.dice.time(begin), self.storm.min(begin + lasts));
        let (node, resident) = (self.node(), sender.unwrap_or_else(|| self.resident()));
        let (nodes, (paths, member)) = (|| vec![node], self.path());
        let outage = |nodes: Vec<_>, disk| {
            vec![(begin, Action::Kill(nodes.clone())), (end, Action::Start { nodes, disk })]
        };
        let cut = |paths: Paths, from| {
            vec![(begin, Action::Cut { paths: paths.clone(), from }), (end, Action::Restore(paths))]
        };
        let (fiber, mut scars) = (Paths::of_carrier(self.region, Some(Medium::Fiber)), Scars::default());
        let steps = match kind {
            Kind::PowerLoss => outage(nodes(), StartDisk::Kept),
            Kind::Blackout => outage(self.region.node_ids().collect(), StartDisk::Kept),
            Kind::Wipe => outage(nodes(), StartDisk::Empty),
            Kind::Rollback => {
                [vec![(before, Action::Snapshot(nodes()))], outage(nodes(), StartDisk::Snapshot)].concat()
            }
            Kind::Destruction => {
                scars.destroyed = nodes();
                vec![(begin, Action::Kill(nodes()))]
            }
            Kind::Pause => vec![(begin, Action::Pause(nodes())), (end, Action::Resume(nodes()))],
            Kind::ClockStep => {
                vec![(begin, Action::Clock { nodes: nodes(), shift_s: self.dice.pick(&CLOCK_STEPS_S) })]
            }
            Kind::BadDisk => {
                let slow = DiskState::Slow(Duration::from_millis(self.dice.pick(&[100, 2000, 45_000])));
                let states = [
                    (begin, self.dice.pick(&[DiskState::Full, DiskState::Failing, slow])),
                    (end, DiskState::Healthy),
                ];
                states.map(|(at, state)| (at, Action::Disk { nodes: nodes(), state })).into()
            }
            Kind::Corruption => vec![(begin, Action::Corrupt(nodes()))],
            Kind::Cut => cut(paths, None),
            Kind::OneWayCut => cut(paths, Some(member)),
            Kind::FiberCut => cut(fiber, None),
            Kind::Severance => {
                scars.severed = if self.dice.chance(0.7) { fiber.links } else { paths.links };
                let paths = Paths { links: scars.severed.clone(), channels: Vec::new() };
                vec![(begin, Action::Cut { paths, from: None })]
            }
            Kind::Loss => vec![(begin, Action::Degrade { paths, loss: self.dice.pick(&[0.1, 0.4, 0.8]) })],
            Kind::Duplication => {
                let paths = Paths::of_carrier(self.region, None);
                vec![(before, Action::Duplicate { paths, chance: self.dice.pick(&[0.05, 0.5]) })]
            }
            Kind::Move => vec![(begin, Action::Move { resident, node: Some(node) })],
            Kind::Absence => vec![(begin, Action::Move { resident, node: None })],
            Kind::Departure => {
                scars.departed = vec![resident];
                vec![(begin, Action::Move { resident, node: None })]
            }
            Kind::AppRestart => vec![(begin, Action::RestartApp(resident))],
            Kind::AppRestore => {
                vec![(before, Action::BackupApp(resident)), (begin, Action::RestoreApp(resident))]
            }
        };
        Episode { steps: steps.into_iter().map(|(at, action)| Step { at, action }).collect(), scars }
    }

    /// Most faults come just after a send, while it is between disks. Those name its sender too.
    fn moment(&mut self) -> (Duration, Option<ResidentId>) {
        match &self.sends[self.dice.within(0..self.sends.len())] {
            Step { at, action: Action::Send(message) } if *at < self.storm && self.dice.chance(0.6) => {
                let moment = self.storm.min(*at + self.dice.span(Duration::from_secs(8)));
                (moment, self.dice.chance(0.5).then_some(message.from))
            }
            _ => (self.dice.time(self.storm), None),
        }
    }

    fn node(&mut self) -> NodeId {
        NodeId::at(self.dice.within(0..self.region.nodes.len()))
    }

    fn resident(&mut self) -> ResidentId {
        ResidentId(self.dice.within(0..self.residents) as u32)
    }

    /// One link or channel, and a node on it.
    fn path(&mut self) -> (Paths, NodeId) {
        let Region { links, channels, .. } = self.region;
        let place = self.dice.within(0..links.len() + channels.len());
        match place.checked_sub(links.len()) {
            None => {
                let paths = Paths { links: vec![LinkId(place as u16)], channels: Vec::new() };
                (paths, self.dice.pick(&[links[place].a, links[place].b]))
            }
            Some(place) => {
                let paths = Paths { links: Vec::new(), channels: vec![ChannelId(place as u16)] };
                (paths, self.dice.pick(&channels[place].members))
            }
        }
    }
}
