//! What CAP files leave of each other, also after an upgrade or a restore.

use harbor_engine::api::CapOrder;
use harbor_region::Node;

use super::*;

/// A box, as kilometres west, east, south and north.
pub type Outline = [f64; 4];
pub const COAST: Outline = [-9.0, 9.0, -9.0, 39.0];
pub const SOUTH: Outline = [-9.0, 9.0, -9.0, 9.0];
pub const NORTH: Outline = [-9.0, 9.0, 21.0, 39.0];

pub fn issue(desk: &mut App, name: (&str, u32), refers_to: u32, blocks: &[(&str, Outline)]) -> bool {
    desk.ask(Command::IssueCap { file: file(name, refers_to, blocks), everywhere: false, now_s: None })
        .is_ok()
}

fn file(name: (&str, u32), refers_to: u32, blocks: &[(&str, Outline)]) -> Base64 {
    file_referring_to(name, &[refers_to], blocks)
}

/// Message `n` is sent `n` minutes past seven.
pub fn file_referring_to(
    (kind, number): (&str, u32),
    references: &[u32],
    blocks: &[(&str, Outline)],
) -> Base64 {
    let sent = |number| format!("2027-01-15T07:{number:02}:00-00:00");
    let block = |&(words, [west, east, south, north]): &(&str, Outline)| {
        let corners = [[west, south], [east, south], [east, north], [west, north], [west, south]];
        let corners = corners.map(|it| ORIGIN.at(it)).map(|it| format!("{},{}", it.latitude, it.longitude));
        format!(
            "<info><headline>{words}</headline><area><polygon>{}</polygon></area></info>",
            corners.join(" ")
        )
    };
    let file = format!(
        "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{number}</identifier><sender>office</sender>\
         <sent>{}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
         <references>{}</references>{}</alert>",
        sent(number),
        String::from_iter(references.iter().map(|&it| format!("office,{it},{} ", sent(it)))),
        String::from_iter(blocks.iter().map(block))
    );
    Base64(file.into())
}

#[test]
fn a_cancellation_for_a_part_is_read_out_as_one() {
    let (mut desk, _) = coast();
    assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", COAST)]));
    let read = Command::ReadCap {
        file: file(("Cancel", 2), 1, &[("Clear", NORTH)]),
        everywhere: false,
        now_s: None,
    };
    let order: CapOrder = serde_json::from_value(desk.engine.handle_command(NOW, read).unwrap()).unwrap();
    assert!(order.draft.is_none() && order.cancels.is_empty());
    assert_eq!(Vec::from_iter(order.lifts.iter().map(|alert| &alert.nodes[..])), [["north"]]);
}

#[test]
fn updates_that_split_and_join_an_area_tell_nobody_of_a_cancellation_in_either_order() {
    let split = [[("Go inland", NORTH), ("Go uphill", SOUTH)], [("Go uphill", SOUTH), ("Go inland", NORTH)]];
    for (blocks, is_reversed) in split.into_iter().flat_map(|blocks| [(blocks, false), (blocks, true)]) {
        let (mut desk, mut ana) = coast();
        let messages = [
            ("Alert", &[("Leave", COAST)][..], "Leave"),
            ("Update", &blocks, "Go uphill"),
            ("Update", &[("Keep away", COAST)], "Keep away"),
        ];
        for (number, (kind, blocks, words)) in (1..).zip(messages) {
            assert!(issue(&mut desk, (kind, number), number - 1, blocks));
            let mut alerts = desk.issued();
            if is_reversed {
                alerts.reverse();
            }
            for alert in alerts {
                ana.engine.handle_traffic(NOW, [alert]);
                assert!(ana.news().iter().all(|(state, _)| *state == AlertState::Current));
                assert!(!ana.news().is_empty());
            }
            assert_eq!(ana.news(), [(AlertState::Current, words)]);
        }
        assert!(issue(&mut desk, ("Cancel", 4), 3, &[]));
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(AlertState::Cancelled, "Keep away")]);
    }
}

