//! Two ends on a modelled wire, whose buffers are endless, in virtual time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_applink::{
    AppEnd, Doorstep, Event, Gateway, LARGEST_RECORD_BYTES, Link, LinkError, NodeEnd, Speech,
};
use harbor_bundle::app::{Challenge, Delivery, GatewayClock, Packet, Submit, ToApp, ToNode, list_header};
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox};
use harbor_region::{NodeId, NodeKeys, Plan, Region};

const TICK: Duration = Duration::from_millis(5);
const QUAY: NodeId = NodeId(0);
const HILL: NodeId = NodeId(1);

fn plan(seed: u64) -> (Arc<Plan>, Vec<NodeKeys>) {
    let node =
        |name| format!("{{ name = '{name}', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 }}");
    let region = Region::parse(&format!("name = 'test'\nnode = [{}, {}]", node("quay"), node("hill")));
    let (plan, keys) = Plan::with_seeded_keys(region.expect("a sound region"), seed);
    (Arc::new(plan), keys)
}

fn gateway(node: NodeId) -> Gateway {
    Gateway {
        node,
        plan_serial: 0,
        clock: GatewayClock { unix: Instant::from_micros(7), run: 9, uptime: Instant::ZERO },
    }
}

/// An end, what it has heard, and the wire away from it.
struct Side<T: Speech> {
    end: Link<T>,
    heard: Vec<(Instant, Event<T::Reply>)>,
    wire: VecDeque<(Instant, Bytes)>,
    written: Vec<u8>,
}

impl<T: Speech> Side<T> {
    fn new(end: Link<T>) -> Self {
        Self { end, heard: Vec::new(), wire: VecDeque::new(), written: Vec::new() }
    }

    fn step(
        &mut self,
        now: Instant,
        from: &mut VecDeque<(Instant, Bytes)>,
        rate_bps: u64,
    ) -> Result<(), LinkError> {
        while let Some((_, record)) = from.pop_front_if(|(due, _)| *due <= now) {
            self.end.handle_message(now, &record)?;
        }
        self.end.handle_timeout(now)?;
        while let Some(record) = self.end.poll_message(now) {
            assert!(record.len() <= LARGEST_RECORD_BYTES);
            let start = self.wire.back().map_or(now, |&(due, _)| due.max(now));
            self.written.extend(&record);
            self.wire.push_back((
                start + Duration::from_micros(record.len() as u64 * 8_000_000 / rate_bps),
                record,
            ));
        }
        self.heard.extend(std::iter::from_fn(|| self.end.poll_event()).map(|event| (now, event)));
        Ok(())
    }

    fn heard_at(&self, body: T::Reply) -> Option<Instant>
    where
        T::Reply: PartialEq,
    {
        let is_it =
            |event: &_| matches!(event, Event::Packet(packet) | Event::File(packet) if packet.body == body);
        self.heard.iter().find(|(_, event)| is_it(event)).map(|&(at, _)| at)
    }

    fn send(&mut self, body: T) {
        self.end.send(&Packet { slot: 0, body });
    }
}

struct Pair {
    now: Instant,
    app: Side<ToNode>,
    node: Side<ToApp>,
    rate_bps: u64,
    grants_turns: bool,
    is_frozen: bool,
}

impl Pair {
    fn with(keys: &NodeKeys, gateway: Gateway) -> Self {
        let now = Instant::ZERO;
        let app = Side::new(AppEnd::dial(now, [1; 32], plan(1).0));
        let node = Side::new(NodeEnd::answer(now, [2; 32], keys, gateway));
        Self { now, app, node, rate_bps: 2_000_000, grants_turns: true, is_frozen: false }
    }

    fn new() -> Self {
        Self::with(&plan(1).1[0], gateway(QUAY))
    }

    fn run(&mut self, seconds: f64) -> Result<(), LinkError> {
        let until = self.now + Duration::from_secs_f64(seconds);
        while self.now < until {
            self.now += TICK;
            self.app.step(self.now, &mut self.node.wire, self.rate_bps)?;
            if self.grants_turns {
                self.node.end.grant_turn();
            }
            if !self.is_frozen {
                self.node.step(self.now, &mut self.app.wire, self.rate_bps)?;
            }
        }
        Ok(())
    }
}

