//! Files that would do harm if they were read by their letter, and words that have been read before.

use super::cap_incidents::{COAST, NORTH, Outline, SOUTH, file_referring_to, issue};
use super::colleagues::{office, spread, thread_of};
use super::*;

/// `area` stands in the place of a polygon.
fn open(desk: &mut App, name: (&str, u32), words: &str, area: &str, everywhere: bool) -> Result<(), Problem> {
    open_after(desk, name, name.1 - 1, words, area, everywhere)
}

fn open_after(
    desk: &mut App,
    name: (&str, u32),
    reference: u32,
    words: &str,
    area: &str,
    everywhere: bool,
) -> Result<(), Problem> {
    let file = String::from_utf8(file_referring_to(name, &[reference], &[]).0).unwrap();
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

fn in_force(app: &App) -> Vec<&str> {
    let here = app.engine.status().alerts.iter().filter(|it| it.is_here && it.state == AlertState::Current);
    let mut texts = Vec::from_iter(here.map(|it| &*it.wordings[0].text));
    texts.sort_unstable();
    texts
}

fn reword(desk: &mut App, thread: u32, text: &str, area: Vec<Shape>) {
    let wordings = vec![Wording { language: "en".into(), text: text.into() }];
    let draft = AlertDraft {
        thread: Some(thread),
        wordings,
        lifetime_s: 7200,
        is_test: false,
        area,
        ..Default::default()
    };
    desk.ask(Command::IssueAlert { draft }).unwrap();
}

fn south() -> Vec<Shape> {
    vec![Shape::Near { node: "south".into(), km: 0.0 }]
}

/// Issues a file that says "Watch" to the south at once, and "Tide" to `later` from 08:40.
fn issue_in_two_steps(desk: &mut App, later: Outline, is_second: bool) {
    let file = file_referring_to(("Alert", 1), &[], &[("Watch", SOUTH), ("Tide", later)]);
    let effective = "<effective>2027-01-15T08:40:00-00:00</effective><headline>Tide";
    let file = Base64(String::from_utf8(file.0).unwrap().replace("<headline>Tide", effective).into());
    let now_s = is_second.then(|| (WALL - Instant::ZERO).as_secs() as u32 + 2400);
    desk.ask(Command::IssueCap { file, everywhere: false, now_s }).unwrap();
}

#[test]
fn a_later_block_undoes_no_change_by_hand_whoever_issues_it_and_whatever_they_have_heard() {
    for (is_cancelled, who, is_cut, later) in [
        (false, 0, false, NORTH),
        (true, 0, false, NORTH),
        (false, 1, false, NORTH),
        (true, 1, true, NORTH),
        (false, 1, true, NORTH),
        (false, 0, false, COAST),
        (true, 1, false, COAST),
    ] {
        let mut apps = office();
        issue_in_two_steps(&mut apps[0], later, false);
        spread(&mut apps);
        let thread = thread_of(&apps[0], "Watch");
        match is_cancelled {
            true => apps[0].ask(Command::CancelAlert { thread }).unwrap(),
            false => reword(&mut apps[0], thread, "Leave", south()),
        }
        if !is_cut {
            spread(&mut apps);
        }
        issue_in_two_steps(&mut apps[who], later, true);
        spread(&mut apps);
        let meant = [(!is_cancelled).then_some("Leave"), (later == COAST).then_some("Tide")];
        assert_eq!(in_force(&apps[2]), Vec::from_iter(meant.into_iter().flatten()), "{who} {is_cut}");
        assert_eq!(in_force(&apps[0]), ["Tide"]);
    }
}

#[test]
fn a_later_block_joins_the_words_that_nobody_has_changed() {
    for (who, later, meant) in [(0, NORTH, "Watch"), (1, NORTH, "Watch"), (1, COAST, "Watch\n\nTide")] {
        let mut apps = office();
        for (who, is_second) in [(0, false), (who, true), (0, true)] {
            issue_in_two_steps(&mut apps[who], later, is_second);
            spread(&mut apps);
        }
        assert_eq!([in_force(&apps[2]), in_force(&apps[0])], [[meant], ["Tide"]]);
    }
}

#[test]
fn an_epicentre_that_moves_to_a_gateway_cancels_nothing_elsewhere() {
    for (updater, is_reworded) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut apps = office();
        open(&mut apps[0], ("Alert", 1), "Tsunami", "<circle>40,-60 0</circle>", true).unwrap();
        if is_reworded {
            let thread = thread_of(&apps[0], "Tsunami");
            reword(&mut apps[0], thread, "Run", Vec::new());
        }
        for (number, longitude) in [(2, -68.0), (3, -68.001)] {
            spread(&mut apps);
            let point = format!("<circle>{},{longitude} 0</circle>", ORIGIN.at([0.0, 30.0]).latitude);
            open(&mut apps[updater], ("Update", number), &format!("Wave {number}"), &point, false).unwrap();
            spread(&mut apps);
            assert_eq!(in_force(&apps[2]), [format!("Wave {number}")]);
        }
    }
}

