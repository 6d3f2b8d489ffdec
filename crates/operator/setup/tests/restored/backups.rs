//! A backup that has missed some plans.

use super::*;

#[test]
fn a_replaced_key_is_refused_by_nodes_and_stays_out_once_the_folder_has_caught_up() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let running = office.sign(false, ring(&[])?, &["clinic".into()])?;
    let stale = office.sign(true, ring(&[])?, &[])?;
    assert!(matches!(stale.succeeds(&running), Err(PlanError::Retired(_))));

    office.catch_up()?;
    office.vouched.push("clinic".into());
    let mending = office.sign(true, ring(&[])?, &[])?;
    assert_eq!((mending.succeeds(&running), mending.succeeds(&stale)), (Ok(()), Ok(())));
    assert_eq!(mending.key(CLINIC), running.key(CLINIC));
    assert!(!office.backup.join("nodes/clinic/node.key").exists());
    Ok(())
}

#[test]
fn a_node_that_is_reinstated_from_a_backup_gets_a_new_key() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let (stolen, running) = (plan_in(&office.newest)?, office.sign(false, without_clinic()?, &[])?);
    office.catch_up()?;
    let reinstated = office.sign(true, ring(&[])?, &[])?;
    assert!(reinstated.key(CLINIC).is_some() && reinstated.key(CLINIC) != stolen.key(CLINIC));
    Ok(reinstated.succeeds(&running)?)
}

#[test]
fn an_old_file_voids_no_new_key_from_a_folder_that_is_older_still() -> Result<()> {
    for (number, signs_blindly) in [(None, false), (None, true), (Some(7), false), (Some(7), true)] {
        let mut office = Office::new(ring(&[])?)?;
        office.revocation = number;
        office.sign(false, without_clinic()?, &[])?;
        let running = office.sign(false, ring(&[])?, &[])?;
        if signs_blindly {
            assert_eq!(office.sign(true, without_clinic()?, &[])?.succeeds(&running), Err(PlanError::Behind));
        }
        office.catch_up()?;
        assert!(
            office.sign(true, without_clinic()?, &[]).unwrap_err().to_string().contains("reinstated since")
        );

        office.revocation = Some(8);
        let anew = office.sign(true, without_clinic()?, &[])?;
        assert_eq!((anew.key(CLINIC), anew.succeeds(&running)), (None, Ok(())));
    }
    Ok(())
}

#[test]
fn an_old_file_voids_no_key_that_a_folder_which_never_saw_it_has_made() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    office.revocation = Some(7);
    office.sign(false, without_clinic()?, &[])?;
    office.catch_up()?;
    office.revocation = None;
    office.sign(true, ring(&[])?, &[])?;
    office.revocation = Some(7);
    assert!(office.sign(true, without_clinic()?, &[]).unwrap_err().to_string().contains("reinstated since"));
    Ok(())
}

#[test]
fn nodes_follow_a_restored_folder_that_revokes_the_same_key_again() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    office.revocation = Some(7);
    let running = office.sign(false, without_clinic()?, &[])?;
    office.revocation = Some(8);
    Ok(office.sign(true, without_clinic()?, &[])?.succeeds(&running)?)
}

#[test]
fn a_key_that_the_network_never_had_replaces_none() -> Result<()> {
    let mut office = Office::new(without_clinic()?)?;
    let running = office.sign(false, ring(&[])?, &[])?;
    let stale = office.sign(true, ring(&[])?, &[])?;
    assert_eq!(stale.succeeds(&running), Err(PlanError::Behind));

    office.catch_up()?;
    let refusal = office.sign(true, ring(&[])?, &[]).unwrap_err().to_string();
    assert!(refusal.contains("\"clinic\"") && refusal.contains("Delete it"), "{refusal}");
    fs::remove_file(office.backup.join("nodes/clinic/node.key"))?;
    office.vouched.push("clinic".into());
    let mending = office.sign(true, ring(&[])?, &[])?;
    assert_eq!((mending.succeeds(&running), mending.succeeds(&stale)), (Ok(()), Ok(())));
    Ok(())
}

