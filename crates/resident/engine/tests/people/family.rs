//! A relative's state changes only by what that relative sends.

use harbor_bundle::Instant;
use harbor_engine::api::{Base64, Command, Content, Item, Label, Message, Relative, State};
use harbor_engine::{Database, Engine, Now};
use serde_json::{Value, json};

use crate::county::County;
use crate::street::{ANA, BEN, CAI, NEED, NO_NEED, SAFE, street};

pub fn relatives() -> County {
    let mut street = street();
    for (who, other) in [(ANA, BEN), (BEN, ANA)] {
        street.know(who, &[other]);
        street.order(who, Command::SetFamily { contact: street.apps[other].name.into(), is_family: true });
    }
    street
}

/// As `family` prints it.
fn row_of_ben(street: &mut County) -> Value {
    json!(street.relative(ANA, "Ben"))
}

pub fn needs(street: &mut County) -> Value {
    row_of_ben(street)["needs"].as_array().unwrap().iter().map(|it| it["text"].clone()).collect()
}

pub fn clear(street: &mut County, who: usize, contact: &str) {
    street.order(who, Command::Clear { contact: contact.into(), revision: None });
}

#[test]
fn an_emergency_outweighs_an_earlier_check_in_even_once_it_is_read_and_cleared() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!(row_of_ben(&mut street)["is_safe"], true);
    street.try_send(BEN, "Ana", Content::Emergency("Trapped on the roof".into())).unwrap();
    street.say(BEN, "Ana", "Blue house");
    street.order(ANA, Command::MarkRead { contact: "Ben".into(), revision: i64::MAX, in_sight: None });
    let row = row_of_ben(&mut street);
    assert_eq!((&row["emergency"]["text"], &row["is_safe"]), (&json!("Trapped on the roof"), &json!(false)));
    clear(&mut street, ANA, "Ben");
    let row = row_of_ben(&mut street);
    assert!(row["emergency"]["is_emergency"] == true && !row.to_string().contains("roof"));
    street.send_item(BEN, "Ana", SAFE, "");
    let row = row_of_ben(&mut street);
    assert_eq!((&row["emergency"], &row["is_safe"]), (&Value::Null, &json!(true)));
}

#[test]
fn a_row_from_a_backup_says_so_until_he_checks_in() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", SAFE, "");
    let backup = street.back_up(ANA);
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.restore(ANA, backup);
    assert_eq!(row_of_ben(&mut street)["is_safe"], false);
    street.start(ANA);
    street.run_s(10);
    street.say(BEN, "Ana", "Good");
    clear(&mut street, ANA, "Ben");
    assert_eq!(row_of_ben(&mut street)["is_from_backup"], true);
    street.send_item(BEN, "Ana", NO_NEED, "");
    let row = row_of_ben(&mut street);
    assert_eq!((&row["is_from_backup"], &row["is_safe"]), (&json!(false), &json!(true)));
}

#[test]
fn needs_stand_together_and_no_erasure_ends_or_revives_one() {
    let mut street = relatives();
    for words in ["insulin", "water", "water"] {
        street.send_item(BEN, "Ana", NEED, words);
    }
    assert_eq!(needs(&mut street), json!(["insulin", "water", "water"]));
    street.send_item(BEN, "Ana", NO_NEED, "");
    let message = street.lines_with(ANA, "Ben").pop().unwrap().id;
    street.order(ANA, Command::Erase { message });
    assert_eq!(needs(&mut street), json!([]));
    assert_eq!(street.relative(ANA, "Ben").check_in.unwrap().item, Some(NO_NEED));

    street.send_item(BEN, "Ana", NEED, "oxygen");
    clear(&mut street, ANA, "Ben");
    clear(&mut street, BEN, "Ana");
    assert_eq!((needs(&mut street), street.relative(ANA, "Ben").is_silent), (json!([null]), false));
    assert!(street.lines_with(ANA, "Ben").is_empty() && street.relative(BEN, "Ana").our_need.is_some());
}