#[test]
fn an_outline_may_cover_a_thousand_gateways_or_run_beside_them_all() {
    for west in [-9.0, 0.5] {
        let (mut desk, _) = coast();
        let mut region = desk.plan.region.clone();
        let like = region.nodes[0].clone();
        let nodes = (1..=1000).map(|number| Node {
            name: format!("g{number}"),
            y_km: f64::from(number) / 200.0,
            ..like.clone()
        });
        region.nodes.extend(nodes);
        let mut plan = Plan::with_seeded_keys(region, 1).0;
        plan.serial = desk.plan.serial + 1;
        desk.take(&plan);
        assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", [west, 9.0, -9.0, 9.0])]));
        assert_eq!(desk.engine.status().alerts[0].nodes.len(), 1001);
        assert!(issue(&mut desk, ("Cancel", 2), 1, &[("Clear", [west, 8.0, -9.0, 9.0])]));
        assert_eq!(desk.engine.status().alerts[0].state, AlertState::Cancelled);
    }
}

/// As release 0.3.0 leaves message 1, and message 5, which updates or cancels it.
fn upgraded(is_cancelled: bool) -> App {
    let (mut desk, _) = coast();
    let draft = |thread, text: &str| {
        let wordings = vec![Wording { language: "en".into(), text: text.into() }];
        AlertDraft {
            thread,
            wordings,
            lifetime_s: 3600,
            is_test: false,
            area: Vec::new(),
            ..Default::default()
        }
    };
    // It issues both at ten past seven.
    let mut ask = |command| {
        let wall = Instant::ZERO + (WALL - Instant::ZERO - Duration::from_secs(50 * 60));
        desk.engine.handle_traffic(NOW, [Traffic::Closed]);
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), Now { wall, ..NOW }).unwrap();
        desk.engine.handle_command(Now { wall, ..NOW }, command).unwrap();
        desk.engine.status().alerts[0].thread
    };
    let thread = ask(Command::IssueAlert { draft: draft(None, "Stay indoors") });
    ask(match is_cancelled {
        true => Command::CancelAlert { thread },
        false => Command::IssueAlert { draft: draft(Some(thread), "Leave") },
    });
    let memos =
        format!("INSERT INTO memo VALUES ('cap.1 office,1', '{thread}'), ('cap.1 office,5', '{thread}')");
    desk.database.1.execute_batch(&memos).unwrap();
    desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
    desk
}

fn own_alerts(desk: &App) -> Vec<(AlertState, &str)> {
    let alerts = desk.engine.status().alerts.iter();
    alerts.map(|alert| (alert.state, alert.wordings[0].text.lines().next().unwrap())).collect()
}

#[test]
fn an_older_file_undoes_nothing_that_the_last_release_issued() {
    for (is_cancelled, left) in
        [(false, (AlertState::Current, "Leave")), (true, (AlertState::Cancelled, "Stay indoors"))]
    {
        let mut desk = upgraded(is_cancelled);
        assert!(!issue(&mut desk, ("Update", 3), 1, &[("Wait", COAST)]));
        assert!(!issue(&mut desk, ("Cancel", 4), 1, &[]));
        assert_eq!(own_alerts(&desk), [left]);
    }
}

#[test]
fn later_files_go_on_in_their_order_from_what_the_last_release_issued() {
    let mut desk = upgraded(false);
    for (number, refers_to, is_issued) in [(30, 5, true), (20, 1, false), (3, 1, false), (40, 1, true)] {
        let words = format!("Step {number}");
        assert_eq!(
            issue(&mut desk, ("Update", number), refers_to, &[(&words, COAST)]),
            is_issued,
            "{number}"
        );
    }
    assert_eq!(own_alerts(&desk), [(AlertState::Current, "Step 40")]);
    assert!(issue(&mut desk, ("Cancel", 50), 40, &[]));
    assert_eq!(own_alerts(&desk), [(AlertState::Cancelled, "Step 40")]);
}

