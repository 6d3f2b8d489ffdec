//! Where things go on the map: nodes, and the names that fit.

use harbor_region::{Node, NodeId, NodeKind, Position, Region};

pub type Point = (f64, f64);

/// In the drawing's units, which are about pixels on a laptop.
pub const WIDTH: f64 = 1100.0;
const TALLEST: f64 = 680.0;
const SHORTEST: f64 = 200.0;
/// Room for a node's halo and name.
const MARGIN: f64 = 48.0;
/// A region of one spot is drawn as if it were this wide.
const LEAST_EXTENT_KM: f64 = 0.01;
/// A name's size in the style sheet's font, erring large.
const LETTER: Point = (6.6, 13.0);
/// With more nodes than this in view, names would hide the network. Tooltips still have them.
const MOST_NAMED_NODES: usize = 120;
/// The style sheet has a rule for each.
pub const ZOOMS: [u8; 4] = [1, 2, 4, 8];

pub struct Name {
    pub node: NodeId,
    pub least_zoom: u8,
    /// From the node to the name's middle, whatever the zoom.
    pub offset: Point,
}

pub struct Layout {
    pub height: f64,
    pub units_per_km: f64,
    /// On the plan's grid.
    pub middle_km: Point,
    /// A gateway's radius. Marks shrink as the map gets crowded.
    pub mark: f64,
    places: Vec<Point>,
}

impl Layout {
    /// North is up, and both axes have one scale.
    pub fn of(region: &Region) -> Self {
        let is_local = |node: &&Node| node.x_km.hypot(node.y_km) <= Position::FARTHEST_KM;
        // A relay in another part of the world would shrink the county to a dot, so it stands at the edge.
        let local = region
            .nodes
            .iter()
            .filter(|node| node.kind != NodeKind::Relay || region.origin.is_none() || is_local(node));
        let (middle_x, width_km) = extent(local.clone().map(|node| node.x_km));
        let (middle_y, height_km) = extent(local.map(|node| node.y_km));
        let tallest = TALLEST.min(SHORTEST + 20.0 * region.nodes.len() as f64);
        let units_per_km = ((WIDTH - 2.0 * MARGIN) / width_km).min((tallest - 2.0 * MARGIN) / height_km);
        let height = (height_km * units_per_km + 2.0 * MARGIN).max(SHORTEST).round();
        let places = region.nodes.iter().map(|node| {
            let (east_km, north_km) = (node.x_km - middle_x, node.y_km - middle_y);
            let within = |place: f64, size: f64| place.clamp(MARGIN / 2.0, size - MARGIN / 2.0);
            (
                within(WIDTH / 2.0 + east_km * units_per_km, WIDTH),
                within(height / 2.0 - north_km * units_per_km, height),
            )
        });
        let spacing = (WIDTH * height / region.nodes.len().max(1) as f64).sqrt();
        Self {
            height,
            units_per_km,
            middle_km: (middle_x, middle_y),
            mark: (spacing / 6.5).clamp(1.5, 7.0),
            places: places.collect(),
        }
    }

    pub fn place(&self, node: NodeId) -> Point {
        self.places[node.index()]
    }

    /// Each name that can stand beside its node, at some zoom, without covering another name or node.
    pub fn names(&self, region: &Region, mut nodes: Vec<NodeId>) -> Vec<Name> {
        nodes.sort_by_key(|&id| region.node(id).kind == NodeKind::Radio);
        let (mut names, mut unnamed) = (Vec::<Name>::new(), nodes.clone());
        let half = |id| (LETTER.0 * region.node(id).name.chars().count() as f64 / 2.0, LETTER.1 / 2.0);
        for zoom in
            ZOOMS.into_iter().filter(|&zoom| nodes.len() <= MOST_NAMED_NODES * usize::from(zoom).pow(2))
        {
            let scale = f64::from(zoom);
            let at = |id, offset: Point| {
                (self.place(id).0 * scale + offset.0, self.place(id).1 * scale + offset.1)
            };
            let mut taken =
                Vec::from_iter(nodes.iter().map(|&id| (at(id, (0.0, 0.0)), (self.mark, self.mark))));
            taken.extend(names.iter().map(|name| (at(name.node, name.offset), half(name.node))));
            unnamed.retain(|&node| {
                let (half, gap) = (half(node), self.mark + 4.0);
                let fits = |offset: &Point| {
                    let middle = at(node, *offset);
                    let is_clear = |(other, reach): &(Point, Point)| {
                        (middle.0 - other.0).abs() >= half.0 + reach.0
                            || (middle.1 - other.1).abs() >= half.1 + reach.1
                    };
                    (half.0..WIDTH * scale - half.0).contains(&middle.0) && taken.iter().all(is_clear)
                };
                let (across, down) = (half.0 + gap, half.1 + gap);
                let found = [(0.0, down), (0.0, -down), (across, 0.0), (-across, 0.0)].into_iter().find(fits);
                taken.extend(found.map(|offset| (at(node, offset), half)));
                names.extend(found.map(|offset| Name { node, least_zoom: zoom, offset }));
                found.is_none()
            });
        }
        names
    }
}

/// The middle of some coordinates, and how far they spread.
fn extent(values_km: impl Iterator<Item = f64> + Clone) -> (f64, f64) {
    let [least, most] = [f64::min, f64::max].map(|pick| values_km.clone().reduce(pick).unwrap_or(0.0));
    (least.midpoint(most), (most - least).max(LEAST_EXTENT_KM))
}
