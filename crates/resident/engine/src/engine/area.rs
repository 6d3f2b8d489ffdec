//! From the shapes that an alerter draws to the nodes whose residents are warned.

use std::collections::BTreeSet;

use harbor_alert::Area;
use harbor_region::{NodeId, Position};

use super::Region;
use crate::api::{Problem, Shape};

/// People inside a shape may use a node that is a walk outside it, and a needless warning is the lesser harm.
pub(super) const MARGIN_KM: f64 = 2.0;
/// Of one area. A rocky coast's outline, as surveyors draw it, has fewer.
const MOST_POINTS: usize = 1_000_000;
pub(super) const NO_GATEWAY: &str = "this area is not near any gateway of the region";

/// Kilometres east and north on the plan's grid.
type Point = [f64; 2];

/// The points within `km` of a polygon, which may have one corner only.
pub(super) struct Zone {
    edges: Vec<[Point; 2]>,
    km: f64,
    /// Each leaves out what is inside it, and not near its edge.
    holes: Vec<Zone>,
}

pub(super) fn resolve(region: &Region, shapes: &[Shape]) -> Result<Area, Problem> {
    let nodes = nodes_in(region, shapes)?;
    if nodes.is_empty() && !shapes.is_empty() {
        return Err(Problem::invalid(NO_GATEWAY));
    }
    Ok(if nodes.len() == region.warnable().count() { Area::default() } else { Area::from_iter(nodes) })
}

pub(super) fn nodes_in(region: &Region, shapes: &[Shape]) -> Result<BTreeSet<NodeId>, Problem> {
    let (mut nodes, mut drawn) = (BTreeSet::new(), Vec::new());
    for shape in shapes {
        match shape {
            // Others may be at the same spot, as all are in a plan that gives no places.
            Shape::Near { node, km } if *km <= 0.0 => _ = nodes.insert(region.warnable_named(node)?),
            Shape::Near { .. }
                if region.homes().count() > 1 && region.homes().all(|it| place(region, it) == [0.0; 2]) =>
            {
                return Err(Problem::invalid(
                    "the plan doesn’t say where its gateways are, so name each one instead",
                ));
            }
            _ => drawn.push(shape.clone()),
        }
    }
    let zones = zones(region, &drawn, MARGIN_KM)?;
    nodes.extend(
        region.warnable().filter(|&node| zones.iter().any(|zone| zone.contains(place(region, node)))),
    );
    Ok(nodes)
}

pub(super) fn zones(region: &Region, shapes: &[Shape], margin_km: f64) -> Result<Vec<Zone>, Problem> {
    if shapes.iter().map(points).sum::<usize>() > MOST_POINTS {
        return Err(Problem::invalid(format_args!("an area may have at most {MOST_POINTS} points")));
    }
    shapes.iter().map(|shape| zone(region, shape, margin_km)).collect()
}

fn points(shape: &Shape) -> usize {
    match shape {
        Shape::Polygon(corners) => corners.len(),
        Shape::Holed { outline, holes } => points(outline) + holes.iter().map(Vec::len).sum::<usize>(),
        Shape::Near { .. } | Shape::Circle { .. } => 1,
    }
}

pub(super) fn place(region: &Region, node: NodeId) -> Point {
    let node = region.plan.region.node(node);
    [node.x_km, node.y_km]
}

fn zone(region: &Region, shape: &Shape, margin_km: f64) -> Result<Zone, Problem> {
    let on_grid = |&[latitude, longitude]: &[f64; 2]| match region.plan.region.origin {
        Some(origin) => Ok(Position { latitude, longitude }.on_grid(origin)),
        None => Err(Problem::invalid(
            "the plan doesn’t say where the region is on Earth, so name gateways instead",
        )),
    };
    let polygon = |corners: &Vec<[f64; 2]>| {
        Ok::<_, Problem>(Zone::new(&corners.iter().map(on_grid).collect::<Result<Vec<_>, _>>()?, margin_km))
    };
    Ok(match shape {
        Shape::Near { node, km } => Zone::new(&[place(region, region.warnable_named(node)?)], km.max(0.0)),
        Shape::Circle { centre, km } => Zone::new(&[on_grid(centre)?], km + margin_km),
        Shape::Polygon(corners) => polygon(corners)?,
        Shape::Holed { outline, holes } => {
            let mut zone = zone(region, outline, margin_km)?;
            for hole in holes.iter().map(polygon) {
                // An outline may be an island in another's hole.
                let hole = hole?;
                let is_island = zone.edges.iter().all(|&[corner, _]| hole.surrounds(corner));
                zone.holes.extend((!is_island || matches!(**outline, Shape::Circle { .. })).then_some(hole));
            }
            zone
        }
    })
}

impl Zone {
    fn new(corners: &[Point], km: f64) -> Self {
        let ends = corners.iter().zip(corners.iter().cycle().skip(1));
        Self { edges: ends.map(|(&from, &to)| [from, to]).collect(), km, holes: Vec::new() }
    }

    /// The edges that bear on a point which is within `reach_km` north or south of `y`.
    fn level_with(&self, y: f64, reach_km: f64) -> impl Iterator<Item = [Point; 2]> {
        let km = self.km + reach_km;
        self.edges
            .iter()
            .copied()
            .filter(move |&[[_, ay], [_, by]]| ay.min(by) - y <= km && y - ay.max(by) <= km)
    }

    /// A zone that is quicker to ask, and the same for such points.
    #[cfg(feature = "cap")]
    pub fn band(&self, y: f64, reach_km: f64) -> Self {
        let holes = self.holes.iter().map(|hole| hole.band(y, reach_km)).collect();
        Self { edges: self.level_with(y, reach_km).collect(), km: self.km, holes }
    }

    pub fn contains(&self, point: Point) -> bool {
        (self.surrounds(point) || self.borders(point))
            && !self.holes.iter().any(|hole| hole.surrounds(point) && !hole.borders(point))
    }

    /// By the even-odd rule.
    fn surrounds(&self, [x, y]: Point) -> bool {
        let is_crossed = |&[[ax, ay], [bx, by]]: &[Point; 2]| {
            (ay > y) != (by > y) && x < ax + (y - ay) / (by - ay) * (bx - ax)
        };
        self.level_with(y, 0.0).filter(is_crossed).count() % 2 == 1
    }

    fn borders(&self, [x, y]: Point) -> bool {
        let is_near = |[[ax, ay], [bx, by]]: [Point; 2]| {
            let (dx, dy) = (bx - ax, by - ay);
            let along = (((x - ax) * dx + (y - ay) * dy) / (dx * dx + dy * dy).max(f64::MIN_POSITIVE))
                .clamp(0.0, 1.0);
            (ax + along * dx - x).powi(2) + (ay + along * dy - y).powi(2) <= self.km.powi(2)
        };
        self.level_with(y, 0.0).any(is_near)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_holds_what_is_inside_or_within_its_margin() {
        let notched = Zone::new(&[[0.0, 0.0], [20.0, 0.0], [20.0, 20.0], [10.0, 5.0], [0.0, 20.0]], 2.0);
        let points = [[10.0, 2.5], [21.9, 10.0], [10.0, 15.0], [22.1, 10.0], [-1.5, -1.5]];
        assert_eq!(points.map(|point| notched.contains(point)), [true, true, false, false, false]);
        let spot = Zone::new(&[[3.0, 4.0]], 0.0);
        assert_eq!([[3.0, 4.0], [3.0, 4.1]].map(|point| spot.contains(point)), [true, false]);
    }
}
