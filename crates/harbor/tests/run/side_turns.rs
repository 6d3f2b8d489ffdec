//! Side turns between real nodes, on the real drivers.

use std::sync::{Arc, Mutex};

use harbor_region::{ModemKind, NodeId};
use harbor_run::{News, Run};
use harbor_scenario::{Action, StartDisk};

use crate::hamlet::Hamlet;

const EAST: NodeId = NodeId(0);
const WEST: NodeId = NodeId(1);
const FARM: NodeId = NodeId(2);

/// All the mail is Cai's, so a full frame aside is the farm's, and a turn is then under way. At the first its sender
/// dies, and at a later one both gateways, one of which is receiving it.
fn play(kind: ModemKind) -> anyhow::Result<()> {
    let send = |id| {
        format!(
            r#"{{"t": 0, "do": "send", "id": {id}, "from": "cai", "to": "ana", "class": "normal", "bytes": 2000}}"#
        )
    };
    let timeline = Vec::from_iter((1..=8).map(send)).join("\n");
    let mut hamlet = Hamlet::new(&format!("{timeline}\n{}", r#"{"t": 600, "do": "end"}"#))?;
    let region = &mut hamlet.scenario.region;
    region.equip(kind);
    region.give_sides(2);
    (region.channels[0].duty, region.channels[0].range_km) = (0.1, Some(20.0));

    let run = Run::new(hamlet.options("out", None));
    let (controls, aside) = (run.controls(), Arc::new(Mutex::new(0)));
    let counted = Arc::clone(&aside);
    let watcher = move |news: News| {
        let (News::Frame(_, frame), Ok(mut count)) = (news, counted.lock()) else { return };
        if frame.dial.side == 0 || frame.frame.len() < 150 {
            return;
        }
        *count += 1;
        let nodes = match *count {
            1 => vec![FARM],
            20 => vec![EAST, WEST],
            _ => return,
        };
        controls.act(Action::Kill(nodes.clone()));
        controls.act(Action::Start { nodes, disk: StartDisk::Kept });
    };
    let summary = run.play(&hamlet.scenario, &hamlet.scenario.outline()?, Arc::new(watcher))?.summary;
    assert!(aside.lock().is_ok_and(|count| *count > 20), "only {aside:?} frames went aside");
    assert_eq!(summary.channels["air"].over_duty, 0);
    hamlet.check("out")
}

#[test]
fn mail_outlives_nodes_that_die_in_mid_turn_on_an_sx1262() -> anyhow::Result<()> {
    play(ModemKind::Sx1262)
}

#[test]
fn mail_outlives_nodes_that_die_in_mid_turn_on_meshcore() -> anyhow::Result<()> {
    play(ModemKind::MeshCore)
}
