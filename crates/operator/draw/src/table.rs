//! The table of nodes.

use harbor_region::{NodeId, NodeKind, word_for};
use maud::{Markup, html};

use crate::Scene;

pub struct Row {
    pub node: NodeId,
    pub cells: Vec<Markup>,
}

/// Each name leads to its node on the scene's map. `headings` are those of the rows' cells.
pub fn node_table(scene: &Scene, headings: &[&str], rows: impl IntoIterator<Item = Row>) -> Markup {
    let region = scene.region;
    html! {
        div.scroll.tall tabindex="0" role="region" aria-label="Table of nodes" {
            table.nodes {
                thead { tr { @for heading in ["Node", "Kind"].iter().chain(headings) { th scope="col" { (heading) } } } }
                tbody {
                    @for Row { node, cells } in rows.into_iter().filter(|row| scene.shows(row.node)) {
                        tr {
                            th scope="row" { a href={ "#" (scene.anchor(node)) } { (region.node(node).name) } }
                            td { (word_for(&NodeKind::WORDS, region.node(node).kind)) }
                            @for cell in cells { td { (cell) } }
                        }
                    }
                }
            }
        }
    }
}
