//! A gateway that is full of mail for absent residents, on the only way to an isle.
//!
//! ```text
//! farm --wifi-- hall ))) isle
//! ```

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{NodeId, Region};
use harbor_scenario::{Action, Body, Message, MessageId, Resident, ResidentId, Scenario, Step, What};
use harbor_sim::Options;

use crate::valley::play_with;

const REGION: &str = r#"
node = [
    { name = "farm", kind = "gateway", storage_mib = 64, x_km = 0 },
    { name = "isle", kind = "gateway", storage_mib = 64, x_km = 9 },
    { name = "hall", kind = "gateway", storage_mib = 0.125, x_km = 1 },
]
link = [{ name = "lane", a = "farm", b = "hall", carrier = "wifi", rate_bps = 10000000 }]
channel = [{ name = "bay", members = ["hall", "isle"], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, loss = 0.05, duty = 0.1 }]
"#;

const ANA: ResidentId = ResidentId(0);
const BEN: ResidentId = ResidentId(1);
/// So many texts are half as much again as the hall's store.
const FILLING: u32 = 400;
const TEXTS: u32 = 5;

#[test]
fn a_store_that_is_full_of_waiting_mail_passes_texts_to_its_radio() {
    send_past_the_hall(16);
}

#[test]
fn texts_pass_a_store_that_absent_peoples_receipts_have_filled_too() {
    send_past_the_hall(FILLING);
}

/// Each absentee is also sent a handshake, which has the room of a receipt.
fn send_past_the_hall(absentees: u32) {
    let send = |number: u32, to| {
        let (id, lifetime) = (MessageId::Number(number.into()), Message::DEFAULT_LIFETIME);
        Action::Send(Message { id, from: ANA, to, class: Class::Normal, body: Body::Bytes(400), lifetime })
    };
    let absent = (2..2 + absentees).map(ResidentId);
    let steps = (absent.clone().map(|resident| (5, Action::Move { resident, node: None })))
        .chain((0..FILLING).zip(absent.clone().cycle()).map(|(number, to)| (10, send(TEXTS + number, to))))
        .chain((0..TEXTS).map(|number| (200, send(number, BEN))))
        .chain([(500, Action::End)]);
    let steps = steps.map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action }).collect();
    let residents = (0..2 + absentees).map(|n| Resident { name: format!("r{n}"), home: NodeId(n.min(2)) });
    let contacts = absent.chain([BEN]).map(|other| (ANA, other)).collect();
    let region = Region::parse(REGION).expect("a sound region");
    let scenario = Scenario::new(region, residents.collect(), contacts, steps);
    let history = play_with(&scenario, &Options::default(), &mut (), false, &[]).0.history;
    let shown = history.iter().filter(|event| matches!(event.what, What::Shown { .. }));
    assert_eq!(shown.count(), TEXTS as usize, "texts wait");
}
