//! Many nodes' registers on a model of a network, which loses, repeats and reorders letters.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_region::{NodeId, Plan, Region};
use harbor_register::{
    Body, FromApp, LIFE, Name, Register, Row, Sealed, Standing, Surroundings, ToApp, Token, decode, encode,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP: Duration = Duration::from_secs(5);
/// A record with a name of ten letters, and no words or signature.
const SEALED_BYTES: usize = 35;

struct Air {
    now: Duration,
    plan: Plan,
    /// The node whose turn it is.
    me: usize,
    /// Nodes reach those on their own side. One with no side is down.
    sides: Vec<Option<u8>>,
    losses: Vec<i64>,
    epoch: u64,
    disks: Vec<BTreeMap<u32, Vec<u8>>>,
    letters: Vec<(usize, usize, Vec<u8>)>,
    sent_bytes: usize,
}

impl Air {
    fn joins(&self, a: usize, b: usize) -> bool {
        self.sides[a].is_some() && self.sides[a] == self.sides[b]
    }
}

impl Surroundings for Air {
    fn now(&self) -> Duration {
        self.now
    }

    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn first_heir(&mut self, home: NodeId, except: Option<NodeId>) -> Option<NodeId> {
        self.plan.first_heir(home, |node| Some(node) != except && self.joins(self.me, node.index()))
    }

    fn outlook(&mut self, node: NodeId) -> Outlook {
        if self.joins(self.me, node.index()) {
            Outlook::Slow { wait: STEP, is_last_mile: false }
        } else {
            Outlook::NoPath
        }
    }

    fn last_loss(&self, node: NodeId) -> Option<i64> {
        Some(self.losses[node.index()])
    }

    fn send(&mut self, to: NodeId, letter: Vec<u8>, _: Duration) {
        self.sent_bytes += letter.len();
        self.letters.push((self.me, to.index(), letter));
    }

    fn write(&mut self, key: Option<u32>, record: &[u8]) -> Option<u32> {
        let disk = &mut self.disks[self.me];
        let key = key.unwrap_or_else(|| disk.last_key_value().map_or(0, |(last, _)| last + 1));
        disk.insert(key, record.to_vec());
        Some(key)
    }

    fn erase(&mut self, key: u32) {
        self.disks[self.me].remove(&key);
    }
}

struct World {
    air: Air,
    nodes: Vec<Register<usize>>,
    rng: ChaCha8Rng,
    mishaps: f64,
    /// By app. Each puts one row.
    heard: Vec<Vec<ToApp>>,
}

impl World {
    fn new(gateways: usize, seed: u64, mishaps: f64) -> Self {
        let node = |it| format!("{{ name = 'g{it}', kind = 'gateway', x_km = {it}, storage_mib = 64 }},");
        let text = format!("name = 'r'\nnode = [{}]", String::from_iter((0..gateways).map(node)));
        let air = Air {
            now: Duration::ZERO,
            plan: Plan::unkeyed(Region::parse(&text).expect("a sound region")),
            me: 0,
            sides: vec![Some(0); gateways],
            losses: vec![0; gateways],
            epoch: 0,
            disks: vec![BTreeMap::new(); gateways],
            letters: Vec::new(),
            sent_bytes: 0,
        };
        let nodes = (0..gateways).map(|it| Register::new(NodeId::at(it))).collect();
        Self { air, nodes, rng: ChaCha8Rng::seed_from_u64(seed), mishaps, heard: Vec::new() }
    }

    fn any_node(&mut self) -> usize {
        loop {
            let node = self.rng.random_range(0..self.nodes.len());
            if self.air.sides[node].is_some() {
                return node;
            }
        }
    }

    /// From a new app, whose number it gives.
    fn put(&mut self, node: usize, person: usize, token: Token, body: Body) -> usize {
        let (app, name) = (self.heard.len(), Name(ChaCha8Rng::seed_from_u64(person as u64).random()));
        let put = FromApp { row: Row { name, body }, age: Duration::ZERO, token: Some(token) };
        self.air.me = node;
        self.heard.push(Vec::new());
        assert!(self.nodes[node].handle_app(&mut self.air, app, (app as u64).to_le_bytes(), &encode(&put)));
        app
    }

    fn post(&mut self, node: usize, person: usize) -> (usize, Token) {
        let token = Token(self.rng.random());
        let sealed = Sealed { lock: token.lock(), bytes: vec![7; SEALED_BYTES].into() };
        (self.put(node, person, token, Body::Record(sealed)), token)
    }

    fn ask(&mut self, node: usize, person: usize) -> usize {
        let token = Token(self.rng.random());
        self.put(node, person, token, Body::Ask(token.lock()))
    }

    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_secs() / STEP.as_secs() {
            self.air.now += STEP;
            for (from, to, letter) in std::mem::take(&mut self.air.letters) {
                let [is_lost, is_late, is_repeated] = [(); 3].map(|()| self.rng.random_bool(self.mishaps));
                if !is_lost && !is_late && self.air.joins(from, to) {
                    self.air.me = to;
                    assert!(self.nodes[to].handle_letter(&mut self.air, &letter, Duration::ZERO));
                }
                self.air.letters.extend((is_late || is_repeated).then_some((from, to, letter)));
            }
            for (at, node) in self.nodes.iter_mut().enumerate() {
                self.air.me = at;
                if self.air.sides[at].is_some() {
                    node.drive(&mut self.air);
                }
                while let Some((app, packet)) = node.poll_app() {
                    self.heard[app].extend(decode::<Vec<ToApp>>(&packet).expect("a sound packet"));
                }
            }
        }
    }

    fn set_side(&mut self, node: usize, side: Option<u8>) {
        self.air.sides[node] = side;
        self.air.epoch += 1;
    }

    fn restart(&mut self, node: usize) {
        self.nodes[node] = Register::new(NodeId::at(node));
        self.air.disks[node].iter().for_each(|(&key, record)| assert!(self.nodes[node].replay(key, record)));
        self.air.losses[node] += 1;
    }

    fn rows(&self, app: usize) -> impl Iterator<Item = &Body> {
        self.heard[app]
            .iter()
            .filter_map(|it| if let ToApp::Row(row, _) = it { Some(&row.body) } else { None })
    }

    /// The locks of the records that an app has, and has not heard to be taken back.
    fn records(&self, app: usize) -> BTreeSet<[u8; 8]> {
        let live = self.rows(app).filter(|&it| !self.rows(app).any(|end| end.ends(it)));
        live.filter_map(|it| Some(it.sealed()?.lock.0)).collect()
    }

    fn standing(&self, app: usize) -> Option<Standing> {
        self.heard[app]
            .iter()
            .rev()
            .find_map(|it| if let ToApp::Standing(_, it) = *it { Some(it) } else { None })
    }
}

