//! Copies of emergencies that nobody answers, on a channel that carries 100 frames an hour.

use std::path::Path;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_faults::Script;
use harbor_scenario::{Action, Body, Message, MessageId, ResidentId, Step};
use harbor_sim::Options;

const EMERGENCIES: u64 = 3;

/// The texts take over 12 hours. Each emergency is probed once, in case it was lost, and no more while they wait.
#[test]
fn an_emergency_is_probed_only_once_under_a_backlog_of_hours() {
    let slow = Script::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stranded/3033701")).unwrap();
    let (to, from) = (ResidentId(0), ResidentId(1));
    let send = |number| {
        let (class, bytes) =
            if number <= EMERGENCIES { (Class::Emergency, 8) } else { (Class::Normal, 2000) };
        let (id, body) = (MessageId::Number(number), Body::Bytes(bytes));
        Action::Send(Message { id, from, to, class, body, lifetime: Message::DEFAULT_LIFETIME })
    };
    let actions = [Action::Move { resident: to, node: None }].into_iter().chain((1..=20).map(send));
    let mut steps = Vec::from_iter(actions.map(|action| Step { at: Duration::from_secs(1), action }));
    steps.push(Step { at: Duration::from_secs(11 * 3600), action: Action::End });
    let scenario = slow.scenario.with_steps(steps);
    let repairs = [1, 2, 3, 4, 5].map(|seed| {
        let outcome = harbor_sim::play(&scenario, &Options { seed, ..Options::default() }, &mut ()).unwrap();
        outcome.summary.counts["repairs_by_radio"]
    });
    assert!(repairs.iter().all(|count| (1..=EMERGENCIES).contains(count)), "{repairs:?}");
}
