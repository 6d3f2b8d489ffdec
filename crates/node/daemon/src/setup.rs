//! A configuration, checked against the keys and the signed plan that it names.

mod fitting;
mod worked;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use harbor_region::{ChannelId, KeyFile, LinkId, NodeId, NodeKeys, Plan};
use harbor_stack::{Adoption, Atlas};

use self::fitting::Fitting;
pub(crate) use self::fitting::unknown_name;
pub(crate) use self::worked::Worked;
use crate::Config;
use crate::config::Modem;
use crate::data::spare;
use crate::modem;
use crate::plans::{self, Chosen, Keepsake, Opened};
use crate::problems::{Concern, Problems};

/// As they were read.
#[derive(Clone)]
struct Files {
    path: PathBuf,
    config: Config,
    key: KeyFile,
    /// The plan that the configuration was written for.
    basis: Option<Opened>,
}

#[derive(Clone)]
pub(crate) struct Setup {
    files: Files,
    pub config: Config,
    pub keys: NodeKeys,
    pub id: NodeId,
    pub plan: Arc<Plan>,
    pub atlas: Arc<Atlas>,
    /// The configured address, any other that a newer plan gives, and the last that worked. They are tried in turn.
    pub dial: BTreeMap<LinkId, Vec<String>>,
    /// The other ends of links that have never been up, or not since this node moved. They may not know where to dial.
    pub left_behind: BTreeMap<LinkId, Vec<String>>,
    pub foreign: Vec<LinkId>,
    pub modems: BTreeMap<ChannelId, Modem>,
    pub keepsake: Keepsake,
    chosen: Chosen,
    adoption: Option<Adoption>,
}

