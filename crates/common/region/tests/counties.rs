//! Treaties in plans and region files, and a map that is dealt out among counties.

#![allow(clippy::unwrap_used)]

use harbor_region::{ChannelId, Division, LinkId, NodeId, OperatorKey, Plan, PlanError, Region, Survey};

const MAP: &str = r#"
node = [
    { name = "quay", kind = "gateway", storage_mib = 1, county = "west" },
    { name = "hall", kind = "gateway", storage_mib = 1, county = "mid", x_km = 5 },
    { name = "mast", kind = "radio", storage_mib = 1, county = "west", x_km = 2 },
    { name = "farm", kind = "gateway", storage_mib = 1, county = "east", x_km = 20 },
]
link = [{ name = "road", a = "hall", b = "farm", carrier = "fiber", rate_bps = 1000000 }]
channel = [{ name = "bay", members = ["hall", "mast", "quay"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]
"#;

fn division() -> Division {
    let Survey { region, counties, .. } = Survey::parse(MAP).unwrap();
    Division::new(region, &counties, 1, |part| OperatorKey::new([part as u8; 32]))
}

#[test]
fn a_county_holds_its_own_nodes_those_at_its_borders_and_a_row_for_each_other() {
    let division = division();
    let [west, mid, east] = &division.parts[..] else { panic!("three counties") };
    let region = &west.plan.region;
    assert_eq!(Vec::from_iter(region.nodes.iter().map(|node| &node.name)), ["quay", "mast", "hall"]);
    assert_eq!(Vec::from_iter(region.counties().iter().map(|row| &row.name)), ["mid", "east"]);
    assert_eq!(region.channels[0].members, [2, 1, 0].map(NodeId));
    assert_eq!((west.link(LinkId(0)), east.channel(ChannelId(0))), (None, None));
    assert_eq!((west.plan.key(NodeId(2)), west.plan.peer_key(NodeId(2))), (None, mid.plan.key(NodeId(0))));
    assert_eq!(region.refuge_of(NodeId(0)), [division.seen_from(0, NodeId(1))]);
    assert_ne!(division.keys[0].gossip(), division.keys[1].gossip());
}

#[test]
fn treaties_are_read_back_from_a_region_file_and_each_mistake_is_named() {
    let division = division();
    let region = &division.parts[1].plan.region;
    let text = region.to_toml();
    assert_eq!(&Region::parse(&text).unwrap(), region);
    let [west, mid] = [0, 1].map(|part| division.parts[part].code().unwrap());
    for (old, new, cause) in [
        (format!("code = \"{west}\""), format!("code = \"{mid}\""), "two counties have the code"),
        (format!("guest = \"{west}:"), format!("guest = \"{mid}:"), "this county's own code"),
        (format!("guest = \"{west}:"), "guest = \"west:".into(), "a county's code and a node's number"),
        ("sketch = \"".into(), "sketch = \"f".into(), "the sketch is damaged"),
        ("a = \"hall\"".into(), "a = \"quay\"".into(), "both ends of the link"),
    ] {
        let error = Region::parse(&text.replace(&old, &new)).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    let error = Survey::parse(&MAP.replace(", county = \"mid\"", "")).unwrap_err();
    assert!(error.to_string().contains("\"county\" is missing"));
}

#[test]
fn a_signed_plan_whose_guest_has_no_place_is_refused() {
    let division = division();
    let (mut plan, operator) = (Plan::clone(&division.parts[0].plan), &division.parts[0].operator);
    plan.region.treaties.as_mut().unwrap().guests[0].node = NodeId(3);
    assert_eq!(Plan::open(&operator.sign(&plan), &operator.id()).err(), Some(PlanError::Malformed));
}

#[test]
fn a_neighbours_signed_plan_whose_frames_have_no_airtime_is_refused() {
    let operator = harbor_region::OperatorKey::new([1; 32]);
    let opened = |change: fn(&mut harbor_region::Channel)| {
        let mut region = Region::parse(include_str!("version-6.toml")).unwrap();
        change(&mut region.channels[0]);
        Plan::open(&operator.sign(&Plan::with_seeded_keys(region, 1).0), &operator.id()).err()
    };
    assert_eq!(opened(|_| ()), None);
    assert_eq!(opened(|it| it.rate_bps = 0), Some(PlanError::Malformed));
    assert_eq!(opened(|it| it.frame_bytes = usize::MAX), Some(PlanError::Malformed));
    assert_eq!(opened(|it| it.overhead = std::time::Duration::MAX), Some(PlanError::Malformed));
    assert_eq!(opened(|it| it.radio.tuning.as_mut().unwrap().bandwidth_hz = 0), Some(PlanError::Malformed));
}

#[test]
fn a_version_5_plan_opens_with_its_treaty() {
    let signed = include_bytes!("version-5-treaty.plan");
    let plan = Plan::open(signed, &harbor_region::OperatorId::claimed_by(signed).unwrap()).unwrap();
    let ([hill], [depot]) = (plan.region.counties(), plan.region.guests()) else { panic!("one of each") };
    assert_eq!((&*hill.name, hill.sketch.ties.len()), ("hill", 1));
    assert_eq!((depot.node, depot.name), (NodeId(2), NodeId(0).in_county(hill.code)));
    assert_eq!(plan.region.refuge_of(NodeId(0)), [NodeId(1).in_county(hill.code)]);
}

#[test]
fn a_sketch_names_the_twins_on_a_shared_channel() {
    let linked = MAP.replace(
        "link = [",
        r#"link = [{ a = "quay", b = "mast", name = "pier", carrier = "wifi", rate_bps = 1000000 }, "#,
    );
    for (map, first) in [(MAP, None), (&linked, Some(0))] {
        let Survey { region, counties, .. } = Survey::parse(map).unwrap();
        let division = Division::new(region, &counties, 1, |part| OperatorKey::new([part as u8; 32]));
        let west = &division.parts[1].plan.region.counties()[0].sketch;
        assert_eq!([0, 1, 2, 9].map(|number| west.first_twin(number)), [first, first, None, None]);
    }
}

#[test]
fn only_its_own_operators_word_since_its_plan_gives_an_app_a_host() {
    let division = division();
    let [west, mid, east] = &division.parts[..] else { panic!("three counties") };
    let voucher_for_mid = |signer: &OperatorKey| {
        let mut treaties = west.plan.region.treaties.clone().unwrap();
        signer.vouch(&mut treaties, west.plan.serial);
        treaties.counties[0].vouchers.given
    };
    let holding = |host: &Plan, voucher| {
        let mut host = host.clone();
        host.region.treaties.as_mut().unwrap().counties[0].vouchers.held = voucher;
        host
    };
    let mut own = Plan::clone(&west.plan);
    own.region.treaties = None;
    let mut host = holding(&mid.plan, voucher_for_mid(&west.operator));
    let amended = own.with_vouched_host(&host).unwrap();
    assert_eq!(amended.region.code(), west.plan.region.code());
    assert_eq!(amended.region.counties()[0].founder, mid.operator.id().0);
    assert!(amended.with_vouched_host(&host).is_none());

    assert!(own.with_vouched_host(&mid.plan).is_none());
    assert!(own.with_vouched_host(&holding(&mid.plan, voucher_for_mid(&mid.operator))).is_none());
    assert!(own.with_vouched_host(&holding(&east.plan, voucher_for_mid(&west.operator))).is_none());
    let mut after_the_end = own.clone();
    after_the_end.serial += 2;
    assert!(after_the_end.with_vouched_host(&host).is_none());
    let before = host.clone();
    host.region.name = "the state".into();
    assert!(own.with_vouched_host(&host).is_none());
    host.keep_former([&before]);
    let renamed = Plan::open(&mid.operator.sign(&host), &mid.operator.id()).unwrap();
    assert_eq!(own.with_vouched_host(&renamed).unwrap().region.counties()[0].name, "mid");
}

#[test]
fn a_plan_opens_with_its_former_alerter() {
    let signed = include_bytes!("version-5-former.plan");
    let plan = Plan::open(signed, &harbor_region::OperatorId::claimed_by(signed).unwrap()).unwrap();
    assert_eq!((signed[8], plan.region.alerters.len()), (5, 0));
    assert_eq!(Vec::from_iter(plan.alert_signers().map(|it| (&*it.name, it.key))), [("Olga", [5; 32])]);
}
