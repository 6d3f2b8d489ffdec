//! When each node and link of a trial was out of order, by its timeline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use harbor_region::{LinkId, NodeId, Region};
use harbor_scenario::{Action, DiskState, Step};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Node(NodeId),
    Link(LinkId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Off,
    Paused,
    Failing,
}

pub(crate) struct Spells(Vec<(Part, Range<Duration>)>);

impl Spells {
    pub fn of(region: &Region, steps: &[Step]) -> Self {
        let (mut open, mut sync_times, mut spells) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for Step { at, action } in steps {
            let nodes = |nodes: &[NodeId], trouble, begins| {
                Vec::from_iter(nodes.iter().map(|&node| (Part::Node(node), trouble, begins)))
            };
            let links = |links: &[LinkId], trouble, begins: &dyn Fn(LinkId) -> bool| {
                Vec::from_iter(links.iter().map(|&link| (Part::Link(link), trouble, begins(link))))
            };
            let changes = match action {
                Action::Kill(it) => nodes(it, Trouble::Off, true),
                Action::Start { nodes: it, .. } => nodes(it, Trouble::Off, false),
                Action::Pause(it) => nodes(it, Trouble::Paused, true),
                Action::Resume(it) => nodes(it, Trouble::Paused, false),
                Action::Disk { nodes: it, state } => {
                    nodes(it, Trouble::Failing, *state != DiskState::Healthy)
                }
                Action::Cut { paths, .. } => links(&paths.links, Trouble::Off, &|_| true),
                Action::Restore(paths) => links(&paths.links, Trouble::Off, &|_| false),
                Action::Degrade { paths, loss } => {
                    links(&paths.links, Trouble::Failing, &|link| *loss > region.links[link.index()].loss)
                }
                _ => Vec::new(),
            };
            if let Action::Disk { nodes, state } = action {
                for &node in nodes {
                    // A slow sync that has begun takes its time.
                    spells.extend(sync_times.remove(&node).map(|time| (Part::Node(node), *at..*at + time)));
                    sync_times.extend(if let DiskState::Slow(time) = *state {
                        Some((node, time))
                    } else {
                        None
                    });
                }
            }
            for (part, trouble, begins) in changes {
                if begins {
                    open.entry((part, trouble)).or_insert(*at);
                } else {
                    spells.extend(open.remove(&(part, trouble)).map(|since| (part, since..*at)));
                }
            }
        }
        spells.extend(open.into_iter().map(|((part, _), since)| (part, since..Duration::MAX)));
        Self(spells)
    }

    pub fn add(&mut self, part: Part, span: Range<Duration>) {
        self.0.push((part, span));
    }

    pub fn is_sound(&self, part: Part, span: &Range<Duration>) -> bool {
        !self.0.iter().any(|(it, spell)| *it == part && spell.start <= span.end && span.start <= spell.end)
    }
}
