//! A group's words reach those whom their writer meant, whatever a member does.

use std::time::Duration;

use harbor_engine::api::{Base64, Command, Content, Conversation, Label, Message, State, Trust};

use crate::county::{County, HALL, HILL, QUAY};
use crate::street::{ANA, BEN, CAI, EVE, street};

/// Ana has made it with the other three, who have no contacts.
fn family() -> (County, String) {
    let mut street = street();
    street.know(ANA, &[BEN, CAI, EVE]);
    let key = street.make_group(ANA, "family", &["Ben", "Cai", "Eve"]);
    (street, key)
}

#[test]
fn a_group_that_is_named_with_anothers_key_gets_none_of_its_posts_or_changes() {
    let (mut street, key) = family();
    street.edit_group(ANA, "family", None, [&[], &["Eve"]]);
    let ana = street.card_of(ANA);
    street.make_group(EVE, &key, &[&ana]);
    street.say(ANA, "family", "By name");
    street.say(ANA, &key, "By key");
    street.edit_group(ANA, &key, Some("kin"), [&[], &[]]);
    assert_eq!(street.has_read(BEN), ["By name", "By key"]);
    assert_eq!((street.has_read(EVE).len(), &*street.look_at(BEN, &key).name), (0, "kin"));
}

#[test]
fn members_who_are_named_with_keys_or_like_contacts_prevent_no_removal() {
    let (mut street, group) = family();
    let socks = ["One", "Two", "Three"].map(|name| street.settle(name, QUAY));
    socks.into_iter().for_each(|who| street.start(who));
    let keys = socks.map(|who| street.key_of(who));
    for (who, name) in socks.into_iter().zip([&keys[1], &keys[0], "Eve"]) {
        let card = street.card_of(who).replace(street.apps[who].name, name);
        street.edit_group(EVE, &group, None, [&[&card], &[]]);
    }
    for who in ["Eve", &keys[0], &keys[1], &keys[2]] {
        street.edit_group(ANA, &group, None, [&[], &[who]]);
    }
    street.say(ANA, &group, "They have gone");
    assert_eq!(
        [BEN, EVE, socks[0], socks[1], socks[2]].map(|who| street.has_read(who).len()),
        [1, 0, 0, 0, 0]
    );
}

#[test]
fn the_name_that_she_writes_to_cannot_be_moved_to_another_group_or_to_a_card() {
    let (mut street, key) = family();
    street.edit_group(EVE, &key, Some("other"), [&[], &[]]);
    let ana = street.card_of(ANA);
    street.make_group(EVE, "family", &[&ana]);
    assert!(street.try_send(ANA, "family", Content::Text("The house is empty".into())).is_err());
    let card = street.card_of(EVE).replace("Eve", "family");
    let add = Command::AddContact { card, name: String::new(), replace: false };
    assert!(street.ask::<Conversation>(ANA, add).is_err());
    street.ask::<Conversation>(ANA, Command::LeaveGroup { group: key }).unwrap();
    street.say(ANA, "family", "Hello");
    assert_eq!(street.has_read(EVE), ["Hello"]);
}

#[test]
fn no_post_goes_to_a_key_that_she_has_replaced() {
    let (mut street, key) = family();
    let (old, new) = (street.key_of(BEN), street.settle("Ben", HILL));
    street.start(new);
    street.leave(ANA);
    street.say(ANA, &key, "Waiting on her device");
    street.know(ANA, &[new]);
    assert_eq!(street.lines_with(ANA, &key).pop().unwrap().state, State::KeyChanged);
    street.say(ANA, &key, "The house is empty");
    street.start(ANA);
    street.edit_group(ANA, &key, None, [&["Ben"], &[&old]]);
    street.say(ANA, &key, "Welcome back");
    assert_eq!([BEN, new, CAI].map(|who| street.has_read(who).len()), [0, 1, 3]);
}

fn block(street: &mut County, who: usize, other: usize) {
    let contact = street.key_of(other);
    street.order(who, Command::SetTrust { contact, trust: Trust::Blocked });
}

#[test]
fn a_copy_that_has_not_left_is_stopped_by_her_removal_her_block_or_a_removal_at_her_gateway() {
    for way in 0..3 {
        let (mut street, key) = family();
        street.leave(ANA);
        let post = street.say(ANA, &key, "We hide at the mill").id;
        match way {
            0 => street.edit_group(ANA, &key, None, [&[], &["Eve"]]),
            1 => street.edit_group(BEN, &key, None, [&[], &["Eve"]]),
            _ => block(&mut street, ANA, EVE),
        }
        street.start(ANA);
        street.run_s(20);
        assert_eq!([BEN, CAI, EVE].map(|who| street.has_read(who).len()), [1, 1, 0], "way {way}");
        assert!(street.lines_with(ANA, &key).iter().any(|it| (it.id, it.state) == (post, State::Delivered)));
    }
}

