//! Tests a call between this release's caller and a desk that showed it under 0.3.0, which knew it by its tag.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::app::Delivery;
use harbor_bundle::{Class, Envelope, Instant, Kind};
use harbor_calls::Marks;
use harbor_region::{Desk, NodeId, OperatorKey, Plan, Region};

use super::Client;
use super::table::{Cause, Shown, name_of};
use crate::wire::{CallHeader, ToCaller};
use crate::{Body, CallDraft, CallId, Error, Identity, MemoryStorage, MessageId, ShownCall};

const NOW: Instant = Instant::ZERO;
const HOME: NodeId = NodeId(0);

fn delivery(envelope: Envelope) -> Delivery {
    Delivery {
        number: 0,
        envelope,
        age: Duration::ZERO,
        counting: harbor_bundle::Counting::Broken,
        urgent: true,
    }
}

type App = Client<MemoryStorage>;

/// A caller, a desk that has yet to get her call, and that call.
fn with_a_call() -> Result<(App, App, Delivery), Error> {
    let open = |key| Client::open(Identity::new([key; 32], HOME), MemoryStorage::default(), [key; 32], NOW);
    let (mut caller, mut desk) = (open(1)?, open(2)?);
    let node = "node = [{ name = 'hall', kind = 'gateway', x_km = 0.0, y_km = 0.0, storage_mib = 16 }]";
    let mut region = Region::parse(node).expect("a region");
    region.desks = vec![Desk { name: "Maria".into(), key: desk.card().key.0, home: HOME }];
    let mut plan = Plan::unkeyed(region);
    OperatorKey::new([7; 32]).entrust(&mut plan);
    caller.set_plan(NOW, Arc::new(plan.clone()))?;
    desk.set_plan(NOW, Arc::new(plan))?;

    let words = Body::pack(Class::Emergency, b"help");
    caller.call(
        NOW,
        CallDraft { id: MessageId(1), words, name: "Ana".into(), position: None, follows: None },
    )?;
    caller.seal_calls(NOW, desk.card().mailbox())?;
    let call = delivery(caller.calls.own[&0].sealed.as_ref().expect("it is sealed").envelope.clone());
    Ok((caller, desk, call))
}

#[test]
fn a_caller_who_gets_it_back_under_both_ids_has_it_once() -> Result<(), Error> {
    for is_retold_first in [true, false] {
        let (mut caller, mut desk, call) = with_a_call()?;
        let opened = desk.open_call(&call.envelope.sealed).expect("it opens");
        let mut tag = &call.envelope.sealed[..];
        CallHeader::take_call(&mut tag).expect("a call");
        let (ids, words) = ([opened.id, CallId::starting(tag)], opened.text.words.clone());
        let [by_nonce, by_tag] = ids.map(name_of);
        desk.join(
            NOW,
            by_nonce,
            &desk.part_with(NOW, ids[0], call.envelope.sealed.clone(), None),
            Cause::Deed,
        )?;
        let shown = desk.shown_word(by_nonce)?.map(|shown| Shown { id: ids[1], ..shown });
        desk.put_word(by_tag, by_tag, shown);
        desk.retell(
            NOW,
            ShownCall {
                need: None,
                has_waited: false,
                may_be_older: false,
                sender: None,
                call: ids[1],
                follows: None,
                caller: 1,
                name: None,
                position: None,
                gateway: HOME,
                words,
                age: Duration::ZERO,
                is_walk_up: false,
                may_be_elsewhere: false,
            },
        )?;
        let copy = desk.kept(by_tag)?.call.words[&by_tag].sealed.first().cloned().expect("it is retold");
        let mut copies = [(ids[0], call.envelope.sealed), (ids[1], copy)];
        is_retold_first.then(|| copies.reverse());
        caller.calls.own.clear();
        for (call, sealed) in copies {
            let retold = desk.retold_text(&sealed);
            let word =
                ToCaller::Yours { home: HOME, call, marks: Marks::default(), sealed, age_min: 0, retold };
            let to = (caller.card().mailbox(), &opened.secret);
            let letter = delivery(desk.seal_to_caller(call, to, Kind::Emergency, &word));
            assert!(matches!(caller.receive_about_calls(NOW, &letter), Some(Ok(()))));
        }
        assert_eq!(caller.calls.own.len(), 1);
        assert!(ids.iter().all(|&id| caller.calls.own[&0].is_known_as(id)));
    }
    Ok(())
}
