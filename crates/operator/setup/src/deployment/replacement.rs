//! Replacing the operator's key, and the spare key that can do so once that is lost or stolen.

use std::path::Path;

use anyhow::{Context, ensure};
use harbor_region::input::quoted;
use harbor_region::{OperatorKey, Plan, Region};

use super::{Deployment, OPERATOR_FILE, SignOptions, fresh_secret, latest_plan, signed_here, write_private};

/// The new key waits here until the plan that names it is on disk.
const NEXT_OPERATOR_FILE: &str = "operator.key.next";

#[derive(Debug)]
pub struct Replaced {
    pub serial: u64,
    /// The desks and alerters of the folder's plan that were never signed here. A copied plan may be a thief's.
    pub strangers: Vec<String>,
    pub are_left_out: bool,
}

impl Deployment {
    /// Writes a spare key to `file`, and signs the latest plan again to name it. Returns the plan's serial.
    pub fn name_spare(
        &mut self,
        file: &Path,
        old_spare: Option<&Path>,
        least_serial: u64,
    ) -> anyhow::Result<u64> {
        ensure!(!file.exists(), "{} exists already", file.display());
        let mut plan = latest_plan(&self.folder)?.context(UNSIGNED)?;
        let (signer, spare) =
            (signer(&self.folder, &plan, old_spare)?, self.operator.successor(fresh_secret()?));
        plan.succession.hand_over(&signer, self.operator.id(), Some(spare.id()))?;
        write_private(&std::path::absolute(file)?, spare.to_toml())?;
        self.sign_again(plan, SignOptions { least_serial, ..SignOptions::default() })
    }

    /// Signs the latest plan again with a new key. With `spare`, the old key is not needed.
    pub fn replace_key(
        folder: &Path,
        spare: Option<&Path>,
        options: SignOptions,
    ) -> anyhow::Result<Replaced> {
        let mut plan = latest_plan(folder)?.context(UNSIGNED)?;
        finish(folder, &plan)?;
        let signer = signer(folder, &plan, spare)?;
        let (operator, kept_spare) = (signer.successor(fresh_secret()?), plan.succession.spare());
        plan.succession.hand_over(&signer, operator.id(), kept_spare)?;
        write_private(&folder.join(NEXT_OPERATOR_FILE), operator.to_toml())?;
        let (signed_here, mut vouched) = (signed_here(folder, &plan), plan.region.clone());
        let strangers = take_strangers(&mut vouched, signed_here.as_ref().map(|own| &own.region));
        // With nothing to go by, it would leave the region without a desk.
        let are_left_out = options.overrule && signed_here.is_some();
        if are_left_out {
            // Their keys are not retired, so the operator may list them again.
            plan.region = vouched;
        }
        let serial = Self { folder: folder.to_owned(), operator, latest: None, signed_here }
            .sign_again(plan, options)?;
        Self::open(folder).map(|_| Replaced { serial, strangers, are_left_out })
    }

    fn sign_again(&mut self, plan: Plan, options: SignOptions) -> anyhow::Result<u64> {
        let region = plan.region.clone();
        self.latest = Some(plan);
        self.sign(region, options)
    }
}

/// Removes and names the desks and alerters that `own` lacks.
fn take_strangers(region: &mut Region, own: Option<&Region>) -> Vec<String> {
    let desks = region
        .desks
        .extract_if(.., |desk| own.is_none_or(|own| own.desks.iter().all(|it| it.key != desk.key)));
    let alerters = region
        .alerters
        .extract_if(.., |alerter| own.is_none_or(|own| own.alerters.iter().all(|it| it.key != alerter.key)));
    let desks = desks.map(|desk| format!("the desk {}", quoted(&desk.name)));
    desks.chain(alerters.map(|alerter| format!("the alerter {}", quoted(&alerter.name)))).collect()
}

const UNSIGNED: &str = "the folder has no region.plan; sign first, or copy the newest plan from a node";

fn signer(folder: &Path, plan: &Plan, spare: Option<&Path>) -> anyhow::Result<OperatorKey> {
    let is_guarded = plan.succession.spare().is_some();
    ensure!(
        spare.is_some() || !is_guarded,
        "only the region's spare key can do this; give its file with --spare"
    );
    Ok(OperatorKey::load(spare.unwrap_or(&folder.join(OPERATOR_FILE)))?)
}

/// Puts a new key in its place, if the plan names it.
pub(super) fn finish(folder: &Path, plan: &Plan) -> anyhow::Result<()> {
    let next = folder.join(NEXT_OPERATOR_FILE);
    if OperatorKey::load(&next).is_ok_and(|key| Some(key.id()) == plan.succession.operator()) {
        harbor_lasting::rename(&next, &folder.join(OPERATOR_FILE))?;
    }
    Ok(())
}
