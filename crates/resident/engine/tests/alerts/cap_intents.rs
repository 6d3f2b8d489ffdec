//! Files that would do harm if they were read by their letter, and words that have been read before.

use super::cap_incidents::{COAST, NORTH, SOUTH, file_referring_to, issue};
use super::colleagues::{office, spread, thread_of};
use super::*;

/// `area` stands in the place of a polygon.
fn open(desk: &mut App, name: (&str, u32), words: &str, area: &str, everywhere: bool) -> Result<(), Problem> {
    let file = String::from_utf8(file_referring_to(name, &[name.1 - 1], &[]).0).unwrap();
    let info = format!("<info><headline>{words}</headline><area>{area}</area></info></alert>");
    let file = Base64(file.replace("</alert>", &info).into());
    desk.ask(Command::IssueCap { file, everywhere, now_s: None })
}

fn zones(codes: &[&str]) -> String {
    codes
        .iter()
        .map(|it| format!("<geocode><valueName>UGC</valueName><value>{it}</value></geocode>"))
        .collect()
}

fn read_all(app: &mut App) {
    for id in Vec::from_iter(app.engine.status().alerts.iter().map(|it| it.id.clone())) {
        app.ask(Command::MarkAlertRead { id }).unwrap();
    }
}

#[test]
fn an_update_goes_everywhere_after_a_warning_that_did_if_it_draws_the_same_or_only_a_point() {
    let [far, epicentre, revised] =
        ["40,-60 50", "40,-60 0", "41,-60 0"].map(|it| format!("<circle>{it}</circle>"));
    for (areas, updater) in [([&far, &far], 0), ([&epicentre, &revised], 0), ([&epicentre, &revised], 1)] {
        let mut apps = office();
        open(&mut apps[0], ("Alert", 1), "Tsunami", areas[0], true).unwrap();
        spread(&mut apps);
        open(&mut apps[updater], ("Update", 2), "It continues", areas[1], false).unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Current, "It continues")]);
    }
}

#[test]
fn a_file_that_was_issued_for_its_outline_can_then_go_everywhere() {
    for outline in [NORTH, [100.0, 110.0, 0.0, 9.0]] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        for (everywhere, state) in [(false, AlertState::Cancelled), (true, AlertState::Current)] {
            spread(&mut apps);
            let file = file_referring_to(("Update", 2), &[1], &[("Go inland", outline)]);
            apps[0].ask(Command::IssueCap { file, everywhere, now_s: None }).unwrap();
            spread(&mut apps);
            assert!(apps[2].news().iter().any(|it| it.0 == state), "{:?}", apps[2].news());
        }
        assert!(apps[2].news().contains(&(AlertState::Current, "Go inland")));
    }
}

#[test]
fn a_cancellation_for_one_of_two_named_zones_ends_nothing_unless_it_is_meant_for_both() {
    for (canceller, codes, everywhere) in
        [(0, &["A"][..], true), (1, &["A"], true), (0, &["B", "A", "C"], false), (1, &["B", "A"], false)]
    {
        let mut apps = office();
        open(&mut apps[0], ("Alert", 1), "Hurricane", &zones(&["A", "B"]), false).unwrap();
        spread(&mut apps);
        assert!(open(&mut apps[canceller], ("Cancel", 2), "Over", &zones(&["A"]), false).is_err());
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Current, "Hurricane")]);
        open(&mut apps[canceller], ("Cancel", 2), "Over", &zones(codes), everywhere).unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Cancelled, "Hurricane")]);
    }
}

#[test]
fn an_update_that_was_sent_before_a_cancellation_by_hand_does_not_undo_it() {
    for updater in [0, 1] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        spread(&mut apps);
        let thread = thread_of(&apps[0], "Leave");
        apps[0].ask(Command::CancelAlert { thread }).unwrap();
        spread(&mut apps);
        assert!(!issue(&mut apps[updater], ("Update", 2), 1, &[("Leave now", COAST)]));
    }
}

#[test]
fn a_cancellation_for_another_part_is_no_news() {
    for canceller in [0, 1] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        spread(&mut apps);
        read_all(&mut apps[2]);
        assert!(issue(&mut apps[canceller], ("Cancel", 2), 1, &[("Clear", NORTH)]));
        spread(&mut apps);
        assert_eq!(apps[2].news(), []);
        assert!(issue(&mut apps[canceller], ("Cancel", 3), 1, &[("Clear", SOUTH)]));
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Cancelled, "Leave")]);
    }
}

#[test]
fn an_update_that_two_alerters_open_across_a_cut_is_news_once() {
    for first in [0, 1] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        spread(&mut apps);
        (0..2).for_each(|who| assert!(issue(&mut apps[who], ("Update", 2), 1, &[("Leave now", COAST)])));
        let alerts = apps[first].issued();
        apps[2].engine.handle_traffic(NOW, alerts);
        assert_eq!(apps[2].news(), [(AlertState::Current, "Leave now")]);
        read_all(&mut apps[2]);
        spread(&mut apps);
        assert_eq!(apps[2].news(), []);
    }
}

#[test]
fn those_whose_part_of_an_update_takes_effect_later_keep_their_warning_until_it_is_issued() {
    for updater in [0, 1] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Be ready", COAST)]));
        spread(&mut apps);
        let file = file_referring_to(("Update", 2), &[1], &[("Leave now", NORTH), ("Leave at nine", SOUTH)]);
        let later = "<effective>2027-01-15T08:40:00-00:00</effective><headline>Leave at";
        let file = Base64(String::from_utf8(file.0).unwrap().replace("<headline>Leave at", later).into());
        apps[updater].ask(Command::IssueCap { file: file.clone(), everywhere: false, now_s: None }).unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Current, "Be ready")]);
        let now_s = Some((WALL - Instant::ZERO).as_secs() as u32 + 2400);
        apps[updater].ask(Command::IssueCap { file, everywhere: false, now_s }).unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Current, "Leave at nine")]);
    }
}

#[test]
fn blocks_whose_language_differs_only_by_naming_a_country_are_one_text() {
    let (mut desk, _) = coast();
    let file = file_referring_to(("Alert", 1), &[], &[("Leave", COAST), ("Boil water", COAST)]);
    let file =
        String::from_utf8(file.0).unwrap().replace("<headline>Boil", "<language>en</language><headline>Boil");
    desk.ask(Command::IssueCap { file: Base64(file.into()), everywhere: false, now_s: None }).unwrap();
    assert_eq!(desk.engine.status().alerts[0].wordings[0].text, "Leave\n\nBoil water");
}
