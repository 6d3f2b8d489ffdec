//! Updates with no `<info>`. Such a file ends no warning, and a later one that refers to it means what it referred to.
//!
//! It is issued with the words of the alerts that it refers to, so that colleagues and readers know of it. If this app has
//! none of those, it only keeps the file's references.

use harbor_alert::Nodes;
use harbor_cap::{Message, Name};

use super::history::{History, Record, short};
use super::opening::File;
use super::steps::{Standing, Steps};
use super::study::Reading;
use super::times::narrow;
use super::{details, sources};
use crate::api::Problem;
use crate::engine::Engine;

/// Its memo has the latest of those files, each as its name and its references, in JSON.
const KEY: &str = "cap.3 hollow";
const MOST_KEPT: usize = 100;
/// Of one file: its latest.
const MOST_REFERENCES: usize = 32;

const CAUTION: &str =
    "it is an update with no <info>, so what it refers to stays as it is; to end that, cancel it";

pub fn is_hollow(message: &Message) -> bool {
    !message.is_cancellation && message.infos.is_empty()
}

impl Engine {
    fn hollow_updates(&self) -> Vec<(Name, Vec<Name>)> {
        self.memo(KEY).and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default()
    }

    pub(super) fn see_through_hollow_updates(&self, message: &mut Message) {
        for (name, references) in self.hollow_updates() {
            if message.references.contains(&name) {
                message.references.retain(|it| *it != name && !references.contains(it));
                message.references.extend(references);
            }
        }
    }

    pub(super) fn keep_hollow_update(&self, name: Name, mut references: Vec<Name>) -> Result<(), Problem> {
        references.sort_by_key(|it| std::cmp::Reverse(it.sent_s));
        references.truncate(MOST_REFERENCES);
        let mut kept = self.hollow_updates();
        kept.retain(|(other, _)| *other != name);
        kept.insert(0, (name, references));
        kept.truncate(MOST_KEPT);
        self.set_memo(KEY, &serde_json::to_string(&kept).expect("a name has no map"))
    }

    /// `read` are the files that this app has read, and `told` those that alerts tell of.
    pub(super) fn study_hollow_update(
        &self,
        File { message, record, times, .. }: File,
        mut read: Vec<Record>,
        told: &[harbor_alert::Message],
        in_force: &[Standing],
    ) -> Result<Reading, Problem> {
        let cautions = [CAUTION.into()].into_iter().chain(details::cautions(&message.omissions)).collect();
        let carrying = |names: &[Name]| {
            let is_named = |it: &&Standing| {
                it.file().is_some_and(|file| names.iter().any(|name| short(name).id == file.id))
            };
            Vec::from_iter(in_force.iter().filter(|it| it.alert.is_test == record.is_test).filter(is_named))
        };
        let earlier = carrying(&record.references);
        let Some(source) =
            earlier.first().and_then(|it| it.source()).filter(|it| it.file() != Some(short(&record.name)))
        else {
            let leaves =
                carrying(std::slice::from_ref(&record.name)).into_iter().map(|it| it.alert.clone()).collect();
            return Ok(Reading { record, leaves: Some(leaves), cautions, ..Reading::default() });
        };
        let nodes = Nodes::from_iter(earlier.iter().flat_map(|it| it.nodes.iter().copied()));
        let is_original = |it: &&Record| earlier.iter().all(|alert| alert.file() == Some(short(&it.name)));
        let original = read.iter().find(is_original);
        let record = Record {
            nodes: Some(nodes).filter(|_| source.shapes.is_some()),
            cover: original.and_then(|it| it.cover.clone()),
            zones: original.and_then(|it| it.zones.clone()),
            is_recalled: original.is_none_or(|it| it.is_recalled),
            places: source.places,
            shapes: source.shapes,
            texts: source.texts,
            seen: Some(in_force.iter().filter_map(Standing::mark).collect()),
            worded_until_s: earlier
                .iter()
                .filter_map(|it| it.alert.expires_s)
                .min()
                .unwrap_or(narrow(times.now_s)),
            ..record
        };
        read.push(record.clone());
        let (history, own) = (History::new(read, told), record.message());
        let left = |it: &Standing| history.remains(&history.incident(&own), &own, it.nodes.clone());
        let parts = earlier.iter().map(|it| it.narrowed(times.passed_s, left(it)).part);
        let parts = parts.filter(|it| !it.nodes.is_empty()).collect();
        let steps = Steps::new(times.passed_s, &record, parts, &history, in_force);
        let is_overruled = source.dossier().is_some_and(|it| it.is_overruled);
        let source = sources::of(&record, &history, &self.published_messages()?, is_overruled);
        Ok(Reading { record, steps, times, source, cautions, ..Reading::default() })
    }
}