#[test]
fn a_cancellation_by_hand_outranks_an_older_update_after_any_other_change() {
    for (canceller, is_reworded) in [(0, false), (0, true), (1, true)] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        let thread = thread_of(&apps[0], "Leave");
        match is_reworded {
            true => reword(&mut apps[0], thread, "Run", south()),
            false => assert!(issue(&mut apps[0], ("Cancel", 2), 1, &[("Clear", NORTH)])),
        }
        spread(&mut apps);
        apps[canceller].ask(Command::CancelAlert { thread }).unwrap();
        spread(&mut apps);
        assert!(!issue(&mut apps[1], ("Update", 3), 1, &[("Leave now", SOUTH)]), "{canceller}");
    }
}

fn places(names: &[&str]) -> String {
    format!("<areaDesc>{}</areaDesc>", names.join("; "))
}

fn places_in_a_county(names: &[&str]) -> String {
    places(names) + &zones(&["023009"])
}

fn places_in_two_languages(names: &[&str]) -> String {
    let spanish = "</area></info><info><language>es</language><headline>Tormenta</headline><area>";
    format!("{}{spanish}<areaDesc>Costa {}</areaDesc>", places(names), names.join("; Costa "))
}

#[test]
fn a_warning_ends_once_cancellations_have_named_all_its_zones_in_any_order() {
    for (area, canceller) in [zones, places, places_in_a_county, places_in_two_languages]
        .into_iter()
        .flat_map(|area| [(area, 0), (area, 1)])
    {
        for (order, is_chain) in
            [([1, 2, 3], false), ([1, 2, 3], true), ([1, 3, 2], true), ([2, 1, 3], false)]
        {
            let (mut apps, mut opened) = (office(), Vec::new());
            for number in order {
                let (who, kind, named) = [
                    (0, "Alert", &["A", "B"][..]),
                    (canceller, "Cancel", &["A"]),
                    (canceller, "Cancel", &["B"]),
                ][number - 1];
                let reference = if is_chain || number == 1 { number - 1 } else { 1 };
                _ = open_after(
                    &mut apps[who],
                    (kind, number as u32),
                    reference as u32,
                    "Storm",
                    &area(named),
                    false,
                );
                spread(&mut apps);
                opened.push(number);
                let is_warned = opened.contains(&1) && opened.len() < 3;
                assert_eq!(
                    in_force(&apps[2]).len(),
                    usize::from(is_warned),
                    "{opened:?} {canceller} {}",
                    area(named)
                );
            }
        }
    }
}

#[test]
fn a_cancellation_for_one_zone_leaves_a_warning_with_more_zones_than_an_alert_tells_of() {
    let codes = Vec::from_iter((0..60).map(|it| format!("MEZ{it:03}")));
    let codes = Vec::from_iter(codes.iter().map(String::as_str));
    for canceller in [0, 1] {
        let mut apps = office();
        open(&mut apps[0], ("Alert", 1), "Storm", &zones(&codes), false).unwrap();
        spread(&mut apps);
        assert!(open(&mut apps[canceller], ("Cancel", 2), "Over", &zones(&codes[1..]), false).is_err());
        open_after(&mut apps[canceller], ("Cancel", 3), 1, "Over", &zones(&codes), false).unwrap();
        spread(&mut apps);
        assert_eq!(apps[2].news(), [(AlertState::Cancelled, "Storm")]);
    }
}

