//! Only a dispatcher's own key stands for their desk.

use harbor_bundle::{Call, Envelope, Kind, Lifetime};
use harbor_region::{Desk, NodeId};

use crate::rig::{Manner, Rig, WIFI, region};

#[test]
fn a_resident_with_a_desks_hint_takes_none_of_its_calls() {
    let settle = |rig: &mut Rig| (rig.twins(0), rig.resident(1), rig.resident(0));
    let mut first = Rig::line(&[64; 2]);
    let ((near, _), far, _) = settle(&mut first);
    let mut region = region(&[64; 2], &[(0, 1, WIFI)]);
    let desk = |(who, home): (usize, u16)| Desk {
        name: who.to_string(),
        key: first.apps[who].key().0,
        home: NodeId(home),
    };
    region.desks = [(near, 0), (far, 1)].map(desk).into();

    let mut rig = Rig::new(region);
    let ((near, twin), far, caller) = settle(&mut rig);
    rig.wipe(0);
    rig.run_s(10);
    [near, twin, far].into_iter().for_each(|app| rig.apps[app].manner = Manner::Greedy);
    rig.attach(twin, 0);
    rig.attach(caller, 1);
    let (to, sealed) = (rig.apps[near].key().mailbox(NodeId(0)), vec![Call::TICKETED; 40].into());
    let call = Envelope { to, kind: Kind::Emergency, lifetime: Lifetime::DEFAULT, sealed };
    rig.submit(caller, &call, None, false);
    rig.run_s(2);
    assert!(rig.apps[far].deliveries().iter().any(|it| Call::of(&it.envelope).is_some()));
    rig.release(caller, call.id());
    rig.attach(near, 0);
    assert_eq!(rig.apps[near].copies_of(&call), 1);
}
