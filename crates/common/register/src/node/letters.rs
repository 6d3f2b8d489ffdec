//! Rows on their way between two nodes. A letter is acknowledged by a hash of its rows, and they go again if it is not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Surroundings;
use super::keepers::Keepers;
use super::table::{Held, Place, Source, Table};
use crate::{Body, Name, Row, decode, encode, hash};

/// A letter that places rows by radio is a few frames long. Any other stays well within a note's limit.
const ROWS_BY_AIR: usize = 8;
const MOST_ROWS: usize = 100;
/// What a node places by radio: 8 KiB at once on idle air, and then 32 B a second. Under a backlog it is an eighth of that.
const BURST: Duration = Duration::from_secs(256);
const IDLE_BYTES_A_SECOND: u32 = 32;
const BUSY_BYTES_A_SECOND: u32 = 4;
/// A way whose texts take longer than this has a backlog.
const IDLE_WAIT: Duration = Duration::from_secs(60);
/// By radio a letter yields to the texts of a rush, which are themselves deferred by up to about this.
const YIELDS_BY_AIR: Duration = Duration::from_secs(1500);
/// The first wait for an acknowledgement, and the longest. Custody loses few letters, and by radio a needless one is dear.
const WAITS_BY_IP: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];
const WAITS_BY_AIR: [Duration; 2] = [Duration::from_secs(300), Duration::from_secs(12 * 3600)];
/// What a node places for others, or places again, follows all that is new.
const LAST_RANK: u16 = u16::MAX;

type Print = [u8; 4];

#[derive(Serialize, Deserialize)]
struct Letter {
    from: u16,
    acknowledged: Vec<Print>,
    entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    role: Role,
    age_minutes: u16,
    row: Row,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Role {
    Given,
    Placed,
    /// Its sender has already had some of the rows that it draws.
    PlacedAfter(Shared),
}

/// The rows that one row draws, and that two nodes both have, as one of them believes.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Shared {
    count: u32,
    sum: [u8; 2],
}

impl Shared {
    fn with(node: NodeId, table: &Table, row: &Row) -> Self {
        Self::of(table, row, |it| it.holders.contains(&node))
    }

    fn of(table: &Table, row: &Row, is_shared: impl Fn(&Held) -> bool) -> Self {
        let rows = table.under(row.name).filter(|(_, it)| row.body.draws(&it.row.body) && is_shared(it));
        rows.fold(Self::default(), |Self { count, sum }, ((_, id), _)| Self {
            count: count + 1,
            sum: [sum[0] ^ id.0[0], sum[1] ^ id.0[1]],
        })
    }
}

impl Role {
    fn placing(shared: Shared) -> Self {
        if shared.count == 0 { Self::Placed } else { Self::PlacedAfter(shared) }
    }

    /// What its sender says that it has. `None` if it is only given.
    fn shared(self) -> Option<Shared> {
        match self {
            Self::Given => None,
            Self::Placed => Some(Shared::default()),
            Self::PlacedAfter(shared) => Some(shared),
        }
    }
}

#[derive(Default)]
struct Queue {
    acknowledged: Vec<Print>,
    to_give: BTreeSet<Place>,
    to_place: BTreeSet<(u16, Place)>,
}

struct Flight {
    sent_at: Duration,
    misses: u8,
    rows: Vec<(Place, bool)>,
}

pub struct Letters {
    me: NodeId,
    queues: BTreeMap<NodeId, Queue>,
    flights: BTreeMap<(NodeId, Print), Flight>,
    /// What has been placed by radio is paid for by then.
    paid_at: Duration,
    /// When a queue may next have something that can leave.
    due: Option<Duration>,
}

impl Letters {
    pub fn new(me: NodeId) -> Self {
        Self { me, queues: BTreeMap::new(), flights: BTreeMap::new(), paid_at: Duration::ZERO, due: None }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due
    }

    pub fn open(
        &mut self,
        around: &mut impl Surroundings,
        table: &mut Table,
        letter: &[u8],
        age: Duration,
    ) -> bool {
        let Some(Letter { from, acknowledged, entries }) = decode(letter) else { return false };
        let from = NodeId::numbered(from);
        if around.plan().key(from).is_none() || entries.iter().any(|it| !it.row.is_within_limits()) {
            return false;
        }
        if from == self.me {
            // It found no way to its node, and this one stands in for that.
            return true;
        }
        let rows =
            Vec::from_iter(entries.iter().map(|it| ((it.row.name, it.row.id()), it.role != Role::Given)));
        let mut has_all = true;
        for Entry { role, age_minutes, row } in entries {
            if role.shared().is_some_and(|shared| may_lack_rows(table, from, &row, shared)) {
                give_again(around, table, from, &row);
            }
            let source = if role == Role::Given { Source::Given(from) } else { Source::Placed(from) };
            has_all &=
                table.add(around, self.me, (row, age + Duration::from_mins(age_minutes.into())), source);
        }
        // An answer that found no room must not pass for an empty one.
        if has_all {
            acknowledged.into_iter().for_each(|print| self.land(around, table, from, print));
            if !rows.is_empty() {
                self.queue(from).acknowledged.push(print(&rows));
            }
        }
        true
    }

