//! Regions that are well formed and can't work, and edits to the region file.

use std::fs;

use harbor_client::{Card, Identity};
use harbor_region::{Desk, NodeId, Region};
use harbor_setup::{RegionFile, audit};

const RNODE: &str = "[[node.modem]]\nchannel = 'bay'\ndevice = '/dev/ttyUSB0'\ndialect = 'rnode'\n\
    frequency_hz = 869_525_000\nbandwidth_hz = 125_000\nspreading_factor = 8\ncoding_rate = 5\npower_dbm = 14\n";
const BAY: &str = "[[channel]]\nname = 'bay'\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\n\
    range_km = 9\nmembers = ['quay', 'hill']\n";

fn card(secret: u8) -> Card {
    Identity::new([secret; 32], NodeId(1)).card()
}

fn key() -> String {
    Desk { name: String::new(), key: card(3).key.0, home: NodeId(0) }.key_text()
}

fn cove() -> String {
    let node = |name, km, host| {
        format!(
            "[[node]]\nname = '{name}'\nkind = 'gateway'\nstorage_mib = 64\n{km}\n\
            address = '{host}:4556'\napps = '0.0.0.0:4557'\n{RNODE}"
        )
    };
    let link = "[[link]]\nname = 'beam'\na = 'quay'\nb = 'hill'\ncarrier = 'wifi'\nrate_bps = 10_000_000\n";
    let desk = format!("[[desk]]\nname = 'Dispatch'\nkey = '{}'\nhome = 'quay'\n", key());
    [&node("quay", "x_km = 1", "192.0.2.1"), &node("hill", "x_km = 3", "192.0.2.2"), link, BAY, &desk]
        .concat()
}

/// Errors begin with "error".
fn findings(text: &str) -> String {
    let found = audit(&harbor_region::Survey::parse(text).expect("a well-formed region"));
    found
        .errors
        .iter()
        .map(|error| format!("error: {error}\n"))
        .chain(found.warnings)
        .chain(found.weak_spots)
        .collect()
}

#[test]
fn each_setting_that_cannot_work_is_named() {
    assert_eq!(findings(&cove()), "");
    for (right, wrong, times, finding) in [
        ("869_525_000", "869_500_000", 1, "error: on channel \"bay\", \"quay\" has frequency_hz = 869500000"),
        ("factor = 8", "factor = 9", 1, "has spreading_factor = 9, and can't hear \"hill\""),
        ("125_000", "62_500", 1, "has bandwidth_hz"),
        ("factor = 8", "factor = 12", 2, "is 3000, but the modems' tuning gives 244"),
        ("869_525_000", "868_100_000", 2, "\"duty\" must be at most 0.01"),
        (RNODE, "[[node.modem]]\nchannel = 'bay'\ntcp = 'tnc:8001'\ndialect = 'kiss'\n", 1, "framing"),
        ("rate_bps = 3000", "rate_bps = 3.000", 1, "error: on channel \"bay\", a full frame takes 533.4 s"),
        ("rate_bps = 3000", "rate_bps = 30", 1, "three thousand is written"),
        ("duty = 0.1", "duty = 0.1\nloss = 1", 1, "nearly every frame"),
        ("10_000_000", "10", 1, "error: link \"beam\" carries only 10 bit/s"),
        ("10_000_000", "10_000_000\ndelay_ms = 60_000", 1, "error: link \"beam\" has a \"delay_ms\" over"),
        ("10_000_000", "10_000_000\nloss = 1", 1, "loses nearly all"),
        ("10_000_000", "10_000_000\ndelay_ms = 600\nevery_s = 90\nfor_s = 2", 1, "too short"),
        ("x_km = 3", "x_km = 3000", 1, "Wi-Fi over 2999 km"),
        ("storage_mib = 64", "storage_mib = 0.064", 1, "no room"),
        ("192.0.2.2", "0.0.0.0", 1, "error: \"address\" is what other nodes dial"),
        ("192.0.2.2", "[::]", 1, "error: \"address\" is what other nodes dial"),
        ("192.0.2.2", "127.0.0.1", 1, "would dial itself"),
        ("192.0.2.2:4556", "192.0.2.2:0", 1, "port 0"),
        ("x_km = 3", "x_km = 3\nlisten = '127.0.0.1:4556'", 1, "no other machine can dial"),
        ("0.0.0.0:4557", "0.0.0.0:4556", 1, "error: \"address\", \"apps\" and \"status\" each need a port"),
        ("0.0.0.0:4557", "0.0.0.0:4558", 1, "each need a port"),
        ("192.0.2.", "127.0.0.", 2, "nodes on one machine"),
        ("apps = '0.0.0.0:4557'", "", 2, "no resident can attach"),
        ("apps = '0.0.0.0:4557'", "", 1, "residents can't attach at \"quay\""),
        ("0.0.0.0:4557", "127.0.0.1:4557", 1, "no resident's device"),
        ("address = '192.0.2.1:4556'", "", 1, "only from \"apps\""),
    ] {
        let found = findings(&cove().replacen(right, wrong, times));
        assert!(found.contains(finding), "{wrong}: {found}");
    }
    assert!(findings(cove().split("[[desk]]").next().unwrap()).contains("no [[desk]]"));
}

