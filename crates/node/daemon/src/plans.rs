//! Which signed plan a node starts on: never an older one than it has used, as that may trust a
//! node that was revoked since.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::ensure;
use bytes::Bytes;
use harbor_region::{KeyFile, NodeId, OperatorId, Plan, PlanError, parts_neighbours};

use crate::Config;
use crate::data::{second_plans, spare};
use crate::setup::unknown_name;

/// A signed plan, and what it opens to.
#[derive(Clone)]
pub(crate) struct Opened {
    pub signed: Bytes,
    pub plan: Arc<Plan>,
}

impl Opened {
    pub fn new(signed: Bytes, operator: &OperatorId) -> anyhow::Result<Self> {
        Ok(Self { plan: Plan::open(&signed, operator)?.into(), signed })
    }

    pub fn load(path: &Path, operator: &OperatorId) -> anyhow::Result<Self> {
        let (signed, plan) = Plan::load_signed(path, operator)?;
        Ok(Self { signed: signed.into(), plan: plan.into() })
    }

    /// A plan is large, so one that is among those `held` is shared.
    fn load_beside<'a>(
        mut held: impl Iterator<Item = &'a Self>,
        path: &Path,
        operator: &OperatorId,
    ) -> Option<Self> {
        let signed = fs::read(path).ok()?;
        held.find(|it| it.signed == signed).cloned().or_else(|| Self::new(signed.into(), operator).ok())
    }

    fn may_replace(&self, old: &Self) -> Result<(), PlanError> {
        if self.signed == old.signed { Ok(()) } else { self.plan.succeeds(&old.plan) }
    }

    /// `held` have spread to the node, which may not run them yet. Of this plan and each, the later must follow the other.
    fn agrees_with(&self, held: &[Bytes], operator: &OperatorId) -> Result<(), PlanError> {
        let mut held = held.iter().filter_map(|signed| Self::new(signed.clone(), operator).ok());
        held.try_for_each(|held| {
            if held.plan.serial > self.plan.serial { held.may_replace(self) } else { self.may_replace(&held) }
        })
    }
}

#[derive(Clone)]
pub(crate) struct Chosen {
    pub running: Opened,
    /// The plan that the configuration names, unless it is unusable.
    pub installed: Option<Opened>,
    /// Why that was passed over for the node's own copy, unless a newer one has simply spread to the node.
    pub fault: Option<String>,
    /// An installed plan that is sound, and that the node only passes on for now, as it lacks its key or would retune.
    pub passed_on: Option<Bytes>,
}

pub(crate) fn at_start(config: &Config, key: &KeyFile, held: &[Bytes]) -> anyhow::Result<Chosen> {
    let operator = &key.operator;
    let offered = Opened::load(&config.region, operator);
    let installed = |running: Opened| {
        Ok(Chosen { installed: Some(running.clone()), running, fault: None, passed_on: None })
    };
    // The copy is signed, so unlike the bare serial it can't be damaged into a lie.
    let load = |folder: PathBuf| {
        Some((Opened::load_beside(offered.iter(), &spare::plan(&folder), operator)?, folder))
    };
    let copies = keeping_places(config).filter_map(load);
    let Some((kept, folder)) = copies.min_by_key(|(it, _)| std::cmp::Reverse(it.plan.serial)) else {
        // The serials of a region that has been founded anew owe nothing to the old one's.
        let current =
            recorded(&spare::serial(&config.data)).filter(|_| !is_of_another_region(&config.data, operator));
        let (offered, current) = (offered?, current.unwrap_or(0));
        // Its neighbours will bring the newer one again, which a node that refused to start could never get.
        let is_superseded = recorded(&spare::superseded(&config.data)) == Some(offered.plan.serial);
        let stale = PlanError::Stale { offered: offered.plan.serial, current };
        ensure!(offered.plan.serial >= current || is_superseded, stale);
        return installed(offered);
    };
    let mut passed_on = None;
    let fault = match offered {
        Ok(offered) if offered.signed == kept.signed => return installed(offered),
        Ok(offered) if offered.plan.serial >= kept.plan.serial => {
            match offered.may_replace(&kept).and_then(|()| offered.agrees_with(held, operator)) {
                // As if it had been published. Its neighbours may not have it yet, and its key file may be on its way.
                Ok(()) if awaits_key(&offered.plan, &kept.plan, key) => {
                    passed_on = Some(offered.signed);
                    lacks_key(&offered.plan)
                }
                Ok(()) => return installed(offered),
                Err(error) => format!("plan {} is refused: {error}", offered.plan.serial),
            }
        }
        Ok(offered) if recorded(&spare::superseded(&folder)) == Some(offered.plan.serial) => {
            return Ok(Chosen { running: kept, installed: Some(offered), fault: None, passed_on });
        }
        Ok(offered) => {
            PlanError::Stale { offered: offered.plan.serial, current: kept.plan.serial }.to_string()
        }
        Err(error) => error.to_string(),
    };
    let fault = Some(format!("{fault}; running on the node's own copy of plan {}", kept.plan.serial));
    Ok(Chosen { running: kept, installed: None, fault, passed_on })
}

/// The folders that may hold a [`Keepsake`].
fn keeping_places(config: &Config) -> impl Iterator<Item = PathBuf> + use<> {
    [config.data.clone()].into_iter().chain(second_plans::folders(config))
}

fn awaits_key(offered: &Plan, kept: &Plan, key: &KeyFile) -> bool {
    offered.node_with(&key.keys).is_none()
        && kept.node_with(&key.keys).is_some_and(|me| offered.key(me).is_some())
}

