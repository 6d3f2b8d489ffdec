//! Trials that still fail. They are saved in `tests/late`, and each has a line in the README.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, Step, What};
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
fn an_expiry_is_on_time_or_said_to_be_untimed_though_a_restore_and_two_wrong_clocks_have_hidden_part_of_its_age()
 {
    play_open("700519");
}

/// All nodes are down while the message behind the gap waits, and their clocks and its reader's are wrong.
#[test]
fn a_gap_that_no_clock_can_time_is_said_to_be_untimed() {
    play_open("350004013");
}

/// Her gateway tells the time and then hangs. Her device's clock leaps four days before she is attached.
#[test]
fn a_clock_that_leaps_while_an_app_is_attaching_makes_no_gap_missing() {
    play_open("350001058");
}

/// A spare from abroad is for someone at a node whose disk fails. Its holder once sent it there and took it back without end.
#[test]
fn a_spare_for_a_failing_shelter_waits() {
    play_open("350000328");
}

/// The restored app has no gateway, and its clock was 90 s slow at the send.
#[test]
fn an_expiry_is_on_time_or_said_to_be_untimed_for_a_restored_app_with_no_gateway_whose_clock_was_slow() {
    play_open("700675");
}

/// The restored app has no gateway, and its clock is put back an hour.
#[test]
fn an_expiry_is_on_time_or_said_to_be_untimed_for_a_restored_app_with_no_gateway_whose_clock_is_put_back() {
    play_open("800728");
}

/// The simulated link holds all its connections behind a packet whose timer has doubled to 107 s.
#[test]
#[should_panic(expected = "while links led to its recipient")]
fn known_issue_no_mail_waits_for_a_link_that_a_lossy_spell_has_stalled() {
    play_open("701013");
}

/// Receipts once waited on a slow link behind all of a mirror's copies of texts that had been delivered.
#[test]
fn no_mail_waits_beside_its_links_among_full_stores_and_large_files() {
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

/// Her county's one gateway is destroyed, and a disk then hangs for a while in a neighbouring county.
#[test]
fn mail_finds_an_evacuee_after_a_disk_has_hung_beside_her_lost_county() {
    let script = load_open("913551");
    let mut steps = Vec::from_iter(script.scenario.timeline().expect("a timeline").flatten());
    steps.last_mut().expect("an end").at = Duration::from_secs(6 * 3600);
    let outcome = harbor_sim::play(&script.scenario.with_steps(steps), &script.settings.options(), &mut ())
        .expect("it plays");
    let is_hers = |what: &What| matches!(what, What::Shown { place, .. } if place.to == ResidentId(0));
    assert!(outcome.history.iter().any(|event| is_hers(&event.what)), "the text never reached her");
}

/// A relay is all that is left of a county, and a hung disk refuses the spares that it sends to the refuge.
#[test]
fn a_refused_spare_for_the_refuge_makes_no_further_spare() {
    ["911922", "913223"].into_iter().for_each(play_open);
}

/// The sender's app is put back unnoticed, and its two lives use the same numbers.
#[test]
fn no_gap_is_wrongly_hidden_after_a_sender_is_put_back() {
    play_open("913160");
}

/// The sender's clock was 90 s slow at the send, and her app is put back twice with no gateway.
#[test]
fn an_expiry_is_on_time_or_said_to_be_untimed_for_an_app_that_is_put_back_unnoticed() {
    play_open("241000266");
}

/// A post is stopped as a draft, just before a check-in that is replaced. The checker once took one for the other.
#[test]
fn a_replaced_check_in_behind_a_stopped_post_is_rightly_hidden() {
    play_open("241000076");
}

/// An app that is put back unnoticed signs one stamp for two places. None of her mail once came to the second.
#[test]
fn every_sender_of_trial_320000571_gets_her_receipt() {
    play_open("320000571");
}

/// Two texts wait at their reader's home, whose mirror's share for third copies holds one. Then their origin loses its disk.
#[test]
#[should_panic(expected = "with a second disk in reach")]
fn known_issue_a_text_whose_origin_is_wiped_gets_a_second_disk_past_the_share_of_third_copies() {
    play_open("third_copies_full");
}

/// The mirror's disk hangs for ten minutes. It then hands its copies back, and the ward still counts on them.
#[test]
#[should_panic(expected = "with a second disk in reach")]
fn known_issue_a_mirror_that_has_hung_is_soon_given_its_copies_again() {
    play_open("420000924");
}

#[test]
#[should_panic(expected = "slept through its work")]
fn known_issue_no_node_of_trial_420001185_sleeps_through_its_work() {
    play_open("420001185");
}
