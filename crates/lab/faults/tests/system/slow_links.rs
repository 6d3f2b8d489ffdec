//! The nodes' own news and the tries of refused mail leave a slow link to what people wait for.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Class;
use harbor_faults::{Harsh, Trial};
use harbor_region::{LinkId, NodeId};
use harbor_scenario::{Action, MessageId, Notice, Paths, ResidentId, Step, What};
use harbor_sim::{Outcome, Tap};

use crate::story::*;

fn satellite(rate_bps: u32) -> String {
    format!("carrier = 'satellite', rate_bps = {rate_bps}, delay_ms = 300")
}

/// Two towns of four gateways, each of which has 100 residents. Ann lives in one town, and Bob and Cai in the other.
fn towns(rate_bps: u32) -> Story {
    let slow = satellite(rate_bps);
    let links = Vec::from_iter((0..7).map(|node| (node, node + 1, if node == 3 { &slow } else { WIFI })));
    let mut story = Story::new([0, 7], &links, &[]);
    (story.desks, story.crowd) = (vec![ANN], Vec::from_iter((0..800).map(|who| who % 8)));
    story
}

fn alert(story: &mut Story, at_s: u64) {
    let notice = Notice { id: MessageId::Text("wall".into()), from: ANN, text: "Go to the school".into() };
    story.at(at_s, Action::Alert(notice));
}

fn is_alerted(outcome: &Outcome) -> bool {
    outcome.history.iter().any(|event| matches!(event.what, What::Alerted { resident: CAI, .. }))
}

/// How many of Ann's messages a reader has been shown.
fn shown(outcome: &Outcome, reader: ResidentId) -> usize {
    let is_hers =
        |what: &&What| matches!(what, What::Shown { place, .. } if (place.from, place.to) == (ANN, reader));
    outcome.history.iter().map(|event| &event.what).filter(is_hers).count()
}

fn leave(story: &mut Story, at_s: u64, resident: ResidentId) {
    story.at(at_s, Action::Move { resident, node: None });
}

#[test]
fn a_file_crosses_while_the_heirs_compare_their_registers() {
    let mut story = towns(9600);
    story.send_as(Class::Bulk, 60, [ANN, BOB], 10_000);
    assert_eq!(shown(&story.play(120, &[]), BOB), 1);
}

#[test]
fn an_alert_passes_the_registers() {
    let mut story = towns(4800);
    alert(&mut story, 60);
    assert!(is_alerted(&story.play(90, &[])));
}

#[test]
fn an_alert_passes_a_burst_of_texts_and_their_copies() {
    let mut story = Story::new([0, 1], &[(0, 1, &satellite(9600))], &[]);
    (story.desks, story.crowd) = (vec![ANN], vec![0; 300]);
    (0..900).for_each(|n| _ = story.send(100, [ResidentId(3 + n % 300), BOB], 60));
    alert(&mut story, 110);
    assert!(is_alerted(&story.play(120, &[])));
}

#[test]
fn copies_that_the_fiber_carried_do_not_fill_its_backup() {
    let mut story = Story::new([0, 0], &[(0, 1, FIBER), (0, 1, &satellite(64_000))], &[]);
    story.region.nodes.iter_mut().for_each(|node| node.storage_bytes = 256 << 20);
    leave(&mut story, 10, BOB);
    (0..6).for_each(|_| _ = story.send_as(Class::Bulk, 20, [ANN, BOB], 500_000));
    story.at(40, Action::Cut { paths: Paths { links: vec![LinkId(0)], channels: Vec::new() }, from: None });
    story.send(50, [ANN, BOB], 100);
    story.send_as(Class::Bulk, 50, [ANN, CAI], 20_000);
    leave(&mut story, 55, ANN);
    story.at(80, Action::Kill(vec![NodeId::numbered(0)]));
    story.go(100, BOB, 1);
    let outcome = story.play(HOUR_S, &[]);
    assert_eq!([BOB, CAI].map(|reader| shown(&outcome, reader)), [7, 1]);
}

#[test]
fn mail_that_can_be_taken_passes_mail_that_was_refused() {
    for (class, bytes, absent, link) in
        [(Class::Normal, 6000, 300, satellite(128_000)), (Class::Bulk, 50_000, 60, WIFI.into())]
    {
        let mut story = Story::new([0, 1], &[(0, 1, &link)], &[]);
        story.region.nodes[1].storage_bytes = 1 << 20;
        story.crowd = [0, 1].repeat(absent as usize);
        for pair in (0..absent).map(|n| [3, 4].map(|first| ResidentId(first + 2 * n))) {
            leave(&mut story, 10, pair[1]);
            story.send_as(class, 20, pair, bytes);
        }
        _ = [class, Class::Bulk].map(|class| story.send_as(class, 600, [ANN, BOB], 5000));
        let outcome = story.play(630, &[]);
        assert!(outcome.summary.drops["pushed_back"] > 50);
        assert_eq!(shown(&outcome, BOB), 2, "{class:?}");
    }
}

