//! How far the newest release has got.

use harbor_draw::words;
use harbor_health::{Stage, Update};
use harbor_region::{NodeId, Region};

use super::{Sighting, Survey};

const MOST_NAMED: usize = 8;

/// A node that has gone back after a switch is silent, and only its neighbours can say why.
pub(super) fn name_the_fallen(region: &Region, nodes: &mut [Sighting]) {
    let told = nodes
        .iter()
        .filter(|it| it.is_current())
        .filter_map(|it| Some((it.node, it.record?.notes.fallen.node()?)));
    for (witness, node) in Vec::from_iter(told).into_iter().rev() {
        if let Some(sighting) = nodes.get_mut(node.index()).filter(|it| !it.is_linked()) {
            let witness = &region.node(witness).name;
            sighting.worries = vec![format!(
                "it went back after the switch, as {witness} knows, and waits for the next release"
            )];
        }
    }
}

impl Survey<'_> {
    /// For each node that counts, as it last reported.
    pub fn updates(&self) -> impl Iterator<Item = (NodeId, Update)> {
        self.nodes.iter().map(|it| (it.node, it.update()))
    }

    /// Whether some node that links reach may have this release ready within moments, or its report of that be on its way.
    pub fn awaits(&self, number: u16) -> bool {
        let is_behind = |update: Update| update.number < number || update.stage == Stage::Fetching;
        self.nodes.iter().any(|it| it.is_linked() && is_behind(it.update()))
    }

    pub fn heard_by_radio(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|it| it.by_radio || it.is_witnessed).map(|it| it.node)
    }

    /// A sentence or two, once any node knows of a release.
    pub(crate) fn release_words(&self) -> Option<String> {
        let newest = self.updates().map(|it| it.1.number).max().filter(|&number| number > 0)?;
        let of_newest = |update: Update| if update.number == newest { update.stage } else { Stage::None };
        let stages = || self.updates().map(|(node, update)| (node, of_newest(update)));
        let running = stages().filter(|it| it.1 == Stage::Running).count();
        let lacking = stages().filter(|it| [Stage::None, Stage::Fetching].contains(&it.1));
        let lacking = Vec::from_iter(lacking.map(|it| &self.plan.region.node(it.0).name));
        let (all, having) = (self.nodes.len(), self.nodes.len() - lacking.len());
        let mut words =
            format!("Release {newest}: {having} of {all} nodes have it, and it runs on {running}.");
        if !lacking.is_empty() {
            words += &format!(" It is not known to be whole at {}.", words::some(lacking, MOST_NAMED));
        }
        Some(words)
    }
}