#[test]
fn stopping_a_check_in_brings_back_the_one_that_it_replaced_in_its_place() {
    for is_offline in [false, true] {
        let mut street = street();
        street.know(ANA, &[CAI]);
        street.know(CAI, &[ANA]);
        street.stop(CAI);
        is_offline.then(|| street.leave(ANA));
        street.send_item(ANA, "Cai", SAFE, "At home");
        street.send_item(ANA, "Cai", SAFE, "At school");
        street.run_s(600);
        street.say(ANA, "Cai", "Bring a torch");
        for _ in 0..3 {
            let mistake = street.send_item(ANA, "Cai", SAFE, "Oops").id;
            street.stop(ANA);
            if is_offline {
                street.open(ANA)
            } else {
                street.start(ANA)
            }
            street.stop_sending(ANA, mistake);
        }
        street.start(ANA);
        street.run_s(5);
        street.stop(ANA);
        street.start(CAI);
        street.run_s(5);
        let lines = street.lines_with(CAI, "Ana");
        let texts = Vec::from_iter(lines.iter().filter_map(|it| it.text.as_deref()));
        assert_eq!(texts, ["At school", "Bring a torch"]);
        assert!(lines.iter().any(|it| it.item == Some(SAFE) && it.travelled_s >= 600));
        street.start(ANA);
        street.run_s(5);
        let states = Vec::from_iter(street.lines_with(ANA, "Cai").iter().map(|it| it.state).take(3));
        assert_eq!(states, [State::Replaced, State::Delivered, State::Delivered]);
    }
}

/// Her three check-ins wait for a gateway, with a text after each of the last two.
#[test]
fn a_check_in_that_was_replaced_as_a_draft_keeps_its_place_however_late_it_is_brought_back() {
    for is_read_first in [false, true] {
        let mut street = street();
        street.know(ANA, &[CAI]);
        street.know(CAI, &[ANA]);
        street.say(ANA, "Cai", "Hello");
        street.stop(CAI);
        street.leave(ANA);
        street.send_item(ANA, "Cai", NO_NEED, "");
        street.send_item(ANA, "Cai", SAFE, "At home");
        street.say(ANA, "Cai", "We had to leave");
        let last = street.send_item(ANA, "Cai", NO_NEED, "At school").id;
        street.say(ANA, "Cai", "The road is shut");
        for who in [ANA].into_iter().chain(is_read_first.then_some(CAI)) {
            street.start(who);
            street.run_s(5);
            street.leave(who);
        }
        street.stop_sending(ANA, last);
        street.start(ANA);
        street.send_item(ANA, "Cai", NEED, "");
        street.start(CAI);
        street.run_s(5);
        let lines = street.lines_with(CAI, "Ana");
        let mut expected = vec!["Hello", "At home", "We had to leave", "At school", "The road is shut"];
        expected.retain(|&it| is_read_first || it != "At school");
        assert_eq!(Vec::from_iter(lines.iter().filter_map(|it| it.text.as_deref())), expected);
        let others = Vec::from_iter(lines.iter().map(|it| it.state).filter(|&it| it != State::Received));
        assert_eq!(others, Vec::from_iter((!is_read_first).then_some(State::Missing)));
        assert_eq!(street.relative(CAI, "Ana").needs.len(), 1);
    }
}

#[test]
fn a_draft_that_is_brought_back_stands_above_a_text_that_has_already_asked_for_admission() {
    let mut street = relatives();
    let item = |words: &str| Content::Item { item: SAFE, words: words.into() };
    let [_, mistake, _] =
        [item("At home"), item("Oops"), Content::Text("We had to leave".into())].map(|content| {
            let send = Command::Send { contact: "Ben".into(), label: Label::random(), content };
            street.ask::<Message>(ANA, send).unwrap().id
        });
    street.stop_sending(ANA, mistake);
    let lines = Vec::from_iter(street.lines_with(BEN, "Ana").into_iter().map(|it| it.text.unwrap()));
    assert_eq!(lines, ["At home", "We had to leave"]);
}

