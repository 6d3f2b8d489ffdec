//! What a gateway takes from its apps, within limits, and what it tells them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use harbor_region::NodeId;

use super::Surroundings;
use super::table::{Place, Source, Table};
use crate::{Body, FromApp, Name, RowId, Standing, ToApp, encode};

/// So many at once, and then one in each such time.
#[derive(Clone, Copy)]
struct Rate(u32, Duration);

/// For one key, and for the whole gateway, as keys are free. A record draws what askers have left, so posting under
/// guessed numbers is limited too.
const LOOK_UPS: [Rate; 2] = [Rate(30, Duration::from_secs(120)), Rate(600, Duration::from_secs(6))];
const RECORDS: [Rate; 2] = [Rate(20, Duration::from_secs(120)), Rate(2000, Duration::from_secs(3))];
const HEARSAY: [Rate; 2] = [Rate(2000, Duration::from_secs(10)), Rate(6000, Duration::from_secs(3))];
/// A dispatcher looks up everyone who is reported missing, and a post office those whom outsiders seek.
const DESKS: [Rate; 2] = [Rate(16_000, Duration::from_secs(6)), Rate(32_000, Duration::from_secs(3))];
/// Of one app, and of all. An app has fewer rows than this.
const MOST_WATCHES_EACH: usize = 1 << 14;
const MOST_WATCHES: usize = 1 << 16;
const ITEMS_A_PACKET: usize = 100;
const HEARSAY_RANK: u16 = 100;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    LookUps,
    Desks,
    Records,
    Hearsay,
}

#[derive(Default)]
struct Watch {
    standing: Option<Standing>,
    shown: BTreeSet<RowId>,
}

pub struct Counter<App> {
    /// When each allowance is whole again. The gateway's own has no writer.
    clocks: BTreeMap<(Account, Option<[u8; 8]>), Duration>,
    watches: BTreeMap<Name, BTreeMap<(App, RowId), Watch>>,
    watched: BTreeMap<App, BTreeSet<Place>>,
    watch_count: usize,
    outputs: BTreeMap<App, Vec<ToApp>>,
}

impl<App> Default for Counter<App> {
    fn default() -> Self {
        let (clocks, watches, watched, outputs) = Default::default();
        Self { clocks, watches, watched, watch_count: 0, outputs }
    }
}

pub fn is_sound(FromApp { row, token, .. }: &FromApp) -> bool {
    match row.body {
        Body::Ask(lock) => token.is_some_and(|it| it.lock() == lock),
        _ => row.is_within_limits(),
    }
}

impl<App: Copy + Ord> Counter<App> {
    pub fn take(
        &mut self,
        around: &mut impl Surroundings,
        (table, me): (&mut Table, NodeId),
        (app, writer): (App, [u8; 8]),
        FromApp { row, age, .. }: FromApp,
    ) {
        // A look-up that claimed to be old would end before she heard of it.
        let age = if matches!(row.body, Body::Ask(_)) { Duration::ZERO } else { age };
        let place = (row.name, row.id());
        let is_free = table.get(place).is_some_and(|it| it.is_own)
            || table.ended_by(&row).next().is_some()
            || table.end_of(&row).is_some();
        let mut listed = around.plan().region.desks.iter().chain(&around.plan().region.post_offices);
        // No limit is on a name, as whoever used that up would keep its owner out.
        let account = match row.body {
            Body::Ask(_) if listed.any(|it| it.key.starts_with(&writer)) => Account::Desks,
            Body::Ask(_) | Body::Message(_) => Account::LookUps,
            Body::Record(_) => Account::Records,
            // An end shows nothing. It has the widest allowance, as a volunteer may take a whole list back.
            Body::Hearsay(_) | Body::End(_) => Account::Hearsay,
        };
        let may_watch = self.watch_count < MOST_WATCHES
            && self.watched.get(&app).is_none_or(|it| it.len() < MOST_WATCHES_EACH);
        let rank = match is_free {
            true => Some(0),
            false => may_watch.then(|| self.charge(around.now(), account, writer)).flatten(),
        };
        let head_start = if matches!(row.body, Body::Hearsay(_)) { HEARSAY_RANK } else { 0 };
        let Some(rank) = rank.filter(|_| table.add(around, me, (row, age), Source::App) && may_watch) else {
            return self.outputs.entry(app).or_default().push(ToApp::Standing(place.1, Standing::Later));
        };
        if let Some(held) = table.get_mut(place).filter(|_| !is_free) {
            held.rank = rank + head_start;
        }
        self.watches.entry(place.0).or_default().insert((app, place.1), Watch::default());
        self.watch_count += usize::from(self.watched.entry(app).or_default().insert(place));
        table.touch(place.0);
    }

    /// Gives the row's rank, which is how many its writer has put lately. So everyone's first goes before anyone's second.
    fn charge(&mut self, now: Duration, account: Account, writer: [u8; 8]) -> Option<u16> {
        let rates = match account {
            Account::LookUps => LOOK_UPS,
            Account::Desks => DESKS,
            Account::Records => RECORDS,
            Account::Hearsay => HEARSAY,
        };
        let keys = [(account, Some(writer)), (account, None)];
        let debts = [0, 1].map(|it| {
            self.clocks.get(&keys[it]).map_or(Duration::ZERO, |at| at.saturating_sub(now)) + rates[it].1
        });
        if debts.iter().zip(rates).any(|(&debt, Rate(burst, each))| debt > each * burst) {
            return None;
        }
        self.clocks.extend(keys.into_iter().zip(debts.map(|debt| now + debt)));
        Some((debts[0].as_secs() / rates[0].1.as_secs()) as u16)
    }

    pub fn review(&mut self, now: Duration) {
        self.clocks.retain(|_, whole_at| *whole_at > now);
    }

    pub fn forget(&mut self, app: App) {
        self.outputs.remove(&app);
        for (name, id) in self.watched.remove(&app).unwrap_or_default() {
            self.watch_count -= 1;
            if let Some(watches) = self.watches.get_mut(&name)
                && watches.remove(&(app, id)).is_some()
                && watches.is_empty()
            {
                self.watches.remove(&name);
            }
        }
    }

    /// A row draws nothing until the keeper has it. A quicker answer would tell an asker that she posted here, and would
    /// not be told to her.
    pub fn tell(&mut self, now: Duration, table: &Table, name: Name) {
        for (&(app, id), watch) in self.watches.get_mut(&name).into_iter().flatten() {
            let (own, mut items) = (table.get((name, id)), Vec::new());
            let standing = match own {
                Some(own) if own.is_confirmed => Standing::Placed,
                Some(_) => Standing::Held,
                None => Standing::Ended,
            };
            if let Some(own) = own.filter(|it| it.is_confirmed) {
                let drawn = table
                    .under(name)
                    .filter(|((_, id), it)| own.row.body.draws(&it.row.body) && watch.shown.insert(*id));
                items.extend(drawn.map(|(_, it)| ToApp::Row(it.row.clone(), it.age(now))));
            }
            items.extend(
                (watch.standing.replace(standing) != Some(standing)).then_some(ToApp::Standing(id, standing)),
            );
            if !items.is_empty() {
                self.outputs.entry(app).or_default().append(&mut items);
            }
        }
    }

    pub fn poll(&mut self) -> Option<(App, Bytes)> {
        let mut first = self.outputs.first_entry()?;
        let (app, count) = (*first.key(), first.get().len().min(ITEMS_A_PACKET));
        let items = Vec::from_iter(first.get_mut().drain(..count));
        if first.get().is_empty() {
            first.remove();
        }
        Some((app, encode(&items).into()))
    }
}
