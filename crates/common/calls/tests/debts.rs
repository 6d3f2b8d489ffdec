//! By radio, rows take hours and cross. No gateway sends another what that is known to have.

use harbor_calls::{Call, Extent, Replica, Stop, Word};
use harbor_region::{NodeId, Plan, Region};

const HALL: NodeId = NodeId(0);
const ISLE: NodeId = NodeId(1);

fn word(number: u8) -> Call {
    Call::of_word([number; 8], Word { sealed: [vec![number; 40].into()].into(), ..Word::default() })
}

/// It owes the other all these words.
fn replica(me: NodeId, words: &[u8]) -> Replica {
    let mut replica = Replica::new(me);
    [HALL, ISLE].into_iter().for_each(|desk| _ = replica.change(&Call::of_stop(Stop::home(desk), 0)));
    words.iter().for_each(|&number| _ = replica.change(&word(number)));
    replica
}

fn hear(hall: &mut Replica, isle: &Replica) {
    let row = isle.row_for(HALL);
    hall.hear_screened(ISLE, &row, &row.part);
}

#[test]
fn a_word_is_not_sent_again_because_its_call_changed_before_it_was_acknowledged() {
    let mut hall = replica(HALL, &[1]);
    let row = hall.row_for(ISLE);
    hall.change(&word(2));
    hall.credit(ISLE, &row);
    assert_eq!(hall.row_for(ISLE).part.words, word(2).words);
}

#[test]
fn a_word_is_not_sent_to_a_gateway_that_has_since_shown_that_it_has_it() {
    let (mut hall, mut isle) = (replica(HALL, &[1]), replica(ISLE, &[]));
    isle.adopt(&word(1), &[].into());
    hear(&mut hall, &isle);
    assert!(!hall.row_for(ISLE).part.has_content());
}

#[test]
fn a_late_digest_is_answered_later_unless_the_two_have_since_been_found_even() {
    for has_caught_up in [false, true] {
        let (mut hall, mut isle) = (replica(HALL, &[1, 2]), replica(ISLE, &[1]));
        let plan = Plan::unkeyed(Region::default());
        hall.hear(ISLE, isle.row_for(HALL), &plan, true);
        assert_ne!(hall.row_for(ISLE).extent, Extent::Whole);
        if has_caught_up {
            isle.change(&word(2));
            hall.hear(ISLE, isle.row_for(HALL), &plan, true);
        }
        hall.answer_late(ISLE);
        assert_eq!(hall.row_for(ISLE).extent == Extent::Whole, !has_caught_up);
    }
}
