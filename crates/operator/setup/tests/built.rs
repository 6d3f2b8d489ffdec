//! What a built region keeps when it is added to and written anew.

use ed25519_dalek::SigningKey;
use harbor_region::{Alerter, Desk, NodeId, Port, Region, Survey};

/// One node on two channels, with this board for the first.
fn region(hat: Option<&str>) -> Region {
    let modem = hat.map(|hat| format!("[[node.modem]]\nchannel = 'c0'\nhat = '{hat}'\n")).unwrap_or_default();
    let node = |name| format!("[[node]]\nname = '{name}'\nkind = 'gateway'\nx_km = 0\nstorage_mib = 64\n");
    let channel = |number| {
        format!(
            "[[channel]]\nname = 'c{number}'\nmodem = 'sx1262'\nband = 'us915'\nfrequency_hz = 91{number}000000\n\
             bandwidth_hz = 500000\nspreading_factor = 8\ncoding_rate = 5\npower_dbm = 22\nduty = 1\nmembers = ['a', 'b']\n"
        )
    };
    Region::parse(&[node("a"), modem, node("b"), channel(0), channel(1)].concat()).expect("a sound region")
}

#[test]
fn a_second_modem_changes_no_board_that_is_there() {
    const BOTH: [&str; 2] = ["rak6421", "rak6421-slot2"];
    for (built, hats) in [
        (None, &BOTH[..]),
        (Some("waveshare"), &["waveshare"]),
        (Some(BOTH[0]), &BOTH),
        (Some(BOTH[1]), &[BOTH[1], BOTH[0]]),
    ] {
        let mut region = region(built);
        harbor_setup::add_modems(&mut region);
        let ports = Vec::from_iter(region.nodes[0].site.modems.iter().map(|modem| modem.port.clone()));
        assert_eq!(ports, Vec::from_iter(hats.iter().map(|&hat| Port::Hat(hat.into()))));
    }
}

#[test]
fn the_cards_of_desks_and_alerters_are_written_again() {
    let key = |number| SigningKey::from_bytes(&[number; 32]).verifying_key().to_bytes();
    let desks = vec![Desk { name: "d".into(), key: key(1), home: NodeId(0) }];
    let alerters = vec![Alerter { name: "a".into(), key: key(2) }];
    let text = Region { desks, alerters, ..region(None) }.to_toml();
    let text =
        text.replace("\n[[alerter]]", "card = \"the desk's\"\n\n[[alerter]]") + "card = \"the alerter's\"\n";
    assert_eq!(Survey::parse(&text).expect("a sound region").to_toml(), text);
}