#[test]
fn degrees_typed_as_kilometres_are_noticed_and_a_small_village_is_not() {
    let placed =
        |quay: &str, hill: &str| findings(&cove().replace("x_km = 1", quay).replace("x_km = 3", hill));
    assert!(
        placed("x_km = -70.67\ny_km = 41.52", "x_km = -70.61\ny_km = 41.55").contains("look like degrees")
    );
    assert!(
        placed("x_km = 52.3702\ny_km = 4.8952", "x_km = 53.2194\ny_km = 6.5665")
            .contains("look like degrees")
    );
    assert_eq!(placed("x_km = 0.125", "x_km = 0.4\ny_km = 0.3"), "");
    assert_eq!(placed("x_km = 41.5\ny_km = 6", "x_km = 43\ny_km = 6.25"), "");
}

#[test]
fn channels_clash_only_if_their_frequencies_overlap_and_they_are_in_range() {
    let second = |hz: u32, x_km: u32| {
        let node = |name, y_km| {
            format!(
                "[[node]]\nname = '{name}'\nkind = 'radio'\nstorage_mib = 9\nx_km = {x_km}\ny_km = {y_km}\n"
            )
        };
        let channel = format!(
            "[[channel]]\nname = 'dale'\nmodem = 'sx1262'\nband = 'other'\nfrequency_hz = {hz}\nbandwidth_hz = 125_000\n\
            spreading_factor = 8\ncoding_rate = 5\npower_dbm = 14\nduty = 0.1\nmembers = ['a', 'b']\n"
        );
        findings(&[cove(), node("a", 0), node("b", 2), channel].concat()).contains("jam each other")
    };
    assert!(second(869_525_000, 11) && second(869_625_000, 11));
    assert!(!second(869_525_000, 13) && !second(869_650_000, 11));
}

#[test]
fn a_slip_in_any_digit_of_a_desks_key_is_caught() {
    let (key, mut caught_bare) = (key(), 0);
    for (index, digit) in key.char_indices().filter(|&(_, digit)| digit != '-') {
        let slip = [&key[..index], if digit == '7' { "1" } else { "7" }, &key[index + 1..]].concat();
        assert!(Region::parse(&cove().replace(&key, &slip)).unwrap_err().cause.contains("mistyped"));
        caught_bare += usize::from(findings(&cove().replace(&key, &slip[..64])).contains("mistyped"));
    }
    assert!(findings(&cove().replace(&key, &key[..64])).is_empty() && caught_bare > 50, "{caught_bare}");
}

