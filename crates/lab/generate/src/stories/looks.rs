//! Phones that run only while they are on screen.

use std::ops::Range;

use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::real::Darkness;
use crate::script::Script;

const LOOK_S: f64 = 60.0;
/// A phone is opened this long before its owner sends.
const TYPING_S: f64 = 5.0;
/// Between two looks that no message of its own prompts.
const GAP_S: Range<f64> = 1800.0..3600.0;
/// Of those looks. The rest are in a neighbouring district.
const AT_HOME_SHARE: f64 = 0.6;
const SAME_DISTRICT_SHARE: f64 = 0.35;

/// The gateways of this home's district, and those of the districts next to it.
fn surroundings(script: &Script, home: NodeId) -> [Vec<NodeId>; 2] {
    let district = script.land.district_of(home);
    let further = district.neighbours.iter().flat_map(|&next| script.land.districts[next].gateways.clone());
    [district.gateways.clone(), further.collect()]
}

fn is_lit(node: NodeId, span_s: &Range<f64>, darkness: &Darkness) -> bool {
    darkness.get(&node).is_none_or(|dark_s| dark_s.end < span_s.start || span_s.end + LOOK_S < dark_s.start)
}

/// One of the nearest gateways that stay lit for that long.
pub fn lit_near(
    script: &mut Script,
    home: NodeId,
    span_s: &Range<f64>,
    darkness: &Darkness,
) -> Option<NodeId> {
    surroundings(script, home).into_iter().find_map(|mut gateways| {
        gateways.retain(|&node| is_lit(node, span_s, darkness));
        gateways.choose(&mut script.rng).copied()
    })
}

/// Each of the townsfolk is attached for a minute as they send, and for a minute now and then. Desks stay on.
pub fn only_on_screen(script: &mut Script, end_s: f64, darkness: &Darkness) {
    // When each look begins, and where, unless that is where the last one was.
    let mut looks = vec![Vec::new(); script.people.count()];
    for step in &script.steps {
        if let Action::Send(message) = &step.action
            && let Some(own) = looks.get_mut(message.from.index())
        {
            own.push(((step.at.as_secs_f64() - TYPING_S).max(0.0), None));
        }
    }
    for (resident, mut own) in (0..).map(ResidentId).zip(looks) {
        let home = script.people.home(resident);
        own.extend(unprompted(script, home, end_s));
        own.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut node, mut closes_s) = (home, 0.0);
        for (opens_s, place) in own {
            if opens_s > closes_s || !is_lit(node, &(opens_s..opens_s), darkness) {
                node = place.unwrap_or(node);
                if !is_lit(node, &(opens_s..opens_s), darkness) {
                    node = lit_near(script, home, &(opens_s..opens_s), darkness).unwrap_or(node);
                }
                script.absence(opens_s.min(closes_s)..opens_s, resident, node);
            }
            closes_s = opens_s + LOOK_S;
        }
        script.at(closes_s, Action::Move { resident, node: None });
    }
}

fn unprompted(script: &mut Script, home: NodeId, end_s: f64) -> Vec<(f64, Option<NodeId>)> {
    let ([near, further], rng) = (surroundings(script, home), &mut script.rng);
    let (mut t_s, mut looks) = (rng.random_range(0.0..GAP_S.end), Vec::new());
    while t_s < end_s - LOOK_S {
        let away = match rng.random::<f64>() {
            draw if draw < AT_HOME_SHARE => None,
            draw if draw < AT_HOME_SHARE + SAME_DISTRICT_SHARE => near.choose(rng),
            _ => further.choose(rng),
        };
        looks.push((t_s, Some(away.copied().unwrap_or(home))));
        t_s += rng.random_range(GAP_S);
    }
    looks
}
