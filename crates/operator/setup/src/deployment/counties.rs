//! The other counties' signed plans. The folder keeps the latest of each, so that an older one can't bring back a stolen key.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use harbor_region::input::quoted;
use harbor_region::{OperatorId, Plan, PlanError, Region};

use super::{Deployment, write_private};
use crate::configure::PLAN_FILE;
use crate::treaty::Theirs;

const FOLDER: &str = "counties";
/// Enough of a plan to hold its founding key.
const HEADER_BYTES: u64 = 64;

impl Deployment {
    /// Reads and checks the plans that other operators have sent.
    pub fn read_their_plans(&self, paths: &[PathBuf]) -> anyhow::Result<Vec<Theirs>> {
        let mut all: Vec<Theirs> = Vec::new();
        for path in paths {
            let theirs = self.read_theirs(path).with_context(|| format!("cannot use {}", path.display()))?;
            let name = quoted(&theirs.plan.region.name);
            ensure!(
                all.iter().all(|it| it.founder != theirs.founder),
                "two of these plans are of {name}; give only the latest"
            );
            all.push(theirs);
        }
        // A folder of every county's plan has this one's too.
        all.retain(|theirs| theirs.founder != self.founder());
        ensure!(
            !all.is_empty(),
            "that is your own plan; give the {PLAN_FILE} that the other county's operator has signed"
        );
        Ok(all)
    }

    fn read_theirs(&self, path: &Path) -> anyhow::Result<Theirs> {
        let mut header = Vec::new();
        std::fs::File::open(path)?.take(HEADER_BYTES).read_to_end(&mut header)?;
        let founder = OperatorId::claimed_by(&header)?;
        let (signed, plan) =
            Plan::load_signed(path, &founder).map_err(|error| anyhow::anyhow!(error.cause))?;
        let earlier = self.kept_plan(founder);
        match earlier
            .as_ref()
            .filter(|earlier| earlier.signed != signed)
            .map(|earlier| plan.succeeds(&earlier.plan))
        {
            Some(Err(PlanError::Stale { offered, current })) => {
                bail!(
                    "it is plan {offered} of {}, and you have already taken their plan {current}",
                    quoted(&plan.region.name)
                )
            }
            Some(Err(error)) => bail!("the nodes of {} would refuse it: {error}", quoted(&plan.region.name)),
            _ => Ok(Theirs { signed, plan, founder, earlier: earlier.map(|earlier| earlier.plan) }),
        }
    }

    /// Those of the region's other counties, as far as the folder has them.
    pub fn kept_plans(&self, region: &Region, but: &[Theirs]) -> Vec<Theirs> {
        let others =
            region.counties().iter().filter(|county| but.iter().all(|it| it.founder.0 != county.founder));
        others.filter_map(|county| self.kept_plan(OperatorId(county.founder))).collect()
    }

    fn kept_plan(&self, founder: OperatorId) -> Option<Theirs> {
        let (signed, plan) = Plan::load_signed(&self.path_of(&founder), &founder).ok()?;
        Some(Theirs { signed, earlier: Some(plan.clone()), plan, founder })
    }

    /// Lets the next plan trust these counties, and new guests of those that it trusts already.
    pub fn treat_with(&mut self, given: &[Theirs]) {
        self.treating = given.iter().map(|theirs| (theirs.founder, theirs.signed.clone())).collect();
    }

    pub fn vouch_for_hosts(&self, region: &mut Region) {
        if let Some((treaties, latest)) = region.treaties.as_mut().zip(self.latest.as_ref()) {
            self.operator.vouch(treaties, latest.serial);
        }
    }

    pub fn is_treating_with(&self, founder: [u8; 32]) -> bool {
        self.treating.iter().any(|(given, _)| given.0 == founder)
    }

    /// The plans that are being taken.
    pub(super) fn given_plans(&self) -> impl Iterator<Item = Plan> {
        self.treating.iter().filter_map(|(founder, signed)| Plan::open(signed, founder).ok())
    }

    pub(super) fn keep_their_plans(&self) -> anyhow::Result<()> {
        self.treating.iter().try_for_each(|(founder, signed)| write_private(&self.path_of(founder), signed))
    }

    /// Release 0.5 kept no count of endings in the plan, but the folder has a plan of each county that had a treaty.
    pub(super) fn note_past_treaties(&self, next: &mut Plan) {
        for file in std::fs::read_dir(self.folder.join(FOLDER)).into_iter().flatten().flatten() {
            let founder =
                file.path().file_stem().and_then(|it| hex::FromHex::from_hex(it.as_encoded_bytes()).ok());
            founder.iter().for_each(|founder| next.note_past_treaty(founder));
        }
    }

    fn path_of(&self, founder: &OperatorId) -> PathBuf {
        self.folder.join(FOLDER).join(hex::encode(founder.0)).with_extension("plan")
    }

    /// Only a treaty adds trust, so that an old copy of the region file brings back no county and no stolen key.
    pub(super) fn check_treaties(&self, region: &Region) -> anyhow::Result<()> {
        let Some(latest) = &self.latest else { return Ok(()) };
        if let Some(county) = latest.region.counties().first().filter(|_| region.treaties.is_none()) {
            bail!(
                "the region file lacks the treaty with {}, so it may be an old copy. Sign the file that `harbor region treaty` changed",
                quoted(&county.name)
            );
        }
        ensure!(
            latest.region.code().is_none_or(|code| region.code() == Some(code)),
            "other counties know this one by its `code`, which can't change; the top of the region file needs code = \"{}\"",
            String::from_iter(latest.region.code().map(|code| code.to_string()))
        );
        let is_given = |founder| self.is_treating_with(founder);
        for county in region.counties().iter().filter(|county| !is_given(county.founder)) {
            ensure!(
                latest.region.county(county.code).is_some_and(|it| it.founder == county.founder),
                "the latest plan has no treaty with {}, so the region file may be an old copy. Run `harbor region end-treaty`, or \
                 `harbor region treaty` with their latest plan",
                quoted(&county.name)
            );
        }
        let kept = if self.treating.is_empty() { Vec::new() } else { self.kept_plans(region, &[]) };
        for guest in region.guests().iter().filter(|guest| !region.node(guest.node).revoked) {
            let founder =
                guest.name.county().and_then(|code| region.county(code)).map(|county| county.founder);
            let is_vouched = |theirs: &Theirs| {
                Some(theirs.founder.0) == founder
                    && !latest.region.is_guest(guest.node)
                    && theirs.plan.key(harbor_region::NodeId::numbered(guest.name.number()))
                        == Some(&guest.key)
            };
            let is_trusted = latest.peer_key(guest.node) == Some(&guest.key) || kept.iter().any(is_vouched);
            ensure!(
                founder.is_some_and(|founder| is_trusted || is_given(founder)),
                "no treaty vouches for the key of the guest {}, so the region file may be an old copy. Revoke the guest, or run \
                 `harbor region treaty` with its county's latest plan",
                quoted(&region.node(guest.node).name)
            );
        }
        Ok(())
    }
}
