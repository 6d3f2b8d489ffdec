//! A phone that has yet to fetch the text model.

use harbor_bundle::Class;
use harbor_bundle::app::ToNode;
use harbor_client::{Body, Draft, MessageId};

use crate::world::*;

#[test]
fn texts_that_need_the_model_hold_back_no_emergency_that_travels_behind_them() {
    for length in [1, 40] {
        let mut world = World::friends();
        let text = |number| format!("text {number}.{}", " We are all at the school".repeat(length));
        let mut texts = Vec::from_iter((0..200).map(text));
        texts.iter().for_each(|text| _ = world.send(A, B, text));
        let (to, body) = (world.card(B), Body::without_model(Class::Emergency, b"help"));
        let draft = Draft { id: MessageId(999), to, body, lifetime: Draft::DEFAULT_LIFETIME };
        world.apps[A].send(world.now, draft).unwrap();
        world.pump(A);

        harbor_text::deny_model(true);
        // A node's window.
        let mut unanswered = Vec::new();
        for parcel in world.take_air() {
            assert!(unanswered.len() < 64 && unanswered.iter().sum::<usize>() < 2048, "the window is full");
            world.tell(B, world.delivery(&parcel));
            world.apps[B].drive(world.now).unwrap();
            let packets = Vec::from_iter(std::iter::from_fn(|| world.apps[B].poll_packet()));
            let is_answered = packets.iter().any(|it| matches!(it, ToNode::Taken(_) | ToNode::NotMine(_)));
            unanswered.extend((!is_answered).then_some(parcel.envelope.sealed.len()));
        }
        assert_eq!(world.screen(B, A).last().unwrap(), "help");

        harbor_text::deny_model(false);
        world.pump(B);
        texts.push("help".into());
        assert!(world.screen(B, A) == texts && world.reconsidering == [B]);
    }
}