#[test]
fn an_edit_keeps_comments_and_line_ends_in_a_file_saved_as_utf_16() {
    let typed = format!("# Our cove\n{}", cove().replace("[[desk]]", "# Ask Jo\n[[Desk]]"));
    let typed = typed.replace("x_km = 3", "x_km = 3\nRevoked = false # for now").replace('\n', "\r\n");
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, Vec::from_iter(format!("\u{feff}{typed}").encode_utf16().flat_map(u16::to_le_bytes)))
        .unwrap();

    let edit = |change: &dyn Fn(&mut RegionFile) -> anyhow::Result<()>| {
        let mut open = RegionFile::open(file.path())?;
        change(&mut open).and_then(|()| open.save()).map(|()| fs::read_to_string(&file).unwrap())
    };
    let revoked = edit(&|open| open.revoke("HILL")).unwrap();
    let number = revoked.lines().find(|line| line.starts_with("revocation = ")).unwrap();
    assert_eq!(
        revoked.replace(&format!("{number}\r\n"), ""),
        typed.replace("false # for now", "true # for now")
    );
    assert!(
        edit(&|open| open.set_desk("County \"911\"", printed(4)).map(drop)).unwrap().starts_with(&revoked)
    );
    edit(&|open| open.set_desk("dispatch", printed(5)).map(drop)).unwrap();
    let desks = || {
        Vec::from_iter(Region::load(file.path()).unwrap().desks.into_iter().map(|desk| (desk.name, desk.key)))
    };
    assert_eq!(desks(), [("Dispatch".into(), card(5).key.0), ("County \"911\"".into(), card(4).key.0)]);

    assert!(edit(&|open| open.revoke("hil")).unwrap_err().to_string().contains("did you mean"));
    assert!(edit(&|open| open.set_desk("\u{1b}", printed(6)).map(drop)).is_err());
    edit(&|open| open.remove_desk("Dispatch").map(drop)).unwrap();
    assert_eq!(desks().len(), 1);
}

#[test]
fn lists_that_were_typed_inline_can_be_edited_too() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let nodes = "node = [{name = 'a', kind = 'radio', storage_mib = 9}, {name = 'b', kind = 'radio', storage_mib = 9}]";
    fs::write(&file, format!("{nodes}\ndesk = []\nname = 'cove'")).unwrap();
    let mut open = RegionFile::open(file.path()).unwrap();
    open.revoke("a").and_then(|()| open.set_desk("Dispatch", printed(3))).and_then(|_| open.save()).unwrap();
    let region = Region::load(file.path()).unwrap();
    assert!(region.nodes[0].revoked && region.desks.len() == 1 && region.name == "cove");
}

fn printed(number: u8) -> harbor_client::PrintedCard {
    let region = Region::parse(&cove()).expect("a sound region");
    harbor_client::PrintedCard::new(card(number), false, &harbor_region::OperatorId([1; 32]), &region)
}

#[test]
fn a_card_of_another_region_is_found_once_the_regions_key_is_known() -> anyhow::Result<()> {
    for is_desk in [true, false] {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, cove())?;
        let mut open = RegionFile::open(file.path())?;
        if is_desk { open.set_desk("Trial", printed(4)) } else { open.set_alerter("Trial", printed(4)) }?;
        open.save()?;
        let check = |key| RegionFile::open(file.path())?.check_cards(&harbor_region::OperatorId([key; 32]));
        check(1)?;
        assert!(check(2).unwrap_err().to_string().contains("\"Trial\" is from another region"));
    }
    Ok(())
}

#[test]
fn a_desk_whose_home_is_not_its_cards_is_refused() -> anyhow::Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, cove())?;
    let mut open = RegionFile::open(file.path())?;
    open.set_desk("Trial", printed(4))?;
    open.save()?;
    let nodes = Region::load(file.path())?.nodes;
    let own = card(4).home.index();
    let [from, to] = [own, (own + 1) % 2].map(|node| format!("home = \"{}\"", nodes[node].name));
    fs::write(&file, fs::read_to_string(&file)?.replace(&from, &to))?;
    let error = RegionFile::open(file.path())?.check_cards(&harbor_region::OperatorId([1; 32])).unwrap_err();
    assert!(error.to_string().contains("no call would reach it"), "{error}");
    Ok(())
}
