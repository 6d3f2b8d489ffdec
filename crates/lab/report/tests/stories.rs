//! The report of simulated runs, in each of which one known thing holds the mail up.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{ChannelId, LinkId, NodeId, Region};
use harbor_scenario::{
    Action, Body, Digest, Message, MessageId, Notice, Paths, Resident, ResidentId, Scenario, StartDisk, Step,
    Summary,
};

/// ```text
/// buoy ··· hall -- pump -- saltby )) isle
///           `-- shed
/// ```
const REGION: &str = r#"
node = [
    { name = "hall", kind = "gateway", storage_mib = 64, x_km = 0, y_km = 0 },
    { name = "saltby", kind = "gateway", storage_mib = 64, x_km = 4, y_km = 0 },
    { name = "isle", kind = "gateway", storage_mib = 64, x_km = 6, y_km = 0 },
    { name = "buoy", kind = "gateway", storage_mib = 64, x_km = -9, y_km = 0 },
    { name = "pump", kind = "relay", storage_mib = 64, x_km = 3, y_km = 0 },
    { name = "shed", kind = "relay", storage_mib = 64, x_km = 0, y_km = 1 },
]
link = [
    { name = "west", a = "hall", b = "pump", carrier = "fiber", rate_bps = 1000000 },
    { name = "east", a = "pump", b = "saltby", carrier = "fiber", rate_bps = 1000000 },
    { name = "yard", a = "hall", b = "shed", carrier = "fiber", rate_bps = 1000000 },
    { name = "sky", a = "hall", b = "buoy", carrier = "satellite", rate_bps = 96000, every_s = 900, for_s = 60 },
]
channel = [{ name = "bay", members = ["saltby", "isle"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]
"#;
const BEN: u32 = 0;
const ANA: u32 = 1;
const CY: u32 = 2;
const DEE: u32 = 3;
const PUMP: NodeId = NodeId(4);
const SHED: NodeId = NodeId(5);

type Steps = Vec<(u64, Action)>;

fn send(at_s: u64, class: Class, from: u32, to: u32) -> (u64, Action) {
    let noise = (0..20).map(|part| format!("{:?}", Digest::of(format!("{at_s} {part}").as_bytes())));
    let body = Body::Text(if to == CY { noise.collect() } else { "The water is in the house".into() });
    let (id, from, to) = (MessageId::Number(10 * at_s + u64::from(to)), ResidentId(from), ResidentId(to));
    (at_s, Action::Send(Message { id, from, to, class, body, lifetime: Message::DEFAULT_LIFETIME }))
}

fn down(node: NodeId, from_s: u64, to_s: u64) -> Steps {
    vec![
        (from_s, Action::Kill(vec![node])),
        (to_s, Action::Start { nodes: vec![node], disk: StartDisk::Kept }),
    ]
}

fn fill_the_channel(from_s: u64) -> Steps {
    (from_s..from_s + 60).map(|at_s| send(at_s, Class::Normal, ANA, CY)).collect()
}

fn play(steps: &[Steps]) -> (String, Summary) {
    play_and_edit(REGION, steps, |_| {})
}

/// Ben is the desk.
fn play_and_edit(region: &str, steps: &[Steps], edit: impl Fn(&mut Summary)) -> (String, Summary) {
    let mut steps =
        [steps.concat(), vec![(1900, Action::RestartApp(ResidentId(CY))), (2000, Action::End)]].concat();
    steps.sort_by_key(|step| step.0);
    let steps = steps.into_iter().map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action });
    let residents = (0..)
        .zip(["ben", "ana", "cy", "dee"])
        .map(|(home, name)| Resident { name: name.into(), home: NodeId(home) });
    let region = Region::parse(region).expect("a sound region");
    let mut scenario = Scenario::new(region, residents.collect(), Vec::new(), steps.collect());
    scenario.desks = vec![ResidentId(BEN)];
    let mut played = harbor_sim::play(&scenario, &Default::default(), &mut ()).expect("a sound scenario");
    edit(&mut played.summary);
    let check = harbor_check::check(&scenario, &played.history, &played.summary, Default::default());
    let page = check.and_then(|check| harbor_report::page(&scenario, &played.summary, &check));
    (page.expect("a sound timeline"), played.summary)
}

