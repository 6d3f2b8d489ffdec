//! More people have moved than every node can be told of.

use ed25519_dalek::SigningKey;
use harbor_bundle::app::ToNode;
use harbor_bundle::{Class, Kind};
use harbor_region::NodeId;

use crate::rig::{FIBER, Rig, key_number, region, region_with};

/// Each has attached once at the second of their two nodes, and never at the first, which is their home.
fn evacuate(rig: &mut Rig, count: usize, nodes_of: impl Fn(usize) -> [usize; 2]) {
    evacuate_keys(rig, (rig.apps.len() as u32..).map(key_number).take(count), nodes_of);
}

fn evacuate_keys(
    rig: &mut Rig,
    keys: impl Iterator<Item = SigningKey>,
    nodes_of: impl Fn(usize) -> [usize; 2],
) {
    for wave in Vec::from_iter(keys.enumerate()).chunks(500) {
        let first = rig.apps.len();
        for (number, key) in wave {
            let [home, shelter] = nodes_of(*number);
            let app = rig.absent_resident(key.clone(), home);
            rig.apps[app].node = Some(shelter);
            rig.say(app, ToNode::Hello);
        }
        rig.run_s(1);
        (first..rig.apps.len()).for_each(|app| rig.detach(app));
    }
    rig.run_s(120);
}

/// The evacuee whom gossip would cover last.
fn least_known(rig: &Rig) -> usize {
    (0..rig.apps.len()).max_by_key(|&app| rig.apps[app].key().0[0]).unwrap()
}

/// The first bytes of the keys that gossip covers longest, and gives up first.
const COVERED: u8 = 0;
const UNCOVERED: u8 = u8::MAX;

fn key_beginning(byte: u8) -> SigningKey {
    (1 << 20..).map(key_number).find(|key| key.verifying_key().as_bytes()[0] == byte).unwrap()
}

fn channel(a: usize, b: usize) -> String {
    format!(
        "[[channel]]\nname = 'c'\nmembers = ['n{a}', 'n{b}']\nrate_bps = 3000\nframe_bytes = 200\n\
        overhead_ms = 40\nloss = 0.0\nduty = 0.1"
    )
}

/// `HARBOR_EVACUEES` asks for more than the usual number.
#[test]
fn a_flap_costs_little_and_mail_finds_everybody() {
    let count = std::env::var("HARBOR_EVACUEES").map_or(12_000, |text| text.parse().unwrap());
    let nodes = 20 + count / 2000;
    let links = Vec::from_iter((1..nodes).map(|node| (node / 4, node, FIBER)));
    let mut rig = Rig::new(region(&vec![64; nodes], &links));
    // The first is a shelter's only link, and the second parts the region.
    let bytes_of_flaps = |rig: &mut Rig| {
        [nodes as u16 - 2, 0].map(|link| {
            rig.link_bytes = 0;
            rig.cut(link);
            rig.run_s(20);
            rig.restore(link);
            rig.run_s(100);
            rig.link_bytes
        })
    };
    evacuate(&mut rig, count, |number| [number % (nodes - 5), nodes - 1 - number / nodes % 5]);
    // News of routes and health depends on the time.
    let mut empty = Rig::new(rig.plan.region.clone());
    empty.run_ms((rig.now - empty.now).as_millis() as u64);
    let [before, after] = [&mut empty, &mut rig].map(bytes_of_flaps);
    println!("all links carry {before:?} B in each flap with no evacuees, and {after:?} B with them");
    assert!((0..2).all(|flap| after[flap] < before[flap] + 100_000));

    let (ann, bob) = (rig.resident(1), least_known(&rig));
    rig.wipe(rig.apps[bob].home.index());
    rig.run_s(15);
    rig.attach(ann, 1);
    for app in (0..count).step_by(count / 20).chain([bob]) {
        let text = rig.post(ann, app, Kind::Receipt);
        rig.run_s(1);
        assert_eq!((nodes - 5..nodes).map(|node| rig.status(node).in_mailboxes).sum::<u64>(), 1);
        rig.attach(app, 2);
        rig.run_s(2);
        assert_eq!(rig.apps[app].copies_of(&text), 1);
    }
}

#[test]
fn mail_takes_no_radio_to_a_home_while_ip_reaches_its_evacuee() {
    let mut rig = Rig::new(region_with(&[64; 4], &[(1, 2, FIBER), (2, 3, FIBER)], &channel(0, 1)));
    evacuate(&mut rig, 9000, |_| [1, 2]);
    let (ann, bob) = (rig.resident(3), rig.absent_resident(key_beginning(UNCOVERED), 0));
    rig.attach(bob, 2);
    rig.run_s(2);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(2);
    assert!(rig.apps[bob].copies_of(&text) > 0);
}

#[test]
fn a_later_note_still_ends_an_attachment_that_was_left_open() {
    let mut rig = Rig::line(&[64; 4]);
    evacuate(&mut rig, 9000, |_| [0, 1]);
    let bob = least_known(&rig);
    rig.attach(bob, 2);
    rig.apps[bob].node = None;
    rig.attach(bob, 3);
    rig.run_s(2);
    assert_eq!((rig.status(2).attached_apps, rig.status(3).attached_apps), (0, 1));
}

