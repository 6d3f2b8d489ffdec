//! What a deputy's key may add to a plan, and which plans may follow that.

use std::time::Duration;

use harbor_region::{
    Addition, Deputy, Medium, NewGateway, NodeId, OperatorKey, Plan, PlanError, PublicKey, Region, Survey,
};

const HUB: NodeId = NodeId(0);
const QUAY: NodeId = NodeId(1);
const REVOKED: NodeId = NodeId(2);
const UNTIL_S: u64 = 5000;

fn key(number: u8) -> OperatorKey {
    OperatorKey::new([1; 32]).successor([number; 32])
}

fn region() -> Region {
    let deputy =
        |number| Deputy { name: format!("deputy {number}"), key: key(number).id().0, until_s: UNTIL_S };
    Region {
        deputies: vec![deputy(2), deputy(3)],
        ..Region::parse(include_str!("full.toml")).expect("the sample is valid")
    }
}

fn sign(region: Region, serial: u64, earlier: Option<&Plan>) -> Vec<u8> {
    let mut plan = Plan::with_seeded_keys(region, 1).0;
    plan.serial = serial;
    plan.follow(earlier);
    key(1).sign(&plan)
}

fn open(signed: &[u8]) -> Result<Plan, PlanError> {
    Plan::open(signed, &key(1).id())
}

fn link(ends: [NodeId; 2]) -> Addition {
    Addition {
        node: None,
        ends,
        medium: Medium::Satellite,
        rate_bps: 256_000,
        delay: Duration::from_millis(30),
    }
}

fn gateway(name: &str, key: PublicKey) -> Addition {
    let [listen, apps, status] = [1, 2, 3].map(|port| ([127, 0, 0, 1], port).into());
    let node = NewGateway { name: name.into(), key, place_km: [1.0, 2.0], listen, apps, status };
    Addition { node: Some(node), ..link([NodeId(3), HUB]) }
}

#[test]
fn a_deputy_adds_a_gateway_and_its_link_and_changes_nothing_else() -> Result<(), PlanError> {
    let first = sign(region(), 1000, None);
    let added = key(2).add_to(&first, gateway("shelter", PublicKey([9; 32])));
    let (old, new) = (open(&first)?, open(&added)?);
    new.succeeds(&old)?;
    assert_eq!(
        (new.key(NodeId(3)), new.island_of(NodeId(3))),
        (Some(&PublicKey([9; 32])), new.island_of(HUB))
    );
    assert_eq!(
        (new.call_key(), new.signed_at(), &new.region.desks),
        (old.call_key(), old.signed_at(), &old.region.desks)
    );
    assert_eq!(Plan::open_channels(&added, &key(1).id())?.0, new.serial);
    assert_eq!(Region::parse(&Survey::of_plan(&new).to_toml()), Ok(new.region.clone()));
    assert_eq!((new.is_in_time(UNTIL_S), old.is_in_time(u64::MAX)), (Ok(()), Ok(())));
    assert_eq!(new.is_in_time(UNTIL_S + 1), Err(PlanError::Lapsed("deputy 2".into())));
    for index in 0..added.len() {
        let mut altered = added.clone();
        altered[index] ^= 1;
        assert!(open(&altered).is_err() && open(&added[..index]).is_ok() == (index == first.len()));
    }
    Ok(())
}

#[test]
fn nobody_else_adds_and_a_deputy_signs_no_plan_and_takes_no_nodes_place() -> Result<(), PlanError> {
    let first = sign(region(), 1000, None);
    let plan = open(&first)?;
    assert_eq!(open(&key(4).add_to(&first, link([QUAY, HUB]))).err(), Some(PlanError::Signature));
    assert_eq!(open(&key(2).sign(&plan)).err(), Some(PlanError::Signature));
    let moved =
        [&sign(region(), 2000, None), &key(2).add_to(&first, link([QUAY, HUB]))[first.len()..]].concat();
    assert_eq!(open(&moved).err(), Some(PlanError::Signature));
    for addition in [
        gateway("Quay", PublicKey([9; 32])),
        gateway("\u{1b}[2J", PublicKey([9; 32])),
        gateway("twin", *plan.key(QUAY).unwrap()),
        link([REVOKED, HUB]),
        link([QUAY, QUAY]),
        link([QUAY, NodeId(3)]),
        Addition { rate_bps: 0, ..link([QUAY, HUB]) },
    ] {
        assert!(matches!(open(&key(2).add_to(&first, addition)), Err(PlanError::Addition(_))));
    }
    let full = (0..64).fold(first, |signed, _| key(2).add_to(&signed, link([QUAY, HUB])));
    assert!(open(&full)?.serial <= 1000 + 64 * 64);
    assert!(matches!(open(&key(2).add_to(&full, link([QUAY, HUB]))), Err(PlanError::Addition(_))));
    Ok(())
}

#[test]
fn the_operator_undoes_an_addition_only_knowingly() -> Result<(), PlanError> {
    let first = sign(region(), 1000, None);
    let (old, added) = (open(&first)?, open(&key(2).add_to(&first, gateway("shelter", PublicKey([9; 32]))))?);
    let unaware = sign(region(), 2000, Some(&old));
    assert_eq!(open(&unaware)?.succeeds(&added), Err(PlanError::Unheeded("shelter - hub".into())));
    open(&key(2).add_to(&unaware, gateway("shelter", PublicKey([9; 32]))))?.succeeds(&added)?;
    open(&sign(Region { deputies: Vec::new(), ..region() }, 2000, Some(&old)))?.succeeds(&added)?;
    open(&sign(region(), 2000, Some(&added)))?.succeeds(&added)
}

#[test]
fn of_two_deputies_the_later_wins_and_neither_undoes_a_later_plan() -> Result<(), PlanError> {
    let first = sign(region(), 1000, None);
    let add = |number| {
        open(
            &key(number).add_to(&first, gateway(&format!("shelter {number}"), PublicKey([100 + number; 32]))),
        )
    };
    let mut rivals = [add(2)?, add(3)?];
    rivals.sort_by_key(|plan| plan.serial);
    rivals[1].succeeds(&rivals[0])?;
    let dismissal = open(&sign(Region { deputies: Vec::new(), ..region() }, 1001, Some(&open(&first)?)))?;
    assert_eq!(rivals[1].succeeds(&dismissal), Err(PlanError::Stale { offered: 1000, current: 1001 }));
    Ok(())
}

/// `version-6.plan` is `version-6.toml` with the deputies of these tests, of whom one has added a shelter.
#[test]
fn a_version_6_plan_opens_with_its_new_sections_and_an_addition() -> Result<(), PlanError> {
    let listed = Region::parse(include_str!("version-6.toml")).expect("the sample is valid");
    let listed = Region { deputies: region().deputies, ..listed };
    let signed = include_bytes!("version-6.plan");
    let Plan { mut region, .. } = open(signed)?;
    let added = (region.nodes.pop().map(|it| it.name), region.links.pop().map(|it| (it.a, it.b)));
    assert_eq!((signed[8], added), (6, (Some("shelter".into()), Some((NodeId(3), HUB)))));
    assert_eq!(region, listed);
    Ok(())
}
