//! After a restore or a block, a row in Family is in doubt until its owner has restated all that stands.

use harbor_engine::api::{Command, Content, Item, Relative, Trust};
use serde_json::json;

use crate::county::{County, HALL, HILL, QUAY};
use crate::family::{clear, needs, relatives, restore_ana};
use crate::street::{ANA, BEN, CAI, NEED, NO_NEED, SAFE, street};

fn call_for_help(street: &mut County, words: &str) {
    street.try_send(BEN, "Ana", Content::Emergency(words.into())).unwrap();
}

/// Her app may have no name for him.
fn only_row(street: &mut County) -> Relative {
    let mut all: Vec<Relative> = street.ask(ANA, Command::Family).unwrap();
    assert_eq!(all.len(), 1);
    all.remove(0)
}

#[test]
fn someone_whom_her_backup_lacks_is_not_called_safe_over_a_need() {
    for (is_family, has_roster) in [(true, true), (false, true), (false, false)] {
        let mut street = street();
        let backup = street.back_up(ANA);
        street.know(ANA, &[BEN]);
        street.know(BEN, &[ANA]);
        street.order(ANA, Command::SetFamily { contact: "Ben".into(), is_family });
        street.send_item(BEN, "Ana", NEED, "insulin");
        street.run_s(60);
        street.stop(ANA);
        if !has_roster {
            street.wipe_nodes();
            street.start(BEN);
        }
        street.send_item(BEN, "Ana", SAFE, "");
        restore_ana(&mut street, backup);
        street.run_s(300);
        let row = only_row(&mut street);
        assert!(row.check_in.is_some() && row.is_from_backup && !row.is_safe, "{is_family} {has_roster}");
        street.send_item(ANA, &row.conversation.key, Item::Ask, "");
        street.send_item(BEN, "Ana", SAFE, "");
        let row = only_row(&mut street);
        assert_eq!((row.need.unwrap().text.as_deref(), row.is_from_backup), (Some("insulin"), false));
    }
}

#[test]
fn someone_who_first_writes_after_her_restore_is_in_no_doubt() {
    let mut street = street();
    let backup = street.back_up(ANA);
    restore_ana(&mut street, backup);
    street.know(BEN, &[ANA]);
    street.send_item(BEN, "Ana", SAFE, "");
    assert!(matches!(only_row(&mut street), Relative { is_safe: true, is_ours_from_backup: false, .. }));
}

#[test]
fn a_request_for_water_brings_back_an_emergency_with_its_date_and_no_alarm() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", SAFE, "");
    let backup = street.back_up(ANA);
    call_for_help(&mut street, "Trapped on the roof");
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.run_s(3600);
    restore_ana(&mut street, backup);
    let water = street.send_item(BEN, "Ana", NEED, "water");
    let row = only_row(&mut street);
    let emergency = row.emergency.unwrap();
    assert_eq!((emergency.text.as_deref(), row.is_from_backup), (Some("Trapped on the roof"), false));
    assert_eq!(needs(&mut street), json!(["insulin", "water"]));
    assert!([&emergency, &row.needs[0]].iter().all(|it| water.written_at_ms - it.written_at_ms >= 3_600_000));
    assert_eq!(street.engine(ANA).status().attention.open_emergencies, 0);
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!(only_row(&mut street).emergency, None);
}

#[test]
fn what_he_has_ended_stays_ended_though_he_has_cleared_it() {
    let mut street = relatives();
    call_for_help(&mut street, "Trapped on the roof");
    street.send_item(BEN, "Ana", NEED, "insulin");
    let backup = street.back_up(ANA);
    (0..2).for_each(|_| _ = street.send_item(BEN, "Ana", NO_NEED, ""));
    clear(&mut street, BEN, "Ana");
    restore_ana(&mut street, backup);
    street.send_item(BEN, "Ana", NEED, "water");
    let statement = street.lines_with(ANA, "Ben").pop().unwrap().id;
    street.say(BEN, "Ana", "Thank you");
    street.send_item(BEN, "Ana", NEED, "fuel");
    street.order(ANA, Command::Erase { message: statement });
    let row = only_row(&mut street);
    assert_eq!((row.emergency, row.is_from_backup, needs(&mut street)), (None, false, json!([null, "fuel"])));
}

/// She has chosen him as family. He has not chosen her, so only a check-in makes her his relative.
#[test]
fn an_emergency_that_he_erased_before_his_first_check_in_is_restated() {
    let [after_one, before_any] = [true, false].map(|has_checked_in| {
        let mut street = street();
        street.know(ANA, &[BEN]);
        street.know(BEN, &[ANA]);
        street.order(ANA, Command::SetFamily { contact: "Ben".into(), is_family: true });
        has_checked_in.then(|| street.send_item(BEN, "Ana", SAFE, ""));
        let backup = street.back_up(ANA);
        call_for_help(&mut street, "Trapped on the roof");
        street.run_s(60);
        assert!(only_row(&mut street).emergency.is_some());
        clear(&mut street, BEN, "Ana");
        restore_ana(&mut street, backup);
        street.send_item(ANA, "Ben", Item::Ask, "");
        street.send_item(BEN, "Ana", NEED, "water");
        assert_eq!(needs(&mut street), json!(["water"]));
        let row = only_row(&mut street);
        (row.emergency.is_some(), row.is_from_backup)
    });
    assert_eq!(after_one, (true, false), "the control");
    assert_eq!(before_any, (true, false), "his emergency is not restated");
}

