//! Cards, strangers, blocking, changed keys, moves, and a desk that everyone writes to.

use harbor_bundle::app::Attach;
use harbor_bundle::{Class, ResidentKey};
use harbor_client::{Card, CardError, Client, Draft, Error, Event, PrintedCard, Trust, safety_number};
use harbor_region::{NodeId, OperatorId, Region};
use rand::{RngExt, SeedableRng};

use crate::world::*;

fn region(home: &str) -> Region {
    let node = format!("{{ name = '{home}', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 }}");
    Region::parse(&format!("name = 'test'\nnode = [{node}]")).expect("a sound region")
}

fn printed(key: ResidentKey, is_walk_up: bool) -> PrintedCard {
    PrintedCard::new(Card { key, home: NodeId(0) }, is_walk_up, &OperatorId([1; 32]), &region("quay"))
}

#[test]
fn a_card_is_good_only_in_its_own_region() {
    let card: PrintedCard = printed(identity(A).card().key, true).to_string().parse().unwrap();
    let check = |operator, home| card.check(&OperatorId([operator; 32]), &region(home));
    assert!(card.is_walk_up && check(1, "quay") == Ok(card.card));
    assert_eq!([check(2, "quay"), check(1, "pier")], [Err(CardError::OtherRegion); 2]);
    assert_eq!(card.to_string().replacen('3', "4", 1).parse::<PrintedCard>(), Err(CardError::Version));
}

#[test]
fn a_walk_up_identity_is_marked_by_its_first_message() {
    let mut world = World::strangers(3);
    let mut walk_up = identity(A);
    walk_up.is_walk_up = true;
    world.apps[A] = Client::open(walk_up, Phone::default(), [1; 32], world.now).unwrap();
    world.move_to(A, Some(HOME));
    let card = world.card(A);
    world.apps[C].add_contact(card, "Ana").unwrap();
    for to in [B, C] {
        world.send(A, to, "hello");
        world.flush();
        assert!(world.apps[to].contacts().unwrap()[0].is_walk_up);
    }
    assert!(world.apps[A].contacts().unwrap().iter().all(|contact| !contact.is_walk_up));
}

#[test]
fn a_card_survives_retyping_but_no_mistake() {
    let card = printed(identity(A).card().key, false);
    let text = card.to_string();
    assert_eq!(text.len(), 80);
    assert_eq!(format!(" {}-\r\n{} ", &text[..30], &text[30..].to_lowercase()).parse(), Ok(card));
    assert_eq!("hello".parse::<PrintedCard>(), Err(CardError::Prefix));
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5000 {
        let mut letters: Vec<char> = text.chars().collect();
        letters[rng.random_range(0..80)] =
            if rng.random() { rng.random_range('0'..='Z') } else { rng.random() };
        letters.truncate(rng.random_range(0..200));
        let typed: String = letters.into_iter().collect();
        assert_eq!(typed.parse::<PrintedCard>().is_ok(), typed.eq_ignore_ascii_case(&text), "{typed}");
    }
}

#[test]
fn a_key_of_low_order_is_refused() {
    let card = Card { key: ResidentKey([0; 32]), home: HOME };
    assert_eq!(printed(card.key, false).to_string().parse::<PrintedCard>(), Err(CardError::Key));
    assert!(matches!(World::strangers(1).apps[A].add_contact(card, "x"), Err(Error::UnusableKey)));
}

#[test]
fn a_safety_number_is_the_same_on_both_sides_and_differs_for_an_impostor() {
    let [a, b, c] = [A, B, C].map(|who| identity(who).card().key);
    assert_eq!(safety_number(&a, &b), safety_number(&b, &a));
    assert_ne!(safety_number(&a, &b), safety_number(&a, &c));
    assert_eq!(safety_number(&a, &b).len(), 12 * 6 - 1);
}

#[test]
fn a_stranger_is_shown_until_blocked() {
    let mut world = World::strangers(2);
    let key = world.card(A).key;
    world.send(A, B, "hello");
    world.flush();
    let [.., Event::Contact(contact), Event::Shown { .. }] = world.history(B) else { panic!("no stranger") };
    assert_eq!((contact.card.key, contact.trust), (key, Trust::Stranger));

    world.apps[B].set_trust(world.now, &key, Trust::Blocked).unwrap();
    world.pump(B);
    world.restart(B);
    let id = world.send(A, B, "unwanted");
    world.calm(5);
    assert_eq!(world.screen(B, A), ["hello"]);
    assert!(!world.is_delivered(A, id));

    world.apps[B].set_trust(world.now, &key, Trust::Accepted).unwrap();
    world.pump(B);
    world.restart(B);
    world.calm(1);
    assert_eq!(world.screen(B, A), ["hello"]);
    let wanted = world.send(A, B, "wanted");
    world.calm(5);
    let screen = world.screen(B, A);
    assert!(screen.ends_with(&["wanted".into()]) && !screen.contains(&"unwanted".into()), "{screen:?}");
    assert!(world.is_delivered(A, wanted) && !world.is_delivered(A, id));
}

