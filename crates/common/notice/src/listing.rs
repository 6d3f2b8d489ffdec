//! The board as residents read it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use harbor_region::{NodeId, Region};
use serde::{Deserialize, Serialize};

use crate::{Board, Kind, Signed, Topic};

/// A gateway gives an app or a newcomer only so many, which are the newest.
pub const MOST_SHOWN: usize = 1000;

/// The notice that holds for one kind and place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "ts", derive(ts_rs::TS), ts(rename = "Notice"))]
pub struct Entry {
    pub kind: Kind,
    pub place: String,
    /// The name of a gateway near that place.
    pub near: Option<String>,
    pub hours: String,
    pub text: String,
    /// The name that the plan gives its signer.
    pub from: String,
    /// In Unix seconds.
    pub posted_s: u32,
    pub expires_s: u32,
}

impl Board {
    /// The latest version of each topic, also if that has ended.
    pub fn latest(&self) -> BTreeMap<Topic, &Signed> {
        let mut latest = BTreeMap::new();
        for signed in self.iter() {
            let held = latest.entry(signed.notice.topic()).or_insert(signed);
            *held = std::cmp::max_by_key(*held, signed, |it| it.rank());
        }
        latest
    }

    /// Those that are up at that Unix time: the nearest to `here` first, and among those the newest. One that names no
    /// gateway is for everybody.
    pub fn entries(&self, region: &Region, here: NodeId, now_s: u32) -> Vec<Entry> {
        let near = |it: &Signed| it.notice.near.and_then(|number| region.nodes.get(usize::from(number)));
        let metres = |it: &Signed| {
            let both = near(it).zip(region.nodes.get(here.index()));
            both.map_or(0, |(a, b)| (1000.0 * (a.x_km - b.x_km).hypot(a.y_km - b.y_km)) as u64)
        };
        let is_up = |it: &&Signed| it.notice.lifetime_s > 0 && now_s < it.notice.expires_s();
        let mut up = Vec::from_iter(self.latest().into_values().filter(is_up));
        up.sort_by_key(|it| Reverse(it.rank()));
        up.truncate(MOST_SHOWN);
        up.sort_by_key(|it| metres(it));
        let entry = |it: &Signed| Entry {
            kind: it.notice.kind,
            place: it.notice.place.clone(),
            near: near(it).map(|node| node.name.clone()),
            hours: it.notice.hours.clone(),
            text: it.notice.text.clone(),
            from: self.signers().name(&it.signer).unwrap_or_default().to_owned(),
            posted_s: it.notice.posted_s,
            expires_s: it.notice.expires_s(),
        };
        up.into_iter().map(entry).collect()
    }
}
