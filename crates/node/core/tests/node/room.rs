//! What was flagged as an emergency keeps its room, and no other mail waits for good behind absent people's.

use harbor_bundle::app::{Obstacle, ToApp, ToNode};
use harbor_bundle::{Class, Envelope, Kind, Lifetime};
use harbor_store::Faults;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{Rig, WIFI, region};

fn absent(rig: &mut Rig, home: usize) -> usize {
    let resident = rig.resident(home);
    rig.detach(resident);
    resident
}

fn percent_full(rig: &Rig, node: usize) -> u64 {
    let store = &rig.status(node).store;
    store.live_bytes * 100 / store.quota_bytes
}

/// Leaves no room for a text of any size.
fn fill_with_texts(rig: &mut Rig, node: usize) {
    let gone = absent(rig, node);
    for bytes in [8000, 16] {
        while {
            let from = rig.resident(node);
            std::iter::from_fn(|| rig.send(from, gone, Class::Normal, bytes).ok()).count() > 0
        } {}
    }
}

fn asks_again(rig: &mut Rig, app: usize) -> bool {
    std::mem::take(&mut rig.apps[app].heard).contains(&ToApp::Resubmit)
}

/// Photos, texts, receipts and repairs between people who are there, have left, or have moved and then left.
fn crowd(rig: &mut Rig, rng: &mut ChaCha8Rng, caller: usize) {
    let mut people = Vec::from_iter((0..12).map(|n| rig.resident(n % 3)));
    let gone = Vec::from_iter((0..9).map(|n| rig.resident(n % 3)));
    for &resident in &gone {
        rig.attach(resident, rng.random_range(0..3));
        rig.detach(resident);
    }
    people.extend([caller; 3]);
    for _ in 0..rng.random_range(0..600) {
        let from = people[rng.random_range(0..people.len())];
        let to =
            if rng.random_bool(0.8) { gone[rng.random_range(0..9)] } else { people[rng.random_range(0..12)] };
        let (kind, most_bytes) = match rng.random_range(0..10) {
            0 => (Kind::Bulk, 250_000),
            1 => (Kind::Receipt, 200),
            _ => (Kind::Normal, 8000),
        };
        let envelope = rig.seal(from, to, kind, rng.random_range(16..most_bytes));
        rig.submit(from, &envelope, None, rng.random_bool(0.3));
        rig.run_ms(rng.random_range(0..300));
    }
    let (class, to) = (Class::Bulk, rig.seal(caller, gone[0], Kind::Bulk, 16).to);
    let body_bytes = rng.random_range(0..400_000);
    rig.say(caller, ToNode::Admit { request: u64::MAX, class, body_bytes, to, lifetime: Lifetime::DEFAULT });
}

#[test]
fn every_emergency_finds_room_at_every_node_and_a_flood_leaves_some_for_a_first_call() {
    let mut fullest = 0;
    for seed in 0..40 {
        let (mut rig, mut rng) = (Rig::line(&[1; 3]), ChaCha8Rng::seed_from_u64(seed));
        let (ann, bob, desk) = (rig.resident(0), absent(&mut rig, 2), rig.resident(2));
        crowd(&mut rig, &mut rng, ann);
        fullest = fullest.max((0..3).map(|node| percent_full(&rig, node)).min().unwrap());

        // New ones and repeats, each until they are demoted.
        let mut sent = Vec::<Envelope>::new();
        for _ in 0..12 {
            let new = rig.send(ann, bob, Class::Emergency, rng.random_range(16..200));
            let repeat = rig.seal(ann, bob, Kind::Emergency, rng.random_range(16..200));
            rig.submit(ann, &repeat, None, true);
            sent.extend([new.unwrap_or_else(|refusal| panic!("seed {seed}: {refusal:?}")), repeat]);
        }
        rig.run_s(60);
        assert!(rig.tally(0, "submitted_demoted") > 0);
        assert!(sent.iter().all(|emergency| rig.apps[ann].has_saved(emergency)), "seed {seed}");

        if seed % 4 == 0 {
            let (pest, gone) = (rig.resident(0), Vec::from_iter((0..3).map(|home| absent(&mut rig, home))));
            // The last flood comes twice, as a file may leave after the first.
            for to in [2, 1, 0, 0].map(|home| gone[home]) {
                for _ in 0..3000 {
                    let emergency = rig.seal(pest, to, Kind::Emergency, 399);
                    rig.submit(pest, &emergency, None, false);
                }
                rig.run_s(30);
                // They have left this node, so its copies can make room for more.
                let saved = std::mem::take(&mut rig.apps[pest].heard);
                for word in saved.into_iter().filter(|_| rig.apps[to].home.index() > 0).collect::<Vec<_>>() {
                    if let ToApp::Saved { id, .. } = word {
                        rig.say(pest, ToNode::Release(id));
                    }
                }
                rig.run_s(5);
            }
            let copies_percent = (rig.status(0).mirrored_bytes * 100) >> 20;
            assert!(percent_full(&rig, 0) + copies_percent >= 80, "seed {seed}");
            let newcomer = rig.resident(0);
            let call = rig.send(newcomer, desk, Class::Emergency, 199).unwrap();
            rig.run_s(2);
            assert!(
                rig.apps[newcomer].has_saved(&call) && rig.apps[desk].copies_of(&call) > 0,
                "seed {seed}"
            );
        }

        // Only his own node is left to have them.
        rig.kill(0);
        rig.kill(1);
        rig.attach(bob, 2);
        rig.run_s(5);
        assert!(sent.iter().all(|emergency| rig.apps[bob].copies_of(emergency) > 0), "seed {seed}");
    }
    assert!(fullest >= 74, "{fullest}");
}

