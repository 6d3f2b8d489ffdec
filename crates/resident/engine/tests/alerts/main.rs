//! An alerter's engine and its readers', with the test as their gateways.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

#[cfg(feature = "cap")]
mod cap_clocks;
#[cfg(feature = "cap")]
mod cap_elements;
#[cfg(feature = "cap")]
mod cap_incidents;
#[cfg(feature = "cap")]
mod cap_intents;
#[cfg(feature = "cap")]
mod colleagues;
#[cfg(feature = "cap")]
mod random_incidents;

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
            home: NodeId::numbered(home),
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

    /// Attaches to a gateway that has nothing newer.
    #[cfg(feature = "cap")]
    fn catch_up(&mut self) {
        self.attach(WALL);
        let serial = ToApp::Bulletin(Bulletin::PlanSerial(self.plan.serial));
        self.engine.handle_traffic(NOW, [Traffic::Packet(serial)]);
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
            Order::Send(ToNode::Bulletin(BulletinRequest::Issue { alert, age, is_age_whole })) => {
                Some(Traffic::Packet(ToApp::Bulletin(Bulletin::Alert {
                    signed: alert,
                    age,
                    oldest: is_age_whole.then_some(age),
                })))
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
    let draft = AlertDraft {
        thread: None,
        wordings,
        lifetime_s: 3600,
        is_test: false,
        area: Vec::new(),
        ..Default::default()
    };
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
        let draft = AlertDraft {
            thread: None,
            wordings,
            lifetime_s: 3600,
            is_test: false,
            area,
            ..Default::default()
        };
        assert_eq!(desk.ask(Command::IssueAlert { draft }).is_ok(), km == 0.0);
    }
    assert_eq!(Vec::from_iter(desk.engine.status().alerts.iter().map(|alert| &alert.nodes[..])), [["north"]]);
}

#[test]
fn an_alert_says_that_it_is_from_a_former_alerter() {
    let (mut desk, mut ana) = coast();
    let wordings = vec![Wording { language: "en".into(), text: "Leave now".into() }];
    desk.ask(Command::IssueAlert {
        draft: AlertDraft { wordings, lifetime_s: 3600, ..AlertDraft::default() },
    })
    .unwrap();
    ana.engine.handle_traffic(NOW, desk.issued());
    assert!(!ana.engine.status().alerts[0].is_from_former_alerter);
    let mut plan = ana.plan.clone();
    (plan.region.alerters, plan.serial) = (Vec::new(), plan.serial + 1);
    plan.keep_former([&ana.plan]);
    ana.take(&plan);
    let alert = &ana.engine.status().alerts[0];
    assert_eq!((alert.state, alert.is_from_former_alerter), (AlertState::Current, true));
}
