//! Planted text is on no disk, link or channel, and in nothing that a node is told or reports.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Class;
use harbor_bundle::app::{Packet, ToNode};
use harbor_region::{ChannelId, LinkId, NodeId};
use harbor_scenario::{Action, Body};
use harbor_sim::{Tap, Transmission};
use harbor_stack::Status;
use harbor_store::{Disk, MemoryDisk};

use crate::valley::{ANN, BOB, CAI, DEE, TOWN, Valley};

const SECRET: &str = "The key to the pharmacy is under the third flowerpot, and the code is 90417 zqxj.";
/// Long enough never to occur by chance, and short enough to fit between two frames' headers.
const FRAGMENT_BYTES: usize = 8;

#[derive(Default)]
struct Eavesdropper {
    seen: BTreeMap<&'static str, Vec<u8>>,
    /// The end of each sealed envelope, which the same search must find.
    sealed: Vec<Vec<u8>>,
}

impl Eavesdropper {
    fn see(&mut self, place: &'static str, bytes: &[u8]) {
        self.seen.entry(place).or_default().extend(bytes);
    }

    fn has_seen(&self, place: &str, fragment: &[u8]) -> bool {
        self.seen[place].windows(fragment.len()).any(|window| window == fragment)
    }
}

impl Tap for Eavesdropper {
    fn status(&mut self, _: Duration, _: NodeId, status: &Status) {
        self.see("status", format!("{status:?}").as_bytes());
    }

    fn written(&mut self, _: Duration, _: LinkId, _: NodeId, bytes: &mut Bytes) {
        self.see("link", bytes);
    }

    fn transmitted(&mut self, _: ChannelId, _: NodeId, sent: &Transmission) {
        self.see("air", &sent.frame);
    }

    fn to_node(&mut self, _: Duration, _: NodeId, packet: &mut ToNode) {
        self.see("app", &Packet { slot: 0, body: packet.clone() }.encode());
        if let ToNode::Submit(submit) = packet {
            self.sealed.extend(submit.envelope.sealed.rchunks_exact(FRAGMENT_BYTES).next().map(Vec::from));
        }
    }

    fn disk(&mut self, _: Duration, _: NodeId, disk: &mut MemoryDisk) {
        for (file, length) in disk.list().expect("a healthy disk") {
            let mut bytes = vec![0; length as usize];
            disk.read_at(file, 0, &mut bytes).expect("a healthy disk");
            self.see("disk", &bytes);
        }
    }
}

#[test]
fn planted_text_is_nowhere_between_the_apps() {
    let (mut valley, mut spy) = (Valley::default(), Eavesdropper::default());
    valley.at(0, Action::Move { resident: BOB, node: Some(TOWN) });
    for class in [Class::Emergency, Class::Normal, Class::Bulk] {
        for pair in [[ANN, BOB], [ANN, DEE], [DEE, CAI]] {
            valley.send(1, pair, class, Body::Text(SECRET.into()));
        }
    }
    valley.play(1, &mut spy);
    // Packing alone would hide the text from a plain search.
    let packed = harbor_text::pack(SECRET.as_bytes());
    for fragment in
        [SECRET.as_bytes(), &packed].into_iter().flat_map(|form| form.chunks_exact(FRAGMENT_BYTES))
    {
        spy.seen.keys().for_each(|place| assert!(!spy.has_seen(place, fragment), "{place} has {fragment:?}"));
    }
    for place in ["app", "disk", "air"] {
        assert!(
            spy.sealed.iter().any(|sealed| spy.has_seen(place, sealed)),
            "the search of {place} is blind"
        );
    }
    // A link hides even the envelopes, though it is seen to carry bundles.
    assert!(spy.has_seen("link", b"dtn!") && !spy.sealed.iter().any(|sealed| spy.has_seen("link", sealed)));
}
