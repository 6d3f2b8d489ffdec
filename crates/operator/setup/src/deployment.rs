//! The operator's private folder: the signing key, the latest plan, and a folder for each node.

mod counties;
mod node_folders;
mod node_keys;
mod overruling;
mod recovery;
mod replacement;
mod revocations;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use harbor_region::input::quoted;
use harbor_region::{OperatorId, OperatorKey, Plan, Region, Role};

pub use self::node_folders::{install_key, install_plan};
pub use self::overruling::Overruled;
pub use self::recovery::read_plan;
pub use self::replacement::{Replaced, Replacement};
use crate::configure::PLAN_FILE;

const OPERATOR_FILE: &str = "operator.key";
/// The plan that this folder signed last, which differs from its latest once a newer one has been copied in.
const SIGNED_HERE_FILE: &str = "signed-here.plan";
/// The folder's own last plan, while the one that it signed last is only a copied one signed again. Empty if it had none.
const OWN_FILE: &str = "own.plan";
/// Beside an empty [`OWN_FILE`]: the nodes' keys that the spare key's file lists.
const ROLL_FILE: &str = "own.keys";
/// One that it signed under handovers that the network never had, until a later plan continues those too.
const BRANCH_FILE: &str = "branch.plan";

const NEVER_AGAIN: &str =
    "Such a key is never trusted again: take it off the list, or list the card of a new identity";

pub struct Deployment {
    folder: PathBuf,
    operator: OperatorKey,
    /// The plan that was signed last. It has the public key of every node that is already running.
    latest: Option<Plan>,
    /// Some nodes and apps may have taken it, though the network as a whole refused it.
    signed_here: Option<Plan>,
    /// The nodes about whose keys a plan that was copied in is right.
    vouched: Vec<String>,
    /// The keys of desks and alerters that the next plan voids.
    revoked: Vec<(Role, [u8; 32])>,
    /// For each node.
    revocations: Vec<Option<u32>>,
    /// The other counties' plans that vouch for the next one.
    treating: Vec<(OperatorId, Vec<u8>)>,
}

/// What a signing does with the keys that have been made for nodes since the latest plan.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NewKeys {
    Take,
    /// That plan is only being signed again.
    LeaveWaiting,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SignOptions {
    /// The least serial to give. With Unix time here, serials rise even if the folder is restored
    /// from an old backup.
    pub least_serial: u64,
    /// Accept that links, channels or members have changed places.
    pub renumber: bool,
    /// Have nodes take the plan whatever the plans that they hold have revoked.
    pub overrule: bool,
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
        ensure!(
            is_signer,
            "the plan in {} was not signed by {}; if the key that did is lost, give `harbor region replace-key` the spare",
            folder.display(),
            key.display()
        );
        let signed_here = latest.as_ref().and_then(|latest| signed_here(folder, latest));
        Ok(Self {
            folder: folder.to_owned(),
            operator,
            latest,
            signed_here,
            vouched: Vec::new(),
            revoked: Vec::new(),
            revocations: Vec::new(),
            treating: Vec::new(),
        })
    }

    pub fn founder(&self) -> OperatorId {
        self.latest.as_ref().and_then(|plan| plan.succession.founder()).unwrap_or(self.operator.id())
    }

    /// The serial of a plan that was signed here, and whose holders can't follow the latest.
    pub fn stranded_plan(&self) -> Option<u64> {
        self.latest.as_ref().and_then(|latest| branch(&self.folder, latest)).map(|branch| branch.serial)
    }

    /// The latest plan, and keys that prove to nodes that the operator is asking.
    pub fn watching(self) -> anyhow::Result<(Plan, harbor_region::NodeKeys)> {
        let plan = self.latest.context("nothing has been signed yet; `harbor region sign` does that")?;
        Ok((plan, self.operator.watching_keys()))
    }

    pub fn node_folder(&self, name: &str) -> PathBuf {
        self.folder.join("nodes").join(harbor_config::folder_name(name))
    }

    pub fn latest(&self) -> Option<&Plan> {
        self.latest.as_ref()
    }

    /// Has the next plan void these keys for good. Any other desk or alerter that it leaves out may be listed again.
    pub fn revoke(&mut self, keys: impl IntoIterator<Item = (Role, [u8; 32])>) {
        self.revoked.extend(keys);
    }

    /// Signs the region, and brings every node's folder up to date. Returns the plan's serial.
    pub fn sign(&mut self, region: Region, options: SignOptions) -> anyhow::Result<u64> {
        if !options.overrule {
            self.check_treaties(&region)?;
            self.check_copied_keys(&region)?;
            self.check_revocations(&region)?;
        }
        let serial = self.sign_region(region, options, NewKeys::Take)?;
        self.adopt_latest()?;
        Ok(serial)
    }

    /// The latest plan now counts as this folder's own.
    fn adopt_latest(&mut self) -> anyhow::Result<()> {
        self.keep_their_plans()?;
        harbor_lasting::remove(&self.folder.join(OWN_FILE))?;
        harbor_lasting::remove(&self.folder.join(ROLL_FILE))?;
        Ok(())
    }

    fn sign_region(
        &mut self,
        mut region: Region,
        options: SignOptions,
        new_keys: NewKeys,
    ) -> anyhow::Result<u64> {
        self.latest.iter().for_each(|latest| keep_grid(&mut region, &latest.region));
        let keys = region.node_ids().zip(&region.nodes).map(|(id, node)| self.public_key(id, node, new_keys));
        let keys = keys.collect::<anyhow::Result<_>>()?;
        let mut plan = Plan::new(region, keys);
        plan.succession = self.latest.as_ref().map(|latest| latest.succession.clone()).unwrap_or_default();
        let least_serial = plan.succession.serials().start + options.least_serial;
        let earlier = || self.latest.iter().chain(&self.signed_here);
        let spent =
            earlier().map(|it| it.serial).filter(|&serial| serial < plan.succession.serials().end).max();
        plan.serial = (spent.unwrap_or(0) + 1).max(least_serial);
        self.revoked.iter().for_each(|(role, key)| plan.retire(*role, key));
        self.void_revoked_guests(&mut plan, earlier().filter(|_| !options.overrule));
        plan.follow(earlier());
        self.note_past_treaties(&mut plan);
        plan.keep_former(earlier());
        self.note_revocations(&mut plan);
        if let Some((own, latest)) = self.signed_here.as_ref().zip(self.latest.as_ref()) {
            plan.follow_gap(own, latest);
        }
        if options.overrule {
            plan.overrule();
        }
        plan.respects(&plan)
            .map_err(|error| anyhow::anyhow!("the region can't be signed, as {error}. {NEVER_AGAIN}"))?;
        let moved = earlier().find_map(|it| first_moved(&it.region, &plan.region));
        if moved.is_some() {
            plan.mark_renumbered();
        }
        if let Some(latest) = &self.latest {
            plan.keeps_nodes_of(latest)?;
            plan.succeeds(latest)?;
            if let Some(moved) = first_moved(&latest.region, &plan.region).filter(|_| !options.renumber) {
                bail!(
                    "{moved} was moved or removed, so nodes with the old plan would misread those with the \
                     new; add only at the end of each list, or pass --renumber"
                );
            }
        }
        for (id, node) in plan.region.node_ids().zip(&plan.region.nodes) {
            let has_key = node.revoked || plan.peer_key(id).is_some();
            ensure!(has_key, "node {} has no key yet; `harbor region keys` makes one", quoted(&node.name));
        }
        let signed = self.operator.sign(&plan);
        let _lock = self.begin_writing();
        self.keep_branch(&plan)?;
        // The serial is spent before any node's folder holds it, so no two plans ever share one.
        write_private(&self.folder.join(PLAN_FILE), &signed)?;
        write_private(&self.folder.join(SIGNED_HERE_FILE), &signed)?;
        self.write_nodes(&plan, &signed, new_keys)?;
        if branch(&self.folder, &plan).is_none() {
            harbor_lasting::remove(&self.folder.join(BRANCH_FILE))?;
        }
        self.signed_here = Some(plan.clone());
        Ok(self.latest.insert(plan).serial)
    }

    fn keep_branch(&self, next: &Plan) -> anyhow::Result<()> {
        match signed_file(&self.folder, next).filter(|(_, own)| !next.succession.continues(&own.succession)) {
            Some((signed, _)) => write_private(&self.folder.join(BRANCH_FILE), signed),
            None => Ok(()),
        }
    }
}

