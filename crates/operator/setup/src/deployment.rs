//! The operator's private folder: the signing key, the latest plan, and a folder for each node.

mod replacement;

use std::fs::{self, DirBuilder};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use harbor_region::input::{Names, quoted};
use harbor_region::{KeyFile, NodeId, OperatorId, OperatorKey, Plan, PublicKey, Region};
use tempfile::NamedTempFile;

use crate::configure::{KEY_FILE, PLAN_FILE, configure};

const OPERATOR_FILE: &str = "operator.key";
const CONFIG_FILE: &str = "node.toml";
const UNIT_FILE: &str = "harbor-node.service";
const CONFIG_HEADER: &str =
    "# `harbor region sign` writes this file anew each time. Make changes in the region file.\n";

pub struct Deployment {
    folder: PathBuf,
    operator: OperatorKey,
    /// The plan that was signed last. It has the public key of every node that is already running.
    latest: Option<Plan>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SignOptions {
    /// The least serial to give. With Unix time here, serials rise even if the folder is restored
    /// from an old backup.
    pub least_serial: u64,
    /// Accept that links, channels or members have changed places.
    pub renumber: bool,
}

impl Deployment {
    /// Opens the folder, and first makes it and the operator's key if there is neither key nor plan.
    pub fn create(folder: &Path) -> anyhow::Result<Self> {
        if !folder.join(OPERATOR_FILE).exists() && !folder.join(PLAN_FILE).exists() {
            write_private(&folder.join(OPERATOR_FILE), OperatorKey::new(fresh_secret()?).to_toml())?;
        }
        Self::open(folder)
    }

    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let (key, latest) = (folder.join(OPERATOR_FILE), latest_plan(folder)?);
        latest.iter().try_for_each(|plan| replacement::finish(folder, plan))?;
        let remedy = match latest {
            Some(_) => "restore it from a backup, or give `harbor region replace-key` the spare key",
            None => "`harbor region keys` makes one",
        };
        ensure!(key.exists(), "there is no {}; {remedy}", key.display());
        let operator = OperatorKey::load(&key)?;
        let is_signer = latest.as_ref().is_none_or(|plan| plan.succession.operator() == Some(operator.id()));
        ensure!(is_signer, "the plan in {} was not signed by {}", folder.display(), key.display());
        Ok(Self { folder: folder.to_owned(), operator, latest })
    }

    fn founder(&self) -> OperatorId {
        self.latest.as_ref().and_then(|plan| plan.succession.founder()).unwrap_or(self.operator.id())
    }

    /// The latest plan, and keys that are no node's but hold the secret that all nodes share.
    pub fn watching(self) -> anyhow::Result<(Plan, harbor_region::NodeKeys)> {
        let plan = self.latest.context("nothing has been signed yet; `harbor region sign` does that")?;
        Ok((plan, self.operator.node_keys(fresh_secret()?)))
    }

    /// Anything in a name but letters, digits, `-` and `_` is escaped, so it can't leave the folder.
    pub fn node_folder(&self, name: &str) -> PathBuf {
        let escape = |c: char| match c {
            _ if c.is_alphanumeric() || c == '-' || c == '_' => c.to_string(),
            _ => format!("%{:02X}", u32::from(c)),
        };
        self.folder.join("nodes").join(name.chars().map(escape).collect::<String>())
    }

    /// Makes a key for each node that has none, and for those in `renew`. Returns how many it made.
    pub fn make_keys(&self, region: &Region, renew: &[String]) -> anyhow::Result<usize> {
        let names = Names::of("node", region.nodes.iter().map(|node| &*node.name));
        let renew: Result<Vec<_>, _> = renew.iter().map(|name| names.find(name)).collect();
        let (renew, mut made) = (renew.map_err(anyhow::Error::msg)?, 0);
        for (id, node) in region.node_ids().zip(&region.nodes).filter(|(_, node)| !node.revoked) {
            if renew.contains(&id.index()) || self.public_key(id, &node.name)?.is_none() {
                let keys = self.operator.node_keys(fresh_secret()?);
                let file = KeyFile { node: node.name.clone(), keys, operator: self.founder() };
                write_private(&self.node_folder(&node.name).join(KEY_FILE), file.to_toml())?;
                made += 1;
            }
        }
        Ok(made)
    }

    /// A node's key file may be deleted here once it is installed, as the latest plan remembers it.
    fn public_key(&self, id: NodeId, name: &str) -> anyhow::Result<Option<PublicKey>> {
        let path = self.node_folder(name).join(KEY_FILE);
        if !path.exists() {
            let latest = self.latest.as_ref();
            return Ok(
                latest.and_then(|plan| plan.key(id).copied().filter(|_| plan.region.node(id).name == name))
            );
        }
        let file = KeyFile::load(&path)?;
        let is_ours = file.node == name && file.operator == self.founder();
        ensure!(is_ours, "{} belongs to another node or another region", path.display());
        Ok(Some(file.keys.public()))
    }

