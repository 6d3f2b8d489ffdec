//! Each action of a timeline has its effect, on two gateways with one link between them.

use std::time::Duration;

use harbor_bundle::app::{ToApp, ToNode};
use harbor_region::NodeId;
use harbor_scenario::{MessageId, Reason, Scenario, What};
use harbor_sim::{Options, Outcome, Tap, play};
use harbor_stack::Status;

const REGION: &str = r#"
name = "two gateways"
node = [
    { name = "west", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
    { name = "east", kind = "gateway", x_km = 5, y_km = 0, storage_mib = 64 },
]
link = [{ name = "wifi", a = "west", b = "east", carrier = "wifi", rate_bps = 1000000, delay_ms = 5, loss = 0 }]
"#;
const SEND: &str =
    r#""do": "send", "id": 1, "from": "ann", "to": "bob", "class": "normal", "text": "Are you safe?""#;

/// Plays the lines, each a time and its other fields, and checks the promises.
fn played(lines: &[(u32, &str)], tap: &mut dyn Tap) -> Outcome {
    let folder = tempfile::tempdir().expect("a folder");
    let lines = lines.iter().chain([&(600, r#""do": "end""#)]);
    let timeline: String = lines.map(|(t, fields)| format!("{{\"t\": {t}, {fields}}}\n")).collect();
    let files = [
        ("region.toml", REGION),
        ("residents.csv", "name,home\nann,west\nbob,east\n"),
        ("contacts.csv", "a,b\nann,bob\n"),
        ("timeline.jsonl", &timeline),
    ];
    for (name, text) in files {
        std::fs::write(folder.path().join(name), text).expect("a file");
    }
    let scenario = Scenario::load(folder.path()).expect("a sound scenario");
    let outcome = play(&scenario, &Options::default(), tap).expect("a whole run");
    let report = harbor_check::check(&scenario, &outcome.history, &outcome.summary, Default::default());
    let report = report.expect("a sound timeline");
    assert!(report.holds(), "{report}");
    outcome
}

fn delivered_at(outcome: &Outcome) -> Duration {
    let delivery = outcome.history.iter().find(|event| matches!(event.what, What::Delivered { .. }));
    delivery.expect("a delivery").at
}

/// How many bundles the east gateway holds for recipients at the end.
#[derive(Default)]
struct EastMail(u64);

impl Tap for EastMail {
    fn status(&mut self, _: Duration, node: NodeId, status: &Status) {
        if node == NodeId(1) {
            self.0 = status.in_mailboxes;
        }
    }
}

#[test]
fn a_run_stops_10_s_after_its_last_step_and_its_last_settling() {
    let outcome = played(&[(0, SEND)], &mut ());
    let delivered = delivered_at(&outcome);
    assert!(delivered < Duration::from_secs(1));
    assert_eq!(outcome.summary.ended_s, (delivered + Duration::from_secs(10)).as_secs_f64());
    assert_eq!(
        played(&[(0, SEND), (50, r#""do": "cut", "names": ["wifi"]"#)], &mut ()).summary.ended_s,
        60.0
    );
    assert_eq!(
        played(&[(0, r#""do": "kill", "nodes": ["east"]"#), (1, SEND)], &mut ()).summary.ended_s,
        600.0
    );
}

#[test]
fn each_fault_holds_a_message_up_until_it_ends() {
    let faults = [
        [r#""do": "cut", "carrier": "wifi""#, r#""do": "restore", "names": ["wifi"]"#],
        [r#""do": "cut", "names": ["wifi"], "from": "west""#, r#""do": "restore", "names": ["wifi"]"#],
        [
            r#""do": "degrade", "names": ["wifi"], "loss": 1"#,
            r#""do": "degrade", "names": ["wifi"], "loss": 0"#,
        ],
        [r#""do": "kill", "nodes": ["west"]"#, r#""do": "start", "nodes": ["west"]"#],
        [r#""do": "pause", "nodes": ["east"]"#, r#""do": "resume", "nodes": ["east"]"#],
        [
            r#""do": "move", "resident": "bob", "node": null"#,
            r#""do": "move", "resident": "bob", "node": "west""#,
        ],
    ];
    for [begin, end] in faults {
        let delivered = delivered_at(&played(&[(1, begin), (1, SEND), (20, end)], &mut ()));
        assert!(delivered >= Duration::from_secs(20), "{begin}: delivered at {delivered:?}");
    }
}

#[test]
fn acceptance_waits_for_the_disk() {
    let offline = r#""do": "move", "resident": "bob", "node": null"#;
    let slow = r#""do": "disk", "nodes": ["west"], "state": "slow", "sync_s": 3"#;
    let history = played(&[(0, offline), (1, slow), (1, SEND)], &mut ()).history;
    assert!(matches!(history[0].what, What::Accepted { .. }) && history[0].at > Duration::from_secs(4));
}

#[test]
fn a_node_starts_on_the_disk_that_the_timeline_names() {
    for (disk, snapshot_s, held) in [("kept", 1, 1), ("empty", 5, 0), ("snapshot", 1, 0), ("snapshot", 5, 1)]
    {
        let start = format!(r#""do": "start", "nodes": ["east"], "disk": "{disk}""#);
        let mut lines = vec![
            (0, r#""do": "move", "resident": "bob", "node": null"#),
            (2, SEND),
            (snapshot_s, r#""do": "snapshot", "nodes": ["east"]"#),
            (9, r#""do": "cut", "names": ["wifi"]"#),
            (10, r#""do": "kill", "nodes": ["east"]"#),
            (11, &start),
        ];
        lines.sort_by_key(|line| line.0);
        let mut mail = EastMail::default();
        played(&lines, &mut mail);
        assert_eq!(mail.0, held, "{disk} from {snapshot_s} s");
    }
}

#[test]
fn a_restarted_app_attaches_again_and_keeps_the_send_of_that_instant() {
    struct Attachments(u32, u32);
    impl Tap for Attachments {
        fn to_node(&mut self, _: Duration, _: NodeId, packet: &mut ToNode) {
            self.0 += u32::from(*packet == ToNode::Detach);
        }
        fn to_app(&mut self, _: Duration, _: NodeId, packet: &mut ToApp) {
            self.1 += u32::from(*packet == ToApp::Attached);
        }
    }
    let mut attachments = Attachments(0, 0);
    let outcome = played(&[(1, SEND), (1, r#""do": "restart_app", "resident": "ann""#)], &mut attachments);
    assert!(delivered_at(&outcome) < Duration::from_secs(2));
    assert_eq!((attachments.0, attachments.1), (1, 3));
}

#[test]
fn the_history_uses_the_timelines_own_ids() {
    let too_long =
        r#""do": "send", "id": "photo", "from": "ann", "to": "bob", "class": "emergency", "bytes": 200"#;
    let outcome = played(&[(0, too_long), (0, &SEND.replace("1,", "18446744073709551615,"))], &mut ());
    let refused =
        What::Refused { id: MessageId::Text("photo".into()), reason: Reason::Invalid, retry_after: None };
    for what in [refused, What::Delivered { id: MessageId::Number(u64::MAX) }] {
        assert!(outcome.history.iter().any(|event| event.what == what), "{what:?}");
    }
}