fn signed_here(folder: &Path, latest: &Plan) -> Option<Plan> {
    Some(signed_file(folder, latest)?.1)
}

/// The last plan whose keys the operator chose.
fn own_plan(folder: &Path, latest: &Plan) -> Option<Plan> {
    match folder.join(OWN_FILE) {
        path if path.exists() => Plan::load(&path, &latest.succession.founder()?).ok(),
        _ => signed_here(folder, latest),
    }
}

/// Release 0.3 and those before it kept the plan that they signed only in each node's folder.
fn signed_file(folder: &Path, latest: &Plan) -> Option<(Vec<u8>, Plan)> {
    let founder = latest.succession.founder()?;
    Plan::load_signed(&folder.join(SIGNED_HERE_FILE), &founder).ok().or_else(|| {
        let nodes = fs::read_dir(folder.join("nodes")).ok()?.flatten();
        let copies = BTreeSet::from_iter(nodes.filter_map(|node| fs::read(node.path().join(PLAN_FILE)).ok()));
        let plans = copies
            .into_iter()
            .filter_map(|signed| Plan::open(&signed, &founder).ok().map(|plan| (signed, plan)));
        plans.max_by_key(|(_, plan)| plan.serial)
    })
}

/// A plan that was signed here, under handovers that `latest` doesn't continue.
fn branch(folder: &Path, latest: &Plan) -> Option<Plan> {
    let kept = Plan::load(&folder.join(BRANCH_FILE), &latest.succession.founder()?).ok();
    kept.into_iter()
        .chain(signed_here(folder, latest))
        .find(|own| !latest.succession.continues(&own.succession))
}

/// With any further handovers that were signed here before it was copied in. Whoever took one can follow no other line.
fn latest_plan(folder: &Path) -> anyhow::Result<Option<Plan>> {
    let path = folder.join(PLAN_FILE);
    let load = || {
        let mut plan = Plan::load(&path, &OperatorId::claimed_by(&fs::read(&path)?)?)?;
        if let Some(own) = signed_here(folder, &plan).filter(|own| own.succession.continues(&plan.succession))
        {
            plan.succession = own.succession;
        }
        anyhow::Ok(plan)
    };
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

pub fn fresh_secret() -> anyhow::Result<[u8; 32]> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(anyhow::Error::msg).context("the system has no randomness")?;
    Ok(secret)
}

/// Replaces a file whole or not at all. Only its owner can read it, or any folder made for it.
fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write = || {
        path.parent().into_iter().try_for_each(harbor_lasting::make_private_folder)?;
        harbor_lasting::replace(path, harbor_lasting::PRIVATE, contents.as_ref())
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
