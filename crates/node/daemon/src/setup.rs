//! A configuration, checked against the keys and the signed plan that it names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use harbor_region::{ChannelId, KeyFile, LinkId, NodeId, NodeKeys, Plan};
use harbor_stack::{Adoption, Atlas};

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
}

#[derive(Clone)]
pub(crate) struct Setup {
    files: Files,
    pub config: Config,
    pub keys: NodeKeys,
    pub id: NodeId,
    pub plan: Arc<Plan>,
    pub atlas: Arc<Atlas>,
    /// The configured address, and any other that a newer plan gives. They are tried in turn, as either may be wrong.
    pub dial: BTreeMap<LinkId, Vec<String>>,
    pub foreign: Vec<LinkId>,
    pub modems: BTreeMap<ChannelId, Modem>,
    pub keepsake: Keepsake,
    chosen: Chosen,
    adoption: Option<Adoption>,
}

impl Setup {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::read(path, None)
    }

    /// Reads the files again, and refuses what a running node can't take up.
    pub fn reload(&self) -> anyhow::Result<Self> {
        let new = Self::read(&self.files.path, Some(self))?;
        let fixed = |setup: &Self| {
            (setup.keys.public(), setup.config.data.clone(), setup.config.listen, setup.foreign.clone())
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

    fn read(path: &Path, current: Option<&Self>) -> anyhow::Result<Self> {
        let config = Config::load(path)?;
        let key = KeyFile::load(&config.key)?;
        let chosen = match current {
            Some(current) => current.chosen.at_reload(&config, &key.operator)?,
            None => plans::at_start(&config, &key.operator)?,
        };
        let adoption =
            current.and_then(|it| it.adoption.clone()).filter(|it| it.signed == chosen.running.signed);
        Self::assemble(Files { path: path.into(), config, key }, chosen, adoption, current)
    }

    fn assemble(
        files: Files,
        chosen: Chosen,
        adoption: Option<Adoption>,
        current: Option<&Self>,
    ) -> anyhow::Result<Self> {
        let (path, mut config, KeyFile { node, keys, operator }) =
            (&files.path, files.config.clone(), files.key.clone());
        let mut plan = Plan::clone(&chosen.running.plan);
        let id = plan.node_with(&keys).with_context(|| {
            format!("{} has no node with the key of {node:?}, or has revoked it", config.region.display())
        })?;
        adoption.iter().for_each(|adoption| adoption.apply(&mut plan));
        modem::equip(&mut plan.region, &config, path)?;
        let (plan, atlas) = match current {
            Some(old) if old.plan.serial == plan.serial && old.plan.region == plan.region => {
                (old.plan.clone(), old.atlas.clone())
            }
            _ => {
                let plan = Arc::new(plan);
                (plan.clone(), Arc::new(Atlas::new(&plan)))
            }
        };

        let unknown = |what, name: &str| format!("{}: {node:?} has no {what} named {name:?}", path.display());
        let link_id = |name: &String| {
            let mut links = (0..).map(LinkId).zip(&plan.region.links);
            let found = links.find(|(_, link)| link.name == *name && (link.a == id || link.b == id));
            found.map(|(id, _)| id).with_context(|| unknown("link", name))
        };
        let channel_id = |name: &String| {
            let mut channels = (0..).map(ChannelId).zip(&plan.region.channels);
            let found = channels.find(|(_, channel)| channel.name == *name && channel.members.contains(&id));
            found.map(|(id, _)| id).with_context(|| unknown("channel", name))
        };
        let is_installed = chosen.installed.is_some() && chosen.superseded().is_none();
        if !is_installed {
            // The configuration was written for the other plan.
            config.dial.retain(|name, _| link_id(name).is_ok());
            config.foreign.retain(|name| link_id(name).is_ok());
            config.modem.retain(|name, _| channel_id(name).is_ok());
        }
        let dial = config.dial.iter().map(|(name, address)| Ok((link_id(name)?, vec![address.clone()])));
        let mut dial: BTreeMap<_, Vec<_>> = dial.collect::<anyhow::Result<_>>()?;
        for (link, address) in
            chosen.superseded().map_or(Vec::new(), |old| new_addresses(&old.plan, &plan, id))
        {
            dial.entry(link).or_default().insert(0, address);
        }
        let modems = config.modem.iter().map(|(name, modem)| Ok((channel_id(name)?, modem.clone())));
        Ok(Self {
            dial,
            keepsake: Keepsake::of(&chosen, &config.data, operator),
            foreign: config.foreign.iter().map(link_id).collect::<anyhow::Result<_>>()?,
            modems: modems.collect::<anyhow::Result<_>>()?,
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

    pub fn name(&self) -> &str {
        &self.plan.region.node(self.id).name
    }

    /// Keeps the plan for the next start, and says what this setup lacks for as long as the result is held.
    ///
    /// A link or channel without an address is not an error: its hardware may not be there yet.
    pub fn report_on(&self, problems: &Problems) -> Vec<Concern> {
        if self.keepsake.write_if_prompt().is_err() {
            let keepsake = self.keepsake.clone();
            tokio::spawn(spare::insist(problems.concern("plan", "copy"), move || keepsake.write()));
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

/// For the links that this node dials, the addresses that the plan of its configuration didn't have.
fn new_addresses(old: &Plan, new: &Plan, me: NodeId) -> Vec<(LinkId, String)> {
    let address = |plan: &Plan, id: LinkId| {
        let link = plan.region.links.get(id.index()).filter(|link| link.a == me)?;
        plan.region.node(link.b).site.address.clone()
    };
    let links = (0..new.region.links.len() as u16).map(LinkId);
    links
        .filter_map(|id| Some((id, address(new, id).filter(|it| address(old, id).as_ref() != Some(it))?)))
        .collect()
}
