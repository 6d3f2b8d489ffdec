//! Files take many turns, so neither a fade nor a change of mind may waste them.

use harbor_bundle::Kind;
use harbor_carrier::ContactState::Down;

use crate::rig::{Rig, secs};

fn set_faded(rig: &mut Rig, is_faded: bool) {
    (0..2).for_each(|member| rig.airs[0].air.set_cut_from(rig.now, member, is_faded));
}

#[test]
fn a_file_goes_on_from_where_a_fade_stopped_it_even_if_its_receiver_restarts() {
    for restarts in [false, true] {
        let mut rig = Rig::pair(1, |channel| (channel.duty, channel.loss) = (1.0, 0.0));
        rig.send(0, 1, Kind::Bulk, 30_000);
        for spell in 0..8 {
            rig.run(secs(35));
            set_faded(&mut rig, true);
            rig.run(secs(25));
            if restarts && spell == 0 {
                rig.kill(1);
                rig.start(1);
            }
            set_faded(&mut rig, false);
        }
        assert!(rig.hosts[0].found(1, Down).is_some());
        assert_eq!(rig.hosts[1].delivered.len(), 1);
    }
}

#[test]
fn a_file_that_its_node_no_longer_wants_sent_comes_off_the_air() {
    let mut rig = Rig::pair(1, |channel| channel.duty = 1.0);
    rig.send(0, 1, Kind::Bulk, 500_000);
    rig.run(secs(30));
    rig.hosts[0].queues.held.clear();
    let next = rig.send(0, 1, Kind::Bulk, 600);
    assert!(rig.run_until(secs(60), |rig| rig.wait_of(next).is_some()));
}

#[test]
fn a_way_that_passes_only_short_frames_stays_down_for_longer_each_time() {
    let mut rig = Rig::pair(1, |channel| (channel.duty, channel.loss) = (1.0, 0.0));
    rig.meddler = Some(Box::new(|_, frame, _| if frame.len() > 40 { Vec::new() } else { vec![frame] }));
    rig.send(0, 1, Kind::Emergency, 100);
    for _ in 0..60 {
        rig.send(1, 0, Kind::Receipt, 16);
        rig.run(secs(5));
    }
    let downs = rig.hosts[0].changes.iter().filter(|change| change.2 == Down).count();
    assert!((2..=8).contains(&downs), "{downs}");
    rig.meddler = None;
    rig.finish(secs(120));
}
