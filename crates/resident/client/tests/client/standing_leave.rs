//! A text that needs no answer before it is submitted.

use harbor_bundle::Class;
use harbor_bundle::app::{StandingLeave, ToApp, ToNode};
use harbor_client::Draft;

use crate::world::{A, B, World};

/// For each message that A writes before any answer, whether its app submits it without asking.
fn unasked(reach: &[bool], classes: &[Class]) -> Vec<bool> {
    let mut world = World::friends();
    world.tell(A, ToApp::Leave(Some(StandingLeave::new(reach))));
    let mut order = Vec::new();
    for &class in classes {
        world.write(A, B, class, b"hello", Draft::DEFAULT_LIFETIME);
        assert!(world.apps[A].drive(world.now).is_ok());
        let packets = std::iter::from_fn(|| world.apps[A].poll_packet());
        let packets = packets.filter(|it| matches!(it, ToNode::Admit { .. } | ToNode::Submit(_)));
        order.extend(packets.map(|it| matches!(it, ToNode::Submit(_))));
    }
    order
}

#[test]
fn a_text_for_a_home_in_reach_is_submitted_at_once_and_the_next_asks_until_that_is_saved() {
    assert_eq!(unasked(&[true; 400], &[Class::Normal; 2]), [true, false]);
    assert_eq!(unasked(&[false; 400], &[Class::Normal]), [false]);
}

#[test]
fn no_text_passes_a_message_that_awaits_its_answer() {
    assert_eq!(unasked(&[true; 400], &[Class::Bulk, Class::Normal]), [false, false]);
}
