//! What a conversation's gaps, dividers, names and labels say stays true through erasures and restores.

use std::time::Duration;

use harbor_engine::api::{Command, Content, Label, Message, State, Trust};

use crate::county::{County, HALL, HILL, QUAY};
use crate::street::{ANA, BEN, CAI, EVE, NEED, NO_NEED, street};

fn states(street: &mut County, who: usize, contact: &str) -> Vec<State> {
    street.lines_with(who, contact).iter().map(|it| it.state).filter(|&it| it != State::ListChanged).collect()
}

fn come_back(street: &mut County, who: usize, backup: harbor_engine::api::Base64) {
    street.restore(who, backup);
    street.start(who);
    street.run_s(30);
}

/// Ana and Cai share a gateway and a group.
fn neighbours() -> (County, String) {
    let mut street = street();
    street.know(ANA, &[CAI]);
    street.know(CAI, &[ANA]);
    let group = street.make_group(ANA, "family", &["Cai"]);
    (street, group)
}

#[test]
fn clearing_a_private_conversation_leaves_a_groups_gap() {
    let (mut street, group) = neighbours();
    street.stop(CAI);
    let lost = street.say(ANA, &group, "First").id;
    street.stop_sending(ANA, lost);
    street.say(ANA, &group, "Second");
    street.start(CAI);
    street.run_s(5);
    street.order(CAI, Command::Clear { contact: "Ana".into(), revision: None });
    assert_eq!(states(&mut street, CAI, &group), [State::Missing, State::Received]);
    assert_eq!(states(&mut street, CAI, "Ana"), []);
}

#[test]
fn a_group_has_the_divider_between_two_lives_of_a_member() {
    let (mut street, group) = neighbours();
    street.say(ANA, &group, "Hello");
    let backup = street.back_up(ANA);
    street.stop(ANA);
    street.apps[ANA].wall_ahead = Duration::from_secs(300);
    street.start(ANA);
    street.run_s(10);
    street.apps[CAI].misses_next = true;
    street.say(ANA, &group, "We stay at home");
    street.apps[ANA].wall_ahead = Duration::ZERO;
    come_back(&mut street, ANA, backup);
    street.say(ANA, &group, "We have left");
    street.stop(ANA);
    street.start(CAI);
    street.run_s(5);
    assert_eq!(street.has_read(CAI).len(), 3);
    assert!(street.lines_with(CAI, &group).iter().any(|it| it.is_divider));
}

#[test]
fn no_replaced_check_in_leaves_a_gap_however_many_there_are() {
    let (mut street, _) = neighbours();
    street.stop(CAI);
    for _ in 0..7 {
        street.send_item(ANA, "Cai", NEED, "");
        street.say(ANA, "Cai", "Still no water");
    }
    street.send_item(ANA, "Cai", NO_NEED, "");
    street.start(CAI);
    street.run_s(5);
    assert_eq!(states(&mut street, CAI, "Ana"), [State::Received; 8]);
}

#[test]
fn a_reader_who_lacks_her_name_gets_it_with_her_next_message() {
    for way in 0..3 {
        let mut street = street();
        street.know(ANA, &[BEN]);
        let (key, backups) = (street.key_of(ANA), [ANA, BEN].map(|who| street.back_up(who)));
        street.order(ANA, Command::GiveName { is_given: way != 2 });
        (way > 0).then(|| street.say(ANA, "Ben", "Hello"));
        street.order(ANA, Command::GiveName { is_given: true });
        backups
            .into_iter()
            .enumerate()
            .filter(|it| it.0 == way)
            .for_each(|(who, it)| come_back(&mut street, who, it));
        street.say(ANA, "Ben", "We are at the school");
        street.run_s(30);
        street.say(ANA, "Ben", "Come");
        assert_eq!(street.look_at(BEN, &key).claimed_name.as_deref(), Some("Ana"), "way {way}");
        street.say(BEN, &key, "Who is this?");
        assert_eq!(street.look_at(ANA, "Ben").claimed_name, None, "an answer to a stranger has no name");
    }
}

