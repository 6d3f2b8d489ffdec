//! A stranger with a modem, on a channel that counties share.

use std::time::Duration;

use bytes::Bytes;
use harbor_region::{ChannelId, NodeId};
use harbor_sim::Tap;

use crate::story::{ANN, BOB, HOUR_S, Story};

/// Gets ahead of each frame, with a copy which says that its sender is out of duty. It has no secret.
struct Stranger {
    forgeries: u64,
}

impl Tap for Stranger {
    fn heard(&mut self, _: Duration, _: ChannelId, _: NodeId, frames: &mut Vec<Bytes>) {
        let Some((frame, heard)) = frames[0].split_last_chunk::<2>() else { return };
        let public = blake3::derive_key("harbor radio shared channel", &[]);
        let check = |version: u8, frame: &[u8]| {
            let key = blake3::keyed_hash(&public, &[&b"frame"[..], &[version], b"c0"].concat());
            blake3::keyed_hash(key.as_bytes(), frame).as_bytes()[..2].to_vec()
        };
        if let Some(version) = (0..32).find(|&version| check(version, frame) == heard) {
            let forged = [&[frame[0] | 0x40], &frame[1..]].concat();
            self.forgeries += 1;
            frames.insert(0, [&forged[..], &check(version, &forged)].concat().into());
        }
    }
}

#[test]
#[should_panic(expected = "the stranger is believed")]
fn known_issue_a_strangers_frames_are_turned_away_on_a_shared_channel() {
    let mut story = Story::of_counties("ab", [0, 1], &[], &[&[0, 1]]);
    (0..20).for_each(|turn| _ = story.send(60 + 60 * turn, [ANN, BOB], 500));
    let mut stranger = Stranger { forgeries: 0 };
    let drops = story.play_through(&mut stranger, HOUR_S, &[]).summary.drops;
    let refused = drops.get("radio_foreign frame").copied().unwrap_or(0);
    assert!(
        refused >= stranger.forgeries,
        "the stranger is believed: {refused} of {} refused",
        stranger.forgeries
    );
}
