//! Trials that still fail. They are saved in `tests/late`, and each has a line in the README.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, Body, DiskState, Message, MessageId, ResidentId, Step, What};
use harbor_sim::{Status, Tap};
use harbor_store::MemoryDisk;

use crate::stranded::{load_open, pass_of, play_open};

#[test]
#[should_panic(expected = "only late")]
fn known_issue_a_text_arrives_within_a_calm_day() {
    play_open("99001985");
}

/// Its backlog has gone after four hours. The repairs of what the faults destroyed take 15 to 26, as the dice fall.
#[test]
#[should_panic(expected = "only late")]
fn known_issue_trial_214004122_settles_soon_after_its_backlog() {
    let settled = pass_of("214004122").settled;
    assert!(settled.as_secs() < 8 * 3600, "only late: all settled after {settled:?}");
}

/// Its sender's app is put back, and then its own clock and its restarted gateway's are both set back by years.
#[test]
#[should_panic(expected = "nor reported expired in time")]
fn known_issue_an_expiry_is_on_time_though_a_restore_and_two_wrong_clocks_have_hidden_part_of_its_age() {
    play_open("700519");
}

/// The restored app has no gateway, and its clock was 90 s slow at the send.
#[test]
#[should_panic(expected = "nor reported expired in time")]
fn known_issue_an_expiry_is_on_time_for_a_restored_app_with_no_gateway_whose_clock_was_slow() {
    play_open("700675");
}

/// The restored app has no gateway, and its clock is put back an hour.
#[test]
#[should_panic(expected = "nor reported expired in time")]
fn known_issue_an_expiry_is_on_time_for_a_restored_app_with_no_gateway_whose_clock_is_put_back() {
    play_open("800728");
}

/// The simulated link holds all its connections behind a packet whose timer has doubled to 107 s.
#[test]
#[should_panic(expected = "while links led to its recipient")]
fn known_issue_no_mail_waits_for_a_link_that_a_lossy_spell_has_stalled() {
    play_open("701013");
}

/// A node doesn't read a disk that hangs, so it can't find that its mirror now has the only copy.
#[test]
#[should_panic(expected = "with a second disk in reach")]
fn known_issue_a_text_that_is_damaged_on_a_hung_disk_soon_has_two_copies_again() {
    let mut script = load_open("700509");
    let [from, to] = [ResidentId(1), ResidentId(4)];
    let (nodes, lifetime) = (vec![script.scenario.home(from)], Message::DEFAULT_LIFETIME);
    let text = |n| Message {
        id: MessageId::Number(n),
        from,
        to,
        class: Class::Normal,
        body: Body::Bytes(200),
        lifetime,
    };
    let mut steps = vec![(0, Action::Move { resident: to, node: None })];
    steps.extend((0..10).map(|n| (10, Action::Send(text(n)))));
    steps.extend([
        (100, Action::Disk { nodes: nodes.clone(), state: DiskState::Slow(Duration::from_secs(2400)) }),
        (101, Action::Send(text(10))),
    ]);
    steps.extend((0..10).map(|_| (200, Action::Corrupt(nodes.clone()))));
    steps.extend([
        (600, Action::Disk { nodes, state: DiskState::Healthy }),
        (3000, Action::Move { resident: to, node: Some(script.scenario.home(to)) }),
        (3000 + 86_400, Action::End),
    ]);
    let steps = steps.into_iter().map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action });
    script.scenario = script.scenario.with_steps(steps.collect());
    script.play().unwrap_or_else(|failure| panic!("{failure}"));
}

/// A slow link serves texts before receipts, even a mirror's copies of texts that have been delivered.
#[test]
#[should_panic(expected = "while links led to its recipient")]
fn known_issue_no_mail_waits_beside_its_links_among_full_stores_and_large_files() {
    ["700786", "700898"].into_iter().for_each(play_open);
}

/// What each node last had waiting for its recipient, and how often each bundle has come into each node's custody.
#[derive(Default)]
struct Holdings {
    in_mailboxes: BTreeMap<NodeId, u64>,
    held: BTreeMap<NodeId, (u64, BTreeSet<[u8; 4]>)>,
    arrivals: BTreeMap<(NodeId, [u8; 4]), u32>,
}

