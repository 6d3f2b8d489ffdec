//! When a node may restart for a release that keeps the wire formats. Nobody directs that: each node goes by the others' reports.
//!
//! It claims its turn in its own report, waits for any rival's claim to arrive, and asks again.

use harbor_health::{Stage, Update};
use harbor_region::NodeId;

/// Until so many run a release, one node tries it at a time.
const FEW: usize = 3;
/// One node that goes back may have a fault of its own. Two stop the rest, while they are over a fifth of those that have tried.
const LEAST_FAILURES: usize = 2;
const PASSES_A_FAILURE: usize = 4;

pub(super) struct Peer {
    pub node: NodeId,
    pub update: Update,
    /// Its reports come by link, and so at once.
    pub is_linked: bool,
    /// One of the two may have copies of the other's mail. That may be known only here.
    pub is_partner: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Turn {
    Go,
    /// Its claim stands, but a rival has yet to give way.
    Contest,
    Wait,
    Halt,
}

pub(super) fn turn(me: NodeId, own: Update, peers: &[Peer]) -> Turn {
    let number = own.number;
    let count = |stage| peers.iter().filter(|it| it.update == Update { number, stage }).count();
    let (passed, failed) = (count(Stage::Running), count(Stage::WentBack));
    if failed >= LEAST_FAILURES && failed * PASSES_A_FAILURE > passed {
        return Turn::Halt;
    }
    // Each release has other nodes go first.
    let rank =
        |node: NodeId| *blake3::hash([number, node.number()].map(u16::to_be_bytes).as_flattened()).as_bytes();
    let rivals = peers.iter().filter(|it| it.node != me && it.is_linked && (passed < FEW || it.is_partner));
    let is_ahead = |peer: &Peer| match peer.update.stage {
        Stage::OnTrial => true,
        Stage::Starting => own.stage != Stage::Starting || rank(peer.node) < rank(me),
        Stage::Waiting => {
            own.stage != Stage::Starting && peer.update.number == number && rank(peer.node) < rank(me)
        }
        _ => false,
    };
    if rivals.clone().any(is_ahead) {
        Turn::Wait
    } else if rivals.clone().any(|peer| peer.update.is_trying()) {
        // It may not know of this claim, or of the tie.
        Turn::Contest
    } else {
        Turn::Go
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Forty nodes get a release at random times, and hear of each other four steps late, which is just within a claim. Returns how many have tried it.
    fn roll_out(seed: u64, outcome: Stage) -> usize {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mirrors = Vec::from_iter((0..40).map(|node| (node + rng.random_range(1..40)) % 40));
        let mut stages = Vec::from_iter((0..40).map(|_| (Stage::None, rng.random_range(0..30))));
        let mut history = vec![stages.clone(); 4];
        let update = |stage| Update { number: seed as u16, stage };
        for step in 0..1000 {
            for (node, now) in stages.iter_mut().enumerate().filter(|(_, it)| it.1 <= step) {
                let peers = Vec::from_iter(history[step].iter().enumerate().map(|(other, it)| Peer {
                    node: NodeId::at(other),
                    update: update(it.0),
                    is_linked: true,
                    is_partner: mirrors[node] == other || mirrors[other] == node,
                }));
                *now = match (now.0, turn(NodeId::at(node), update(now.0), &peers)) {
                    (Stage::OnTrial | Stage::Running | Stage::WentBack, _) => (outcome, usize::MAX),
                    (Stage::Waiting, Turn::Go) => (Stage::Starting, step + 5),
                    (Stage::Starting, Turn::Go) => (Stage::OnTrial, step + 10),
                    (Stage::Starting, Turn::Contest) => (Stage::Starting, step),
                    _ => (Stage::Waiting, step),
                };
            }
            let count = |stage| stages.iter().filter(|it| it.0 == stage).count();
            assert!(count(Stage::OnTrial) <= 1 || count(Stage::Running) >= FEW, "seed {seed}");
            assert!(
                (0..40).all(|node| [node, mirrors[node]].iter().any(|&it| stages[it].0 != Stage::OnTrial)),
                "seed {seed}"
            );
            history.push(stages.clone());
        }
        stages.iter().filter(|it| it.0 == outcome).count()
    }

    #[test]
    fn a_few_go_first_and_none_with_its_mirror_and_two_failures_stop_the_rest() {
        for seed in 1..30 {
            assert_eq!(
                [Stage::Running, Stage::WentBack].map(|outcome| roll_out(seed, outcome)),
                [40, 2],
                "seed {seed}"
            );
        }
    }
}
