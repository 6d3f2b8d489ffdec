//! Calls, between a caller and three dispatchers at two desks.

use std::sync::Arc;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Call, Class, Envelope, Lifetime, Mailbox, ResidentKey};
use harbor_client::CallState::{Closed, Expired, NobodyYet, Saved, Shown, Taken};
use harbor_client::{
    Body, CallDraft, CallEvent, CallId, CallState, Error, Event, Mark, MessageId, ShownCall, Spot, Storage,
    Writes,
};
use harbor_region::{Desk, NodeId, OperatorKey, Plan, Region};

use crate::world::*;

const DAY: usize = 1;
const NIGHT: usize = 2;
const FAR: usize = 3;
/// On whole steps of latitude and longitude.
const SPOT: Spot = Spot { east_m: -1225, north_m: 8769 };

fn publish(world: &mut World, dispatchers: &[usize], to: &[usize]) {
    let node = |number| {
        format!("{{ name = 'n{number}', kind = 'gateway', x_km = 0.0, y_km = 5.0, storage_mib = 16 }},")
    };
    let mut region =
        Region::parse(&format!("node = [{}]", (0..=HOME.0).map(node).collect::<String>())).unwrap();
    let home = |who| if who == FAR { NodeId(7) } else { HOME };
    let desk = |&who: &usize| Desk { name: who.to_string(), key: world.card(who).key.0, home: home(who) };
    region.desks = dispatchers.iter().map(desk).collect();
    let mut plan = Plan::unkeyed(region);
    world.plan.iter().for_each(|latest| plan.follow_desks_of(latest));
    OperatorKey::new([7; 32]).entrust(&mut plan);
    let plan = world.plan.insert(Arc::new(plan)).clone();
    for &who in to {
        world.apps[who].set_plan(world.now, plan.clone()).unwrap();
        world.pump(who);
    }
}

/// With `Fast`, the caller has enrolled as Ana before the radios get busy.
fn county(before: Outlook) -> World {
    let mut world = World::strangers(4);
    world.outlook = before;
    world.apps[A].set_caller_name(world.now, "Ana").unwrap();
    publish(&mut world, &[DAY, NIGHT, FAR], &[DAY, NIGHT, FAR, A]);
    world.flush();
    world.outlook = BUSY;
    world
}

pub fn draft(id: u64, text: &str) -> CallDraft {
    let words = Body::pack(Class::Emergency, text.as_bytes());
    CallDraft { id: MessageId(id), words, name: "Ana".into(), position: None, follows: None }
}

pub fn press(world: &mut World, draft: CallDraft) -> Parcel {
    world.apps[A].call(world.now, draft).unwrap();
    world.pump(A);
    world.take_one()
}

/// As a node sends it on from the first desk.
pub fn moved(world: &World, parcel: &Parcel, to: usize) -> Parcel {
    let mut call = Call::of(&parcel.envelope).unwrap();
    call.note_tried(0);
    Parcel { envelope: call.readdress(&parcel.envelope, world.card(to).mailbox()), ..parcel.clone() }
}

pub fn events(world: &World, who: usize) -> impl DoubleEndedIterator<Item = &CallEvent> {
    world
        .history(who)
        .iter()
        .filter_map(|event| if let Event::Call(event) = event { Some(event) } else { None })
}

pub fn shown(world: &World, who: usize) -> Vec<ShownCall> {
    events(world, who)
        .filter_map(|event| if let CallEvent::Shown(call) = event { Some(*call.clone()) } else { None })
        .collect()
}

fn states(world: &World) -> Vec<CallState> {
    events(world, A)
        .filter_map(|event| if let CallEvent::Progress { state, .. } = event { Some(*state) } else { None })
        .collect()
}

fn marked(world: &World, who: usize) -> Option<(Mark, Vec<ResidentKey>)> {
    events(world, who).rev().find_map(|event| match event {
        CallEvent::Marked { mark, by, .. } => Some((*mark, by.clone())),
        _ => None,
    })
}

fn mark(world: &mut World, who: usize, call: CallId, mark: Mark) {
    world.apps[who].mark(world.now, call, mark).unwrap();
    world.pump(who);
}

