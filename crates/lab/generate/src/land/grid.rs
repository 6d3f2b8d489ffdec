//! Equal, square districts: on a grid, along a branching coast, or all on one frequency.

use harbor_region::{Medium, NodeKind};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{GATEWAYS_EACH, Land};

const DISTRICT_KM: f64 = 8.0;
/// How many of a district's radio nodes also join each neighbour's channel, at most.
const BRIDGES_EACH_BORDER: usize = 4;
/// A district on a grid has up to four borders, and each needs radio nodes of its own.
const MOST_BORDERS: usize = 4;
const MESH_RANGE_KM: f64 = 6.0;

/// A district's square on the map, and the earlier districts that it borders.
struct Plot {
    column: i32,
    row: i32,
    borders: Vec<usize>,
}

impl Land {
    /// A strip about three times as long as it is deep.
    pub fn grid(count: usize, radios_each: usize, rng: &mut ChaCha8Rng) -> Self {
        let rows = ((count as f64 / 3.0).sqrt().round() as usize).max(1);
        let plot = |index: usize| {
            let (west, south) = (index.checked_sub(rows), (!index.is_multiple_of(rows)).then(|| index - 1));
            let borders = west.into_iter().chain(south).collect();
            Plot { column: (index / rows) as i32, row: (index % rows) as i32, borders }
        };
        Self::on_plots(&(0..count).map(plot).collect::<Vec<_>>(), radios_each, rng)
    }

    /// The grid's sites with one modem each, all on one frequency and heard only nearby.
    pub fn mesh(count: usize, radios_each: usize, rng: &mut ChaCha8Rng) -> Self {
        let mut land = Self::grid(count, radios_each, rng);
        land.region.channels.clear();
        let members = land.districts.iter().flat_map(|district| district.homes()).collect();
        land.channel(members).range_km = Some(MESH_RANGE_KM);
        land
    }

    /// A shore with a peninsula at every other district. There is one way between any two districts.
    pub fn coast(count: usize, radios_each: usize, rng: &mut ChaCha8Rng) -> Self {
        let mut plots = vec![Plot { column: 0, row: 0, borders: Vec::new() }];
        let mut shore = 0;
        for column in 1..count as i32 {
            plots.push(Plot { column, row: 0, borders: vec![shore] });
            shore = plots.len() - 1;
            let (length, side) = (column % 2 * rng.random_range(1..=3), if rng.random() { 1 } else { -1 });
            for step in 1..=length {
                plots.push(Plot { column, row: side * step, borders: vec![plots.len() - 1] });
            }
        }
        Self::on_plots(&plots[..count], radios_each, rng)
    }

    /// Fiber joins the relays, and some radio nodes have a second modem on a neighbour's channel.
    fn on_plots(plots: &[Plot], radios_each: usize, rng: &mut ChaCha8Rng) -> Self {
        let (mut land, mut relays) = (Self::empty(), Vec::new());
        for (index, plot) in plots.iter().enumerate() {
            let place = |_: NodeKind| {
                [plot.column, plot.row]
                    .map(|square| (f64::from(square) + rng.random_range(0.05..0.95)) * DISTRICT_KM)
            };
            relays.push(land.add_district(GATEWAYS_EACH, radios_each, place));
            for &other in &plot.borders {
                land.link(Medium::Fiber, relays[other], relays[index], None);
                land.bridge(index, other);
                land.bridge(other, index);
            }
        }
        land
    }

    fn bridge(&mut self, from: usize, to: usize) {
        let district = &mut self.districts[from];
        let each = (district.radios.len() / MOST_BORDERS).clamp(2, BRIDGES_EACH_BORDER);
        let bridges = district.radios.iter().skip(each * district.neighbours.len()).take(each);
        self.region.channels[to].members.extend(bridges);
        district.neighbours.push(to);
    }
}
