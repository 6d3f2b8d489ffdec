//! A limited number of connections. When all are taken, one that is of no use makes way for a newcomer.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

/// Twice what a browser opens. An address with more is a router or a fault, and gives up its seats first.
const FAIR_SEATS: usize = 12;

#[derive(Clone)]
pub struct Seats(Arc<Mutex<Room>>);

struct Room {
    count: usize,
    free: usize,
    arrivals: u64,
    /// By address, and then in order of arrival.
    taken: HashMap<IpAddr, BTreeMap<u64, Arc<Occupant>>>,
}

#[derive(Default)]
struct Occupant {
    is_needed: AtomicBool,
    eviction: Notify,
}

/// Dropping it frees the seat.
pub struct Seat {
    seats: Seats,
    host: IpAddr,
    arrival: u64,
    occupant: Arc<Occupant>,
}

impl Seats {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Mutex::new(Room { count, free: count, arrivals: 0, taken: HashMap::new() })))
    }

    /// `None` if nobody can be made to leave.
    pub fn take(&self, host: IpAddr) -> Option<Seat> {
        let mut room = self.room();
        if room.free == 0 {
            let (other, arrival) = room.least_needed(host)?;
            room.vacate(other, arrival)?.eviction.notify_one();
        }
        let (arrival, occupant) = (room.arrivals, Arc::<Occupant>::default());
        (room.free, room.arrivals) = (room.free - 1, arrival + 1);
        room.taken.entry(host).or_default().insert(arrival, occupant.clone());
        Some(Seat { seats: self.clone(), host, arrival, occupant })
    }

    pub fn taken(&self) -> usize {
        let room = self.room();
        room.count - room.free
    }

    fn room(&self) -> MutexGuard<'_, Room> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Room {
    /// The oldest that is not needed. Failing that, an address with more than its share loses its newest to another.
    fn least_needed(&self, newcomer: IpAddr) -> Option<(IpAddr, u64)> {
        let excess = |seats: &BTreeMap<_, _>| seats.len().saturating_sub(FAIR_SEATS);
        let spare = self.taken.iter().filter_map(|(&host, seats)| {
            let (&arrival, _) = seats.iter().find(|(_, it)| !it.is_needed.load(Ordering::Relaxed))?;
            Some((excess(seats), std::cmp::Reverse(arrival), host))
        });
        if let Some((_, arrival, host)) = spare.max() {
            return Some((host, arrival.0));
        }
        let own = self.taken.get(&newcomer).map_or(0, excess);
        let (&host, seats) = self.taken.iter().max_by_key(|(_, seats)| seats.len())?;
        (excess(seats) > own).then_some((host, *seats.last_key_value()?.0))
    }

    fn vacate(&mut self, host: IpAddr, arrival: u64) -> Option<Arc<Occupant>> {
        let seats = self.taken.get_mut(&host)?;
        let occupant = seats.remove(&arrival)?;
        if seats.is_empty() {
            self.taken.remove(&host);
        }
        self.free += 1;
        Some(occupant)
    }
}

impl Seat {
    /// A new seat is not.
    pub fn set_needed(&self, is_needed: bool) {
        self.occupant.is_needed.store(is_needed, Ordering::Relaxed);
    }

    /// `None` if the seat was given to another before `work` ended.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            () = self.occupant.eviction.notified() => None,
            outcome = work => Some(outcome),
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.room().vacate(self.host, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn host(number: u8) -> IpAddr {
        [10, 73, 0, number].into()
    }

    fn evicted(seats: &[Seat]) -> Vec<usize> {
        let is_evicted =
            |seat: &Seat| seat.unless_evicted(std::future::pending::<()>()).now_or_never().is_some();
        (0..seats.len()).filter(|&at| is_evicted(&seats[at])).collect()
    }

    #[test]
    fn a_flood_from_one_address_displaces_only_itself() {
        let seats = Seats::new(20);
        let taken = Vec::from_iter([1].into_iter().chain([2; 22]).filter_map(|it| seats.take(host(it))));
        assert_eq!((taken.len(), evicted(&taken)), (23, vec![1, 2, 3]));
    }

    #[test]
    fn a_needed_seat_is_lost_only_by_an_address_with_more_than_its_share() {
        let seats = Seats::new(FAIR_SEATS + 2);
        let take = |number| seats.take(host(number)).inspect(|seat| seat.set_needed(true));
        let taken = Vec::from_iter([2; 20].into_iter().chain(3..9).filter_map(take));
        assert_eq!((taken.len(), evicted(&taken)), (FAIR_SEATS + 4, vec![FAIR_SEATS, FAIR_SEATS + 1]));
        drop(taken);
        assert!(take(9).is_some());
    }
}