#[test]
fn with_a_ticket_it_costs_34_bytes_and_each_desk_knows_the_name() {
    let mut world = county(Outlook::Fast);
    let plain = press(&mut world, draft(1, "help"));
    let placed = press(&mut world, CallDraft { position: Some(SPOT), ..draft(2, "help") });
    assert_eq!((plain.overhead("help"), placed.overhead("help")), (34, 39));
    for who in [DAY, FAR] {
        assert!(world.hand(who, &placed) && world.hand(who, &placed));
        let [call] = &shown(&world, who)[..] else { panic!("it is shown once") };
        assert_eq!((call.name.as_deref(), call.position, call.gateway), (Some("Ana"), Some(SPOT), HOME));
        assert_eq!(call.words.unpack().unwrap(), b"help");
    }
}

#[test]
fn a_newcomers_call_costs_64_bytes_and_its_answer_brings_a_ticket() {
    let mut world = county(BUSY);
    let first = press(&mut world, CallDraft { name: String::new(), ..draft(1, "help") });
    assert_eq!(first.overhead("help"), 64);
    let key = world.card(A).key.0;
    assert!(!first.envelope.sealed.windows(4).any(|bytes| key.windows(4).any(|part| part == bytes)));
    world.hand(DAY, &first);
    world.flush();
    assert_eq!(states(&world), [Saved, Shown]);
    let far = Spot { east_m: 90_002, north_m: -44 };
    let second =
        press(&mut world, CallDraft { position: Some(far), follows: Some(MessageId(1)), ..draft(2, "roof") });
    assert!(second.overhead("roof") < 54 && world.hand(DAY, &second));
    let [first, second] = &shown(&world, DAY)[..] else { panic!("both are shown") };
    assert_eq!((second.follows, second.caller, second.position), (Some(first.call), first.caller, Some(far)));
    assert_eq!((first.name.as_deref(), second.name.as_deref()), (None, Some("Ana")));
    assert!(world.kept.len() <= 2 && shown(&world, NIGHT).len() == 1);
}

#[test]
fn a_desk_that_remembers_nothing_opens_it_answers_and_gets_the_name() {
    let mut world = county(Outlook::Fast);
    world.restore(DAY, Phone::default(), true);
    world.flush();
    let call = press(&mut world, draft(1, "help"));
    assert!(world.hand(DAY, &call));
    world.flush();
    let [call] = &shown(&world, DAY)[..] else { panic!("it is shown") };
    assert!(
        events(&world, DAY)
            .any(|event| *event == CallEvent::Named { caller: call.caller, word: None, name: "Ana".into() })
    );
    assert_eq!(states(&world), [Saved, Shown]);
}

#[test]
fn a_colleague_who_missed_the_enrolment_asks_for_the_name_once() {
    let mut world = county(Outlook::Fast);
    world.outlook = Outlook::Fast;
    publish(&mut world, &[DAY, NIGHT], &[DAY, A]);
    for enrolment in world.take_air() {
        let to = world.recipient(&enrolment);
        assert_eq!(world.hand(to, &enrolment), to == DAY, "only the new plan opens it");
    }
    world.flush();
    world.outlook = BUSY;
    world.reconsidering.clear();
    for _ in 0..2 {
        world.apps[NIGHT].set_plan(world.now, world.plan.clone().unwrap()).unwrap();
        world.pump(NIGHT);
    }
    assert_eq!(world.reconsidering, [NIGHT]);

    let first = press(&mut world, draft(1, "help"));
    world.hand(DAY, &first);
    world.flush();
    let call = &shown(&world, NIGHT)[0];
    let named = CallEvent::Named { caller: call.caller, word: Some(call.call), name: "Ana".into() };
    assert!(events(&world, NIGHT).any(|event| *event == named));
    assert_eq!(states(&world), [Saved, Shown]);

    let second = press(&mut world, draft(2, "the roof"));
    world.hand(DAY, &second);
    world.take_air();
    world.sync_desks();
    assert_eq!(shown(&world, NIGHT)[1].name.as_deref(), Some("Ana"));
    assert!(world.air.iter().all(|it| world.recipient(it) != A));
}

