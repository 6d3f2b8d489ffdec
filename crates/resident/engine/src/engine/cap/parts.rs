//! From a CAP message's `<info>` blocks to one alert for each part of the region that has its own words.

use std::collections::BTreeMap;

use harbor_cap::{Info, Message};

use super::history::Nodes;
use crate::api::{Problem, Shape, Wording};
use crate::engine::{Region, area};

/// For a block that has no `expires`.
const DEFAULT_LIFETIME_S: i64 = 86_400;
/// The clocks of the tool that wrote a file and of this device may differ by this much.
pub const CLOCK_SLACK_S: i64 = 300;

pub struct Part {
    pub nodes: Nodes,
    pub wordings: Vec<Wording>,
    pub lifetime_s: u32,
    /// The file gives it no end, so its lifetime counts from its issue.
    pub is_open: bool,
    /// The end that the file gives it, which may be later than its lifetime reaches.
    pub end_s: Option<i64>,
}

pub fn shapes(info: &Info) -> Vec<Shape> {
    let shape = |shape| match shape {
        harbor_cap::Shape::Circle { centre, km } => Shape::Circle { centre, km },
        harbor_cap::Shape::Polygon(corners) => Shape::Polygon(corners),
    };
    info.shapes.iter().cloned().map(shape).collect()
}

/// The nodes of each block, if it draws its area.
pub fn locate(region: &Region, infos: &[Info], everywhere: bool) -> Result<Vec<Option<Nodes>>, Problem> {
    let mut areas: Vec<Option<Nodes>> = Vec::new();
    for info in infos {
        // Each language repeats the outline.
        let twin = infos.iter().zip(&areas).find(|(other, _)| other.shapes == info.shapes);
        areas.push(match twin {
            _ if everywhere => Some(region.warnable().collect()),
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
pub fn fill_in_expiry([now_s, latest_s]: [i64; 2], message: &mut Message, areas: &[Option<Nodes>]) {
    let end_s =
        message.name.sent_s.map(|sent_s| sent_s + harbor_alert::LONGEST_LIFETIME.as_secs().cast_signed());
    let blocks = || message.infos.iter().zip(areas);
    let expiry = |(info, area): (&Info, &Option<Nodes>)| {
        let is_dated = |it: &Info| it.language.eq_ignore_ascii_case(&info.language) && it.expires_s.is_some();
        let meets =
            |other: &Option<Nodes>| area.as_ref().zip(other.as_ref()).is_none_or(|(a, b)| !a.is_disjoint(b));
        let originals = blocks().filter(|(_, other)| meets(other) && !message.infos.iter().any(is_dated));
        let inherited_s = originals.filter_map(|(other, _)| other.expires_s).max();
        let disputed_s = end_s.filter(|&end_s| end_s < latest_s).map(|_| now_s + DEFAULT_LIFETIME_S);
        info.expires_s.or(inherited_s).or(end_s.filter(|&end_s| end_s < now_s)).or(disputed_s)
    };
    let expiries = Vec::from_iter(blocks().map(expiry));
    message.infos.iter_mut().zip(expiries).for_each(|(info, expires_s)| info.expires_s = expires_s);
}

pub fn left_s(now_s: i64, info: &Info) -> i64 {
    info.expires_s.map_or(DEFAULT_LIFETIME_S, |expires_s| expires_s - now_s)
}

/// What the blocks that are in effect say to these nodes.
pub fn divide(now_s: i64, infos: &[Info], areas: &[Option<Nodes>], nodes: Nodes) -> Vec<Part> {
    let mut audiences = BTreeMap::<Vec<usize>, Nodes>::new();
    for node in nodes {
        let applies = |&place: &usize| {
            left_s(now_s, &infos[place]) > 0
                && early_minutes(now_s, &infos[place]).is_none()
                && areas[place].as_ref().is_none_or(|area| area.contains(&node))
        };
        audiences.entry((0..infos.len()).filter(applies).collect()).or_default().insert(node);
    }
    let mut parts: Vec<Part> = Vec::new();
    for (places, nodes) in audiences {
        let blocks = places.iter().map(|&place| &infos[place]);
        let Some(longest) = blocks.clone().max_by_key(|info| info.expires_s) else { continue };
        let lifetime_s =
            left_s(now_s, longest).min(harbor_alert::LONGEST_LIFETIME.as_secs().cast_signed()) as u32;
        let texts = harbor_cap::texts(blocks).into_iter();
        let wordings = Vec::from_iter(texts.map(|(language, text)| Wording { language, text }));
        let (is_open, end_s) = (longest.expires_s.is_none(), longest.expires_s);
        let said = (&wordings, lifetime_s, is_open);
        match parts.iter_mut().find(|part| (&part.wordings, part.lifetime_s, part.is_open) == said) {
            Some(part) => {
                part.nodes.extend(nodes);
                part.end_s = part.end_s.max(end_s);
            }
            None => parts.push(Part { nodes, wordings, lifetime_s, is_open, end_s }),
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
        let parts =
            divide(0, &[info("Here"), info("All")], &[Some([first].into()), None], [first, second].into());
        let said =
            Vec::from_iter(parts.iter().map(|part| (Vec::from_iter(&part.nodes), &*part.wordings[0].text)));
        assert_eq!(said, [(vec![&first], "Here\n\nAll"), (vec![&second], "All")]);
    }
}