#[test]
fn a_dispatcher_who_has_gone_never_holds_the_key_for_calls_again() -> Result<()> {
    let mut office = Office::new(ring(&[1])?)?;
    let listed = office.sign(false, ring(&[1, 2])?, &[])?;
    let revoked = office.sign(false, ring(&[1])?, &[])?;
    let stale = office.sign(true, ring(&[1])?, &[])?;
    assert_eq!(stale.call_key(), listed.call_key());
    assert_eq!([&listed, &revoked].map(|held| stale.succeeds(held)), [const { Err(PlanError::Behind) }; 2]);

    office.catch_up()?;
    assert!(office.sign(true, ring(&[1, 2])?, &[]).unwrap_err().to_string().contains("the desk \"d2\""));
    let mending = office.sign(true, ring(&[1])?, &[])?;
    assert_ne!(mending.call_key(), listed.call_key());
    [listed, revoked, stale].iter().try_for_each(|held| Ok(mending.succeeds(held)?))
}

#[test]
fn a_dispatcher_who_is_listed_after_new_operators_keys_holds_every_earlier_key_for_calls() -> Result<()> {
    for overrule in [false, true] {
        let mut office = Office::new(ring(&[1])?)?;
        let mut keys = vec![plan_in(&office.backup)?.call_key()];
        for newcomer in [2, 3] {
            let options = SignOptions { overrule, ..office.options() };
            Deployment::replace_key(&office.backup, &Replacement { options, ..Replacement::default() })?;
            keys.insert(0, plan_in(&office.backup)?.call_key());
            let plan = office.sign(true, ring(&[newcomer])?, &[])?;
            keys.insert(0, plan.call_key());
            let public = |secret| Some(SigningKey::from_bytes(&secret).verifying_key().to_bytes());
            let held = plan.call_secrets(&SigningKey::from_bytes(&[newcomer; 32])).map(public);
            assert_eq!(Vec::from_iter(held), keys);
        }
    }
    Ok(())
}

#[test]
fn a_new_operators_key_undoes_a_revocation_only_when_told_to() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let running = office.sign(false, without_clinic()?, &[])?;
    for overrule in [false, true] {
        let options = SignOptions { overrule, ..office.options() };
        Deployment::replace_key(&office.backup, &Replacement { options, ..Replacement::default() })?;
        assert_eq!(plan_in(&office.backup)?.succeeds(&running).is_ok(), overrule);
    }
    Ok(office.sign(true, ring(&[])?, &[])?.succeeds(&running)?)
}

#[test]
fn the_mending_plan_keeps_the_handovers_of_a_refused_one() -> Result<()> {
    for is_replaced in [false, true] {
        let mut office = Office::new(ring(&[])?)?;
        let (running, spare) = (office.sign(false, without_clinic()?, &[])?, office.backup.join("spare"));
        let options = office.options();
        Deployment::open(&office.backup)?.name_spare(&spare, None, options.least_serial)?;
        if is_replaced {
            Deployment::replace_key(
                &office.backup,
                &Replacement { spares: vec![spare.clone()], options, ..Replacement::default() },
            )?;
        }
        let stale = plan_in(&office.backup)?;
        office.catch_up()?;
        let mending = office.sign(true, without_clinic()?, &[])?;
        assert_eq!((mending.succeeds(&running), mending.succeeds(&stale)), (Ok(()), Ok(())));
        Deployment::replace_key(
            &office.backup,
            &Replacement { spares: vec![spare.clone()], options, ..Replacement::default() },
        )?;
    }
    Ok(())
}

#[test]
fn the_mending_plan_keeps_a_key_that_a_refused_one_renewed() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let running = office.sign(false, without_clinic()?, &[])?;
    let stale = office.sign(true, ring(&[])?, &["school".into()])?;
    office.catch_up()?;
    let mending = office.sign(true, without_clinic()?, &[])?;
    assert_eq!((mending.succeeds(&running), mending.succeeds(&stale)), (Ok(()), Ok(())));
    assert_eq!(mending.key(NodeId(1)), stale.key(NodeId(1)));
    Ok(())
}