impl Tap for Holdings {
    fn status(&mut self, _: Duration, node: NodeId, status: &Status) {
        self.in_mailboxes.insert(node, status.node.in_mailboxes);
    }

    fn driven(&mut self, _: Duration, node: NodeId, disk: &MemoryDisk) {
        let (written_bytes, held) = self.held.entry(node).or_default();
        if std::mem::replace(written_bytes, disk.written_bytes()) != *written_bytes {
            let bundles = harbor_node::bundles_in_custody(disk.as_written()).expect("a node's disk opens");
            let before = std::mem::replace(held, bundles.into_iter().map(|(_, name)| name).collect());
            held.difference(&before).for_each(|&name| *self.arrivals.entry((node, name)).or_default() += 1);
        }
    }
}

/// Plays a trial up to that time, also if its mail has settled before.
fn holdings_of(trial: &str, end_s: u64) -> Holdings {
    let (script, at) = (load_open(trial), Duration::from_secs(end_s));
    let mut steps = Vec::from_iter(script.scenario.timeline().expect("a timeline").flatten());
    steps.retain(|step| step.at < at);
    steps.extend([Action::Resume(Vec::new()), Action::End].map(|action| Step { at, action }));
    let mut holdings = Holdings::default();
    harbor_sim::play(&script.scenario.with_steps(steps), &script.settings.options(), &mut holdings)
        .expect("it plays");
    holdings
}

/// Her keeper never hears that a spare has reached her, and tries the first part again after each term.
#[test]
#[should_panic(expected = "still wait")]
fn known_issue_no_copy_goes_to_and_fro_once_a_visitor_beyond_a_split_has_her_mail() {
    let waiting: u64 = holdings_of("301254", 12 * 3600).in_mailboxes.values().sum();
    assert!(waiting == 0, "{waiting} copies still wait");
}

/// Three gateways share a channel whose duty they have spent, and each finds another's modem cheaper in turn.
#[test]
#[should_panic(expected = "came to one node")]
fn known_issue_mail_that_waits_for_duty_does_not_go_round_its_gateways() {
    let most = holdings_of("77100053", 1800).arrivals.into_values().max().unwrap_or(0);
    assert!(most <= 10, "a bundle came to one node {most} times");
}

/// A dispatcher calls her own desk, whose home is dead. Each question after that call draws an answer.
#[test]
fn questions_after_a_call_grow_rarer_though_each_is_answered() {
    let most = holdings_of("800899", 12 * 3600).arrivals.into_values().max().unwrap_or(0);
    assert!(most <= 40, "a bundle came to one node {most} times");
}

/// Her county is destroyed, and so is the one node of its only neighbour that stood in for it.
#[test]
#[should_panic(expected = "was never shown")]
fn known_issue_mail_finds_an_evacuee_whose_county_has_gone_with_all_its_heirs() {
    play_open("820093");
}

/// Her county's one gateway is destroyed, and a disk then hangs for a while in a neighbouring county.
#[test]
#[should_panic(expected = "never reached her")]
fn known_issue_mail_finds_an_evacuee_after_a_disk_has_hung_beside_her_lost_county() {
    let script = load_open("913551");
    let mut steps = Vec::from_iter(script.scenario.timeline().expect("a timeline").flatten());
    // It still waits after three days, which take far longer to play.
    steps.last_mut().expect("an end").at = Duration::from_secs(6 * 3600);
    let outcome = harbor_sim::play(&script.scenario.with_steps(steps), &script.settings.options(), &mut ())
        .expect("it plays");
    let is_hers = |what: &What| matches!(what, What::Shown { place, .. } if place.to == ResidentId(0));
    assert!(outcome.history.iter().any(|event| is_hers(&event.what)), "the text never reached her");
}

/// The sender's app is put back unnoticed, and its two lives use the same numbers.
#[test]
#[should_panic(expected = "a gap hidden")]
fn known_issue_no_gap_is_wrongly_hidden_after_a_sender_is_put_back() {
    play_open("913160");
}
