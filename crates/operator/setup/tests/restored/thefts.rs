//! A folder that holds a plan which a thief may have signed.

use super::*;

#[test]
fn overruling_leaves_out_whom_the_folder_never_signed_and_they_may_be_listed_again() -> Result<()> {
    let mut office = Office::new(ring(&[1])?)?;
    let thiefs = office.sign(false, ring(&[1, 2, 3])?, &[])?;
    office.catch_up()?;
    let options = SignOptions { overrule: true, ..office.options() };
    let left_out =
        Deployment::replace_key(&office.backup, &Replacement { options, ..Replacement::default() })?
            .overruled
            .left_out;
    let (rescue, own) = (plan_in(&office.backup)?, ring(&[1])?);
    assert_eq!(
        (&rescue.region.desks, &rescue.region.alerters, left_out.len()),
        (&own.desks, &own.alerters, 4)
    );
    let relisted = office.sign(true, ring(&[1, 3])?, &[])?;
    [&rescue, &relisted].iter().try_for_each(|plan| plan.succeeds(&thiefs))?;
    Ok(relisted.succeeds(&rescue)?)
}

#[test]
fn signing_a_copied_plan_again_does_not_keep_it_from_being_overruled() -> Result<()> {
    for (has_backup, renews_spare) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut office = Office::new(ring(&[1])?)?;
        let mut spare = office.name_spare(false, "spare.key", None)?;
        let own = plan_in(&office.newest)?;
        let thiefs = office.sign(false, ring(&[1, 2])?, &[])?;
        _ = if has_backup { office.catch_up()? } else { office.lose_backup()? };
        for _ in 0..2 {
            let (spares, options) = (vec![spare.clone()], office.options());
            let plain = Replacement { spares, options, ..Replacement::default() };
            assert_eq!(Deployment::replace_key(&office.backup, &plain)?.strangers.len(), 2);
        }
        if renews_spare {
            spare = office.name_spare(true, "next.key", Some(&spare))?;
        }
        let signed_again = plan_in(&office.backup)?;
        let (rescue, said) = office.overrule(&[spare], &[])?;
        assert_eq!((&rescue.region, said.left_out.len()), (&own.region, 2));
        [thiefs, signed_again].iter().try_for_each(|held| rescue.succeeds(held))?;
    }
    Ok(())
}

#[test]
fn overruling_a_copied_plan_undoes_what_it_revoked_but_for_those_that_are_named() -> Result<()> {
    let mut office = Office::new(ring(&[1, 2])?)?;
    let own = plan_in(&office.newest)?;
    let mut region = with(&["theirs", "farm"])?;
    region.nodes[CLINIC.index()].revoked = true;
    let thiefs = office.sign(false, region, &[])?;
    office.catch_up()?;
    let (rescue, said) = office.overrule(&[], &[])?;
    assert_eq!((&rescue.region, rescue.key(CLINIC)), (&own.region, own.key(CLINIC)));
    assert_eq!((said.left_out.len(), said.trusted_again.len(), rescue.succeeds(&thiefs)), (2, 5, Ok(())));
    office.sign(true, ring(&[1, 2])?, &[])?.succeeds(&thiefs)?;

    office.catch_up()?;
    let (rescue, _) = office.overrule(&[], &["d2", "farm"])?;
    assert_eq!((&rescue.region.desks, rescue.succeeds(&thiefs)), (&ring(&[1])?.desks, Ok(())));
    assert_eq!([3, 4].map(|id| rescue.key(NodeId(id))), [None, thiefs.key(NodeId(4))]);
    Ok(())
}

/// A thief has added a desk, an alerter and a node, and renewed the clinic's key. There is no backup.
fn theft() -> Result<(Office, PathBuf, Plan)> {
    let mut office = Office::new(ring(&[1])?)?;
    let spare = office.name_spare(false, "spare", None)?;
    let region = Region { nodes: with(&["theirs"])?.nodes, ..ring(&[1, 2])? };
    let thiefs = office.sign(false, region, &["clinic".into()])?;
    office.lose_backup()?;
    Ok((office, spare, thiefs))
}

