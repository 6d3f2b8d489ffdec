//! Checks that each of a node's accounts equals a recount, and that the recount justifies each refusal for quota.
//! A node that reports a breach of its other invariants fails too.
//!
//! The limits here are the manual's, and share no code with the node's.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_node::{Books, QuotaRefusal};
use harbor_region::NodeId;

/// A wrong account stays wrong, so it need not be looked for in every turn.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// More than a record's headers.
const HEADER_BYTES: u64 = 64;
/// The reserves of the smallest stores.
const LEAST_RESERVE_BYTES: u64 = 2304;

#[derive(Default)]
pub(crate) struct Accounts {
    pub is_on: bool,
    next_looks: BTreeMap<NodeId, Duration>,
    /// The first thing that was wrong.
    pub fault: Option<(Duration, NodeId, String)>,
}

impl Accounts {
    pub fn wants_look(&self, at: Duration, node: NodeId) -> bool {
        self.is_on && self.next_looks.get(&node).is_none_or(|&next| next <= at)
    }

    pub fn look(&mut self, at: Duration, node: NodeId, Books { miscount, breach, refusals }: &Books) {
        self.next_looks.insert(node, at + LOOK_EVERY);
        let miscount = miscount.map(|account| format!("had miscounted {account}"));
        let refusal = refusals.iter().find(|it| !is_justified(it)).map(|it| format!("had room for {it:?}"));
        self.fault = self
            .fault
            .take()
            .or(miscount.or(breach.map(String::from)).or(refusal).map(|what| (at, node, what)));
    }
}

fn is_justified(refusal: &QuotaRefusal) -> bool {
    let &QuotaRefusal { class, wanted_bytes, quota_bytes, held_bytes, senders_bytes, free_bytes } = refusal;
    let reaches = |bytes, percent| (bytes + wanted_bytes + HEADER_BYTES) * 100 >= quota_bytes * percent;
    let lacks_reserve = |permille: u64| {
        free_bytes < wanted_bytes + HEADER_BYTES + (quota_bytes * permille / 1000).max(LEAST_RESERVE_BYTES)
    };
    let is_over_share = senders_bytes > 0 && reaches(held_bytes, 40) && reaches(senders_bytes, 10);
    match class {
        Class::Bulk => reaches(held_bytes, 55) || is_over_share || lacks_reserve(40),
        Class::Normal => reaches(held_bytes, 75) || is_over_share || lacks_reserve(40),
        Class::Emergency => reaches(held_bytes, 82) && lacks_reserve(15),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_half_full_store_may_refuse_a_text_only_to_one_who_is_over_her_share() {
        let refusal = QuotaRefusal {
            class: Class::Normal,
            wanted_bytes: 100,
            quota_bytes: 1_000_000,
            held_bytes: 500_000,
            senders_bytes: 50_000,
            free_bytes: 400_000,
        };
        assert!(!is_justified(&refusal));
        assert!(is_justified(&QuotaRefusal { senders_bytes: 100_000, ..refusal }));
    }
}
