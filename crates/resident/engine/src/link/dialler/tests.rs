use super::*;

const HOME: NodeId = NodeId(0);
const ANSWER_TIME: Duration = Duration::from_millis(20);

/// Address `n` is the nth best, and only the first is likely. One that is not in `up` is silent.
struct Town {
    dialler: Dialler,
    now: Instant,
    up: BTreeMap<usize, NodeId>,
    answers: Vec<(Instant, Socket, NodeId)>,
    dials: Vec<usize>,
    most_at_once: usize,
}

impl Town {
    fn new(addresses: usize, up: &[(usize, u16)]) -> Self {
        let candidate = |n: usize| Candidate {
            address: n.to_string(),
            is_home: n == 0,
            is_likely: n == 0,
            is_guess: false,
        };
        let mut dialler = Dialler::new(8);
        dialler.aim(Instant::ZERO, HOME, &Vec::from_iter((0..addresses).map(candidate)));
        let up = up.iter().map(|&(address, node)| (address, NodeId::numbered(node))).collect();
        Self { dialler, now: Instant::ZERO, up, answers: Vec::new(), dials: Vec::new(), most_at_once: 0 }
    }

    /// The address that is chosen next, if one is within this time.
    fn choice_within(&mut self, seconds: f64) -> Option<usize> {
        let ends = self.now + Duration::from_secs_f64(seconds);
        while self.now <= ends {
            for (_, socket, node) in self.answers.extract_if(.., |(at, ..)| *at <= self.now) {
                self.dialler.handle_proved(self.now, socket, node);
            }
            while let Some(step) = self.dialler.poll(self.now, true) {
                match step {
                    Step::Dial(socket, candidate) => {
                        let address = candidate.address.parse().ok()?;
                        self.dials.push(address);
                        self.answers.extend(
                            self.up.get(&address).map(|&node| (self.now + ANSWER_TIME, socket, node)),
                        );
                    }
                    Step::Abandon(_) => {}
                    Step::Choose(_) => return self.dialler.address()?.parse().ok(),
                }
            }
            self.most_at_once = self.most_at_once.max(self.dialler.tries.len());
            let next = self.answers.iter().map(|&(at, ..)| at).chain(self.dialler.deadline()).min();
            assert!(next.is_none_or(|next| next > self.now), "a deadline that has passed would spin");
            let Some(next) = next.filter(|&next| next <= ends) else { break };
            self.now = next;
        }
        self.now = ends;
        None
    }
}