#[test]
fn a_regions_records_and_look_ups_meet_in_few_bytes_and_each_is_on_few_nodes() {
    let mut world = World::new(120, 1, 0.0);
    let mut posts = Vec::new();
    for person in 0..30_000 {
        let node = world.any_node();
        posts.push(world.post(node, person));
        world.run(STEP * u32::from(person % 50 == 0));
    }
    world.run(Duration::from_mins(20));
    let posted_bytes = std::mem::take(&mut world.air.sent_bytes);
    let copies: usize = world.air.disks.iter().map(BTreeMap::len).sum();
    assert_eq!(copies, 2 * posts.len());

    // A few are sought by many, and some that are sought have not posted.
    let mut asks = Vec::new();
    for count in 0..12_000 {
        let (node, person) =
            (world.any_node(), 39_999 - (world.rng.random::<f64>().sqrt() * 40_000.0) as usize);
        asks.push((world.ask(node, person), person));
        world.run(STEP * u32::from(count % 50 == 0));
    }
    world.run(Duration::from_mins(20));
    for &(app, person) in &asks {
        assert_eq!(world.standing(app), Some(Standing::Placed));
        assert_eq!(world.records(app), BTreeSet::from_iter(posts.get(person).map(|it| it.1.lock().0)));
    }
    let told: usize = posts.iter().map(|&(app, _)| world.rows(app).count()).sum();
    assert_eq!(told, asks.iter().filter(|it| it.1 < posts.len()).count());
    let [record, look_up] = [posted_bytes / posts.len(), world.air.sent_bytes / asks.len()];
    println!("{record} B a record with its acknowledgement, and {look_up} B a look-up with all that follows");
    assert!(record <= 70 && look_up <= 125);
}

#[test]
fn every_look_up_ends_with_the_true_answer_through_cuts_restarts_and_a_lost_disk() {
    for seed in 0..12 {
        let mut world = World::new(8, seed, 0.15);
        let (mut posted, mut asks) = (BTreeMap::<usize, Vec<Token>>::new(), Vec::new());
        for _ in 0..300 {
            let (node, person) = (world.any_node(), world.rng.random_range(0..30));
            match world.rng.random_range(0..10) {
                0..3 => posted.entry(person).or_default().push(world.post(node, person).1),
                3 if let Some(token) = posted.entry(person).or_default().pop() => {
                    _ = world.put(node, person, token, Body::End(token))
                }
                3..7 => asks.push((world.ask(node, person), node, person)),
                7 if node > 3 => world.restart(node),
                _ => {
                    let (node, side) = (world.rng.random_range(1..8), world.rng.random_range(0..3));
                    world.set_side(node, (side < 2).then_some(side));
                }
            }
            world.run(6 * STEP);
        }
        (0..8).for_each(|node| world.set_side(node, Some(0)));
        world.run(Duration::from_hours(24));
        world.air.disks[7].clear();
        world.restart(7);
        world.run(Duration::from_hours(24));
        asks.retain(|&(_, node, _)| node <= 3);
        asks.extend((0..30).map(|person| (world.ask(person % 8, person), 0, person)));
        world.run(Duration::from_hours(24));
        for (app, _, person) in asks {
            let truth = posted.get(&person).into_iter().flatten().map(|it| it.lock().0).collect();
            assert_eq!(
                (world.standing(app), world.records(app)),
                (Some(Standing::Placed), truth),
                "seed {seed}, person {person}"
            );
        }
    }
}