#[test]
fn a_photo_that_is_going_up_takes_no_room_from_an_emergency() {
    let mut rig = Rig::line(&[16]);
    let (ann, bob, cai, dee) = (rig.resident(0), rig.resident(0), rig.resident(0), absent(&mut rig, 0));
    let (class, to) = (Class::Bulk, rig.seal(ann, dee, Kind::Bulk, 16).to);
    rig.say(
        ann,
        ToNode::Admit { request: 99, class, body_bytes: 8_000_000, to, lifetime: Lifetime::DEFAULT },
    );
    rig.send(cai, dee, Class::Bulk, 8_000_000).unwrap();
    assert!(rig.send(ann, bob, Class::Emergency, 50).is_ok());
}

#[test]
fn emergencies_that_are_submitted_again_leave_the_allowance_for_new_ones() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob, desk) = (rig.resident(0), absent(&mut rig, 1), rig.resident(1));
    for _ in 0..30 {
        let old = rig.seal(ann, bob, Kind::Emergency, 50);
        rig.submit(ann, &old, None, true);
    }
    (0..10).for_each(|_| _ = rig.send(ann, desk, Class::Emergency, 50).unwrap());
    rig.run_s(1);
    assert_eq!(rig.apps[desk].deliveries().iter().filter(|delivery| delivery.urgent).count(), 10);
    assert!(!rig.apps[ann].heard.iter().any(|word| matches!(word, ToApp::Demoted(_))));
    assert_eq!(rig.tally(0, "submitted_demoted"), 20, "repeats have an allowance too");
}

#[test]
fn photos_for_absent_visitors_leave_their_home_room_for_texts() {
    for visitors in [1, 30] {
        let mut rig = Rig::line(&[512, 16, 16]);
        let (ann, cai, dee) = (rig.resident(0), rig.resident(1), rig.resident(1));
        let gone = Vec::from_iter((0..visitors).map(|_| rig.resident(1)));
        for &visitor in &gone {
            rig.attach(visitor, 2);
            rig.detach(visitor);
        }
        for &to in gone.iter().cycle().take(60) {
            rig.send(ann, to, Class::Bulk, 750_000).unwrap();
            rig.run_s(3);
        }
        rig.run_s(300);
        assert!(percent_full(&rig, 1) < if visitors == 1 { 41 } else { 70 }, "{}", percent_full(&rig, 1));
        assert!(rig.send(cai, dee, Class::Normal, 100).is_ok());
    }
}

#[test]
fn what_waits_for_an_absent_twin_shuts_out_neither_the_other_nor_anybody_else() {
    let mut rig = Rig::line(&[512, 16]);
    let (ann, (bob, ben), cai) = (rig.resident(0), rig.twins(1), rig.resident(1));
    rig.detach(ben);
    for count in 0..25 {
        let photo = rig.send(ann, bob, Class::Bulk, 750_000).unwrap();
        // A neighbour that has been refused may wait two turns of 15 s before it tries.
        rig.run_s(60);
        let copies = rig.apps[bob].copies_of(&photo);
        assert!(copies == 1 || copies > 1 && count < 10, "one that is refused is shown only once");
        rig.release(ann, photo.id());
    }
    assert!(percent_full(&rig, 1) < 41 && rig.send(cai, bob, Class::Normal, 100).is_ok());
    let (held, _) = (rig.held(1), rig.post(ann, ben, Kind::Normal));
    rig.run_s(1);
    assert_eq!(rig.held(1), held + 1, "photos leave their mailbox its share of texts");
}

