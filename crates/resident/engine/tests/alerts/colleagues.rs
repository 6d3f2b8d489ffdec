//! Any listed alerter updates or cancels any alert.

use std::collections::BTreeSet;

use super::cap_incidents::{COAST, NORTH, SOUTH, issue};
use super::*;

/// Maria and Dev are alerters, and Ana reads in the south.
pub fn office() -> [App; 3] {
    let (maria, ana) = coast();
    let (dev, mut plan) = (App::new(&maria.plan, 0), maria.plan.clone());
    let key = hex::FromHex::from_hex(&dev.engine.status().me.as_ref().unwrap().key).unwrap();
    plan.region.alerters.push(Alerter { name: "Dev".into(), key });
    plan.serial += 1;
    [maria, dev, ana].map(|mut app| {
        app.take(&plan);
        app.catch_up();
        app
    })
}

fn hear(app: &mut App, alerts: &[Traffic]) {
    for alert in alerts {
        let Traffic::Packet(packet) = alert else { panic!("it is an alert") };
        app.engine.handle_traffic(NOW, [Traffic::Packet(packet.clone())]);
    }
}

pub fn spread(apps: &mut [App]) {
    for from in [0, 1, 0, 1] {
        let alerts = apps[from].issued();
        apps.iter_mut().for_each(|app| hear(app, &alerts));
    }
}

fn write(app: &mut App, thread: Option<u32>, text: &str) -> Result<u32, Problem> {
    write_to(app, thread, text, Vec::new())
}

fn write_to(app: &mut App, thread: Option<u32>, text: &str, area: Vec<Shape>) -> Result<u32, Problem> {
    let wordings = vec![Wording { language: "en".into(), text: text.into() }];
    let draft = AlertDraft { thread, wordings, lifetime_s: 3600, is_test: false, area, ..Default::default() };
    app.ask(Command::IssueAlert { draft })?;
    Ok(app.engine.status().alerts[0].thread)
}

#[test]
fn alerters_take_turns_with_the_files_of_one_incident() {
    for turns in 0..16 {
        let mut apps = office();
        let files = [
            ("Alert", &[("Leave", COAST)][..], (AlertState::Current, "Leave")),
            ("Update", &[("Go inland", NORTH), ("Go uphill", SOUTH)], (AlertState::Current, "Go uphill")),
            ("Update", &[("Keep away", COAST)], (AlertState::Current, "Keep away")),
            ("Cancel", &[], (AlertState::Cancelled, "Keep away")),
        ];
        for (number, (kind, blocks, news)) in (1..).zip(files) {
            assert!(issue(&mut apps[turns >> (number - 1) & 1], (kind, number), number - 1, blocks));
            spread(&mut apps);
            assert_eq!(apps[2].news(), [news], "{turns}");
        }
        assert!(apps[2].engine.status().alerts.iter().all(|alert| alert.state == AlertState::Cancelled));
    }
}

#[test]
fn a_file_that_a_colleague_has_issued_is_not_issued_again() {
    let mut apps = office();
    for who in [0, 1] {
        assert!(issue(&mut apps[who], ("Alert", 1), 0, &[("Leave", COAST)]));
        spread(&mut apps);
    }
    assert_eq!(apps[2].news(), [(AlertState::Current, "Leave")]);
}

#[test]
fn the_latest_version_holds_in_any_order_and_after_a_restart() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut apps, mut thread) = (office(), None);
        let versions = [(0, "Leave"), (1, "Stay"), (0, "Return")].map(|(who, text)| {
            thread = Some(write(&mut apps[who], thread, text).unwrap());
            let alerts = apps[who].issued();
            hear(&mut apps[1 - who], &alerts);
            alerts
        });
        let [.., ana] = &mut apps;
        order.into_iter().for_each(|place| hear(ana, &versions[place]));
        ana.engine = Engine::open(Database::open(&ana.database.0).unwrap(), NOW).unwrap();
        assert_eq!(ana.news(), [(AlertState::Current, "Return")]);
    }
}