fn envelope(kind: Kind, bytes: usize) -> Envelope {
    let sealed = (0..bytes).map(|at| (at % 251) as u8).collect();
    Envelope { to: Mailbox { home: QUAY, hint: 1 }, kind, lifetime: Lifetime::DEFAULT, sealed }
}

fn submit(kind: Kind, bytes: usize) -> ToNode {
    let envelope = envelope(kind, bytes);
    ToNode::Submit(Submit {
        request: None,
        envelope,
        age: Duration::ZERO,
        again: false,
        seen_at: None,
        train: None,
        reader: None,
    })
}

fn deliver(kind: Kind, bytes: usize) -> ToApp {
    ToApp::Deliver(Delivery {
        number: 1,
        envelope: envelope(kind, bytes),
        age: Duration::ZERO,
        counting: harbor_bundle::Counting::Broken,
        urgent: false,
    })
}

#[test]
fn any_node_of_the_plan_is_known_by_its_key_and_nothing_crosses_in_clear() -> Result<(), LinkError> {
    let mut pair = Pair::with(&plan(1).1[1], gateway(HILL));
    pair.app.send(submit(Kind::Normal, 100));
    pair.run(1.0)?;
    assert_eq!(pair.app.heard[0].1, Event::Opened(gateway(HILL)));
    assert!(pair.node.heard_at(submit(Kind::Normal, 100)).is_some());
    assert!(!pair.app.written.windows(8).any(|bytes| bytes == [1, 2, 3, 4, 5, 6, 7, 8]));
    Ok(())
}

#[test]
fn a_false_hotspot_gets_no_packet_and_is_not_heard() {
    let newer = Gateway { plan_serial: 1, ..gateway(NodeId(2)) };
    for (keys, claim, error) in [
        (&plan(2).1[0], gateway(QUAY), LinkError::Impostor),
        (&plan(1).1[1], gateway(QUAY), LinkError::Impostor),
        (&plan(2).1[0], newer, LinkError::UnknownToOldPlan),
    ] {
        let mut pair = Pair::with(keys, claim);
        pair.app.send(ToNode::Hello);
        pair.node.send(ToApp::Attached);
        assert_eq!(pair.run(1.0), Err(error));
        assert!(pair.app.end.poll_event().is_none() && pair.app.end.poll_message(pair.now).is_none());
        assert!(pair.node.heard.is_empty());
    }
}

#[test]
fn another_regions_gateway_hears_only_that_its_plan_is_wanted() -> Result<(), LinkError> {
    let (theirs, keys) = plan(2);
    let mut pair = Pair::with(&keys[0], gateway(QUAY));
    pair.app.end.ask_strangers_for_plans();
    for _ in 0..2 {
        pair.app.send(ToNode::Hello);
        pair.node.send(ToApp::Attached);
        pair.run(1.0)?;
    }
    let question = ToNode::Bulletin(harbor_bundle::app::BulletinRequest::PlanAfter(0));
    assert!(pair.node.heard.len() == 1 && pair.node.heard_at(question).is_some());
    assert!(pair.app.heard.is_empty() && pair.app.end.stranger().is_some_and(|it| it.is_of(&theirs)));
    Ok(())
}

#[test]
fn a_node_cannot_pass_on_anothers_challenge() {
    let mut pair = Pair::new();
    pair.node.send(ToApp::Challenge(Challenge { node: HILL, nonce: [0; 16] }));
    assert_eq!(pair.run(1.0), Err(LinkError::Malformed));
}

#[test]
fn an_altered_repeated_or_dropped_record_ends_the_link() -> Result<(), LinkError> {
    type Wire = VecDeque<(Instant, Bytes)>;
    let alter: fn(&mut Wire) = |wire| wire[0].1 = wire[0].1.iter().map(|byte| byte ^ 1).collect();
    for meddle in [alter, |wire| wire.push_front(wire[0].clone()), |wire| drop(wire.pop_front())] {
        let mut pair = Pair::new();
        pair.run(1.0)?;
        for _ in 0..2 {
            pair.node.send(ToApp::Resubmit);
            pair.node.step(pair.now, &mut pair.app.wire, pair.rate_bps)?;
        }
        meddle(&mut pair.node.wire);
        assert_eq!(pair.run(1.0), Err(LinkError::Forged));
    }
    Ok(())
}