#[test]
fn a_sealed_text_passes_a_full_node_unsaved_and_its_sender_is_told_why() {
    let mut rig = Rig::line(&[1, 64]);
    let (ann, bob, cai) = (rig.resident(0), rig.resident(1), absent(&mut rig, 0));
    fill_with_texts(&mut rig, 0);
    let held = rig.held(0);
    let [far, near] = [bob, cai].map(|to| rig.seal(ann, to, Kind::Normal, 3000));
    [&far, &near].into_iter().for_each(|text| rig.submit(ann, text, None, false));
    rig.run_s(5);
    for text in [&far, &near] {
        assert!(rig.apps[ann].heard.contains(&ToApp::Postponed { id: text.id(), cause: Obstacle::Room }));
        assert!(!rig.apps[ann].has_saved(text));
    }
    assert_eq!((rig.apps[bob].copies_of(&far), rig.held(0)), (1, held));

    // No copy is kept here, so it is the app that repairs it.
    assert!(!asks_again(&mut rig, ann));
    rig.run_s(30);
    assert!(asks_again(&mut rig, ann));
    [&far, &near].into_iter().for_each(|text| rig.submit(ann, text, None, false));
    rig.run_s(1);
    assert_eq!(rig.apps[bob].copies_of(&far), 2);
    rig.release(ann, far.id());
    rig.run_s(600);
    assert!(!asks_again(&mut rig, ann));

    rig.attach(cai, 0);
    rig.run_s(3);
    assert!(asks_again(&mut rig, ann));
    rig.submit(ann, &near, None, false);
    rig.run_s(1);
    assert!(rig.apps[cai].copies_of(&near) > 0);
}

#[test]
fn a_sender_is_told_when_it_is_the_disk_that_holds_a_message_up() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), absent(&mut rig, 0));
    rig.node(0).disk_mut().set_faults(Faults { syncs: true, ..Faults::default() });
    rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    let sent = [Kind::Normal, Kind::Emergency].map(|kind| rig.post(ann, bob, kind).id());
    rig.run_s(1);
    assert!(
        sent.iter().all(|&id| rig.apps[ann].heard.contains(&ToApp::Postponed { id, cause: Obstacle::Disk }))
    );
}

#[test]
fn emergencies_that_travel_as_bulk_wait_behind_no_refused_text_and_pass_a_failing_disk() {
    for is_failing in [false, true] {
        let mut rig = Rig::line(&[64, 1]);
        let (ann, bob) = (rig.resident(0), rig.resident(1));
        // Past a cut they might need the air, so the last of them are far over her share.
        rig.cut(0);
        rig.run_s(10);
        if is_failing {
            rig.node(1).disk_mut().set_faults(Faults { syncs: true, ..Faults::default() });
            rig.post(bob, bob, Kind::Normal);
        } else {
            rig.detach(bob);
            (0..300).for_each(|_| _ = rig.send(ann, bob, Class::Normal, 8000).unwrap());
        }
        let before = rig.tally(0, "submitted_excess");
        let sent = Vec::from_iter((0..120).map(|_| rig.send(ann, bob, Class::Emergency, 199).unwrap()));
        assert!(rig.tally(0, "submitted_excess") > before);
        rig.restore(0);
        rig.run_s(if is_failing { 8 } else { 120 });
        rig.kill(0);
        rig.attach(bob, 1);
        rig.run_s(1);
        assert!(sent.iter().all(|emergency| rig.apps[bob].copies_of(emergency) > 0), "{is_failing}");
    }
}

#[test]
fn a_node_that_a_flood_of_emergencies_has_filled_still_passes_texts_and_answers() {
    let mut rig = Rig::line(&[64, 1, 64]);
    let (ann, pest, desk, bob) = (rig.resident(0), rig.resident(1), rig.resident(1), rig.resident(2));
    let gone = absent(&mut rig, 1);
    (0..9000).for_each(|_| _ = rig.post(pest, gone, Kind::Emergency));
    rig.run_s(5);
    assert!(percent_full(&rig, 1) > 85);
    for _ in 0..100 {
        let sent = [(ann, bob, Kind::Normal), (bob, ann, Kind::Receipt), (desk, ann, Kind::UrgentReceipt)]
            .map(|(from, to, kind)| (from, to, rig.post(from, to, kind)));
        rig.run_s(5);
        for (from, to, envelope) in sent {
            assert!(rig.apps[to].copies_of(&envelope) > 0, "{:?}", envelope.kind);
            rig.release(from, envelope.id());
        }
    }
}