#[test]
fn an_erased_label_is_a_vacant_line_after_a_restore_too() {
    let mut street = street();
    street.know(ANA, &[BEN]);
    let send =
        || Command::Send { contact: "Ben".into(), label: Label(7), content: Content::Text("One".into()) };
    street.ask::<Message>(ANA, send()).unwrap();
    street.run_s(5);
    street.order(ANA, Command::Clear { contact: "Ben".into(), revision: None });
    let backup = street.back_up(ANA);
    come_back(&mut street, ANA, backup);
    street.say(ANA, "Ben", "Two");
    let again: Message = street.ask(ANA, send()).unwrap();
    assert!(again.state == State::Vacant && street.lines_with(ANA, "Ben").iter().all(|it| it.id != again.id));
}

#[test]
fn a_revision_of_a_lost_device_misses_nothing_between_two_take_overs() {
    let (mut street, _) = neighbours();
    let backup = street.back_up(CAI);
    (0..20).for_each(|_| _ = street.say(ANA, "Cai", "To the first device"));
    let mut seen = vec![street.engine(CAI).status().revision];
    come_back(&mut street, CAI, backup.clone());
    seen.extend([street.engine(CAI).status().revision, 1 << 50]);
    come_back(&mut street, CAI, backup);
    street.say(ANA, "Cai", "The road is open");
    let backup = street.back_up(CAI);
    come_back(&mut street, CAI, backup);
    for after in seen {
        let lines: Vec<Message> = street.ask(CAI, Command::Changes { contact: None, after }).unwrap();
        assert!(lines.iter().any(|it| it.text.as_deref() == Some("The road is open")));
    }
}

#[test]
fn a_stranger_who_was_blocked_after_the_backup_stays_blocked_unless_she_lifted_that() {
    for is_lifted in [false, true] {
        let mut street = street();
        street.know(EVE, &[ANA]);
        let (backup, contact) = (street.back_up(ANA), street.key_of(EVE));
        street.say(EVE, "Ana", "Hello");
        street.order(ANA, Command::SetTrust { contact: contact.clone(), trust: Trust::Blocked });
        is_lifted.then(|| street.order(ANA, Command::Unblock { contact }));
        street.run_s(5);
        come_back(&mut street, ANA, backup);
        street.say(EVE, "Ana", "Again");
        street.run_s(300);
        assert_eq!(street.has_read(ANA).len(), usize::from(is_lifted));
    }
}

#[test]
fn what_her_lost_device_confirmed_after_a_block_is_not_awaited() {
    let mut street = street();
    street.know(ANA, &[CAI]);
    street.know(CAI, &[ANA]);
    street.say(CAI, "Ana", "Hello");
    street.order(ANA, Command::SetTrust { contact: "Cai".into(), trust: Trust::Blocked });
    street.say(CAI, "Ana", "In the block");
    street.order(ANA, Command::Unblock { contact: "Cai".into() });
    street.run_s(20);
    street.say(CAI, "Ana", "Friends again");
    let backup = street.back_up(ANA);
    (0..5).for_each(|_| _ = street.say(CAI, "Ana", "To the lost device"));
    come_back(&mut street, ANA, backup);
    street.say(CAI, "Ana", "Are you back?");
    assert!(!states(&mut street, ANA, "Cai").contains(&State::Pending));
}

#[test]
fn a_draft_goes_in_the_commit_that_sends_it_and_another_stays() {
    let (mut street, _) = neighbours();
    let key = format!("draft {}", street.key_of(CAI));
    street.order(ANA, Command::SetMemo { key: key.clone(), text: "We are ".into() });
    for (text, is_kept) in [("From a script", true), ("We are at the school", false)] {
        street.say(ANA, "Cai", text);
        assert_eq!(street.ask::<serde_json::Value>(ANA, Command::Memos).unwrap()[&key].is_string(), is_kept);
    }
}

#[test]
fn a_post_counts_the_members_who_got_no_copy() {
    let (mut street, group) = neighbours();
    street.know(ANA, &[BEN]);
    street.say(ANA, &group, "Before Ben");
    street.edit_group(ANA, &group, None, [&["Ben"], &[]]);
    street.order(ANA, Command::SetTrust { contact: "Ben".into(), trust: Trust::Blocked });
    street.say(ANA, &group, "Not for Ben");
    let posts = street.lines_with(ANA, &group).into_iter().filter(|it| it.text.is_some());
    assert_eq!(Vec::from_iter(posts.map(|it| it.group.unwrap().left_out)), [0, 1]);
}

