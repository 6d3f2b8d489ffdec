//! Emergencies to strangers, which go under an alias while no IP path is up.

use harbor_bundle::{Class, ResidentKey};
use harbor_client::{Body, Card, Draft, Event, MessageId, Trust};

use crate::world::*;

fn busy_strangers() -> World {
    let mut world = World::strangers(3);
    world.outlook = BUSY;
    world
}

/// The emergency, and the word of who sent it.
fn call_out(world: &mut World, from: usize, text: &str) -> (MessageId, Parcel, Vec<Parcel>) {
    let id = world.send_as(from, B, Class::Emergency, text, Draft::DEFAULT_LIFETIME);
    let mut air = world.take_air();
    (id, air.pop().unwrap(), air)
}

fn last_sender(world: &World, who: usize) -> Card {
    world.apps[who].contacts().unwrap().pop().unwrap().card
}

fn write_to(world: &mut World, from: usize, to: Card, text: &str) -> MessageId {
    let id = MessageId(1000 + world.history(from).len() as u64);
    let body = Body::pack(Class::Normal, text.as_bytes());
    world.apps[from].send(world.now, Draft { id, to, body, lifetime: Draft::DEFAULT_LIFETIME }).unwrap();
    world.pump(from);
    id
}

fn identified(world: &World, who: usize) -> Vec<ResidentKey> {
    let key = |event: &Event| if let Event::Identified { key, .. } = event { Some(*key) } else { None };
    world.history(who).iter().filter_map(key).collect()
}

