//! Any listed alerter updates or cancels any alert.

use std::collections::BTreeSet;

use super::cap_incidents::{COAST, NORTH, SOUTH, issue};
use super::*;

/// Maria and Dev are alerters, and Ana reads in the south.
fn office() -> [App; 3] {
    let (maria, ana) = coast();
    let (dev, mut plan) = (App::new(&maria.plan, 0), maria.plan.clone());
    let key = hex::FromHex::from_hex(&dev.engine.status().me.as_ref().unwrap().key).unwrap();
    plan.region.alerters.push(Alerter { name: "Dev".into(), key });
    plan.serial += 1;
    [maria, dev, ana].map(|mut app| {
        app.take(&plan);
        app.attach(WALL);
        app.engine.handle_traffic(NOW, [Traffic::Packet(ToApp::Bulletin(Bulletin::PlanSerial(plan.serial)))]);
        app
    })
}

fn hear(app: &mut App, alerts: &[Traffic]) {
    for alert in alerts {
        let Traffic::Packet(packet) = alert else { panic!("it is an alert") };
        app.engine.handle_traffic(NOW, [Traffic::Packet(packet.clone())]);
    }
}

fn spread(apps: &mut [App]) {
    for from in [0, 1, 0, 1] {
        let alerts = apps[from].issued();
        apps.iter_mut().for_each(|app| hear(app, &alerts));
    }
}

fn write(app: &mut App, thread: Option<u32>, text: &str) -> Result<u32, Problem> {
    let wordings = vec![Wording { language: "en".into(), text: text.into() }];
    let draft = AlertDraft { thread, wordings, lifetime_s: 3600, is_test: false, area: Vec::new() };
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