#[test]
fn an_app_at_home_troubles_no_other_gateway() {
    let mut town = Town::new(120, &[(0, 0), (1, 1)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    assert_eq!(town.choice_within(3600.0), None);
    assert_eq!(town.dials, [0]);
}

#[test]
fn the_nearest_that_answers_is_taken_and_home_again_when_it_is_back() {
    let mut town = Town::new(120, &[(5, 5), (3, 3)]);
    assert_eq!(town.choice_within(2.0), Some(3));
    assert_eq!(town.choice_within(100.0), None);
    town.up.insert(0, HOME);
    assert_eq!(town.choice_within(36.0), Some(0));
}

#[test]
fn a_gateway_that_lets_the_app_down_is_left_at_once_even_if_it_still_answers() {
    let mut town = Town::new(3, &[(0, 0), (2, 2)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    town.dialler.handle_lost(town.now, true);
    assert_eq!(town.choice_within(1.0), Some(2));
    assert_eq!(town.choice_within(50.0), None);
}

#[test]
fn the_only_gateway_is_tried_again_however_often_it_lets_the_app_down() {
    let mut town = Town::new(3, &[(0, 0)]);
    for _ in 0..50 {
        assert_eq!(town.choice_within(6.0), Some(0));
        town.dialler.handle_lost(town.now, true);
    }
    assert!(town.now - Instant::ZERO > Duration::from_secs(200));
}

#[test]
fn a_link_that_merely_closed_goes_back_home() {
    let mut town = Town::new(3, &[(0, 0), (1, 1)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    town.dialler.handle_lost(town.now, false);
    assert_eq!(town.choice_within(0.5), Some(0));
}

#[test]
fn another_gateway_at_the_homes_address_does_not_make_the_app_restless() {
    let mut town = Town::new(3, &[(1, 1)]);
    assert_eq!(town.choice_within(2.0), Some(1));
    town.up.insert(0, NodeId(2));
    assert_eq!(town.choice_within(600.0), None);
}

#[test]
fn a_long_search_reaches_every_address_and_never_neglects_the_likely_one() {
    let mut town = Town::new(120, &[]);
    assert_eq!(town.choice_within(600.0), None);
    assert!(town.most_at_once <= 9);
    town.up.insert(119, NodeId(119));
    assert_eq!(town.choice_within(100.0), Some(119));

    let mut town = Town::new(120, &[]);
    assert_eq!(town.choice_within(603.0), None);
    town.up.insert(0, HOME);
    assert_eq!(town.choice_within(10.1), Some(0));
}

impl Town {
    /// The address that is chosen next while the gateway in use says this.
    fn choice_when(&mut self, connectivity: Connectivity, seconds: u32) -> Option<usize> {
        (0..seconds).find_map(|_| {
            self.dialler.handle_connectivity(self.now, connectivity);
            self.choice_within(1.0)
        })
    }
}

const ALONE: Connectivity = Connectivity::CutOff { reached_percent: 0 };

#[test]
fn a_gateway_that_is_cut_off_is_left_for_one_that_is_not_even_if_it_is_home() {
    let mut town = Town::new(120, &[(0, 0), (1, 1), (2, 2)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    assert_eq!(town.choice_when(ALONE, 5), None);
    assert_eq!(town.choice_when(ALONE, 10), Some(1));
    assert_eq!(town.choice_when(ALONE, 15), Some(2));
    assert_eq!(town.choice_when(Connectivity::Connected { reaches_home: false }, 3600), None);
    assert_eq!(town.choice_when(Connectivity::Connected { reaches_home: true }, 5), Some(0));
}

#[test]
fn among_gateways_that_are_all_cut_off_the_app_settles_at_the_one_that_reaches_most() {
    for (reached_percents, best) in [([0, 0, 0], 0), ([0, 20, 10], 1)] {
        let mut town = Town::new(3, &[(0, 0), (1, 1), (2, 2)]);
        let (mut moves, mut next) = (Vec::new(), town.choice_within(0.1));
        while let Some(at) = next.filter(|_| moves.len() < 10) {
            moves.push(at);
            next = town.choice_when(Connectivity::CutOff { reached_percent: reached_percents[at] }, 300);
        }
        assert_eq!(moves, [0, 1, 2, best]);
    }
}

#[test]
fn a_home_that_can_save_nothing_is_left_and_only_now_and_then_tried_again() {
    const FAILING: Connectivity = Connectivity::Failing { cut_off_percent: None };
    let mut town = Town::new(2, &[(0, 0), (1, 1)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    assert_eq!(town.choice_when(FAILING, 15), Some(1));
    assert_eq!(town.choice_when(Connectivity::Connected { reaches_home: true }, 500), None);
    assert_eq!(town.choice_when(Connectivity::Connected { reaches_home: true }, 200), Some(0));

    // It still passes emergencies to the whole region, which a gateway that is cut off can't.
    assert_eq!(town.choice_when(FAILING, 15), Some(1));
    assert_eq!(town.choice_when(ALONE, 60), Some(0));
    assert_eq!(town.choice_when(FAILING, 500), None);
}

#[test]
fn an_upload_is_given_up_to_leave_a_gateway_that_is_cut_off_but_not_to_go_home() {
    let mut town = Town::new(2, &[(0, 0), (1, 1)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    town.dialler.set_transferring(true);
    assert_eq!(town.choice_when(ALONE, 15), Some(1));
    assert_eq!(town.choice_when(Connectivity::Connected { reaches_home: true }, 300), None);
    town.dialler.set_transferring(false);
    assert_eq!(town.choice_when(Connectivity::Connected { reaches_home: true }, 40), Some(0));
}

#[test]
fn an_emergency_that_waits_brings_looks_at_a_gateway_that_was_no_better_even_during_a_download() {
    let mut town = Town::new(2, &[(0, 0), (1, 1)]);
    assert_eq!(town.choice_within(0.1), Some(0));
    assert_eq!([(); 2].map(|()| town.choice_when(ALONE, 60)), [Some(1), Some(0)]);
    town.dialler.set_transferring(true);
    assert_eq!(town.choice_when(ALONE, 100), None);

    let (called, mut looks_s) = (town.now, Vec::new());
    while town.now - called < Duration::from_secs(3600) {
        town.dialler.set_emergency_waited(Some(town.now - called));
        looks_s
            .extend(town.choice_when(ALONE, 1).filter(|&at| at == 1).map(|_| (town.now - called).as_secs()));
    }
    assert!((30..=35).contains(&looks_s[0]) && looks_s.len() <= 20, "{looks_s:?}");
    assert!(looks_s.windows(2).all(|pair| pair[1] <= pair[0] * 4 / 3 + 90), "{looks_s:?}");
}

#[test]
fn the_app_rests_between_rounds_of_looks_however_many_gateways_are_cut_off() {
    for (count, has_emergency) in [(4, true), (8, true), (30, true), (70, false)] {
        let mut town = Town::new(count, &Vec::from_iter((0..count).map(|n| (n, n as u16))));
        assert_eq!(town.choice_within(0.1), Some(0));
        let (mut moved, mut rounds) = (town.now, vec![Vec::new()]);
        while town.now - Instant::ZERO < Duration::from_secs(3600) {
            town.dialler.set_emergency_waited(has_emergency.then(|| town.now - Instant::ZERO));
            let Some(at) = town.choice_when(ALONE, 1) else { continue };
            if town.now - std::mem::replace(&mut moved, town.now) >= Duration::from_secs(60) {
                rounds.push(Vec::new());
            }
            rounds.last_mut().unwrap().push(at);
        }
        rounds.pop();
        rounds.iter_mut().for_each(|round| round.sort());
        let each_once = Vec::from_iter(0..count);
        assert!(rounds.len() >= 2 && rounds.iter().all(|round| *round == each_once), "{rounds:?}");
    }
}
