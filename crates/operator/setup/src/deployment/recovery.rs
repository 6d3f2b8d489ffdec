//! Brings an operator's folder back, or up to date, from the plan that a node has.

use std::path::Path;

use anyhow::{Context, ensure};
use harbor_region::{OperatorId, OperatorKey, Plan, SpareFile};

use super::overruling::strangers;
use super::{
    Deployment, OPERATOR_FILE, Replaced, Replacement, fresh_secret, latest_plan, own_plan, write_private,
};
use crate::configure::PLAN_FILE;

/// A signed plan from anywhere, checked against the key that it names itself.
pub fn read_plan(path: &Path) -> anyhow::Result<(Vec<u8>, Plan)> {
    let claimed =
        std::fs::read(path).map_err(anyhow::Error::from).and_then(|it| Ok(OperatorId::claimed_by(&it)?));
    Ok(Plan::load_signed(path, &claimed.with_context(|| format!("cannot use {}", path.display()))?)?)
}

impl Deployment {
    pub fn has_key(folder: &Path) -> bool {
        folder.join(OPERATOR_FILE).exists()
    }

    /// Makes a node's plan the folder's latest, unless the folder has a later one by the operator, or this one.
    pub fn copy_in(folder: &Path, signed: &[u8], plan: &Plan) -> anyhow::Result<()> {
        let latest = latest_plan(folder)?;
        let is_ours = latest.as_ref().is_none_or(|it| it.succession.founder() == plan.succession.founder());
        ensure!(is_ours, "that plan is of another region than {}", folder.display());
        // The folder's own later plan may be one that the network refuses, for lack of what a deputy has added.
        if latest
            .is_none_or(|it| it.serial < plan.serial || it.serial > plan.serial && it.succeeds(plan).is_err())
        {
            write_private(&folder.join(PLAN_FILE), signed)?;
        }
        Ok(())
    }

    /// Those whom the plan trusts, and who were not yet listed when the spare key was made.
    pub fn listed_since(spare: &Path, plan: &Plan) -> anyhow::Result<Vec<String>> {
        let spare = SpareFile::load(spare)?;
        ensure!(
            plan.succession.next_signer() == Some(spare.key.id()),
            "that is not the spare key of this plan's region"
        );
        Ok(strangers(plan, None, spare.roll.as_ref()))
    }

    /// Those whom the latest plan trusts, and this folder has never signed for. It has signed for its deputies.
    pub fn unvouched(&self) -> Vec<String> {
        let of = |plan: &Plan| {
            let operators = plan.without_additions();
            strangers(operators.as_ref().unwrap_or(plan), own_plan(&self.folder, plan).as_ref(), None)
        };
        self.latest.as_ref().map(of).unwrap_or_default()
    }

    /// Gives a folder that has only a node's plan a new key. Unless that overrules, the operator vouches that nobody else has
    /// had the old one, so the plan is their own.
    pub fn recover(folder: &Path, replacement: &Replacement) -> anyhow::Result<Replaced> {
        let replaced = Self::replace_key(folder, replacement)?;
        Self::open(folder)?.adopt_latest()?;
        Ok(replaced)
    }

    /// Writes a new key for a deputy, and returns its public half.
    pub fn make_deputy_key(&self, file: &Path) -> anyhow::Result<OperatorId> {
        ensure!(!file.exists(), "{} exists already", file.display());
        let key: OperatorKey = self.operator.successor(fresh_secret()?);
        write_private(&std::path::absolute(file)?, key.to_deputys_toml())?;
        Ok(key.id())
    }
}
