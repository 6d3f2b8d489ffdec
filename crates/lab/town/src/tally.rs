//! Adds up what nodes, apps and channels counted, into a run's summary.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::time::Duration;

use harbor_client::{Discard, Purpose, Stats};
use harbor_physics::{AirTotals, ModemTotals};
use harbor_region::{Channel, Region};
use harbor_scenario::{
    AirLog, BacklogSample, ChannelSummary, HoldingsSample, ModemSummary, NodeSummary, Summary,
};
use harbor_stack::Status;

use crate::Sampling;

#[derive(Default)]
pub struct Tally {
    pub sampling: Sampling,
    summary: Summary,
    /// What each node had yet to send when it was last seen.
    queued: BTreeMap<String, u64>,
    /// All that it then held for someone else.
    waiting: BTreeMap<String, u64>,
}

impl Tally {
    /// Takes the last status of each life of a node, as its counters start afresh at a boot.
    pub fn add_life(&mut self, status: &Status) {
        add_all(&mut self.summary.air_bytes, &status.radio.air_bytes);
        add_all(&mut self.summary.drops, &status.drops);
        add_all(&mut self.summary.counts, &status.counts);
        self.note_queue(status);
        let node = self.node(&status.name);
        node.plan_serial = status.bulletins.newest_plan.filter(|&serial| serial > 0);
        node.peak_dedup_bytes = node.peak_dedup_bytes.max(status.peak_dedup_bytes);
        node.peak_store_bytes = node.peak_store_bytes.max(status.store.peak_disk_bytes);
    }

    /// Takes [`crate::Town::stats`] of each shard, at the end.
    pub fn add_apps(&mut self, stats: &Stats) {
        for purpose in Purpose::ALL {
            *self.summary.sealed_bytes.entry(word(purpose)).or_default() += stats.sealed_bytes(purpose);
        }
        for reason in Discard::ALL.into_iter().filter(|&reason| stats.discards(reason) > 0) {
            *self.summary.drops.entry(format!("app_{}", word(reason))).or_default() += stats.discards(reason);
        }
    }

    /// For the figures that only the driver knows, such as the size of the files at the end.
    pub fn node(&mut self, name: &str) -> &mut NodeSummary {
        self.summary.nodes.entry(name.to_owned()).or_default()
    }

    pub fn add_channel(&mut self, region: &Region, channel: &Channel, totals: &AirTotals) {
        let AirTotals { frames, bytes, airtime, collided, dropped, ref modems } = *totals;
        let modem = |(&node, modem): (_, &ModemTotals)| {
            let (airtime_s, peak_duty_s) = (modem.airtime.as_secs_f64(), modem.peak_duty.as_secs_f64());
            let peak_side_duty_s = Some(modem.peak_side_duty.as_secs_f64()).filter(|&peak_s| peak_s > 0.0);
            (region.node(node).name.clone(), ModemSummary { airtime_s, peak_duty_s, peak_side_duty_s })
        };
        let counted = ChannelSummary {
            frames,
            bytes,
            airtime_s: airtime.as_secs_f64(),
            collided,
            over_duty: modems.iter().filter(|modem| modem.is_over_duty).count() as u64,
            modems: channel.members.iter().zip(modems).map(modem).collect(),
        };
        self.summary.channels.insert(channel.name.clone(), counted);
        if dropped > 0 {
            *self.summary.drops.entry("modem_dropped_frame".into()).or_default() += dropped;
        }
    }

    /// Takes the status of every running node, and records the bundles that wait, and all
    /// that the nodes hold.
    pub fn sample_backlog(&mut self, at: Duration, statuses: impl IntoIterator<Item = impl Borrow<Status>>) {
        let mut sum = HoldingsSample { t: at.as_secs_f64(), ..HoldingsSample::default() };
        let queues = statuses.into_iter().map(|status| {
            let status = status.borrow();
            sum.bundles += status.store.bundles;
            sum.live_bytes += status.store.live_bytes;
            sum.disk_bytes += status.store.disk_bytes;
            sum.table_bytes += status.table_bytes;
            sum.dedup_bytes += status.dedup_bytes;
            self.note_queue(status);
            status.waiting
        });
        let mut sample = BacklogSample::of(at.as_secs_f64(), queues);
        sample.stranded = self.waiting.values().sum::<u64>() - sample.total();
        sample.queued = self.queued.values().sum();
        self.sampling.handle_sample(at, sample.total());
        self.summary.backlog.push(sample);
        self.summary.holdings.push(sum);
    }

    fn note_queue(&mut self, status: &Status) {
        let [queued, waiting] = [status.queued, status.waiting].map(|lanes| lanes.iter().sum());
        let node = self.node(&status.name);
        node.peak_queued = node.peak_queued.max(queued);
        node.peak_waiting = node.peak_waiting.max(waiting);
        self.waiting.insert(status.name.clone(), waiting);
        self.queued.insert(status.name.clone(), queued);
    }

    pub fn finish(mut self, ended: Duration, region: &Region, air: AirLog) -> Summary {
        self.summary.ended_s = ended.as_secs_f64();
        Summary { air: air.course(region, self.summary.busy_s()), ..self.summary }
    }
}

fn add_all(sums: &mut BTreeMap<String, u64>, counts: &BTreeMap<String, u64>) {
    for (name, count) in counts {
        *sums.entry(name.clone()).or_default() += count;
    }
}

/// The name of an enum's variant, as it is serialised.
fn word(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}