#[test]
fn a_name_that_is_held_back_or_taken_back_is_not_shown() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, CallDraft { name: String::new(), ..draft(1, "help") });
    world.hand(FAR, &call);
    assert_eq!(shown(&world, FAR)[0].name, None);
    world.outlook = Outlook::Fast;
    world.apps[A].set_caller_name(world.now, "").unwrap();
    world.pump(A);
    world.flush();
    let records = &world.apps[DAY].storage().records;
    let holds_name = |key| Storage::get(records, key).unwrap().unwrap().windows(3).any(|it| it == b"Ana");
    assert!(!Storage::keys(records).unwrap().into_iter().any(holds_name));
}

#[test]
fn the_caller_hears_each_mark_and_reply_once_through_restarts_and_repeats() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, draft(1, "help"));
    world.wait(secs(30));
    world.hand(DAY, &call);
    world.flush();
    let id = shown(&world, NIGHT)[0].call;
    for (who, next) in [(NIGHT, Mark::Taken), (DAY, Mark::New), (DAY, Mark::Closed)] {
        mark(&mut world, who, id, next);
        world.take_air();
        [who, A].into_iter().for_each(|who| world.restart(who));
        world.air.extend(world.air.clone());
        world.flush();
        assert!([DAY, NIGHT].iter().all(|&who| marked(&world, who).unwrap().0 == next));
    }
    assert_eq!(states(&world), [Saved, NobodyYet, Shown, Taken, Shown, Closed]);

    for label in [8, 9] {
        world.apps[DAY]
            .reply(world.now, id, MessageId(label), Body::pack(Class::Emergency, b"coming"))
            .unwrap();
    }
    world.pump(DAY);
    world.air.extend(world.air.clone());
    world.flush();
    let count = |who, is_it: fn(&CallEvent) -> bool| events(&world, who).filter(|event| is_it(event)).count();
    assert_eq!(count(A, |event| matches!(event, CallEvent::Reply { .. })), 2);
    assert_eq!(count(NIGHT, |event| matches!(event, CallEvent::Replied(it) if it.is_new)), 2);
    assert_eq!(
        count(NIGHT, |event| matches!(event, CallEvent::Replied(it) if !it.is_new)),
        2,
        "each is confirmed once"
    );
    assert_eq!(count(DAY, |event| matches!(event, CallEvent::ReplyDelivered { .. })), 2);
    assert!(world.kept.is_empty() && events(&world, FAR).next().is_none());
}

#[test]
fn two_desks_that_took_one_call_while_cut_off_find_out() {
    let mut world = county(Outlook::Fast);
    world.wait(secs(60));
    let call = press(&mut world, draft(1, "help"));
    world.hand(DAY, &call);
    let id = shown(&world, DAY)[0].call;
    mark(&mut world, DAY, id, Mark::Taken);
    world.hand(FAR, &moved(&world, &call, FAR));
    mark(&mut world, FAR, id, Mark::Taken);
    assert!(!shown(&world, DAY)[0].may_be_elsewhere && shown(&world, FAR)[0].may_be_elsewhere);
    world.flush();
    let mut both = [DAY, FAR].map(|who| world.card(who).key).to_vec();
    both.sort();
    assert!([DAY, NIGHT, FAR].iter().all(|&who| marked(&world, who) == Some((Mark::Taken, both.clone()))));
    mark(&mut world, FAR, id, Mark::Taken);
    world.flush();
    assert_eq!(marked(&world, DAY), Some((Mark::Taken, vec![world.card(FAR).key])));
}

#[test]
fn a_desk_that_sees_it_late_learns_who_has_it() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, draft(1, "help"));
    world.hand(FAR, &moved(&world, &call, FAR));
    let (id, far) = (shown(&world, FAR)[0].call, world.card(FAR).key);
    mark(&mut world, FAR, id, Mark::Closed);
    world.flush();
    assert!(events(&world, DAY).next().is_none());
    world.hand(DAY, &call);
    world.flush();
    assert!(shown(&world, DAY)[0].may_be_elsewhere);
    assert!(events(&world, DAY).any(|event| *event == CallEvent::Elsewhere { call: id, desk: far }));
    assert_eq!(marked(&world, DAY), Some((Mark::Closed, vec![far])));
}