#[test]
fn each_end_names_the_others_version() {
    let Pair { now, mut app, mut node, .. } = Pair::new();
    let error = node.end.handle_message(now, &[1, 0, 0]).expect_err("it is the first release's greeting");
    assert!(error.to_string().ends_with("update the app"), "{error}");
    assert_eq!(node.end.poll_message(now).as_deref(), Some(&[harbor_applink::VERSION][..]));
    let (app_version, gateway) = (harbor_applink::VERSION, harbor_applink::VERSION + 1);
    assert_eq!(
        app.end.handle_message(now, &[gateway]),
        Err(LinkError::Version { app: app_version, gateway })
    );
}

#[test]
fn an_emergency_passes_files_and_texts_both_ways() -> Result<(), LinkError> {
    const FILE_BYTES: usize = 5_700_000;
    for (rate_bps, most_s) in [(2_000_000, 0.4), (200_000, 0.7)] {
        let mut pair = Pair { rate_bps, ..Pair::new() };
        pair.app.send(submit(Kind::Bulk, FILE_BYTES));
        pair.node.send(deliver(Kind::Bulk, FILE_BYTES));
        for round in 0..4 {
            pair.run(3.3)?;
            for _ in 0..round * 300 {
                pair.app.send(submit(Kind::Normal, 100));
                pair.node.send(deliver(Kind::Normal, 100));
            }
            pair.app.send(submit(Kind::Emergency, round));
            pair.node.send(deliver(Kind::Emergency, round));
            pair.run(most_s)?;
            assert!(pair.node.heard_at(submit(Kind::Emergency, round)).is_some(), "up at {rate_bps}");
            assert!(pair.app.heard_at(deliver(Kind::Emergency, round)).is_some(), "down at {rate_bps}");
        }
        pair.run(2.0 * FILE_BYTES as f64 * 8.0 / rate_bps as f64 - pair.now.as_secs_f64())?;
        assert!(pair.node.heard_at(submit(Kind::Bulk, FILE_BYTES)).is_some());
        assert!(pair.app.heard_at(deliver(Kind::Bulk, FILE_BYTES)).is_some());
        assert!(pair.app.heard.iter().any(|(_, event)| *event == Event::Progress { percent: 100 }));
    }
    Ok(())
}

#[test]
fn a_file_alone_fills_the_wire() -> Result<(), LinkError> {
    for rate_bps in [100_000, 2_000_000, 50_000_000] {
        let mut pair = Pair { rate_bps, ..Pair::new() };
        pair.app.send(submit(Kind::Bulk, 8_000_000));
        pair.run(1.05 * 64e6 / rate_bps as f64 + 0.1)?;
        assert!(pair.node.heard_at(submit(Kind::Bulk, 8_000_000)).is_some(), "at {rate_bps}");
    }
    Ok(())
}

#[test]
fn a_file_that_waits_for_its_turn_holds_up_no_text() -> Result<(), LinkError> {
    let mut pair = Pair { grants_turns: false, ..Pair::new() };
    [submit(Kind::Bulk, 50_000), submit(Kind::Bulk, 60_000)].into_iter().for_each(|file| pair.app.send(file));
    pair.run(100.0)?;
    pair.app.send(submit(Kind::Normal, Kind::Normal.largest_sealed_bytes()));
    pair.run(1.0)?;
    assert!(matches!(pair.node.heard[..], [(_, Event::WantsTurn), (_, Event::Packet(_))]));
    pair.grants_turns = true;
    pair.run(1.0)?;
    assert!(pair.node.heard_at(submit(Kind::Bulk, 60_000)).is_some() && pair.app.end.is_drained());
    Ok(())
}

#[test]
fn a_frozen_gateway_is_noticed_within_12_s_at_any_moment_and_a_quiet_one_is_kept() -> Result<(), LinkError> {
    for (quiet_s, is_uploading) in
        [0.0, 0.1, 1.0, 2.9, 3.1, 600.0].into_iter().flat_map(|s| [(s, false), (s, true)])
    {
        let mut pair = Pair::new();
        pair.run(quiet_s)?;
        if is_uploading {
            pair.app.send(submit(Kind::Bulk, 1 << 20));
            pair.run(0.5)?;
        }
        pair.is_frozen = true;
        assert_eq!(pair.run(12.0), Err(LinkError::Silent));
    }
    Ok(())
}

