//! Replacing the operator's key, and the spare key that can do so once that is lost or stolen.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use harbor_region::{OperatorKey, Plan, PlanError, Role, Roll, SpareFile, Succession};

use super::overruling::{Overruled, overrule, strangers};
use super::{
    Deployment, NewKeys, OPERATOR_FILE, OWN_FILE, ROLL_FILE, SignOptions, branch, fresh_secret, latest_plan,
    own_plan, signed_file, signed_here, write_private,
};

/// The new key waits here until the plan that names it is on disk.
const NEXT_OPERATOR_FILE: &str = "operator.key.next";
/// The public key of a spare that is being named, by which a second run knows the file that the first has left.
const NEXT_SPARE_FILE: &str = "spare.next";

/// The spare's public key, and then those of the desks and alerters that its file lists.
const SPARE_ROLL_FILE: &str = "spare.roll";

#[derive(Clone, Debug, Default)]
pub struct Replacement {
    /// The region's spare key, and any other that a [branch](Deployment::stranded_plan) of its handovers awaits.
    pub spares: Vec<PathBuf>,
    /// The nodes, desks and alerters about which a plan that is overruled is right.
    pub keep: Vec<String>,
    pub options: SignOptions,
}

#[derive(Debug)]
pub struct Replaced {
    pub serial: u64,
    pub overruled: Overruled,
    /// Unless it overrules, the holders of keys that it keeps although they were never signed here.
    pub strangers: Vec<String>,
    /// See [`Deployment::stranded_plan`].
    pub stranded_plan: Option<u64>,
}

impl Deployment {
    /// Writes a spare key to `file`, and signs the latest plan again to name it. Returns the plan's serial.
    pub fn name_spare(
        &mut self,
        file: &Path,
        old_spare: Option<&Path>,
        least_serial: u64,
    ) -> anyhow::Result<u64> {
        let note = self.folder.join(NEXT_SPARE_FILE);
        let left =
            OperatorKey::load(file).ok().filter(|key| std::fs::read(&note).is_ok_and(|id| id == key.id().0));
        ensure!(left.is_some() || !file.exists(), "{} exists already", file.display());
        let mut plan = latest_plan(&self.folder)?.context(UNSIGNED)?;
        let spare = match left {
            Some(left) => left,
            None => self.operator.successor(fresh_secret()?),
        };
        if plan.succession.spare() != Some(spare.id()) {
            let spares = Vec::from_iter(old_spare.map(SpareFile::load).transpose()?);
            let signer = signer(&plan.succession, &spares, Some(&self.operator))?;
            plan.succession.hand_over(signer, self.operator.id(), Some(spare.id()))?;
            let roll = self.roll_to_vouch_for(&plan, spares.first()).context(
                "the folder's only plan was copied in, and a spare key would vouch for any key that a thief has put there; \
                 sign your region file first",
            )?;
            write_private(&note, spare.id().0)?;
            write_private(&std::path::absolute(file)?, SpareFile::to_toml(&spare, &roll))?;
            let listed = [spare.id().0].into_iter().chain(roll.desks).chain(roll.alerters);
            write_private(&self.folder.join(SPARE_ROLL_FILE), Vec::from_iter(listed.flatten()))?;
        }
        let serial = self.sign_again(plan, SignOptions { least_serial, ..SignOptions::default() })?;
        harbor_lasting::remove(&note)?;
        Ok(serial)
    }

    /// The desks and alerters that the spare key can't vouch for, if it was made in this folder.
    pub fn unknown_to_spare(&self) -> Vec<String> {
        let file = std::fs::read(self.folder.join(SPARE_ROLL_FILE)).unwrap_or_default();
        let (Some(plan), ([spare, listed @ ..], _)) = (&self.latest, file.as_chunks::<32>()) else {
            return Vec::new();
        };
        let is_current = plan.succession.spare().is_some_and(|it| it.0 == *spare);
        let holders =
            plan.trusted().filter(|it| is_current && [Role::Desk, Role::Alerter].contains(&it.role));
        holders.filter(|it| !listed.contains(it.key)).map(|it| it.to_string()).collect()
    }

    /// Signs the latest plan again, with the word for a switch. Returns its file.
    pub fn sign_switch(&mut self, word: &[u8], least_serial: u64) -> anyhow::Result<Vec<u8>> {
        let mut plan = latest_plan(&self.folder)?.context(UNSIGNED)?;
        plan.region.releases.switch = word.into();
        self.sign_again(plan, SignOptions { least_serial, ..SignOptions::default() })?;
        Ok(std::fs::read(self.folder.join(crate::configure::PLAN_FILE))?)
    }

    /// `None` if nothing here tells the operator's keys from those that a thief may have put into a copied plan.
    fn roll_to_vouch_for(&self, plan: &Plan, old_spare: Option<&SpareFile>) -> Option<Roll> {
        let (roll, own) = (Roll::of(plan), own_plan(&self.folder, plan).map(|own| Roll::of(&own)));
        let known = own.as_ref().or(old_spare.and_then(|old| old.roll.as_ref()))?;
        Some(Roll {
            nodes: &roll.nodes & &known.nodes,
            desks: &roll.desks & &known.desks,
            alerters: &roll.alerters & &known.alerters,
        })
    }

