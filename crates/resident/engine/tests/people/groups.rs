//! A group's words reach those whom their writer meant, whatever a member does.

use harbor_engine::api::{Command, Content, Conversation, State};

use crate::county::{County, HILL, QUAY};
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