/// Sixteen names have keepers all over the region. Node 7 is given their rows, and then forgets some or all.
#[test]
fn a_gateway_with_an_empty_or_old_disk_answers_new_rows_in_full() {
    for is_wiped in [true, false] {
        let mut world = World::new(8, 1, 0.0);
        let people = Vec::from_iter((0..16).map(|person| (person, world.post(0, person).1)));
        (0..16).for_each(|person| _ = (world.ask(7, person), world.post(7, person + 16)));
        world.run(Duration::from_mins(20));
        let old_disk = if is_wiped { BTreeMap::new() } else { world.air.disks[7].clone() };
        for &(person, token) in &people[..8] {
            world.put(0, person, token, Body::End(token));
        }
        (16..32).for_each(|person| _ = world.ask(1, person));
        world.run(Duration::from_mins(20));
        world.air.disks[7] = old_disk;
        world.restart(7);
        world.run(Duration::from_mins(20));

        let asks = Vec::from_iter((0..16).map(|person| world.ask(7, person)));
        let posts = Vec::from_iter((16..32).map(|person| world.post(7, person).0));
        world.run(Duration::from_mins(20));
        for (app, (person, token)) in asks.into_iter().zip(people) {
            let truth = BTreeSet::from_iter((person >= 8).then_some(token.lock().0));
            assert_eq!(
                (world.standing(app), world.records(app)),
                (Some(Standing::Placed), truth),
                "person {person}, wiped: {is_wiped}"
            );
        }
        assert!(posts.into_iter().all(|app| world.rows(app).count() == 1), "wiped: {is_wiped}");
    }
}

/// One end takes back two records, so the old disk has more rows under each name than its keeper.
#[test]
fn a_gateway_with_an_old_disk_answers_with_no_record_that_has_since_been_taken_back() {
    let mut world = World::new(8, 1, 0.0);
    let people = Vec::from_iter((0..16).map(|person| (person, world.post(0, person).1)));
    for &(person, token) in &people {
        let sealed = Sealed { lock: token.lock(), bytes: vec![8; SEALED_BYTES].into() };
        world.put(0, person, token, Body::Record(sealed));
        world.ask(7, person);
    }
    world.run(Duration::from_mins(20));
    let old_disk = world.air.disks[7].clone();
    people.iter().for_each(|&(person, token)| _ = world.put(0, person, token, Body::End(token)));
    world.run(Duration::from_mins(20));
    world.air.disks[7] = old_disk;
    world.restart(7);
    world.run(Duration::from_mins(20));

    let asks = Vec::from_iter((0..16).map(|person| world.ask(7, person)));
    world.run(Duration::from_mins(20));
    for (person, app) in asks.into_iter().enumerate() {
        let answer = (world.standing(app), world.records(app));
        assert_eq!(answer, (Some(Standing::Placed), BTreeSet::new()), "person {person}");
    }
}

#[test]
fn an_answer_comes_no_sooner_at_her_own_gateway_and_nothing_outlasts_30_days() {
    let mut world = World::new(8, 1, 0.0);
    let posts = Vec::from_iter((0..16).map(|person| world.post(0, person).0));
    world.run(Duration::from_mins(1));
    let asks = Vec::from_iter((0..16).map(|person| world.ask(0, person)));
    world.run(STEP);
    assert!(asks.iter().any(|&app| world.standing(app) == Some(Standing::Held)));
    for &app in &asks {
        assert_eq!(world.records(app).len(), usize::from(world.standing(app) == Some(Standing::Placed)));
    }
    world.run(Duration::from_mins(1));
    world.air.now += LIFE - Duration::from_mins(5);
    world.run(Duration::from_mins(1));
    assert!(posts.iter().all(|&app| world.standing(app) == Some(Standing::Placed)));
    world.run(Duration::from_mins(10));
    assert!(posts.iter().all(|&app| world.standing(app) == Some(Standing::Ended)));
    assert!(
        world.air.disks.iter().all(BTreeMap::is_empty)
            && world.nodes.iter().all(|it| it.deadline().is_none())
    );
}

#[test]
fn new_keys_get_no_more_than_their_gateway_allows_and_push_no_record_out() {
    let mut world = World::new(2, 1, 0.0);
    let mut fakes = Vec::from_iter((0..300).map(|_| world.post(0, 0).0));
    let (_, hers) = world.post(0, 0);
    fakes.extend((0..1704).map(|person| world.post(0, person % 100).0));
    let asks = Vec::from_iter((0..700).map(|person| world.ask(1, person)));
    world.run(Duration::from_hours(2));
    let refused =
        |apps: &[usize]| apps.iter().filter(|&&app| world.standing(app) == Some(Standing::Later)).count();
    assert_eq!((refused(&fakes), refused(&asks)), (5, 100));
    assert!(world.records(asks[0]).contains(&hers.lock().0));

    let borrowed = FromApp {
        row: Row { name: Name([0; 8]), body: Body::Ask(hers.lock()) },
        age: Duration::ZERO,
        token: Some(Token([0; 16])),
    };
    assert!(!world.nodes[0].handle_app(&mut world.air, 0, [0; 8], &encode(&borrowed)));
}