#[test]
fn a_name_is_only_the_line_before_a_card_whatever_ends_the_lines() {
    let mut street = street();
    let mail = format!("Dear Ana,\rhere is my card:\r{}\rLove", street.card_of(BEN));
    assert_eq!(street.add_card(ANA, mail).name, "Ben");
}

/// Her home and its mirror have the roster, and are off while she is restored at Ben's gateway, where he writes.
fn before_the_roster_comes(is_lifted: bool) -> County {
    restored_on_a_clock(is_lifted, [0; 2])
}

/// Her clock is so many hours fast as she restores, and from then on. Her first phone's and the gateways' are one hour fast.
fn restored_on_a_clock(is_lifted: bool, hours: [u64; 2]) -> County {
    let mut street = street();
    let [restored, later] = hours.map(|it| Duration::from_secs(3600 * it));
    if hours != [0; 2] {
        street.gateways_ahead = Duration::from_secs(3600);
        [ANA, BEN].into_iter().for_each(|who| street.apps[who].wall_ahead = street.gateways_ahead);
    }
    street.know(ANA, &[BEN]);
    street.know(BEN, &[ANA]);
    street.say(BEN, "Ana", "Hello");
    street.run_s(60);
    let backup = street.back_up(ANA);
    street.kill_node(HILL);
    street.order(ANA, Command::SetTrust { contact: "Ben".into(), trust: Trust::Blocked });
    street.run_s(60);
    if is_lifted {
        street.order(ANA, Command::Unblock { contact: "Ben".into() });
        street.run_s(60);
    }
    street.apps[ANA].wall_ahead = restored;
    street.restore(ANA, backup);
    street.stop(ANA);
    street.apps[ANA].wall_ahead = later;
    [HALL, QUAY].into_iter().for_each(|node| street.kill_node(node));
    street.start_node(HILL);
    [ANA, BEN].into_iter().for_each(|who| street.go(who, HILL));
    street.run_s(60);
    street.say(BEN, "Ana", "I know where you are");
    street.run_s(60);
    street
}

#[test]
fn what_was_shown_before_a_slow_roster_told_of_its_senders_block_is_folded_then() {
    let mut street = before_the_roster_comes(false);
    [HALL, QUAY].into_iter().for_each(|node| street.start_node(node));
    street.run_s(300);
    assert_eq!(street.look_at(ANA, "Ben").trust, Trust::Blocked);
    assert_eq!(states(&mut street, ANA, "Ben").last(), Some(&State::Folded));
    assert_eq!(street.has_read(ANA), ["Hello"]);
}

#[test]
fn it_is_folded_whatever_the_restored_devices_clock_says() {
    for hours in [[2, 1], [2, 2], [0, 1], [2, 0]] {
        let mut street = restored_on_a_clock(false, hours);
        [HALL, QUAY].into_iter().for_each(|node| street.start_node(node));
        street.run_s(300);
        assert_eq!(street.has_read(ANA), ["Hello"], "{hours:?}");
        assert_eq!(states(&mut street, ANA, "Ben").last(), Some(&State::Folded), "{hours:?}");
    }
}

#[test]
fn a_slow_roster_leaves_what_he_wrote_after_the_block_unfolded() {
    let mut street = before_the_roster_comes(true);
    [HALL, QUAY].into_iter().for_each(|node| street.start_node(node));
    street.run_s(300);
    assert_eq!(street.has_read(ANA).len(), 2);
    assert!(street.lines_with(ANA, "Ben").iter().all(|it| !it.may_be_from_block));
}

/// Her records and all that she can reach would be the same if she had blocked nobody.
#[test]
fn a_restored_app_says_that_it_may_lack_blocks_until_its_roster_comes() {
    let mut street = before_the_roster_comes(false);
    street.stop(ANA);
    street.go(ANA, HILL);
    assert!(street.has_read(ANA).len() == 2 && street.engine(ANA).status().may_lack_blocks);
    [HALL, QUAY].into_iter().for_each(|node| street.start_node(node));
    street.run_s(300);
    assert!(street.has_read(ANA) == ["Hello"] && !street.engine(ANA).status().may_lack_blocks);

    let backup = street.back_up(ANA);
    street.restore(ANA, backup);
    street.go(ANA, HILL);
    assert!(!street.engine(ANA).status().may_lack_blocks, "her gateway had the roster");
}