#[test]
fn a_removal_holds_that_overtakes_the_word_that_its_author_was_added_again() {
    let (mut street, key) = family();
    street.edit_group(BEN, &key, None, [&[], &["Cai"]]);
    let cai = street.card_of(CAI);
    street.stop(ANA);
    street.edit_group(BEN, &key, None, [&[&cai], &[]]);
    street.edit_group(CAI, &key, None, [&[], &["Eve"]]);
    [BEN, CAI, EVE].into_iter().for_each(|who| street.stop(who));
    street.apps[ANA].misses_next = true;
    for _ in 0..2 {
        street.start(ANA);
        street.run_s(1);
    }
    let names =
        Vec::from_iter(street.look_at(ANA, &key).group.unwrap().members.into_iter().map(|it| it.name));
    assert_eq!(names, ["Ana", "Ben", "Cai"]);
}

#[test]
fn someone_blocked_cannot_add_her_by_way_of_another_member() {
    let (mut street, key) = family();
    street.ask::<Conversation>(ANA, Command::LeaveGroup { group: key.clone() }).unwrap();
    street.run_s(10);
    block(&mut street, ANA, EVE);
    let (ana, ben) = (street.card_of(ANA), street.card_of(BEN));
    street.edit_group(EVE, &key, None, [&[&ana], &[]]);
    for group in [street.make_group(EVE, "new", &[&ana, &ben]), key] {
        street.say(BEN, &group, "Who has a pump?");
        street.run_s(60);
        assert!(!street.look_at(ANA, &group).group.unwrap().is_joined);
        assert!(street.look_at(BEN, &group).group.unwrap().members.iter().all(|it| it.name != "Ana"));
        street.edit_group(BEN, &group, None, [&[&ana], &[]]);
        assert!(street.look_at(ANA, &group).group.unwrap().is_joined);
    }
}

#[test]
fn a_member_who_has_not_written_can_be_blocked() {
    let (mut street, key) = family();
    block(&mut street, BEN, EVE);
    street.say(BEN, &key, "We are at the school");
    street.say(EVE, &key, "I see you");
    assert_eq!([ANA, BEN, EVE].map(|who| street.has_read(who).len()), [2, 0, 0]);
    let contact = street.key_of(EVE);
    street.order(BEN, Command::Unblock { contact: contact.clone() });
    assert_eq!(street.look_at(BEN, &contact).trust, Trust::Stranger);
}

#[test]
fn a_strangers_group_is_a_request_has_no_desks_name_and_goes_once_it_is_left_and_cleared() {
    let mut street = street();
    let (desk, impostor) = (street.settle("Town Hall", HALL), street.settle("Town HaII", QUAY));
    street.start(impostor);
    let ana = street.card_of(ANA);
    let group = street.make_group(impostor, "town hall", &[&ana]);
    street.edit_group(impostor, &group, Some("Town Hall"), [&[], &[]]);
    street.say(impostor, &group, "Go home");
    street.list(desk);
    street.publish();
    street.run_s(10);
    let all = || Command::Conversations { search: String::new(), skip: None, without_emergencies: false };
    let listed: Vec<Conversation> = street.ask(ANA, all()).unwrap();
    let shown = format!("{listed:?} {:?}", street.lines_with(ANA, &group)).to_lowercase();
    assert!(shown.contains("go home") && !shown.contains("town ha"), "{shown}");
    assert_eq!(listed[0].trust, Trust::Stranger);
    street.ask::<Conversation>(ANA, Command::LeaveGroup { group: group.clone() }).unwrap();
    street.order(ANA, Command::Clear { contact: group, revision: None });
    assert_eq!(street.ask::<Vec<Conversation>>(ANA, all()).unwrap(), []);
}

#[test]
fn a_post_goes_again_once_though_the_app_dies_before_it_has_noted_that() {
    let (mut street, key) = family();
    street.leave(ANA);
    let message = street.say(ANA, &key, "Bring cans").id;
    street.stop_sending(ANA, message);
    let first: Message = street.ask(ANA, Command::SendAgain { message }).unwrap();
    street.stop(ANA);
    street.run_sql(ANA, "UPDATE copy SET is_resent = 0; UPDATE message SET is_resent = 0");
    street.start(ANA);
    assert_eq!(street.ask::<Message>(ANA, Command::SendAgain { message }).unwrap().id, first.id);
    street.run_s(20);
    assert_eq!(street.has_read(BEN), ["Bring cans"]);
}