    fn land(&mut self, around: &mut impl Surroundings, table: &mut Table, node: NodeId, print: Print) {
        let now_s = around.now().as_secs();
        for (place, is_placed) in self.flights.remove(&(node, print)).map_or(Vec::new(), |it| it.rows) {
            table.change(around, place, |held| {
                held.under_way.retain(|&it| it != (node, is_placed));
                held.holders.insert(node);
                held.misses = 0;
                if is_placed {
                    (held.placed, held.is_confirmed) = (Some((node, now_s)), true);
                }
            });
        }
    }

    fn queue(&mut self, node: NodeId) -> &mut Queue {
        self.due = Some(Duration::ZERO);
        self.queues.entry(node).or_default()
    }

    /// Gives up on the letters that are overdue by the way as it is now, which may have grown a backlog since.
    pub fn review(&mut self, around: &mut impl Surroundings, table: &mut Table) {
        self.due = (!self.queues.is_empty()).then_some(Duration::ZERO);
        let (now, mut outlooks) = (around.now(), BTreeMap::new());
        self.flights.retain(|&(node, _), flight| {
            let [first, longest] = match *outlooks.entry(node).or_insert_with(|| around.outlook(node)) {
                Outlook::Fast => WAITS_BY_IP,
                slow @ Outlook::Slow { wait, .. } => {
                    let yielding = if is_idle(slow) { Duration::ZERO } else { 2 * YIELDS_BY_AIR };
                    WAITS_BY_AIR.map(|it| it + 4 * wait + yielding)
                }
                Outlook::NoPath => WAITS_BY_AIR,
            };
            let is_awaited = now < flight.sent_at + (first * (1 << flight.misses.min(10))).min(longest);
            for &(place, is_placed) in flight.rows.iter().filter(|_| !is_awaited) {
                table.touch(place.0);
                if let Some(held) = table.get_mut(place) {
                    held.under_way.retain(|&it| it != (node, is_placed));
                    held.misses = flight.misses.saturating_add(1);
                }
            }
            is_awaited
        });
    }

    /// Applies the two rules to the rows under one name.
    pub fn list_needs(
        &mut self,
        around: &mut impl Surroundings,
        table: &mut Table,
        keepers: &mut Keepers,
        name: Name,
    ) {
        // Each kind of row draws the same others, so a name that thousands ask for takes no longer than its rows and nodes.
        let mut drawers = Vec::<(&Body, BTreeSet<NodeId>)>::new();
        for (_, held) in table.under(name) {
            match drawers.iter_mut().find(|(body, _)| body.is_like(&held.row.body)) {
                Some((_, nodes)) => nodes.extend(&held.placers),
                None => drawers.push((&held.row.body, held.placers.clone())),
            }
        }
        let (mut needs, mut at_rest) = (Vec::new(), Vec::new());
        for (place, held) in table.under(name) {
            let target = keepers.target(around, held);
            let lacking = target.filter(|&node| !keepers.has(around, node, held));
            at_rest.extend((held.is_own && !held.is_confirmed && target.is_none()).then_some(place));
            // An app's row may have come from the keeper first, which must still answer for it.
            let lacking = lacking.or(target.filter(|_| held.is_own && !held.is_confirmed));
            let drawn =
                drawers.iter().filter(|(body, _)| body.draws(&held.row.body)).flat_map(|(_, nodes)| nodes);
            let takers = drawn
                .chain(&held.owed)
                .filter(|&&node| !held.holders.contains(&node) && Some(node) != lacking);
            needs.extend(
                takers.map(|&node| (place, node, false)).chain(lacking.map(|node| (place, node, true))),
            );
        }
        for place in at_rest {
            table.change(around, place, |held| held.is_confirmed = true);
        }
        for (place, node, is_placed) in needs {
            let Some(held) = table.get_mut(place).filter(|it| !it.under_way.contains(&(node, is_placed)))
            else {
                continue;
            };
            held.under_way.push((node, is_placed));
            let is_repeat =
                !held.is_own || held.placed.is_some_and(|(at, _)| at == node && held.is_confirmed);
            match is_placed {
                true => {
                    self.queue(node).to_place.insert((if is_repeat { LAST_RANK } else { held.rank }, place))
                }
                false => self.queue(node).to_give.insert(place),
            };
        }
    }

