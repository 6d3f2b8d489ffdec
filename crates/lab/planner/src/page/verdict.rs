//! The findings in sentences, which the page and the terminal share.

use harbor_draw::words::{self, counted};
use harbor_region::{Band, Channel, NodeId, Permit, Region};

use super::equipment::new_equipment;
use super::{kilobits, span};
use crate::goal::{EMERGENCY_P99_S, TEXT_MEDIAN_S, TEXT_P99_S};
use crate::ground::{Bridge, spanning_forest};
use crate::growth::End;
use crate::{Assessment, Findings, Floor, Method};

/// The findings in a few lines, for a terminal.
pub fn verdict(findings: &Findings) -> Vec<String> {
    let line = |when: &str, network: &Assessment| {
        let waits = network.waits();
        let [emergency, median, p99] = [waits.emergency_p99_s, waits.text_median_s, waits.text_p99_s]
            .map(|wait_s| span(findings, wait_s));
        let stranded = words::count(findings.ground.residents_at(&network.stranded));
        let standing = standing(findings, network).1;
        let by_radio = match network.trial.is_known {
            true => format!(" By radio: emergency p99 {emergency}, text median {median}, text p99 {p99}."),
            false => String::new(),
        };
        format!("{when}: {standing}.\n  Residents who can't reach {}: {stranded}.{by_radio}", help(findings))
    };
    let mut lines = vec![test(), line(today(findings), &findings.today)];
    lines.extend(notes_on_today(findings).map(|note| format!("  {note}")));
    if let Some(planned) = &findings.planned {
        lines.push(line("With the design", &planned.network));
        lines.push(new_equipment(findings));
        if let Method::Grown(growth) = &planned.method {
            lines.extend(growth.retuning.iter().map(|it| {
                format!(
                    "  {} cuts the mean wait by {}. {}",
                    it.describe(),
                    words::percent(it.gain),
                    it.caveats()
                )
            }));
            let steps = growth.steps.iter().map(|step| {
                let gain =
                    step.gain.map(|gain| format!(" cuts the mean wait by {}", words::percent(gain.max(0.0))));
                step.addition.describe(&planned.network.region) + &gain.unwrap_or_default()
            });
            lines.extend((1..).zip(steps).map(|(number, words)| format!("  {number}. {words}")));
        }
    }
    lines.extend(certainty(findings));
    lines.extend(condensing(findings));
    lines.extend(floors(findings));
    lines.extend(findings.gaps.iter().map(|bridge| gap(findings, bridge)));
    lines.extend(why_not(findings));
    lines.extend(super::spares::summary(findings));
    lines.extend(super::power::summary(findings));
    lines
}

pub fn test() -> String {
    let [emergency, median, p99] = [EMERGENCY_P99_S, TEXT_MEDIAN_S, TEXT_P99_S].map(words::span);
    format!(
        "The test: with the fiber cut, everyone can reach a desk and each other. Of what must go by radio, 99 emergencies \
        in 100 arrive within {emergency}, half of the texts within {median}, and 99 in 100 within {p99}."
    )
}

/// What to call the region without the design.
pub fn today(findings: &Findings) -> &'static str {
    if findings.is_of_draft() { "As drafted" } else { "As it is" }
}

pub fn notes_on_today(findings: &Findings) -> impl Iterator<Item = String> {
    let (times, modems) =
        (findings.today.trial.shortening(), crate::prices::modems(findings.ground.region()) as u64);
    let assumed = (modems > 0).then(|| {
        format!(
            "\"{}\" counts the region file's {} as built. An import only assumes them.",
            today(findings),
            counted(modems, "modem")
        )
    });
    let rough = (times > 1).then(|| {
        format!(
            "The waits without the design are rough, as they are scaled up from a storm {times} times shorter."
        )
    });
    let unplayed = (!findings.today.trial.is_known).then(|| {
        "Its waits were not simulated, as it has over a thousand modems on one channel. With --steps 0 they are, which can take hours.".into()
    });
    assumed.into_iter().chain(rough).chain(unplayed)
}

/// How far the verdict on the best network can be trusted, unless one storm has settled it.
pub fn certainty(findings: &Findings) -> Option<String> {
    let waits = findings.best().waits();
    let storms = counted(waits.storms as u64, "storm");
    match waits.is_conclusive {
        true => (waits.storms > 1).then(|| {
            format!("One storm was too few to judge this network by, so its waits are from {storms}.")
        }),
        false => Some(format!(
            "After {storms}, chance could still turn this verdict: the waits are near the test's, or few emergencies go by radio."
        )),
    }
}

