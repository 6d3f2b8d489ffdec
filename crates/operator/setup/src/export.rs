//! Writes a region as GeoJSON, for a mapping program.

use geojson::{Feature, FeatureCollection, Geometry, GeometryValue};
use harbor_region::{Medium, NodeId, NodeKind, Position, Survey, word_for};
use serde_json::{Value, json};

/// About a decimetre.
const STEPS_A_DEGREE: f64 = 1e6;

/// Nodes are points, links are lines, and a channel is its members' points. Guests and revoked nodes are left out.
/// A region on a flat grid needs `origin`, the place of its (0, 0), and without one gives `None`.
pub fn to_geojson(survey: &Survey, origin: Option<Position>) -> Option<String> {
    let region = &survey.region;
    let place = |id: NodeId| {
        let on_grid = || Some(origin?.at([region.node(id).x_km, region.node(id).y_km]));
        let position = survey.positions.get(id.index()).copied().or_else(on_grid)?;
        Some(
            [position.longitude, position.latitude]
                .map(|degrees| (degrees * STEPS_A_DEGREE).round() / STEPS_A_DEGREE),
        )
    };
    let places: Vec<_> = region.node_ids().map(place).collect::<Option<_>>()?;
    let (is_live, place) =
        (|id: &NodeId| !region.node(*id).revoked && !region.is_guest(*id), |id: NodeId| places[id.index()]);
    let name = |id: NodeId| &region.node(id).name;

    let nodes = region.node_ids().filter(is_live).map(|id| {
        let channels = region.channels.iter().filter(|channel| channel.members.contains(&id));
        let properties = json!({
            "name": name(id),
            "kind": word_for(&NodeKind::WORDS, region.node(id).kind),
            "residents": survey.residents[id.index()],
            "dispatch": survey.premises[id.index()].is_dispatch,
            "height_m": survey.premises[id.index()].height_m,
            "range_km": survey.premises[id.index()].range_km,
            "antenna_dbi": survey.premises[id.index()].antenna.map(|antenna| antenna.gain_dbi),
            "cable_loss_db": survey.premises[id.index()].antenna.map(|antenna| antenna.cable_loss_db),
            "host": region.node(id).site.address,
            "channels": Vec::from_iter(channels.map(|channel| &*channel.name)).join("; "),
        });
        feature(GeometryValue::new_point(place(id)), properties)
    });
    let links = region.links.iter().filter(|link| is_live(&link.a) && is_live(&link.b)).map(|link| {
        let (carrier, [a, b]) = (word_for(&Medium::WORDS, link.medium), [link.a, link.b].map(name));
        let properties =
            json!({ "name": link.name, "carrier": carrier, "a": a, "b": b, "rate_bps": link.rate_bps });
        feature(GeometryValue::new_line_string([link.a, link.b].map(place)), properties)
    });
    let channels = region.channels.iter().map(|channel| {
        let properties = json!({
            "name": channel.name,
            "carrier": "radio",
            "frequency_hz": channel.lora().map(|tuning| tuning.frequency_hz),
            "rate_bps": channel.rate_bps,
            "duty": channel.duty,
            "range_km": channel.range_km,
        });
        feature(
            GeometryValue::new_multi_point(channel.members.iter().copied().filter(is_live).map(place)),
            properties,
        )
    });
    Some(format!("{}\n", FeatureCollection::new(nodes.chain(links).chain(channels))))
}

fn feature(geometry: GeometryValue, properties: Value) -> Feature {
    Feature {
        geometry: Some(Geometry::new(geometry)),
        properties: properties.as_object().cloned(),
        ..Feature::default()
    }
}
