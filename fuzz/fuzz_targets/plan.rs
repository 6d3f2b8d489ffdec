//! A plan's sections and a deputy's additions under right signatures, and what an app does with that plan.
//!
//! Anyone can sign a plan, and offer it to an app as a network to visit.

#![no_main]

use std::sync::LazyLock;

use ed25519_dalek::{Signer, SigningKey};
use harbor_bundle::Instant;
use harbor_engine::api::{Base64, Command};
use harbor_engine::{Database, Engine, Now};
use harbor_fuzz::pieces;
use harbor_region::{Deputy, OperatorKey, Plan, Region, Sketch};

const SECRET: [u8; 32] = [1; 32];
/// The mark, the version, the founding key, and a count of no handovers.
const HEADER_BYTES: usize = 8 + 1 + 32 + 1;

/// Its operator is also its deputy.
static SOUND: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let operator = OperatorKey::new(SECRET);
    let text = include_str!("../../crates/common/region/tests/full.toml");
    let mut region = Region::parse(text).expect("a sound region");
    region.deputies.push(Deputy { name: "Sam".into(), key: operator.id().0, until_s: u32::MAX.into() });
    operator.sign(&Plan::with_seeded_keys(region, 1).0)
});

fn altered(input: &[u8]) -> Vec<u8> {
    let (header, body) = SOUND.split_at(HEADER_BYTES);
    let mut sections: Vec<(u8, Vec<u8>)> = postcard::from_bytes(body).expect("a plan has sections");
    let mut additions = Vec::new();
    for piece in pieces(input) {
        match piece {
            [0, tag, bytes @ ..] => sections.push((*tag, bytes.to_vec())),
            [1, bytes @ ..] => additions.extend(postcard::from_bytes(bytes).ok()),
            [place, at, length, bytes @ ..] => {
                let count = sections.len();
                let section = &mut sections[usize::from(*place) % count].1;
                let start = usize::from(*at).min(section.len());
                section.splice(start..section.len().min(start + usize::from(*length)), bytes.iter().copied());
            }
            _ => {}
        }
    }
    let mut file = postcard::to_extend(&sections, header.to_vec()).expect("a vector has room");
    file.extend(SigningKey::from_bytes(&SECRET).sign(&file).to_bytes());
    additions.into_iter().fold(file, |file, addition| OperatorKey::new(SECRET).add_to(&file, addition))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (file, founder) = (altered(input), OperatorKey::new(SECRET).id());
    _ = Plan::open_channels(&file, &founder);
    let Ok(plan) = Plan::open(&file, &founder) else { return };
    plan.region.node_ids().for_each(|node| _ = plan.first_heir(node, |it| it != node));
    _ = (plan.without_additions(), Sketch::of(&plan.region));

    let now = Now { wall: Instant::from_micros(1_800_000_000_000_000), steady: Instant::ZERO };
    let mut app = Engine::open(Database::open_in_memory().expect("a database"), now).expect("an app");
    let home = plan.region.nodes.get(1).map(|it| it.name.clone()).unwrap_or_default();
    let call = r#"{ "do": "call", "label": 1, "words": "Help", "with_name": true, "position": null }"#;
    for command in [
        Command::SetRegion { plan: Base64(file) },
        Command::Homes,
        Command::CreateIdentity { name: "Ana".into(), home, is_walk_up: false },
        serde_json::from_str(call).expect("a command"),
        Command::Notices,
    ] {
        _ = app.handle_command(now, command);
    }
});