#[test]
fn revoking_a_key_brings_back_the_warning_that_it_cancelled_or_changed() {
    for is_cancelled in [false, true] {
        let mut apps = office();
        let thread = write(&mut apps[0], None, "Leave").unwrap();
        spread(&mut apps);
        let id = apps[2].engine.status().alerts[0].id.clone();
        apps[2].ask(Command::MarkAlertRead { id }).unwrap();
        match is_cancelled {
            true => apps[1].ask(Command::CancelAlert { thread }).unwrap(),
            false => _ = write(&mut apps[1], Some(thread), "Stay").unwrap(),
        }
        spread(&mut apps);
        let mut plan = apps[2].plan.clone();
        (_, plan.serial) = (plan.region.alerters.pop(), plan.serial + 1);
        apps[2].take(&plan);
        let news = [(AlertState::Withdrawn, "Stay"), (AlertState::Current, "Leave")];
        assert_eq!(apps[2].news(), news[usize::from(is_cancelled)..]);
    }
}

#[test]
fn an_update_puts_no_cancelled_alert_back_in_force() {
    for who in [0, 1] {
        let mut apps = office();
        let thread = write(&mut apps[0], None, "Leave").unwrap();
        spread(&mut apps);
        apps[who].ask(Command::CancelAlert { thread }).unwrap();
        spread(&mut apps);
        assert!(
            write(&mut apps[0], Some(thread), "Leave now").unwrap_err().to_string().contains("cancelled")
        );
    }
}

#[test]
fn two_alerts_that_began_in_one_second_stay_apart() {
    let mut apps = office();
    let mut plan = apps[1].plan.clone();
    plan.region.alerters.reverse();
    plan.serial += 1;
    apps[1].take(&plan);
    assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
    let thread = write(&mut apps[1], None, "Boil water").unwrap();
    spread(&mut apps);
    assert!(!issue(&mut apps[1], ("Update", 2), 1, &[("Stay", COAST)]));
    apps[1].ask(Command::CancelAlert { thread }).unwrap();
    spread(&mut apps);
    assert_eq!(apps[2].news(), [(AlertState::Cancelled, "Boil water"), (AlertState::Current, "Leave")]);
}

#[test]
fn a_file_acts_on_an_alert_that_comes_after_it_was_opened() {
    for (kind, blocks, news, in_force) in [
        ("Update", &[("Stay", COAST)][..], (AlertState::Current, "Stay"), &["Stay"][..]),
        ("Update", &[("Stay", NORTH)], (AlertState::Cancelled, "Leave"), &["Stay"]),
        ("Cancel", &[], (AlertState::Cancelled, "Leave"), &[]),
        ("Cancel", &[("Clear", SOUTH)], (AlertState::Cancelled, "Leave"), &["Leave"]),
    ] {
        let mut apps = office();
        // The two begin their threads in different seconds.
        apps[0].attach(WALL + Duration::from_secs(100));
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        issue(&mut apps[1], (kind, 2), 1, blocks);
        spread(&mut apps);
        assert_eq!(apps[2].news(), [news], "{kind} {blocks:?}");
        let current = apps[0].engine.status().alerts.iter().filter(|it| it.state == AlertState::Current);
        assert_eq!(Vec::from_iter(current.map(|it| &*it.wordings[0].text)), in_force);
    }
}

fn warnings(app: &App) -> BTreeSet<&str> {
    let here = app.engine.status().alerts.iter().filter(|it| it.is_here && it.state == AlertState::Current);
    here.map(|alert| alert.wordings[0].text.lines().next().unwrap()).collect()
}

/// As when each has a script on the office's feed.
#[test]
fn alerters_who_open_a_file_at_once_leave_only_its_words_in_force() {
    for turns in 0..81 {
        let mut apps = office();
        let files = [
            ("Alert", &[("Leave", COAST)][..], Some("Leave")),
            ("Update", &[("Go inland", NORTH), ("Go uphill", SOUTH)], Some("Go uphill")),
            ("Update", &[("Keep away", COAST)], Some("Keep away")),
            ("Cancel", &[], None),
        ];
        for (number, (kind, blocks, words)) in (1..).zip(files) {
            let openers = [&[0][..], &[1], &[0, 1]][turns / 3_usize.pow(number - 1) % 3];
            let is_issued =
                openers.iter().all(|&who| issue(&mut apps[who], (kind, number), number - 1, blocks));
            spread(&mut apps);
            assert_eq!((is_issued, warnings(&apps[2])), (true, BTreeSet::from_iter(words)), "{turns}");
        }
    }
}

