//! The laws of the join, and what a captured gateway can't add to a call.

use ed25519_dalek::SigningKey;
use harbor_calls::{Call, MOST_WORDS, Mark, Name, Source, Statement, Stop, Word, initials};
use harbor_region::{Desk, NodeId, Plan, Region};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

const WORD: Name = *b"he fell!";

fn key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

fn plan(numbers: &[u8], earlier: Option<&Plan>) -> Plan {
    let desk =
        |&it: &u8| Desk { name: it.to_string(), key: key(it).verifying_key().to_bytes(), home: NodeId(0) };
    let mut plan = Plan::unkeyed(Region { desks: numbers.iter().map(desk).collect(), ..Region::default() });
    plan.follow(earlier);
    plan
}

fn word(name: Name) -> Call {
    Call::of_word(name, Word { sealed: [name.to_vec().into()].into(), ..Word::default() })
}

fn stated(statement: Statement) -> Call {
    Call::of_word(WORD, Word { statements: [statement].into(), ..Word::default() })
}

fn mark(seen: &Call, by: u8, mark: Mark) -> Statement {
    let mut marks = seen.words.get(&WORD).map(Word::marks).unwrap_or_default();
    marks.set(initials(key(by).verifying_key().as_bytes()), mark, 0);
    Statement::sign(&key(by), WORD, marks)
}

#[test]
fn copies_agree_in_whatever_order_and_however_often_they_hear_of_changes() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let (mut copies, mut parts) = (vec![Call::default(); 3], vec![word(WORD)]);
        for _ in 0..16 {
            let who = rng.random_range(0..3u8);
            let copy = &mut copies[usize::from(who)];
            let part = match rng.random_range(0..5) {
                0 => word([who; 8]),
                1 => Call::of_stop(Stop::home(NodeId(who.into())), rng.random_range(0..3)),
                2 => {
                    stated(mark(copy, who, *[Mark::New, Mark::Taken, Mark::Closed].choose(&mut rng).unwrap()))
                }
                _ => parts.choose(&mut rng).unwrap().clone(),
            };
            parts.push(copy.join(&part));
            assert!(copy.join(&part).is_empty());
        }
        for copy in &mut copies {
            parts.shuffle(&mut rng);
            parts.iter().for_each(|part| _ = copy.join(part));
        }
        assert!(copies.iter().all(|copy| *copy == copies[0]));
    }
}

#[test]
fn only_a_listed_dispatchers_signature_on_that_very_word_closes_it() {
    let (plan, call) = (plan(&[1], None), word(WORD));
    let (close, mut altered) = (mark(&call, 1, Mark::Closed), mark(&call, 1, Mark::New));
    altered.marks = close.marks.clone();
    let of_another_word = Statement::sign(&key(1), [0; 8], close.marks.clone());
    for forged in
        [altered, of_another_word, Statement::unsigned(close.marks.clone()), mark(&call, 9, Mark::Closed)]
    {
        for source in [Source::OtherGateway, Source::OwnGateway, Source::OwnApp] {
            assert!(call.screen(stated(forged.clone()), &plan, source).is_empty());
        }
    }
    assert_eq!(
        call.screen(stated(close.clone()).abbreviated(&plan), &plan, Source::OtherGateway),
        stated(close)
    );
}

#[test]
fn from_afar_a_revoked_key_closes_only_what_it_holds() {
    let later = plan(&[1], Some(&plan(&[1, 2], None)));
    for holder in [None, Some(1), Some(2)] {
        let mut call = word(WORD);
        holder.inspect(|&holder| _ = call.join(&stated(mark(&word(WORD), holder, Mark::Taken))));
        call.join(&call.screen(stated(mark(&call, 2, Mark::Closed)), &later, Source::OtherGateway));
        assert_eq!(call.is_open(&later), holder != Some(2));
    }
}

#[test]
fn a_flood_of_words_displaces_none() {
    let (mut call, mut flood) = (word(WORD), Call::default());
    (0..200).for_each(|number| _ = flood.join(&word([number; 8])));
    call.join(&call.screen(flood, &plan(&[1], None), Source::OtherGateway));
    assert!(call.words.len() == MOST_WORDS && call.words.contains_key(&WORD));
}

#[test]
fn from_afar_an_unlisted_key_cannot_take_a_word_so_as_to_close_it() {
    let (later, mut call) = (plan(&[1], Some(&plan(&[1, 2], None))), word(WORD));
    let mut thiefs = call.clone();
    for next in [Mark::Taken, Mark::Closed] {
        let statement = stated(mark(&thiefs, 2, next));
        thiefs.join(&statement);
        call.join(&call.screen(statement, &later, Source::OtherGateway));
    }
    assert!(call.needs_person(&later));
}
