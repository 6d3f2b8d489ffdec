//! Only a dispatcher's own key stands for their desk, and calls outlast an upgrade.

use std::collections::BTreeSet;

use harbor_bundle::app::{ToApp, ToNode, Untaken};
use harbor_bundle::{Call, Envelope, Kind, Lifetime};
use harbor_calls::{FromDesk, ToDesk};
use harbor_region::{Desk, NodeId};
use harbor_store::{Config, MemoryDisk, Store};

use crate::rig::{Manner, Rig, WIFI, region};

/// The near dispatcher, a resident with her hint, the far dispatcher and a caller, and a call for the near one.
fn desk_with_twin() -> (Rig, [usize; 4], Envelope) {
    let settle = |rig: &mut Rig| (rig.twins(0), rig.resident(1), rig.resident(0));
    let mut first = Rig::line(&[64; 2]);
    let ((near, _), far, _) = settle(&mut first);
    let mut region = region(&[64; 2], &[(0, 1, WIFI)]);
    let desk = |(who, home): (usize, u16)| Desk {
        name: who.to_string(),
        key: first.apps[who].key().0,
        home: NodeId::numbered(home),
    };
    region.desks = [(near, 0), (far, 1)].map(desk).into();

    let mut rig = Rig::new(region);
    let ((near, twin), far, caller) = settle(&mut rig);
    let (to, sealed) = (rig.apps[near].key().mailbox(NodeId(0)), vec![Call::TICKETED; 40].into());
    (
        rig,
        [near, twin, far, caller],
        Envelope { to, kind: Kind::Emergency, lifetime: Lifetime::DEFAULT, sealed },
    )
}

fn has_call(rig: &Rig, who: usize) -> bool {
    rig.apps[who].deliveries().iter().any(|it| Call::of(&it.envelope).is_some())
}

#[test]
fn wherever_a_desks_twin_is_a_call_goes_on_only_if_its_dispatcher_does_not_take_it() {
    let cases =
        [(Manner::Greedy, false), (Manner::Honest, false), (Manner::Silent, false), (Manner::Silent, true)];
    for ((manner, leaves), origin) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        for twin_at in [Some(0), Some(1), None] {
            let (mut rig, [near, twin, far, caller], call) = desk_with_twin();
            rig.apps[near].manner = manner;
            rig.detach(twin);
            twin_at.into_iter().for_each(|node| rig.attach(twin, node));
            rig.attach(caller, origin);
            rig.run_s(5);
            rig.submit(caller, &call, None, false);
            rig.run_s(1);
            if leaves {
                rig.detach(near);
            }
            rig.run_s(20);
            assert!(has_call(&rig, near));
            assert_eq!(has_call(&rig, far), manner != Manner::Greedy, "{origin}, {leaves}, {twin_at:?}");
        }
    }
}

#[test]
fn a_resident_with_a_desks_hint_takes_none_of_its_calls() {
    let (mut rig, [near, twin, far, caller], call) = desk_with_twin();
    rig.wipe(0);
    rig.run_s(10);
    [near, twin, far].into_iter().for_each(|app| rig.apps[app].manner = Manner::Greedy);
    rig.attach(twin, 0);
    rig.attach(caller, 1);
    rig.submit(caller, &call, None, false);
    rig.run_s(2);
    assert!(has_call(&rig, far));
    rig.release(caller, call.id());
    rig.attach(near, 0);
    assert_eq!(rig.apps[near].copies_of(&call), 1);
}

/// Her app lists it again after each answer, and each question may draw one.
#[test]
fn listing_an_untaken_call_again_brings_no_more_questions() {
    let questions = |lists_again: bool| {
        let mut rig = Rig::line(&[64; 2]);
        let (desk, caller) = (rig.resident(0), rig.resident(1));
        let (desk, name) = (rig.apps[desk].key().mailbox(NodeId(0)), *b"its name");
        let call = Untaken { name, desk, words: vec![(name, vec![Call::TICKETED; 40].into())] };
        rig.kill(0);
        for round in 0..60 {
            if round == 0 || lists_again {
                rig.say(caller, ToNode::Untaken(vec![call.clone()]));
            }
            rig.run_s(180);
        }
        rig.tally(1, "untaken_calls_sent")
    };
    let unprompted = questions(false);
    assert!((3..10).contains(&unprompted), "{unprompted}");
    assert_eq!(questions(true), unprompted);
}