#[test]
fn a_node_that_has_lost_its_disk_is_given_what_a_colleague_has_made_of_an_alert() {
    for words in [None, Some("Stay")] {
        let mut apps = office();
        let thread = write(&mut apps[0], None, "Leave").unwrap();
        spread(&mut apps[..2]);
        match words {
            None => apps[1].ask(Command::CancelAlert { thread }).unwrap(),
            Some(words) => _ = write(&mut apps[1], Some(thread), words).unwrap(),
        }
        spread(&mut apps[..2]);
        let [maria, _, ana] = &mut apps;
        maria.attach(WALL);
        hear(ana, &maria.issued());
        assert_eq!(warnings(ana), BTreeSet::from_iter(words));
    }
}

/// Neither alerter hears of the other's, or runs again.
#[test]
fn the_later_of_two_files_holds_whoever_signed_last_across_a_cut() {
    let kinds =
        [("Update", &[("Be ready", COAST)][..]), ("Update", &[("Leave now", COAST)]), ("Cancel", &[])];
    for ([earlier, later], is_reversed) in
        [[0, 1], [0, 2], [2, 1]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Flood", COAST)]));
        spread(&mut apps);
        let [maria, dev, ana] = &mut apps;
        assert!(issue(maria, (kinds[later].0, 9), 1, kinds[later].1));
        // Each of these dates his next version later.
        (2..5).for_each(|number| assert!(issue(dev, ("Update", number), number - 1, &[("Flood", COAST)])));
        assert!(issue(dev, (kinds[earlier].0, 5), 4, kinds[earlier].1));
        let mut alerts = Vec::from_iter(maria.issued().into_iter().chain(dev.issued()));
        if is_reversed {
            alerts.reverse();
        }
        hear(ana, &alerts);
        assert_eq!(warnings(ana), kinds[later].1.iter().map(|it| it.0).collect());

        // What either then does with no file holds over both.
        hear(dev, &alerts);
        let thread = dev.engine.status().alerts[0].thread;
        dev.ask(Command::CancelAlert { thread }).unwrap();
        hear(ana, &dev.issued());
        assert!(warnings(ana).is_empty());
    }
}

#[test]
fn a_colleague_issues_no_file_that_a_cancellation_has_ended() {
    for cleared in [&[][..], &[("Clear", COAST)]] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Flood", COAST)]));
        assert!(issue(&mut apps[0], ("Cancel", 3), 1, cleared));
        spread(&mut apps);
        issue(&mut apps[1], ("Update", 2), 1, &[("Leave now", COAST)]);
        issue(&mut apps[1], ("Alert", 1), 0, &[("Flood", COAST)]);
        let [_, dev, ana] = &mut apps;
        hear(ana, &dev.issued());
        assert!(warnings(ana).is_empty(), "{cleared:?}");
    }
}

#[test]
fn a_file_that_two_alerters_open_at_once_is_one_alert() {
    for who in [0, 1] {
        let mut apps = office();
        (0..2).for_each(|who| assert!(issue(&mut apps[who], ("Alert", 1), 0, &[("Leave", COAST)])));
        let thread = apps[who].engine.status().alerts[0].thread;
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Current, "Leave")]);
        write(&mut apps[who], Some(thread), "Stay").unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Current, "Stay")]);
        apps[who].ask(Command::CancelAlert { thread }).unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Cancelled, "Stay")]);
    }
}

