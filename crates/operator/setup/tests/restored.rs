//! Signing from an operator's folder that has come back from a backup.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use ed25519_dalek::SigningKey;
use harbor_region::{Alerter, Desk, Node, NodeId, OperatorId, Plan, PlanError, Region, Role, SpareFile};
use harbor_setup::{Deployment, Overruled, Replacement, SignOptions};
use tempfile::TempDir;

const RING: &str = include_str!("../../../../docs/examples/three-nodes.toml");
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
