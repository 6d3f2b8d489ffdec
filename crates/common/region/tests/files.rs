//! Region files as people type them, signed plans, and key files.

use std::time::Duration;

use harbor_region::{KeyFile, NodeId, OperatorId, OperatorKey, Plan, PlanError, Region};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const FULL: &str = include_str!("full.toml");

fn region() -> Region {
    Region::parse(FULL).expect("the sample is valid")
}

fn plan(serial: u64) -> Plan {
    let mut plan = Plan::with_seeded_keys(region(), 1).0;
    plan.serial = serial;
    plan
}

fn key_file() -> KeyFile {
    let operator = OperatorKey::new([7; 32]);
    KeyFile { node: "a \"quay\"".into(), keys: operator.node_keys([9; 32]), operator: operator.id() }
}

#[test]
fn values_are_read_in_their_units_and_written_back() {
    let region = region();
    assert_eq!(region.nodes[1].storage_bytes, 512 << 10);
    assert_eq!(region.links[0].delay, Duration::from_micros(300_500));
    assert_eq!(region.links[0].window.unwrap().open, Duration::from_secs(120));
    assert_eq!(region.channels[0].members, [NodeId(1), NodeId(2)]);
    assert_eq!(Region::parse(&region.to_toml()), Ok(region));
}

#[test]
fn a_file_as_people_save_it_reads_like_a_clean_one() {
    let typed = FULL
        .replace("kind = \"gateway\"", "Kind = 'Gateway'")
        .replace("[[link]]", "[[Link]]")
        .replace("rate_bps = 256000", "rate-bps = 2.56e5")
        .replace("frame_bytes = 200", "frame_bytes = \"200\"")
        .replace("b = \"hub\"", "b = \" HUB \"")
        .replace('\n', "\r\n");
    let utf8 = format!("\u{feff}{typed}");
    let utf16 = utf8.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [utf8.into_bytes(), utf16] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        assert_eq!(Region::load(file.path()), Ok(region()));
    }
}

#[test]
fn a_mistake_gets_its_line_and_cause() {
    for (right, wrong, cause) in [
        ("duty_window_s = 3600", "duty_windw_s = 3600", "did you mean \"duty_window_s\""),
        ("delay_ms = 300.5", "delay = 300", "did you mean \"delay_ms\""),
        ("burst = 2.5", "colour = 1", "unknown key \"colour\""),
        ("[[link]]", "[[links]]", "did you mean \"link\""),
        ("name = \"pass\"", "nmae = \"pass\"", "did you mean \"name\""),
        ("kind = \"gateway\"", "kind = \"gatway\"", "did you mean \"gateway\""),
        ("    \"lighthouse\",", "    \"lighthose\",", "did you mean \"lighthouse\""),
        ("    \"lighthouse\",", "    \"Quay\",", "listed twice"),
        ("name = \"lighthouse\"", "name = 'quay'", "already a node"),
        ("name = \"lighthouse\"", "name = \"\\u001b[2J\"", "\\u{1b}"),
        ("duty = 0.1", "duty = 10", "from 0.0001 to 1"),
        ("loss = 0.05", "loss = nan", "from 0 to 1"),
        ("loss = 0.05", "loss = 0,05", "in \"loss = 0,05\""),
        ("rate_bps = 3000", "rate_bps = 0", "whole number from 1"),
        ("for_s = 120", "for_s = 1801", "no longer than"),
        ("b = \"hub\"", "b = 'quay'", "another node"),
        ("listen = \"0.0.0.0:4556\"", "listen = \"4556\"", "IP address and port"),
        ("home = \"quay\"", "home = \"hub\"", "gateway or radio node"),
    ] {
        let error = Region::parse(&FULL.replace(right, wrong)).unwrap_err();
        assert_eq!(error.line, FULL.lines().position(|line| line == right).map(|index| index + 1), "{error}");
        assert!(error.cause.contains(cause), "{error}");
    }
}