/// Gives the other apps what the first has issued as release 0.5 would have signed it, with no dossiers. That takes
/// another key.
fn spread_as_release_0_5(apps: &mut [App]) {
    let (key, mut plan) = (ed25519_dalek::SigningKey::from_bytes(&[9; 32]), apps[0].plan.clone());
    plan.region.alerters.push(Alerter { name: "Earlier".into(), key: key.verifying_key().to_bytes() });
    plan.serial += 1;
    apps[1..].iter_mut().for_each(|app| app.take(&plan));
    for issued in apps[0].issued() {
        let Traffic::Packet(ToApp::Bulletin(Bulletin::Alert { signed, age, oldest })) = issued else {
            panic!("it is an alert")
        };
        let mut alert = harbor_alert::Alert::decode(signed[0], &signed[1..signed.len() - 64]).unwrap();
        alert.extras.source = alert.extras.source.map(harbor_alert::Source::without_dossier);
        let signed = harbor_alert::Signed::new(&key, alert).unwrap().bytes().clone();
        for app in &mut apps[1..] {
            let alert = Bulletin::Alert { signed: signed.clone(), age, oldest };
            app.engine.handle_traffic(NOW, [Traffic::Packet(ToApp::Bulletin(alert))]);
        }
    }
}

#[test]
fn a_cancellation_for_one_zone_leaves_a_warning_that_release_0_5_issued() {
    for area in [zones, places] {
        let mut apps = office();
        open(&mut apps[0], ("Alert", 1), "Storm", &area(&["A", "B"]), false).unwrap();
        spread_as_release_0_5(&mut apps);
        for (number, named, state) in
            [(2, &["A"][..], AlertState::Current), (3, &["A", "B"], AlertState::Cancelled)]
        {
            let outcome = open_after(&mut apps[1], ("Cancel", number), 1, "Over", &area(named), false);
            assert_eq!(outcome.is_ok(), state == AlertState::Cancelled);
            let alerts = apps[1].issued();
            apps[2].engine.handle_traffic(NOW, alerts);
            assert_eq!(apps[2].news(), [(state, "Storm")]);
        }
    }
}

#[test]
fn a_cancellation_with_no_area_ends_the_update_that_release_0_5_issued_for_its_own_line_alone() {
    for (references, stays) in [(&[1][..], false), (&[1, 2], false), (&[1, 3], true), (&[3], true)] {
        let mut apps = office();
        assert!(issue(&mut apps[0], ("Alert", 1), 0, &[("Leave", COAST)]));
        assert!(issue(&mut apps[0], ("Update", 2), 1, &[("Go uphill", SOUTH)]));
        assert!(issue(&mut apps[0], ("Update", 3), 1, &[("Go inland", NORTH)]));
        spread_as_release_0_5(&mut apps);
        let file = file_referring_to(("Cancel", 4), references, &[]);
        apps[1].ask(Command::IssueCap { file, everywhere: false, now_s: None }).unwrap();
        let alerts = apps[1].issued();
        apps[2].engine.handle_traffic(NOW, alerts);
        assert_eq!(in_force(&apps[2]).len(), usize::from(stays), "{references:?}");
    }
}

#[test]
fn a_file_that_went_everywhere_does_so_again_for_its_later_block() {
    for who in [0, 1] {
        let mut apps = office();
        let file = file_referring_to(("Alert", 1), &[], &[("Watch", NORTH), ("Tide", NORTH)]);
        let effective = "<effective>2027-01-15T08:40:00-00:00</effective><headline>Tide";
        let file = Base64(String::from_utf8(file.0).unwrap().replace("<headline>Tide", effective).into());
        apps[0].ask(Command::IssueCap { file: file.clone(), everywhere: true, now_s: None }).unwrap();
        spread(&mut apps);
        let now_s = Some((WALL - Instant::ZERO).as_secs() as u32 + 2400);
        apps[who].ask(Command::IssueCap { file, everywhere: false, now_s }).unwrap();
        spread(&mut apps);
        assert_eq!(in_force(&apps[2]), ["Watch\n\nTide"]);
    }
}
