//! The `<area>`s of a block.

use harbor_region::FileError;

use crate::element::Element;
use crate::{Info, Omissions, Outlines, Shape};

/// A geocode by which Europe's weather services draw a hole in an area.
const HOLE: &str = "EXCLUDE_POLYGON";
const POLYGON: &str = "three or more points such as 41.52,-70.67, latitude first";

/// A block with nothing but its areas.
pub fn read(info: Element, outlines: Outlines, omissions: &mut Omissions) -> Result<Info, FileError> {
    let (mut places, mut codes) = (Vec::new(), Vec::new());
    for area in info.children("area") {
        let values =
            || area.children("geocode").filter(|it| !it.is_named(HOLE)).flat_map(|it| it.children("value"));
        places.extend(area.children("areaDesc").chain(values()).map(Element::text));
        codes.extend(values().map(Element::text));
    }
    let shapes = match shapes(info, omissions) {
        Err(_) if outlines == Outlines::Overruled => Vec::new(),
        shapes => shapes?,
    };
    Ok(Info { places, codes, shapes, ..Info::default() })
}

/// None if any area draws nothing.
fn shapes(info: Element, omissions: &mut Omissions) -> Result<Vec<Shape>, FileError> {
    let (mut shapes, mut slivers, mut is_drawn) = (Vec::new(), Vec::new(), true);
    for area in info.children("area") {
        let holes =
            area.children("geocode").filter(|it| it.is_named(HOLE)).flat_map(|it| it.children("value"));
        let holes = holes.map(corners).collect::<Result<Vec<_>, _>>()?;
        let before = shapes.len();
        for element in area.children("polygon") {
            let corners = corners(element)?;
            slivers.extend((corners.len() < 3).then_some(element));
            shapes.push(Shape::Polygon(corners));
        }
        for element in area.children("circle") {
            shapes.push(circle(element)?);
        }
        is_drawn &= shapes.len() > before;
        if !holes.is_empty() {
            let outlines = shapes.split_off(before);
            omissions.unheeded.extend(outlines.is_empty().then(|| format!("<geocode> {HOLE}")));
            let points = outlines.len() * holes.iter().map(Vec::len).sum::<usize>();
            if points > Shape::MOST_POINTS {
                return Err(area.error(format!(
                    "an area's holes may have at most {} points, once for each outline",
                    Shape::MOST_POINTS
                )));
            }
            let holed = |outline| Shape::Holed { outline: Box::new(outline), holes: holes.clone() };
            shapes.extend(outlines.into_iter().map(holed));
        }
    }
    // A tool that simplifies a map leaves some. One that stands alone is more likely the corners of a box.
    match slivers.first() {
        Some(first) if slivers.len() == shapes.len() => return Err(first.expected(POLYGON)),
        first => omissions.sliver_line = omissions.sliver_line.or(first.map(|it| it.line())),
    }
    shapes.retain(|_| is_drawn);
    Ok(shapes)
}

/// All its numbers, whether commas or spaces part them.
fn numbers(element: Element) -> Option<Vec<f64>> {
    let text = element.text();
    let words = text.split(|c: char| c == ',' || c.is_whitespace()).filter(|word| !word.is_empty());
    words.map(|word| word.parse().ok().filter(|number: &f64| number.is_finite())).collect()
}

fn is_on_earth(&[latitude, longitude]: &[f64; 2]) -> bool {
    latitude.abs() <= 90.0 && longitude.abs() <= 180.0
}

fn corners(element: Element) -> Result<Vec<[f64; 2]>, FileError> {
    // A third number in a point, or a decimal comma, would shift all the rest.
    let has_pairs = |numbers: &Vec<f64>| numbers.len() == 2 * element.text().matches(',').count();
    match numbers(element).filter(has_pairs).as_deref().map(<[f64]>::as_chunks) {
        Some((corners @ [_, ..], [])) if corners.iter().all(is_on_earth) => Ok(corners.to_vec()),
        _ => Err(element.expected(POLYGON)),
    }
}

fn circle(element: Element) -> Result<Shape, FileError> {
    match numbers(element).as_deref() {
        Some(&[latitude, longitude, km]) if km >= 0.0 && is_on_earth(&[latitude, longitude]) => {
            Ok(Shape::Circle { centre: [latitude, longitude], km })
        }
        _ => Err(element.expected("a point and a radius in km, such as 41.52,-70.67 5")),
    }
}