#[test]
fn it_costs_58_bytes_and_holds_no_part_of_the_senders_key() {
    let mut world = busy_strangers();
    let (_, first, _) = call_out(&mut world, A, "help");
    let (_, second, identity) = call_out(&mut world, A, "still here");
    assert_eq!((first.overhead("help"), second.overhead("still here"), identity.len()), (58, 62, 0));
    let key = world.card(A).key.0;
    assert!(!first.envelope.sealed.windows(4).any(|bytes| key.windows(4).any(|part| part == bytes)));
    world.send_as(A, C, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    assert_ne!(world.air.last().unwrap().envelope.sealed[..32], first.envelope.sealed[..32]);
}

#[test]
fn the_two_can_talk_before_the_identity_comes_and_go_on_after_it() {
    let mut world = busy_strangers();
    let (id, help, identity) = call_out(&mut world, A, "help");
    assert!(world.hand(B, &help));
    let stand_in = last_sender(&world, B);
    assert!(stand_in.key.is_stand_in() && stand_in.mailbox() == world.card(A).mailbox());
    let asked = write_to(&mut world, B, stand_in, "where?");
    world.flush();
    assert!(world.is_delivered(A, id) && world.is_delivered(B, asked));
    let (_, roof, _) = call_out(&mut world, A, "the roof");
    assert_eq!(roof.overhead("the roof"), 23);
    assert!(identified(&world, B).is_empty());

    let coming = write_to(&mut world, B, stand_in, "coming");
    assert!(world.hand(B, &identity[0]) && world.hand(B, &roof) && world.hand(B, &help));
    assert_eq!(identified(&world, B), [world.card(A).key]);
    world.restart(B);
    world.send(B, A, "ten minutes");
    world.send(A, B, "thanks");
    world.outlook = harbor_bundle::app::Outlook::Fast;
    world.calm(3);
    assert_eq!(world.screen(B, A), ["help", "the roof", "thanks"]);
    assert_eq!(world.screen(A, B), ["where?", "coming", "ten minutes"]);
    assert!(world.is_delivered(B, coming) && world.kept.is_empty() && !world.was_warned(A));
    assert_eq!(world.apps[B].contacts().unwrap().len(), 1);
}

#[test]
fn whoever_has_the_senders_card_knows_them_at_once_or_on_adding_it() {
    let mut world = busy_strangers();
    let [a, c] = [A, C].map(|who| world.card(who));
    world.apps[B].add_contact(a, "Ana").unwrap();
    for from in [A, C] {
        let (_, help, _) = call_out(&mut world, from, "help");
        assert!(world.hand(B, &help));
        assert_eq!(last_sender(&world, B).key.is_stand_in(), from == C);
    }
    world.apps[B].add_contact(c, "Cy").unwrap();
    world.pump(B);
    assert_eq!(identified(&world, B), [c.key]);
    assert_eq!([world.screen(B, A), world.screen(B, C)], [["help"], ["help"]]);
}

#[test]
fn an_alias_gets_past_no_block() {
    let mut world = busy_strangers();
    let a = world.card(A);
    world.apps[B].add_contact(a, "Ana").unwrap();
    world.apps[B].set_trust(world.now, &a.key, Trust::Blocked).unwrap();
    let (_, help, _) = call_out(&mut world, A, "help");
    world.hand(B, &help);
    assert!(
        !world.history(B).iter().any(|event| matches!(event, Event::Shown { .. })) && world.air.is_empty()
    );
}

#[test]
fn it_shows_the_gap_before_it() {
    let mut world = busy_strangers();
    world.send(A, B, "slow");
    let slow = world.take_one();
    let (_, help, _) = call_out(&mut world, A, "help");
    world.hand(B, &help);
    assert!(world.history(B).iter().any(|event| matches!(event, Event::Pending { .. })));
    world.hand(B, &slow);
    assert_eq!(world.screen(B, A), ["slow", "help"]);
}

#[test]
fn no_altered_copy_opens() {
    let mut world = busy_strangers();
    let (_, help, _) = call_out(&mut world, A, "help");
    for bit in 0..8 * help.envelope.sealed.len() {
        let (mut altered, mut bytes) = (help.clone(), help.envelope.sealed.to_vec());
        bytes[bit / 8] ^= 1 << (bit % 8);
        altered.envelope.sealed = bytes.into();
        assert!(!world.hand(B, &altered), "bit {bit}");
    }
}

#[test]
fn a_restored_app_can_reply_to_a_stand_in() {
    let mut world = busy_strangers();
    world.restore(B, world.backup(B), true);
    let (_, help, _) = call_out(&mut world, A, "help");
    world.hand(B, &help);
    let stand_in = last_sender(&world, B);
    let asked = write_to(&mut world, B, stand_in, "where?");
    world.flush();
    assert!(world.is_delivered(B, asked) && world.screen(A, B) == ["where?"]);
}

#[test]
fn a_recipient_who_has_forgotten_an_alias_still_opens_what_was_sealed_under_it() {
    let mut world = busy_strangers();
    let backup = world.backup(B);
    let (_, call, _lost_identity) = call_out(&mut world, A, "help");
    world.hand(B, &call);
    world.flush();
    world.send(A, B, "on the roof");
    let text = world.take_one();
    world.restore(B, backup, true);
    // The conversation begins again under the true key, and has the same handle as before.
    world.send(B, A, "are you well?");
    world.take_air();
    world.hand(B, &text);
    assert_eq!(world.screen(B, A), ["?", "on the roof"]);
}

#[test]
fn two_who_call_each_other_at_once_can_read_what_follows() {
    let mut world = busy_strangers();
    let (_, from_a, _) = call_out(&mut world, A, "help");
    world.send_as(B, A, Class::Emergency, "help too", Draft::DEFAULT_LIFETIME);
    let from_b = world.take_air().pop().unwrap();
    world.hand(B, &from_a);
    world.hand(A, &from_b);
    world.take_air();
    world.send(A, B, "on the roof");
    let text = world.take_one();
    world.hand(B, &text);
    assert_eq!(world.screen(B, A), ["help", "on the roof"]);
}

#[test]
fn a_train_to_a_stand_in_is_shown_once_and_receipted_whenever_the_identity_comes() {
    for identified_after in 0..=3 {
        let mut world = busy_strangers();
        let (_, help, identity) = call_out(&mut world, A, "help");
        world.hand(B, &help);
        world.flush();
        let (mut ids, mut singles) = (Vec::new(), Vec::new());
        for (place, text) in ["coming", "stay upstairs", "ten minutes"].into_iter().enumerate() {
            assert!(place != identified_after || world.hand(B, &identity[0]));
            let to = last_sender(&world, B);
            ids.push(write_to(&mut world, B, to, text));
            singles.extend(world.take_air());
        }
        let train = world.trains.pop().unwrap();
        assert!(world.hand(A, &train));

        let (_, roof, _) = call_out(&mut world, A, "the roof");
        assert!(world.hand(B, &roof));
        world.air.extend(singles);
        world.outlook = harbor_bundle::app::Outlook::Fast;
        world.calm(3);
        assert_eq!(world.screen(A, B), ["coming", "stay upstairs", "ten minutes"], "{identified_after}");
        assert!(ids.iter().all(|&id| world.is_delivered(B, id)) && !world.was_warned(A));
    }
}

#[test]
fn an_identity_that_is_lost_on_the_way_is_told_again_within_an_hour() {
    let mut world = busy_strangers();
    let (id, help, _lost) = call_out(&mut world, A, "help");
    world.hand(B, &help);
    world.flush();
    assert!(world.is_delivered(A, id));
    world.restart(A);
    world.wait(secs(45 * 60));
    assert!(world.air.is_empty(), "it may still be on its way");
    world.wait(secs(15 * 60));
    world.flush();
    assert_eq!(identified(&world, B), [world.card(A).key]);
    world.wait(secs(100 * 3600));
    assert!(world.air.is_empty());
}

#[test]
fn and_within_minutes_once_the_radios_are_calm() {
    let mut world = busy_strangers();
    let (_, help, _lost) = call_out(&mut world, A, "help");
    world.hand(B, &help);
    world.flush();
    world.outlook = harbor_bundle::app::Outlook::Slow { wait: secs(5), is_last_mile: false };
    world.wait(secs(6 * 60));
    world.flush();
    assert_eq!(identified(&world, B), [world.card(A).key]);
}
