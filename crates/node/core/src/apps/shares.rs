//! Fair shares of the air, by virtual clocks.
//!
//! Every queue serves a lane in order of due time, so the origin alone can hold a sender to their share: it
//! defers what runs ahead of their clock, and demotes what runs far ahead. Keys are free, so a node's
//! senders also draw on common pools, where a key's first bytes have a pool of their own.

use std::time::Duration;

use harbor_bundle::{Instant, Kind, ResidentKey, Standing};
use harbor_region::Desk;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::custody::{Claim, Sender};

/// A virtual clock's terms. The clock reads the time at which all that it was charged is paid off.
#[derive(Clone, Copy)]
struct Meter {
    /// This much may go at once with no deferral.
    burst: f64,
    per_s: f64,
    /// What would be deferred for longer is demoted, and is not charged.
    limit_s: f64,
}

/// One sender's bytes of each class. The burst is more than the busiest resident sends in a storm.
const SENDER: Meter = Meter { burst: 24_576.0, per_s: 4.0, limit_s: 1800.0 };

/// The bytes of senders who owe at most `LIGHT_BYTES`, and of the rest.
const LIGHT: Meter = Meter { burst: 262_144.0, per_s: 60.0, limit_s: 3600.0 };
const HEAVY: Meter = Meter { burst: 65_536.0, per_s: 16.0, limit_s: 3600.0 };
const LIGHT_BYTES: f64 = 2048.0;

/// The bytes of first texts. One that the pool has no room for is like any other text.
const FIRST_TEXTS: Meter = Meter { burst: 65_536.0, per_s: 12.0, limit_s: 0.0 };
/// A longer text is never a first one. This has room for an introduction and a few sentences.
const FIRST_TEXT_BYTES: f64 = 320.0;
/// A check-in with no words is no longer. Its copies share one first text's bytes, if they come so close together.
const CHECK_IN_BYTES: u64 = 32;
const COPIES_WITHIN: Duration = Duration::from_secs(2);
/// A text is a first one if its sender has sent none by air for this long.
const TEXT_MEMORY: Duration = Duration::from_secs(3600);

/// The pools of first texts and of light senders are sized for so many people. They grow with the apps that are
/// attached, but only so many times, as those may all be one person's.
const USUAL_CROWD: f64 = 600.0;
const MOST_GROWTH: f64 = 3.0;

/// The bytes of further calls that were demoted to texts.
const DEMOTED: Meter = Meter { burst: 8192.0, per_s: 4.0, limit_s: 1800.0 };

/// One sender's emergencies, by count: enough for a frantic few minutes, and then one a minute.
const CALLER: Meter = Meter { burst: 10.0, per_s: 1.0 / 60.0, limit_s: 0.0 };

/// The bytes of first calls, of replies, and of urgent receipts. Further calls have less.
const FIRST_CALLS: Meter = Meter { burst: 4096.0, per_s: 20.0, limit_s: 600.0 };
const FURTHER_CALLS: Meter = Meter { burst: 2048.0, per_s: 4.0, limit_s: 600.0 };

/// By IP a call costs next to nothing, so a pool demotes only after this many times its limit: some 7,000 first
/// calls at once. They are still deferred, in case the link proves to have been cut.
const IP_FACTOR: f64 = 64.0;

/// What a bundle costs on each hop besides its sealed bytes.
const OVERHEAD_BYTES: f64 = 12.0;

/// A desk that the plan lists answers a whole district. It draws on no pool.
const DESK_FACTOR: f64 = 50.0;

/// After this long, replies that were earned are stale.
const CALL_MEMORY: Duration = Duration::from_secs(3600);

/// A key's calls count as first ones up to this many bytes in each such time. It is about the longest call, so a
/// flood of keys gains nothing by it, and a resident's few short calls lose nothing to one.
const FIRST_CALL_BYTES: f64 = 320.0;
/// A first call of up to this waits for no flood of longer ones. It has room for a stranger's key and two sentences.
const SHORT_CALL_BYTES: f64 = 144.0;
/// A key is held to owe at most this many times as much.
const MOST_CALLS_OWED: f64 = 8.0;

/// Keeps the table under 1 MiB. While it is full, newcomers count as heavy senders.
const MAX_ACCOUNTS: usize = 14_000;