#[test]
fn the_mending_plan_is_taken_where_a_refused_one_gave_a_number_to_another_node() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let (running, stale) =
        (office.sign(false, with(&["farm"])?, &[])?, office.sign(true, with(&["mill"])?, &[])?);
    assert_eq!(stale.succeeds(&running), Err(PlanError::NodeMoved("farm".into())));
    office.catch_up()?;
    let mending = office.sign(true, with(&["farm", "mill"])?, &[])?;
    assert_eq!((mending.succeeds(&running), mending.succeeds(&stale)), (Ok(()), Ok(())));
    assert!(office.sign(true, with(&["farm"])?, &[]).unwrap_err().to_string().contains("keep their places"));
    Ok(())
}

#[test]
fn a_new_operators_key_forgets_no_desk_that_was_listed_or_revoked_since() -> Result<()> {
    let mut office = Office::new(ring(&[1])?)?;
    let held = [office.sign(false, ring(&[1, 2])?, &[])?, office.sign(false, ring(&[1])?, &[])?];
    let options = office.options();
    Deployment::replace_key(&office.backup, &Replacement { options, ..Replacement::default() })?;
    let stale = plan_in(&office.backup)?;
    assert_eq!(held.each_ref().map(|held| stale.succeeds(held)), [const { Err(PlanError::Behind) }; 2]);
    office.catch_up()?;
    let mending = office.sign(true, ring(&[1])?, &[])?;
    held.iter().chain([&stale]).try_for_each(|held| Ok(mending.succeeds(held)?))
}

#[test]
fn a_new_operators_key_drops_a_node_only_when_told_to() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let running = office.sign(false, with(&["farm"])?, &[])?;
    for (overrule, expected) in [(false, Err(PlanError::NodeMoved("farm".into()))), (true, Ok(()))] {
        let options = SignOptions { overrule, ..office.options() };
        Deployment::replace_key(&office.backup, &Replacement { options, ..Replacement::default() })?;
        assert_eq!(plan_in(&office.backup)?.succeeds(&running), expected);
    }
    Ok(())
}

#[test]
fn two_lines_of_handovers_are_joined_by_the_keys_that_each_awaits() -> Result<()> {
    for (has_own_spare, replacements) in [(true, 0), (true, 3), (false, 1), (false, 3)] {
        let mut office = Office::new(ring(&[])?)?;
        let mut spares = vec![office.name_spare(false, "network's", None)?];
        let (running, options) = (office.sign(false, without_clinic()?, &[])?, office.options());
        let own =
            Vec::from_iter(has_own_spare.then(|| office.name_spare(true, "backup's", None)).transpose()?);
        for _ in 0..replacements {
            Deployment::replace_key(
                &office.backup,
                &Replacement { spares: own.clone(), keep: Vec::new(), options },
            )?;
        }
        let stale = plan_in(&office.backup)?;
        office.catch_up()?;
        if replacements == 0 {
            assert!(office.sign(true, without_clinic()?, &[])?.succeeds(&stale).is_err());
            assert_eq!(Deployment::open(&office.backup)?.stranded_plan(), Some(stale.serial));
        }
        spares.extend(own);
        let replaced =
            Deployment::replace_key(&office.backup, &Replacement { spares, keep: Vec::new(), options })?;
        let joined = office.sign(true, without_clinic()?, &[])?;
        assert_eq!((joined.succeeds(&running), joined.succeeds(&stale)), (Ok(()), Ok(())));
        assert_eq!((joined.succession.spare(), replaced.stranded_plan), (running.succession.spare(), None));
    }
    Ok(())
}

