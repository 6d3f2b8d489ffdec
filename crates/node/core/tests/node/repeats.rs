//! A call that was handed in again, and waits to leave, must not add to the jam.

use harbor_bundle::{Call, Envelope, Kind, Lifetime};
use harbor_region::{Desk, NodeId};

use crate::rig::{Manner, Rig, WIFI, region};

/// Each of three nodes has a desk. A repeat that the first desk has had is held there for 30 s, as the second desk's
/// node is slow to take custody.
fn copies_sent_on(is_first_desk_staffed: bool) -> u64 {
    let settle = |rig: &mut Rig| [0, 1, 2].map(|home| rig.resident(home));
    let mut first = Rig::line(&[64; 3]);
    let mut region = region(&[64; 3], &[(0, 1, WIFI), (1, 2, WIFI)]);
    for who in settle(&mut first) {
        let home = NodeId::at(region.desks.len());
        region.desks.push(Desk { name: who.to_string(), key: first.apps[who].key().0, home });
    }

    let mut rig = Rig::new(region);
    let ([here, next, _], caller) = (settle(&mut rig), rig.resident(0));
    rig.run_s(10);
    rig.apps[here].manner = Manner::Greedy;
    if !is_first_desk_staffed {
        rig.detach(here);
    }
    rig.stall_disk(1);
    let (to, sealed) = (rig.apps[next].key().mailbox(NodeId(1)), vec![Call::TICKETED; 40].into());
    let envelope = Envelope { to, kind: Kind::Emergency, lifetime: Lifetime::DEFAULT, sealed };
    let mut call = Call::of(&envelope).unwrap();
    call.note_tried(0);
    let repeat = call.readdress(&envelope, to);
    rig.submit(caller, &repeat, None, true);
    rig.run_s(30);
    assert!(rig.apps[caller].has_saved(&repeat));
    assert!(rig.held(0) > 0 && rig.apps[here].deliveries().is_empty());
    rig.tally(0, "calls_sent_on")
}

#[test]
fn a_repeat_that_waits_beside_no_dispatcher_goes_to_no_further_desk() {
    assert_eq!(copies_sent_on(false), 0);
}

#[test]
fn a_repeat_that_waits_beside_a_dispatcher_who_has_had_it_goes_to_no_further_desk() {
    assert_eq!(copies_sent_on(true), 0, "it was sent on to a further desk");
}
