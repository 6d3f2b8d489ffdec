//! Each element of a CAP file is honoured, or its alerter is told that it is not.

use harbor_engine::api::{Alert, CapOrder, Flag};

use super::cap_incidents::{COAST, NORTH, Outline, SOUTH, file_referring_to, issue};
use super::*;

/// Each block's words, outline and further elements.
fn file(name: (&str, u32), references: &[u32], blocks: &[(&str, Outline, &str)]) -> Base64 {
    let plain = Vec::from_iter(blocks.iter().map(|&(words, outline, _)| (words, outline)));
    let file = String::from_utf8(file_referring_to(name, references, &plain).0).unwrap();
    let more = blocks.iter().map(|(.., more)| format!("{more}</info>")).chain([String::new()]);
    Base64(
        file.split("</info>")
            .zip(more)
            .map(|(piece, more)| piece.to_owned() + &more)
            .collect::<String>()
            .into(),
    )
}

/// Issues it, hands its alerts to the reader, and returns its cautions.
fn open(desk: &mut App, ana: &mut App, file: Base64) -> String {
    let read = Command::ReadCap { file: file.clone(), everywhere: false, now_s: None };
    let order: CapOrder = serde_json::from_value(desk.engine.handle_command(NOW, read).unwrap()).unwrap();
    desk.ask(Command::IssueCap { file, everywhere: false, now_s: None }).unwrap();
    ana.engine.handle_traffic(NOW, desk.issued());
    order.cautions.join("\n")
}

/// What the reader has of a first alert with these blocks, and what its alerter is told.
fn read(blocks: &[(&str, Outline, &str)]) -> (Alert, String) {
    let (mut desk, mut ana) = coast();
    let cautions = open(&mut desk, &mut ana, file(("Alert", 1), &[], blocks));
    (ana.engine.status().alerts.iter().find(|it| it.is_here).unwrap().clone(), cautions)
}

const ALL_CLEAR: &str = "<responseType>AllClear</responseType><urgency>Past</urgency>";

#[test]
fn an_all_clear_takes_its_warnings_place_and_a_new_warning_takes_its() {
    let (mut desk, mut ana) = coast();
    for (number, more, state) in
        [(1, "", AlertState::Current), (2, ALL_CLEAR, AlertState::AllClear), (3, "", AlertState::Current)]
    {
        let cautions =
            open(&mut desk, &mut ana, file(("Update", number), &[number - 1], &[("Storm", COAST, more)]));
        assert_eq!((ana.news(), ana.engine.status().alerts.len()), (vec![(state, "Storm")], 1));
        assert_eq!(cautions.contains("all-clear"), number == 2);
    }
}

#[test]
fn an_all_clear_for_one_shore_is_none_for_the_other() {
    let (south, _) = read(&[("Over", NORTH, ALL_CLEAR), ("Storm", SOUTH, "")]);
    assert_eq!((south.state, south.details.flags), (AlertState::Current, vec![]));
    let (south, cautions) = read(&[("Over", COAST, ALL_CLEAR), ("Storm", SOUTH, "")]);
    assert_eq!((south.state, &*south.wordings[0].text), (AlertState::Current, "Storm"));
    assert!(cautions.contains("AllClear is left out"));
}

#[test]
fn the_start_the_action_and_the_kind_of_a_danger_reach_readers_and_outlast_a_narrowing() {
    let more = "<event>Surge</event><responseType>Evacuate</responseType><severity>Extreme</severity>\
        <certainty>Possible</certainty><onset>2027-01-16T08:00:00-00:00</onset><contact>Call 211</contact>";
    let (mut desk, mut ana) = coast();
    assert_eq!(open(&mut desk, &mut ana, file(("Alert", 1), &[], &[("Leave", COAST, more)])), "");
    assert!(issue(&mut desk, ("Cancel", 2), 1, &[("Clear", NORTH)]));
    ana.engine.handle_traffic(NOW, desk.issued());
    let Alert { details, wordings, nodes, .. } = &ana.engine.status().alerts[0];
    assert_eq!((details.onset_s, &details.events[0][..]), (Some(1_800_086_400), "Surge"));
    assert_eq!(details.flags, [Flag::Evacuate, Flag::Extreme, Flag::Possible]);
    assert_eq!((&*wordings[0].text, &*nodes[0]), ("Leave\n\nCall 211", "south"));
}

#[test]
fn what_one_alert_cannot_say_of_two_blocks_is_told() {
    for (more, told) in [
        ("<onset>2027-01-16T08:00:00-00:00</onset>", "<onset>"),
        ("<responseType>Evacuate</responseType>", "<responseType>"),
        ("<expires>2027-01-15T09:00:00-00:00</expires>", "<expires>"),
        ("<expires>2027-01-15T07:30:00-00:00</expires>", "\"Flood\" is left out"),
    ] {
        let (alert, cautions) =
            read(&[("Flood", SOUTH, more), ("Wind", SOUTH, "<expires>2027-01-15T12:00:00-00:00</expires>")]);
        assert_eq!(alert.details, Default::default());
        assert!(cautions.contains(told), "{cautions}");
    }
    let (_, cautions) =
        read(&[("Flood", SOUTH, ""), ("Wind", SOUTH, ""), ("Viento", SOUTH, "<language>es</language>")]);
    assert!(cautions.contains("fewer blocks in es than in en-US"));
    assert!(
        read(&[("Flood", SOUTH, ""), ("Wind", [90.0, 99.0, 0.0, 9.0], "")])
            .1
            .contains("\"Wind\" is left out")
    );
    assert!(
        read(&[("Flood", SOUTH, "<web>http://a.example</web>")]).1.contains("<web> \"http://a.example\"")
    );
}

