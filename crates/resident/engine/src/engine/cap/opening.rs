//! Reading a file: what time it is for it, and where each of its blocks applies.

use std::collections::BTreeSet;
use std::ops::Range;

use harbor_alert::{Nodes, Source};
use harbor_cap::{Info, Message, Outlines};

use super::cover::Cover;
use super::history::{Record, Zones, digest, short};
use super::parts;
use super::steps::Standing;
use super::times::{Doubt, Times};
use crate::api::Problem;
use crate::engine::{Engine, Region};

/// The nodes of each block that draws its area.
pub type Areas = Vec<Option<Nodes>>;

pub struct File {
    /// Its blocks that have begun have no `effective_s`.
    pub message: Message,
    /// Those blocks as they were written.
    pub blocks: Vec<Info>,
    pub record: Record,
    pub times: Times,
    /// `None` if the alerter has said what time it is.
    pub doubt: Option<Doubt>,
    /// It goes to the whole region, whatever it draws.
    pub is_overruled: bool,
}

impl Engine {
    pub(super) fn open_cap(
        &self,
        file: &[u8],
        everywhere: bool,
        told_s: Option<u32>,
    ) -> Result<File, Problem> {
        if self.client.as_ref().is_some_and(|client| client.is_displaced()) {
            return Err(Problem::invalid(
                "another device has this identity, and may have issued alerts; use this device, and open the file again",
            ));
        }
        let outlines = if everywhere { Outlines::Overruled } else { Outlines::Needed };
        let mut message = Message::read(file, outlines).map_err(Problem::invalid)?;
        self.see_through_hollow_updates(&mut message);
        let times = self.times_for(&message, told_s);
        let (blocks, doubt) =
            (message.infos.clone(), told_s.is_none().then(|| self.doubt_for(times, &message)));
        let begun_s = doubt.map_or(times.now_s, |doubt| doubt.begun_s);
        message.infos.iter_mut().for_each(|info| _ = info.effective_s.take_if(|at_s| *at_s <= begun_s));
        let record = record_of(times.now_s, &message);
        Ok(File { message, blocks, record, times, doubt, is_overruled: false })
    }
}

impl File {
    /// Notes where it applies.
    pub fn place(
        &mut self,
        region: &Region,
        everywhere: bool,
        in_force: &[Standing],
    ) -> Result<Areas, Problem> {
        let Self { message, record, .. } = self;
        // A plan with no origin can't place an outline, which a cancellation can do without.
        if message.is_cancellation && region.plan.region.origin.is_none() {
            message.infos.iter_mut().for_each(|info| info.shapes.clear());
        }
        let (all, areas) = (Nodes::from_iter(region.warnable()), parts::locate(region, &message.infos));
        let drawn = areas.as_deref().map_or(Some(Nodes::new()), union);
        self.is_overruled =
            everywhere || in_force.iter().any(|it| follows_everywhere(record, drawn.as_ref(), all.len(), it));
        if self.is_overruled {
            record.nodes = Some(all);
            return Ok(vec![record.nodes.clone(); message.infos.len()]);
        }
        let areas = areas?;
        if drawn.is_some() {
            record.cover = Some(Cover::of(region, &message.infos, message.is_cancellation)?);
        }
        record.nodes = drawn;
        Ok(areas)
    }

    /// Whether this block takes effect while the number of those that have yet to falls through this range.
    pub fn begins_within(&self, block: &Info, early_blocks: Range<usize>) -> bool {
        early_blocks.contains(&self.blocks.iter().filter(|it| it.effective_s > block.effective_s).count())
    }
}

/// Whether the file updates this alert for the whole region, and its outline, which has `drawn` of `all` nodes, says no
/// more than that one's did. It is then the same, or only points such as an epicentre.
pub fn follows_everywhere(record: &Record, drawn: Option<&Nodes>, all: usize, standing: &Standing) -> bool {
    let is_followed = |(source, drawn): (Source, &Nodes)| {
        let is_referred = |id| id == source.name || source.ancestors().contains(&id);
        // Where the warning went by its outline, a point that is near a node is a place of its own.
        let are_no_places = drawn.is_empty() || source.dossier().is_some_and(|it| it.is_overruled);
        record.references.iter().any(|name| is_referred(short(name).id))
            && drawn.len() < all
            && (source.shapes == record.shapes || record.has_only_points && are_no_places)
    };
    !record.is_cancellation
        && standing.alert.nodes.is_empty()
        && standing.alert.is_test == record.is_test
        && standing.source().zip(drawn).is_some_and(is_followed)
}

/// `None` unless every block draws its area.
fn union(areas: &[Option<Nodes>]) -> Option<Nodes> {
    let drawn = areas.iter().cloned().collect::<Option<Vec<_>>>().filter(|areas| !areas.is_empty())?;
    Some(drawn.into_iter().flatten().collect())
}

fn record_of(now_s: i64, message: &Message) -> Record {
    let infos = || message.infos.iter();
    let shapes = infos().flat_map(|info| &info.shapes);
    let names_in = |language: &str| {
        let blocks = infos().filter(|it| it.language == language);
        let names = blocks.flat_map(|info| info.places.iter().filter(|it| !info.codes.contains(it)));
        BTreeSet::from_iter(names.flat_map(|it| it.split(';')).map(|it| it.trim().to_owned()))
    };
    Record {
        name: message.name.clone(),
        references: message.references.clone(),
        is_test: message.is_test,
        is_cancellation: message.is_cancellation,
        early_blocks: infos().filter_map(|info| parts::early_minutes(now_s, info)).count(),
        places: digest(infos().flat_map(|info| info.places.clone())),
        shapes: digest(shapes.map(|shape| serde_json::to_string(shape).expect("a shape has no map"))),
        texts: digest(infos().flat_map(|info| [&*info.paragraphs, &info.captions].concat())),
        zones: Some(Zones {
            codes: infos().flat_map(|info| info.codes.clone()).collect(),
            // A translation may be for only some of them.
            names: infos()
                .rev()
                .map(|it| names_in(&it.language))
                .max_by_key(BTreeSet::len)
                .unwrap_or_default(),
        }),
        has_only_points: infos().flat_map(|info| &info.shapes).all(|it| it.is_point()),
        read_s: now_s,
        expires_s: infos()
            .map(|info| info.expires_s)
            .collect::<Option<Vec<_>>>()
            .and_then(|all| all.into_iter().max()),
        ..Record::default()
    }
}