#[test]
fn a_member_whom_no_treaty_reaches_is_marked() {
    let (mut street, key) = family();
    let (eve, home) = (street.key_of(EVE), harbor_region::NodeId::from_parts(77, 1).0);
    street.run_sql(BEN, &format!("UPDATE member SET home = {home} WHERE key = '{eve}'"));
    let members = street.look_at(BEN, &key).group.unwrap().members;
    let beyond = members.iter().filter(|it| serde_json::json!(it)["lacks_treaty"] == true);
    assert_eq!(Vec::from_iter(beyond.map(|it| &it.key)), [&eve]);
}

#[test]
fn a_members_changes_hold_though_his_leaving_overtakes_them() {
    let mut street = street();
    street.know(BEN, &[ANA, CAI, EVE]);
    let key = street.make_group(BEN, "street", &["Ana", "Eve"]);
    [ANA, CAI, EVE].into_iter().for_each(|who| street.stop(who));
    street.edit_group(BEN, &key, Some("carers"), [&["Cai"], &["Eve"]]);
    street.ask::<Conversation>(BEN, Command::LeaveGroup { group: key.clone() }).unwrap();
    street.run_s(5);
    street.stop(BEN);
    street.apps[ANA].misses_next = true;
    for _ in 0..2 {
        street.start(ANA);
        street.run_s(1);
    }
    let Conversation { name, group, .. } = street.look_at(ANA, &key);
    let names = Vec::from_iter(group.unwrap().members.into_iter().map(|it| it.name));
    assert_eq!((&*name, names), ("carers", vec!["Ana".into(), "Cai".into()]));
}

#[test]
fn the_largest_file_can_go_to_a_group() {
    let (mut street, key) = family();
    street.edit_group(ANA, &key, None, [&[], &["Ben", "Eve"]]);
    street.try_send(ANA, &key, largest_file()).unwrap();
    street.run_s(10);
    assert!(street.lines_with(CAI, &key).pop().unwrap().file.is_some());
}

#[test]
fn the_largest_file_can_wait_for_a_whole_family() {
    let (mut street, key) = family();
    street.leave(ANA);
    assert_eq!(street.try_send(ANA, &key, largest_file()).unwrap().state, State::Waiting);
}

fn largest_file() -> Content {
    let bytes = (0..1 << 20).flat_map(|_| Label::random().0.to_le_bytes()).skip("video".len() + 5).collect();
    Content::File { name: "video".into(), bytes: Base64(bytes) }
}

#[test]
fn a_post_names_a_copy_that_had_left_when_its_reader_was_removed() {
    let (mut street, key) = family();
    let content = Content::Text("We hide at the mill".into());
    let send = Command::Send { contact: key.clone(), label: Label::random(), content };
    let post = street.ask::<Message>(ANA, send).unwrap().id;
    // The copies have gone up, and "saved" has not come back.
    street.run(Duration::from_millis(5));
    street.leave(ANA);
    street.edit_group(ANA, &key, None, [&[], &["Eve"]]);
    street.start(ANA);
    street.run_s(20);
    assert_eq!(street.has_read(EVE), ["We hide at the mill"]);
    let line = street.lines_with(ANA, &key).into_iter().find(|it| it.id == post).unwrap();
    assert_eq!(Vec::from_iter(line.group.unwrap().copies.iter().map(|it| it.state)), [State::Delivered; 3]);
}

#[test]
fn a_file_that_is_coming_down_holds_up_no_post_and_no_emergency_behind_one() {
    let (mut street, key) = family();
    street.leave(ANA);
    street.try_send(CAI, &key, Content::File { name: "video".into(), bytes: Base64(vec![7; 99]) }).unwrap();
    street.say(ANA, &key, "Leaving");
    street.say(ANA, "Ben", "On my way");
    street.try_send(ANA, "Ben", Content::Emergency("Trapped".into())).unwrap();
    street.apps[ANA].misses_next = true;
    street.start(ANA);
    street.run_s(1);
    assert_eq!(street.has_read(BEN).len(), 3);
}

#[test]
fn an_emergency_stands_below_an_earlier_text_whatever_the_label_of_that() {
    let (mut street, key) = family();
    street.leave(ANA);
    street.say(ANA, &key, "Leaving");
    let send =
        Command::Send { contact: "Ben".into(), label: Label(-7), content: Content::Text("On my way".into()) };
    street.ask::<Message>(ANA, send).unwrap();
    street.stop(ANA);
    street.open(ANA);
    street.try_send(ANA, "Ben", Content::Emergency("Trapped".into())).unwrap();
    street.try_send(CAI, &key, Content::File { name: "video".into(), bytes: Base64(vec![7; 99]) }).unwrap();
    street.apps[ANA].misses_next = true;
    street.start(ANA);
    street.run_s(1);
    let ana = street.key_of(ANA);
    assert_eq!(
        Vec::from_iter(street.lines_with(BEN, &ana).into_iter().filter_map(|it| it.text)),
        ["On my way", "Trapped"]
    );
}
