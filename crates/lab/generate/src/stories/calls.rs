//! The storm, with the emergency button in place of texts to desks.

use harbor_bundle::Class;
use harbor_scenario::{Action, Body, Message, Notice, Scenario, StartDisk, Step};
use rand::RngExt;

use super::county::{self, CUT_S};
use crate::script::Script;

/// Calls from phones that first got the app during the outage.
const NEWCOMER_SHARE: f64 = 0.3;
/// From a newcomer's first attaching to their call.
const SETUP_S: f64 = 5.0;
const DARK_S: f64 = 200.0;
const BACK_S: f64 = 1700.0;

/// One desk goes dark. Another's gateway dies, and it moves to the next.
pub fn calls(mut script: Script) -> Scenario {
    county::weather(&mut script, 1800.0);
    let desks = script.people.desks.clone();
    script.stream(DARK_S + 10.0..800.0, 0.5 * county::scale(&script), |script| {
        let caller = script.people.anyone(&mut script.rng);
        script.message(caller, desks[0], Class::Emergency)
    });
    script.absence(DARK_S..BACK_S, desks[0], script.people.home(desks[0]));
    if let Some(&resident) = desks.get(1) {
        let home = script.people.home(resident);
        let district = script.land.districts.iter().find(|district| district.gateways.contains(&home));
        let node = district.and_then(|district| district.gateways.iter().copied().find(|&next| next != home));
        script.power_cut(DARK_S..BACK_S, vec![home], StartDisk::Kept);
        script.at(DARK_S + 30.0, Action::Move { resident, node: node.or(Some(home)) });
    }

    let mut newcomers = Vec::new();
    for Step { at, action } in std::mem::take(&mut script.steps) {
        let t_s = at.as_secs_f64();
        match action {
            Action::Send(Message { id, mut from, to, body: Body::Text(text), .. }) if desks.contains(&to) => {
                if t_s > CUT_S + SETUP_S && script.rng.random_bool(NEWCOMER_SHARE) {
                    let home = script.people.home(from);
                    from = script.people.add(format!("new-{:05}", newcomers.len()), home);
                    newcomers.push(from);
                    script.at(t_s - SETUP_S, Action::Move { resident: from, node: Some(home) });
                }
                script.at(t_s, Action::Call(Notice { id, from, text }));
            }
            action => script.at(t_s, action),
        }
    }
    let mut scenario = script.end(2400.0);
    (scenario.desks, scenario.newcomers) = (desks, newcomers);
    scenario
}

/// The dark desk's calls must then all move on.
pub fn untaken(script: Script) -> Scenario {
    let mut scenario = calls(script);
    scenario.onlookers = scenario.desks.clone();
    scenario
}