#[test]
fn a_revoked_dispatcher_opens_no_new_call_and_the_others_open_old_ones() {
    let mut world = county(Outlook::Fast);
    let old = press(&mut world, draft(1, "old plan"));
    world.hand(NIGHT, &old);
    world.take_air();
    publish(&mut world, &[DAY, FAR], &[A, DAY]);
    let resealed = world.take_one();
    let new = press(&mut world, draft(2, "new plan"));
    assert!(!world.hand(NIGHT, &new) && world.hand(DAY, &new) && world.hand(DAY, &old));
    assert!(!world.hand(NIGHT, &resealed) && world.hand(DAY, &resealed) && shown(&world, DAY).len() == 2);
    let id = shown(&world, NIGHT)[0].call;
    mark(&mut world, NIGHT, id, Mark::Closed);
    world.flush();
    assert_eq!(marked(&world, DAY), None);
}

#[test]
fn each_press_is_a_call_even_with_the_same_words() {
    let mut world = county(Outlook::Fast);
    for id in 0..12 {
        let call = press(&mut world, draft(id, "help"));
        world.hand(FAR, &call);
        world.take_air();
    }
    assert_eq!(shown(&world, FAR).len(), 12);
}

#[test]
fn one_that_waited_for_a_node_says_when_it_was_written_and_expires_only_after_it_is_saved() {
    let mut world = county(Outlook::Fast);
    world.move_to(A, None);
    world.apps[A].call(world.now, draft(1, "help")).unwrap();
    world.pump(A);
    world.wait(secs(100 * 3600));
    world.move_to(A, Some(NodeId(9)));
    let call = world.take_one();
    world.hand(FAR, &call);
    assert_eq!(
        (shown(&world, FAR)[0].age.as_secs() / 60, shown(&world, FAR)[0].gateway),
        (6000 - 1, NodeId(9))
    );
    world.wait(secs(72 * 3600));
    assert_eq!(states(&world), [Saved, NobodyYet, Expired]);
    assert!(world.kept.contains_key(&call.envelope.id()), "only nodes let go of it");
}

#[test]
fn the_longest_words_and_name_leave_room_for_a_signature() {
    for before in [Outlook::Fast, BUSY] {
        let mut world = county(before);
        let noise = Vec::from_iter((0..199u32).map(|n| (n * n * 37 % 251) as u8));
        let words = Body::pack(Class::Emergency, &noise);
        let now = world.now;
        world.apps[A]
            .press(
                now,
                CallDraft { words, name: "é".repeat(99), ..draft(1, "") },
                harbor_client::Press { is_signed: true, ..Default::default() },
            )
            .unwrap();
        world.pump(A);
        let call = world.take_one();
        let mut everywhere = Call::of(&call.envelope).unwrap();
        everywhere.note_tried(255);
        assert!(everywhere.readdress(&call.envelope, call.envelope.to).is_within_limits());
        world.hand(DAY, &call);
        assert_eq!(shown(&world, DAY)[0].sender, Some(world.apps[A].card().key));
    }
}

#[test]
fn nothing_altered_opens_and_the_largest_call_fits_at_every_step() {
    for before in [Outlook::Fast, BUSY] {
        let mut world = county(before);
        let noise = Vec::from_iter((0..199u32).map(|n| (n * n * 37 % 251) as u8));
        let (words, position) =
            (Body::pack(Class::Emergency, &noise), Some(Spot { east_m: i32::MIN, north_m: i32::MAX }));
        press(&mut world, draft(1, "first"));
        let follows = Some(MessageId(1));
        let call =
            press(&mut world, CallDraft { id: MessageId(2), words, name: "é".repeat(99), position, follows });
        let mut everywhere = Call::of(&call.envelope).unwrap();
        everywhere.note_tried(255);
        assert!(everywhere.readdress(&call.envelope, call.envelope.to).is_within_limits());
        world.hand(DAY, &call);
        let id = shown(&world, DAY)[0].call;
        mark(&mut world, DAY, id, Mark::Taken);
        for parcel in [vec![call], world.take_air()].concat() {
            let (who, told) =
                (world.recipient(&parcel), [A, DAY, NIGHT].map(|who| events(&world, who).count()));
            for place in 0..parcel.envelope.sealed.len() {
                let (mut altered, mut bytes) = (parcel.clone(), parcel.envelope.sealed.to_vec());
                bytes[place] ^= 1 << (place % 8);
                altered.envelope.sealed = bytes.into();
                assert!(!world.hand(who, &altered), "byte {place}");
            }
            assert_eq!([A, DAY, NIGHT].map(|who| events(&world, who).count()), told);
            assert!(world.hand(who, &parcel));
        }
    }
}

