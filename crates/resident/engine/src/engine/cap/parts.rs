//! From a CAP message's `<info>` blocks to one alert for each part of the region that has its own words.

use std::collections::{BTreeMap, BTreeSet};

use harbor_alert::{Details, Nodes};
use harbor_cap::{Info, Message};

use super::details;
use super::times::{CLOCK_SLACK_S, Times};
use crate::api::{Problem, Shape, Wording};
use crate::engine::{Region, area};

/// For a block that has no `expires`.
const DEFAULT_LIFETIME_S: i64 = 86_400;
const LONGEST_LIFETIME_S: i64 = harbor_alert::LONGEST_LIFETIME.as_secs().cast_signed();

#[derive(Default)]
pub struct Part {
    pub nodes: Nodes,
    pub wordings: Vec<Wording>,
    pub details: Details,
    /// How it differs from its blocks.
    pub cautions: BTreeSet<String>,
    /// The Unix time from which its lifetime counts.
    pub start_s: i64,
    pub lifetime_s: u32,
    /// The file gives it no end, so its lifetime counts from its issue.
    pub is_open: bool,
    /// The end that the file gives it, which may be later than its lifetime reaches.
    pub end_s: Option<i64>,
}

impl Part {
    /// How long it lasts from then, if it is issued then.
    pub fn left_s(&self, now_s: i64) -> u32 {
        let end_s = self.end_s.unwrap_or(self.start_s + i64::from(self.lifetime_s));
        if self.is_open { self.lifetime_s } else { (end_s - now_s).clamp(1, LONGEST_LIFETIME_S) as u32 }
    }
}

pub fn shapes(info: &Info) -> Vec<Shape> {
    info.shapes.iter().cloned().map(shape).collect()
}

fn shape(drawn: harbor_cap::Shape) -> Shape {
    match drawn {
        harbor_cap::Shape::Circle { centre, km } => Shape::Circle { centre, km },
        harbor_cap::Shape::Polygon(corners) => Shape::Polygon(corners),
        harbor_cap::Shape::Holed { outline, holes } => {
            Shape::Holed { outline: shape(*outline).into(), holes }
        }
    }
}

/// The nodes of each block, if it draws its area.
pub fn locate(region: &Region, infos: &[Info]) -> Result<Vec<Option<Nodes>>, Problem> {
    let mut areas: Vec<Option<Nodes>> = Vec::new();
    for info in infos {
        // Each language repeats the outline.
        let twin = infos.iter().zip(&areas).find(|(other, _)| other.shapes == info.shapes);
        areas.push(match twin {
            Some((_, nodes)) => nodes.clone(),
            None if info.shapes.is_empty() => None,
            None => Some(area::nodes_in(region, &shapes(info))?),
        });
    }
    Ok(areas)
}

/// In how many minutes the block takes effect, unless it has.
pub fn early_minutes(now_s: i64, info: &Info) -> Option<i64> {
    info.effective_s
        .map(|at_s| at_s - now_s)
        .filter(|&early_s| early_s > CLOCK_SLACK_S)
        .map(|early_s| early_s / 60)
}

pub fn ensure_effective(now_s: i64, infos: &[Info]) -> Result<(), Problem> {
    match infos.iter().map(|info| early_minutes(now_s, info)).min().flatten() {
        Some(minutes) => {
            Err(Problem::invalid(format_args!("it takes effect only in {minutes} minutes; issue it then")))
        }
        None => Ok(()),
    }
}

