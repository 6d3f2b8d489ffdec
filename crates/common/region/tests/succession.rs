//! Replacing the operator's key, and the plans that earlier releases signed.

use harbor_region::{OperatorId, OperatorKey, Plan, PlanError, Region, Roll, SpareFile, Succession};

fn key(number: u8) -> OperatorKey {
    OperatorKey::new([1; 32]).successor([number; 32])
}

fn open(signer: u8, succession: &Succession, serial: u64) -> Result<Plan, PlanError> {
    let mut plan = Plan::unkeyed(Region::parse(include_str!("full.toml")).expect("the sample is valid"));
    (plan.serial, plan.succession) = (succession.serials().start + serial, succession.clone());
    Plan::open(&key(signer).sign(&plan), &key(1).id())
}

fn after(earlier: &Succession, signer: u8, operator: u8, spare: Option<u8>) -> Result<Succession, PlanError> {
    let mut later = earlier.clone();
    later.hand_over(&key(signer), key(operator).id(), spare.map(|spare| key(spare).id())).map(|()| later)
}

#[test]
fn whoever_knows_the_first_key_follows_it_to_the_last() -> Result<(), PlanError> {
    let first = Succession::default();
    let third = after(&after(&first, 1, 2, None)?, 2, 3, None)?;
    open(3, &third, 1)?.succeeds(&open(1, &first, 1_900_000_000)?)?;
    assert_eq!(open(2, &third, 1).err(), Some(PlanError::Signature));
    assert_eq!(open(3, &after(&first, 2, 3, None)?, 1).err(), Some(PlanError::Signature));
    assert_eq!(key(3).node_keys([5; 32]).gossip(), OperatorKey::new([1; 32]).node_keys([6; 32]).gossip());
    Ok(())
}

#[test]
fn a_spare_key_takes_the_region_back_from_a_thief() -> Result<(), PlanError> {
    let guarded = after(&Succession::default(), 1, 1, Some(9))?;
    assert_eq!(after(&guarded, 1, 6, None), Err(PlanError::Handover));
    let highest = guarded.serials().end - guarded.serials().start - 1;
    assert_eq!(open(1, &guarded, highest + 1).err(), Some(PlanError::Malformed));
    let mut stolen = open(1, &guarded, highest)?;
    stolen.region.nodes[0].name = "renamed".into();

    let recovered = open(2, &after(&guarded, 9, 2, Some(9))?, 1)?;
    recovered.succeeds(&stolen)?;
    let branch = (0..3).try_fold(Succession::default(), |line, _| after(&line, 1, 1, None))?;
    assert_eq!(open(1, &branch, 1)?.succeeds(&recovered), Err(PlanError::Signature));
    Ok(())
}

/// Release 0.2 signed `version-2.toml` into this file.
#[test]
fn a_version_2_plan_opens_whole() {
    let signed = include_bytes!("version-2.plan");
    let plan = Plan::open(signed, &OperatorId::claimed_by(signed).unwrap()).unwrap();
    assert_eq!(signed[8], 2);
    assert!(plan.walk_up_chat());
    assert_eq!(plan.region, Region::parse(include_str!("version-2.toml")).unwrap());
}

#[test]
fn the_origin_and_the_switch_for_walk_up_chat_are_written_back() {
    let text = format!("origin = '41.5 N, 70.25 W'\nwalk_up_chat = false\n{}", include_str!("full.toml"));
    let region = Region::parse(&text).unwrap();
    assert_eq!((region.origin.unwrap().longitude, region.bars_walk_up_chat), (-70.25, true));
    assert_eq!(Region::parse(&region.to_toml()), Ok(region));
}

#[test]
fn the_lifetime_is_written_back_and_signed() {
    let with = |line: &str| Region::parse(&format!("{line}\n{}", include_str!("full.toml")));
    for (line, hours) in [("", 72), ("lifetime_days = 14", 336), ("lifetime_days = 30", 720)] {
        let region = Region::parse(&with(line).unwrap().to_toml()).unwrap();
        let plan = Plan::open(&key(1).sign(&Plan::unkeyed(region)), &key(1).id()).unwrap();
        assert_eq!(plan.region.lifetime().as_secs(), hours * 3600);
    }
    assert!(["0", "31", "'long'"].iter().all(|days| with(&format!("lifetime_days = {days}")).is_err()));
}

/// `version-3.plan` is `version-2.toml` with an alerter, after a spare key had replaced the operator's. That key was
/// `operator-1.key`, and is now `operator-2.key`.
#[test]
fn a_version_3_plan_and_both_versions_of_the_operators_key_open() {
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let [first, last] =
        ["operator-1.key", "operator-2.key"].map(|name| OperatorKey::load(&folder.join(name)).unwrap());
    let [old, new] =
        ["version-2.plan", "version-3.plan"].map(|name| Plan::load(&folder.join(name), &first.id()).unwrap());
    assert_eq!((new.succeeds(&old), new.succession.operator()), (Ok(()), Some(last.id())));
    assert_eq!(Region { alerters: Vec::new(), ..new.region.clone() }, old.region);
    assert_eq!(new.region.alerters[0].name, "County warnings");
    assert_eq!(first.node_keys([1; 32]).gossip(), last.node_keys([1; 32]).gossip());
}

/// `version-4.plan` follows `version-3.plan`, without its alerter, and with a new key for its first node.
#[test]
fn a_version_4_plan_opens_with_the_keys_that_it_has_retired() {
    let open = |signed| Plan::open(signed, &OperatorId::claimed_by(signed).unwrap()).unwrap();
    let (old, new) = (open(include_bytes!("version-3.plan")), open(include_bytes!("version-4.plan")));
    assert_eq!((include_bytes!("version-4.plan")[8], new.succeeds(&old)), (4, Ok(())));
    let retired = old.region.node_ids().filter(|&node| old.key(node).is_some_and(|key| new.has_retired(key)));
    assert_eq!(Vec::from_iter(retired), [harbor_region::NodeId(0)]);
    assert!(matches!(old.respects(&new), Err(PlanError::Retired(_))));
}

/// `version-5.plan` has three nodes, of which the last was revoked under the number 7, and then reinstated.
#[test]
fn a_version_5_plan_opens_with_the_revocations_that_were_carried_out() {
    let signed = include_bytes!("version-5.plan");
    let plan = Plan::open(signed, &OperatorId::claimed_by(signed).unwrap()).unwrap();
    let asked = [(2, Some(7)), (2, None), (2, Some(8)), (1, None)];
    let done = asked.map(|(node, number)| plan.has_carried_out(harbor_region::NodeId(node), number));
    assert_eq!((signed[8], plan.trusted().count(), done), (5, 3, [true, true, false, false]));
}

/// `spare-3.key` is the key of `operator-1.key`, with the keys that `version-3.plan` trusts.
#[test]
fn a_spare_key_of_version_3_opens_with_its_roll_and_an_earlier_one_has_none() {
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let old = SpareFile::load(&folder.join("operator-1.key")).unwrap();
    let plan = Plan::load(&folder.join("version-3.plan"), &old.key.id()).unwrap();
    let new = SpareFile::load(&folder.join("spare-3.key")).unwrap();
    assert_eq!((new.key.id(), new.roll, old.roll), (old.key.id(), Some(Roll::of(&plan)), None));
}