#[test]
fn what_cannot_be_a_call_is_an_error() {
    let mut world = World::strangers(4);
    assert!(matches!(world.apps[A].call(world.now, draft(1, "help")), Err(Error::NoDesk)));
    publish(&mut world, &[DAY], &[A, DAY]);
    assert!(matches!(world.apps[A].call(world.now, draft(1, &"x".repeat(200))), Err(Error::WordsTooLong)));
    assert!(matches!(
        world.apps[DAY].mark(world.now, CallId(u64::MAX), Mark::Taken),
        Err(Error::UnknownCall)
    ));
}

/// The sample has the records of all four apps, and the envelopes that were on their way. A call has been taken and
/// replied to, another has yet to arrive, and one app knows the caller by a stand-in. It never changes.
#[test]
fn the_records_and_envelopes_of_version_3_open() {
    let mut world = crate::version_1::load(county(BUSY), include_bytes!("version_3.bin"));
    (0..4).for_each(|who| world.move_to(who, Some(HOME)));
    world.calm(1);
    assert!(states(&world).contains(&Shown) && states(&world).contains(&Taken));
    assert!(events(&world, A).any(|event| matches!(event, CallEvent::Reply { .. })));
    assert_eq!(marked(&world, NIGHT), Some((Mark::Taken, vec![world.card(DAY).key])));
    assert_eq!(shown(&world, DAY)[0].name.as_deref(), Some("Ana"));
    assert!(world.history(FAR).iter().any(|event| matches!(event, Event::Identified { .. })));
}

/// The caller read the sample's reply under that release, which kept no record that this one can use. Here its copy to
/// her is left out instead.
#[test]
fn a_colleague_holds_no_place_for_a_reply_of_version_3() {
    let mut world = crate::version_1::load(county(BUSY), include_bytes!("version_3.bin"));
    (1..4).for_each(|who| world.move_to(who, Some(HOME)));
    for parcel in world.take_air() {
        let to = world.recipient(&parcel);
        (to != A).then(|| world.hand(to, &parcel));
    }
    let replied =
        |event: &CallEvent| if let CallEvent::Replied(reply) = event { Some(reply.call) } else { None };
    let call = events(&world, NIGHT).find_map(replied).unwrap();
    world.move_to(A, Some(HOME));
    world.take_air();
    world.apps[NIGHT].reply(world.now, call, MessageId(77), draft(0, "leave").words).unwrap();
    world.pump(NIGHT);
    world.flush();
    assert_eq!(events(&world, A).filter(|event| matches!(event, CallEvent::Reply { .. })).count(), 1);
    assert!(!events(&world, A).any(|event| matches!(event, CallEvent::ReplyPending { .. })));
}

#[test]
fn time_while_an_app_was_closed_counts_only_for_what_was_written_before_it() {
    const CLOSED_S: u64 = 5 * 86_400;
    for is_pressed_first in [false, true] {
        let mut world = county(Outlook::Fast);
        world.wrong_s = vec![0; 4];
        (0..4).for_each(|who| world.restart(who));
        let press = |world: &mut World| {
            let now = world.time(A);
            world.apps[A].call(now, draft(1, "help")).unwrap();
            world.pump(A);
        };
        let reopen = |world: &mut World, who| {
            world.at[who] = None;
            let phone = world.backup(who);
            world.now += secs(CLOSED_S);
            world.restore(who, phone, false);
        };
        world.move_to(A, None);
        is_pressed_first.then(|| press(&mut world));
        reopen(&mut world, A);
        (!is_pressed_first).then(|| press(&mut world));
        world.move_to(A, Some(HOME));
        world.flush();
        let call = shown(&world, DAY).remove(0);
        let waited_s = if is_pressed_first { CLOSED_S } else { 0 };
        assert!(call.age.as_secs().abs_diff(waited_s) <= 1, "{:?}", call.age);

        reopen(&mut world, DAY);
        let now = world.time(DAY);
        world.apps[DAY].mark(now, call.call, Mark::Taken).unwrap();
        world.move_to(DAY, Some(HOME));
        assert!(world.air.iter().all(|parcel| parcel.written == world.now));
        world.flush();
        assert_eq!(states(&world), [Saved, Shown, Taken]);
    }
}