#[test]
fn a_need_that_both_have_erased_stands_once() {
    let mut street = relatives();
    let [his, _] = ["insulin", "water"].map(|words| street.send_item(BEN, "Ana", NEED, words).id);
    street.order(BEN, Command::Erase { message: his });
    clear(&mut street, ANA, "Ben");
    let backup = street.back_up(ANA);
    restore_ana(&mut street, backup);
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!(needs(&mut street), json!([null, "water"]));
}

#[test]
fn a_restatement_for_an_earlier_restore_settles_no_later_one() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", SAFE, "");
    let backup = street.back_up(ANA);
    restore_ana(&mut street, backup.clone());
    street.stop(ANA);
    street.send_item(BEN, "Ana", SAFE, "At school");
    restore_ana(&mut street, backup);
    let row = only_row(&mut street);
    assert_eq!((row.check_in.unwrap().text.as_deref(), row.is_from_backup), (Some("At school"), true));
    street.send_item(BEN, "Ana", SAFE, "");
    assert!(only_row(&mut street).is_safe);
}

#[test]
fn her_own_line_is_in_doubt_while_he_may_hold_a_need_that_she_has_forgotten() {
    for has_asked in [false, true] {
        let mut street = relatives();
        street.send_item(ANA, "Ben", SAFE, "");
        let backup = street.back_up(ANA);
        has_asked.then(|| street.send_item(ANA, "Ben", NEED, "insulin"));
        restore_ana(&mut street, backup);
        street.send_item(ANA, "Ben", SAFE, "");
        assert!(only_row(&mut street).is_ours_from_backup);
        street.send_item(BEN, "Ana", SAFE, "");
        assert_eq!(only_row(&mut street).is_ours_from_backup, has_asked);
        street.send_item(ANA, "Ben", NO_NEED, "");
        assert!(!only_row(&mut street).is_ours_from_backup);
    }
}

#[test]
fn a_restored_writer_who_may_have_forgotten_a_need_settles_no_doubt() {
    let mut street = relatives();
    street.send_item(BEN, "Ana", SAFE, "");
    let [hers, his] = [ANA, BEN].map(|who| street.back_up(who));
    street.send_item(BEN, "Ana", NEED, "insulin");
    street.restore(BEN, his);
    street.start(BEN);
    restore_ana(&mut street, hers);
    street.send_item(BEN, "Ana", SAFE, "");
    assert!(!only_row(&mut street).is_safe);
    street.send_item(ANA, "Ben", Item::Ask, "");
    street.send_item(BEN, "Ana", NO_NEED, "");
    assert!(only_row(&mut street).is_safe);
}

fn during_a_block(street: &mut County, write: impl FnOnce(&mut County)) {
    street.send_item(BEN, "Ana", SAFE, "");
    street.order(ANA, Command::SetTrust { contact: "Ben".into(), trust: Trust::Blocked });
    write(street);
    street.run_s(60);
    street.order(ANA, Command::Unblock { contact: "Ben".into() });
    street.run_s(1500);
}

#[test]
fn a_need_that_a_block_discarded_leaves_his_row_in_doubt_until_she_asks() {
    let mut street = relatives();
    during_a_block(&mut street, |street| _ = street.send_item(BEN, "Ana", NEED, "insulin"));
    assert!(matches!(only_row(&mut street), Relative { is_safe: false, is_from_block: true, .. }));
    street.send_item(BEN, "Ana", SAFE, "");
    assert!(matches!(only_row(&mut street), Relative { is_safe: false, is_worth_asking: true, .. }));
    street.send_item(ANA, "Ben", Item::Ask, "");
    street.send_item(BEN, "Ana", SAFE, "");
    assert_eq!((needs(&mut street), only_row(&mut street).is_from_block), (json!(["insulin"]), false));
}

#[test]
fn a_text_that_a_block_discarded_is_later_than_his_check_in() {
    let mut street = relatives();
    during_a_block(&mut street, |street| _ = street.say(BEN, "Ana", "The water is rising"));
    assert!(!only_row(&mut street).is_safe);
    street.send_item(BEN, "Ana", SAFE, "");
    assert!(only_row(&mut street).is_safe);
}

#[test]
fn her_family_is_as_she_last_chose_it_wherever_she_is_restored() {
    for gateway in [QUAY, HALL, HILL] {
        let mut street = relatives();
        let backup = street.back_up(ANA);
        street.know(ANA, &[CAI]);
        for (name, is_family) in [("Cai", true), ("Ben", false)] {
            street.order(ANA, Command::SetFamily { contact: name.into(), is_family });
        }
        street.run_s(60);
        for _ in 0..2 {
            street.restore(ANA, backup.clone());
            street.go(ANA, gateway);
            street.run_s(60);
            let cai = only_row(&mut street).conversation;
            assert_eq!((&*cai.name, cai.is_family, cai.trust), ("Cai", true, Trust::Accepted));
        }
    }
}

#[test]
fn needs_from_before_lines_had_marks_are_ended_and_repeated_once() {
    let mut street = relatives();
    let forget_marks = |street: &mut County, who| street.run_sql(who, "UPDATE message SET tiding = NULL");
    street.send_item(BEN, "Ana", NEED, "insulin");
    forget_marks(&mut street, ANA);
    let early = street.back_up(ANA);
    street.send_item(BEN, "Ana", NO_NEED, "");
    street.send_item(BEN, "Ana", NEED, "water");
    [ANA, BEN].into_iter().for_each(|who| forget_marks(&mut street, who));
    for backup in [street.back_up(ANA), early] {
        restore_ana(&mut street, backup);
        street.send_item(BEN, "Ana", SAFE, "");
        assert_eq!((needs(&mut street), only_row(&mut street).is_from_backup), (json!(["water"]), false));
        assert_eq!(street.relative(BEN, "Ana").our_needs.len(), 1);
    }
}