    /// Signs the region, and brings every node's folder up to date. Returns the plan's serial.
    pub fn sign(&mut self, mut region: Region, options: SignOptions) -> anyhow::Result<u64> {
        self.latest.iter().for_each(|latest| keep_grid(&mut region, &latest.region));
        let keys = region.node_ids().zip(&region.nodes).map(|(id, node)| self.public_key(id, &node.name));
        let keys = keys.collect::<anyhow::Result<_>>()?;
        let mut plan = Plan::new(region, keys);
        plan.succession = self.latest.as_ref().map(|latest| latest.succession.clone()).unwrap_or_default();
        let least_serial = plan.succession.serials().start + options.least_serial;
        plan.serial = self.latest.as_ref().map_or(1, |latest| latest.serial + 1).max(least_serial);
        if let Some(latest) = &self.latest {
            plan.succeeds(latest)?;
            plan.follow_desks_of(latest);
            if let Some(moved) = first_moved(&latest.region, &plan.region).filter(|_| !options.renumber) {
                bail!(
                    "{moved} was moved or removed, so nodes with the old plan would misread those with the \
                     new; add only at the end of each list, or pass --renumber and restart every node"
                );
            }
        }
        for (id, node) in plan.region.node_ids().zip(&plan.region.nodes) {
            let has_key = node.revoked || plan.key(id).is_some();
            ensure!(has_key, "node {} has no key yet; `harbor region keys` makes one", quoted(&node.name));
        }
        let signed = self.operator.sign(&plan);
        // The serial is spent before any node's folder holds it, so no two plans ever share one.
        write_private(&self.folder.join(PLAN_FILE), &signed)?;
        plan.region.node_ids().try_for_each(|id| self.write_node(&plan.region, id, &signed))?;
        Ok(self.latest.insert(plan).serial)
    }

    fn write_node(&self, region: &Region, id: NodeId, signed: &[u8]) -> anyhow::Result<()> {
        let folder = self.node_folder(&region.node(id).name);
        if region.node(id).revoked {
            // Set aside, so that a node that is later reinstated gets a new key.
            let key = folder.join(KEY_FILE);
            if key.exists() {
                fs::rename(&key, key.with_extension("key.revoked"))?;
            }
            return Ok(());
        }
        write_private(&folder.join(PLAN_FILE), signed)?;
        write_private(
            &folder.join(CONFIG_FILE),
            CONFIG_HEADER.to_owned() + &configure(region, id).to_toml()?,
        )?;
        write_private(&folder.join(UNIT_FILE), include_str!("../harbor-node.service"))
    }
}

fn latest_plan(folder: &Path) -> anyhow::Result<Option<Plan>> {
    let path = folder.join(PLAN_FILE);
    let load = || anyhow::Ok(Plan::load(&path, &OperatorId::claimed_by(&fs::read(&path)?)?)?);
    path.exists()
        .then(load)
        .transpose()
        .with_context(|| format!("cannot use the plan in {}", folder.display()))
}

/// Nodes name links, channels and members to each other by their places in the plan.
fn first_moved(old: &Region, new: &Region) -> Option<String> {
    let link = old
        .links
        .iter()
        .enumerate()
        .find(|(index, old)| new.links.get(*index).is_none_or(|new| (new.a, new.b) != (old.a, old.b)));
    let channel = old.channels.iter().enumerate().find(|(index, old)| {
        new.channels.get(*index).is_none_or(|new| !new.members.starts_with(&old.members))
    });
    let link = link.map(|(_, link)| format!("link {}", quoted(&link.name)));
    link.or(channel.map(|(_, channel)| format!("channel {} or a member of it", quoted(&channel.name))))
}

fn fresh_secret() -> anyhow::Result<[u8; 32]> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(anyhow::Error::msg).context("the system has no randomness")?;
    Ok(secret)
}

/// Replaces a file whole or not at all. Only its owner can read it, or any folder made for it.
fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write = || {
        let folder = path.parent().unwrap_or(Path::new("."));
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        std::io::Result::Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// A call gives its position on the grid of its caller's plan, which may not be the desk's. So the grid stays where it
/// is when the first node's place is corrected, unless it would be so far off that its north is no longer north.
fn keep_grid(region: &mut Region, latest: &Region) {
    const FARTHEST_KM: f64 = 100.0;
    let origins = latest.origin.zip(region.origin);
    let Some((old, new)) = origins.filter(|&(old, new)| old != new && old.km_to(new) <= FARTHEST_KM) else {
        return;
    };
    region.origin = Some(old);
    for node in &mut region.nodes {
        [node.x_km, node.y_km] = new.at([node.x_km, node.y_km]).on_grid(old);
    }
}