    pub fn send(&mut self, around: &mut impl Surroundings, table: &mut Table, keepers: &mut Keepers) {
        let now = around.now();
        if self.due.take_if(|due| *due <= now).is_none() {
            return;
        }
        let mut by_air = BTreeMap::new();
        for (node, mut queue) in std::mem::take(&mut self.queues) {
            let outlook = around.outlook(node);
            if outlook != Outlook::NoPath {
                self.answer(around, table, node, &mut queue);
            }
            while outlook == Outlook::Fast && !queue.to_place.is_empty() {
                self.place(around, (table, keepers), (node, &mut queue), MOST_ROWS);
            }
            if let (Outlook::Slow { .. }, Some(&first)) = (outlook, queue.to_place.first()) {
                by_air.insert(
                    (first, node),
                    if is_idle(outlook) { IDLE_BYTES_A_SECOND } else { BUSY_BYTES_A_SECOND },
                );
            }
            self.queues.insert(node, queue);
        }
        while let Some(((_, node), rate)) = by_air.pop_first() {
            if self.paid_at > now + BURST {
                self.due = Some(self.paid_at - BURST);
                break;
            }
            let mut queue = self.queues.remove(&node).unwrap_or_default();
            let bytes = self.place(around, (table, keepers), (node, &mut queue), ROWS_BY_AIR);
            self.paid_at = self.paid_at.max(now) + Duration::from_secs(bytes as u64) / rate;
            by_air.extend(queue.to_place.first().map(|&first| ((first, node), rate)));
            self.queues.insert(node, queue);
        }
        self.queues
            .retain(|_, it| !(it.acknowledged.is_empty() && it.to_give.is_empty() && it.to_place.is_empty()));
    }

    /// The acknowledgement goes with the last of the rows, as it tells an asker that there are no others.
    fn answer(&mut self, around: &mut impl Surroundings, table: &Table, node: NodeId, queue: &mut Queue) {
        while !(queue.to_give.is_empty() && queue.acknowledged.is_empty()) {
            let rows = Vec::from_iter(
                std::iter::from_fn(|| queue.to_give.pop_first()).take(MOST_ROWS).map(|it| (it, false)),
            );
            let count = if queue.to_give.is_empty() { queue.acknowledged.len().min(MOST_ROWS) } else { 0 };
            self.post(around, table, node, queue.acknowledged.drain(..count).collect(), rows);
        }
    }

    fn place(
        &mut self,
        around: &mut impl Surroundings,
        (table, keepers): (&mut Table, &mut Keepers),
        (node, queue): (NodeId, &mut Queue),
        most: usize,
    ) -> usize {
        let mut rows = Vec::new();
        for (_, place) in std::iter::from_fn(|| queue.to_place.pop_first()).take(most) {
            match table.get_mut(place) {
                Some(held) if keepers.target(around, held) == Some(node) => rows.push((place, true)),
                Some(held) => held.under_way.retain(|&it| it != (node, true)),
                None => {}
            }
        }
        self.post(around, table, node, Vec::new(), rows)
    }

    /// Gives the letter's length. One that finds no room counts as lost.
    fn post(
        &mut self,
        around: &mut impl Surroundings,
        table: &Table,
        node: NodeId,
        acknowledged: Vec<Print>,
        mut rows: Vec<(Place, bool)>,
    ) -> usize {
        rows.retain(|&(place, _)| table.get(place).is_some());
        if rows.is_empty() && acknowledged.is_empty() {
            return 0;
        }
        let (now, mut misses, mut entries) = (around.now(), 0, Vec::new());
        for (held, is_placed) in
            rows.iter().filter_map(|&(place, is_placed)| Some((table.get(place)?, is_placed)))
        {
            let age_minutes = held.age(now).as_secs().div_ceil(60).try_into().unwrap_or(u16::MAX);
            let role =
                if is_placed { Role::placing(Shared::with(node, table, &held.row)) } else { Role::Given };
            entries.push(Entry { role, age_minutes, row: held.row.clone() });
            misses = held.misses.max(misses);
        }
        if !rows.is_empty() {
            self.flights.insert((node, print(&rows)), Flight { sent_at: now, misses, rows });
        }
        let letter = encode(&Letter { from: self.me.number(), acknowledged, entries });
        let bytes = letter.len();
        let is_by_ip = around.outlook(node) == Outlook::Fast;
        around.send(node, letter, if is_by_ip { Duration::ZERO } else { YIELDS_BY_AIR });
        bytes
    }
}

/// A node places a row twice if it has missed the answer. One whose disk was lost or went back in time can't tell, and would
/// take an empty answer for "no record". It may have more than is known here, while its acknowledgements are on their way.
/// Any other surplus may be rows that have since been taken back.
fn may_lack_rows(table: &Table, node: NodeId, placed: &Row, shared: Shared) -> bool {
    let known = Shared::with(node, table, placed);
    let is_sent = |it: &Held| it.holders.contains(&node) || it.under_way.iter().any(|it| it.0 == node);
    table.get((placed.name, placed.id())).is_some_and(|it| it.placers.contains(&node))
        || known.count > 0 && shared != known && shared != Shared::of(table, placed, is_sent)
}

fn give_again(around: &mut impl Surroundings, table: &mut Table, node: NodeId, placed: &Row) {
    let drawn = table.under(placed.name).filter(|(_, it)| placed.body.draws(&it.row.body));
    for place in Vec::from_iter(drawn.map(|(place, _)| place)) {
        table.change(around, place, |held| {
            held.holders.remove(&node);
            held.under_way.retain(|&it| it != (node, false));
        });
    }
}

pub fn is_idle(outlook: Outlook) -> bool {
    matches!(outlook, Outlook::Slow { wait, .. } if wait <= IDLE_WAIT)
}

fn print(rows: &[(Place, bool)]) -> Print {
    hash("harbor register letter 1", &encode(&rows))
}
