//! Which waits of an emergency count as stalls. One channel joins Ana's node to a relay, and another that to Ben's.

use harbor_bundle::Class;
use harbor_check::Verdict;
use harbor_region::{ChannelId, NodeId};
use harbor_scenario::{Action, AirCourse, ModemCourse, Paths, StartDisk};

use crate::play::*;

const RELAY: NodeId = NodeId(2);
const REGION: &str = "
    node = [{name='a', kind='radio', storage_mib=1}, {name='b', kind='radio', storage_mib=1}, {name='c', kind='radio', storage_mib=1}]
    channel = [
        {name='west', members=['a', 'c'], rate_bps=3000, frame_bytes=200, overhead_ms=40, loss=0.0, duty=0.1},
        {name='east', members=['b', 'c'], rate_bps=3000, frame_bytes=200, overhead_ms=40, loss=0.0, duty=0.1},
    ]";

/// So many emergencies are sent at second 10. All but the last are shown within 50 s.
fn sent(count: u64, last_shown_s: f64) -> Play {
    let mut play = Play { steps: Vec::new(), events: Vec::new(), region: REGION, ..honest() };
    play.options.fails_stalls = true;
    (1..=count).fold(play, |play, id| {
        let shown_s = if id == count { last_shown_s } else { 60.0 };
        play.after(10.0, send(id, Class::Emergency, 5000))
            .with(10.0, accepted(id, id))
            .with(shown_s, shown(id, id))
    })
}

fn dark(play: Play, node: NodeId, [from_s, until_s]: [f64; 2], disk: StartDisk) -> Play {
    play.after(from_s, Action::Kill(vec![node])).after(until_s, Action::Start { nodes: vec![node], disk })
}

fn stalls(play: Play) -> bool {
    matches!(play.report().verdict(), Verdict::Stalled(1))
}

#[test]
fn a_wait_of_over_a_minute_with_nothing_wrong_fails_the_run() {
    assert!(!stalls(sent(1, 69.0)));
    let report = sent(1, 71.0).report();
    assert!(
        !report.holds() && report.to_string().contains("waited 61 s after a way opened at 10.0 s"),
        "{report}"
    );
    assert!(stalls(sent(1, 71.0).without(shown(1, 1))));
}

#[test]
fn the_minute_runs_from_the_end_of_the_last_outage_on_the_way() {
    let paths = || Paths { links: Vec::new(), channels: vec![ChannelId(1)] };
    let play = |shown_s| {
        let play = dark(sent(1, shown_s), RELAY, [5.0, 200.0], StartDisk::Kept);
        play.after(100.0, Action::Cut { paths: paths(), from: None }).after(300.0, Action::Restore(paths()))
    };
    assert!(!stalls(play(355.0)) && stalls(play(365.0)));
    assert_eq!(play(355.0).report().figures.get("since_opening_p100_s"), Some(55.0));
}

#[test]
fn a_way_that_closes_within_a_minute_is_none() {
    let play = |closes_s| {
        let play = dark(sent(1, 510.0), RELAY, [5.0, 200.0], StartDisk::Kept);
        dark(play, RELAY, [closes_s, 500.0], StartDisk::Kept)
    };
    assert!(!stalls(play(255.0)) && stalls(play(265.0)));
}

#[test]
fn the_reader_must_be_attached_and_the_sender_need_not_be_unless_her_node_is_wiped() {
    let away = |who| Action::Move { resident: who, node: None };
    assert!(!stalls(sent(1, 500.0).after(5.0, away(BEN))));
    let left = || dark(sent(1, 500.0), RELAY, [5.0, 200.0], StartDisk::Kept).after(30.0, away(ANA));
    assert!(stalls(dark(left(), NodeId(0), [40.0, 50.0], StartDisk::Kept)));
    assert!(!stalls(dark(left(), NodeId(0), [40.0, 50.0], StartDisk::Empty)));
}

#[test]
fn other_emergencies_excuse_only_the_time_that_they_needed() {
    assert!(!stalls(sent(60, 130.0)) && stalls(sent(60, 200.0)) && stalls(sent(5, 130.0)));
}

#[test]
fn a_start_wakes_no_node_that_is_only_paused() {
    let start = || Action::Start { nodes: vec![RELAY], disk: StartDisk::Kept };
    let paused = || sent(1, 500.0).after(5.0, Action::Pause(vec![RELAY])).after(20.0, start());
    assert!(!stalls(paused()) && stalls(paused().after(15.0, Action::Kill(vec![RELAY]))));
}

#[test]
fn a_text_counts_as_stalled_after_two_hours_of_an_open_way_with_air_to_spare() {
    let count = |shown_s, change: &dyn Fn(Play) -> Play| {
        let channels = ["west", "east"].map(|name| (name.into(), vec![10; 100])).into();
        let air = AirCourse { step_s: 300.0, channels, modems: Vec::new() };
        let play = Play {
            steps: Vec::new(),
            events: Vec::new(),
            region: REGION,
            ended_s: 30_000.0,
            air,
            ..honest()
        };
        let play = play.after(10.0, send(1, Class::Normal, 90_000)).with(10.0, accepted(1, 1));
        change(play.with(shown_s, shown(1, 1))).report().figures.get("stalled_texts").expect("a figure")
    };
    assert_eq!([7200.0, 7300.0].map(|shown_s| count(shown_s, &|play| play)), [0.0, 1.0]);
    let night = |play| dark(play, RELAY, [5000.0, 9000.0], StartDisk::Kept);
    assert_eq!([16_100.0, 16_300.0].map(|shown_s| count(shown_s, &night)), [0.0, 1.0]);
    let busy = |mut play: Play| {
        play.air.channels.insert("east".into(), [vec![90; 40], vec![0; 60]].concat());
        play
    };
    let spent = |mut play: Play| {
        let duty = [vec![80; 30], vec![0; 70]].concat();
        play.air.modems.push(ModemCourse { channel: "east".into(), node: "c".into(), duty });
        play
    };
    for excuse in [&busy as &dyn Fn(Play) -> Play, &spent] {
        assert_eq!([15_000.0, 20_000.0].map(|shown_s| count(shown_s, excuse)), [0.0, 1.0]);
    }
}
