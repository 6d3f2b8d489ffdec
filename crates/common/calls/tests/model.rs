//! Three desks, a call of two messages and two faults, played on the real [`Replica`].
//!
//! The model has no clocks. A gateway may move a call, or take it over, at any moment at which a timer could have run out.

use harbor_calls::{Call, Mark, Marks, Name, Replica, Row, Statement, Stop, Word};
use harbor_region::{NodeId, Plan, Region};
use stateright::{Checker, Model, Property};

const DESKS: [usize; 3] = [0, 1, 2];
const WORDS: [Name; 2] = [*b"he fell!", *b"12 Elm S"];

/// The first desk has shown the first message, and only `staffed` has a person.
struct County {
    plan: Plan,
    staffed: usize,
    second_comes_to: usize,
    faults: u8,
    /// How often a duty may be done out of its turn, if that is limited.
    reorderings: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// None for a gateway that has gone for good.
    gateways: [Option<Replica>; 3],
    /// A row that was stored and not acknowledged. It may come again at any later time.
    stray: Option<(usize, usize, Row)>,
    has_second_come: bool,
    /// Those that are left.
    faults: u8,
    reorderings: Option<u8>,
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    SecondMessage,
    Tell(usize, usize),
    Show,
    Move(usize),
    Close,
    Stray,
    LoseAcknowledgement(usize, usize),
    Restart(usize),
    Wipe(usize),
    Die(usize),
}

fn node(desk: usize) -> NodeId {
    NodeId::at(desk)
}

fn stop(desk: usize) -> Stop {
    Stop::home(node(desk))
}

fn message(word: Name) -> Call {
    Call::of_word(word, Word { sealed: [word.to_vec().into()].into(), ..Word::default() })
}

impl State {
    fn live(&self) -> impl Iterator<Item = (usize, &Replica)> {
        DESKS.into_iter().filter_map(|desk| Some((desk, self.gateways[desk].as_ref()?)))
    }

    fn tell(&mut self, from: usize, to: usize) -> Option<Row> {
        let row = self.gateways[from].as_ref()?.row_for(node(to));
        self.gateways[to].as_mut()?.hear_screened(node(from), &row, &row.part);
        Some(row)
    }

    fn debts(&self) -> Vec<(usize, usize)> {
        let pairs =
            self.live().flat_map(|(from, replica)| self.live().map(move |(to, _)| (from, replica, to)));
        pairs.filter(|(_, it, to)| it.owed_to(node(*to)).is_some()).map(|(from, _, to)| (from, to)).collect()
    }
}

impl County {
    fn show(&self, state: &mut State, desk: usize, mut call: Call) -> Option<()> {
        let replica = state.gateways[desk].as_mut()?;
        call.shown_at.insert(node(desk));
        replica.hear_app(stop(desk), &call.beyond(replica.call()), &self.plan);
        Some(())
    }

    /// What gateways and apps must still do by themselves.
    fn duties(&self, state: &State) -> Vec<Event> {
        let mut duties = Vec::from_iter(state.debts().into_iter().map(|(from, to)| Event::Tell(from, to)));
        for (desk, call) in state.live().map(|(desk, replica)| (desk, replica.call())) {
            let keeper = call.keeper().filter(|_| call.needs_person(&self.plan)).map(|it| it.gateway.index());
            if desk == self.staffed
                && call.is_for(&self.plan, stop(desk))
                && !call.shown_at.contains(&node(desk))
            {
                duties.push(Event::Show);
            }
            let can_move = !call.is_for_anyone || state.live().any(|(next, _)| !call.has_been_to(stop(next)));
            let must_act = keeper.is_some_and(|it| it == desk || state.gateways[it].is_none());
            let is_seen = desk == self.staffed && call.is_for(&self.plan, stop(desk));
            duties.extend((must_act && !is_seen && can_move).then_some(Event::Move(desk)));
        }
        duties
    }

    fn tables_agree(&self, state: &State) -> bool {
        let agrees = |replica: &Replica| {
            state
                .live()
                .all(|(desk, other)| !replica.peers().contains(&node(desk)) || other.call() == replica.call())
        };
        !self.duties(state).is_empty() || state.live().all(|(_, replica)| agrees(replica))
    }

    fn staffed_desk_has_every_word(&self, state: &State) -> bool {
        let shown = state.gateways[self.staffed].as_ref().map(Replica::call);
        let shown = shown.filter(|call| call.shown_at.contains(&node(self.staffed)));
        let mut words = state.live().flat_map(|(_, replica)| &replica.call().words);
        let is_shown =
            |name| shown.and_then(|call| call.words.get(name)).is_some_and(|it| !it.sealed.is_empty());
        !self.duties(state).is_empty() || words.all(|(name, word)| word.sealed.is_empty() || is_shown(name))
    }

    fn repeats_add_nothing(&self, state: &State) -> bool {
        state.debts().into_iter().all(|(from, to)| {
            let mut once = state.clone();
            once.tell(from, to);
            let mut twice = once.clone();
            twice.tell(from, to);
            once == twice
        })
    }
}

