//! The card that ranks spare links.

use harbor_draw::{parts, words};
use maud::{Markup, html};

use super::{money, row_heading, table};
use crate::{Addition, Findings, Risk};

const NOTE: &str = "The test doesn't need these, and they are not in the list of parts. Each keeps the most residents \
    connected for its price when one site is lost, on top of those before it. The loss of the only desk is left out.";

pub fn card(findings: &Findings) -> Markup {
    if findings.spares.is_empty() {
        return html! {};
    }
    let (ground, region) = (&findings.ground, &findings.best().region);
    let row = |name: &str, price: f64, risk: Risk| {
        html! {
            (row_heading(name))
            td { (money(price)) }
            td { (words::count(risk.sites as u64)) }
            td { (words::count(risk.worst)) }
        }
    };
    let spares = (1..).zip(&findings.spares).map(|(number, spare)| {
        let link = Addition::Wifi(spare.ends);
        row(&format!("{number}. {}", link.describe(region)), link.price(ground), spare.risk)
    });
    let rows = [row("None", 0.0, Risk::of(region, ground))].into_iter().chain(spares);
    let body = html! {
        (table(&["Link", "Price", "Sites whose loss cuts others off", "Residents cut off by the worst"], rows))
        p.note { (how_to_add(findings)) }
    };
    let has_some = findings.planned.as_ref().is_some_and(|planned| planned.spares > 0);
    parts::card(if has_some { "Further redundant links" } else { "Redundant links" }, NOTE, body)
}

/// For a terminal.
pub fn summary(findings: &Findings) -> Option<String> {
    let (ground, last) = (&findings.ground, findings.spares.last()?);
    let price = findings.spares.iter().map(|spare| Addition::Wifi(spare.ends).price(ground)).sum();
    let (before, after) = (Risk::of(&findings.best().region, ground).worst, last.risk.worst);
    (after < before).then(|| {
        format!(
            "The loss of one site can cut off {}. With {}, priced at {}, that falls to {}. {}",
            words::counted(before, "resident"),
            words::counted(findings.spares.len() as u64, "redundant link"),
            money(price),
            words::count(after),
            how_to_add(findings)
        )
    })
}

fn how_to_add(findings: &Findings) -> String {
    format!(
        "To add them, design it again with --redundant-links {}.",
        findings.ground.options.spares + findings.spares.len()
    )
}