fn between<'a>(page: &'a str, start: &str, end: &str) -> &'a str {
    page.split_once(start)
        .and_then(|(_, rest)| rest.split_once(end))
        .unwrap_or_else(|| panic!("no {start}"))
        .0
}

/// Of the district's row for this kind of mail.
fn reasons<'a>(page: &'a str, district: &str, mail: &str) -> Vec<&'a str> {
    let mut rows = between(page, "Why they waited", "</section>").split("<tr>");
    let row = rows
        .find(|row| row.contains(&format!(">{district}</th>")) && row.contains(mail))
        .unwrap_or_else(|| panic!("no {mail} {district}"));
    between(row, "<li>", "</li></ul>").split("</li><li>").collect()
}

#[test]
fn the_backlog_of_a_town_that_is_cut_off_is_all_that_its_nodes_hold() {
    let texts = (110..135).map(|at_s| send(at_s, Class::Normal, ANA, BEN)).collect();
    let (page, summary) = play(&[down(PUMP, 100, 1000), texts, vec![send(140, Class::Emergency, ANA, BEN)]]);
    let samples = Vec::from_iter(
        summary.backlog.iter().zip(&summary.holdings).filter(|it| (200.0..1000.0).contains(&it.0.t)),
    );
    assert!(!samples.is_empty());
    for (waiting, held) in samples {
        assert_eq!(
            (waiting.total(), waiting.bundles["normal"], waiting.bundles["emergency"]),
            (held.bundles, 25, 1)
        );
    }
    assert!(page.contains("text, at most 25") && page.contains("emergency, at most 1"));
    let most = between(&page, ">saltby</a></th><td>gateway</td><td>", "<").parse::<u64>().ok();
    assert!((Some(26)..=summary.holdings.iter().map(|held| held.bundles).max()).contains(&most), "{most:?}");
}

#[test]
fn a_dead_node_is_named_and_not_a_channel_or_node_that_was_off_the_way() {
    for busy_s in [100, 400] {
        let emergency = vec![send(105, Class::Emergency, ANA, BEN)];
        let (page, _) =
            play(&[down(PUMP, 100, 210), down(SHED, 90, 300), emergency, fill_the_channel(busy_s)]);
        assert_eq!(reasons(&page, "saltby", "emergency"), ["pump was down from 1:40 to 3:30"]);
        let texts = reasons(&page, "isle", "texts to it");
        assert!(
            texts.len() == 1 && texts[0].starts_with("channel bay was over half full from "),
            "{texts:?}"
        );
        assert!(page.contains(">saltby, pump<"), "a district's members are listed");
    }
}

#[test]
fn faults_that_follow_or_hide_each_other_are_all_named() {
    let paths = Paths { links: vec![LinkId(0)], channels: Vec::new() };
    let cut = vec![(90, Action::Cut { paths, from: None }), send(105, Class::Emergency, ANA, BEN)];
    let (page, _) = play(&[cut, vec![(100, Action::Kill(vec![PUMP]))]]);
    let mut reasons = reasons(&page, "saltby", "emergency");
    reasons.sort_unstable();
    assert_eq!(reasons, ["link west was cut from 1:30 to the end", "pump was down from 1:40 to the end"]);
}

#[test]
fn a_closed_window_and_a_lossy_channel_are_named() {
    let (page, _) = play(&[vec![send(100, Class::Normal, DEE, BEN)]]);
    assert_eq!(reasons(&page, "buoy", "text from"), ["link sky was between its windows from 1:40 to 15:00"]);
    let lossy =
        Action::Degrade { paths: Paths { links: Vec::new(), channels: vec![ChannelId(0)] }, loss: 0.9 };
    let (page, _) = play(&[vec![(50, lossy), send(100, Class::Normal, ANA, CY)]]);
    assert_eq!(
        reasons(&page, "saltby", "text from")[0],
        "channel bay was losing more than usual from 0:50 to the end"
    );
}