/// Two stars of fiber are joined at their hubs. The first has the home and all its heirs.
const HOME: usize = 0;
const FAR_HUB: usize = 19;
const ORIGIN: usize = 20;
const SHELTER: usize = 21;

/// The two stars, after free keys have narrowed gossip. Link `n - 1` leads from node `n` towards the home.
fn narrowed(tables: &str) -> Rig {
    let links =
        Vec::from_iter((1..=SHELTER).map(|node| (if node > FAR_HUB { FAR_HUB } else { HOME }, node, FIBER)));
    let mut rig = Rig::new(region_with(&[64; SHELTER + 1], &links, tables));
    assert!(rig.plan.heirs(NodeId::at(HOME)).iter().all(|heir| heir.index() < FAR_HUB));
    // They come during a cut, and are all of the quarter that gossip gives up, so only one node checks their notes.
    let keys = (1 << 21..).map(key_number).filter(|key| key.verifying_key().as_bytes()[0] >= 192);
    rig.cut(0);
    evacuate_keys(&mut rig, keys.take(8300), |_| [HOME, 1]);
    rig.restore(0);
    rig.run_s(120);
    rig
}

/// Ann, who lives at the origin, and Bob, who has just come to the shelter.
fn sender_and_evacuee(rig: &mut Rig, first_byte: u8) -> (usize, usize) {
    let (ann, bob) = (rig.resident(ORIGIN), rig.absent_resident(key_beginning(first_byte), HOME));
    rig.attach(bob, SHELTER);
    rig.run_s(120);
    (ann, bob)
}

/// How long a new text takes. It must arrive.
fn wait_s(rig: &mut Rig, (ann, bob): (usize, usize)) -> u64 {
    let text = rig.post(ann, bob, Kind::Normal);
    let arrival = (1..5 * 3600).find(|_| {
        rig.run_s(1);
        rig.apps[bob].copies_of(&text) > 0
    });
    arrival.expect("the text is lost")
}

#[test]
fn a_cut_holds_up_no_text_on_an_evacuees_own_side() {
    let mut rig = narrowed("");
    let pairs = [COVERED, UNCOVERED].map(|first_byte| sender_and_evacuee(&mut rig, first_byte));
    rig.cut(FAR_HUB as u16 - 1);
    rig.run_s(8);
    let [covered_s, uncovered_s] = pairs.map(|pair| wait_s(&mut rig, pair));
    assert!(covered_s <= 10, "the control took {covered_s} s");
    assert!(uncovered_s <= 10, "the uncovered evacuee's text waits {uncovered_s} s");
}

#[test]
fn a_text_finds_an_evacuee_whose_home_and_heirs_are_wiped() {
    let mut rig = narrowed("");
    let pairs = [COVERED, UNCOVERED].map(|first_byte| sender_and_evacuee(&mut rig, first_byte));
    // The links are back before the shelter next looks at its keepers.
    rig.run_s(2);
    (HOME..FAR_HUB).for_each(|node| rig.wipe(node));
    rig.run_s(30);
    let [covered_s, uncovered_s] = pairs.map(|pair| wait_s(&mut rig, pair));
    assert!(covered_s <= 120, "the control took {covered_s} s");
    assert!(uncovered_s <= 120, "the uncovered evacuee's text waits {uncovered_s} s");
}

/// Of twenty long texts for an evacuee whom only the air reaches, how many the origin holds to be over their sender's share.
fn excess_of_burst(rig: &mut Rig, first_byte: u8) -> u64 {
    let (ann, bob) = sender_and_evacuee(rig, first_byte);
    rig.cut(SHELTER as u16 - 1);
    rig.run_s(60);
    let before = rig.tally(ORIGIN, "submitted_excess");
    (0..20).for_each(|_| _ = rig.send(ann, bob, Class::Normal, 8000).unwrap());
    rig.restore(SHELTER as u16 - 1);
    rig.run_s(120);
    rig.tally(ORIGIN, "submitted_excess") - before
}

#[test]
#[should_panic(expected = "the burst is charged to no share")]
fn known_issue_a_burst_for_any_evacuee_beyond_the_air_is_held_to_a_share() {
    let mut rig = narrowed(&channel(FAR_HUB, SHELTER));
    assert!(excess_of_burst(&mut rig, COVERED) >= 10, "the control");
    assert!(excess_of_burst(&mut rig, UNCOVERED) >= 10, "the burst is charged to no share");
}

/// Only the far hub stays up, and it never knew one of the free keys. What the origin charges shows what gossip has told it.
#[test]
fn gossip_widens_once_a_flood_of_keys_is_forgotten() {
    let mut rig = narrowed(&channel(FAR_HUB, SHELTER));
    (HOME..=SHELTER).filter(|&node| node != FAR_HUB).for_each(|node| rig.wipe(node));
    rig.run_s(3600);
    assert!(excess_of_burst(&mut rig, COVERED) >= 10, "the control");
    assert!(excess_of_burst(&mut rig, UNCOVERED) >= 10, "gossip is still narrow");
}