#[test]
fn calls_by_radio_keep_their_order_to_the_second_after_hours_on_a_node_that_was_down() {
    const COUNTED_S: u64 = 100;
    for before in [Outlook::Fast, BUSY] {
        let mut world = county(before);
        let first = press(&mut world, draft(1, "help"));
        world.wait(secs(7));
        let second = press(&mut world, draft(2, "the roof"));
        world.wait(secs(5 * 3600));
        for (parcel, age_s) in [(second, 5 * 3600), (first, 5 * 3600 + 7)] {
            world.hand(DAY, &Parcel { written: parcel.written + secs(age_s - COUNTED_S), ..parcel });
            let age = shown(&world, DAY).pop().unwrap().age;
            assert!((secs(age_s - 1)..=secs(age_s)).contains(&age), "{age:?}");
        }
    }
}

#[test]
fn a_desk_tells_its_gateway_of_each_sign_of_a_person_and_moves_no_call_itself() {
    type Sign = fn(&mut World, CallId);
    let signs: [Sign; 3] = [
        |world, _| world.apps[NIGHT].attend(world.now),
        |world, call| mark(world, NIGHT, call, Mark::New),
        |world, call| world.apps[NIGHT].reply(world.now, call, MessageId(9), draft(9, "stay").words).unwrap(),
    ];
    for sign in signs {
        let mut world = county(Outlook::Fast);
        let call = press(&mut world, draft(1, "help"));
        world.hand(DAY, &call);
        world.flush();
        world.wait(secs(600));
        assert!(world.air.is_empty() && world.desks.attended.is_empty());
        let id = shown(&world, NIGHT)[0].call;
        sign(&mut world, id);
        world.pump(NIGHT);
        assert_eq!(world.desks.attended, [NIGHT]);
        assert!(world.air.iter().all(|parcel| world.recipient(parcel) == A));
    }
}

#[test]
fn a_close_that_crosses_a_take_is_no_second_take() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, draft(1, "help"));
    world.hand(DAY, &call);
    world.flush();
    let id = shown(&world, DAY)[0].call;
    mark(&mut world, DAY, id, Mark::Closed);
    mark(&mut world, NIGHT, id, Mark::Taken);
    world.flush();
    for who in [DAY, NIGHT] {
        assert_eq!(marked(&world, who), Some((Mark::Taken, vec![world.card(NIGHT).key])));
    }
}

#[test]
fn a_caller_repeats_an_untaken_call_at_doubling_times_and_none_after_a_take_or_a_close() {
    for (last, marked_after) in
        [(Mark::Taken, 0), (Mark::Taken, 3), (Mark::Closed, 3), (Mark::New, usize::MAX)]
    {
        let mut world = county(Outlook::Fast);
        let call = press(&mut world, draft(1, "help"));
        world.hand(DAY, &call);
        let (id, mut repeats_min) = (shown(&world, DAY)[0].call, Vec::new());
        for minute in 1..=80 * 60 {
            world.flush();
            world.apps[DAY].attend(world.now);
            if repeats_min.len() == marked_after && marked(&world, DAY).is_none() {
                mark(&mut world, DAY, id, last);
            }
            world.pump(DAY);
            world.flush();
            (minute % 500 == 0).then(|| [A, DAY].map(|who| world.restart(who)));
            world.wait(secs(60));
            for parcel in world.air.iter().filter(|parcel| Call::of(&parcel.envelope).is_some()) {
                assert_eq!(parcel.sender, Some(A));
                repeats_min.push(minute);
            }
        }
        let doubling = (0..8).map(|times| 30 << times).take(marked_after);
        assert_eq!((repeats_min, world.kept.len()), (doubling.collect(), 0));
    }
}