fn trusted(plan: &Plan) -> Vec<&str> {
    plan.trusted().map(|holder| holder.name).collect()
}

#[test]
fn with_no_backup_only_the_keys_that_the_spare_vouches_for_or_that_are_named_stay() -> Result<()> {
    let (mut office, spare, thiefs) = theft()?;
    let (rescue, said) = office.overrule(std::slice::from_ref(&spare), &[])?;
    let ours = Vec::from_iter(
        trusted(&thiefs).into_iter().filter(|it| !["clinic", "theirs", "d2", "a2"].contains(it)),
    );
    assert_eq!((trusted(&rescue), said.left_out.len(), rescue.succeeds(&thiefs)), (ours, 4, Ok(())));

    office.catch_up()?;
    let (again, said) = office.overrule(&[spare], &["clinic", "a2"])?;
    assert_eq!(said.left_out, ["the node \"theirs\"", "the desk \"d2\""]);
    [thiefs, rescue].iter().try_for_each(|held| Ok(again.succeeds(held)?))
}

/// The same, where an earlier release made the spare key.
fn rescue_with_an_old_spare() -> Result<Plan> {
    let (mut office, spare, _) = theft()?;
    fs::write(&spare, harbor_region::OperatorKey::load(&spare)?.to_toml())?;
    let refusal = office.overrule(std::slice::from_ref(&spare), &[]).err().map(|error| error.to_string());
    anyhow::ensure!(refusal.is_some_and(|it| it.contains("the desk \"d2\"") && it.contains("--keep")));
    let refusal = office.overrule(std::slice::from_ref(&spare), &["d1"]).err().map(|error| error.to_string());
    anyhow::ensure!(refusal.is_some_and(|it| it.contains("own.plan") && it.contains("--keep")));
    let nodes = ring(&[])?.nodes;
    Ok(office.overrule(&[spare], &["d1", &nodes[0].name, &nodes[1].name])?.0)
}

#[test]
fn where_nothing_vouches_for_the_desks_the_operator_must_name_their_own() -> Result<()> {
    let region = rescue_with_an_old_spare()?.region;
    assert_eq!((region.desks, region.alerters), (ring(&[1])?.desks, Vec::new()));
    Ok(())
}

#[test]
fn an_old_spare_key_and_no_backup_leave_out_a_thiefs_node() -> Result<()> {
    let (rescue, nodes) = (rescue_with_an_old_spare()?, ring(&[])?.nodes);
    assert_eq!(trusted(&rescue), [&nodes[0].name, &nodes[1].name, "d1"]);
    Ok(())
}

#[test]
fn the_plan_that_was_installed_on_a_node_stands_in_for_a_backup() -> Result<()> {
    let mut office = Office::new(ring(&[1])?)?;
    let (installed, own) =
        (fs::read(office.newest.join("nodes/clinic/region.plan"))?, plan_in(&office.newest)?);
    let spare = office.name_spare(false, "spare", None)?;
    fs::write(&spare, harbor_region::OperatorKey::load(&spare)?.to_toml())?;
    let thiefs = office.sign(false, with(&["theirs"])?, &["clinic".into()])?;
    office.lose_backup()?;
    fs::write(office.backup.join("own.plan"), installed)?;
    office.overrule(&[spare], &[])?;
    let rescue = office.sign(true, ring(&[1])?, &[])?;
    assert_eq!((trusted(&rescue), rescue.key(CLINIC)), (trusted(&own), own.key(CLINIC)));
    Ok(rescue.succeeds(&thiefs)?)
}

