//! Folders and plans that an earlier release wrote.

use super::*;

#[test]
fn a_folder_of_the_last_format_is_followed_unless_it_is_behind() -> Result<()> {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../common/region/tests");
    let open = |name| {
        let signed = fs::read(samples.join(name))?;
        anyhow::Ok(Plan::open(&signed, &OperatorId::claimed_by(&signed)?)?)
    };
    let (older, newer) = (open("version-2.plan")?, open("version-3.plan")?);
    for (latest, expected) in [(&newer, Ok(())), (&older, Err(PlanError::Behind))] {
        let mut next = newer.clone();
        next.serial += 1;
        next.follow([latest]);
        assert_eq!((next.succeeds(&older), next.succeeds(&newer)), (Ok(()), expected));
    }
    Ok(())
}

#[test]
fn a_backup_that_missed_a_plan_of_the_last_format_is_refused_after_the_upgrade() -> Result<()> {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../common/region/tests");
    let signed = fs::read(samples.join("version-3.plan"))?;
    let backed_up = Plan::open(&signed, &OperatorId::claimed_by(&signed)?)?;
    let after = |earlier: &Plan, later_s| {
        let mut next = earlier.clone();
        next.serial += later_s;
        next.follow([earlier]);
        next
    };
    let mut missed = backed_up.clone();
    missed.serial += 1;
    let running = after(&missed, 1);
    assert_eq!(after(&backed_up, 9).succeeds(&running), Err(PlanError::Behind));
    Ok(after(&missed, 9).succeeds(&running)?)
}

/// Writes a folder's plans as release 0.3 did, with no list of retired keys and no `signed-here.plan`.
fn sign_as_of_old(folder: &Path, region: Region, serial: u64) -> Result<()> {
    let latest = plan_in(folder)?;
    let mut plan = Plan::new(region, latest.region.node_ids().map(|id| latest.key(id).copied()).collect());
    plan.serial = serial;
    let signed = harbor_region::OperatorKey::load(&folder.join("operator.key"))?.sign(&plan);
    for node in fs::read_dir(folder.join("nodes"))? {
        fs::write(node?.path().join("region.plan"), &signed)?;
    }
    fs::write(folder.join("region.plan"), &signed)?;
    Ok(fs::remove_file(folder.join("signed-here.plan"))?)
}

/// The second desk was dropped after the backup, and before the upgrade.
fn office_of_old() -> Result<Office> {
    let office = Office::new(ring(&[1, 2])?)?;
    sign_as_of_old(&office.backup, ring(&[1, 2])?, 210)?;
    sign_as_of_old(&office.newest, ring(&[1])?, 220)?;
    Ok(office)
}

#[test]
fn a_backup_lists_no_desk_again_that_an_earlier_release_dropped() -> Result<()> {
    for has_signed_first in [false, true] {
        let mut office = office_of_old()?;
        if has_signed_first {
            office.sign(true, ring(&[1, 2])?, &[])?;
        }
        office.catch_up()?;
        assert!(office.sign(true, ring(&[1, 2])?, &[]).unwrap_err().to_string().contains("the desk \"d2\""));
        office.sign(true, ring(&[1, 3])?, &[])?.succeeds(&plan_in(&office.newest)?)?;
    }
    Ok(())
}

#[test]
fn a_desk_that_an_earlier_release_dropped_is_named_as_new_unless_the_region_file_revokes_it() -> Result<()> {
    let mut office = office_of_old()?;
    let (before, mut deployment) = (plan_in(&office.newest)?, Deployment::open(&office.newest)?);
    deployment.revoke([(Role::Desk, ring(&[2])?.desks[0].key)]);
    assert!(
        deployment
            .sign(ring(&[1, 2])?, office.options())
            .unwrap_err()
            .to_string()
            .contains("the desk \"d2\"")
    );
    let signed = office.sign(false, ring(&[1, 2])?, &[])?;
    assert!(signed.trusted_beyond(&before).any(|holder| holder.name == "d2"));
    Ok(())
}
