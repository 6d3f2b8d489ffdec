//! Alerts on one frequency, where each island hears only the next.

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, MessageId, Notice, ResidentId, What};

use crate::story::*;

/// Eight islands of two gateways in a row. Ann's desk is at one end, and Cai at the other.
fn coast(range_km: f64, loss: f64) -> Story {
    let links = Vec::from_iter((0..8).map(|island| (2 * island, 2 * island + 1, WIFI)));
    let mut story = Story::new([0, 1], &links, &[&Vec::from_iter(0..16)]);
    (story.region.channels[0].range_km, story.region.channels[0].loss) = (Some(range_km), loss);
    story.desks = vec![ANN];
    story
}

/// How long each of ten alerts, ten minutes apart, takes to reach Cai.
fn waits_s(mut story: Story) -> Vec<u64> {
    for number in 1..=10 {
        let text =
            format!("Warning {number}. {}", "The sea wall has failed, so go to the school. ".repeat(7));
        story.at(600 * number, Action::Alert(Notice { id: MessageId::Number(number), from: ANN, text }));
    }
    let outcome = story.play(3 * HOUR_S, &["alert_unshown=0"]);
    let waits = outcome.history.iter().filter_map(|event| match event.what {
        What::Alerted { id: MessageId::Number(number), resident: CAI, .. } => {
            Some(event.at.as_secs() - 600 * number)
        }
        _ => None,
    });
    waits.collect()
}

#[test]
fn an_alert_is_handed_over_each_border_although_a_third_of_all_frames_are_lost() {
    let waits = waits_s(coast(1.5, 0.33));
    assert!(waits.len() == 10 && waits.iter().all(|&wait| wait < 40), "{waits:?}");
}

#[test]
fn an_alert_goes_round_a_border_whose_pair_is_dead() {
    for dead in [7, 8] {
        let mut story = coast(2.5, 0.0);
        story.at(30, Action::Kill(vec![NodeId(dead)]));
        let waits = waits_s(story);
        assert!(waits.len() == 10 && waits.iter().all(|&wait| wait < 40), "{waits:?}");
    }
}

#[test]
fn an_alert_crosses_a_modem_whose_duty_emergencies_have_spent() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
    story.region.channels[0].duty = 0.01;
    (story.desks, story.crowd) = (vec![ANN], vec![0; 200]);
    // Over three times what the modem may send in an hour.
    (0..200).for_each(|who| _ = story.send_as(Class::Emergency, 60, [ResidentId(3 + who), BOB], 199));
    let text = "The sea wall has failed, so go to the school. ".repeat(7);
    story.at(600, Action::Alert(Notice { id: MessageId::Text("wall".into()), from: ANN, text }));
    let history = story.play(1200, &[]).history;
    let has_crossed = history.iter().any(|event| matches!(event.what, What::Alerted { resident: CAI, .. }));
    assert!(has_crossed, "the alert has not crossed in 10 minutes");
}

/// Cai's gateway takes the plan up first, so it has said what it lacks before Ann's does.
#[test]
fn alerts_that_wait_for_a_slow_link_outlast_a_change_of_plan() {
    for issued_s in (110..130).step_by(2) {
        let mut story =
            Story::new([0, 0], &[(0, 1, "carrier = 'satellite', rate_bps = 2400, delay_ms = 300")], &[]);
        story.desks = vec![ANN, CAI];
        story.at(100, Action::Publish { from: CAI, revoke: Vec::new() });
        for number in 1..=8 {
            let text = format!("Warning {number}. {}", "Zxq 7741 kvw, 0093 jjq: Pfh 5120 wqz. ".repeat(8));
            story.at(issued_s, Action::Alert(Notice { id: MessageId::Number(number), from: ANN, text }));
        }
        story.play(HOUR_S, &["alert_unshown=0"]);
    }
}

/// The alerter's clock reads 1970 as she issues it with no gateway, and is right again before she reaches one.
#[test]
fn an_alert_sounds_although_its_slow_clock_was_put_right_while_it_waited() {
    crate::stranded::play_open("99001952");
}
