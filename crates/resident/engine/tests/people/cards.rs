//! Only a key itself settles where its home is, and whether it is a walk-up identity.

use harbor_bundle::Kind;
use harbor_engine::api::{Command, Consent, Content, Conversation, State};

use crate::county::{County, HALL, HILL};
use crate::street::{ANA, BEN, CAI, EVE, street};

fn make_walk_up(street: &mut County, who: usize, is_walk_up: bool) {
    street.stop(who);
    street.run_sql(who, &format!("UPDATE profile SET is_walk_up = {is_walk_up}"));
    street.start(who);
}

#[test]
fn a_card_changes_nothing_of_a_contact_who_has_answered() {
    let mut street = street();
    street.know(ANA, &[BEN]);
    street.say(ANA, "Ben", "One");
    let (before, card) = (street.look_at(ANA, "Ben"), street.altered_card(BEN, HALL, true));
    street.stop(BEN);
    assert_eq!(street.add_card(ANA, card.clone()), before);
    street.say(ANA, "Ben", "Two");
    street.say(ANA, &card, "Three");
    street.stop(ANA);
    street.start(BEN);
    street.run_s(5);
    assert_eq!(street.has_read(BEN), ["One", "Two", "Three"]);
}

#[test]
fn his_own_first_message_puts_right_what_a_list_said_and_what_went_astray_is_sent_again() {
    let mut street = street();
    let (ana, ben, key) = (street.card_of(ANA), street.altered_card(BEN, HALL, false), street.key_of(BEN));
    let group = street.make_group(EVE, "street", &[&ana, &ben]);
    street.ask::<Conversation>(ANA, Command::LeaveGroup { group }).unwrap();
    street.say(ANA, &key, "Astray");
    street.say(BEN, &ana, "Do you need a lift?");
    street.say(ANA, &key, "Yes");
    assert_eq!(street.has_read(BEN), ["Astray", "Yes"]);
    assert_eq!(street.lines_with(BEN, &ana)[0].state, State::Delivered);
    let passed_on = street.look_at(ANA, &key).card;
    street.say(CAI, &passed_on, "From Cai");
    assert_eq!(street.has_read(BEN).len(), 3);
}

#[test]
fn of_two_cards_that_differ_he_settles_which_is_his_in_either_order() {
    for homes in [[HALL, HILL], [HILL, HALL]] {
        let mut street = street();
        let cards = homes.map(|home| street.altered_card(BEN, home, false));
        street.stop(BEN);
        for (card, text) in cards.into_iter().zip(["One", "Two"]) {
            street.add_card(ANA, card);
            street.say(ANA, "Ben", text);
        }
        street.start(BEN);
        street.run_s(10);
        let mut texts = street.has_read(BEN);
        texts.sort();
        assert_eq!((texts, &*street.look_at(ANA, "Ben").home), (vec!["One".into(), "Two".into()], "hill"));
    }
}

#[test]
fn a_lists_walk_up_mark_lasts_only_until_he_answers() {
    let mut street = street();
    let (ana, ben, key) = (street.card_of(ANA), street.altered_card(BEN, HILL, true), street.key_of(BEN));
    let group = street.make_group(EVE, "street", &[&ana, &ben]);
    assert_eq!(street.look_at(ANA, &group).consent, Consent::AwaitsUs);
    street.edit_group(ANA, &group, Some("road"), [&[], &[]]);
    assert_eq!([key, group].map(|it| street.look_at(ANA, &it).consent), [Consent::Needless; 2]);
}

#[test]
fn his_true_card_clears_a_false_mark_by_asking_him() {
    let mut street = street();
    let card = street.altered_card(BEN, HILL, true);
    assert!(street.add_card(ANA, card).is_walk_up);
    street.know(ANA, &[BEN]);
    assert!(!street.look_at(ANA, "Ben").is_walk_up);
}

#[test]
fn a_walk_up_says_so_though_his_card_did_not_and_that_stays_for_good() {
    let mut street = street();
    street.know(ANA, &[BEN]);
    make_walk_up(&mut street, BEN, true);
    street.say(ANA, "Ben", "Hello");
    assert!(street.look_at(ANA, "Ben").is_walk_up);
    // Whoever served his page has his keys, and can run an app that says otherwise.
    make_walk_up(&mut street, BEN, false);
    let (backup, ana) = (street.back_up(BEN), street.card_of(ANA));
    street.restore(BEN, backup);
    street.start(BEN);
    street.say(BEN, &ana, "Trust me");
    street.know(ANA, &[BEN]);
    assert_eq!((street.has_read(ANA).len(), street.look_at(ANA, "Ben").is_walk_up), (1, true));
}

#[test]
fn a_strangers_card_finds_her_emergency_before_her_identity_has_come() {
    let mut street = street();
    street.know(ANA, &[BEN]);
    // With no fast way to him, she writes under an alias.
    street.kill_node(HILL);
    street.run_s(60);
    street.try_send(ANA, "Ben", Content::Emergency("Trapped".into())).unwrap();
    street.stop(ANA);
    street.start_node(HILL);
    street.apps[BEN].misses = Some(Kind::Receipt);
    street.run_s(10);
    street.start(BEN);
    street.run_s(60);
    street.open(ANA);
    let card = street.card_of(ANA);
    assert_eq!(street.has_read(BEN), ["Trapped"]);
    assert_eq!(street.look_at(BEN, &card).last.and_then(|it| it.text).as_deref(), Some("Trapped"));
}
