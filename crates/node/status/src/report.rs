//! What a running node says of itself, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use harbor_config::Listen;
use harbor_health::Battery;
use harbor_node::BorderState;
use harbor_stack::{HealthStatus, LinkStatus, Status};
use indicatif::{BinaryBytes, HumanDuration};
use serde::{Deserialize, Serialize};

/// A node answers in milliseconds unless it is frozen.
const FETCH_TIMEOUT_S: u64 = 5;
/// The names of the queues, in the order of `harbor_bundle::Lane::ALL`.
const LANES: [&str; 5] = ["emergency", "urgent_receipt", "text", "receipt", "bulk"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The program's version.
    pub version: String,
    pub region: String,
    pub plan_serial: u64,
    pub uptime_s: f64,
    /// With the ports that were really taken.
    pub listen: Listen,
    pub app_connections: u64,
    pub modems: Vec<ModemReport>,
    #[serde(default)]
    pub problems: Vec<Problem>,
    #[serde(default)]
    pub stuck_emergency: Option<crate::Stuck>,
    /// Desks' words to their callers. They travel as emergencies, and `node` counts them so.
    #[serde(default)]
    pub waiting_replies: u64,
    #[serde(default)]
    pub update: harbor_health::Update,
    pub node: Status,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModemReport {
    pub channel: String,
    pub attached: bool,
    /// It never says when a frame has left, so the node can only estimate what it has spent.
    #[serde(default)]
    pub duty_estimated: bool,
}

/// Something that is wrong now, while the node carries on with the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    /// The kind of thing, such as `listener`, `link`, `modem` or `store`.
    pub part: String,
    /// Which one of that kind.
    pub name: String,
    pub cause: String,
    /// How long it has been wrong, whatever the cause.
    pub for_s: f64,
}

/// Asks the node whose status port is at `HOST:PORT`. It blocks.
pub fn fetch_report(address: &str) -> anyhow::Result<Report> {
    let request = ureq::get(format!("http://{address}/status")).config().proxy(None).max_redirects(0);
    let request =
        request.http_status_as_error(false).timeout_global(Some(Duration::from_secs(FETCH_TIMEOUT_S)));
    let response = request
        .build()
        .call()
        .map_err(|error| anyhow!("no node answers at {address}: {}", error.into_io()))?;
    ensure!(response.status() == 200, "{address} answered with HTTP status {}", response.status().as_u16());
    serde_json::from_reader(std::io::BufReader::new(response.into_body().into_reader()))
        .with_context(|| format!("{address} is not a node's status port"))
}

impl Report {
    /// How many bundles it holds for someone else, by the name of their class. A desk's reply counts as an urgent receipt.
    pub fn waiting(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let mut waiting = self.node.waiting;
        let replies = self.waiting_replies.min(waiting[0]);
        (waiting[0], waiting[1]) = (waiting[0] - replies, waiting[1] + replies);
        LANES.into_iter().zip(waiting)
    }

    /// How many bundles have yet to leave, by the name of their queue.
    pub fn queued(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        LANES.into_iter().zip(self.node.queued)
    }
}