fn lacks_key(offered: &Plan) -> String {
    format!("plan {} gives this node a key that it doesn't have", offered.serial)
}

impl Chosen {
    /// The plan that the configuration was written for, if the node has it. `last` is the answer before a reload.
    pub fn basis(&self, config: &Config, key: &KeyFile, last: Option<&Opened>) -> Option<Opened> {
        let held = || [self.installed.as_ref(), Some(&self.running)].into_iter().flatten();
        let load = |path: PathBuf| Opened::load_beside(held(), &path, &key.operator);
        let on_disk = keeping_places(config)
            .map(|it| spare::basis(&it))
            .chain([config.region.clone()])
            .filter_map(load);
        let mut candidates = last.cloned().into_iter().chain(on_disk).chain(held().cloned());
        if let Some(serial) = config.for_plan {
            return candidates.find(|it| it.plan.serial == serial);
        }
        let me = self.running.plan.node_with(&key.keys)?;
        // It doesn't say, so it is taken to be as old as its names allow.
        candidates
            .find(|it| unknown_name(config, &it.plan.region, me).is_none())
            .or_else(|| self.installed.clone())
    }

    /// A file that has not changed leaves the node on whatever has spread to it since.
    pub fn at_reload(&self, config: &Config, key: &KeyFile, held: &[Bytes]) -> anyhow::Result<Self> {
        let operator = &key.operator;
        let offered = Opened::load(&config.region, operator)?;
        if self.installed.as_ref().is_some_and(|installed| installed.signed == offered.signed) {
            return Ok(self.clone());
        }
        let running = self.successor(offered.clone())?;
        if running.signed != self.running.signed {
            running.agrees_with(held, operator)?;
        }
        if awaits_key(&running.plan, &self.running.plan, key) {
            let fault = Some(lacks_key(&running.plan));
            return Ok(Self { fault, passed_on: Some(running.signed), ..self.clone() });
        }
        // A plan that retunes a radio must first cross it, so it is taken up as if it had been published.
        if self.would_retune(&running.plan, config, key) {
            let (installed, passed_on) = (Some(offered), Some(running.signed));
            return Ok(Self { running: self.running.clone(), installed, fault: None, passed_on });
        }
        Ok(Self { running, installed: Some(offered), fault: None, passed_on: None })
    }

    pub fn would_retune(&self, new: &Plan, config: &Config, key: &KeyFile) -> bool {
        let has_modem =
            |&me: &NodeId| !config.modem.is_empty() || !new.region.node(me).site.modems.is_empty();
        let parts = |me| parts_neighbours(me, &self.running.plan.region.channels, &new.region.channels);
        new.node_with(&key.keys).filter(has_modem).is_some_and(parts)
    }

    pub fn successor(&self, new: Opened) -> anyhow::Result<Opened> {
        new.may_replace(&self.running)?;
        Ok(new)
    }

    /// The installed plan, if a newer one has spread to the node.
    pub fn superseded(&self) -> Option<&Opened> {
        self.installed.as_ref().filter(|installed| installed.plan.serial < self.running.plan.serial)
    }
}

/// Whether the node's own copy is whole, and has another founding key than its key file.
fn is_of_another_region(data: &Path, operator: &OperatorId) -> bool {
    let Ok(signed) = fs::read(spare::plan(data)) else { return false };
    OperatorId::claimed_by(&signed)
        .is_ok_and(|other| other != *operator && Plan::open(&signed, &other).is_ok())
}

fn recorded(serial: &Path) -> Option<u64> {
    fs::read_to_string(serial).ok()?.trim().parse().ok()
}

/// What to write in the data folder, and beside the second, so that a restart finds this plan again.
#[derive(Clone)]
pub(crate) struct Keepsake {
    data: PathBuf,
    key: PathBuf,
    serial: u64,
    superseded: Option<u64>,
    basis: Option<Bytes>,
    pub signed: Bytes,
    operator: OperatorId,
}

impl Keepsake {
    pub fn of(chosen: &Chosen, basis: Option<&Opened>, config: &Config, operator: OperatorId) -> Self {
        let (Opened { signed, plan }, superseded) =
            (chosen.running.clone(), chosen.superseded().map(|it| it.plan.serial));
        let basis = basis.map(|it| it.signed.clone());
        Self {
            data: config.data.clone(),
            key: config.key.clone(),
            serial: plan.serial,
            superseded,
            basis,
            signed,
            operator,
        }
    }

    /// A disk that has hung must hold up neither a start nor a new plan.
    pub fn write_if_prompt(&self) -> std::io::Result<()> {
        const PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);
        let keepsake = self.clone();
        crate::data::within(PATIENCE, move || keepsake.write())
    }

    pub fn write(&self) -> std::io::Result<()> {
        // A write that is being retried may meet that of a newer plan.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let is_later = |path: &Path| {
            fs::read(path).is_ok_and(|it| it != self.signed)
                && Plan::load(path, &self.operator).is_ok_and(|kept| kept.serial > self.serial)
        };
        if is_later(&spare::plan(&self.data)) {
            return Ok(());
        }
        let second = second_plans::keep((&self.data, &self.key), self.serial, |folder| self.write_in(folder));
        self.write_in(&self.data).and(second)
    }

    fn write_in(&self, folder: &Path) -> std::io::Result<()> {
        if let Some(serial) = self.superseded {
            spare::write(&spare::superseded(folder), format!("{serial}\n").as_bytes())?;
        }
        spare::write(&spare::plan(folder), &self.signed)?;
        spare::write(&spare::serial(folder), format!("{}\n", self.serial).as_bytes())?;
        self.basis.iter().try_for_each(|basis| spare::write(&spare::basis(folder), basis))
    }
}