#[test]
fn what_an_alerter_has_signed_holds_when_they_leave_the_list_and_until_they_are_revoked() {
    let mut apps = office();
    let thread = write(&mut apps[0], None, "Leave").unwrap();
    let mut alerts = apps[0].issued();
    hear(&mut apps[1], &alerts);
    apps[1].ask(Command::CancelAlert { thread }).unwrap();
    write(&mut apps[1], None, "Boil water").unwrap();
    alerts.extend(apps[1].issued());
    let [.., mut ana] = apps;
    hear(&mut ana, &alerts);
    for (is_revoked, words) in [(false, "Boil water"), (false, "Boil water"), (true, "Leave")] {
        let mut plan = ana.plan.clone();
        plan.region.alerters.truncate(1);
        plan.serial += 1;
        if is_revoked {
            plan.retire(harbor_region::Role::Alerter, &ana.plan.alert_signers().last().unwrap().key);
        }
        plan.follow([&ana.plan]);
        plan.keep_former([&ana.plan]);
        ana.take(&plan);
        let mut ben = App::new(&plan, 0);
        ben.attach(WALL);
        hear(&mut ben, &alerts);
        assert_eq!([warnings(&ana), warnings(&ben)], [[words].into(), [words].into()]);
    }
}

#[test]
fn an_alert_that_was_read_as_the_end_of_a_warning_is_news_where_it_has_moved() {
    let mut apps = office();
    for node in ["south", "north"] {
        let thread = apps[0].engine.status().alerts.first().map(|it| it.thread);
        let wordings = vec![Wording { language: "en".into(), text: format!("Leave the {node}") }];
        let area = vec![Shape::Near { node: node.into(), km: 0.0 }];
        let draft =
            AlertDraft { thread, wordings, lifetime_s: 3600, is_test: false, area, ..Default::default() };
        apps[0].ask(Command::IssueAlert { draft }).unwrap();
        spread(&mut apps);
    }
    let [.., ana] = &mut apps;
    assert_eq!(ana.news(), [(AlertState::Cancelled, "Leave the south")]);
    ana.ask(Command::MarkAlertRead { id: ana.engine.status().alerts[0].id.clone() }).unwrap();
    ana.engine = Engine::open(Database::open(&ana.database.0).unwrap(), NOW).unwrap();
    ana.home = NodeId(1);
    ana.attach(WALL);
    assert_eq!(ana.news(), [(AlertState::Current, "Leave the north")]);
}

/// Dev has heard nothing of the incident, and Maria's app does not run again.
#[test]
fn a_file_that_begins_its_own_thread_across_a_cut_yields_to_one_that_replaces_it() {
    for (kind, blocks) in [("Update", &[("Leave now", COAST)][..]), ("Cancel", &[])] {
        let [mut maria, mut dev, mut ana] = office();
        assert!(issue(&mut maria, ("Alert", 1), 0, &[("Flood", COAST)]));
        assert!(issue(&mut maria, (kind, 2), 1, blocks));
        assert!(issue(&mut dev, ("Alert", 1), 0, &[("Flood", COAST)]));
        hear(&mut ana, &maria.issued());
        hear(&mut ana, &dev.issued());
        assert_eq!(warnings(&ana), blocks.iter().map(|it| it.0).collect());
    }
}

#[test]
fn a_colleague_hears_of_a_cancel_that_only_narrows_an_alert() {
    let mut apps = office();
    assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Flood", COAST)]));
    assert!(issue(&mut apps[0], ("Cancel", 3), 1, &[("Clear", SOUTH)]));
    spread(&mut apps);
    let [_, dev, ana] = &mut apps;
    issue(dev, ("Update", 2), 1, &[("Leave now", COAST)]);
    hear(ana, &dev.issued());
    assert!(warnings(ana).is_empty(), "the south is warned again");
}

#[test]
fn files_for_two_parts_of_a_warning_both_hold_though_they_were_opened_across_a_cut() {
    for (kind, [first, second]) in
        ["Update", "Cancel"].into_iter().flat_map(|it| [(it, [SOUTH, NORTH]), (it, [NORTH, SOUTH])])
    {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Flood", COAST)]));
        spread(&mut apps);
        for (who, part) in [first, second].into_iter().enumerate() {
            assert!(issue(
                &mut apps[who],
                (kind, 2 + who as u32),
                1,
                &[(if part == SOUTH { "South" } else { "North" }, part)]
            ));
        }
        spread(&mut apps);
        let news =
            if kind == "Update" { (AlertState::Current, "South") } else { (AlertState::Cancelled, "Flood") };
        assert_eq!(apps[2].news(), [news]);
    }
}

