//! Makes one record of the machines' own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::Path;

use harbor_scenario::{AirCourse, BacklogSample, HoldingsSample, Summary};
use itertools::Itertools;

/// Merges the others into this one, by time. Each keeps its own order.
pub(super) fn histories(own: &Path, mut others: Vec<File>) -> io::Result<()> {
    others.iter_mut().try_for_each(Seek::rewind)?;
    let timed = |file| BufReader::new(file).lines().map(|line| (line.as_deref().ok().and_then(time_s), line));
    let draft = own.with_extension("new");
    let mut joined = BufWriter::new(File::create(&draft)?);
    for (_, line) in [File::open(own)?].into_iter().chain(others).map(timed).kmerge_by(|a, b| a.0 < b.0) {
        writeln!(joined, "{}", line?)?;
    }
    joined.flush()?;
    fs::rename(draft, own)
}

/// Our own writer puts it first.
fn time_s(line: &str) -> Option<f64> {
    line.strip_prefix("{\"t\":")?.split_once(',')?.0.parse().ok()
}

/// The first is the hub's.
pub(super) fn summaries(parts: &[Summary]) -> Summary {
    let sums = |of: fn(&Summary) -> &BTreeMap<String, u64>| sum_by_name(parts.iter().map(of));
    // Each machine samples more often while its own backlog changes.
    let times_s = parts.iter().flat_map(|part| &part.backlog).map(|sample| sample.t.ceil());
    let times_s = Vec::from_iter(times_s.map(|t| t.min(parts[0].ended_s)).sorted_by(f64::total_cmp).dedup());
    Summary {
        ended_s: parts[0].ended_s,
        scenario: parts[0].scenario.clone(),
        air_bytes: sums(|it| &it.air_bytes),
        drops: sums(|it| &it.drops),
        sealed_bytes: sums(|it| &it.sealed_bytes),
        counts: sums(|it| &it.counts),
        channels: parts.iter().flat_map(|part| part.channels.clone()).collect(),
        nodes: parts.iter().flat_map(|part| part.nodes.clone()).collect(),
        backlog: times_s.iter().map(|&t| backlog(parts, t)).collect(),
        holdings: times_s.iter().map(|&t| holdings(parts, t)).collect(),
        air: AirCourse::join(parts.iter().map(|part| part.air.clone()).collect()),
    }
}

fn sum_by_name<'a>(parts: impl Iterator<Item = &'a BTreeMap<String, u64>>) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    parts.flatten().for_each(|(name, count)| *sums.entry(name.clone()).or_default() += count);
    sums
}

fn backlog(parts: &[Summary], t: f64) -> BacklogSample {
    let latest = || parts.iter().filter_map(move |part| part.backlog.iter().rfind(|sample| sample.t <= t));
    BacklogSample {
        t,
        bundles: sum_by_name(latest().map(|it| &it.bundles)),
        stranded: latest().map(|it| it.stranded).sum(),
        queued: latest().map(|it| it.queued).sum(),
    }
}

fn holdings(parts: &[Summary], t: f64) -> HoldingsSample {
    let latest = || parts.iter().filter_map(move |part| part.holdings.iter().rfind(|sample| sample.t <= t));
    HoldingsSample {
        t,
        bundles: latest().map(|it| it.bundles).sum(),
        live_bytes: latest().map(|it| it.live_bytes).sum(),
        disk_bytes: latest().map(|it| it.disk_bytes).sum(),
        table_bytes: latest().map(|it| it.table_bytes).sum(),
        dedup_bytes: latest().map(|it| it.dedup_bytes).sum(),
    }
}
