//! What a desk has in a real storm, made up for `--stay`: calls of each rank, notices and a road map.

use std::path::Path;

use harbor_desktop::api::{CallDetails, Command, Degrees, Label, Message, Need, NoticeDraft, NoticeKind};
use harbor_desktop::{Folder, Session};
use harbor_region::{Node, NodeKind, Position, Region};

/// The village is made up, and so is its place on Earth.
pub(super) const ORIGIN: Position = Position { latitude: 41.5, longitude: -71.3 };
/// On the main street of the caller's gateway.
const EAST_KM: f64 = 0.22;

/// The worst comes last, and a desk lists it first.
pub(super) const CALLS: [(&str, Option<Need>, &str); 3] = [
    ("Bo", Some(Need::Supplies), "We have no drinking water left"),
    ("Cy", None, "A tree has come through the roof. Nobody is hurt"),
    ("Rosa", Some(Need::Life), "The water is at the door, and my father can't walk"),
];
const NOTICES: [(NoticeKind, &str, &str, &str); 3] = [
    (NoticeKind::Water, "Town Hall", "8 am to 6 pm", "Bring a jug"),
    (NoticeKind::Shelter, "The school", "All day and night", "Pets are welcome"),
    (NoticeKind::RoadClosed, "Water Street", "", "It is flooded below Elm Avenue"),
];

pub(super) fn call(
    session: &mut Session,
    home: &Node,
    need: Option<Need>,
    words: &str,
) -> anyhow::Result<()> {
    let Position { latitude, longitude } = ORIGIN.at([home.x_km + EAST_KM, home.y_km]);
    let (position, details) =
        (Some(Degrees { latitude, longitude }), CallDetails { need, ..CallDetails::default() });
    let call =
        Command::Call { label: Label::random(), words: words.into(), with_name: true, position, details };
    session.call::<Message>(&call).map(drop)
}

pub(super) fn post_notices(desk: &mut Session) -> anyhow::Result<()> {
    NOTICES.into_iter().try_for_each(|(kind, place, hours, text)| {
        let [place, hours, text] = [place, hours, text].map(String::from);
        desk.call(&Command::PostNotice {
            draft: NoticeDraft { kind, place, near: None, hours, text, lifetime_s: 86_400 },
        })
    })
}

/// A copy goes to `out`, for `harbor watch --map`.
pub(super) fn draw_map(region: &Region, desk: &Folder, out: &Path) -> anyhow::Result<()> {
    let gateways = region.nodes.iter().filter(|node| node.kind == NodeKind::Gateway);
    let map =
        harbor_road_map::sketch(ORIGIN, &Vec::from_iter(gateways.map(|it| (&*it.name, [it.x_km, it.y_km]))))?;
    for path in [desk.road_map(), out.join(harbor_road_map::FILE_NAME)] {
        std::fs::write(path, &map)?;
    }
    Ok(())
}
