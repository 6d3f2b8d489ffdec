//! The card that says who is cut off on which dark night, and what would prevent it.

use harbor_draw::parts;
use harbor_draw::words::{self, counted};
use harbor_region::NodeId;
use maud::{Markup, html};

use super::verdict::help;
use super::{money, row_heading, table};
use crate::Findings;
use crate::power::{CLEAR_DAY_WH, DARK_DAY_WH, DarkDays};

const MOST_NAMED: usize = 5;

pub fn card(findings: &Findings) -> Markup {
    const TITLE: &str = "Dark days";
    let Some(days) = &findings.dark_days else {
        let advice = "No site states a battery, so all of this page assumes that power never fails. Give each solar \
            site its battery_wh and panel_w in the region file.";
        return parts::card(TITLE, advice, html! {});
    };
    let (region, prices) = (&findings.best().region, findings.ground.options.prices);
    let names = |sites: &[NodeId]| words::some(sites.iter().map(|&site| &region.node(site).name), MOST_NAMED);
    let nights = (1..).zip(&days.nights).map(|(number, night)| {
        html! {
            (row_heading(&format!("Night {number}")))
            td { span.bad[night.residents > 0] { (words::count(night.residents)) } }
            td { span.prose { (names(&night.dark)) } }
            td { span.prose { (names(&night.stranded)) } }
        }
    });
    let purchases = days.purchases.iter().map(|it| {
        html! {
            (row_heading(&region.node(it.site).name))
            td { (format!("{:.1} W", region.load_w(it.site))) }
            td { @if let Some(night) = it.first_dark_night { (night) } @else { "later" } }
            td { (money(it.battery_wh)) " Wh" }
            td { (money(it.panel_w)) " W" }
            td { (money(it.price)) }
        }
    });
    let cut_off = format!("Residents cut off from {}", help(findings));
    let body = html! {
        p { (sentences(findings, days)) }
        (table(&["By dawn of", &cut_off, "Sites that are dark", "Other sites that are cut off"], nights))
        @if !days.purchases.is_empty() {
            (table(&["Site", "Draws", "Dark on night", "More battery", "More panel", "Price"], purchases))
        }
    };
    let note = format!(
        "The mains and the fiber fail at dusk, with every battery full. A night has 14 hours. Each watt of a panel gives \
        {DARK_DAY_WH} Wh on a dark day, and {CLEAR_DAY_WH} Wh on a clear one. A watt-hour of battery costs {}, and a watt of \
        panel {}. A site's draw is a guess unless it states load_w, so measure it.",
        prices.battery_wh, prices.panel_w
    );
    parts::card(TITLE, &note, body)
}

/// For a terminal.
pub fn summary(findings: &Findings) -> Option<String> {
    findings.dark_days.as_ref().map(|days| sentences(findings, days))
}

fn sentences(findings: &Findings, days: &DarkDays) -> String {
    let span = counted(findings.ground.options.dark_days as u64, "dark day");
    let first = (1..).zip(&days.nights).find(|(_, night)| night.residents > 0);
    let mut text = match first.zip(days.nights.last()) {
        None => format!("In {span} with no mains, nobody is cut off for lack of power."),
        Some(((number, first), last)) => format!(
            "In {span} with no mains, flat batteries cut off {} on night {number}, and {} on the last.",
            counted(first.residents, "resident"),
            words::count(last.residents)
        ),
    };
    if !days.purchases.is_empty() {
        let (sites, price) = (counted(days.purchases.len() as u64, "site"), money(days.price()));
        text += &format!(
            " To last those days and the weeks after takes more battery or panel at {sites}, priced at {price}."
        );
    }
    if days.unstated > 0 {
        let sites = counted(days.unstated as u64, "site");
        text += &format!(" Power is taken never to fail at the {sites} with no stated battery.");
    }
    text
}
