//! One seed's region, traffic and faults, and the calm after them.

use std::time::Duration;

use harbor_region::{ChannelId, LinkId, ModemKind, NodeId, Region};
use harbor_scenario::{Action, DiskState, Paths, Resident, ResidentId, Scenario, StartDisk, Step};

use crate::calls::{self, Dispatch};
use crate::dice::Dice;
use crate::harsh::{self, Harsh};
use crate::mishaps::{Episode, Fates, Scars};
use crate::pressure::{self, Pair};
use crate::script::CALM;
use crate::{Failure, Pass, Script, Settings, Target, borders, families, roaming, sides, terrain, traffic};

#[derive(Clone)]
pub struct Trial {
    region: Region,
    counties: Vec<String>,
    residents: Vec<Resident>,
    contacts: Vec<(ResidentId, ResidentId)>,
    dispatch: Dispatch,
    episodes: Vec<Episode>,
    /// The faults end, and the calm begins.
    storm: Duration,
    /// Where each resident goes in the calm if they have no node: the first of these that stands.
    refuges: Vec<Vec<NodeId>>,
    settings: Settings,
    pub modem: ModemKind,
}

impl Trial {
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Dice::new(!seed);
        let mut trial = Self::draw_on(seed, dice.pick(&terrain::MODEMS));
        let steps = Vec::from_iter(trial.episodes.iter().flat_map(|episode| &episode.steps));
        let departed = Scars::of(&trial.episodes).departed;
        let (dispatch, calls) = calls::draw(dice, trial.residents.len(), &steps, &departed, trial.storm);
        let stays = |desk: &ResidentId| {
            !departed.contains(desk) && steps.iter().all(|step| step.action != Action::RestoreApp(*desk))
        };
        let issuers = Vec::from_iter(dispatch.desks.iter().copied().filter(stays));
        let added =
            calls.into_iter().chain(crate::bulletins::draw(dice, &trial.region, &issuers, trial.storm));
        trial.episodes.extend(added.map(|step| Episode { steps: vec![step], ..Episode::default() }));
        Self { dispatch, ..trial }
    }

    /// The traffic is sized for what that modem can carry. There is no desk.
    pub fn draw_on(seed: u64, modem: ModemKind) -> Self {
        let dice = &mut Dice::new(seed);
        let region = terrain::equipped(terrain::draw(dice), modem);
        let residents = traffic::residents(dice, &region);
        let contacts = traffic::contacts(dice, residents.len());
        let storm = Duration::from_secs(dice.pick(&[20, 120, 600, 2400]));
        let sends = traffic::sends(dice, &region, residents.len(), storm);
        let mut episodes =
            Fates { dice, region: &region, residents: residents.len(), sends: &sends, storm }.draw();
        episodes.extend(sends.into_iter().map(|send| Episode { steps: vec![send], ..Episode::default() }));
        let refuges = |resident: &Resident| {
            let mut nodes: Vec<_> = region.node_ids().collect();
            nodes.rotate_left(dice.within(0..region.nodes.len()));
            dice.chance(0.6).then_some(resident.home).into_iter().chain(nodes).collect()
        };
        let refuges = residents.iter().map(refuges).collect();
        let settings = Settings {
            seed,
            sync_ms: dice.pick(&[1, 5, 5, 60, 400]),
            modem_jitter_ms: dice.pick(&[0, 0, 3, 20]),
            forged: dice.chance(0.2).then(|| dice.pick(&Target::ALL)),
            untold: Vec::new(),
            checks_second_disks: false,
            checks_waits: false,
            checks_stalls: false,
            checks_text_stalls: false,
            checks_accounts: false,
            has_poor_paths: false,
            quota_percents: Vec::new(),
            device_clocks: Vec::new(),
            lost_duty_records: {
                let share = dice.pick(&[0.0, 0.0, 0.0, 0.3, 1.0]);
                region.node_ids().filter(|_| dice.chance(share)).collect()
            },
        };
        let dispatch = Dispatch::default();
        Self {
            region,
            counties: Vec::new(),
            residents,
            contacts,
            dispatch,
            episodes,
            storm,
            refuges,
            settings,
            modem,
        }
    }

    /// The same trial, with these kinds of fault besides.
    pub fn with(mut self, kinds: &[Harsh]) -> Self {
        let (residents, storm) = (self.residents.len(), self.storm);
        let others = (0..residents as u32).map(ResidentId).filter(|who| !self.dispatch.desks.contains(who));
        let others = Vec::from_iter(others);
        let seed = self.settings.seed;
        let dice_for = |kind: Harsh| Dice::new(seed.rotate_left(32) ^ kind as u64);
        for &kind in kinds {
            let dice = &mut dice_for(kind);
            match kind {
                Harsh::DeviceClocks => {
                    self.settings.device_clocks = harsh::device_clocks(dice, residents, storm)
                }
                Harsh::UntoldRestores if !others.is_empty() => {
                    self.settings.untold = Vec::from_iter(0..residents as u32);
                    let (resident, at) = (dice.pick(&others), dice.time(storm));
                    self.episodes
                        .push(Episode { steps: harsh::restore(dice, resident, at), ..Episode::default() });
                }
                Harsh::LostCallers if !self.dispatch.desks.is_empty() => {
                    self.episodes.extend(others.iter().map(|&from| harsh::lost_caller(dice, from, storm)))
                }
                Harsh::HungDisks => {
                    let count = dice.pick(&[1, 1, 3]);
                    self.episodes
                        .extend((0..count).map(|_| harsh::hung_disk(dice, self.region.nodes.len(), storm)))
                }
                Harsh::Borders | Harsh::Splits | Harsh::Travellers => {}
                Harsh::Accounts => self.settings.checks_accounts = true,
                Harsh::FullStores | Harsh::LargeFiles | Harsh::Quotas => {}
                Harsh::Stalls => self.settings.checks_stalls = true,
                Harsh::Sides if self.modem.retunes() && dice.chance(0.8) => {
                    self.settings.has_poor_paths = dice.chance(0.3);
                    self.episodes.extend(sides::draw(dice, &mut self.region, storm));
                }
                Harsh::Sides => {}
                Harsh::TextStalls => self.settings.checks_text_stalls = true,
                Harsh::Waits => self.settings.checks_waits = true,
                Harsh::SlowLinks => self.slow_down(dice),
                Harsh::SecondDisks => self.settings.checks_second_disks = true,
                Harsh::Takers => self.dispatch.onlookers.clear(),
                Harsh::Pockets if dice.chance(0.4) => self.pocket(dice, &others),
                Harsh::Crowds if dice.chance(0.25) => self.crowd(dice),
                Harsh::CheckIns if dice.chance(0.4) => {
                    self.add(families::check_ins(dice, &self.region, residents, storm))
                }
                Harsh::Groups if dice.chance(0.3) => {
                    self.add(families::groups(dice, &self.region, residents, storm))
                }
                Harsh::CheckIns | Harsh::Groups => {}
                Harsh::UntoldRestores | Harsh::LostCallers | Harsh::Pockets | Harsh::Crowds => {}
            }
        }
        let scars = Scars::of(&self.episodes);
        if kinds.contains(&Harsh::FullStores) {
            let pairs = pressure::fill_stores(&mut dice_for(Harsh::FullStores), &mut self.region, &scars);
            self.add_pairs(pairs);
        }
        if kinds.contains(&Harsh::LargeFiles) {
            self.add_pairs(pressure::large_files(
                &mut dice_for(Harsh::LargeFiles),
                &self.region,
                &scars,
                storm,
            ));
        }
        // Borders leave out what the other kinds have drawn, if it can't cross them.
        if kinds.iter().any(|kind| matches!(kind, Harsh::Borders | Harsh::Splits | Harsh::Travellers)) {
            self.divide(&mut dice_for(Harsh::Borders), kinds);
        } else if kinds.contains(&Harsh::Quotas) && crate::bulletins::can_spread(&self.region) {
            self.change_quotas(&mut dice_for(Harsh::Quotas));
        }
        self
    }

    /// A county's calls, alerts and plans stay within it, so only those who do so too make them.
    fn divide(&mut self, dice: &mut Dice, kinds: &[Harsh]) {
        let scars = Scars::of(&self.episodes);
        self.counties = borders::draw(dice, &self.region, &scars);
        let split = kinds
            .contains(&Harsh::Splits)
            .then(|| borders::split(dice, &self.region, &scars, &mut self.counties))
            .flatten();
        let scenario = self.script().scenario;
        let is_whole = |who| Some(&scenario.counties[scenario.home(who).index()]) != split.as_ref();
        let travellers = borders::travellers(&scenario);
        let Dispatch { desks, unattended, onlookers, .. } = &mut self.dispatch;
        [&mut *desks, unattended, onlookers]
            .into_iter()
            .for_each(|list| list.retain(|who| !travellers.contains(who)));
        self.episodes.retain(|episode| {
            episode.steps.iter().all(|step| match &step.action {
                Action::Call(call) => {
                    (kinds.contains(&Harsh::Travellers) || !travellers.contains(&call.from))
                        && scenario
                            .countrymen(call.from)
                            .any(|who| desks.contains(&who) && !scars.departed.contains(&who))
                }
                Action::Alert(alert) => {
                    is_whole(alert.from)
                        && scenario.countrymen(alert.from).all(|who| !travellers.contains(&who))
                }
                Action::Publish { from, .. } => is_whole(*from) && !travellers.contains(from),
                _ => true,
            })
        });
    }

    fn add(&mut self, steps: Vec<Step>) {
        self.episodes
            .extend(steps.into_iter().map(|step| Episode { steps: vec![step], ..Episode::default() }));
    }

    fn add_resident(&mut self, role: &str, home: NodeId) -> ResidentId {
        let id = ResidentId(self.residents.len() as u32);
        self.refuges.push([home].into_iter().chain(self.region.node_ids()).collect());
        self.residents.push(Resident { name: format!("{role}-{}", id.0), home });
        id
    }

    fn add_pairs(&mut self, pairs: Vec<Pair>) {
        for pair in pairs {
            let steps = pair.steps(pair.homes.map(|home| self.add_resident("hoarder", home)));
            self.episodes.push(Episode { steps, ..Episode::default() });
        }
    }

    fn change_quotas(&mut self, dice: &mut Dice) {
        let from = self.add_resident("operator", dice.pick(&traffic::homes(&self.region)));
        let publish = |at| Step { at, action: Action::Publish { from, revoke: Vec::new() } };
        let steps = [dice.time(self.storm), dice.time(self.storm), self.storm].map(publish).into();
        self.episodes.push(Episode { steps, ..Episode::default() });
        self.settings.quota_percents = (0..6).map(|_| dice.pick(&[50, 75, 100])).collect();
    }

    fn pocket(&mut self, dice: &mut Dice, owners: &[ResidentId]) {
        let destroyed = Scars::of(&self.episodes).destroyed;
        for &owner in owners {
            let last = self.refuges[owner.index()].iter().find(|node| !destroyed.contains(node));
            if let Some(&last) = last.filter(|_| dice.chance(0.5)) {
                let places = [self.residents[owner.index()].home, last];
                let steps = roaming::looks(dice, &self.region, owner, places, self.storm);
                self.episodes.push(Episode { steps, ..Episode::default() });
            }
        }
    }

    fn slow_down(&mut self, dice: &mut Dice) {
        for link in self.region.links.iter_mut().filter(|link| link.window.is_none()) {
            if dice.chance(0.5) {
                link.rate_bps = dice.pick(&[2400, 4800, 9600, 64_000]);
            }
        }
        let homes = traffic::homes(&self.region);
        for number in 0..dice.pick(&[200, 400, 800]) {
            let home = dice.pick(&homes);
            self.refuges.push([home].into_iter().chain(self.region.node_ids()).collect());
            self.residents.push(Resident { name: format!("neighbour-{number}"), home });
        }
    }

    fn crowd(&mut self, dice: &mut Dice) {
        let hall = dice.pick(&traffic::homes(&self.region));
        for evacuee in roaming::crowd(dice, &self.region) {
            let steps = roaming::evacuation(dice, ResidentId(self.residents.len() as u32), hall, self.storm);
            self.episodes.push(Episode { steps, ..Episode::default() });
            self.refuges.push([evacuee.home].into_iter().chain(self.region.node_ids()).collect());
            self.residents.push(evacuee);
        }
    }

    pub fn script(&self) -> Script {
        let arrives = |&resident: &ResidentId| Action::Move {
            resident,
            node: Some(self.residents[resident.index()].home),
        };
        let mut steps = Vec::from_iter(
            self.dispatch.newcomers.iter().map(arrives).map(|action| Step { at: Duration::ZERO, action }),
        );
        steps.extend(self.episodes.iter().flat_map(|episode| episode.steps.clone()));
        let departed = Scars::of(&self.episodes).departed;
        steps.retain(|step| match step.action {
            Action::Move { resident, .. } => step.at <= self.storm || !departed.contains(&resident),
            _ => true,
        });
        steps.sort_by_key(|step| step.at);
        let calm = self.calm(&steps).into_iter().map(|action| Step { at: self.storm, action });
        steps.extend(calm.chain([Step { at: self.storm + CALM, action: Action::End }]));
        steps.sort_by_key(|step| step.at);
        let mut settings = self.settings.clone();
        let plans = steps.iter().filter(|step| matches!(step.action, Action::Publish { .. })).count();
        settings.quota_percents.truncate(plans.saturating_sub(1));
        let mut scenario =
            Scenario::new(self.region.clone(), self.residents.clone(), self.contacts.clone(), steps);
        Dispatch {
            desks: scenario.desks,
            newcomers: scenario.newcomers,
            unattended: scenario.unattended,
            onlookers: scenario.onlookers,
        } = self.dispatch.clone();
        scenario.counties.clone_from(&self.counties);
        Script { scenario, settings }
    }

    pub fn play(&self) -> Result<Pass, Failure> {
        self.script().play()
    }

    /// Leaves out every fault and message without which it still fails in the same way.
    pub fn shrink(mut self) -> Self {
        let kind = |trial: &Self| trial.play().err().as_ref().map(std::mem::discriminant);
        let Some(failure) = kind(&self) else { return self };
        let try_out = |trial: &mut Self, simplify: &dyn Fn(&mut Self)| {
            let mut simpler = trial.clone();
            simplify(&mut simpler);
            let still_fails = kind(&simpler) == Some(failure);
            if still_fails {
                *trial = simpler;
            }
            still_fails
        };
        try_out(&mut self, &|trial| trial.settings.forged = None);
        try_out(&mut self, &|trial| trial.settings.untold.clear());
        for step in (0..self.settings.device_clocks.len()).rev() {
            try_out(&mut self, &|trial| _ = trial.settings.device_clocks.remove(step));
        }
        for chunk in [64, 16, 4, 1, 1] {
            let mut first = 0;
            while first < self.episodes.len() {
                let end = self.episodes.len().min(first + chunk);
                if !try_out(&mut self, &|trial| _ = trial.episodes.drain(first..end)) {
                    first = end;
                }
            }
        }
        self
    }

    /// Ends every fault but the scars. Clocks stay wrong.
    fn calm(&self, storm: &[Step]) -> Vec<Action> {
        let Scars { destroyed, severed, departed } = Scars::of(&self.episodes);
        let standing: Vec<_> = self.region.node_ids().filter(|node| !destroyed.contains(node)).collect();
        let link = |id| Paths { links: vec![id], channels: Vec::new() };
        let channel = |id| Paths { links: Vec::new(), channels: vec![id] };
        let links = (0..).map(LinkId).zip(&self.region.links).map(|(id, planned)| (link(id), planned.loss));
        let channels =
            (0..).map(ChannelId).zip(&self.region.channels).map(|(id, planned)| (channel(id), planned.loss));
        let mut actions = Vec::new();
        for (paths, loss) in links.chain(channels) {
            actions.push(Action::Degrade { paths: paths.clone(), loss });
            let is_severed = paths.links.iter().any(|link| severed.contains(link));
            actions.push(if is_severed { Action::Cut { paths, from: None } } else { Action::Restore(paths) });
        }
        actions.extend([
            Action::Kill(destroyed),
            Action::Disk { nodes: standing.clone(), state: DiskState::Healthy },
            Action::Resume(standing.clone()),
            Action::Start { nodes: standing.clone(), disk: StartDisk::Kept },
        ]);
        for (resident, refuges) in (0..).map(ResidentId).zip(&self.refuges) {
            let last_move = storm.iter().rev().find_map(|step| match step.action {
                Action::Move { resident: mover, node } if mover == resident => Some(node),
                _ => None,
            });
            let place = last_move.unwrap_or(Some(self.residents[resident.index()].home));
            if departed.contains(&resident) {
                actions.push(Action::Move { resident, node: None });
            } else if place.is_none_or(|node| !standing.contains(&node)) {
                let node = refuges.iter().copied().find(|node| standing.contains(node));
                actions.push(Action::Move { resident, node });
            }
        }
        actions
    }
}