impl Model for County {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let gateways = DESKS.map(|desk| Some(Replica::new(node(desk))));
        let mut state = State {
            gateways,
            stray: None,
            has_second_come: false,
            faults: self.faults,
            reorderings: self.reorderings,
        };
        self.show(&mut state, 0, message(WORDS[0]));
        vec![state]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        events.extend(self.duties(state));
        events.extend([Event::SecondMessage, Event::Close, Event::Stray]);
        if state.faults > 0 {
            events.extend(state.debts().into_iter().map(|(from, to)| Event::LoseAcknowledgement(from, to)));
            events.extend(DESKS.into_iter().flat_map(|desk| [Event::Restart(desk), Event::Wipe(desk)]));
            events.extend(DESKS.into_iter().filter(|&desk| desk != self.staffed).map(Event::Die));
        }
    }

    fn next_state(&self, before: &State, event: Event) -> Option<State> {
        use Event::*;
        let mut state = before.clone();
        if let Some(left) =
            state.reorderings.as_mut().filter(|_| self.duties(before).iter().skip(1).any(|it| *it == event))
        {
            *left = left.checked_sub(1)?;
        }
        state.faults -= u8::from(matches!(event, LoseAcknowledgement(..) | Restart(_) | Wipe(_) | Die(_)));
        match event {
            SecondMessage if state.has_second_come => return None,
            SecondMessage => {
                let mut second = message(WORDS[1]);
                second.note_tried(node(0));
                self.show(&mut state, self.second_comes_to, second)?;
                state.has_second_come = true;
            }
            Tell(from, to) => {
                state.tell(from, to)?;
                state.gateways[from].as_mut()?.confirm(node(to));
            }
            Show => self.show(&mut state, self.staffed, Call::default())?,
            Move(desk) => {
                let replica = state.gateways[desk].as_mut()?;
                match before.live().map(|(next, _)| stop(next)).find(|&it| !replica.call().has_been_to(it)) {
                    Some(next) => replica.move_to(next),
                    None => replica.change(&Call { is_for_anyone: true, ..Call::default() }),
                };
            }
            Close => {
                let (call, mut marks) = (before.gateways[self.staffed].as_ref()?.call(), Marks::default());
                call.words.get(&WORDS[0]).filter(|_| call.shown_at.contains(&node(self.staffed)))?;
                marks.set(*b"Olga", Mark::Closed, 0);
                let word = Word { statements: [Statement::unsigned(marks)].into(), ..Word::default() };
                self.show(&mut state, self.staffed, Call::of_word(WORDS[0], word))?;
            }
            Stray => {
                let (from, to, row) = state.stray.take()?;
                state.gateways[to].as_mut()?.hear_screened(node(from), &row, &row.part);
            }
            LoseAcknowledgement(from, to) => state.stray = Some((from, to, state.tell(from, to)?)),
            Restart(desk) => {
                let mut replica = Replica::new(node(desk));
                replica.adopt(before.gateways[desk].as_ref()?.call(), &[].into());
                replica.compare();
                state.gateways[desk] = Some(replica);
            }
            Wipe(desk) => {
                *state.gateways[desk].as_mut()? = Replica::new(node(desk));
                let others = state.gateways.iter_mut().flatten();
                others.filter(|other| other.peers().contains(&node(desk))).for_each(Replica::compare);
            }
            Die(desk) => _ = state.gateways[desk].take()?,
        }
        if let Wipe(desk) | Die(desk) = event {
            state.gateways.iter_mut().flatten().for_each(|other| other.note_loss(node(desk)));
        }
        // Debts to a gateway that has gone would only tell equal states apart.
        let gone = Vec::from_iter(DESKS.into_iter().filter(|&desk| state.gateways[desk].is_none()));
        for replica in state.gateways.iter_mut().flatten() {
            replica.take_creditors();
            gone.iter().for_each(|&desk| replica.confirm(node(desk)));
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("tables converge", Self::tables_agree),
            Property::always(
                "an untaken call reaches a staffed desk whole",
                Self::staffed_desk_has_every_word,
            ),
            Property::always("a repeated row adds nothing, and sends nothing new", Self::repeats_add_nothing),
            Property::always("left to themselves, gateways fall silent", |county: &Self, state: &State| {
                let next = |state: &State| county.next_state(state, county.duties(state).into_iter().next()?);
                state.faults > 0
                    || !state.has_second_come
                    || std::iter::successors(Some(state.clone()), next).nth(60).is_none()
            }),
            Property::sometimes(
                "both messages are shown despite the faults",
                |county: &Self, state: &State| {
                    let has_both = state.gateways[county.staffed].iter().any(|it| it.call().words.len() == 2);
                    has_both && state.faults == 0 && county.duties(state).is_empty()
                },
            ),
        ]
    }
}

fn check(faults: u8, reorderings: Option<u8>) {
    for (staffed, second_comes_to) in [(2, 0), (2, 1), (2, 2), (1, 2), (0, 1)] {
        let county =
            County { plan: Plan::unkeyed(Region::default()), staffed, second_comes_to, faults, reorderings };
        let checker = county.checker().threads(4).spawn_dfs().join();
        checker.assert_properties();
        println!("{} states with {faults} faults", checker.unique_state_count());
    }
}

#[test]
fn a_call_reaches_a_person_whole_in_every_order_of_events() {
    check(0, None);
}

/// With faults there are too many orders to play them all.
#[test]
fn it_does_so_with_any_two_faults_at_any_moments() {
    check(2, Some(0));
}

#[test]
fn it_does_so_with_a_fault_and_an_event_out_of_turn() {
    check(1, Some(1));
}

#[test]
#[ignore = "takes minutes"]
fn it_does_so_with_two_faults_and_an_event_out_of_turn() {
    check(2, Some(1));
}