/// A translation that gives no `expires` anywhere lasts as long as the blocks for its area. Any other block with none
/// can be issued only for as long after it was sent as any alert can last. If the clocks disagree on that, it goes by
/// the earlier.
pub fn fill_in_expiry(
    Times { passed_s, latest_s, .. }: Times,
    message: &mut Message,
    areas: &[Option<Nodes>],
) {
    let end_s = message.name.sent_s.map(|sent_s| sent_s + LONGEST_LIFETIME_S);
    let blocks = || message.infos.iter().zip(areas);
    let expiry = |(info, area): (&Info, &Option<Nodes>)| {
        let is_dated = |it: &Info| it.language.eq_ignore_ascii_case(&info.language) && it.expires_s.is_some();
        let meets =
            |other: &Option<Nodes>| area.as_ref().zip(other.as_ref()).is_none_or(|(a, b)| !a.is_disjoint(b));
        let originals = blocks().filter(|(_, other)| meets(other) && !message.infos.iter().any(is_dated));
        let inherited_s = originals.filter_map(|(other, _)| other.expires_s).max();
        let disputed_s = end_s.filter(|&end_s| end_s < latest_s).map(|_| passed_s + DEFAULT_LIFETIME_S);
        info.expires_s.or(inherited_s).or(end_s.filter(|&end_s| end_s < passed_s)).or(disputed_s)
    };
    let expiries = Vec::from_iter(blocks().map(expiry));
    message.infos.iter_mut().zip(expiries).for_each(|(info, expires_s)| info.expires_s = expires_s);
}

pub fn left_s(now_s: i64, info: &Info) -> i64 {
    info.expires_s.map_or(DEFAULT_LIFETIME_S, |expires_s| expires_s - now_s)
}

pub fn has_expired(now_s: i64, infos: &[Info]) -> bool {
    infos.iter().all(|info| left_s(now_s, info) <= 0)
}

/// What the blocks that may be in effect say to these nodes.
pub fn divide(
    Times { passed_s, now_s, .. }: Times,
    infos: &[Info],
    areas: &[Option<Nodes>],
    nodes: Nodes,
) -> Vec<Part> {
    let mut audiences = BTreeMap::<Vec<usize>, Nodes>::new();
    for node in nodes {
        let applies = |&place: &usize| {
            left_s(passed_s, &infos[place]) > 0
                && early_minutes(now_s, &infos[place]).is_none()
                && areas[place].as_ref().is_none_or(|area| area.contains(&node))
        };
        audiences.entry((0..infos.len()).filter(applies).collect()).or_default().insert(node);
    }
    let mut parts: Vec<Part> = Vec::new();
    for (places, nodes) in audiences {
        let (mut blocks, mut cautions) =
            (Vec::from_iter(places.iter().map(|&place| &infos[place])), BTreeSet::new());
        details::drop_all_clears(&mut blocks, &mut cautions);
        let details = details::of(&blocks, &mut cautions);
        let Some(longest) = blocks.iter().copied().max_by_key(|info| left_s(now_s, info)) else { continue };
        let lifetime_s = left_s(passed_s, longest).min(LONGEST_LIFETIME_S) as u32;
        let texts = harbor_cap::texts(blocks).into_iter();
        let wordings = Vec::from_iter(texts.map(|(language, text)| Wording { language, text }));
        let (is_open, end_s) = (longest.expires_s.is_none(), longest.expires_s);
        let reach_s = |end_s: Option<i64>| end_s.map(|end_s| end_s.min(now_s + LONGEST_LIFETIME_S));
        match parts.iter_mut().find(|part| {
            (&part.wordings, &part.details, reach_s(part.end_s)) == (&wordings, &details, reach_s(end_s))
        }) {
            Some(part) => {
                part.nodes.extend(nodes);
                part.cautions.extend(cautions);
                part.end_s = part.end_s.max(end_s);
            }
            None => parts.push(Part {
                nodes,
                wordings,
                details,
                cautions,
                start_s: passed_s,
                lifetime_s,
                is_open,
                end_s,
            }),
        }
    }
    parts
}

#[cfg(test)]
mod tests {
    use harbor_region::NodeId;

    use super::*;

    #[test]
    fn a_block_that_draws_no_area_is_for_every_node() {
        let info = |text: &str| Info { paragraphs: vec![text.into()], ..Info::default() };
        let [first, second] = [0, 1].map(NodeId);
        let parts = divide(
            Times::default(),
            &[info("Here"), info("All")],
            &[Some([first].into()), None],
            [first, second].into(),
        );
        let said =
            Vec::from_iter(parts.iter().map(|part| (Vec::from_iter(&part.nodes), &*part.wordings[0].text)));
        assert_eq!(said, [(vec![&first], "Here\n\nAll"), (vec![&second], "All")]);
    }
}