/// Says so if the best network was played as a smaller stand-in.
pub fn condensing(findings: &Findings) -> Option<String> {
    let Assessment { region, trial, .. } = findings.best();
    let played = trial.summary.nodes.len();
    (1..region.nodes.len()).contains(&played).then(|| {
        format!(
            "To save time, neighbouring gateways with no modem were played as one, so {} stood for {}. The waits are estimates.",
            counted(played as u64, "node"),
            words::count(region.nodes.len() as u64)
        )
    })
}

/// A warning for each network that has too little air for the test, whatever its nodes do.
pub fn floors(findings: &Findings) -> impl Iterator<Item = String> {
    super::standing::networks(findings).into_iter().filter_map(|(when, network)| {
        let Floor { text_p99_s, channel } = network.floor?;
        Some(format!(
            "{when}, there is too little air. Even with perfect routes and no contention, 1 text in 100 would wait {} or \
            more. The narrowest place is the channel {}.",
            words::span(text_p99_s),
            network.region.channels[channel.index()].name
        ))
    })
}

/// What a resident must reach to call for help.
pub fn help(findings: &Findings) -> &'static str {
    if findings.ground.survey.dispatch_sites().is_empty() { "the rest of the region" } else { "a desk" }
}

impl Findings {
    /// Whether the best network passes the test.
    pub fn carries_the_storm(&self) -> bool {
        standing(self, self.best()).0 == "good"
    }
}

/// Its mood for the style sheet, and its worst failure in words.
pub fn standing(findings: &Findings, network: &Assessment) -> (&'static str, String) {
    let (waits, span) = (network.waits(), |wait_s| span(findings, wait_s));
    match findings.ground.residents_at(&network.stranded) {
        stranded @ 1.. => {
            ("bad", format!("{} can't reach {}", counted(stranded, "resident"), help(findings)))
        }
        0 if !network.trial.is_known => ("warning", "Not simulated".into()),
        0 if waits.emergency_p99_s > EMERGENCY_P99_S => {
            ("bad", format!("1 emergency in 100 waits {}", span(waits.emergency_p99_s)))
        }
        0 if waits.text_median_s > TEXT_MEDIAN_S => {
            ("warning", format!("Half of the texts by radio wait {}", span(waits.text_median_s)))
        }
        0 if waits.text_p99_s > TEXT_P99_S => {
            ("warning", format!("1 text in 100 by radio waits {}", span(waits.text_p99_s)))
        }
        0 if waits.unshown_texts > 0 => {
            ("warning", format!("{} must wait for the fiber", counted(waits.unshown_texts as u64, "text")))
        }
        0 => ("good", "It carries the storm".into()),
    }
}

/// Where a site is missing.
pub fn gap(findings: &Findings, bridge: &Bridge) -> String {
    let (ground, region) = (&findings.ground, findings.ground.region());
    let ([a, b], km) = (bridge.ends.map(|end| region.node(end)), ground.km(bridge.ends));
    let between = format!("{} and {}, {km:.1} km apart", a.name, b.name);
    if bridge.is_in_reach {
        return format!("Only the fiber joins {between}, though a link or a radio hop could.");
    }
    let (radio_km, wifi_km) = (ground.longest_radio_km(), ground.options.wifi_km);
    let reach = format!("Wi-Fi may span {wifi_km} km, and the slowest radio {radio_km:.1} km");
    let hops = (km / radio_km.max(wifi_km)).ceil().max(2.0);
    if !hops.is_finite() {
        return format!("Nothing can join {between}: {reach}.");
    }
    let spot = [a.x_km + (b.x_km - a.x_km) / hops, a.y_km + (b.y_km - a.y_km) / hops];
    let place = match ground.survey.positions.first().map(|origin| origin.at(spot)) {
        Some(at) => format!("{:.3}, {:.3}", at.latitude, at.longitude),
        None => format!("x = {:.1} km, y = {:.1} km", spot[0], spot[1]),
    };
    let sites = match hops as u64 - 1 {
        1 => format!("A new site is needed between them, near {place}"),
        count => format!("{count} new sites are needed between them, evenly spaced, the first near {place}"),
    };
    format!("No listed site can join {between}: {reach}. {sites}.")
}

