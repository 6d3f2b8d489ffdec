//! Regions whose plan sets a long lifetime.

use harbor_bundle::Class;
use harbor_scenario::Action;

use crate::story::*;

const DAY_S: u64 = 24 * HOUR_S;

/// Ann writes by radio, and then her phone is off until the last day but one.
fn written_and_left(lifetime_days: u8) -> (Story, u64) {
    let mut story = Story::new([0, 3], &[], &[&[0, 1], &[1, 2, 3]]);
    story.region.lifetime_days = Some(lifetime_days);
    for (class, bytes) in [(Class::Normal, 40), (Class::Bulk, 4000), (Class::Emergency, 40)] {
        story.send_as(class, 60, [ANN, BOB], bytes);
    }
    let back_s = u64::from(lifetime_days - 1) * DAY_S;
    story.at(70, Action::Move { resident: ANN, node: None });
    story.go(back_s + 6 * HOUR_S, ANN, 0);
    (story, back_s)
}

#[test]
fn mail_waits_out_a_dark_district_or_a_dead_phone_for_as_long_as_the_plan_says() {
    for (days, is_dark) in [(14, true), (30, false)] {
        let (mut story, back_s) = written_and_left(days);
        if is_dark {
            [2, 3].into_iter().for_each(|node| story.outage(node, [30, back_s]));
        } else {
            story.at(30, Action::Move { resident: BOB, node: None });
            story.go(back_s, BOB, 3);
        }
        story.play(back_s + 20 * HOUR_S, &["unshown=0", "unsettled=0", "expired=0"]);
    }
}