#[test]
fn one_who_was_only_left_out_can_come_back_but_not_by_a_folder_that_never_knew_of_it() -> Result<()> {
    let mut office = Office { revokes: false, ..Office::new(ring(&[1, 2])?)? };
    let mut plans = vec![plan_in(&office.newest)?];
    for _ in 0..2 {
        // An alerter has no key for calls, whose generation would give the backup away.
        let without = office.sign(false, Region { alerters: Vec::new(), ..ring(&[1, 2])? }, &[])?;
        assert_eq!(office.sign(true, ring(&[1, 2])?, &[])?.succeeds(&without), Err(PlanError::Behind));
        plans.extend([without, office.sign(false, ring(&[1, 2])?, &[])?]);
        office.catch_up()?;
    }
    for (index, later) in plans.iter().enumerate() {
        plans[..index].iter().try_for_each(|earlier| later.succeeds(earlier))?;
    }
    Ok(())
}

#[test]
fn naming_a_spare_is_finished_by_a_second_run_and_takes_no_other_file() -> Result<()> {
    // The first run stops just after the spare is written, or just after the plan is.
    for (blocked, is_named) in [("nodes/clinic/node.key", false), ("signed-here.plan", true)] {
        let mut office = Office::new(Region::parse(RING)?)?;
        let (blocked, aside) = (office.newest.join(blocked), office.newest.join("aside"));
        let other = office.name_spare(true, "other", None)?;
        fs::rename(&blocked, &aside)?;
        fs::create_dir(&blocked)?;
        assert!(office.name_spare(false, "spare", None).is_err());
        fs::remove_dir(&blocked)?;
        fs::rename(&aside, &blocked)?;
        let left = SpareFile::load(&other.with_file_name("spare"))?.key.id();
        assert_eq!(plan_in(&office.newest)?.succession.spare().is_some(), is_named);
        assert!(office.name_spare(false, "other", None).is_err());

        let spare = office.name_spare(false, "spare", None)?;
        assert_eq!(
            [plan_in(&office.newest)?.succession.spare(), Some(SpareFile::load(&spare)?.key.id())],
            [Some(left); 2]
        );
        assert!(office.name_spare(false, "spare", Some(&spare)).is_err());
    }
    Ok(())
}

#[test]
fn one_who_is_left_out_opens_no_new_call_and_a_backup_from_before_an_overruling_voids_nobody() -> Result<()> {
    let mut office = Office { revokes: false, ..Office::new(ring(&[1, 2])?)? };
    let olga = SigningKey::from_bytes(&[2; 32]);
    let mut plans = vec![plan_in(&office.newest)?, office.sign(false, ring(&[1])?, &[])?];
    let options = SignOptions { overrule: true, ..office.options() };
    Deployment::replace_key(&office.newest, &Replacement { options, ..Replacement::default() })?;
    plans.push(plan_in(&office.newest)?);
    office.catch_up()?;
    fs::copy(office.newest.join("operator.key"), office.backup.join("operator.key"))?;
    for desks in [&[1][..], &[1, 2], &[1]] {
        plans.push(office.sign(true, ring(desks)?, &[])?);
    }
    let mut hers = Vec::new();
    for (index, plan) in plans.iter().enumerate() {
        plans[..index].iter().try_for_each(|earlier| plan.succeeds(earlier))?;
        hers.extend(
            plan.call_secrets(&olga).map(|it| Some(SigningKey::from_bytes(&it).verifying_key().to_bytes())),
        );
        assert_eq!(hers.contains(&plan.call_key()), plan.region.desks.len() == 2, "plan {index}");
    }
    Ok(())
}

#[test]
fn a_renewed_key_waits_for_sign_through_a_new_spare_and_a_new_operators_key() -> Result<()> {
    let mut office = Office::new(ring(&[])?)?;
    let first = plan_in(&office.backup)?;
    Deployment::open(&office.backup)?.make_keys(&first.region, &["clinic".into()])?;
    let key_file = office.backup.join("nodes/clinic/node.key");
    let renewed = harbor_region::KeyFile::load(&key_file)?.keys.public();
    let spares = [office.name_spare(true, "spare", None)?];
    assert_eq!(plan_in(&office.backup)?.key(CLINIC), first.key(CLINIC));
    assert_eq!(office.overrule(&spares, &[])?.0.key(CLINIC), first.key(CLINIC));
    assert_eq!(office.sign(true, ring(&[])?, &[])?.key(CLINIC), Some(&renewed));
    Ok(())
}