impl Setup {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::read(path, None, &[])
    }

    /// What to start on in place of this, if its plan would undo one of those that the store has turned out to hold.
    pub fn in_view_of(&self, held: &[Bytes]) -> anyhow::Result<Option<Self>> {
        if held.iter().all(|signed| *signed == self.chosen.running.signed) {
            return Ok(None);
        }
        let chosen = plans::at_start(&self.files.config, &self.files.key, held)?;
        let is_changed = chosen.running.signed != self.chosen.running.signed;
        is_changed.then(|| Self::read(&self.files.path, None, held)).transpose()
    }

    /// Reads the files again, and refuses what a running node can't take up.
    pub fn reload(&self, held: &[Bytes]) -> anyhow::Result<Self> {
        let new = Self::read(&self.files.path, Some(self), held)?;
        let fixed = |setup: &Self| {
            let Config { data, listen, foreign, .. } = setup.config.clone();
            (setup.keys.public(), setup.id, data, listen, foreign)
        };
        ensure!(
            fixed(self) == fixed(&new),
            "a change of `key`, `data`, `listen` or `foreign` needs a restart"
        );
        // A full disk is no reason to go on trusting a revoked node. `report_on` tries again.
        let _ = new.keepsake.write_if_prompt();
        Ok(new)
    }

    /// The same files, with a plan that has spread to the node.
    pub fn adopt(&self, adoption: Adoption) -> anyhow::Result<Self> {
        let running =
            self.chosen.successor(Opened::new(adoption.signed.clone(), &self.files.key.operator)?)?;
        let chosen = Chosen { running, ..self.chosen.clone() };
        let new = Self::assemble(self.files.clone(), chosen, Some(adoption), Some(self))?;
        let _ = new.keepsake.write_if_prompt();
        Ok(new)
    }

    /// The same with the newest of these plans that the node can run at once, if any is later than its own.
    pub fn catch_up(&self, plans: Vec<Bytes>) -> Option<Self> {
        let plans = BTreeSet::from_iter(plans).into_iter().filter(|it| *it != self.chosen.running.signed);
        let mut plans = Vec::from_iter(plans.filter_map(|it| Opened::new(it, &self.files.key.operator).ok()));
        plans.retain(|it| !self.chosen.would_retune(&it.plan, &self.files.config, &self.files.key));
        plans.sort_by_key(|it| it.plan.serial);
        plans
            .into_iter()
            .rev()
            .find_map(|it| self.adopt(Adoption { signed: it.signed, fallbacks: Vec::new() }).ok())
    }

    /// Where this region's nodes at the other ends of its links take connections, as far as that is known.
    pub fn neighbours_addresses(&self) -> BTreeSet<&String> {
        let (region, may_use_plan) = (&self.plan.region, self.has_planned_addresses());
        let links = (0..).map(LinkId).take(region.links.len()).filter(|link| !self.foreign.contains(link));
        let addresses = |link| {
            let peer =
                self.peer(link).filter(|&peer| !region.is_guest(peer) && !region.node(peer).revoked)?;
            let planned = region
                .node(peer)
                .site
                .address
                .as_ref()
                .filter(|_| may_use_plan && !self.dial.contains_key(&link));
            Some(self.dial.get(&link).into_iter().flatten().chain(planned))
        };
        links.filter_map(addresses).flatten().collect()
    }

    fn read(path: &Path, current: Option<&Self>, held: &[Bytes]) -> anyhow::Result<Self> {
        let config = Config::load(path)?;
        let key = KeyFile::load(&config.key)?;
        let chosen = match current {
            Some(current) => current.chosen.at_reload(&config, &key, held)?,
            None => plans::at_start(&config, &key, held)?,
        };
        let adoption =
            current.and_then(|it| it.adoption.clone()).filter(|it| it.signed == chosen.running.signed);
        let basis = chosen.basis(&config, &key, current.and_then(|it| it.files.basis.as_ref()));
        Self::assemble(Files { path: path.into(), config, key, basis }, chosen, adoption, current)
    }

    fn assemble(
        files: Files,
        chosen: Chosen,
        adoption: Option<Adoption>,
        current: Option<&Self>,
    ) -> anyhow::Result<Self> {
        let (path, mut config, KeyFile { node, keys, operator }) =
            (&files.path, files.config.clone(), files.key.clone());
        let mut plan = chosen.running.plan.clone();
        let id = plan.node_with(&keys).with_context(|| {
            format!("{} has no node with the key of {node:?}, or has revoked it", config.region.display())
        })?;
        let basis = files.basis.as_ref();
        // Under any other plan, the name may have been right when it was written.
        if basis.is_some_and(|basis| basis.signed == chosen.running.signed)
            && let Some((what, name)) = unknown_name(&config, &plan.region, id)
        {
            bail!("{}: {node:?} has no {what} named {name:?}", path.display());
        }
        if let Some(adoption) = adoption.as_ref().filter(|it| !it.fallbacks.is_empty()) {
            adoption.apply(Arc::make_mut(&mut plan));
        }
        let fitting =
            Fitting { config: &config, me: id, basis: basis.map(|it| &it.plan.region), region: &plan.region };
        let (dial, foreign, modems) = (fitting.dial(), fitting.foreign(), fitting.modems());
        let named = |(id, modem): (&ChannelId, &Modem)| {
            (plan.region.channels[id.index()].name.clone(), modem.clone())
        };
        config.modem = modems.iter().map(named).collect();
        modem::equip(&mut plan, &config, path)?;
        let (plan, atlas) = match current {
            Some(old) if old.plan.serial == plan.serial && old.plan.region == plan.region => {
                (old.plan.clone(), old.atlas.clone())
            }
            _ => (plan.clone(), Arc::new(Atlas::new(&plan))),
        };
        Ok(Self {
            dial,
            left_behind: BTreeMap::new(),
            keepsake: Keepsake::of(&chosen, basis, &config, operator),
            foreign,
            modems,
            config,
            keys,
            id,
            plan,
            atlas,
            chosen,
            adoption,
            files,
        })
    }

    pub fn signed_plan(&self, is_at_start: bool) -> harbor_stack::Input {
        let installed = self.chosen.superseded().filter(|_| is_at_start).map(|old| old.signed.clone());
        harbor_stack::Input::SignedPlan { signed: self.chosen.running.signed.clone(), installed }
    }

    /// A plan that was installed for the node to pass on, as it doesn't run it yet.
    pub fn offered_plan(&self) -> Option<harbor_stack::Input> {
        self.chosen.passed_on.clone().map(harbor_stack::Input::OfferedPlan)
    }

    /// Whether an address in the plan is one that this node may dial unasked.
    pub fn has_planned_addresses(&self) -> bool {
        let basis = self.files.basis.as_ref().map(|it| &it.plan.region);
        Fitting { config: &self.files.config, me: self.id, basis, region: &self.plan.region }
            .has_planned_addresses()
    }

    /// The other end of one of this node's links.
    pub fn peer(&self, link: LinkId) -> Option<NodeId> {
        let link = self.plan.region.links.get(link.index())?;
        [(link.a, link.b), (link.b, link.a)].into_iter().find(|ends| ends.0 == self.id).map(|ends| ends.1)
    }

    pub fn config_file(&self) -> &Path {
        &self.files.path
    }

    pub fn name(&self) -> &str {
        &self.plan.region.node(self.id).name
    }

    /// Keeps the plan for the next start, and says what this setup lacks for as long as the result is held.
    ///
    /// A link or channel without an address is not an error: its hardware may not be there yet.
    pub fn report_on(&self, problems: &Problems, copying: &Arc<Concern>) -> Vec<Concern> {
        if self.keepsake.write_if_prompt().is_err() {
            let keepsake = self.keepsake.clone();
            tokio::spawn(spare::insist(copying.clone(), move || keepsake.write()));
        }
        let region = &self.plan.region;
        let links = (0..).map(LinkId).zip(&region.links);
        let links = links.filter(|(id, link)| {
            link.a == self.id && !region.node(link.b).revoked && !self.dial.contains_key(id)
        });
        let channels = (0..).map(ChannelId).zip(&region.channels);
        let channels = channels
            .filter(|(id, channel)| channel.members.contains(&self.id) && !self.modems.contains_key(id));
        let gaps = (links.map(|(_, link)| ("link", &*link.name, "no address to dial")))
            .chain(channels.map(|(_, channel)| ("modem", &*channel.name, "none is configured")))
            .chain(self.chosen.fault.as_deref().map(|fault| ("plan", "file", fault)));
        let raise = |(part, name, cause): (_, &str, &str)| {
            let concern = problems.concern(part, name);
            concern.raise(cause);
            concern
        };
        gaps.map(raise).collect()
    }
}
