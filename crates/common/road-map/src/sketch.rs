//! A made-up map for the demo and the tests: a street grid round each place, roads between them, and a shore.

use std::f64::consts::PI;
use std::io::Cursor;

use harbor_region::Position;
use mvt::{GeomEncoder, GeomType, Tile};
use pmtiles::{PmTilesWriter, TileCoord, TileType};

/// Kilometres east and north.
type Point = [f64; 2];

/// Its lines are few and straight, so a closer look needs no more tiles.
const MOST_ZOOM: u8 = 12;
const EXTENT: u32 = 4096;
const BLOCK_KM: f64 = 0.15;
const MARGIN_KM: f64 = 4.0;
const STREETS: [&str; 5] = ["Mill Street", "Church Street", "Main Street", "School Street", "Water Street"];
const AVENUES: [&str; 5] = ["Ash Avenue", "Birch Avenue", "Cedar Avenue", "Elm Avenue", "Oak Avenue"];
const METADATA: &str = r#"{"attribution":"A made-up map","vector_layers":[{"id":"water"},{"id":"roads"}]}"#;

/// In the layers and words of Protomaps.
struct Shape {
    layer: &'static str,
    kind: &'static str,
    name: String,
    points: Vec<Point>,
}

/// A PMTiles file, for places on the grid whose origin this is.
pub fn sketch(origin: Position, places: &[(&str, Point)]) -> anyhow::Result<Vec<u8>> {
    let along = |axis: usize| places.iter().map(move |(_, at)| at[axis]);
    let [west, south] = [0, 1].map(|axis| along(axis).fold(f64::MAX, f64::min) - MARGIN_KM);
    let [east, north] = [0, 1].map(|axis| along(axis).fold(f64::MIN, f64::max) + MARGIN_KM);
    let shore = (0..=24).map(|step| f64::from(step) / 24.0);
    let shore =
        shore.map(|part| [west + part * (east - west), south + MARGIN_KM - 1.0 + 0.3 * (14.0 * part).sin()]);
    let points = shore.chain([[east, south], [west, south]]).collect();
    let mut shapes = vec![Shape { layer: "water", kind: "ocean", name: String::new(), points }];
    shapes.extend(roads(places));

    let [low, high] = [[west, south], [east, north]].map(|corner| origin.at(corner));
    let mut file = Cursor::new(Vec::new());
    let mut writer = PmTilesWriter::new(TileType::Mvt)
        .max_zoom(MOST_ZOOM)
        .bounds(low.longitude, low.latitude, high.longitude, high.latitude)
        .metadata(METADATA)
        .create(&mut file)?;
    for zoom in 0..=MOST_ZOOM {
        let [[left, bottom], [right, top]] = [low, high].map(|it| in_tiles(it, zoom).map(|at| at as u32));
        for (x, y) in (left..=right).flat_map(|x| (top..=bottom).map(move |y| (x, y))) {
            let place = |point| {
                let [across, down] = in_tiles(origin.at(point), zoom);
                [across - f64::from(x), down - f64::from(y)].map(|part| part * f64::from(EXTENT))
            };
            writer.add_tile(TileCoord::new(zoom, x, y)?, &tile(&shapes, place)?)?;
        }
    }
    writer.finalize()?;
    Ok(file.into_inner())
}

/// Each place is joined to the nearest of those before it.
fn roads(places: &[(&str, Point)]) -> Vec<Shape> {
    let road = |kind, name: &str, points: &[Point]| Shape {
        layer: "roads",
        kind,
        name: name.into(),
        points: points.into(),
    };
    let mut roads = Vec::new();
    for (count, &(name, [x, y])) in places.iter().enumerate() {
        for (block, (street, avenue)) in (-2..).zip(STREETS.into_iter().zip(AVENUES)) {
            let (off, reach) = (f64::from(block) * BLOCK_KM, 2.5 * BLOCK_KM);
            roads.push(road("minor_road", street, &[[x - reach, y + off], [x + reach, y + off]]));
            roads.push(road("minor_road", avenue, &[[x + off, y - reach], [x + off, y + reach]]));
        }
        let gap = |[other_x, other_y]: &Point| (other_x - x).hypot(other_y - y);
        let nearest = places[..count].iter().map(|it| it.1).min_by(|a, b| gap(a).total_cmp(&gap(b)));
        roads.extend(nearest.map(|from| road("major_road", &format!("{name} road"), &[from, [x, y]])));
    }
    roads
}

/// Web Mercator, counted in the tiles of this zoom.
fn in_tiles(Position { latitude, longitude }: Position, zoom: u8) -> [f64; 2] {
    let down = 0.5 - latitude.to_radians().tan().asinh() / (2.0 * PI);
    [0.5 + longitude / 360.0, down].map(|part| part * f64::from(1 << zoom))
}

/// It has every shape, as a reader cuts them at its edges.
fn tile(shapes: &[Shape], place: impl Fn(Point) -> Point) -> anyhow::Result<Vec<u8>> {
    let mut tile = Tile::new(EXTENT);
    for (name, form) in [("water", GeomType::Polygon), ("roads", GeomType::Linestring)] {
        let mut layer = tile.create_layer(name);
        for shape in shapes.iter().filter(|it| it.layer == name) {
            let mut points = Vec::from_iter(shape.points.iter().map(|&point| place(point).map(f64::round)));
            points.dedup();
            if points.len() >= shape.points.len().min(3) {
                let outline =
                    points.into_iter().try_fold(GeomEncoder::new(form), |it, [x, y]| it.point(x, y))?;
                let mut feature = layer.into_feature(outline.encode()?);
                feature.add_tag_string("kind", shape.kind);
                feature.add_tag_string("name", &shape.name);
                layer = feature.into_layer();
            }
        }
        tile.add_layer(layer)?;
    }
    Ok(tile.to_bytes()?)
}
