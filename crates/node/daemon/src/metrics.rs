//! A [`Report`] in Prometheus's text format.

use std::collections::BTreeMap;

use prometheus::{Gauge, GaugeVec, IntCounterVec, IntGauge, Opts, Registry, Result, TextEncoder};

use crate::Report;

pub(crate) fn render(report: &Report) -> Result<String> {
    let (node, store) = (&report.node, &report.node.store);
    let page = Page(Registry::new_custom(Some("harbor".into()), None)?);
    for (name, help, value) in [
        ("uptime_seconds", "Time since the node started", report.uptime_s as u64),
        ("plan_serial", "The serial of the signed plan in use", report.plan_serial),
        (
            "release_number",
            "The newest signed release that the node knows of, or 0",
            report.update.number.into(),
        ),
        (
            "release_running",
            "1 if it runs that release, and the trial is over",
            (report.update.stage == harbor_health::Stage::Running).into(),
        ),
        ("problems", "Things that are wrong now", report.problems.len() as u64),
        (
            "stuck_emergencies",
            "Emergencies that are late and have yet to leave",
            report.stuck_emergency.as_ref().map_or(0, |stuck| stuck.count),
        ),
        ("reachable_nodes", "Nodes that an IP path reaches, this one included", node.reachable_nodes),
        ("heard_nodes", "Nodes whose health this one has heard, itself included", node.health.heard),
        ("overdue_nodes", "Those of them that have missed three turns", node.health.overdue),
        ("attached_apps", "Residents' apps that are attached", node.attached_apps),
        ("app_connections", "Open WebSocket connections", report.app_connections),
        (
            "mailbox_bundles",
            "Bundles that wait for a recipient, or for a way to their home",
            node.in_mailboxes,
        ),
        ("repair_bundles", "Bundles that have left and are kept until a receipt", node.kept_for_repair),
        ("riding_bundles", "Copies that the node carries as a truck", node.riding.iter().sum()),
        ("has_mirror", "1 if IP reaches a node that can keep copies", node.mirror.is_some().into()),
        ("mirrored_bytes", "Bytes of the copies that are kept for other nodes", node.mirrored_bytes),
        ("store_bundles", "Bundles in the store", store.bundles),
        ("store_live_bytes", "Bytes of the store's live records", store.live_bytes),
        ("store_disk_bytes", "Bytes of the store's files", store.disk_bytes),
        ("store_quota_bytes", "The store's quota", store.quota_bytes),
        ("store_failing", "1 if the last write or sync failed, or has hung", store.failing.into()),
        ("dedup_bytes", "Memory of bundles that the node no longer holds", node.dedup_bytes),
    ] {
        let gauge = IntGauge::new(name, help)?;
        gauge.set(value as i64);
        page.0.register(Box::new(gauge))?;
    }

    if let Some(battery) = node.battery {
        let seconds_left = battery.minutes_left.map(|minutes| 60.0 * f64::from(minutes));
        for (name, help, value) in [
            (
                "battery_charge_ratio",
                "The share of the battery that is left",
                Some(f64::from(battery.percent) / 100.0),
            ),
            ("battery_draining", "1 if the battery is being used up", Some(battery.is_draining.into())),
            ("battery_left_seconds", "Time until the battery is flat, if it goes on draining", seconds_left),
        ] {
            let Some(value) = value else { continue };
            let gauge = Gauge::new(name, help)?;
            gauge.set(value);
            page.0.register(Box::new(gauge))?;
        }
    }

    let waiting = report.waiting().map(|(lane, count)| (lane, count as f64));
    page.gauges(
        "waiting_bundles",
        "Bundles held for someone else, with or without a route",
        "class",
        waiting,
    )?;
    let queued = report.queued().map(|(lane, count)| (lane, count as f64));
    page.gauges("queued_bundles", "Waiting bundles that are bound for another node", "class", queued)?;
    let up = node.links.iter().map(|link| (&*link.name, link.up.into()));
    page.gauges("link_up", "1 if the neighbour answers on the link", "link", up)?;
    let suspect = node.links.iter().map(|link| (&*link.name, link.suspect.into()));
    page.gauges("link_suspect", "1 if an urgent bundle on the link is unanswered", "link", suspect)?;
    let attached = report.modems.iter().map(|modem| (&*modem.channel, modem.attached.into()));
    page.gauges("modem_attached", "1 if the modem is connected", "channel", attached)?;
    let duty = node.radio.duty_used.iter().map(|(channel, share)| (&**channel, *share));
    page.gauges("duty_used_ratio", "The share of the duty allowance that is spent", "channel", duty)?;

    let wrong = GaugeVec::new(Opts::new("problem_seconds", "How long it has been wrong"), &["part", "name"])?;
    for problem in &report.problems {
        wrong.with_label_values(&[&problem.part, &problem.name]).set(problem.for_s);
    }
    page.0.register(Box::new(wrong))?;

    page.counters("bundles_total", "What has happened to bundles", "event", &node.counts)?;
    page.counters("drops_total", "Input that was dropped or refused", "reason", &node.drops)?;
    page.counters("air_bytes_total", "Bytes put on the air", "purpose", &node.radio.air_bytes)?;
    TextEncoder::new().encode_to_string(&page.0.gather())
}

struct Page(Registry);

impl Page {
    fn gauges<'a>(
        &self,
        name: &str,
        help: &str,
        label: &str,
        values: impl Iterator<Item = (&'a str, f64)>,
    ) -> Result<()> {
        let family = GaugeVec::new(Opts::new(name, help), &[label])?;
        values.for_each(|(key, value)| family.with_label_values(&[key]).set(value));
        self.0.register(Box::new(family))
    }

    fn counters(&self, name: &str, help: &str, label: &str, counts: &BTreeMap<String, u64>) -> Result<()> {
        let family = IntCounterVec::new(Opts::new(name, help), &[label])?;
        counts.iter().for_each(|(key, count)| family.with_label_values(&[key]).inc_by(*count));
        self.0.register(Box::new(family))
    }
}
