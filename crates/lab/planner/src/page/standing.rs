//! The top of the page: who can call for help, as it is and with the plan, against the test.

use harbor_draw::{parts, words};
use maud::{Markup, html};

use super::equipment::new_price;
use super::verdict::{
    certainty, condensing, floors, gap, help, notes_on_today, standing, test, today, why_not,
};
use super::{money, row_heading, span, table};
use crate::goal::{EMERGENCY_P99_S, TEXT_MEDIAN_S, TEXT_P99_S};
use crate::{Assessment, Findings, Waits};

/// More would push the plan off the screen.
const MOST_NAMES: usize = 30;

pub fn networks(findings: &Findings) -> Vec<(&'static str, &Assessment)> {
    let planned = findings.planned.as_ref().map(|planned| ("With the design", &planned.network));
    [(today(findings), &findings.today)].into_iter().chain(planned).collect()
}

pub fn heading(findings: &Findings) -> Markup {
    let (ground, region) = (&findings.ground, findings.ground.region());
    html! {
        header {
            div {
                h1 { (region.name) }
                p.note {
                    (words::counted(ground.live_sites().count() as u64, "site")) " and "
                    (words::counted(ground.population(), "resident"))
                    ", with the fiber cut for " (words::span(ground.options.cut.as_secs_f64()))
                }
            }
            @for (when, network) in networks(findings) {
                @let (mood, standing) = standing(findings, network);
                p.badge.(mood) { (when) ": " (standing) }
            }
        }
    }
}

pub fn headlines(findings: &Findings) -> Markup {
    let (ground, best) = (&findings.ground, findings.best());
    let served = ground.population() - ground.residents_at(&best.stranded);
    let when = if findings.planned.is_some() { " with the design" } else { "" };
    let who =
        format!("of {} residents can reach {}{when}", words::count(ground.population()), help(findings));
    let (worst_loss, if_lost) = match findings.losses.first().filter(|loss| loss.cut_off > 0) {
        Some(loss) => (loss.cut_off, &*best.region.node(loss.outage.site).name),
        None => (0, "any one site"),
    };
    let if_lost = format!("residents are cut off if {if_lost} is lost");
    let mut tiles = vec![
        (&*who, words::count(served)),
        ("for 99 in 100 emergencies by radio", span(findings, best.waits().emergency_p99_s)),
        ("for half of the texts by radio", span(findings, best.waits().text_median_s)),
        (&*if_lost, words::count(worst_loss)),
    ];
    tiles.extend(
        findings
            .planned
            .as_ref()
            .map(|_| ("is the price of the design's links and modems", money(new_price(findings)))),
    );
    parts::tiles(tiles)
}

pub fn card(findings: &Findings) -> Markup {
    let (ground, networks) = (&findings.ground, networks(findings));
    let row = |what: &str, allowed: &str, cell: &dyn Fn(&Assessment) -> (String, bool)| {
        html! {
            (row_heading(what))
            td.note { (allowed) }
            @for (_, network) in &networks {
                @let (words, fails) = cell(network);
                td { @if fails { strong.bad { (words) " ✗" } } @else { (words) } }
            }
        }
    };
    let played = |what: &str, allowed: &str, cell: &dyn Fn(&Assessment) -> (String, bool)| {
        row(what, allowed, &|it| if it.trial.is_known { cell(it) } else { ("not simulated".into(), false) })
    };
    let wait = |what, most_s: f64, of: fn(Waits) -> f64| {
        played(what, &words::span(most_s), &|network| {
            (span(findings, of(network.waits())), of(network.waits()) > most_s)
        })
    };
    let count = |count: u64, fails| (words::count(count), fails && count > 0);
    let rows = [
        row(&format!("Residents who can't reach {}", help(findings)), "0", &|network| {
            count(ground.residents_at(&network.stranded), true)
        }),
        wait("99 in 100 emergencies by radio arrive within", EMERGENCY_P99_S, |waits| waits.emergency_p99_s),
        wait("Half of the texts by radio arrive within", TEXT_MEDIAN_S, |waits| waits.text_median_s),
        wait("99 in 100 texts by radio arrive within", TEXT_P99_S, |waits| waits.text_p99_s),
        row("Texts that must go by radio", "", &|network| {
            (words::percent(network.waits().radio_share), false)
        }),
        played("Texts still waiting when the fiber returns", "", &|network| {
            count(network.waits().unshown_texts as u64, false)
        }),
        played("Photos still waiting then, or turned away", "", &|network| {
            count(network.waits().unshown_photos as u64, false)
        }),
    ];
    let headings = Vec::from_iter(
        ["With the fiber cut", "The test"].into_iter().chain(networks.iter().map(|one| one.0)),
    );
    let desks = ground.survey.dispatch_sites();
    let names = |sites: &mut dyn Iterator<Item = &harbor_region::NodeId>| {
        let names = Vec::from_iter(sites.map(|&site| &*ground.region().node(site).name));
        match names.split_at_checked(MOST_NAMES).filter(|(_, rest)| !rest.is_empty()) {
            Some((first, rest)) => format!("{} and {} more", first.join("; "), rest.len()),
            None => names.join("; "),
        }
    };
    let body = html! {
        (table(&headings, rows))
        @if networks.iter().any(|(_, network)| !network.stranded.is_empty()) {
            p.note { "The waits leave out mail that has no way at all, so they can grow as more sites are connected." }
        }
        @for note in notes_on_today(findings).chain(certainty(findings)).chain(condensing(findings)) { p.note { (note) } }
        br;
        @if desks.is_empty() {
            p.warning { "No site is marked for dispatch, so this counts those who are outside the largest group of sites." }
        } @else {
            p { "Dispatch is at " (names(&mut desks.iter())) "." }
        }
        @for (when, network) in networks.iter().filter(|(_, network)| ground.residents_at(&network.stranded) > 0) {
            @let mut homes = network.stranded.iter().filter(|site| ground.residents[site.index()] > 0);
            p { strong.bad { (when) ", these are cut off: " } (names(&mut homes)) "." }
        }
        @for floor in floors(findings) { br; p.warning { (floor) } }
        @for bridge in &findings.gaps { br; p.warning { (gap(findings, bridge)) } }
        @let reasons = why_not(findings);
        @if !reasons.is_empty() { br; p { strong { "Why it misses the test. " } (reasons.join(" ")) } }
    };
    parts::card("Who can call for help", &test(), body)
}