#[test]
fn a_revoked_gateway_keeps_its_place_in_an_area() {
    let (mut desk, mut ana) = coast();
    assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", SOUTH)]));
    ana.engine.handle_traffic(NOW, desk.issued());
    let mut region = desk.plan.region.clone();
    region.nodes[0].revoked = true;
    let mut plan = desk.plan.amended(region, vec![None, desk.plan.key(NodeId(1)).copied()]);
    plan.serial = desk.plan.serial + 1;
    desk.take(&plan);
    assert_eq!(desk.engine.status().alerts[0].nodes, ["south"]);
    desk.orders();
    assert!(!issue(&mut desk, ("Cancel", 2), 1, &[("All clear", NORTH)]));
    assert!(issue(&mut desk, ("Update", 3), 1, &[("Do not go back", SOUTH)]));
    ana.engine.handle_traffic(NOW, desk.issued());
    assert_eq!(ana.news(), [(AlertState::Current, "Do not go back")]);
    assert!(desk.engine.status().alerts.iter().all(|alert| !alert.is_here));
}

#[test]
fn an_alerter_who_has_forgotten_a_line_of_updates_issues_none_of_them_again() {
    let (mut desk, _) = coast();
    let open = |desk: &mut App, number| {
        let kind = if number == 1 { "Alert" } else { "Update" };
        issue(desk, (kind, number), number - 1, &[(&format!("Step {number}"), COAST)])
    };
    for last in 1..=5 {
        assert!(open(&mut desk, last));
        for earlier in 1..last {
            desk.database.1.execute_batch("DELETE FROM memo").unwrap();
            assert!(!open(&mut desk, earlier), "{earlier} after {last}");
        }
    }
    assert_eq!(desk.engine.status().alerts.len(), 1);
}

#[test]
fn an_alerter_who_has_forgotten_forty_updates_issues_none_of_them_again() {
    let (mut desk, _) = coast();
    assert!(issue(&mut desk, ("Alert", 1), 0, &[("Step 1", COAST)]));
    let update = |desk: &mut App, number| {
        issue(desk, ("Update", number), number - 1, &[(&format!("Step {number}"), COAST)])
    };
    for number in 2..=41 {
        assert!(update(&mut desk, number));
    }
    for number in 2..41 {
        desk.database.1.execute_batch("DELETE FROM memo").unwrap();
        assert!(!update(&mut desk, number), "{number}");
    }
}

#[test]
fn an_alerter_who_has_forgotten_its_files_still_updates_and_cancels_their_alerts() {
    let (mut desk, mut ana) = coast();
    let messages = [
        (("Alert", 1), 0, &[("Stay indoors", COAST)][..], true, (AlertState::Current, "Stay indoors")),
        (("Update", 3), 1, &[("Leave", COAST)], true, (AlertState::Current, "Leave")),
        (("Update", 2), 1, &[("Wait", COAST)], false, (AlertState::Current, "Leave")),
        (("Update", 4), 1, &[("Keep away", COAST)], true, (AlertState::Current, "Keep away")),
        (("Cancel", 5), 4, &[], true, (AlertState::Cancelled, "Keep away")),
        (("Update", 4), 1, &[("Keep away", COAST)], true, (AlertState::Cancelled, "Keep away")),
    ];
    for (name, refers_to, blocks, is_taken, news) in messages {
        desk.database.1.execute_batch("DELETE FROM memo").unwrap();
        assert_eq!(issue(&mut desk, name, refers_to, blocks), is_taken, "{name:?}");
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [news]);
    }
}

#[test]
fn a_gateway_beside_what_stays_warned_keeps_its_warning_after_a_restore() {
    let (mut desk, mut ana) = coast();
    assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", SOUTH)]));
    desk.database.1.execute_batch("DELETE FROM memo").unwrap();
    for (number, east, state) in [(2, 1.0, AlertState::Current), (3, 2.5, AlertState::Cancelled)] {
        issue(&mut desk, ("Cancel", number), 1, &[("Clear", [-9.0, east, -9.0, 9.0])]);
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(state, "Leave")]);
    }
}

