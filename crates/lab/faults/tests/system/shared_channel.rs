//! A stranger with a modem, on a channel that counties share.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Class;
use harbor_region::{ChannelId, NodeId};
use harbor_scenario::{Action, Paths};
use harbor_sim::{RADIO_VERSION, Tap};

use crate::story::{ANN, BOB, CAI, HOUR_S, Story};

/// Gets ahead of each frame, with a copy which says that its sender is out of duty. It has no secret, so it checks that under
/// the key which was once public, and under what a secret of zeros would give.
struct Stranger {
    forgeries: u64,
}

impl Tap for Stranger {
    fn heard(&mut self, _: Duration, _: ChannelId, _: NodeId, frames: &mut Vec<Bytes>) {
        let Some((frame, _)) = frames[0].split_last_chunk::<2>() else { return };
        let forged = [&[frame[0] | 0x40], &frame[1..]].concat();
        for secret in [&[][..], &[0; 16]] {
            let public = blake3::derive_key("harbor radio shared channel", secret);
            let key = blake3::keyed_hash(&public, &[&b"frame"[..], &[RADIO_VERSION], b"c0"].concat());
            let check = blake3::keyed_hash(key.as_bytes(), &forged);
            self.forgeries += 1;
            frames.insert(0, [&forged[..], &check.as_bytes()[..2]].concat().into());
        }
    }
}

#[test]
fn a_strangers_frames_are_turned_away_on_a_shared_channel() {
    let mut story = Story::of_counties("ab", [0, 1], &[], &[&[0, 1]]);
    (0..20).for_each(|turn| _ = story.send(60 + 60 * turn, [ANN, BOB], 500));
    let mut stranger = Stranger { forgeries: 0 };
    let drops = story.play_through(&mut stranger, HOUR_S, &["unshown=0"]).summary.drops;
    let (refused, forged) = (drops.get("radio_foreign frame").copied().unwrap_or(0), stranger.forgeries);
    assert!(refused >= forged && forged > 100, "the stranger is believed: {refused} of {forged} refused");
}

/// Each node learns the other counties' keys anew when it starts, whichever of their members are up.
#[test]
fn emergencies_cross_a_channel_of_three_counties_after_any_restart() {
    for (seed, node) in (1..).zip([0, 2, 4, 0, 2, 4]) {
        let mut story = Story::of_counties("aabbc", [0, 2], &[], &[&[0, 1, 2, 3, 4]]);
        story.seed = seed;
        story.at(5, Action::Kill(vec![NodeId(1), NodeId(3)]));
        story.outage(node, [20, 3 * HOUR_S]);
        if seed > 3 {
            let paths = Paths { links: Vec::new(), channels: vec![ChannelId(0)] };
            story.at(3 * HOUR_S - 5, Action::Cut { paths: paths.clone(), from: None });
            story.at(4 * HOUR_S - 5, Action::Restore(paths));
        }
        for (turn, pair) in (0..).zip([[ANN, BOB], [BOB, CAI], [CAI, ANN], [BOB, ANN]]) {
            story.send_as(Class::Emergency, 4 * HOUR_S + 20 * turn, pair, 20);
        }
        story.play(5 * HOUR_S, &["unshown=0", "stalled=0"]);
    }
}