/// Why the best network still waits too long, and what would help.
pub fn why_not(findings: &Findings) -> Vec<String> {
    let (network, options) = (findings.best(), &findings.ground.options);
    let (region, waits) = (&network.region, network.waits());
    if waits.passes() {
        return Vec::new();
    }
    let hop = |channel: &Channel| {
        let ends = longest_hop(region, channel)?;
        let ([a, b], km) = (ends.map(|end| &region.node(end).name), findings.ground.km(ends));
        Some(format!("Its longest hop, from {a} to {b}, is {km:.1} km."))
    };
    let mut reasons = Vec::from_iter(network.limits.first().and_then(|limit| {
        let channel = region.channels.iter().find(|channel| channel.name == limit.channel)?;
        let (rate, full, hop) = (kilobits(channel.rate_bps), words::span(limit.full_s), hop(channel)?);
        Some(match &limit.modem {
            Some(node) => format!(
                "The limit is the modem at {node}, on the channel {}. It may send for only {} of the time, at {rate}, \
                and that held up to {} back for {full}. {hop}",
                channel.name,
                words::percent(channel.duty),
                counted(limit.queue, "message")
            ),
            None => format!("The limit is the channel {}, whose {rate} were full for {full}. {hop}", channel.name),
        })
    }));
    let is_slow = waits.emergency_p99_s > EMERGENCY_P99_S;
    let slowest = region.channels.iter().min_by_key(|channel| channel.rate_bps).filter(|_| is_slow);
    reasons.extend(slowest.map(|channel| {
        let frame = words::span(channel.airtime(channel.frame_bytes).as_secs_f64());
        let hop =
            hop(channel).filter(|_| network.limits.first().is_none_or(|limit| limit.channel != channel.name));
        format!(
            "On the slowest channel, {}, one frame takes {frame}, and an emergency may wait for several. {}",
            channel.name,
            hop.unwrap_or_default()
        )
        .trim_end()
        .to_owned()
    }));
    let mut farther = format!(
        "Nothing else that was tried on these sites, with Wi-Fi of up to {} km, does much better. Longer Wi-Fi links, \
        higher antennas or more sites would.",
        options.wifi_km
    );
    if let Some(km) = findings.ground.wifi_km_for_towns().filter(|&km| km > options.wifi_km) {
        farther +=
            &format!(" Links of up to {} km could join every site that has 1% of the residents.", km.ceil());
    }
    let is_european = region.channels.iter().any(|channel| channel.radio.band == Some(Band::Eu868));
    let has_permit = findings.ground.survey.premises.iter().any(|site| site.permit > Permit::Plain);
    if is_european && !has_permit && network.limits.first().is_some_and(|limit| limit.modem.is_some()) {
        reasons.push(
            "Europe has four more channels, with more power and duty, for sites whose modems adapt their power. The design \
            uses those only where the region file declares adaptive_power."
                .into(),
        );
    }
    reasons.extend(findings.planned.as_ref().and_then(|planned| match &planned.method {
        Method::Designed(ladder) if ladder.is_held_by_budget => {
            Some("The budget allows no faster design.".into())
        }
        Method::Designed(_) => Some(farther),
        Method::Grown(growth) => match growth.end {
            End::Budget => Some("The budget allows no more.".into()),
            End::Steps => Some("The search stopped at its limit of additions, which --steps raises.".into()),
            End::NoGain if findings.ground.spectrum.is_none() => Some(farther),
            End::NoGain => Some(farther + " It may also help to lay out the channels anew, with --afresh."),
            End::Passes => None,
        },
    }));
    reasons
}

/// Of the shortest hops that join the islands of a channel's members.
pub fn longest_hop(region: &Region, channel: &Channel) -> Option<[NodeId; 2]> {
    let (island_of, _) = region.components(|link| region.is_lasting(link));
    let km = |[a, b]: [NodeId; 2]| {
        if island_of[a.index()] == island_of[b.index()] { 0.0 } else { region.distance_km(a, b) }
    };
    let hops = spanning_forest(channel.members.iter().copied(), |[a, b]| {
        region.in_range(channel, a, b).then(|| km([a, b]))
    });
    hops.into_iter().max_by(|&a, &b| km(a).total_cmp(&km(b)))
}