#[test]
fn texts_that_are_submitted_again_for_someone_present_take_no_room_from_emergencies() {
    let mut rig = Rig::line(&[1]);
    let ann = rig.resident(0);
    for bytes in [[8000; 20], [100; 20]].concat() {
        let (from, to) = (rig.resident(0), rig.resident(0));
        for _ in 0..10 {
            let text = rig.seal(from, to, Kind::Normal, bytes);
            rig.submit(from, &text, None, true);
        }
        rig.run_s(1);
    }
    assert!(percent_full(&rig, 0) >= 80);
    let bob = absent(&mut rig, 0);
    for _ in 0..30 {
        let emergency = rig.send(ann, bob, Class::Emergency, 199).unwrap();
        assert!(rig.apps[ann].has_saved(&emergency));
    }
}

#[test]
fn files_that_were_to_pass_and_have_stayed_leave_room_for_texts_also_after_a_restart() {
    let mut rig = Rig::line(&[64, 16, 16]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    for _ in 0..3 {
        let gone = absent(&mut rig, 2);
        rig.send(ann, gone, Class::Bulk, 7_000_000).unwrap();
        rig.run_s(120);
    }
    assert!(percent_full(&rig, 1) > 82);
    for _ in 0..2 {
        let cai = rig.resident(1);
        let (text, receipt) = (rig.post(ann, bob, Kind::Normal), rig.post(bob, ann, Kind::UrgentReceipt));
        let local = rig.send(cai, bob, Class::Normal, 100).unwrap();
        rig.run_s(5);
        assert!(rig.apps[bob].copies_of(&text) > 0 && rig.apps[ann].copies_of(&receipt) > 0);
        assert!(rig.apps[cai].has_saved(&local));
        rig.restart(1);
        rig.run_s(60);
    }
}

#[test]
fn small_neighbours_never_wait_on_each_other_for_good() {
    cross_two_small_relays(false);
}

#[test]
fn neighbours_with_tiny_stores_never_wait_on_each_other_for_good() {
    cross_two_small_relays(true);
}

fn cross_two_small_relays(is_tiny: bool) {
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut line = region(&[64, 1, 1, 64], &[(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI)]);
        line.nodes[1..3].iter_mut().filter(|_| is_tiny).for_each(|relay| relay.storage_bytes = 30 << 10);
        let mut rig = Rig::new(line);
        let people = [0, 3].map(|home| Vec::from_iter((0..4).map(|_| rig.resident(home))));
        let (kind, sizes, count) = match seed % 3 {
            _ if is_tiny => (Kind::Normal, 100..8000, 40),
            0 => (Kind::Bulk, 400_000..440_000, 12),
            1 => (Kind::Bulk, 20_000..440_000, 20),
            _ => (Kind::Normal, 2000..8000, 600),
        };
        // The relays fill while their link is cut, or as the mail comes.
        let is_cut = seed % 2 == 0;
        if is_cut {
            rig.cut(1);
        }
        let mut sent = Vec::new();
        for number in 0..count {
            let [from, to] = [number % 2, 1 - number % 2].map(|side| people[side][rng.random_range(0..4)]);
            let envelope = rig.seal(from, to, kind, rng.random_range(sizes.clone()));
            rig.submit(from, &envelope, None, false);
            sent.push((from, to, envelope));
            rig.run_ms(rng.random_range(0..20));
        }
        rig.run_s(10);
        rig.restore(1);
        // What they hold then has long been refused when more comes.
        if seed % 4 == 0 {
            [0, 2].into_iter().for_each(|link| rig.cut(link));
            rig.run_s(120);
            [0, 2].into_iter().for_each(|link| rig.restore(link));
        }
        for _ in 0..240 {
            rig.run_s(1);
            for (from, _, envelope) in
                Vec::from_iter(sent.extract_if(.., |(_, to, it)| rig.apps[*to].copies_of(it) > 0))
            {
                rig.say(from, ToNode::Release(envelope.id()));
            }
        }
        assert_eq!(
            sent.len(),
            0,
            "seed {seed}: the relays are {:?}% full",
            [1, 2].map(|node| percent_full(&rig, node))
        );
    }
}
