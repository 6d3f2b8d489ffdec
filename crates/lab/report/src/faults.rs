//! What the timeline has cut, killed or frozen: the truth that nodes are never told.

use std::collections::BTreeSet;
use std::ops::Range;

use harbor_draw::Scene;
use harbor_region::{ChannelId, LinkId, NodeId};
use harbor_scenario::Action;

#[derive(Clone, Debug, Default)]
pub struct Faults {
    pub links: BTreeSet<LinkId>,
    pub channels: BTreeSet<ChannelId>,
    /// Killed or frozen.
    pub nodes: BTreeSet<NodeId>,
}

impl Faults {
    /// Takes the harm that an action does, and ignores any repair.
    pub fn suffer(&mut self, action: &Action) {
        match action {
            Action::Cut { paths, .. } => {
                self.links.extend(&paths.links);
                self.channels.extend(&paths.channels);
            }
            Action::Kill(nodes) | Action::Pause(nodes) => self.nodes.extend(nodes),
            _ => {}
        }
    }

    pub fn show(&self, scene: &mut Scene) {
        scene.cut_links.extend(&self.links);
        self.channels.iter().for_each(|id| scene.channels[id.index()].is_cut = true);
        self.nodes.iter().for_each(|id| scene.nodes[id.index()].is_down = true);
    }

    fn mend(&mut self, action: &Action) {
        match action {
            Action::Restore(paths) => {
                paths.links.iter().for_each(|link| _ = self.links.remove(link));
                paths.channels.iter().for_each(|channel| _ = self.channels.remove(channel));
            }
            Action::Start { nodes, .. } | Action::Resume(nodes) => {
                nodes.iter().for_each(|node| _ = self.nodes.remove(node));
            }
            _ => {}
        }
    }
}

/// The faults of this moment, and when there have been cuts.
#[derive(Clone, Debug, Default)]
pub struct Course {
    pub now: Faults,
    /// In order. One that still lasts ends at infinity.
    pub cuts_s: Vec<Range<f64>>,
}

impl Course {
    pub fn follow(&mut self, at_s: f64, action: &Action) {
        self.now.suffer(action);
        self.now.mend(action);
        let is_cut = !(self.now.links.is_empty() && self.now.channels.is_empty());
        match self.cuts_s.last_mut().filter(|cut| cut.end.is_infinite()) {
            Some(cut) if !is_cut => cut.end = at_s,
            None if is_cut => self.cuts_s.push(at_s..f64::INFINITY),
            _ => {}
        }
    }
}
