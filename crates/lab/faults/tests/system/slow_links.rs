//! The nodes' own news and the tries of refused mail leave a slow link to what people wait for.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_faults::{Harsh, Trial};
use harbor_region::{LinkId, NodeId};
use harbor_scenario::{Action, MessageId, Notice, Paths, ResidentId, What};
use harbor_sim::{Outcome, Status, Tap};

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

/// The most nodes whose health any node lacks, or finds overdue.
struct Unheard(u64);

impl Tap for Unheard {
    fn status(&mut self, _: Duration, _: NodeId, status: &Status) {
        if status.health.heard > 0 {
            self.0 = self.0.max(8 - status.health.heard + status.health.overdue);
        }
    }
}

#[test]
fn reports_of_health_pass_the_registers() {
    let mut unheard = Unheard(0);
    let mut story = towns(2400);
    story.at(300, Action::Resume(Vec::new()));
    story.play_through(&mut unheard, 300, &[]);
    assert_eq!(unheard.0, 0);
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

#[test]
fn a_long_text_that_was_refused_by_air_holds_up_neither_a_link_nor_a_new_text() {
    for link_returns in [true, false] {
        let mut story = Story::new([0, 1], &[(0, 1, WIFI)], &[&[0, 1]]);
        (story.region.channels[0].duty, story.region.nodes[1].storage_bytes) = (0.01, 256 << 10);
        story.crowd = vec![1; 40];
        story.sever(0);
        let readers = || (23..43).map(ResidentId).chain([BOB]);
        readers().for_each(|who| leave(&mut story, 10, who));
        (0..400).for_each(|n| _ = story.send(20, [3, 23].map(|first| ResidentId(first + n % 20)), 700));
        story.send(100, [ANN, BOB], 1000);
        readers().for_each(|who| story.go(200, who, 1));
        match link_returns {
            true => story.at(210, Action::Restore(Paths { links: vec![LinkId(0)], channels: Vec::new() })),
            false => _ = story.send(210, [ANN, BOB], 20),
        }
        let outcome = story.play(300, &[]);
        assert!(outcome.summary.drops["pushed_back"] > 1 && shown(&outcome, BOB) > 0, "{link_returns}");
    }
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

#[test]
fn news_and_tries_leave_slow_links_to_mail_and_drain_in_the_calm() {
    let mut bytes = 0;
    for seed in 1..=20 {
        let verdict = Trial::draw(seed).with(&[Harsh::SlowLinks]).script().check_waits();
        bytes += verdict.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
    assert!(bytes > 0);
}

#[test]
fn mail_that_queues_for_an_heir_goes_home_once_that_is_back() {
    let mut story = Story::new([0, 1], &[(0, 1, WIFI), (0, 2, &satellite(4800))], &[]);
    story.region.nodes[2].x_km = 1.1;
    story.outage(1, [10, 300]);
    (0..40).for_each(|_| _ = story.send(280, [ANN, BOB], 4000));
    story.play(360, &["unshown=10"]);
}

/// What each node last held for others, and the most that all have held at once.
#[derive(Default)]
struct Backlog([u64; 8], u64);

impl Tap for Backlog {
    fn status(&mut self, _: Duration, node: NodeId, status: &Status) {
        self.0[node.index()] = status.waiting.iter().sum();
        self.1 = self.1.max(self.0.iter().sum());
    }
}

#[test]
fn links_that_keep_flapping_do_not_multiply_a_backlog() {
    const TEXTS: u32 = 3000;
    let slow = satellite(64_000);
    let ladder = (0..6).map(|node| (node, node + 2)).chain([0, 2, 4, 6].map(|node| (node, node + 1)));
    let mut story = Story::new([0, 7], &Vec::from_iter(ladder.map(|(a, b)| (a, b, &slow[..]))), &[]);
    story.crowd = vec![0; 300];
    leave(&mut story, 10, BOB);
    (0..TEXTS).for_each(|n| _ = story.send(20, [ResidentId(3 + n % 300), BOB], 300));
    for link in 0..10 {
        let paths = || Paths { links: vec![LinkId(link)], channels: Vec::new() };
        for at_s in (20..900).step_by(23 + 3 * usize::from(link)) {
            story.at(at_s, Action::Cut { paths: paths(), from: None });
            story.at(at_s + 12, Action::Restore(paths()));
        }
    }
    let mut backlog = Backlog::default();
    story.play_through(&mut backlog, 1200, &[]);
    assert!(backlog.1 < 2 * u64::from(TEXTS), "{} bundles waited", backlog.1);
}

#[test]
fn no_mail_of_trial_303038_waits_beside_its_links() {
    let verdict = Trial::draw(303_038).with(&[Harsh::SlowLinks]).script().check_waits();
    verdict.unwrap_or_else(|failure| panic!("{failure}"));
}

/// Bob has come to node 0, and his mail for his home waits at node 1 behind Cai's. He is there before it, or their link is.
#[test]
fn mail_that_waits_for_the_air_reaches_a_reader_whom_a_link_reaches() {
    for link_is_late in [false, true] {
        let mut story = Story::new([3, 2], &[(0, 1, WIFI)], &[&[1, 3], &[1, 2]]);
        (story.region.channels[1].rate_bps, story.region.channels[1].duty) = (400, 1.0);
        story.crowd = vec![1, 2];
        story.go(5, BOB, 0);
        if link_is_late {
            story.outage(0, [30, 100]);
        }
        (0..24).for_each(|_| _ = story.send(20, [ResidentId(3), ResidentId(4)], 1000));
        story.send(90, [ANN, BOB], 100);
        let history = story.play(HOUR_S, &["unshown=0"]).history;
        let shown =
            history.iter().find(|it| matches!(&it.what, What::Shown { place, .. } if place.to == BOB));
        let at_s = shown.unwrap().at.as_secs();
        assert!(at_s < 115, "it is shown at {at_s} s, with {link_is_late}");
    }
}
