//! An alerter's engine and its readers', with the test as their gateways.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

use std::time::Duration;

use harbor_applink::Gateway;
use harbor_bundle::Instant;
use harbor_bundle::app::{Bulletin, BulletinRequest, Challenge, GatewayClock, ToApp, ToNode};
use harbor_engine::api::{AlertDraft, AlertState, Base64, Command, Label, Problem, Shape, Wording};
use harbor_engine::{Database, Engine, Now, Order, Traffic};
use harbor_region::delta::{self, Base};
use harbor_region::{Alerter, NodeId, OperatorKey, Plan, Position, Region};

/// 2027-01-15T08:00:00Z.
const WALL: Instant = Instant::from_micros(1_800_000_000_000_000);
const NOW: Now = Now { wall: WALL, steady: Instant::ZERO };
const ORIGIN: Position = Position { latitude: 44.0, longitude: -68.0 };
const REGION: &str = r#"
name = "coast"
node = [
    { name = "south", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
    { name = "north", kind = "gateway", x_km = 0, y_km = 30, storage_mib = 64 },
]
link = [{ name = "a", a = "south", b = "north", carrier = "fiber", rate_bps = 100000000 }]
"#;

struct App {
    engine: Engine,
    /// A database in memory lasts while any connection to it does.
    database: (String, Database),
    home: NodeId,
    plan: Plan,
}

impl App {
    fn new(plan: &Plan, home: u16) -> Self {
        let name = format!("file:/{}?vfs=memdb", Label::random().0);
        let (keeper, engine) =
            (Database::open(&name).unwrap(), Engine::open(Database::open(&name).unwrap(), NOW));
        let mut app = Self {
            engine: engine.unwrap(),
            database: (name, keeper),
            home: NodeId(home),
            plan: plan.clone(),
        };
        app.take(plan);
        let home = plan.region.node(app.home).name.clone();
        app.ask(Command::CreateIdentity { name: "Ana".into(), home, is_walk_up: false }).unwrap();
        app
    }

    fn take(&mut self, plan: &Plan) {
        self.ask(Command::SetRegion { plan: Base64(OperatorKey::new([7; 32]).sign(plan)) }).unwrap();
        self.plan = plan.clone();
    }

    fn ask(&mut self, command: Command) -> Result<(), Problem> {
        self.engine.handle_command(NOW, command).map(drop)
    }

    fn attach(&mut self, unix: Instant) {
        self.attach_to(GatewayClock { unix, run: 1, uptime: Instant::ZERO });
    }

    fn attach_to(&mut self, clock: GatewayClock) {
        self.engine
            .handle_traffic(NOW, [Traffic::Opened(Gateway { node: self.home, plan_serial: 1, clock })]);
        for packet in [ToApp::Challenge(Challenge { node: self.home, nonce: [0; 16] }), ToApp::Attached] {
            self.engine.handle_traffic(NOW, [Traffic::Packet(packet)]);
        }
    }

    fn orders(&mut self) -> Vec<Order> {
        std::iter::from_fn(|| self.engine.poll_order()).collect()
    }

    fn issued(&mut self) -> Vec<Traffic> {
        let alert = |order| match order {
            Order::Send(ToNode::Bulletin(BulletinRequest::Issue { alert, age })) => {
                Some(Traffic::Packet(ToApp::Bulletin(Bulletin::Alert { signed: alert, age })))
            }
            _ => None,
        };
        self.orders().into_iter().filter_map(alert).collect()
    }

    /// The state and first line of each alert that is news.
    fn news(&self) -> Vec<(AlertState, &str)> {
        let news = self.engine.status().alerts.iter().filter(|alert| alert.is_news);
        news.map(|alert| (alert.state, alert.wordings[0].text.lines().next().unwrap())).collect()
    }
}

/// The alerter, and a reader in the south. Both are attached.
fn coast() -> (App, App) {
    coast_at(WALL)
}

/// The same, where the gateways' clocks read `unix`.
fn coast_at(unix: Instant) -> (App, App) {
    let region = Region { origin: Some(ORIGIN), ..Region::parse(REGION).unwrap() };
    let mut plan = Plan::with_seeded_keys(region, 1).0;
    let mut desk = App::new(&plan, 1);
    let key = hex::FromHex::from_hex(&desk.engine.status().me.as_ref().unwrap().key).unwrap();
    plan.region.alerters.push(Alerter { name: "County".into(), key });
    plan.serial += 1;
    desk.take(&plan);
    let mut ana = App::new(&plan, 0);
    desk.attach(unix);
    ana.attach(unix);
    (desk, ana)
}

#[test]
fn a_full_device_shows_an_alert_keeps_its_link_and_writes_the_alert_once_it_can() {
    let (mut desk, mut ana) = coast();
    let wordings = vec![Wording { language: "en".into(), text: "Leave now".into() }];
    let draft = AlertDraft { thread: None, wordings, lifetime_s: 3600, is_test: false, area: Vec::new() };
    desk.ask(Command::IssueAlert { draft }).unwrap();
    let fill = "CREATE TRIGGER full BEFORE INSERT ON record BEGIN SELECT RAISE(ABORT, 'no room'); END";
    ana.database.1.execute_batch(fill).unwrap();
    ana.engine.handle_traffic(NOW, desk.issued());
    assert_eq!(ana.news(), [(AlertState::Current, "Leave now")]);
    ana.ask(Command::MarkAlertRead { id: ana.engine.status().alerts[0].id.clone() }).unwrap();
    assert!(!ana.orders().iter().any(|order| matches!(order, Order::Close)));

    ana.database.1.execute_batch("DROP TRIGGER full").unwrap();
    let minute = Duration::from_secs(60);
    ana.engine.handle_timeout(Now { wall: WALL + minute, steady: Instant::ZERO + minute });
    let restarted = Engine::open(Database::open(&ana.database.0).unwrap(), NOW).unwrap();
    assert_eq!(Vec::from_iter(restarted.status().alerts.iter().map(|alert| alert.is_read)), [true]);
}

#[test]
fn a_full_device_runs_a_new_plan_keeps_its_link_and_writes_the_plan_once_it_can() {
    let (_, mut ana) = coast();
    let fill =
        "CREATE TRIGGER full BEFORE UPDATE OF plan ON profile BEGIN SELECT RAISE(ABORT, 'no room'); END";
    ana.database.1.execute_batch(fill).unwrap();
    let mut plan = ana.plan.clone();
    for _ in 0..2 {
        let (serial, old) = (plan.serial, OperatorKey::new([7; 32]).sign(&plan));
        plan.serial += 1;
        let delta =
            delta::between(Some(Base { serial, signed: &old }), &OperatorKey::new([7; 32]).sign(&plan))
                .into();
        ana.engine.handle_traffic(
            NOW,
            [Traffic::Packet(ToApp::Bulletin(Bulletin::Plan { delta, newest: plan.serial }))],
        );
        assert_eq!(ana.engine.status().plan, Some(plan.serial));
    }
    assert!(!ana.orders().iter().any(|order| matches!(order, Order::Close)));

    ana.database.1.execute_batch("DROP TRIGGER full").unwrap();
    ana.engine.handle_timeout(NOW);
    let restarted = Engine::open(Database::open(&ana.database.0).unwrap(), NOW).unwrap();
    assert_eq!(restarted.status().plan, Some(plan.serial));
}

#[test]
fn an_alert_near_one_gateway_warns_no_other_in_a_plan_that_gives_no_places() {
    let (mut desk, _) = coast();
    let mut plan = desk.plan.clone();
    (plan.region.nodes[1].y_km, plan.serial) = (0.0, plan.serial + 1);
    desk.take(&plan);
    for km in [0.0, 3.0] {
        let (wordings, area) = (
            vec![Wording { language: "en".into(), text: "Leave".into() }],
            vec![Shape::Near { node: "north".into(), km }],
        );
        let draft = AlertDraft { thread: None, wordings, lifetime_s: 3600, is_test: false, area };
        assert_eq!(desk.ask(Command::IssueAlert { draft }).is_ok(), km == 0.0);
    }
    assert_eq!(Vec::from_iter(desk.engine.status().alerts.iter().map(|alert| &alert.nodes[..])), [["north"]]);
}

#[cfg(feature = "cap")]
mod cap {
    use harbor_region::Node;

    use super::*;

    /// A box, as kilometres west, east, south and north.
    type Outline = [f64; 4];
    const COAST: Outline = [-9.0, 9.0, -9.0, 39.0];
    const SOUTH: Outline = [-9.0, 9.0, -9.0, 9.0];
    const NORTH: Outline = [-9.0, 9.0, 21.0, 39.0];

    /// Message `n` is sent `n` minutes past seven.
    fn issue(
        desk: &mut App,
        (kind, number): (&str, u32),
        refers_to: u32,
        blocks: &[(&str, Outline)],
    ) -> bool {
        let sent = |number| format!("2027-01-15T07:{number:02}:00-00:00");
        let block = |&(words, [west, east, south, north]): &(&str, Outline)| {
            let corners = [[west, south], [east, south], [east, north], [west, north], [west, south]];
            let corners =
                corners.map(|it| ORIGIN.at(it)).map(|it| format!("{},{}", it.latitude, it.longitude));
            format!(
                "<info><headline>{words}</headline><area><polygon>{}</polygon></area></info>",
                corners.join(" ")
            )
        };
        let file = format!(
            "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{number}</identifier><sender>office</sender>\
             <sent>{}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
             <references>office,{refers_to},{}</references>{}</alert>",
            sent(number),
            sent(refers_to),
            String::from_iter(blocks.iter().map(block))
        );
        desk.ask(Command::IssueCap { file: Base64(file.into()), everywhere: false }).is_ok()
    }

    #[test]
    fn updates_that_split_and_join_an_area_tell_nobody_of_a_cancellation_in_either_order() {
        let split =
            [[("Go inland", NORTH), ("Go uphill", SOUTH)], [("Go uphill", SOUTH), ("Go inland", NORTH)]];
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
    fn an_alert_expires_when_its_file_says_whichever_clock_is_wrong() {
        let (hour, wall_s) = (Duration::from_secs(3600), (WALL - Instant::ZERO).as_secs() as u32);
        let file = include_str!("../../../operator/cap/tests/flood.xml")
            .replace("2027-03-14T12:30:00-05:00", "2027-01-15T03:00:00-00:00");
        let earlier = Instant::ZERO + (WALL - Instant::ZERO - 3 * hour);
        // The file has an hour left, or expired an hour ago, by the device's clock.
        for (gateways, expires, expires_s) in [
            (earlier, "07", wall_s - 3600),
            (earlier, "09", wall_s + 3600),
            (WALL + 3 * hour, "09", wall_s + 3600),
        ] {
            let (mut desk, _) = coast();
            desk.attach(gateways);
            let file =
                file.replace("2027-03-14T18:30:00-05:00", &format!("2027-01-15T{expires}:00:00-00:00"));
            desk.ask(Command::IssueCap { file: Base64(file.into()), everywhere: true }).unwrap();
            let alert = &desk.engine.status().alerts[0];
            let date_s = (gateways.min(WALL) - Instant::ZERO).as_secs() as u32;
            assert_eq!((alert.issued_s, alert.expires_s), (date_s, Some(expires_s)));
        }
    }

    const DAY: Duration = Duration::from_secs(86_400);

    fn days_ago(days: u32) -> Instant {
        Instant::ZERO + (WALL - Instant::ZERO - days * DAY)
    }

    /// A file that was sent two days ago.
    fn issue_old(desk: &mut App, expires: &str) -> Result<(), Problem> {
        let file = format!(
            "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>1</identifier><sender>office</sender>\
             <sent>2027-01-13T08:00:00-00:00</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>\
             <info>{expires}<headline>Boil water</headline></info></alert>"
        );
        desk.ask(Command::IssueCap { file: Base64(file.into()), everywhere: true })
    }

    #[test]
    fn a_file_with_no_end_lasts_a_day_from_its_issue_at_a_slow_gateway() {
        let (mut desk, mut ana) = coast();
        desk.attach(days_ago(3));
        issue_old(&mut desk, "").unwrap();
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(AlertState::Current, "Boil water")]);
        assert_eq!(
            ana.engine.status().alerts[0].expires_s,
            Some((WALL + DAY - Instant::ZERO).as_secs() as u32)
        );
    }

    #[test]
    fn a_file_that_a_slow_device_opens_with_no_gateway_still_ends_when_it_says() {
        let wall_s = (WALL - Instant::ZERO).as_secs() as u32;
        for (expires, expires_s) in
            [("<expires>2027-01-15T09:00:00-00:00</expires>", wall_s + 3600), ("", wall_s + 2 * 86_400)]
        {
            let (mut desk, _) = coast();
            desk.engine.handle_traffic(NOW, [Traffic::Closed]);
            issue_old(&mut desk, expires).unwrap();
            desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
            desk.attach(WALL + DAY);
            let alerts = &desk.engine.status().alerts;
            assert_eq!(Vec::from_iter(alerts.iter().map(|alert| alert.expires_s)), [Some(expires_s)]);
        }
    }

    /// It updates the one before it, if it says when that was sent. Times are a day of January and an hour.
    fn dated_file(number: u32, earlier: Option<&str>, [sent, expires]: [&str; 2]) -> Command {
        let kind = if earlier.is_some() { "Update" } else { "Alert" };
        let references =
            earlier.map_or(String::new(), |at| format!("office,{},2027-01-{at}:00:00-00:00", number - 1));
        let file = format!(
            "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{number}</identifier><sender>office</sender>\
             <sent>2027-01-{sent}:00:00-00:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
             <references>{references}</references>\
             <info><expires>2027-01-{expires}:00:00-00:00</expires><headline>Leave {number}</headline></info></alert>"
        );
        Command::IssueCap { file: Base64(file.into()), everywhere: true }
    }

    /// The lifetime and the end of its only alert, in hours, of which the end counts from this device's time.
    fn term_hours(desk: &App) -> (u32, u32) {
        let [alert] = &desk.engine.status().alerts[..] else { panic!("it has one alert") };
        let (end_s, wall_s) = (alert.expires_s.unwrap(), (WALL - Instant::ZERO).as_secs() as u32);
        ((end_s - alert.issued_s) / 3600, (end_s - wall_s) / 3600)
    }

    #[test]
    fn a_file_keeps_its_end_on_a_device_that_is_slower_than_an_alert_can_last() {
        for (sent, lifetime) in [("23T07", 4), ("15T07", 7 * 24)] {
            for is_attached in [false, true] {
                let (mut desk, _) = coast();
                match is_attached {
                    true => desk.attach(WALL + 8 * DAY),
                    false => desk.engine.handle_traffic(NOW, [Traffic::Closed]),
                }
                desk.ask(dated_file(1, None, [sent, "23T11"])).unwrap();
                desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
                desk.attach(WALL + 8 * DAY);
                assert_eq!(term_hours(&desk), (lifetime, 8 * 24 + 3));
            }
        }
    }

    #[test]
    fn an_update_that_a_slow_device_opens_with_no_gateway_ends_when_it_says() {
        let ((mut desk, _), true_time) = (coast(), WALL + Duration::from_secs(5 * 3600));
        desk.attach(true_time);
        desk.ask(dated_file(1, None, ["15T12", "15T16"])).unwrap();
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
        desk.ask(dated_file(2, Some("15T12"), ["15T13", "15T14"])).unwrap();
        desk.attach(true_time);
        assert_eq!(term_hours(&desk), (1, 6));
    }

    #[test]
    fn a_fast_device_with_no_gateway_takes_no_update_for_a_cancellation() {
        let ((mut desk, _), true_time) = (coast(), days_ago(1));
        desk.attach(true_time);
        desk.ask(dated_file(1, None, ["14T07", "16T11"])).unwrap();
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
        assert!(desk.ask(dated_file(2, Some("14T07"), ["14T08", "14T11"])).is_err());
        assert_eq!(desk.engine.status().alerts[0].state, AlertState::Current);
        desk.attach(true_time);
        desk.ask(dated_file(2, Some("14T07"), ["14T08", "14T11"])).unwrap();
        assert_eq!(desk.engine.status().alerts[0].wordings[0].text, "Leave 2");
    }

    #[test]
    fn an_update_that_ends_as_it_is_sent_is_an_all_clear_with_no_gateway_too() {
        let (mut desk, _) = coast();
        desk.ask(dated_file(1, None, ["15T06", "16T11"])).unwrap();
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
        desk.ask(dated_file(2, Some("15T06"), ["15T07", "15T07"])).unwrap();
        assert_eq!(desk.engine.status().alerts[0].state, AlertState::Cancelled);
    }

    /// What Ana, in the south, has after an Update that gives the south three more hours and the north two days.
    fn news_after_an_update_with_two_ends(has_gateway: bool) -> Vec<AlertState> {
        let ((mut desk, mut ana), true_time) = (coast_at(days_ago(1)), days_ago(1));
        let file = |kind, sent, references, ends: [&str; 2]| {
            let block = |(north, end): (f64, &str)| {
                let Position { latitude, longitude } = ORIGIN.at([0.0, north]);
                format!(
                    "<info><expires>2027-01-{end}:00:00-00:00</expires><headline>Leave by {end}</headline>\
                     <area><circle>{latitude},{longitude} 9</circle></area></info>"
                )
            };
            let file = format!(
                "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{kind}</identifier><sender>office</sender>\
                 <sent>2027-01-{sent}:00:00-00:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
                 <references>{references}</references>{}</alert>",
                String::from_iter([0.0, 30.0].into_iter().zip(ends).map(block))
            );
            Command::IssueCap { file: Base64(file.into()), everywhere: false }
        };
        desk.ask(file("Alert", "14T07", "", ["16T07"; 2])).unwrap();
        ana.engine.handle_traffic(NOW, desk.issued());
        assert_eq!(ana.news(), [(AlertState::Current, "Leave by 16T07")]);
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
        has_gateway.then(|| desk.attach(true_time));
        desk.ask(file("Update", "14T08", "office,Alert,2027-01-14T07:00:00-00:00", ["14T11", "16T08"]))
            .unwrap();
        desk.attach(true_time);
        ana.engine.handle_traffic(NOW, desk.issued());
        ana.news().into_iter().map(|(state, _)| state).collect()
    }

    /// Ana's device is as fast as the alerter's, so she may be unsure of it.
    fn is_warned(news: &[AlertState]) -> bool {
        matches!(news, [AlertState::Current | AlertState::Unsure])
    }

    #[test]
    fn a_fast_device_at_a_gateway_ends_no_block_of_an_update_early() {
        let news = news_after_an_update_with_two_ends(true);
        assert!(is_warned(&news), "{news:?}");
    }

    #[test]
    #[should_panic(expected = "the warning has ended: [Cancelled]")]
    fn known_issue_a_fast_device_with_no_gateway_ends_no_block_of_an_update_early() {
        let news = news_after_an_update_with_two_ends(false);
        assert!(is_warned(&news), "the warning has ended: {news:?}");
    }

    #[test]
    #[should_panic(expected = "the update ends 2 hours after its file")]
    fn known_issue_an_update_that_was_sent_before_its_warning_was_issued_ends_when_it_says() {
        let ((mut desk, _), true_time) = (coast(), WALL + Duration::from_secs(5 * 3600));
        let clock = Now { wall: true_time, ..NOW };
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), clock).unwrap();
        desk.engine.handle_command(clock, dated_file(1, None, ["15T10", "15T18"])).unwrap();
        // The device starts again, five hours slow.
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
        desk.ask(dated_file(2, Some("15T10"), ["15T11", "15T14"])).unwrap();
        desk.attach(true_time);
        let late = term_hours(&desk).1 - 6;
        assert!(late == 0, "the update ends {late} hours after its file");
    }

    /// The device is a day fast. Its gateway's clock reads `first`, and is right from that gateway's next start.
    fn all_clear_on_a_fast_device_with_no_gateway(first: Instant) -> Result<(), Problem> {
        let (mut desk, _) = coast_at(first);
        desk.engine.handle_traffic(NOW, [Traffic::Closed]);
        desk.attach_to(GatewayClock { unix: days_ago(1), run: 2, uptime: Instant::ZERO });
        desk.ask(dated_file(1, None, ["14T07", "14T11"])).unwrap();
        assert_eq!(desk.engine.status().alerts[0].state, AlertState::Unsure);
        desk.engine = Engine::open(Database::open(&desk.database.0).unwrap(), NOW).unwrap();
        desk.ask(dated_file(2, Some("14T07"), ["14T08", "14T08"]))?;
        assert_eq!(desk.engine.status().alerts[0].state, AlertState::Cancelled);
        Ok(())
    }

    #[test]
    fn a_fast_device_with_no_gateway_issues_an_all_clear_for_a_short_warning() {
        all_clear_on_a_fast_device_with_no_gateway(days_ago(1)).unwrap();
    }

    #[test]
    #[should_panic(expected = "the all-clear is refused: it expired")]
    fn known_issue_a_fast_device_that_a_fast_gateway_once_bore_out_issues_an_all_clear_with_no_gateway() {
        if let Err(problem) = all_clear_on_a_fast_device_with_no_gateway(WALL) {
            panic!("the all-clear is refused: {problem}");
        }
    }

    #[test]
    fn a_fast_gateway_takes_nothing_off_a_file_that_waited_for_it() {
        let (mut desk, _) = coast();
        desk.engine.handle_traffic(NOW, [Traffic::Closed]);
        desk.ask(dated_file(1, None, ["15T08", "15T11"])).unwrap();
        desk.attach(WALL + Duration::from_secs(2 * 3600));
        assert_eq!(term_hours(&desk), (3, 3));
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

    /// The gateway's clock reads a time at which the file was in force.
    fn is_issued_at_slow_gateway(neighbours: Option<Instant>) -> bool {
        let (mut desk, _) = coast();
        desk.attach(days_ago(2) + DAY / 2);
        desk.engine.handle_traffic(NOW, [Traffic::Packet(ToApp::Bulletin(Bulletin::LaterClock(neighbours)))]);
        issue_old(&mut desk, "<expires>2027-01-14T08:00:00-00:00</expires>").is_ok()
    }

    #[test]
    fn an_expired_file_is_refused_where_a_neighbour_shows_the_gateway_to_be_slow() {
        assert_eq!([WALL, WALL + DAY].map(Some).map(is_issued_at_slow_gateway), [false, true]);
    }

    #[test]
    fn an_expired_file_is_refused_where_its_own_date_shows_the_gateway_to_be_slow() {
        for (day, is_issued) in [(14, false), (16, true)] {
            let (mut desk, _) = coast();
            desk.attach(days_ago(3));
            let expires = format!("<expires>2027-01-{day}T08:00:00-00:00</expires>");
            assert_eq!(issue_old(&mut desk, &expires).is_ok(), is_issued);
        }
    }

    #[test]
    #[should_panic(expected = "an expired file was issued")]
    fn known_issue_an_expired_file_is_refused_at_a_slow_gateway_that_is_alone() {
        assert!(!is_issued_at_slow_gateway(None), "an expired file was issued");
    }

    #[test]
    #[should_panic(expected = "an expired file was issued")]
    fn known_issue_an_expired_file_is_refused_at_a_slow_gateway_whose_plan_is_newer_than_its_end() {
        let (mut desk, _) = coast();
        let mut plan = desk.plan.clone();
        plan.serial = (WALL - Instant::ZERO).as_secs();
        desk.take(&plan);
        desk.attach(days_ago(2) + DAY / 2);
        let outcome = issue_old(&mut desk, "<expires>2027-01-14T08:00:00-00:00</expires>");
        assert!(outcome.is_err(), "an expired file was issued");
    }

    #[test]
    fn a_long_warning_stays_cancelled_for_as_long_as_its_file_runs() {
        let file = |name, sent, kind| {
            let file = format!(
                "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{name}</identifier><sender>office</sender>\
                 <sent>2027-01-15T07:{sent}:00-00:00</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>\
                 <references>office,boil,2027-01-15T07:10:00-00:00</references>\
                 <info><expires>2027-06-01T08:00:00-00:00</expires><headline>Boil water</headline></info></alert>"
            );
            Command::IssueCap { file: Base64(file.into()), everywhere: true }
        };
        for (days, is_cancelled) in [(16, true), (100, true), (100, false)] {
            let (mut desk, _) = coast();
            if is_cancelled {
                desk.ask(file("end", 20, "Cancel")).unwrap_err();
            }
            let later = Now { wall: WALL + days * DAY, steady: Instant::ZERO + days * DAY };
            assert_eq!(desk.engine.handle_command(later, file("boil", 10, "Alert")).is_err(), is_cancelled);
        }
    }

    /// As release 0.3.0 leaves message 1, and message 5, which updates or cancels it.
    fn upgraded(is_cancelled: bool) -> App {
        let (mut desk, _) = coast();
        let draft = |thread, text: &str| {
            let wordings = vec![Wording { language: "en".into(), text: text.into() }];
            AlertDraft { thread, wordings, lifetime_s: 3600, is_test: false, area: Vec::new() }
        };
        // It issues both at ten past seven.
        let mut ask = |command| {
            let wall = Instant::ZERO + (WALL - Instant::ZERO - Duration::from_secs(50 * 60));
            desk.engine.handle_traffic(NOW, [Traffic::Closed]);
            desk.engine =
                Engine::open(Database::open(&desk.database.0).unwrap(), Now { wall, ..NOW }).unwrap();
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
        let outcome = desk.ask(Command::IssueCap { file: Base64(file.into()), everywhere: false });
        ana.engine.handle_traffic(NOW, desk.issued());
        (desk, ana, outcome)
    }

    #[test]
    #[should_panic(expected = "the update stays in force")]
    fn known_issue_a_cancellation_with_no_area_ends_a_line_whose_last_file_was_missed() {
        let (_, ana, _) = cancelled_past_a_missed_file();
        assert_eq!(ana.news(), [(AlertState::Cancelled, "Leave")], "the update stays in force");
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
                let is_issued =
                    issue(&mut desk, ("Cancel", number), 1, &[("Clear", [west, east, south, 9.0])]);
                ana.engine.handle_traffic(NOW, desk.issued());
                assert_eq!((is_issued, ana.news()), (state == AlertState::Cancelled, vec![(state, "Leave")]));
            }
        }
    }
}
