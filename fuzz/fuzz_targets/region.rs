//! The operator's files: the region, the signed plan and a node's key file.

#![no_main]

use harbor_region::{KeyFile, OperatorId, OperatorKey, Plan, Region};
use harbor_stack::Atlas;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(operator) = OperatorId::claimed_by(input) {
        _ = Plan::open(input, &operator);
    }
    let Ok(text) = str::from_utf8(input) else { return };
    _ = KeyFile::parse(text);
    let Ok(region) = Region::parse(text) else { return };
    Region::parse(&region.to_toml()).expect("what was written reads back");
    let operator = OperatorKey::new([1; 32]);
    let signed = operator.sign(&Plan::with_seeded_keys(region, 1).0);
    let plan = std::sync::Arc::new(Plan::open(&signed, &operator.id()).expect("what was signed opens"));
    Atlas::new(&plan);
    plan.region.node_ids().for_each(|node| assert_eq!(plan.heirs(node)[0], node));
});