#[test]
fn no_number_of_unanswered_calls_stops_another() {
    let mut world = county(Outlook::Fast);
    let calls = Vec::from_iter((0..1100).map(|id| press(&mut world, draft(id, "help"))));
    for call in [&calls[0], &calls[1099]] {
        world.hand(FAR, call);
        world.flush();
    }
    assert_eq!(states(&world).iter().filter(|&&state| state == Shown).count(), 2);
}

#[test]
fn one_that_a_node_replays_weeks_later_is_shown_with_its_true_age() {
    for days in [3, 11, 53, 400] {
        let mut world = county(Outlook::Fast);
        let call = press(&mut world, draft(1, "help"));
        world.wait(secs(days * 86_400));
        let envelope = Envelope { lifetime: Lifetime::LONGEST, ..call.envelope.clone() };
        world.hand(FAR, &Parcel { envelope, written: world.now, ..call });
        assert!(shown(&world, FAR)[0].age.as_secs().abs_diff(days * 86_400) <= 1);
    }
}

#[test]
fn a_caller_whose_answer_was_lost_has_another_within_a_minute() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, draft(1, "help"));
    world.hand(FAR, &call);
    world.take_air();
    world.apps[FAR].attend(world.now);
    world.wait(secs(60));
    let reminder = world.take_one();
    // Its node would only acknowledge the bundle that it has.
    assert_ne!(reminder.envelope.id(), call.envelope.id());
    world.hand(FAR, &reminder);
    world.flush();
    assert_eq!((states(&world), shown(&world, FAR).len()), (vec![Saved, NobodyYet, Shown], 1));
}

#[test]
fn a_reply_that_comes_with_its_call_to_a_colleague_is_shown_after_it() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, draft(1, "help"));
    world.hand(DAY, &call);
    world.take_air();
    let id = shown(&world, DAY)[0].call;
    world.apps[DAY].reply(world.now, id, MessageId(9), draft(9, "stay").words).unwrap();
    world.pump(DAY);
    world.flush();
    let order = Vec::from_iter(events(&world, NIGHT).take(2));
    assert!(matches!(order[..], [CallEvent::Shown(_), CallEvent::Replied { .. }]), "{order:?}");
}

/// A gateway of 0.4.0 kept each taken word apart, and this one has lost the second.
#[test]
fn a_desk_that_gets_a_word_which_was_taken_under_version_4_has_the_others_from_their_caller() {
    let mut world = county(Outlook::Fast);
    for draft in [draft(1, "help"), CallDraft { follows: Some(MessageId(1)), ..draft(2, "12 Elm St") }] {
        let call = press(&mut world, draft);
        world.hand(DAY, &call);
        world.flush();
    }
    let (name, mut call) = world.desks.calls.pop_first().unwrap();
    call.words.retain(|word, _| *word == name);
    call.replies.insert(b"\xe0\x04her letter to herself"[..].into());
    call.shown_at = [world.plan.as_ref().unwrap().region.desks.last().unwrap().home].into();
    world.desks.calls.insert(name, call);
    world.sync_desks();
    world.flush();
    assert_eq!(shown(&world, FAR).len(), 2);
}

/// Leaves a dispatcher's records as 0.3.0 would have: the call under the start of its tag, with no copy.
fn as_shown_by_version_3(world: &mut World, who: usize, call: &Parcel) -> CallId {
    type Word = ([u8; 8], Option<(CallId, (Mailbox, Vec<u8>))>);
    let (mut phone, tag) = (world.backup(who), &Call::of(&call.envelope).unwrap().sealed[7..]);
    let by_tag = CallId(u64::from_be_bytes(*tag.first_chunk().unwrap()) >> 8);
    let newer =
        Vec::from_iter(phone.keys().unwrap().into_iter().filter(|key| (20..32).contains(&(key >> 56))));
    let word = phone.get(*newer.iter().find(|&key| key >> 56 == 21).unwrap()).unwrap().unwrap();
    let caller = postcard::from_bytes::<Word>(&word).unwrap().1.map(|(_, caller)| caller);
    let mut writes = Writes::from_iter(newer.into_iter().map(|key| (key, None)));
    writes.insert(10 << 56 | by_tag.0, Some(postcard::to_allocvec(&(caller, [0u8; 4])).unwrap()));
    phone.commit(writes, &[]).unwrap();
    world.desks.calls.clear();
    world.restore(who, phone, false);
    by_tag
}