#[test]
fn a_changed_key_that_only_a_key_file_or_the_spare_shows_is_not_signed_unasked() -> Result<()> {
    for is_lost in [false, true] {
        let mut office = Office::new(ring(&[])?)?;
        let (spares, options) = (vec![office.name_spare(false, "spare", None)?], office.options());
        office.sign(false, ring(&[])?, &["clinic".into()])?;
        if is_lost {
            office.lose_backup()?;
            Deployment::replace_key(&office.backup, &Replacement { spares, keep: Vec::new(), options })?;
        } else {
            let delete =
                Command::new("find").arg(&office.backup).args(["-name", "*.plan", "-delete"]).status()?;
            assert!(delete.success());
            office.catch_up()?;
        }
        let refusal = office.sign(true, ring(&[])?, &[]).err().map(|error| error.to_string());
        assert!(refusal.is_some_and(|it| it.contains("a key for \"clinic\" that")));
        office.vouched.push("clinic".into());
        office.sign(true, ring(&[])?, &[])?;
    }
    Ok(())
}

#[test]
fn a_folder_with_only_the_operators_key_signs_no_copied_key_unasked() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let installed = fs::read(office.backup.join("region.plan"))?;
    office.sign(false, ring(&[])?, &["clinic".into()])?;
    fs::remove_dir_all(office.backup.join("nodes"))?;
    fs::remove_file(office.backup.join("signed-here.plan"))?;
    office.catch_up()?;
    let refusal = office.sign(true, ring(&[])?, &[]).err().map(|error| error.to_string());
    assert!(refusal.is_some_and(|it| it.contains("\"clinic\"") && it.contains("own.plan")));
    fs::write(office.backup.join("own.plan"), installed)?;
    let refusal = office.sign(true, ring(&[])?, &[]).err().map(|error| error.to_string());
    assert!(refusal.is_some_and(|it| it.contains("a key for \"clinic\" that")));
    office.vouched.push("clinic".into());
    office.sign(true, ring(&[])?, &[])?;
    Ok(())
}

#[test]
fn a_key_that_a_copied_plan_has_changed_is_not_signed_unasked() -> Result<()> {
    for (has_key_file, is_replaced) in [(true, false), (false, false), (true, true)] {
        let mut office = Office::new(ring(&[])?)?;
        let (own, spares) = (plan_in(&office.backup)?, vec![office.name_spare(false, "spare", None)?]);
        office.sign(false, ring(&[])?, &["clinic".into()])?;
        office.catch_up()?;
        if !has_key_file {
            fs::remove_file(office.backup.join("nodes/clinic/node.key"))?;
        }
        if is_replaced {
            let (spares, options) = (spares.clone(), office.options());
            Deployment::replace_key(&office.backup, &Replacement { spares, keep: Vec::new(), options })?;
        }
        let refusal = office.sign(true, ring(&[])?, &[]).err().map(|error| error.to_string());
        assert!(refusal.is_some_and(|it| it.contains("\"clinic\"") && it.contains("--keep")));
        assert_eq!(office.overrule(&spares, &[])?.0.key(CLINIC), own.key(CLINIC));
    }
    Ok(())
}

#[test]
fn a_spare_that_is_made_beside_only_a_copied_plan_vouches_for_nobody_in_it() -> Result<()> {
    let mut office = Office::new(ring(&[1])?)?;
    let (installed, own) = (fs::read(office.backup.join("region.plan"))?, plan_in(&office.backup)?);
    office.sign(false, Region { nodes: with(&["theirs"])?.nodes, ..ring(&[1, 2])? }, &[])?;
    office.lose_backup()?;
    fs::copy(office.newest.join("operator.key"), office.backup.join("operator.key"))?;
    let refusal = office.name_spare(true, "spare", None).err().map(|error| error.to_string());
    assert!(refusal.is_some_and(|it| it.contains("sign your region file")), "the thief's keys were listed");
    fs::write(office.backup.join("own.plan"), installed)?;
    let spares = [office.name_spare(true, "spare", None)?];
    fs::remove_file(office.backup.join("own.plan"))?;
    fs::write(office.backup.join("own.plan"), [])?;
    assert_eq!(trusted(&office.overrule(&spares, &[])?.0), trusted(&own));
    Ok(())
}