/// Names come over the network, so they are escaped before they reach a terminal. Quotation marks are harmless.
pub fn printable(name: &str) -> String {
    name.escape_debug().to_string().replace("\\'", "'").replace("\\\"", "\"")
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let (node, store) = (&self.node, &self.node.store);
        let uptime = span(self.uptime_s);
        let (name, region) = (printable(&node.name), printable(&self.region));
        writeln!(out, "{name} in {region} (plan {}), up for {uptime}", self.plan_serial)?;
        if let Some(words) = self.update.words() {
            writeln!(out, "Version {}: {words}", printable(&self.version))?;
        }
        writeln!(out, "\nProblems:{}", if self.problems.is_empty() { " none" } else { "" })?;
        for Problem { part, name, cause, for_s } in &self.problems {
            let line = format!("{part} {name}, for {}: {cause}", span(*for_s));
            writeln!(out, "  {}", line.replace(char::is_control, " "))?;
        }
        writeln!(out, "\nLinks: {} nodes are reachable by IP, this one included", node.reachable_nodes)?;
        for link in &node.links {
            writeln!(out, "  {:<8} {} to {}", state(link), printable(&link.name), printable(&link.peer))?;
        }
        for border in &node.borders {
            writeln!(
                out,
                "Border with {}: {}, {} waiting here",
                printable(&border.name),
                border_words(border.state),
                border.waiting
            )?;
        }
        let HealthStatus { heard, overdue, .. } = node.health;
        writeln!(out, "\nHealth: {heard} nodes heard of, {overdue} of them overdue")?;
        if let Some(battery) = node.battery {
            writeln!(out, "\nBattery: {}", battery_words(battery))?;
        }
        writeln!(out, "\nModems: {}", self.modems.len())?;
        for modem in &self.modems {
            let state = if modem.attached { "attached" } else { "missing" };
            let percent = 100.0 * node.radio.duty_used.get(&modem.channel).unwrap_or(&0.0);
            let doubt = if modem.duty_estimated { ", by estimate" } else { "" };
            writeln!(
                out,
                "  {state:<8} {}, {percent:.1}% of its duty allowance used{doubt}",
                printable(&modem.channel)
            )?;
        }
        writeln!(out, "\nApps: {} attached, on {} connections", node.attached_apps, self.app_connections)?;
        let (waiting, emergencies) =
            (node.waiting.iter().sum::<u64>(), node.waiting[0].saturating_sub(self.waiting_replies));
        writeln!(out, "\nWaiting: {waiting} bundles, {emergencies} of them emergencies")?;
        if let riding @ 1.. = node.riding.iter().sum::<u64>() {
            let [emergencies, .., files] = node.riding;
            writeln!(
                out,
                "Riding on it: {riding} copies, {emergencies} of them emergencies and {files} bulk"
            )?;
        }
        let (used, quota) = (BinaryBytes(store.disk_bytes), BinaryBytes(store.quota_bytes));
        let warning = if store.failing { " (THE DISK IS FAILING)" } else { "" };
        writeln!(out, "\nStore: {} bundles, {used} of {quota}{warning}", store.bundles)?;
        for (lane, count) in self.queued() {
            writeln!(out, "  {count:>8} queued as {lane}")?;
        }
        writeln!(out, "  {:>8} in mailboxes, for a recipient or a way to their home", node.in_mailboxes)?;
        writeln!(out, "  {:>8} kept for repair", node.kept_for_repair)?;
        let (mirror, copies) =
            (node.mirror.as_deref().unwrap_or("none in reach"), BinaryBytes(node.mirrored_bytes));
        writeln!(out, "Mirror: {mirror}. This node keeps {copies} for others")?;
        write_counts(out, "Bundles since the start", &node.counts)?;
        write_counts(out, "Bytes on the air", &node.radio.air_bytes)?;
        write_counts(out, "Drops", &node.drops)
    }
}

fn span(seconds: f64) -> HumanDuration {
    HumanDuration(Duration::try_from_secs_f64(seconds).unwrap_or_default())
}

pub fn battery_words(Battery { percent, is_draining, minutes_left }: Battery) -> String {
    match minutes_left {
        Some(minutes @ ..120) => format!("{percent}%, about {minutes} min left"),
        Some(minutes) => format!("{percent}%, about {} h left", minutes / 60),
        None if is_draining => format!("{percent}%, draining"),
        None => format!("{percent}%"),
    }
}

pub fn border_words(state: BorderState) -> &'static str {
    match state {
        BorderState::Down => "down",
        BorderState::BetweenWindows => "between windows",
        BorderState::Radio => "open by radio",
        BorderState::Ip => "open by link",
    }
}

fn state(link: &LinkStatus) -> &'static str {
    match (link.up, link.suspect) {
        (false, _) if link.peer_version.is_some() => "VERSION",
        (false, _) if link.unheard => "unheard",
        (false, _) => "down",
        (true, true) => "suspect",
        (true, false) => "up",
    }
}

fn write_counts(out: &mut Formatter, title: &str, counts: &BTreeMap<String, u64>) -> fmt::Result {
    let mut counts = counts.iter().filter(|(_, count)| **count > 0).peekable();
    writeln!(out, "\n{title}:{}", if counts.peek().is_none() { " none" } else { "" })?;
    counts.try_for_each(|(name, count)| writeln!(out, "  {count:>8} {}", printable(name)))
}
