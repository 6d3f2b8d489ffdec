//! A run's summary as a scene for the map.

use harbor_draw::{Scene, words};
use harbor_region::Region;
use harbor_scenario::{AirCourse, Summary};

/// Any channel is full for the length of a frame, so it must be busy for this long to count.
const SUSTAINED_S: f64 = 30.0;

/// Each node and channel at its worst.
pub fn scene_of<'a>(region: &'a Region, summary: &Summary) -> Scene<'a> {
    let mut scene = Scene {
        meanings: ["most bundles waiting", "cut for a time", "down for a time"],
        ..Scene::of(region)
    };
    for (node, look) in region.nodes.iter().zip(&mut scene.nodes) {
        look.load = summary.nodes.get(&node.name).map_or(0, |node| node.peak_waiting.max(node.peak_queued));
        look.words = format!("at most {} waiting", words::counted(look.load, "bundle"));
    }
    for (channel, look) in region.channels.iter().zip(&mut scene.channels) {
        let Some(counted) = summary.channels.get(&channel.name) else { continue };
        look.busy = Some(
            sustained(&summary.air, &channel.name).unwrap_or(counted.airtime_s / summary.ended_s.max(1.0)),
        );
        for &member in &channel.members {
            let spent_s =
                counted.modems.get(&region.node(member).name).map_or(0.0, |modem| modem.peak_duty_s);
            let (duty, node) = (
                spent_s / (channel.duty * channel.duty_window.as_secs_f64()),
                &mut scene.nodes[member.index()],
            );
            (look.duty, node.duty) = (look.duty.max(duty), node.duty.max(duty));
        }
    }
    scene
}

fn sustained(air: &AirCourse, channel: &str) -> Option<f64> {
    let steps = air.channels.get(channel)?;
    let count = ((SUSTAINED_S / air.step_s).ceil() as usize).min(steps.len()).max(1);
    let most =
        steps.windows(count).map(|run| run.iter().map(|&percent| u32::from(percent)).sum::<u32>()).max()?;
    Some(f64::from(most) / (100 * count) as f64)
}