#[test]
fn texts_by_radio_from_a_blocks_last_minutes_are_discarded_or_labelled_however_fresh_their_copies_look() {
    let mut world = World::friends();
    world.outlook = BUSY;
    let key = world.card(A).key;
    world.apps[B].set_trust(world.now, &key, Trust::Blocked).unwrap();
    world.wait(secs(10));
    let unwanted = ["one", "two", "three"].map(|text| {
        world.send(A, B, text);
        world.take_one()
    });
    world.hand(B, &unwanted[0]);
    world.hand(B, &unwanted[2]);
    world.wait(secs(10));
    world.apps[B].set_trust(world.now, &key, Trust::Accepted).unwrap();
    world.pump(B);
    world.restart(B);
    world.wait(secs(10));
    for parcel in unwanted {
        world.hand(B, &Parcel { written: world.now, ..parcel });
    }
    world.send(A, B, "wanted");
    world.flush();
    assert_eq!(world.screen(B, A), ["?", "two", "?", "wanted"]);
    let labelled = world.history(B).iter().filter(|event| matches!(event, Event::MayBeFromBlock { .. }));
    assert_eq!(Vec::from_iter(labelled), [&Event::MayBeFromBlock { from: key, pos: 2 }]);
}

#[test]
fn a_new_key_under_a_known_name_is_reported_and_is_not_verified() {
    let mut world = World::friends();
    let (old, new) = (world.card(B), world.card(C));
    world.apps[A].add_contact(old, "Mum").unwrap();
    world.apps[A].set_trust(world.now, &old.key, Trust::Verified).unwrap();
    world.apps[A].add_contact(new, "Mum").unwrap();
    world.pump(A);
    assert!(world.history(A).contains(&Event::KeyChanged { name: "Mum".into(), old: old.key, new: new.key }));
    let contacts: Vec<_> = world.apps[A].contacts().unwrap().into_iter().map(|c| (c.name, c.trust)).collect();
    assert_eq!(contacts, [(String::new(), Trust::Verified), ("Mum".into(), Trust::Accepted)]);
}

#[test]
fn each_move_is_signed_once_with_a_later_stamp() {
    let mut world = World::strangers(1);
    world.move_to(A, Some(NodeId(7)));
    world.restart(A);
    world.move_to(A, Some(HOME));
    world.restore(A, world.backup(A), true);
    let [at_home, moved, restarted, returned, restored] = &world.attaches[..] else {
        panic!("five attachments")
    };
    assert_eq!((at_home.note, moved.has_moved), (None, true));
    assert_eq!(*restarted, Attach { has_moved: false, ..moved.clone() });
    assert_eq!([moved.previous, returned.previous], [Some(HOME), Some(NodeId(7))]);
    let notes = [moved, returned, restored].map(|attach| attach.note.unwrap());
    assert_eq!(notes.map(|note| note.at), [NodeId(7), HOME, HOME]);
    assert!(
        notes.iter().all(|note| note.is_authentic()) && notes.is_sorted_by(|a, b| a.stamp_ms < b.stamp_ms)
    );
}

#[test]
fn a_contact_is_told_of_each_move_once() {
    let mut world = World::friends();
    for (node, hint, first) in [(NodeId(700), Some(NodeId(700)), 29), (HOME, None, 31)] {
        world.move_to(A, Some(node));
        for overhead in [first, 23] {
            world.send(A, B, "here");
            let text = world.take_one();
            assert_eq!(text.overhead("here"), overhead);
            world.hand(B, &text);
            assert_eq!(world.air[0].seen_at, hint);
            world.flush();
        }
    }
}

#[test]
fn an_app_that_its_node_has_detached_attaches_again() {
    let mut world = World::friends();
    world.tell(A, harbor_bundle::app::ToApp::Detached);
    let id = world.send(A, B, "hello");
    assert!(world.air.is_empty());
    world.calm(1);
    assert!(world.is_delivered(A, id));
}

#[test]
fn a_desk_opens_each_of_thousands_of_conversations_at_the_first_try() {
    const CALLERS: usize = 2000;
    let mut world = World::strangers(CALLERS + 1);
    world.outlook = BUSY;
    for text in ["help", "still here"] {
        for caller in 1..=CALLERS {
            let id = world.send_as(caller, A, Class::Emergency, text, Draft::DEFAULT_LIFETIME);
            let call = world.take_air().pop().unwrap();
            assert!(call.overhead(text) <= if text == "help" { 58 } else { 26 });
            world.hand(A, &call);
            let receipt = world.take_one();
            world.hand(caller, &receipt);
            assert!(world.is_delivered(caller, id));
        }
        assert_eq!(world.apps[A].stats().decryptions, CALLERS as u64);
        world.restart(A);
    }
    let bytes = world.apps[A].storage().records.bytes() / CALLERS;
    assert!(bytes < 260, "{bytes}");
}