#[test]
fn an_app_that_slept_asks_before_it_gives_up() -> Result<(), LinkError> {
    let mut pair = Pair::new();
    pair.run(1.0)?;
    pair.now += Duration::from_secs(3600);
    pair.run(60.0)
}

#[test]
fn a_file_that_is_released_stops_wherever_it_is_and_the_next_goes() -> Result<(), LinkError> {
    for sent_s in (0..8).map(|tick| f64::from(tick) * 0.005).chain([2.0]) {
        let mut pair = Pair::new();
        [submit(Kind::Bulk, 5_000_000), submit(Kind::Bulk, 20_000)]
            .into_iter()
            .for_each(|file| pair.app.send(file));
        pair.run(sent_s)?;
        pair.app.send(ToNode::Release(envelope(Kind::Bulk, 5_000_000).id()));
        pair.run(1.0)?;
        assert!(pair.node.heard_at(submit(Kind::Bulk, 20_000)).is_some() && pair.app.end.is_drained());
    }
    Ok(())
}

#[test]
fn an_app_whose_answer_queues_behind_its_download_keeps_the_link() -> Result<(), LinkError> {
    let mut pair = Pair::new();
    pair.run(1.0)?;
    // Its ping leaves after 3 s, and is answered behind two pieces of 6.5 s each.
    pair.rate_bps = 5000;
    pair.node.send(deliver(Kind::Bulk, 100_000));
    pair.run(200.0)?;
    assert!(pair.app.heard_at(deliver(Kind::Bulk, 100_000)).is_some());
    Ok(())
}

#[test]
fn a_file_that_is_held_lets_texts_pass_and_goes_on_from_where_it_was() -> Result<(), LinkError> {
    let mut pair = Pair::new();
    pair.node.send(deliver(Kind::Bulk, 1_000_000));
    pair.run(2.0)?;
    pair.node.end.holds_files = true;
    pair.node.send(deliver(Kind::Normal, 100));
    pair.run(100.0)?;
    assert!(pair.app.heard_at(deliver(Kind::Normal, 100)).is_some() && pair.node.end.unsent_file_bytes() > 0);
    pair.node.end.holds_files = false;
    pair.run(5.0)?;
    assert!(pair.app.heard_at(deliver(Kind::Bulk, 1_000_000)).is_some());
    assert!(pair.node.written.len() < 1_100_000 && pair.node.end.unsent_file_bytes() == 0);
    Ok(())
}

#[test]
fn a_request_does_not_pass_the_release_that_makes_room_for_it() {
    let mut pair = Pair::new();
    let Envelope { to, lifetime, .. } = envelope(Kind::Normal, 100);
    let said = [
        ToNode::Release(envelope(Kind::Bulk, 100).id()),
        ToNode::Admit { request: 1, class: harbor_bundle::Class::Normal, body_bytes: 100, to, lifetime },
    ];
    said.iter().for_each(|packet| pair.app.send(packet.clone()));
    assert!(pair.run(1.0).is_ok());
    let heard = pair.node.heard.into_iter().filter_map(|(_, event)| event.into_packet());
    assert_eq!(Vec::from_iter(heard.map(|packet| packet.body)), said);
}

#[test]
fn an_emergency_passes_lists_of_unconfirmed_messages_and_the_latest_replaces_those_that_wait() {
    let list = |fill| ToNode::Deposit {
        sealed: list_header(0).into_iter().chain([fill; 5000]).collect(),
        replaces: false,
    };
    let mut pair = Pair::new();
    for fill in 0..120 {
        // By then the window has grown wide.
        pair.rate_bps = if fill < 60 { 2_000_000 } else { 64_000 };
        pair.app.send(list(fill));
        pair.run(0.25).unwrap();
    }
    let called = pair.now;
    pair.app.send(submit(Kind::Emergency, 100));
    pair.run(60.0).unwrap();
    assert!(pair.node.heard_at(submit(Kind::Emergency, 100)).unwrap() - called < Duration::from_secs(3));
    assert!(pair.node.heard_at(list(119)).unwrap() - called < Duration::from_secs(3));
}