const PRUNE_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Shares {
    desks: FxHashSet<Sender>,
    accounts: FxHashMap<Sender, Account>,
    /// By whether the keys are long known, and then by whether the bundles need the air.
    pools: [[Pools; 2]; 2],
    next_pruning: Instant,
    peak_bytes: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Account {
    /// Texts, receipts and bulk.
    bytes: [Instant; 3],
    /// In whole seconds, which keeps the table small.
    has_texted_until_s: u32,
    /// What its latest first text has left of `FIRST_TEXT_BYTES`, and the hint of its latest reader.
    first_bytes_left: u16,
    last_reader: u16,
    calls: Instant,
    /// Of emergencies that were written long before they came here.
    old_calls: Instant,
    /// When its calls are forgotten, at `FIRST_CALL_BYTES` in each `CALL_MEMORY`.
    has_called_until: Instant,
    /// Each emergency that a resident is handed earns one reply and one urgent receipt.
    replies: u16,
    receipts: u16,
    earned_until_s: u32,
}

#[derive(Clone, Copy, Default)]
struct Pools {
    /// For each class, the light and the heavy.
    bytes: [[Instant; 2]; 3],
    first_texts: Instant,
    first_calls: Instant,
    /// The same, but for the short ones alone.
    short_calls: Instant,
    further_calls: Instant,
    repeats: Instant,
    replies: Instant,
    urgent_receipts: Instant,
    demoted: Instant,
}

/// A copy of one sender's clocks. What is charged to it counts once it is committed.
pub struct Ledger {
    now: Instant,
    sender: Sender,
    is_long_known: bool,
    pub needs_air: bool,
    is_desk: bool,
    /// The table has no room for them.
    is_untracked: bool,
    /// They have made no call lately.
    is_new_caller: bool,
    /// What is being charged was written long ago, so it is not part of any present burst.
    pub is_old: bool,
    /// The apps that are attached.
    pub crowd: usize,
    account: Account,
    pools: Pools,
}

fn second_of(at: Instant) -> u32 {
    (at - Instant::ZERO).as_secs() as u32
}

fn at_second(second: u32) -> Instant {
    Instant::ZERO + Duration::from_secs(second.into())
}

impl Meter {
    fn for_crowd(self, apps: usize) -> Self {
        let growth = (apps as f64 / USUAL_CROWD).clamp(1.0, MOST_GROWTH);
        Self { burst: self.burst * growth, per_s: self.per_s * growth, ..self }
    }

    /// Moves a clock on, and says by how much it has then run ahead. `None` if that is past the limit.
    fn charge(self, now: Instant, clock: &mut Instant, cost: f64) -> Option<Duration> {
        let paid = now.max(*clock) + Duration::from_micros((cost / self.per_s * 1e6) as u64);
        let ahead_s = (paid - now).as_secs_f64() - self.burst / self.per_s;
        (ahead_s <= self.limit_s).then(|| {
            *clock = paid;
            Duration::from_secs_f64(ahead_s.max(0.0))
        })
    }
}

/// The deferral of a bundle that leaves by IP, from the bytes of its sender's that have no receipt yet. It
/// matters on a slow link, and when the link proves to have been cut.
pub fn deferral_by_ip(unsettled_bytes: u64) -> Duration {
    Duration::from_secs_f64(
        ((unsettled_bytes as f64 - SENDER.burst) / SENDER.per_s).clamp(0.0, SENDER.limit_s),
    )
}

impl Ledger {
    /// How a bundle travels: its standing, and how much later than now it falls due.
    pub fn charge(&mut self, kind: Kind, sealed_bytes: u64) -> (Standing, Duration) {
        let cost = sealed_bytes as f64 + OVERHEAD_BYTES;
        let mut is_further = false;
        let (standing, class) = match kind {
            Kind::Emergency => {
                let owed = self.count_call(cost);
                is_further = owed > 1.0;
                match self.charge_call(cost, owed) {
                    Some(deferral) => return (Standing::Fresh, deferral),
                    None => (Standing::Demoted, 0),
                }
            }
            Kind::UrgentReceipt if self.charge_receipt(cost) => return (Standing::Fresh, Duration::ZERO),
            Kind::UrgentReceipt => (Standing::Demoted, 1),
            Kind::Normal | Kind::Note => (Standing::Fresh, 0),
            Kind::Receipt => (Standing::Fresh, 1),
            Kind::Bulk => (Standing::Fresh, 2),
        };
        if !self.needs_air {
            return (standing, Duration::ZERO);
        }
        // Bulk is held to its share by admission.
        let excess = if kind == Kind::Bulk { standing } else { Standing::Excess };
        self.charge_bytes(class, cost, is_further).map_or((excess, Duration::MAX), |wait| (standing, wait))
    }

    /// The same for a bundle that some node has saved before. An emergency was charged there, so here it has clocks of its
    /// own, and takes nothing from new ones.
    pub fn charge_again(&mut self, kind: Kind, sealed_bytes: u64) -> (Standing, Duration) {
        let cost = sealed_bytes as f64 + OVERHEAD_BYTES;
        if kind != Kind::Emergency {
            let (standing, wait) = self.charge(kind, sealed_bytes);
            return (if standing == Standing::Fresh { Standing::Repair } else { standing }, wait);
        }
        self.is_new_caller = false;
        let (mut clock, count) = (self.account.old_calls, if self.is_desk { 1.0 / DESK_FACTOR } else { 1.0 });
        let wait = CALLER.charge(self.now, &mut clock, count).and_then(|wait| {
            match self.is_desk || !self.needs_air {
                true => Some(wait),
                false => FIRST_CALLS.charge(self.now, &mut self.pools.repeats, cost),
            }
        });
        if let Some(wait) = wait {
            self.account.old_calls = clock;
            return (Standing::Repair, wait);
        }
        let wait = if self.needs_air { self.charge_bytes(0, cost, true) } else { Some(Duration::ZERO) };
        wait.map_or((Standing::Excess, Duration::MAX), |wait| (Standing::Demoted, wait))
    }

    /// Whether a text for the air, which has been charged, goes as its sender's first.
    pub fn take_first_turn(&mut self, sealed_bytes: u64, reader: u16) -> bool {
        let cost = sealed_bytes as f64 + OVERHEAD_BYTES;
        let until = at_second(self.account.has_texted_until_s);
        self.account.has_texted_until_s = second_of(self.now + TEXT_MEMORY);
        let is_copy = std::mem::replace(&mut self.account.last_reader, reader) != reader
            && sealed_bytes <= CHECK_IN_BYTES
            && self.now + TEXT_MEMORY < until + COPIES_WITHIN;
        let left = if is_copy { self.account.first_bytes_left.into() } else { 0.0 };
        let room = if until <= self.now { FIRST_TEXT_BYTES } else { left };
        let is_first = !self.is_untracked
            && cost <= room
            && FIRST_TEXTS
                .for_crowd(self.crowd)
                .charge(self.now, &mut self.pools.first_texts, cost)
                .is_some();
        self.account.first_bytes_left = if is_first { (room - cost) as u16 } else { 0 };
        is_first
    }

    /// The claim on room of the bundle that has been charged.
    pub fn claim(&self, kind: Kind, standing: Standing) -> Claim {
        match kind {
            Kind::Emergency if self.is_new_caller => Claim::FirstEmergency,
            // A text that is demoted to the lane of bulk keeps its right to room.
            _ if kind != Kind::Emergency && standing == Standing::Excess => Claim::Text,
            _ => Claim::of(kind, standing),
        }
    }

    /// Receipts have a pool, as calls by IP can earn them by the thousand.
    fn charge_receipt(&mut self, cost: f64) -> bool {
        let is_earned = self.account.receipts > 0;
        // A call from a desk's own node earns nothing, and its answer must not use up a distant caller's.
        self.account.receipts -= u16::from(is_earned && (self.needs_air || !self.is_desk));
        !self.needs_air
            || is_earned
                && (self.is_desk
                    || FIRST_CALLS.charge(self.now, &mut self.pools.urgent_receipts, cost).is_some())
    }

    /// What the key has lately called, with this call, in units of `FIRST_CALL_BYTES`.
    fn count_call(&mut self, cost: f64) -> f64 {
        let before = (self.account.has_called_until - self.now).div_duration_f64(CALL_MEMORY);
        let owed = (before + (cost / FIRST_CALL_BYTES).min(1.0)).min(MOST_CALLS_OWED);
        self.account.has_called_until = self.now + CALL_MEMORY.mul_f64(owed);
        if self.is_untracked { MOST_CALLS_OWED } else { owed }
    }

    fn charge_call(&mut self, cost: f64, owed: f64) -> Option<Duration> {
        let mut account = self.account;
        let is_short = account.replies == 0 && owed <= 1.0 && cost <= SHORT_CALL_BYTES && !self.is_desk;
        let (meter, pool) = if account.replies > 0 {
            account.replies -= 1;
            (FIRST_CALLS, &mut self.pools.replies)
        } else {
            CALLER.charge(
                self.now,
                if self.is_old { &mut account.old_calls } else { &mut account.calls },
                if self.is_desk { 1.0 / DESK_FACTOR } else { 1.0 },
            )?;
            // The more a key has called, the sooner it stops, so the pool always has room for those who have called less.
            let limit_s = FURTHER_CALLS.limit_s * (2.0 / owed).min(1.0);
            match owed > 1.0 {
                true => (Meter { limit_s, ..FURTHER_CALLS }, &mut self.pools.further_calls),
                false if is_short => (FIRST_CALLS, &mut self.pools.short_calls),
                false => (FIRST_CALLS, &mut self.pools.first_calls),
            }
        };
        let lenient =
            Meter { limit_s: meter.limit_s * if self.needs_air { 1.0 } else { IP_FACTOR }, ..meter };
        let deferral = if self.is_desk { Duration::ZERO } else { lenient.charge(self.now, pool, cost)? };
        if is_short {
            // It goes before the long ones, and takes its bytes from their share.
            Meter { limit_s: f64::INFINITY, ..meter }.charge(self.now, &mut self.pools.first_calls, cost);
        }
        self.account = account;
        Some(deferral.min(Duration::from_secs_f64(meter.limit_s)))
    }

    fn charge_bytes(&mut self, class: usize, cost: f64, is_further_call: bool) -> Option<Duration> {
        let mut clock = self.account.bytes[class];
        let mut deferral =
            SENDER.charge(self.now, &mut clock, if self.is_desk { cost / DESK_FACTOR } else { cost })?;
        // What is deferred already must not use up a pool that others need.
        if deferral.is_zero() && !self.is_desk {
            let is_heavy = self.is_untracked || (clock - self.now).as_secs_f64() * SENDER.per_s > LIGHT_BYTES;
            let [light, heavy] = &mut self.pools.bytes[class];
            let (meter, pool) = match (is_further_call, is_heavy) {
                (true, _) => (DEMOTED, &mut self.pools.demoted),
                (false, true) => (HEAVY, heavy),
                (false, false) => (LIGHT.for_crowd(self.crowd), light),
            };
            deferral = meter.charge(self.now, pool, cost)?;
        }
        self.account.bytes[class] = clock;
        Some(deferral)
    }
}

impl Shares {
    pub fn set_desks(&mut self, desks: &[Desk]) {
        self.desks = desks.iter().map(|desk| Sender::of(&ResidentKey(desk.key))).collect();
    }

    pub fn ledger(&self, now: Instant, sender: Sender, is_long_known: bool, needs_air: bool) -> Ledger {
        let account = self.accounts.get(&sender).copied();
        let is_desk = self.desks.contains(&sender);
        Ledger {
            now,
            sender,
            is_long_known,
            needs_air,
            is_desk,
            is_untracked: account.is_none() && !is_desk && self.accounts.len() >= MAX_ACCOUNTS,
            is_new_caller: account.is_none_or(|account| account.has_called_until <= now),
            is_old: false,
            crowd: 0,
            account: account.unwrap_or_default(),
            pools: self.pools[usize::from(is_long_known)][usize::from(needs_air)],
        }
    }

    pub fn commit(&mut self, ledger: &Ledger) {
        self.pools[usize::from(ledger.is_long_known)][usize::from(ledger.needs_air)] = ledger.pools;
        if !ledger.is_untracked && ledger.account != Account::default() {
            self.accounts.insert(ledger.sender, ledger.account);
            self.peak_bytes = self.peak_bytes.max(self.memory_bytes().0);
        }
        if self.next_pruning <= ledger.now {
            self.next_pruning = ledger.now + PRUNE_EVERY;
            let clocks = |it: &Account| {
                it.bytes.into_iter().chain([
                    at_second(it.has_texted_until_s),
                    it.old_calls,
                    it.has_called_until,
                    at_second(it.earned_until_s),
                ])
            };
            self.accounts.retain(|_, account| clocks(account).any(|clock| clock > ledger.now));
            self.accounts.shrink_to(2 * self.accounts.len());
        }
    }

    /// The resident has been handed an emergency from another node.
    pub fn credit(&mut self, now: Instant, resident: Sender) {
        let mut ledger = self.ledger(now, resident, false, false);
        let Account { replies, receipts, earned_until_s, .. } = &mut ledger.account;
        let kept =
            u16::from(now < at_second(std::mem::replace(earned_until_s, second_of(now + CALL_MEMORY))));
        [replies, receipts].into_iter().for_each(|earned| *earned = (*earned * kept).saturating_add(1));
        self.commit(&ledger);
    }

    /// The size of the table now, and at its largest. It is all that outlasts the bundles that it counts.
    pub fn memory_bytes(&self) -> (usize, usize) {
        (self.accounts.capacity() * size_of::<(Sender, Account)>(), self.peak_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant::from_micros(1);

    fn send(shares: &mut Shares, at_s: u64, key: u32, kind: Kind, bytes: u64) -> (Standing, Duration) {
        let sender = Sender(u64::from(key).to_be_bytes());
        let mut ledger = shares.ledger(START + Duration::from_secs(at_s), sender, key == u32::MAX, true);
        let stamp = ledger.charge(kind, bytes);
        shares.commit(&ledger);
        stamp
    }

    const UNSTAMPED: (Standing, Duration) = (Standing::Fresh, Duration::ZERO);

    #[test]
    fn an_ordinary_burst_is_unstamped_also_beside_a_hog() {
        let mut shares = Shares::default();
        let hog: Vec<_> = (0..1000).map(|_| send(&mut shares, 0, 0, Kind::Normal, 8192)).collect();
        assert_eq!(hog.iter().filter(|(standing, _)| *standing != Standing::Excess).count(), 3);
        for text in 0..2500 {
            let sender = if text % 10 == 0 { 1 } else { 2 + text % 300 };
            assert_eq!(send(&mut shares, u64::from(text) / 20, sender, Kind::Normal, 70), UNSTAMPED);
        }
    }

    #[test]
    fn minted_keys_share_one_pool_and_leave_that_of_the_long_known_alone() {
        let mut shares = Shares::default();
        let taken =
            (0..5000).filter(|&key| send(&mut shares, 0, key, Kind::Normal, 8192).0 == Standing::Fresh);
        assert_eq!(taken.count(), 15);
        assert_eq!(send(&mut shares, 0, 5000, Kind::Normal, 70), UNSTAMPED);
        assert_eq!(send(&mut shares, 0, u32::MAX, Kind::Normal, 8192), UNSTAMPED);
    }

    /// Of an hour's texts from so many attached keys, the bytes that go as first ones, and as texts at all.
    fn hour_of_crowd(keys: u64) -> [u64; 2] {
        let (mut shares, mut bytes) = (Shares::default(), [0; 2]);
        for text in 0..72_000 {
            let (now, sender) =
                (START + Duration::from_millis(50 * text), Sender((text % keys).to_be_bytes()));
            let mut ledger = Ledger { crowd: keys as usize, ..shares.ledger(now, sender, false, true) };
            if ledger.charge(Kind::Normal, 88).0 == Standing::Fresh {
                bytes = [bytes[0] + 100 * u64::from(ledger.take_first_turn(88, 0)), bytes[1] + 100];
            }
            shares.commit(&ledger);
        }
        bytes
    }

    #[test]
    fn a_share_grows_with_the_crowd_but_thousands_of_keys_gain_no_more() {
        let [usual, shelter, flood] = [600, 2400, 13_000].map(hour_of_crowd);
        assert!(shelter[0] > 2 * usual[0] && shelter[1] > 2 * usual[1], "{shelter:?} {usual:?}");
        assert!(flood[0] < 450_000 && flood[1] < 4 * usual[1], "{flood:?} {usual:?}");
    }

    #[test]
    fn a_flood_of_first_texts_leaves_the_long_known_theirs() {
        let mut shares = Shares::default();
        let mut is_first = |key: u64, is_long_known| {
            let mut ledger = shares.ledger(START, Sender(key.to_be_bytes()), is_long_known, true);
            let is_first = ledger.take_first_turn(88, 0);
            shares.commit(&ledger);
            is_first
        };
        assert_eq!((0..5000).filter(|&key| is_first(key, false)).count(), 655);
        assert_eq!([(); 2].map(|()| is_first(5000, true)), [true, false]);
    }

    #[test]
    fn the_copies_of_a_check_in_are_one_first_text_and_have_no_more_than_its_bytes() {
        let firsts = |gap_s: u16, sealed_bytes, readers: u16| {
            let mut shares = Shares::default();
            let is_first = |&copy: &u16| {
                let now = START + Duration::from_secs((gap_s * copy).into());
                let mut ledger = shares.ledger(now, Sender([1; 8]), true, true);
                let is_first = ledger.take_first_turn(sealed_bytes, copy % readers);
                shares.commit(&ledger);
                is_first
            };
            (0..30).filter(is_first).count()
        };
        assert_eq!([firsts(0, 23, 30), firsts(5, 23, 30), firsts(0, 60, 30), firsts(0, 23, 1)], [9, 1, 1, 1]);
    }

    #[test]
    fn a_flood_of_callers_has_a_bounded_share_and_a_first_call_goes_before_a_tenth() {
        let mut shares = Shares::default();
        let urgent = (0..2400).filter(|&at_s| {
            send(&mut shares, at_s.into(), at_s % 200, Kind::Emergency, 250).0 == Standing::Fresh
        });
        assert!(urgent.count() * 250 < 36_000, "of 600 kB");
        assert_ne!(send(&mut shares, 2400, 0, Kind::Emergency, 250), UNSTAMPED);
        assert_eq!(send(&mut shares, 2400, 200, Kind::Emergency, 250), UNSTAMPED);
    }

    #[test]
    fn a_flood_of_callers_demotes_no_residents_second_call_short_or_long() {
        let mut shares = Shares::default();
        for at_s in 0..2400 {
            send(&mut shares, at_s.into(), at_s % 200, Kind::Emergency, 250);
            if at_s >= 1000 && at_s % 200 == 0 {
                for (key, bytes) in [(at_s, 40), (at_s + 1, 250)].repeat(2) {
                    let (standing, _) = send(&mut shares, at_s.into(), key, Kind::Emergency, bytes);
                    assert_eq!(standing, Standing::Fresh, "{bytes} B at {at_s} s");
                }
            }
        }
    }

    #[test]
    fn a_flood_of_long_first_calls_defers_no_short_one_and_yields_to_it() {
        let mut shares = Shares::default();
        let mut fresh = |at_s, keys: std::ops::Range<u32>, bytes| {
            let stamps = keys.map(|key| send(&mut shares, at_s, key, Kind::Emergency, bytes));
            Vec::from_iter(stamps.filter(|it| it.0 == Standing::Fresh))
        };
        assert_eq!(fresh(0, 0..200, 260).len(), 59);
        assert_eq!(fresh(0, 200..230, 88), [UNSTAMPED; 30]);
        assert_eq!([fresh(150, 300..400, 260).len(), fresh(300, 400..500, 260).len()], [0, 11]);
    }

    #[test]
    fn a_crowd_of_new_callers_is_not_demoted_by_ip() {
        let mut shares = Shares::default();
        for (key, _) in (0..3000_u64).flat_map(|key| [(key, "a first call"), (key, "and a further one")]) {
            let mut ledger = shares.ledger(START, Sender(key.to_be_bytes()), false, false);
            let (standing, deferral) = ledger.charge(Kind::Emergency, 36);
            assert!(standing == Standing::Fresh && deferral.as_secs() <= 600);
            shares.commit(&ledger);
        }
    }

    #[test]
    fn calls_by_ip_earn_only_a_bounded_share_of_the_air() {
        let mut shares = Shares::default();
        let urgent = (0..5000).filter(|&key: &u32| {
            shares.credit(START, Sender(u64::from(key).to_be_bytes()));
            send(&mut shares, 0, key, Kind::UrgentReceipt, 20).0 == Standing::Fresh
        });
        assert!((400..=512).contains(&urgent.count()));
    }

    #[test]
    fn a_desks_answer_to_a_call_from_its_own_node_leaves_a_distant_callers_urgent() {
        let (mut shares, desk) = (Shares::default(), Sender(1_u64.to_be_bytes()));
        shares.desks.insert(desk);
        shares.credit(START, desk);
        let mut near = shares.ledger(START, desk, false, false);
        near.charge(Kind::UrgentReceipt, 21);
        shares.commit(&near);
        let far = [(); 2].map(|()| send(&mut shares, 0, 1, Kind::UrgentReceipt, 21).0);
        assert_eq!(far, [Standing::Fresh, Standing::Demoted]);
    }

    #[test]
    fn a_full_table_stays_within_its_memory_and_gives_newcomers_no_more() {
        let mut shares = Shares::default();
        let urgent =
            (0..50_000).filter(|&key| send(&mut shares, 0, key, Kind::Emergency, 88).0 == Standing::Fresh);
        assert!(urgent.count() < 210 && shares.memory_bytes().1 <= 1 << 20);
    }
}