#[test]
fn an_older_text_does_not_answer_her_question() {
    let mut street = relatives();
    street.leave(BEN);
    street.say(BEN, "Ana", "The water is rising");
    street.run_s(900);
    street.send_item(ANA, "Ben", Item::Ask, "");
    street.start(BEN);
    street.run_s(5);
    assert!(matches!(street.relative(ANA, "Ben"), Relative { heard: Some(_), asked: Some(_), .. }));
    street.say(BEN, "Ana", "Yes");
    assert_eq!(street.relative(ANA, "Ben").asked, None);
}

#[test]
fn a_check_in_that_never_left_does_not_answer_his_question() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", Item::Ask, "");
    street.leave(ANA);
    let answer = street.send_item(ANA, "Ben", SAFE, "").id;
    assert!(!street.relative(ANA, "Ben").is_asking);
    street.stop_sending(ANA, answer);
    assert!(street.relative(ANA, "Ben").is_asking);
}

/// Release 0.5.0 wrote the sample.
#[test]
fn contacts_groups_and_needs_of_version_7_open_whole() {
    let (sample, mut database) = (include_bytes!("v7-ana.db"), Database::open_in_memory().unwrap());
    database.deserialize_read_exact("main", &sample[..], sample.len(), false).unwrap();
    let now = Now { wall: Instant::from_micros(1_799_500_000_000_000), steady: Instant::ZERO };
    let mut engine = Engine::open(database, now).unwrap();
    let ben = engine.handle_command(now, Command::Family).unwrap()[0].take();
    let told = [
        &ben["needs"][0]["text"],
        &ben["need"]["text"],
        &ben["our_need"]["text"],
        &ben["conversation"]["trust"],
    ];
    assert_eq!(told, ["insulin", "water", "fuel", "verified"]);
    let card = format!("street {}", ben["conversation"]["card"].as_str().unwrap());
    let add = Command::AddContact { card, name: String::new(), replace: false };
    assert!(engine.handle_command(now, add).is_err_and(|it| it.text.contains("one of your groups")));
    let street = engine.handle_command(now, Command::Open { contact: "street".into() }).unwrap();
    assert_eq!(
        [&street["group"]["members"][2]["name"], &street["last"]["text"], &street["trust"]],
        ["cai", "Hello", "accepted"]
    );
}

#[test]
fn his_next_check_in_repeats_a_need_that_her_restore_lost_but_none_from_his_own_backup() {
    let mut street = relatives();
    street.say(BEN, "Ana", "Hello");
    let hers = street.back_up(ANA);
    street.send_item(BEN, "Ana", NEED, "insulin");
    let his = street.back_up(BEN);
    for (who, backup, standing) in [(ANA, hers, json!(["insulin"])), (BEN, his, json!([]))] {
        street.restore(who, backup);
        street.start(who);
        street.run_s(30);
        (0..2).for_each(|_| _ = street.send_item(BEN, "Ana", SAFE, ""));
        assert_eq!(needs(&mut street), standing);
        street.send_item(BEN, "Ana", NO_NEED, "");
    }
}

#[test]
fn a_check_in_from_before_he_heard_of_her_restore_leaves_his_row_in_doubt() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", SAFE, "");
    let backup = street.back_up(ANA);
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.leave(BEN);
    street.restore(ANA, backup);
    street.start(ANA);
    street.run_s(30);
    street.send_item(BEN, "Ana", SAFE, "");
    street.start(BEN);
    street.run_s(30);
    assert!(matches!(street.relative(ANA, "Ben"), Relative { is_safe: false, is_from_backup: true, .. }));
    // That erases the notice of her restore.
    for notice in street.lines_with(BEN, "Ana").iter().filter(|it| it.state == State::Restored) {
        street.order(BEN, Command::Erase { message: notice.id });
    }
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!((needs(&mut street), street.relative(ANA, "Ben").is_from_backup), (json!(["insulin"]), false));
}