#[test]
fn deep_nesting_is_refused() {
    for text in ["a = ".to_owned() + &"[".repeat(100_000), "a.".repeat(100_000) + "a = 1"] {
        assert!(Region::parse(&text).is_err());
    }
}

#[test]
fn only_the_operators_unaltered_plan_opens() {
    let operator = OperatorKey::new([7; 32]);
    let signed = operator.sign(&plan(5));
    let opened = Plan::open(&signed, &operator.id()).unwrap();
    assert_eq!(OperatorId::claimed_by(&signed), Ok(operator.id()));
    assert_eq!((opened.serial, &opened.region), (5, &region()));
    assert_eq!(opened.key(NodeId(1)), plan(5).key(NodeId(1)));
    assert_eq!(Plan::open(&signed, &OperatorKey::new([8; 32]).id()).err(), Some(PlanError::Signature));
    for index in 0..signed.len() {
        let mut altered = signed.clone();
        altered[index] ^= 1;
        assert!(Plan::open(&altered, &operator.id()).is_err());
        assert!(Plan::open(&signed[..index], &operator.id()).is_err());
    }
}

#[test]
fn a_revoked_node_keeps_its_number_and_loses_its_key() {
    let (plan, keys) = Plan::with_seeded_keys(region(), 1);
    assert_eq!(plan.node_with(&keys[1]), Some(NodeId(1)));
    assert_eq!((plan.node_with(&keys[2]), plan.key(NodeId(2))), (None, None));
}

#[test]
fn a_plan_succeeds_only_an_older_one_with_the_same_nodes() {
    assert_eq!(plan(2).succeeds(&plan(1)), Ok(()));
    assert_eq!(plan(2).succeeds(&plan(2)), Err(PlanError::Stale { offered: 2, current: 2 }));
    let mut swapped = plan(2);
    swapped.region.nodes.swap(0, 1);
    assert_eq!(swapped.succeeds(&plan(1)), Err(PlanError::NodeMoved("hub".into())));
}

#[test]
fn a_key_file_is_read_back_and_its_errors_hold_no_secret() {
    let text = key_file().to_toml();
    assert_eq!(KeyFile::parse(&text).unwrap().to_toml(), text);
    let secret = "09".repeat(32);
    for damaged in [text.replace("secret = \"", "secret = "), text.replace(&secret, &secret[1..])] {
        assert!(!KeyFile::parse(&damaged).err().unwrap().to_string().contains("0909"));
    }
    let newer = KeyFile::parse(&text.replace("version = 1", "version = 2"));
    assert!(newer.err().unwrap().cause.contains("version"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

    #[test]
    fn mutated_text_is_refused_or_read_consistently(
        at: prop::sample::Index,
        length in 0..6usize,
        junk in "[-0-9e.\"=\\[\\]\n]{0,4}|\\PC{0,4}",
    ) {
        let mutate = |text: &str| {
            let start = at.index(text.len());
            [&text[..start], &junk, &text[text.len().min(start + length)..]].concat()
        };
        let _ = KeyFile::parse(&mutate(&key_file().to_toml()));
        if let Ok(region) = Region::parse(&mutate(FULL)) {
            prop_assert_eq!(Region::parse(&region.to_toml()), Ok(region));
        }
    }

    #[test]
    fn arbitrary_bytes_are_refused(bytes: Vec<u8>) {
        prop_assert!(Region::parse(&String::from_utf8_lossy(&bytes)).is_err());
        prop_assert!(Plan::open(&bytes, &key_file().operator).is_err());
    }
}

#[test]
fn a_no_break_space_is_a_space_unless_it_is_in_quotes() {
    let clean = "name = \"St~Ives\" # ours\n [[node]]\n name = 'a'\nkind = 'relay'\nstorage_mib = 9 \n";
    let [clean, pasted] = [clean.into(), clean.replace(' ', "\u{a0}")]
        .map(|text: String| Region::parse(&text.replace('~', "\u{a0}")));
    assert_eq!(pasted, clean);
    assert_eq!(pasted.unwrap().name, "St\u{a0}Ives");
}
