//! What an app may not do, and input that makes no sense.

use std::time::Duration;

use harbor_bundle::app::{Attach, Submit, ToApp, ToNode, Train};
use harbor_bundle::{BundleId, Class, Envelope, Kind, Lifetime, Mailbox, ResidentKey, Whereabouts};
use harbor_region::{Desk, NodeId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{Manner, Rig, key_number, region};

/// Opens the app's slot afresh, and answers the challenge with an `Attach` that the test may alter.
fn attach_with(rig: &mut Rig, app: usize, node: usize, alter: impl FnOnce(&mut Attach)) {
    rig.apps[app].manner = Manner::Silent;
    rig.attach(app, node);
    let it = &rig.apps[app];
    let Some(ToApp::Challenge(challenge)) = it.heard.last() else { panic!("no challenge") };
    let proof = challenge.prove(&it.signing, it.home);
    let mut attach =
        Attach { key: it.key(), home: it.home, proof, note: None, previous: None, has_moved: false };
    alter(&mut attach);
    rig.say(app, ToNode::Attach(Box::new(attach)));
    rig.run_ms(100);
}

fn urgent_deliveries(rig: &Rig, app: usize) -> usize {
    rig.apps[app].deliveries().iter().filter(|delivery| delivery.urgent).count()
}

#[test]
fn nobody_collects_mail_without_the_key() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob, eve) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.detach(bob);
    rig.post(ann, bob, Kind::Normal);
    let key = rig.apps[bob].key();
    attach_with(&mut rig, eve, 0, |attach| attach.key = key);
    assert_eq!(rig.apps[eve].heard.last(), Some(&ToApp::Detached));
    assert!(rig.apps[eve].deliveries().is_empty());
    assert_eq!(rig.tally(0, "bad_attach_proof"), 1);
}

#[test]
fn an_altered_or_replayed_note_moves_no_mail() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob, eve) = (rig.resident(0), rig.resident(0), rig.resident(0));
    let old = Whereabouts::sign(&rig.apps[bob].signing, NodeId(0), NodeId(2), 1);
    rig.attach(bob, 1);
    rig.detach(bob);
    let altered = Whereabouts { stamp_ms: u64::MAX, ..old };
    for (app, note) in [(eve, old), (eve, altered), (bob, old), (bob, altered)] {
        attach_with(&mut rig, app, 2, |attach| attach.note = Some(note));
        rig.detach(app);
    }
    rig.post(ann, bob, Kind::Receipt);
    rig.run_s(1);
    assert_eq!((rig.held(1), rig.tally(2, "forged_note")), (1, 1));
}

#[test]
fn a_second_device_displaces_the_first_and_an_older_note_is_shown_the_later() {
    let mut rig = Rig::line(&[64; 2]);
    let (first, second) = (rig.resident(0), rig.resident(0));
    rig.apps[second].signing = rig.apps[first].signing.clone();
    rig.attach(second, 0);
    assert_eq!(rig.apps[first].heard.last(), Some(&ToApp::Displaced));
    rig.attach(second, 1);
    rig.attach(first, 0);
    let heard = &rig.apps[first].heard[..];
    assert!(matches!(heard, [.., ToApp::LaterNote(note), ToApp::Attached] if note.at == NodeId(1)));
}

#[test]
fn a_proof_that_comes_late_on_an_abandoned_link_displaces_nobody() {
    let mut rig = Rig::line(&[64]);
    let (stalled, again, ann) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.apps[again].signing = rig.apps[stalled].signing.clone();
    rig.apps[stalled].manner = Manner::Silent;
    rig.attach(stalled, 0);
    let it = &rig.apps[stalled];
    let Some(ToApp::Challenge(challenge)) = it.heard.last() else { panic!("no challenge") };
    let proof = challenge.prove(&it.signing, it.home);
    let late = Attach { key: it.key(), home: it.home, proof, note: None, previous: None, has_moved: false };
    rig.attach(again, 0);
    rig.say(stalled, ToNode::Attach(Box::new(late)));
    rig.post(ann, again, Kind::Emergency);
    rig.run_s(1);
    assert!(!rig.apps[again].heard.contains(&ToApp::Displaced));
    assert_eq!(rig.apps[again].deliveries().len(), 1);
}

#[test]
fn minted_notes_fill_no_store_and_hide_nobody() {
    let mut rig = Rig::line(&[1; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.attach(bob, 1);
    let eve = rig.resident(0);
    for number in 0..2000 {
        rig.apps[eve].signing = key_number(10_000 + number);
        let note = Whereabouts::sign(&rig.apps[eve].signing, NodeId(0), NodeId(2), 1);
        attach_with(&mut rig, eve, 2, |attach| attach.note = Some(note));
    }
    assert!((0..3).all(|node| rig.status(node).store.live_bytes < 100_000));
    rig.restart(0);
    rig.attach(ann, 0);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(8);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
}

#[test]
fn only_the_sender_can_release_a_message() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob, eve) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.submit(eve, &text, None, false);
    rig.release(eve, text.id());
    assert_eq!((rig.held(0), rig.tally(0, "release_by_another")), (1, 1));
}