#[test]
fn after_her_restore_just_those_needs_stand_that_he_has() {
    for later in [&[][..], &["water"], &["water", "fuel"]] {
        let mut street = relatives();
        street.send_item(BEN, "Ana", NEED, "insulin");
        let backup = street.back_up(ANA);
        street.send_item(BEN, "Ana", NO_NEED, "");
        later.iter().for_each(|words| _ = street.send_item(BEN, "Ana", NEED, words));
        for backup in [street.back_up(ANA), backup] {
            street.restore(ANA, backup);
            street.start(ANA);
            street.run_s(30);
            street.send_item(BEN, "Ana", SAFE, "");
            assert_eq!((needs(&mut street), street.relative(ANA, "Ben").is_safe), (json!(later), true));
            assert_eq!(street.relative(BEN, "Ana").our_needs.len(), later.len());
        }
    }
}

#[test]
fn his_own_restore_ends_no_need_that_his_backup_lacks() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", NO_NEED, "");
    let backup = street.back_up(BEN);
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.restore(BEN, backup);
    street.start(BEN);
    street.run_s(30);
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!(needs(&mut street), json!(["insulin"]));
}

#[test]
fn a_need_whose_words_he_has_erased_keeps_them_for_a_restored_reader() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", NEED, "insulin");
    clear(&mut street, BEN, "Ana");
    let backup = street.back_up(ANA);
    street.restore(ANA, backup);
    street.start(ANA);
    street.run_s(30);
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!(needs(&mut street), json!(["insulin"]));
}

#[test]
fn a_repeated_need_replaces_no_words() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.leave(BEN);
    let backup = street.back_up(ANA);
    street.restore(ANA, backup);
    street.start(ANA);
    street.run_s(5);
    street.leave(ANA);
    street.send_item(BEN, "Ana", SAFE, "At school");
    street.start(BEN);
    street.run_s(5);
    street.send_item(BEN, "Ana", SAFE, "");
    let lines = street.lines_with(BEN, "Ana");
    assert_eq!(lines.iter().filter(|it| it.state == State::Saved).count(), 3);
}

pub fn restore_ana(street: &mut County, backup: Base64) {
    street.restore(ANA, backup);
    street.start(ANA);
    street.run_s(30);
}

#[test]
fn while_he_has_erased_a_need_his_others_stand_once_for_a_restored_reader() {
    let mut street = relatives();
    let message = street.send_item(BEN, "Ana", NEED, "insulin").id;
    street.order(BEN, Command::Erase { message });
    ["water", "water", ""].into_iter().for_each(|words| _ = street.send_item(BEN, "Ana", NEED, words));
    let backup = street.back_up(ANA);
    street.send_item(BEN, "Ana", NEED, "fuel");
    restore_ana(&mut street, backup);
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!(needs(&mut street), json!(["insulin", "water", "water", null, "fuel"]));
    clear(&mut street, ANA, "Ben");
    assert_eq!(
        (street.relative(ANA, "Ben").needs.len(), street.relative(BEN, "Ana").our_needs.len()),
        (5, 5)
    );
}

#[test]
fn an_app_that_is_put_back_unnoticed_ends_no_need_that_it_has_forgotten() {
    put_back_ends_no_need(None);
}

#[test]
fn an_app_that_is_put_back_unnoticed_at_another_gateway_ends_no_forgotten_need() {
    put_back_ends_no_need(Some(crate::county::QUAY));
}

fn put_back_ends_no_need(elsewhere: Option<usize>) {
    let mut street = relatives();
    street.send_item(BEN, "Ana", NEED, "water");
    street.take_snapshot(BEN);
    street.start(BEN);
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.run_s(100);
    let backup = street.back_up(ANA);
    street.put_back(BEN);
    street.go(BEN, elsewhere.unwrap_or(street.apps[BEN].home));
    ["Hello", "Are you there?"].into_iter().for_each(|words| _ = street.say(BEN, "Ana", words));
    restore_ana(&mut street, backup);
    street.send_item(BEN, "Ana", SAFE, "");
    assert!(needs(&mut street).as_array().unwrap().contains(&json!("insulin")), "it has ended");
}