#[test]
fn a_text_that_her_backup_lacks_gets_a_line_if_it_expires_and_none_if_it_arrives() {
    for gateway in [HALL, HILL] {
        let mut street = street();
        street.know(ANA, &[BEN, CAI]);
        let backup = street.back_up(ANA);
        [BEN, CAI].into_iter().for_each(|who| street.stop(who));
        ["Ben", "Cai"].into_iter().for_each(|name| _ = street.say(ANA, name, "Come home"));
        street.run_s(5);
        street.restore(ANA, backup);
        street.go(ANA, gateway);
        street.run_s(60);
        street.start(CAI);
        street.run_s(60);
        street.stop(ANA);
        street.stop(CAI);
        (0..street.plan.region.nodes.len()).for_each(|node| street.kill_node(node));
        street.run(harbor_client::Draft::DEFAULT_LIFETIME);
        street.start_node(gateway);
        street.go(ANA, gateway);
        street.run_s(5);
        let forgotten = |street: &mut County, name| states(street, ANA, name).contains(&State::Forgotten);
        assert_eq!(["Ben", "Cai"].map(|name| forgotten(&mut street, name)), [true, false]);
        assert_eq!(street.look_at(ANA, "Ben").unread, 1);
    }
}

#[test]
fn what_she_writes_just_after_a_restore_goes_to_nobody_whom_she_had_blocked() {
    for gateway in [HALL, HILL] {
        let mut street = street();
        street.know(ANA, &[BEN, CAI]);
        let backup = street.back_up(ANA);
        street.order(ANA, Command::SetTrust { contact: "Ben".into(), trust: Trust::Blocked });
        street.run_s(5);
        street.restore(ANA, backup);
        ["Ben", "Cai"].into_iter().for_each(|name| _ = street.send_item(ANA, name, NEED, "at the school"));
        street.go(ANA, gateway);
        street.run_s(60);
        assert_eq!([BEN, CAI].map(|who| street.has_read(who).len()), [0, 1], "{gateway}");
        assert!(states(&mut street, ANA, "Ben").contains(&State::Cancelled));
    }
}

#[test]
fn a_post_that_her_backup_lacks_gets_one_line_in_its_group() {
    let mut street = street();
    street.know(ANA, &[BEN, CAI]);
    let group = street.make_group(ANA, "family", &["Ben", "Cai"]);
    street.run_s(30);
    let backup = street.back_up(ANA);
    [BEN, CAI].into_iter().for_each(|who| street.stop(who));
    street.say(ANA, &group, "Come home");
    street.run_s(5);
    come_back(&mut street, ANA, backup);
    street.stop(ANA);
    (0..street.plan.region.nodes.len()).for_each(|node| street.kill_node(node));
    street.run(harbor_client::Draft::DEFAULT_LIFETIME);
    street.start_node(HALL);
    street.go(ANA, HALL);
    street.run_s(5);
    let reports = |name| states(&mut street, ANA, name).iter().filter(|&&it| it == State::Forgotten).count();
    assert_eq!([&*group, "Ben", "Cai"].map(reports), [1, 0, 0]);
}

/// A browser has no name for its machine.
#[test]
fn a_phone_that_is_put_back_does_not_step_back_for_its_own_take_over() {
    let mut street = street();
    street.know(BEN, &[ANA]);
    street.take_snapshot(ANA);
    street.open(ANA);
    [HALL, QUAY].into_iter().for_each(|node| street.kill_node(node));
    street
        .ask::<serde_json::Value>(ANA, Command::MoveOut { passphrase: "a long passphrase".into() })
        .unwrap();
    street.order(ANA, Command::UseHere);
    street.go(ANA, HILL);
    street.run_s(5);
    street.put_back(ANA);
    street.kill_node(HILL);
    street.start_node(QUAY);
    street.start(ANA);
    [HALL, HILL].into_iter().for_each(|node| street.start_node(node));
    street.start(BEN);
    street.run_s(120);
    street.say(BEN, "Ana", "Are you there?");
    street.run_s(120);
    assert_eq!(street.has_read(ANA), ["Are you there?"], "the only device has stepped back");
}