#[test]
fn emergencies_past_the_allowance_still_arrive_as_texts() {
    let mut rig = Rig::line(&[64; 2]);
    let (pest, desk) = (rig.resident(0), rig.resident(1));
    let send = |rig: &mut Rig, from, to| {
        let emergency = rig.send(from, to, Class::Emergency, 100).unwrap();
        rig.run_ms(20);
        rig.release(from, emergency.id());
    };
    (0..30).for_each(|_| send(&mut rig, pest, desk));
    assert_eq!((rig.apps[desk].deliveries().len(), urgent_deliveries(&rig, desk)), (30, 10));
    rig.run_s(61);
    (0..5).for_each(|_| send(&mut rig, pest, desk));
    assert_eq!(urgent_deliveries(&rig, desk), 11);

    (0..30).for_each(|_| send(&mut rig, desk, pest));
    assert_eq!(urgent_deliveries(&rig, pest), 10 + 11, "each emergency received earns a reply");
    rig.cut(0);
    rig.run_s(10);
    let demoted = rig.tally(1, "submitted_demoted");
    (0..12).for_each(|_| _ = rig.post(desk, pest, Kind::UrgentReceipt));
    rig.run_s(1);
    assert_eq!(rig.tally(1, "submitted_demoted"), demoted + 1, "and one urgent receipt");
}

#[test]
fn writing_to_oneself_or_attaching_again_earns_no_emergencies() {
    let mut rig = Rig::line(&[64; 2]);
    let (eve, ann) = (rig.resident(0), rig.resident(1));
    for _ in 0..100 {
        rig.post(eve, eve, Kind::Emergency);
        rig.run_ms(20);
    }
    assert_eq!(rig.tally(0, "submitted"), 10);

    rig.post(ann, eve, Kind::Emergency);
    for _ in 0..20 {
        attach_with(&mut rig, eve, 0, |_| {});
    }
    assert!(urgent_deliveries(&rig, eve) >= 30, "it was handed the emergency each time");
    (0..20).for_each(|_| _ = rig.post(eve, ann, Kind::Emergency));
    rig.run_ms(100);
    assert_eq!(rig.tally(0, "submitted"), 11);
}

#[test]
fn asking_leave_and_submitting_nothing_costs_nobody_else_their_room() {
    let mut rig = Rig::line(&[16]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    let (to, lifetime) = (rig.apps[bob].key().mailbox(rig.apps[bob].home), Lifetime::DEFAULT);
    for _ in 0..4 {
        let pest = rig.resident(0);
        let asks = [(Class::Bulk, 8 << 20, 1), (Class::Normal, 8192, 500), (Class::Emergency, 199, 9000)];
        let asks =
            asks.into_iter().flat_map(|(class, bytes, count)| std::iter::repeat_n((class, bytes), count));
        for (request, (class, body_bytes)) in (0..).zip(asks) {
            rig.say(pest, ToNode::Admit { request, class, body_bytes, to, lifetime });
        }
    }
    rig.run_s(1);
    for (class, bytes) in [(Class::Emergency, 50), (Class::Normal, 8000), (Class::Bulk, 4 << 20)] {
        let sent = rig.send(ann, bob, class, bytes).unwrap();
        assert!(rig.apps[ann].has_saved(&sent));
    }
}

#[test]
fn a_listed_desk_has_fifty_times_the_allowance() {
    let mut region = region(&[64], &[]);
    let key = ResidentKey::of(&key_number(0)).0;
    region.desks.push(Desk { name: "dispatch".into(), key, home: NodeId(0) });
    let mut rig = Rig::new(region);
    let (desk, bob) = (rig.resident(0), rig.resident(0));
    (0..600).for_each(|_| _ = rig.post(desk, bob, Kind::Emergency));
    rig.run_s(1);
    assert_eq!((rig.apps[bob].deliveries().len(), urgent_deliveries(&rig, bob)), (600, 500));
}

#[test]
fn arbitrary_packets_stop_no_honest_message() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut rig = Rig::line(&[4; 2]);
    let (ann, bob, eve) = (rig.resident(0), rig.resident(1), rig.resident(0));
    let nowhere = NodeId::numbered(u16::MAX);
    let note = Whereabouts::sign(&rig.apps[eve].signing, nowhere, NodeId(0), u64::MAX);
    rig.apps[eve].home = nowhere;
    attach_with(&mut rig, eve, 0, |attach| (attach.note, attach.previous) = (Some(note), Some(NodeId(999))));
    for _ in 0..3000 {
        let node = NodeId(if rng.random() { rng.random_range(0..3) } else { rng.random() });
        let (lifetime, request) = (Lifetime(rng.random()), rng.random_range(0..4));
        let class = [Class::Emergency, Class::Normal, Class::Bulk][rng.random_range(0..3)];
        let sealed = (0..rng.random_range(0..500)).map(|_| rng.random::<u8>()).collect();
        let (to, kind) = (Mailbox { home: node, hint: rng.random() }, Kind::ALL[rng.random_range(0..6)]);
        let packet = match rng.random_range(0..7) {
            0 => ToNode::Admit {
                request,
                class,
                body_bytes: rng.random::<u32>() >> rng.random_range(0..32),
                to,
                lifetime,
            },
            1 => ToNode::Release(BundleId(rng.random())),
            2 => ToNode::Taken(request),
            3 => ToNode::AskOutlook(node),
            4 => ToNode::AskWay(to),
            _ => ToNode::Submit(Submit {
                request: Some(request),
                envelope: Envelope { to, kind, lifetime, sealed },
                age: Duration::from_secs(rng.random::<u64>() >> rng.random_range(0..64)),
                again: rng.random(),
                seen_at: rng.random::<bool>().then(|| NodeId(rng.random())),
                train: rng
                    .random::<bool>()
                    .then(|| Train { earlier: Vec::new(), sealed: vec![0; 40].into() }),
                reader: None,
            }),
        };
        rig.say(eve, packet);
        rig.run_ms(100);
    }
    rig.restart(0);
    rig.attach(ann, 0);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(8);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
}
