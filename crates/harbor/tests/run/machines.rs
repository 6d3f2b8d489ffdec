//! A run in parts. Linux's many loopback addresses stand in for the machines.

use std::net::TcpListener;
use std::time::{Duration, SystemTime};

use harbor_run::Spread;

use crate::hamlet::Hamlet;

#[test]
fn three_parts_play_one_scenario() -> anyhow::Result<()> {
    play_in_parts([&[0], &[0], &[1, 2]], 20_000)
}

/// Cai and Ben are strangers, so Ben's machine must learn from Cai's whose alias the emergency has.
#[test]
fn each_app_may_have_a_machine_of_its_own() -> anyhow::Result<()> {
    play_in_parts([&[0, 1, 2], &[1, 2], &[1, 2]], 20_100)
}

#[test]
fn a_port_that_another_program_has_is_named() -> anyhow::Result<()> {
    let hamlet = Hamlet::new(r#"{"t": 1, "do": "end"}"#)?;
    let ([here, ..], first_port) = (own_addresses(), 20_200);
    // The first node's, for apps.
    let other = TcpListener::bind((&*here, first_port + 2))?;
    let [apps_on, emulator_on, nodes_on] = [(); 3].map(|()| vec![here.clone()]);
    let zero = SystemTime::UNIX_EPOCH.elapsed()? + Duration::from_secs(60);
    let played = hamlet.play("out", Some(Spread { here, apps_on, emulator_on, nodes_on, first_port, zero }));
    let said = played.err().map(|error| error.to_string()).unwrap_or_default();
    assert!(said.contains(&format!("another program has {}", other.local_addr()?)), "{said}");
    Ok(())
}

/// The ports are fixed, so each test process takes addresses of its own.
fn own_addresses() -> [String; 3] {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    [1, 2, 3].map(|machine| format!("127.{}.{middle}.{low}", 64 * machine + high))
}

/// `roles` has the machines of the apps, the emulator and the nodes. The run ends once all is settled, which a late
/// receipt by radio can put off by half a minute.
fn play_in_parts(roles: [&[usize]; 3], first_port: u16) -> anyhow::Result<()> {
    let hamlet = Hamlet::new(
        r#"{"t": 0, "do": "send", "id": 1, "from": "ana", "to": "ben", "class": "normal", "text": "By fiber"}
{"t": 0.5, "do": "kill", "nodes": ["farm"]}
{"t": 1, "do": "start", "nodes": ["farm"]}
{"t": 2, "do": "send", "id": 2, "from": "cai", "to": "ben", "class": "emergency", "text": "By radio"}
{"t": 300, "do": "end"}"#,
    )?;
    let [hub, first, second] = own_addresses();
    // Every node must be up by then, on a busy disk too.
    let zero = SystemTime::UNIX_EPOCH.elapsed()? + Duration::from_secs(40);
    let play = |here: &String| {
        let [apps_on, emulator_on, nodes_on] =
            roles.map(|role| role.iter().map(|&machine| [&hub, &first, &second][machine].clone()).collect());
        hamlet
            .play(here, Some(Spread { here: here.clone(), apps_on, emulator_on, nodes_on, first_port, zero }))
    };
    let outcomes = std::thread::scope(|scope| {
        [&hub, &first, &second]
            .map(|here| scope.spawn(|| play(here)))
            .map(|part| part.join().expect("no part panics"))
    });
    let nodes = outcomes.into_iter().map(|outcome| Ok(outcome?.summary.nodes.len()));
    assert_eq!(nodes.collect::<anyhow::Result<Vec<_>>>()?, [3, 2, 1]);
    hamlet.check(&hub)
}