#[test]
fn a_call_that_waits_for_its_desk_is_in_the_tiles_the_chart_and_the_tables() {
    let call = Notice { id: MessageId::Number(1), from: ResidentId(ANA), text: "Help".into() };
    let desk = |at_s, node| (at_s, Action::Move { resident: ResidentId(BEN), node });
    let steps = vec![
        send(10, Class::Emergency, ANA, BEN),
        desk(300, None),
        (400, Action::Call(call)),
        desk(1420, Some(NodeId(0))),
    ];
    let (page, _) = play(&[steps, down(PUMP, 390, 700)]);
    assert!(
        page.contains("Longest wait of an emergency</dt><dd>17 min<")
            && page.contains("class=\"curve call\"")
    );
    assert!(between(&page, "Waits by place", "</section>").contains(">saltby</th><td>17 min<"));
    let reasons = reasons(&page, "saltby", "call from");
    assert_eq!(reasons, ["the app of ben was away from 6:40 to 23:40"]);
}

#[test]
fn nothing_is_blamed_that_came_after_a_message_had_expired() {
    let (at_s, Action::Send(text)) = send(105, Class::Normal, ANA, BEN) else { unreachable!() };
    let text = (at_s, Action::Send(Message { lifetime: Duration::from_secs(60), ..text }));
    let (page, _) = play(&[down(PUMP, 100, 210), vec![text], down(NodeId(0), 500, 1500)]);
    assert_eq!(reasons(&page, "saltby", "text from"), ["pump was down from 1:40 to 3:30"]);
}

#[test]
fn a_channel_is_not_blamed_for_the_quiet_between_its_bursts() {
    for (every, reason) in [(2, "channel bay was over half full at times"), (30, "for some, no fault")] {
        let (page, _) = play_and_edit(REGION, &[fill_the_channel(100)], |summary| {
            let percents = (0..20_000).map(|step| if step % every == 0 { 100 } else { 0 });
            (summary.air.step_s, summary.air.modems) = (0.1, Vec::new());
            summary.air.channels.insert("bay".into(), percents.collect());
        });
        let reasons = reasons(&page, "isle", "texts to it");
        assert!(reasons.len() == 1 && reasons[0].starts_with(reason), "{reasons:?}");
    }
}

#[test]
fn a_link_that_is_merely_slow_is_named_and_not_one_that_was_off_the_way() {
    let texts =
        |count: u64| Vec::from_iter((400..400 + count).map(|at_s| send(at_s, Class::Normal, ANA, BEN)));
    let (at_s, Action::Send(text)) = send(400, Class::Normal, ANA, CY) else { unreachable!() };
    let long = vec![(at_s, Action::Send(Message { to: ResidentId(BEN), ..text }))];
    for (west, steps, reason) in [
        ("rate_bps = 1000000, delay_ms = 10000", texts(1), "link west was slow to cross from 6:40"),
        ("rate_bps = 300", long, "link west was slow to cross from 6:40"),
        ("rate_bps = 600", texts(300), "link west was too slow for so much mail from "),
    ] {
        let slowed = |region: &str, end: &str, slow: &str| {
            let ends = format!("b = \"{end}\", carrier = \"fiber\"");
            region.replace(&format!("{ends}, rate_bps = 1000000"), &format!("{ends}, {slow}"))
        };
        let region = slowed(&slowed(REGION, "pump", west), "shed", "rate_bps = 300");
        let (page, _) = play_and_edit(&region, &[steps], |_| {});
        let reasons = reasons(&page, "saltby", "from it");
        assert!(
            reasons[0].starts_with(reason) && reasons.iter().all(|it| it.contains("west")),
            "{reasons:?}"
        );
    }
}