/// The bytes are those of 0.4.0, which kept a record for each open word, with a letter if it was taken.
#[test]
fn the_open_calls_of_an_earlier_release_stay_open_and_only_the_untaken_one_moves() {
    let settle = |rig: &mut Rig| [0, 1].map(|home| rig.resident(home));
    let (mut first, mut region) = (Rig::line(&[64; 2]), region(&[64; 2], &[(0, 1, WIFI)]));
    let desks = settle(&mut first).into_iter().zip((0..).map(NodeId));
    region.desks =
        desks.map(|(who, home)| Desk { name: who.to_string(), key: first.apps[who].key().0, home }).collect();
    let mut rig = Rig::new(region);
    let [maria, pat] = settle(&mut rig);
    let her = &rig.apps[maria].key().0[..8];
    let claim = [b"is taken", &her[..4]].concat();
    let mut store =
        Store::open(MemoryDisk::default(), Config { quota_bytes: 1 << 20, seed: 1 }, |_, _| {}).unwrap();
    store.put(&[b"\x09is taken", her, b"\x05taken\x01\x06letter\x05\x00\x3c\x00\x07"].concat()).unwrap();
    store.put(&[b"\x09untaken!", her, b"\x03new\x00\x05\x00\x3c\x00\x00"].concat()).unwrap();
    let _ = store.drive(0);
    rig.kill(0);
    rig.start(0, store.into_disk());
    rig.run_s(10);
    rig.restart(0);
    rig.run_s(90);
    let mut contents = |who, node| {
        rig.attach(who, node);
        rig.say(who, ToNode::Calls(FromDesk::Has(Vec::new())));
        rig.run_s(1);
        let calls = rig.apps[who].heard.drain(..).filter_map(|word| match word {
            ToApp::Calls(ToDesk::Join(_, call)) => Some(call),
            _ => None,
        });
        let parts =
            calls.flat_map(|call| call.words.into_values().flat_map(|word| word.sealed).chain(call.replies));
        Vec::from_iter(BTreeSet::from_iter(parts))
    };
    assert_eq!(contents(pat, 1), ["new"]);
    assert_eq!(contents(maria, 0), [&claim[..], b"letter", b"new", b"taken"]);
}

#[test]
fn another_logs_open_call_is_taken_in_unless_it_is_here_or_has_later_marks() {
    const OPEN: &[u8] = b"\x09its namedispatch\x04call\x01\x06letter\x05\x00\x3c\x00\x07";
    let marks = |version| [b"\x0acolleaguits name\x05\x00", &[version][..], b"\x06letter"].concat();
    let is_taken_in = |here: Option<Vec<u8>>, there: Option<Vec<u8>>| {
        let config = Config { quota_bytes: 1 << 20, seed: 1 };
        let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
        here.iter().for_each(|record| _ = store.put(record).unwrap());
        let _ = store.drive(0);
        let mut rig = Rig::line(&[64]);
        rig.kill(0);
        rig.start(0, store.into_disk());
        rig.run_s(1);
        let now = rig.now;
        rig.node(0).take_orphan_records(now, &Vec::from_iter(there.into_iter().chain([OPEN.into()])));
        rig.resident(0);
        let mut is_there = false;
        let find = |_, record: &[u8]| is_there |= record.windows(5).any(|bytes| bytes == b"\x04call");
        Store::open(rig.kill(0), Config { quota_bytes: 1 << 20, seed: 1 }, find).unwrap();
        is_there
    };
    let clock_at = |days: u64| [&[4], &(days * 86_400_000).to_be_bytes()[2..]].concat();
    assert!(
        [None, Some(marks(7)), Some(clock_at(13)), Some(clock_at(15))]
            .into_iter()
            .all(|here| is_taken_in(here, None))
    );
    let resealed = [&OPEN[..18], b"CALL", &OPEN[22..]].concat();
    assert!(![resealed, marks(8)].into_iter().any(|here| is_taken_in(Some(here), None)));
    assert!(is_taken_in(None, Some(marks(7))) && !is_taken_in(None, Some(marks(8))));
}