#[test]
fn a_twin_that_comes_after_the_cancellation_does_not_sound() {
    let [mut maria, mut dev, mut ana] = office();
    assert!([&mut maria, &mut dev].into_iter().all(|app| issue(app, ("Alert", 1), 0, &[("Flood", COAST)])));
    maria.ask(Command::CancelAlert { thread: maria.engine.status().alerts[0].thread }).unwrap();
    [maria, dev].iter_mut().for_each(|app| hear(&mut ana, &app.issued()));
    assert_eq!(ana.news(), [(AlertState::Cancelled, "Flood")]);
}

/// Across a cut, Maria gives the warning's thread to the north's update, and Dev gives it to the south's.
fn split_across_a_cut() -> [App; 3] {
    let mut apps = office();
    assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Flood", COAST)]));
    spread(&mut apps);
    assert!(issue(&mut apps[0], ("Update", 2), 1, &[("North", NORTH)]));
    assert!(issue(&mut apps[1], ("Update", 3), 1, &[("South", SOUTH)]));
    apps
}

pub fn thread_of(app: &App, words: &str) -> u32 {
    app.engine.status().alerts.iter().find(|it| it.wordings[0].text == words).unwrap().thread
}

fn in_force(app: &App) -> BTreeSet<&str> {
    let current = app.engine.status().alerts.iter().filter(|it| it.state == AlertState::Current);
    current.map(|it| &*it.wordings[0].text).collect()
}

#[test]
fn an_alerter_revises_either_of_two_orders_that_took_one_thread_and_leaves_the_other() {
    let cases = [(0, "North", false), (0, "North", true), (0, "South", true), (1, "North", true)];
    for ((who, revised, is_mended), words) in
        cases.into_iter().flat_map(|it| [(it, None), (it, Some("Stay"))])
    {
        let mut apps = split_across_a_cut();
        if is_mended {
            spread(&mut apps);
        }
        let thread = thread_of(&apps[who], revised);
        let area = vec![Shape::Near { node: revised.to_lowercase(), km: 0.0 }];
        match words {
            Some(words) => _ = write_to(&mut apps[who], Some(thread), words, area).unwrap(),
            None => apps[who].ask(Command::CancelAlert { thread }).unwrap(),
        }
        spread(&mut apps);
        let meant =
            BTreeSet::from_iter(["North", "South"].into_iter().filter(|&it| it != revised).chain(words));
        apps.iter().for_each(|app| assert_eq!(in_force(app), meant, "{who} {revised} {is_mended}"));
    }
}

#[test]
fn a_reader_whose_order_came_across_a_cut_is_left_with_no_word_of_a_cancellation() {
    for order in [[0, 1], [1, 0]] {
        let mut apps = split_across_a_cut();
        for who in order {
            let alerts = apps[who].issued();
            hear(&mut apps[2], &alerts);
        }
        assert_eq!(apps[2].news(), [(AlertState::Current, "South")], "{order:?}");
        assert!(apps[2].engine.status().alerts.iter().all(|it| it.state == AlertState::Current));
    }
}

#[test]
fn a_reader_is_told_once_of_a_cancel_from_across_a_cut_and_of_its_revocation() {
    let [mut maria, mut dev, mut ana] = office();
    assert!([&mut maria, &mut dev].into_iter().all(|app| issue(app, ("Alert", 1), 0, &[("Flood", COAST)])));
    hear(&mut ana, &maria.issued());
    dev.issued();
    assert!(issue(&mut dev, ("Cancel", 2), 1, &[("Clear", SOUTH)]));
    for state in [AlertState::Current, AlertState::Cancelled] {
        assert_eq!(ana.news(), [(state, "Flood")]);
        let id = ana.engine.status().alerts.iter().find(|it| it.is_news).unwrap().id.clone();
        ana.ask(Command::MarkAlertRead { id }).unwrap();
        assert_eq!(ana.news(), []);
        hear(&mut ana, &dev.issued());
    }
    let mut plan = ana.plan.clone();
    (_, plan.serial) = (plan.region.alerters.pop(), plan.serial + 1);
    ana.take(&plan);
    assert!(ana.news().contains(&(AlertState::Current, "Flood")));
}
