//! The end of the page: where each link and modem goes, and the list of parts.

use harbor_draw::parts::card;
use harbor_draw::words::{self, counted};
use harbor_region::{Link, ModemKind, Port, Survey};
use maud::{Markup, html};

use super::verdict::longest_hop;
use super::{kilobits, money, row_heading, table};
use crate::Findings;
use crate::prices::{self, Prices};

/// Up to each of these lengths in km, a Wi-Fi link takes this kind of antenna.
const WIFI_KINDS: [(f64, &str); 3] = [
    (3.0, "Wi-Fi links of up to 3 km: two panel antennas each"),
    (10.0, "Wi-Fi links of 3 to 10 km: two small dishes each"),
    (f64::INFINITY, "Wi-Fi links of over 10 km: two large dishes each, on masts"),
];

fn new_links(findings: &Findings) -> &[Link] {
    &findings.best().region.links[findings.ground.region().links.len()..]
}

/// A design replaces the region's channels, so all of its modems count.
fn new_modems(findings: &Findings) -> usize {
    let all = prices::modems(&findings.best().region);
    if findings.is_designed() { all } else { all - prices::modems(findings.ground.region()) }
}

pub fn new_price(findings: &Findings) -> f64 {
    let prices = &findings.ground.options.prices;
    prices.of_links(&findings.best().region, new_links(findings)) + prices.modem * new_modems(findings) as f64
}

pub fn new_equipment(findings: &Findings) -> String {
    let (region, price) = (&findings.best().region, new_price(findings));
    let [links, modems, all_links, all_modems, channels] = [
        (new_links(findings).len(), "new Wi-Fi link"),
        (new_modems(findings), "modem"),
        (prices::wifi(&region.links).count(), "Wi-Fi link"),
        (prices::modems(region), "modem"),
        (region.channels.len(), "channel"),
    ]
    .map(|(count, noun)| counted(count as u64, noun));
    let budget = findings.ground.options.budget.filter(|&budget| price > budget);
    let over = budget.map(|budget| {
        format!(" That is over the budget of {}, as connecting everyone comes first.", money(budget))
    });
    let spares =
        Some(findings.planned.as_ref().map_or(0, |planned| planned.spares)).filter(|&count| count > 0);
    let spares = spares.map(|count| format!(" ({count} of them redundant)")).unwrap_or_default();
    format!(
        "The design takes {links}{spares} and {modems}, priced at {}. The network then has {all_links}, and {all_modems} on {channels}.{}{}",
        money(price),
        over.unwrap_or_default(),
        unwired(findings).unwrap_or_default()
    )
}

/// The sites at which a modem's port is left to the operator.
fn unwired(findings: &Findings) -> Option<String> {
    let region = findings.region();
    let channels_at = |site| region.channels.iter().filter(|channel| channel.members.contains(&site)).count();
    let sites =
        findings.ground.live_sites().filter(|&site| region.node(site).site.modems.len() < channels_at(site));
    let names = Vec::from_iter(sites.map(|site| &*region.node(site).name));
    (!names.is_empty()).then(|| {
        format!(
            " At {}, the board that is there has no place for the new modem. Wire that to other pins, or put both on a \
             RAK6421 board, and then write the ports into the region file.",
            names.join("; ")
        )
    })
}