#[test]
fn a_desk_that_showed_a_call_under_version_3_shows_it_once_and_its_caller_hears_that_desk() {
    let mut world = county(Outlook::Fast);
    let call = press(&mut world, draft(1, "help"));
    world.hand(DAY, &call);
    let by_tag = as_shown_by_version_3(&mut world, DAY, &call);
    world.take_air();
    assert!(world.hand(DAY, &call) && shown(&world, DAY).len() == 1);
    mark(&mut world, DAY, by_tag, Mark::Closed);
    world.flush();
    assert_eq!(states(&world), [Saved, Shown, Closed]);
}

#[test]
fn desks_that_showed_one_call_under_different_releases_see_each_others_marks() {
    for (is_put_back_first, is_taken_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = county(Outlook::Fast);
        let call = press(&mut world, draft(1, "help"));
        world.hand(DAY, &call);
        let by_tag = as_shown_by_version_3(&mut world, DAY, &call);
        is_put_back_first.then(|| mark(&mut world, DAY, by_tag, Mark::New));
        is_taken_first.then(|| mark(&mut world, DAY, by_tag, Mark::Taken));
        world.flush();
        world.hand(FAR, &if is_put_back_first { call.clone() } else { moved(&world, &call, FAR) });
        world.flush();
        (!is_taken_first).then(|| mark(&mut world, DAY, by_tag, Mark::Taken));
        world.flush();
        assert_eq!(
            marked(&world, FAR),
            Some((Mark::Taken, vec![world.card(DAY).key])),
            "the other desk lacks the take"
        );
        let id = shown(&world, FAR)[0].call;
        mark(&mut world, FAR, id, Mark::Closed);
        world.flush();
        assert_eq!(marked(&world, DAY), Some((Mark::Closed, vec![world.card(FAR).key])));
    }
}

#[test]
fn a_waiting_call_of_version_3_is_one_call_however_often_its_folder_is_put_back() {
    let mut world = county(Outlook::Fast);
    world.move_to(A, None);
    let before = world.backup(A);
    let [mut copy, other] = [(); 2].map(|()| {
        world.restore(A, before.clone(), false);
        world.apps[A].call(world.now, draft(1, "help")).unwrap();
        world.pump(A);
        world.backup(A)
    });
    // The two differ only in their nonces, which that version did not have.
    let key = copy.keys().unwrap().into_iter().find(|key| key >> 56 == 8).unwrap();
    let [mut record, other] = [&copy, &other].map(|phone| phone.get(key).unwrap().unwrap());
    let nonce = record.iter().zip(&other).position(|(ours, theirs)| ours != theirs).unwrap();
    record.splice(nonce - 1..nonce + 4, [0]);
    copy.commit(Writes::from([(key, Some(record))]), &[]).unwrap();
    for _ in 0..2 {
        world.restore(A, copy.clone(), false);
        world.move_to(A, Some(HOME));
        world.calm(1);
        assert_eq!(shown(&world, DAY).len(), 1);
    }
}

#[test]
fn a_desks_reply_sets_out_for_the_shelter_that_its_caller_wrote_from() {
    let (mut world, shelter) = (county(Outlook::Fast), NodeId(3));
    world.move_to(A, Some(shelter));
    world.take_air();
    let call = press(&mut world, draft(1, "help"));
    world.hand(DAY, &call);
    world.take_air();
    let id = shown(&world, DAY)[0].call;
    world.apps[DAY].reply(world.now, id, MessageId(9), draft(9, "stay").words).unwrap();
    world.pump(DAY);
    assert_eq!(world.take_one().seen_at, Some(shelter));
}