#[test]
fn a_hole_spares_only_the_gateways_that_are_well_inside_it() {
    let ring = |outline| {
        let file = String::from_utf8(file(("Alert", 1), &[], &[("", outline, "")]).0).unwrap();
        file.split("polygon>").nth(1).unwrap().trim_end_matches("</").to_owned()
    };
    let island = format!("<polygon>{}</polygon>", ring([-0.5, 0.5, -0.5, 0.5]));
    for (hole, more, warned) in [
        ([-5.0, 5.0, -5.0, 5.0], "", 1),
        ([-1.0, 5.0, -5.0, 5.0], "", 0),
        ([-5.0, 5.0, -5.0, 5.0], &island, 0),
    ] {
        let hole = format!(
            "{more}<geocode><valueName>EXCLUDE_POLYGON</valueName><value>{}</value></geocode></area>",
            ring(hole)
        );
        let text = String::from_utf8(file(("Alert", 1), &[], &[("Ice", COAST, "")]).0).unwrap();
        let (mut desk, mut ana) = coast();
        open(&mut desk, &mut ana, Base64(text.replace("</area>", &hole).into()));
        // None stands for the whole region.
        assert_eq!(ana.engine.status().alerts[0].nodes, ["north"][..warned]);
    }
}

#[test]
fn an_update_with_no_words_ends_nothing_and_leads_later_files_to_its_warning() {
    let (mut desk, mut ana) = coast();
    open(&mut desk, &mut ana, file(("Alert", 1), &[], &[("Leave", COAST, "")]));
    for number in [2, 3] {
        assert!(
            open(&mut desk, &mut ana, file(("Update", number), &[number - 1], &[]))
                .contains("stays as it is")
        );
        assert_eq!(ana.news(), [(AlertState::Current, "Leave")]);
    }
    open(&mut desk, &mut ana, file(("Cancel", 4), &[3], &[]));
    assert_eq!(ana.news(), [(AlertState::Cancelled, "Leave")]);
}

#[test]
fn an_end_for_one_shore_names_that_shore_and_where_the_warning_stands() {
    for (kind, blocks, stands_at) in [
        ("Cancel", &[("Clear", SOUTH)][..], &["north"][..]),
        ("Update", &[("Keep away", NORTH)], &["north"]),
        ("Cancel", &[], &[]),
    ] {
        let (mut desk, mut ana) = coast();
        assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", COAST)]));
        ana.engine.handle_traffic(NOW, desk.issued());
        assert!(issue(&mut desk, (kind, 2), 1, blocks));
        ana.engine.handle_traffic(NOW, desk.issued());
        let alert = &ana.engine.status().alerts[0];
        assert_eq!(
            (alert.state, &alert.nodes[..]),
            (AlertState::Cancelled, &["south".to_owned()][..stands_at.len()])
        );
        assert_eq!(alert.stands_at, stands_at);
    }
}

#[test]
fn the_end_of_one_shores_own_alert_says_that_the_others_stands() {
    let (mut desk, mut ana) = coast();
    assert!(issue(&mut desk, ("Alert", 1), 0, &[("Go uphill", SOUTH), ("Go inland", NORTH)]));
    ana.engine.handle_traffic(NOW, desk.issued());
    assert!(issue(&mut desk, ("Cancel", 2), 1, &[("Clear", SOUTH)]));
    ana.engine.handle_traffic(NOW, desk.issued());
    let alert = ana.engine.status().alerts.iter().find(|it| it.is_news).unwrap();
    assert_eq!((&*alert.nodes[0], &*alert.stands_at[0]), ("south", "north"));
}

#[test]
fn a_cancellation_that_is_opened_before_an_update_with_no_words_ends_the_warning_then() {
    let (mut desk, mut ana) = coast();
    open(&mut desk, &mut ana, file(("Alert", 1), &[], &[("Leave", COAST, "")]));
    assert!(!issue(&mut desk, ("Cancel", 3), 2, &[]));
    open(&mut desk, &mut ana, file(("Update", 2), &[1], &[]));
    assert_eq!(ana.news(), [(AlertState::Cancelled, "Leave")]);
}

#[test]
fn a_translation_with_no_response_type_is_an_all_clear_if_its_original_is() {
    let (english, spanish) = (("Over", SOUTH, ALL_CLEAR), ("Ya pasó", SOUTH, "<language>es</language>"));
    for blocks in [[english, spanish], [spanish, english]] {
        let (alert, _) = read(&blocks);
        assert_eq!((alert.state, alert.wordings.len()), (AlertState::AllClear, 2));
    }
    let order = ("Salga", SOUTH, "<language>es</language><responseType>Evacuate</responseType>");
    assert_eq!(read(&[english, order]).0.state, AlertState::Current);
}