#[test]
fn a_restored_alerter_who_opens_a_warnings_file_again_has_its_outline_and_its_line() {
    let (mut desk, mut ana) = coast();
    let open = |desk: &mut App, number| {
        issue(desk, ("Update", number), number - 1, &[("Leave", [-9.0, 9.0, 1.0, 9.0])])
    };
    assert!((1..=4).all(|number| open(&mut desk, number)));
    desk.database.1.execute_batch("DELETE FROM memo").unwrap();
    let cancel = |desk: &mut App| issue(desk, ("Cancel", 5), 4, &[("Clear", [-5.0, 5.0, 1.0, 9.0])]);
    assert!(!cancel(&mut desk));
    assert_eq!([open(&mut desk, 4), cancel(&mut desk), open(&mut desk, 1)], [true, true, false]);
    ana.engine.handle_traffic(NOW, desk.issued());
    assert_eq!(ana.news(), [(AlertState::Cancelled, "Leave")]);
}

/// The cancellation refers to the first message and the third, which the app has not read.
fn cancelled_past_a_missed_file() -> (App, App, Result<(), Problem>) {
    let (mut desk, mut ana) = coast();
    assert!(issue(&mut desk, ("Alert", 1), 0, &[("Stay indoors", COAST)]));
    assert!(issue(&mut desk, ("Update", 2), 1, &[("Leave", COAST)]));
    let file = "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>4</identifier><sender>office</sender>\
         <sent>2027-01-15T07:04:00-00:00</sent><status>Actual</status><msgType>Cancel</msgType><scope>Public</scope>\
         <references>office,1,2027-01-15T07:01:00-00:00 office,3,2027-01-15T07:03:00-00:00</references></alert>";
    let outcome = desk.ask(Command::IssueCap { file: Base64(file.into()), everywhere: false, now_s: None });
    ana.engine.handle_traffic(NOW, desk.issued());
    (desk, ana, outcome)
}

#[test]
fn only_the_missed_file_says_what_a_cancellation_with_no_area_ends_so_it_is_asked_for() {
    for (refers_to, area, state) in [(2, COAST, AlertState::Cancelled), (1, NORTH, AlertState::Current)] {
        let (mut desk, mut ana, outcome) = cancelled_past_a_missed_file();
        assert!(outcome.unwrap_err().to_string().contains("open that message's file"));
        issue(&mut desk, ("Update", 3), refers_to, &[("Go inland", area)]);
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(state, "Leave")]);
    }
}

#[test]
fn a_gateway_stays_warned_until_cancellations_leave_nothing_within_two_kilometres() {
    // The gateway is inside the warning, and then a kilometre outside it.
    for south in [-9.0, 1.0] {
        let (mut desk, mut ana) = coast();
        assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", [-9.0, 9.0, south, 9.0])]));
        let cancels = [([-9.0, 1.0], AlertState::Current), ([1.0, 2.5], AlertState::Cancelled)];
        for (number, ([west, east], state)) in (2..).zip(cancels) {
            let is_issued = issue(&mut desk, ("Cancel", number), 1, &[("Clear", [west, east, south, 9.0])]);
            ana.engine.handle_traffic(NOW, desk.issued());
            assert_eq!((is_issued, ana.news()), (state == AlertState::Cancelled, vec![(state, "Leave")]));
        }
    }
}

#[test]
fn an_update_that_refers_only_to_a_cancellation_for_a_part_replaces_the_rest_if_it_draws_any_of_that() {
    for (area, words) in [(SOUTH, "Stay"), (NORTH, "Leave")] {
        let (mut desk, mut ana) = coast();
        assert!(issue(&mut desk, ("Alert", 1), 0, &[("Leave", COAST)]));
        assert!(issue(&mut desk, ("Cancel", 2), 1, &[("Clear", NORTH)]));
        assert!(issue(&mut desk, ("Update", 3), 2, &[("Stay", area)]));
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(AlertState::Current, words)]);
    }
}