    /// Whether the folder has no plan of its own, and its copied one trusts keys that no spare lists. A thief may have
    /// signed that one, so it must be overruled.
    pub fn has_only_doubtful_plan(folder: &Path, spares: &[PathBuf]) -> anyhow::Result<bool> {
        let Some(plan) = latest_plan(folder)?.filter(|plan| own_plan(folder, plan).is_none()) else {
            return Ok(false);
        };
        let spares = spares.iter().map(|file| SpareFile::load(file)).collect::<Result<Vec<_>, _>>()?;
        let spare = spares.into_iter().find(|it| Some(it.key.id()) == plan.succession.next_signer());
        Ok(spare.and_then(|it| it.roll).is_some_and(|roll| !strangers(&plan, None, Some(&roll)).is_empty()))
    }

    /// Signs the latest plan again with a new key. With a spare, the old key is not needed.
    pub fn replace_key(
        folder: &Path,
        Replacement { spares, keep, options }: &Replacement,
    ) -> anyhow::Result<Replaced> {
        let mut plan = latest_plan(folder)?.context(UNSIGNED)?;
        finish(folder, &plan)?;
        let spares = spares.iter().map(|file| SpareFile::load(file)).collect::<Result<Vec<_>, _>>()?;
        let own_key = OperatorKey::load(&folder.join(OPERATOR_FILE));
        let own_key = if spares.is_empty() && plan.succession.spare().is_none() {
            Some(own_key?)
        } else {
            own_key.ok()
        };
        let first = signer(&plan.succession, &spares, own_key.as_ref())?;
        let (operator, own) = (first.successor(fresh_secret()?), own_plan(folder, &plan));
        // Joining lets the branch's key sign one handover, and a thief may have the folder's.
        let safe_key = own_key.as_ref().filter(|_| !options.overrule);
        let branch = branch(folder, &plan).map(|branch| branch.succession);
        match branch.as_ref().and_then(|branch| Some((branch, signer(branch, &spares, safe_key).ok()?))) {
            Some((branch, second)) => plan.succession.join(branch, [first, second], operator.id())?,
            None => plan.succession.hand_over(first, operator.id(), plan.succession.spare())?,
        }
        let roll =
            spares.iter().find(|spare| spare.key.id() == first.id()).and_then(|spare| spare.roll.as_ref());
        if let Some(roll) = roll.filter(|_| own.is_none()) {
            write_private(&folder.join(ROLL_FILE), Vec::from_iter(roll.nodes.iter().flatten().copied()))?;
        }
        let strangers = if options.overrule { Vec::new() } else { strangers(&plan, own.as_ref(), roll) };
        let (mut plan, overruled) = match options.overrule {
            true => overrule(&plan, own.as_ref(), roll, keep)?,
            false => (plan, Overruled::default()),
        };
        own_key.iter().for_each(|old| operator.inherit_calls(old, &mut plan));
        let signed_here = if options.overrule { own } else { signed_here(folder, &plan) };
        write_private(&folder.join(NEXT_OPERATOR_FILE), operator.to_toml())?;
        let serial = Self {
            folder: folder.to_owned(),
            operator,
            latest: None,
            signed_here,
            vouched: Vec::new(),
            revoked: Vec::new(),
            revocations: Vec::new(),
            treating: Vec::new(),
        }
        .sign_again(plan, *options)?;
        Ok(Replaced { serial, overruled, strangers, stranded_plan: Self::open(folder)?.stranded_plan() })
    }

    /// That makes a copied plan the folder's own only if it overrules, as a thief may have signed it.
    fn sign_again(&mut self, plan: Plan, options: SignOptions) -> anyhow::Result<u64> {
        let region = plan.region.clone();
        let (own_file, last) = (self.folder.join(OWN_FILE), signed_file(&self.folder, &plan));
        let is_copied = last.as_ref().is_none_or(|(_, last)| {
            // The word for a switch proves itself.
            let mut own = last.region.clone();
            own.releases.switch.clone_from(&region.releases.switch);
            Roll::of(last) != Roll::of(&plan) || own != region
        });
        if is_copied && !options.overrule && !own_file.exists() {
            write_private(&own_file, last.map(|(signed, _)| signed).unwrap_or_default())?;
        }
        self.latest = Some(plan);
        let serial = self.sign_region(region, options, NewKeys::LeaveWaiting)?;
        if options.overrule {
            self.adopt_latest()?;
        }
        Ok(serial)
    }
}

const UNSIGNED: &str = "the folder has no region.plan; sign first, or copy the newest plan from a node";

/// The key that can sign a line's next handover.
fn signer<'a>(
    line: &Succession,
    spares: &'a [SpareFile],
    own: Option<&'a OperatorKey>,
) -> anyhow::Result<&'a OperatorKey> {
    ensure!(
        !spares.is_empty() || line.spare().is_none(),
        "only the region's spare key can do this; give its file with --spare"
    );
    let mut keys = spares.iter().map(|spare| &spare.key).chain(own);
    Ok(keys.find(|key| Some(key.id()) == line.next_signer()).ok_or(PlanError::Handover)?)
}

/// Puts a new key in its place, if the plan names it.
pub(super) fn finish(folder: &Path, plan: &Plan) -> anyhow::Result<()> {
    let next = folder.join(NEXT_OPERATOR_FILE);
    if OperatorKey::load(&next).is_ok_and(|key| Some(key.id()) == plan.succession.operator()) {
        harbor_lasting::rename(&next, &folder.join(OPERATOR_FILE))?;
    }
    Ok(())
}
