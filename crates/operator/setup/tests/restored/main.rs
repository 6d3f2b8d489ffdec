//! Signing from an operator's folder that has come back from a backup.

mod backups;
mod earlier_releases;
mod thefts;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use ed25519_dalek::SigningKey;
use harbor_region::{Alerter, Desk, Node, NodeId, OperatorId, Plan, PlanError, Region, Role, SpareFile};
use harbor_setup::{Deployment, Overruled, Replacement, SignOptions};
use tempfile::TempDir;

const RING: &str = include_str!("../../../../../docs/examples/three-nodes.toml");
const CLINIC: NodeId = NodeId(2);

/// Two folders, of which `backup` is a copy of `newest` after its first plan.
struct Office {
    _both: TempDir,
    newest: PathBuf,
    backup: PathBuf,
    now_s: u64,
    /// What `sign` is given with `--keep`.
    vouched: Vec<String>,
    /// Whether the desks and alerters that a region lacks were revoked, or only left out.
    revokes: bool,
    /// The number that the region file has for each node that it revokes.
    revocation: Option<u32>,
}

impl Office {
    fn new(first: Region) -> Result<Self> {
        let both = tempfile::tempdir()?;
        let (newest, backup) = (both.path().join("newest"), both.path().join("backup"));
        let mut office = Self {
            _both: both,
            newest,
            backup,
            now_s: 100,
            vouched: Vec::new(),
            revokes: true,
            revocation: None,
        };
        office.sign(false, first, &[])?;
        anyhow::ensure!(
            Command::new("cp").arg("-a").args([&office.newest, &office.backup]).status()?.success()
        );
        Ok(office)
    }

    fn options(&mut self) -> SignOptions {
        self.now_s += 100;
        SignOptions { least_serial: self.now_s, ..SignOptions::default() }
    }

    fn sign(&mut self, is_restored: bool, region: Region, renew: &[String]) -> Result<Plan> {
        let (options, folder) = (self.options(), if is_restored { &self.backup } else { &self.newest });
        let mut deployment = Deployment::create(folder)?;
        deployment.make_keys(&region, renew)?;
        deployment.vouch_for(&region, &self.vouched)?;
        let (before, next) = (deployment.latest().cloned(), Plan::unkeyed(region.clone()));
        let gone = before.iter().flat_map(|before| before.trusted_beyond(&next));
        deployment
            .revoke(gone.filter(|it| self.revokes && it.role != Role::Node).map(|it| (it.role, *it.key)));
        deployment.number_revocations(vec![self.revocation; region.nodes.len()]);
        deployment.sign(region, options)?;
        plan_in(folder)
    }

    fn name_spare(&mut self, is_restored: bool, name: &str, old: Option<&Path>) -> Result<PathBuf> {
        let (least_serial, file) = (self.options().least_serial, self.newest.with_file_name(name));
        Deployment::open(if is_restored { &self.backup } else { &self.newest })?.name_spare(
            &file,
            old,
            least_serial,
        )?;
        Ok(file)
    }

    fn overrule(&mut self, spares: &[PathBuf], keep: &[&str]) -> Result<(Plan, Overruled)> {
        let options = SignOptions { overrule: true, ..self.options() };
        let (spares, keep) = (spares.to_vec(), keep.iter().map(|&name| name.into()).collect());
        let replaced = Deployment::replace_key(&self.backup, &Replacement { spares, keep, options })?;
        Ok((plan_in(&self.backup)?, replaced.overruled))
    }

    /// The backup's folder then has nothing but the network's plan.
    fn lose_backup(&self) -> Result<u64> {
        fs::remove_dir_all(&self.backup)?;
        fs::create_dir(&self.backup)?;
        self.catch_up()
    }

    fn catch_up(&self) -> Result<u64> {
        Ok(fs::copy(self.newest.join("region.plan"), self.backup.join("region.plan"))?)
    }
}

fn plan_in(folder: &Path) -> Result<Plan> {
    let signed = fs::read(folder.join("region.plan"))?;
    Ok(Plan::open(&signed, &OperatorId::claimed_by(&signed)?)?)
}

/// With these residents as both desks and alerters.
fn ring(residents: &[u8]) -> Result<Region> {
    let key = |number| SigningKey::from_bytes(&[number; 32]).verifying_key().to_bytes();
    let desks =
        residents.iter().map(|&n| Desk { name: format!("d{n}"), key: key(n), home: NodeId(1) }).collect();
    let alerters = residents.iter().map(|&n| Alerter { name: format!("a{n}"), key: key(n) }).collect();
    Ok(Region { desks, alerters, ..Region::parse(RING)? })
}

/// The ring, and these nodes after it.
fn with(names: &[&str]) -> Result<Region> {
    let mut region = ring(&[])?;
    let like = region.nodes[0].clone();
    region.nodes.extend(names.iter().map(|&name| Node { name: name.into(), ..like.clone() }));
    Ok(region)
}

fn without_clinic() -> Result<Region> {
    let mut region = ring(&[])?;
    region.nodes[CLINIC.index()].revoked = true;
    Ok(region)
}
