//! Two gateways on one link, with the faults that trials have only on request.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_faults::{DeviceClock, Failure, Script, Settings};
use harbor_region::{NodeId, Region};
use harbor_scenario::{
    Action, Body, DiskState, Event, Message, MessageId, Notice, Resident, ResidentId, Scenario, StartDisk,
    Step, What,
};

const REGION: &str = r#"
name = "pair"
node = [
    { name = "west", kind = "gateway", x_km = 0.0, y_km = 0.0, storage_mib = 16 },
    { name = "east", kind = "gateway", x_km = 3.0, y_km = 0.0, storage_mib = 16 },
]
link = [{ name = "fiber", a = "west", b = "east", carrier = "fiber", rate_bps = 1000000000, delay_ms = 2, loss = 0.0 }]
"#;
const ANA: ResidentId = ResidentId(0);
const BEN: ResidentId = ResidentId(1);
const DAY_S: i64 = 86_400;

/// Ana lives in the west, and Ben, who is a dispatcher, in the east.
fn script(steps: impl IntoIterator<Item = (u64, Action)>) -> Script {
    let residents =
        [("ana", 0), ("ben", 1)].map(|(name, home)| Resident { name: name.into(), home: NodeId(home) });
    let steps = steps.into_iter().chain([(DAY_S as u64 + 1000, Action::End)]);
    let steps = steps.map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action }).collect();
    let mut scenario = Scenario::new(
        Region::parse(REGION).expect("a sound region"),
        residents.into(),
        vec![(ANA, BEN)],
        steps,
    );
    scenario.desks = vec![BEN];
    let settings: Settings =
        toml::from_str("seed = 1\nsync_ms = 5\nmodem_jitter_ms = 0").expect("sound settings");
    Script { scenario, settings }
}

fn text(number: u64, lifetime: Duration) -> Action {
    let (id, body) = (MessageId::Number(number), Body::Bytes(20));
    Action::Send(Message { id, from: ANA, to: BEN, class: Class::Normal, body, lifetime })
}

fn notice(from: ResidentId) -> Notice {
    Notice { id: MessageId::Text("notice".into()), from, text: "The water is rising".into() }
}

fn go(resident: ResidentId, node: Option<u16>) -> Action {
    Action::Move { resident, node: node.map(NodeId::numbered) }
}

fn history(script: &Script) -> Vec<Event> {
    harbor_sim::play(&script.scenario, &script.settings.options(), &mut ()).expect("it plays").history
}

#[test]
fn a_device_that_is_days_fast_is_told_of_an_alert() {
    let mut script = script([(10, Action::Alert(notice(BEN)))]);
    script.settings.device_clocks = vec![DeviceClock { at_ms: 0, resident: 0, shift_s: 4 * DAY_S }];
    script.play().unwrap();
}

#[test]
fn a_clock_that_is_set_wrong_and_put_right_moves_no_expiry() {
    for shift_s in [-4 * DAY_S, 4 * DAY_S] {
        let mut script =
            script([(0, go(BEN, None)), (10, text(1, Duration::from_secs(300))), (900, go(BEN, Some(1)))]);
        let steps = [(20_000, shift_s), (100_000, -shift_s)];
        script.settings.device_clocks =
            steps.map(|(at_ms, shift_s)| DeviceClock { at_ms, resident: 0, shift_s }).into();
        script.play().unwrap();
        assert!(history(&script).iter().any(|event| matches!(event.what, What::Expired { .. })));
    }
}

/// No clock is wrong. The app takes up its time from its last write.
#[test]
fn an_app_that_restarts_out_of_reach_reports_an_expiry_on_time() {
    let mut script = script([
        (5, go(ANA, None)),
        (10, text(1, Duration::from_secs(1800))),
        (900, Action::RestartApp(ANA)),
    ]);
    script.settings.device_clocks = vec![DeviceClock { at_ms: 0, resident: 0, shift_s: 0 }];
    script.play().unwrap();
}

/// Ana's clock is set two hours ahead, and she then moves to a gateway whose clock is too.
#[test]
fn a_fast_device_that_moves_to_a_fast_gateway_expires_nothing_early() {
    let fast = Action::Clock { nodes: vec![NodeId(1)], shift_s: 7200.0 };
    let sent = text(1, Duration::from_secs(1800));
    let mut script = script([(0, go(BEN, None)), (60, sent), (70, fast), (80, go(ANA, Some(1)))]);
    script.settings.device_clocks = vec![DeviceClock { at_ms: 50_000, resident: 0, shift_s: 7200 }];
    script.play().unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn a_text_after_an_untold_restore_arrives() {
    let [first, second] = [1, 2].map(|number| text(number, Message::DEFAULT_LIFETIME));
    let mut script =
        script([(5, Action::BackupApp(ANA)), (10, first), (20, Action::RestoreApp(ANA)), (30, second)]);
    script.settings.untold = vec![0];
    script.play().unwrap();
}

#[test]
fn a_call_is_shown_although_its_caller_has_left() {
    let script = script([
        (0, go(BEN, None)),
        (10, Action::Call(notice(ANA))),
        (11, go(ANA, None)),
        (900, go(BEN, Some(1))),
    ]);
    script.play().unwrap();
    assert!(history(&script).iter().any(|event| matches!(event.what, What::Called { .. })));
}

#[test]
fn a_text_is_saved_only_once_a_hung_sync_ends() {
    let state = DiskState::Slow(Duration::from_secs(900));
    let hang = Action::Disk { nodes: vec![NodeId(0), NodeId(1)], state };
    let heal = Action::Disk { nodes: vec![NodeId(0), NodeId(1)], state: DiskState::Healthy };
    let sent = text(1, Message::DEFAULT_LIFETIME);
    let script = script([(0, go(BEN, None)), (5, hang), (10, sent), (800, heal), (1000, go(BEN, Some(1)))]);
    script.play().unwrap();
    let accepted = history(&script).into_iter().find(|event| matches!(event.what, What::Accepted { .. }));
    assert!(accepted.unwrap().at > Duration::from_secs(900));
}

/// The text can't leave the west, and its sender never comes back.
#[test]
fn only_damage_to_the_disk_that_holds_a_text_excuses_its_loss() {
    let play = |wiped| {
        let (nodes, link) = (vec![NodeId(wiped)], vec![harbor_region::LinkId(0)]);
        let paths = harbor_scenario::Paths { links: link, channels: Vec::new() };
        let sent = [
            (0, Action::Cut { paths, from: None }),
            (10, text(1, Message::DEFAULT_LIFETIME)),
            (20, go(ANA, None)),
        ];
        let wipe = [(30, Action::Kill(nodes.clone())), (40, Action::Start { nodes, disk: StartDisk::Empty })];
        script(sent.into_iter().chain(wipe)).play()
    };
    assert!(play(0).is_ok());
    assert!(matches!(play(1), Err(Failure::Orphaned(_))));
}