pub fn installation(findings: &Findings) -> Markup {
    let (region, old) = (&findings.best().region, findings.ground.region().links.len());
    let name = |site| &*region.node(site).name;
    let km = |link: &Link| region.distance_km(link.a, link.b);
    let new = prices::wifi(&region.links[old..]).map(|link| (link, "new"));
    let mut links = Vec::from_iter(
        new.chain(prices::wifi(&region.links[..old]).map(|link| (link, "in the region file"))),
    );
    links.sort_by(|a, b| km(b.0).total_cmp(&km(a.0)));
    let links = links.into_iter().map(|(link, standing)| {
        html! {
            (row_heading(&format!("{} to {}", name(link.a), name(link.b))))
            td { (format!("{:.1} km", km(link))) }
            td { (standing) }
        }
    });
    let channels = region.channels.iter().map(|channel| html! {
        (row_heading(&Vec::from_iter(channel.members.iter().map(|&site| name(site))).join("; ")))
        td {
            @if let Some(tuning) = channel.lora() {
                (f64::from(tuning.frequency_hz) / 1e6) " MHz, SF" (tuning.spreading_factor) " at "
                (f64::from(tuning.bandwidth_hz) / 1e3) " kHz, " (tuning.power_dbm) " dBm"
            }
        }
        td { (kilobits(channel.rate_bps)) }
        td { @if channel.duty < 1.0 { (words::percent(channel.duty)) } @else { "no limit" } }
        td { @if let Some([a, b]) = longest_hop(region, channel) { (format!("{:.1} km", region.distance_km(a, b))) } }
        td { @if let Some(km) = channel.range_km { (format!("{km:.1} km")) } }
    });
    let body = html! {
        details open[findings.planned.is_some()] {
            summary { (counted(prices::wifi(&region.links).count() as u64, "Wi-Fi link")) }
            (table(&["Between", "Length", "It is"], links))
        }
        details open[findings.planned.is_some()] {
            summary { (counted(region.channels.len() as u64, "radio channel")) }
            (table(&["A modem at each of", "Tuning", "Rate", "Duty", "Longest hop", "Range"], channels))
        }
    };
    card(
        "Where it all goes",
        "Check each link for line of sight, and test each radio hop, before you buy.",
        body,
    )
}

pub fn parts(findings: &Findings) -> Markup {
    let (Survey { region, premises, .. }, prices) = (findings.survey(), findings.ground.options.prices);
    let (nodes, modems) = (findings.ground.live_sites().count(), prices::modems(&region));
    let mut parts = vec![(
        "Nodes: a small computer, with its case and power supply".to_owned(),
        nodes,
        prices.node * nodes as f64,
    )];
    let mut shorter_km = -1.0;
    for (longest_km, kind) in WIFI_KINDS {
        let lengths_km = prices::wifi(&region.links).map(|link| region.distance_km(link.a, link.b));
        let lengths_km = Vec::from_iter(lengths_km.filter(|&km| shorter_km < km && km <= longest_km));
        parts.push((kind.into(), lengths_km.len(), lengths_km.iter().map(|&km| prices.of_wifi(km)).sum()));
        shorter_km = longest_km;
    }
    let ports = region.nodes.iter().flat_map(|node| &node.site.modems).map(|modem| &modem.port);
    let doubled = match ports.filter(|port| matches!(port, Port::Hat(hat) if hat.ends_with("slot2"))).count()
    {
        0 => String::new(),
        count => format!(". Two share one RAK6421 board at {}", counted(count as u64, "site")),
    };
    let kind = match findings.ground.spectrum.as_ref().map(|spectrum| spectrum.modem()) {
        Some(ModemKind::Sx1262) => "SX1262 modems",
        Some(ModemKind::MeshCore) => "MeshCore modems",
        Some(ModemKind::RNode) => "RNodes",
        _ => "Modems",
    };
    let members = region.channels.iter().flat_map(|channel| &channel.members);
    let mut antennas = Vec::from_iter(members.filter_map(|site| premises[site.index()].antenna));
    antennas.dedup();
    let antenna = match antennas[..] {
        [] => "and its cable".into(),
        [only] => format!("of {only}"),
        _ => "and a cable as the region file states for its site".into(),
    };
    parts.push((
        format!("{kind}, each with an outdoor antenna {antenna}{doubled}"),
        modems,
        prices.modem * modems as f64,
    ));
    let total: f64 = parts.iter().map(|part| part.2).sum();
    let rows = parts.iter().filter(|part| part.1 > 0).map(|(what, count, price)| {
        html! {
            (row_heading(what)) td { (count) } td { (money(*price)) }
        }
    });
    let whole =
        html! { th scope="row" { strong { "The whole network" } } td {} td { strong { (money(total)) } } };
    let new = findings.planned.as_ref().map(|_| html! {
        th scope="row" { "Of that, the design's links and modems" } td {} td { (money(new_price(findings))) }
    });
    let Prices { node, modem, wifi, wifi_km, .. } = prices;
    let whose = if prices == Prices::GUESSED {
        "guesses in dollars or euros, so give your own"
    } else {
        "those that were given, and guesses for the rest"
    };
    let note = format!(
        "A node costs {node}, a modem {modem}, and a Wi-Fi link {wifi} and {wifi_km} a kilometre. The prices are {whose}. \
        Labour, batteries, site rent and access points for phones are left out."
    );
    card("List of parts", &note, table(&["Part", "How many", "Price"], rows.chain([whole]).chain(new)))
}
