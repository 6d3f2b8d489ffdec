//! Stories of a county in which people or equipment misbehave, or the load never lets up.

use harbor_bundle::Class;
use harbor_region::ChannelId;
use harbor_scenario::{Action, Paths, Scenario};

use super::HOUR_S;
use super::county::{CALM_PER_S, CUT_S, STORM_EMERGENCY_SHARE, scale, storm_long};
use crate::script::Script;
use crate::texts::pick;

/// The long storm. One resident floods the radios with the largest texts, and at another gateway
/// someone flags junk as emergencies under many keys.
pub fn pests(mut script: Script) -> Scenario {
    const KEYS: usize = 200;
    let districts = &script.land.districts;
    let [hog_home, crowd_home] = [1, 4].map(|index| districts[index % districts.len()].gateways[1]);
    let hog = script.people.add("pest-hog".into(), hog_home);
    let crowd: Vec<_> =
        (0..KEYS).map(|key| script.people.add(format!("pest-{key:03}"), crowd_home)).collect();
    let flood = (0..1000).map(|index| (index as f64 / 100.0, hog, Class::Normal));
    let flagged = (0..2000).map(|index| (index as f64 * 1.2, crowd[index % KEYS], Class::Emergency));
    for (after_s, from, class) in flood.chain(flagged) {
        let to = script.people.anyone(&mut script.rng);
        let junk = Script::junk(from, to, class, class.largest_body_bytes());
        script.at(CUT_S + 3.0 + after_s, Action::Send(junk));
    }
    storm_long(script)
}

/// It ends just before the first message would expire.
pub fn siege(mut script: Script) -> Scenario {
    script.cut_fiber(CUT_S);
    script.traffic(0.0..6.0 * HOUR_S, 3.0 * CALM_PER_S * scale(&script), STORM_EMERGENCY_SHARE);
    script.end(72.0 * HOUR_S - 200.0)
}

pub fn hotline(mut script: Script) -> Scenario {
    let desk = script.people.desks[0];
    script.cut_fiber(CUT_S);
    script.traffic(0.0..HOUR_S, CALM_PER_S * scale(&script), 0.0);
    script.stream(CUT_S..CUT_S + HOUR_S / 2.0, 2.0, |script| {
        let caller = script.people.anyone(&mut script.rng);
        script.message(caller, desk, Class::Emergency)
    });
    script.end(24.0 * HOUR_S)
}

/// A gateway on a trunk is spared, as it may be its town's only way out.
pub fn mute_gateways(mut script: Script) -> Scenario {
    script.cut_fiber(CUT_S);
    for district in script.land.districts.clone() {
        let mute = pick(&district.gateways, &mut script.rng);
        let all = (0..).map(ChannelId).zip(&script.land.region.channels);
        let channels: Vec<_> = all.filter(|(_, one)| one.members.contains(&mute)).map(|(id, _)| id).collect();
        if channels.len() == 1 {
            script.at(CUT_S, Action::Cut { paths: Paths { channels, ..Paths::default() }, from: Some(mute) });
        }
    }
    script.traffic(CUT_S..CUT_S + HOUR_S / 2.0, CALM_PER_S * scale(&script), 0.01);
    script.end(6.0 * HOUR_S)
}
