//! Which pairs of modems join the islands, on a segment whose members can't all hear each other.
//!
//! Each two neighbouring islands take the way that gets least in the way of the others' ways, in turn, until none
//! changes. It follows from the plan alone, so all nodes agree.

use std::collections::{BTreeMap, BTreeSet};

use harbor_carrier::Segment;
use harbor_region::{IslandId, Plan};

type Pair = (u16, u16);

/// The choices settle in a few rounds. This only ends a cycle.
const MOST_ROUNDS: usize = 12;
/// How much two exchanges are in each other's way, by how many of the four pairs of their ends hear each other. With
/// all four they take turns. With fewer they collide.
const CLASHES: [f32; 5] = [0.0, 1.0, 1.0, 0.7, 0.3];
/// A tie-break is worth at most this many clashes.
const TIE: f32 = 0.05;
/// Any other pair adds one more sender to those who contend, and so counts as this many clashes.
const STRAY: f32 = 2.0;

/// A tree of the chosen pairs. And for each member and each that it reaches, how much an exchange between them would be
/// in the way.
pub(crate) fn choose(plan: &Plan, spec: &Segment) -> (BTreeSet<Pair>, Vec<Vec<f32>>) {
    let Some(hearers) = &spec.hearers else { return Default::default() };
    let heard = |member: u16| hearers[usize::from(member)].iter().copied();
    let hears = |a: u16, b: u16| a == b || hearers[usize::from(a)].binary_search(&b).is_ok();
    let island = |member: u16| plan.island_of(spec.members[usize::from(member)]);
    let is_gateway = |member: u16| plan.islands()[island(member).index()].len() > 1;
    let members = || 0..hearers.len() as u16;

    // Two islands are neighbours if one hop joins them, or else two by way of a lone node and no third island.
    let mut ways = BTreeMap::<_, Vec<Vec<Pair>>>::new();
    for a in members().filter(|&a| is_gateway(a)) {
        for b in heard(a).filter(|&b| is_gateway(b) && island(a) < island(b)) {
            ways.entry((island(a), island(b))).or_default().push(vec![(a, b)]);
        }
    }
    let direct: BTreeSet<_> = ways.keys().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
    for relay in members()
        .filter(|&relay| !is_gateway(relay) && !plan.region.is_guest(spec.members[usize::from(relay)]))
    {
        for a in heard(relay).filter(|&a| is_gateway(a)) {
            for b in heard(relay).filter(|&b| is_gateway(b) && island(a) < island(b)) {
                let ends = (island(a), island(b));
                let mut thirds = direct.range((ends.0, IslandId(0))..).take_while(|it| it.0 == ends.0);
                if !direct.contains(&ends) && !thirds.any(|&(_, third)| direct.contains(&(third, ends.1))) {
                    ways.entry(ends).or_default().push(vec![(a, relay), (relay, b)]);
                }
            }
        }
    }

    let clash = |(a, b): Pair, (c, d): Pair| {
        CLASHES[[(a, c), (a, d), (b, c), (b, d)].into_iter().filter(|&(x, y)| hears(x, y)).count()]
    };
    // Only an exchange with an end in earshot can clash. Each is counted once and in order, so that sums round alike.
    let near = |way: &[Pair], places_by_member: &[Vec<usize>]| {
        let earshot = ends(way).flat_map(|end| heard(end).chain([end]));
        let mut places = Vec::from_iter(earshot.flat_map(|it| &places_by_member[usize::from(it)]).copied());
        places.sort_unstable();
        places.dedup();
        places
    };
    let ways: Vec<_> = ways.into_values().collect();
    let mut ways_at = vec![Vec::new(); hearers.len()];
    let mut chosen: Vec<&[Pair]> = vec![&[]; ways.len()];
    for _ in 0..MOST_ROUNDS {
        let before = chosen.clone();
        for (place, choices) in ways.iter().enumerate() {
            ends(chosen[place]).for_each(|end| ways_at[usize::from(end)].retain(|&it| it != place));
            let cost = |way: &[Pair]| {
                let taken = near(way, &ways_at).into_iter().flat_map(|place| chosen[place]);
                taken.fold(0f32, |sum, &other| sum + way.iter().map(|&pair| clash(pair, other)).sum::<f32>())
            };
            let costs = choices.iter().map(|way| (cost(way), way));
            chosen[place] = costs.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(&[], |(_, way)| way);
            ends(chosen[place]).for_each(|end| ways_at[usize::from(end)].push(place));
        }
        if chosen == before {
            break;
        }
    }
    let chosen: BTreeSet<Pair> = chosen.into_iter().flatten().map(|&(a, b)| (a.min(b), a.max(b))).collect();
    let (pairs, mut pairs_at) = (Vec::from_iter(chosen.iter().copied()), vec![Vec::new(); hearers.len()]);
    for (place, &pair) in pairs.iter().enumerate() {
        ends(&[pair]).for_each(|end| pairs_at[usize::from(end)].push(place));
    }
    let crowd = |a: u16, b: u16| {
        let pair = (a.min(b), a.max(b));
        // Both ways of a pair cost the same, and a hash keeps two pairs from it.
        let tie = (u32::from(pair.0) * 7919 + u32::from(pair.1) * 104_729) % 97;
        let stray = if chosen.contains(&pair) { 0.0 } else { STRAY };
        let clashes = near(&[pair], &pairs_at).into_iter().map(|place| clash(pair, pairs[place]));
        clashes.sum::<f32>() + stray + TIE * tie as f32 / 97.0
    };
    let crowds = members().map(|a| heard(a).map(|b| crowd(a, b)).collect()).collect();
    (spanning(&chosen, island), crowds)
}

fn ends(way: &[Pair]) -> impl Iterator<Item = u16> {
    way.iter().flat_map(|&(a, b)| [a, b])
}

/// Just enough of the pairs to join all the islands that they join, each by its shortest way to the most central.
fn spanning(pairs: &BTreeSet<Pair>, island: impl Fn(u16) -> IslandId) -> BTreeSet<Pair> {
    let mut borders = BTreeMap::<_, Vec<_>>::new();
    for &(a, b) in pairs {
        borders.entry(island(a)).or_default().push((island(b), (a, b)));
        borders.entry(island(b)).or_default().push((island(a), (a, b)));
    }
    // Breadth first: each island that it reaches, with its depth and the pair that leads there.
    let search = |root| {
        let (mut found, mut seen, mut next) = (vec![(root, 0, None)], BTreeSet::from([root]), 0);
        while let Some(&(from, depth, _)) = found.get(next) {
            let new = borders[&from].iter().filter(|(to, _)| seen.insert(*to));
            found.extend(new.map(|&(to, pair)| (to, depth + 1, Some(pair))));
            next += 1;
        }
        found
    };
    let mut trees = Vec::from_iter(borders.keys().map(|&root| search(root)));
    trees.sort_by_cached_key(|tree| tree.iter().map(|&(_, depth, _)| depth).sum::<usize>());
    let mut joined = BTreeSet::new();
    trees
        .into_iter()
        .flatten()
        .filter(|&(island, ..)| joined.insert(island))
        .filter_map(|(.., pair)| pair)
        .collect()
}