#[test]
fn no_message_passes_the_page_that_lists_it() {
    let page = |number| ToNode::Deposit { sealed: list_header(number).to_vec().into(), replaces: false };
    let urgent = harbor_bundle::app::URGENT_PAGES.start;
    let said = [page(0), submit(Kind::Normal, 100), page(urgent), submit(Kind::Emergency, 100)];
    let mut pair = Pair::new();
    said.iter().for_each(|packet| pair.app.send(packet.clone()));
    assert!(pair.run(1.0).is_ok());
    let heard = pair.node.heard.into_iter().filter_map(|(_, event)| event.into_packet());
    assert_eq!(Vec::from_iter(heard.map(|packet| packet.body)), [2, 3, 0, 1].map(|it| said[it].clone()));
}

/// An app that has been told to wait, with its first record and the node's side.
fn kept_waiting(seed: u8, nonce: u8) -> Option<(AppEnd, Bytes, Doorstep)> {
    let (plan, keys) = plan(1);
    let mut app = AppEnd::dial(Instant::ZERO, [seed; 32], plan);
    let first = app.poll_message(Instant::ZERO)?;
    let doorstep = Doorstep::new([nonce; 32], QUAY, &keys[0].public(), &first)?;
    app.handle_message(Instant::ZERO, &doorstep.wait()).ok()?;
    Some((app, first, doorstep))
}

#[test]
fn a_waiting_app_knocks_for_as_long_as_it_is_answered_and_at_once_for_a_new_emergency() {
    let ((mut app, first, mut doorstep), keys) = (kept_waiting(1, 1).unwrap(), plan(1).1);
    let (mut now, mut knocks) = (Instant::ZERO, std::collections::BTreeSet::new());
    for has_emergency in [[false; 30], [true; 30]].concat() {
        let is_new = std::mem::replace(&mut app.has_emergency, has_emergency) != has_emergency;
        now = if is_new { now } else { app.deadline() };
        app.handle_timeout(now).unwrap();
        let knock = app.poll_message(now).unwrap();
        assert_eq!((doorstep.hear(&keys[0], &knock), app.poll_message(now)), (Ok(has_emergency), None));
        assert!(knock.len() == 13 && knocks.insert(knock));
        app.handle_message(now, &doorstep.wait()).unwrap();
    }
    now = app.deadline();
    let crossing = app.poll_message(now).unwrap();
    assert_eq!(app.handle_timeout(app.deadline()), Err(LinkError::Silent));
    let mut node = NodeEnd::answer(now, [2; 32], &keys[0], gateway(QUAY));
    [first, crossing].iter().for_each(|record| node.handle_message(now, record).unwrap());
    app.handle_message(now, &node.poll_message(now).unwrap()).unwrap();
    assert_eq!(app.poll_event(), Some(Event::Opened(gateway(QUAY))));
}

#[test]
fn only_its_own_node_reads_a_knock_and_only_on_its_own_connection() {
    let (keys, (mut app, ..)) = (plan(1).1, kept_waiting(1, 1).unwrap());
    app.has_emergency = true;
    let knock = app.poll_message(Instant::ZERO).unwrap();
    let read = |keys, nonce| kept_waiting(1, nonce).unwrap().2.hear(keys, &knock);
    assert_eq!([read(&keys[0], 1), read(&keys[1], 1), read(&keys[0], 2)], [Ok(true), Ok(false), Ok(false)]);
}

#[test]
fn a_node_that_is_behind_holds_texts_back_and_keeps_the_link_open_to_an_emergency() {
    let mut pair = Pair::new();
    pair.run(1.0).unwrap();
    pair.node.end.holds_pongs = true;
    (0..100).for_each(|_| pair.app.send(submit(Kind::Normal, 200)));
    pair.run(120.0).unwrap();
    assert!(pair.node.heard.len() < 10);
    pair.app.send(submit(Kind::Emergency, 100));
    pair.run(0.1).unwrap();
    assert!(pair.node.heard_at(submit(Kind::Emergency, 100)).is_some());
    pair.node.end.holds_pongs = false;
    pair.run(5.0).unwrap();
    assert_eq!(pair.node.heard.len(), 101);
}