/// The photos need about four minutes of the link.
#[test]
fn refused_mail_has_the_whole_link_once_there_is_room() {
    let mut story = Story::new([0, 1], &[(0, 1, &satellite(64_000))], &[]);
    story.region.nodes[1].storage_bytes = 1 << 20;
    story.crowd = [0, 1].repeat(45);
    for pair in (0..45).map(|n| [3, 4].map(|first| ResidentId(first + 2 * n))) {
        leave(&mut story, 10, pair[1]);
        story.send_as(Class::Bulk, 20, pair, 50_000);
        story.go(1200, pair[1], 1);
    }
    let history = story.play(1700, &[]).history;
    assert_eq!(history.iter().filter(|event| matches!(event.what, What::Shown { .. })).count(), 45);
}

#[test]
fn a_refused_video_whose_pieces_have_crossed_is_soon_tried_again() {
    let mut story = Story::new([0, 1], &[(0, 1, &satellite(64_000))], &[]);
    story.region.nodes[0].storage_bytes = 256 << 20;
    story.region.nodes[1].storage_bytes = 4 << 20;
    [BOB, CAI].into_iter().for_each(|reader| leave(&mut story, 10, reader));
    _ = [(20, CAI), (30, BOB)]
        .map(|(at_s, reader)| story.send_as(Class::Bulk, at_s, [ANN, reader], 1_500_000));
    assert!(story.play(760, &[]).summary.drops["pushed_back"] > 3);
}

#[test]
fn tries_of_refused_texts_leave_the_duty_to_others() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1, 2]]);
    (story.region.channels[0].duty, story.region.nodes[1].storage_bytes) = (0.01, 256 << 10);
    story.crowd = vec![1; 40];
    (23..43).for_each(|who| leave(&mut story, 10, ResidentId(who)));
    (0..400).for_each(|n| _ = story.send(20, [3, 23].map(|first| ResidentId(first + n % 20)), 700));
    story.send(100, [ANN, ResidentId(23)], 1200);
    story.send(400, [ANN, CAI], 1200);
    let outcome = story.play(500, &[]);
    assert!(outcome.summary.drops["pushed_back"] > 0 && shown(&outcome, CAI) == 1);
}

/// Nobody is at Bob's desk, and Cai's gateway is off just as the first call is moved there.
#[test]
fn calls_move_to_a_radio_desk_soon_after_its_return() {
    for channels in [&[&[0, 1][..]][..], &[&[0, 1], &[1, 2], &[2, 3]]] {
        let mut story = Story::new([0, 0], &[], channels);
        story.region.channels.iter_mut().for_each(|channel| channel.duty = 0.01);
        (story.desks, story.takers, story.unattended) = (vec![BOB, CAI], vec![CAI], vec![BOB]);
        story.crowd = vec![0];
        story.outage(channels.len() as u16, [110, 290]);
        for (at_s, from) in [(60, ANN), (320, ResidentId(3))] {
            story.at(at_s, Action::Call(Notice { id: MessageId::Number(at_s), from, text: "help".into() }));
        }
        let history = story.play(480, &[]).history;
        let shown = history.iter().filter(|event| matches!(event.what, What::Called { desk: CAI, .. }));
        assert_eq!(shown.count(), 2, "{channels:?}");
    }
}

/// What each end has written to each link since some time.
struct Meter {
    since: Duration,
    bytes: BTreeMap<(LinkId, NodeId), u64>,
}

impl Tap for Meter {
    fn written(&mut self, at: Duration, link: LinkId, from: NodeId, bytes: &mut Bytes) {
        if at >= self.since {
            *self.bytes.entry((link, from)).or_default() += bytes.len() as u64;
        }
    }
}

/// The share of the busiest link that is in use, two hours after a trial's faults.
fn share_in_calm(seed: u64) -> f64 {
    const METERED: Duration = Duration::from_secs(600);
    let script = Trial::draw(seed).with(&[Harsh::SlowLinks]).script();
    let mut steps =
        Vec::from_iter(script.scenario.timeline().expect("a timeline").map(|it| it.expect("a step")));
    steps.retain(|step| step.action != Action::End);
    let since = steps.last().expect("the calm's steps").at + Duration::from_secs(2 * HOUR_S);
    // A run with no step left would end once its mail had settled.
    steps
        .extend([Action::Resume(Vec::new()), Action::End].map(|action| Step { at: since + METERED, action }));
    let mut meter = Meter { since, bytes: BTreeMap::new() };
    harbor_sim::play(&script.scenario.with_steps(steps), &script.settings.options(), &mut meter)
        .expect("a run");
    let share = |((link, _), bytes): ((LinkId, NodeId), u64)| {
        let rate_bps = script.scenario.region.links[usize::from(link.0)].rate_bps;
        (8 * bytes) as f64 / (rate_bps * METERED.as_secs()) as f64
    };
    meter.bytes.into_iter().map(share).fold(0.0, f64::max)
}

#[test]
fn news_and_tries_drain_from_slow_links_in_the_calm() {
    let shares = Vec::from_iter((1..=20).map(share_in_calm));
    assert!(
        shares.iter().any(|&share| share > 0.0) && shares.iter().all(|&share| share < 0.25),
        "{shares:.2?}"
    );
}
