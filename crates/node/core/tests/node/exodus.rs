//! More people have moved than every node can be told of.

use harbor_bundle::Kind;
use harbor_bundle::app::ToNode;

use crate::rig::{FIBER, Rig, key_number, region, region_with};

/// Each has attached once at the second of their two nodes, and never at the first, which is their home.
fn evacuate(rig: &mut Rig, count: usize, nodes_of: impl Fn(usize) -> [usize; 2]) {
    for wave in Vec::from_iter(0..count).chunks(500) {
        let first = rig.apps.len();
        for [home, shelter] in wave.iter().map(|&number| nodes_of(number)) {
            let app = rig.absent_resident(key_number(rig.apps.len() as u32), home);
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
    let channel = "[[channel]]\nname = 'c'\nmembers = ['n0', 'n1']\nrate_bps = 3000\nframe_bytes = 200\n\
        overhead_ms = 40\nloss = 0.0\nduty = 0.1";
    let mut rig = Rig::new(region_with(&[64; 4], &[(1, 2, FIBER), (2, 3, FIBER)], channel));
    evacuate(&mut rig, 9000, |_| [1, 2]);
    let key = (1 << 20..).map(key_number).find(|key| key.verifying_key().as_bytes()[0] == u8::MAX).unwrap();
    let (ann, bob) = (rig.resident(3), rig.absent_resident(key, 0));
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
