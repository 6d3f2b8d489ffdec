//! The product's real `Radio` as a station, with a disk that takes no time.

use std::collections::BTreeMap;
use std::sync::Arc;

use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lifetime, Mailbox, Route};
use harbor_carrier::{Carrier, Event, Parcel, Shelf, Ticket, Verdict};
use harbor_radio::{Atlas, ModemCommand, ModemEvent, Radio, Way};
use harbor_region::{Channel, ChannelId, NodeId, Plan};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::{EMERGENCY_BYTES, SINK, Score, Station, TEXT_BYTES, region};

/// Three turns' worth, so that a busy sender never runs short.
const BACKLOG_TEXTS: usize = 300;
const TARGET: NodeId = NodeId(SINK as u16);

#[derive(Default)]
struct Held(BTreeMap<Ticket, (Instant, Bundle)>);

impl Shelf for Held {
    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        self.0.get(&ticket).map(|(since, bundle)| Bundle { age: now - *since, ..bundle.clone() })
    }
}

struct Product {
    radio: Radio,
    is_busy: bool,
    held: Held,
    unoffered: Vec<Ticket>,
    tickets: u64,
    texts: u32,
    /// At the sink, by sender: which texts have come, so that a second copy scores nothing.
    seen: BTreeMap<NodeId, Vec<bool>>,
}

/// One for each of the first `count` members. Those that are `is_busy` always have texts.
pub fn stations(
    channel: &Channel,
    count: usize,
    is_busy: impl Fn(usize) -> bool,
    seed: u64,
) -> Vec<Box<dyn Station>> {
    let (plan, keys) = Plan::with_seeded_keys(region(channel), seed);
    let (atlas, plan) = (Arc::new(Atlas::new(&plan)), Arc::new(plan));
    let mut rng = ChaCha8Rng::seed_from_u64(seed + 1);
    let station = |(member, keys)| {
        let mut radio =
            Radio::new(Instant::ZERO, plan.clone(), atlas.clone(), NodeId(member as u16), keys, rng.random());
        radio.handle_modem(Instant::ZERO, ChannelId(0), ModemEvent::Attached);
        let (held, unoffered, seen) = Default::default();
        let is_busy = is_busy(member);
        Box::new(Product { radio, is_busy, held, unoffered, tickets: 0, texts: 0, seen }) as Box<dyn Station>
    };
    keys.into_iter().enumerate().take(count).map(station).collect()
}

impl Product {
    fn hold(&mut self, since: Instant, bundle: Bundle) {
        self.tickets += 1;
        self.held.0.insert(Ticket(self.tickets), (since, bundle));
        self.unoffered.push(Ticket(self.tickets));
    }

    /// Gives false if the way is blocked.
    fn offer(&mut self, now: Instant, ticket: Ticket) -> bool {
        let bundle = self.held.load(now, ticket).expect("a held ticket");
        let (Bundle { envelope, route, age }, lane) = (&bundle, bundle.lane());
        let is_open = self.radio.way(now, TARGET, lane, route.overland) == Way::Here;
        if is_open {
            let (sealed_bytes, lifetime) = (envelope.sealed.len() as u32, envelope.lifetime);
            let Route { standing, overland, .. } = *route;
            let parcel = Parcel { ticket, lane, sealed_bytes, age: *age, lifetime, standing, overland };
            self.radio.offer(now, TARGET, parcel);
        }
        is_open
    }

    fn record(&mut self, now: Instant, from: NodeId, bundle: &Bundle, score: &mut Score) {
        let sealed = &bundle.envelope.sealed;
        let number = u32::from_be_bytes(*sealed.first_chunk().expect("a number"));
        if sealed.len() != TEXT_BYTES {
            score.arrivals.entry(number).or_insert(now);
            return;
        }
        let seen = self.seen.entry(from).or_default();
        seen.resize(seen.len().max(number as usize + 1), false);
        if !std::mem::replace(&mut seen[number as usize], true) {
            *score.text_bytes.entry(from.index()).or_default() += TEXT_BYTES as f64;
        }
    }

    /// Gives whether there were any.
    fn take_events(&mut self, now: Instant, score: &mut Score) -> bool {
        let mut any = false;
        while let Some(event) = self.radio.poll_event() {
            any = true;
            match event {
                Event::Arrived { arrival, from, bundle } => {
                    self.record(now, from, &bundle, score);
                    self.radio.settle(now, arrival, Verdict::Kept);
                }
                Event::Handed(ticket) => drop(self.held.0.remove(&ticket)),
                Event::Returned(ticket) | Event::Refused(ticket) | Event::Relayed(ticket) => {
                    let (since, bundle) = self.held.0.remove(&ticket).expect("a held ticket");
                    self.hold(since, bundle);
                }
            }
        }
        any
    }
}

fn bundle(kind: Kind, number: u32, sealed_bytes: usize) -> Bundle {
    let mut sealed = number.to_be_bytes().to_vec();
    sealed.resize(sealed_bytes, 0);
    let to = Mailbox { home: TARGET, hint: 0 };
    let envelope = Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed: sealed.into() };
    Bundle { envelope, route: Route { overland: true, ..Route::to(TARGET) }, age: Default::default() }
}

impl Station for Product {
    fn send(&mut self, now: Instant, number: u32, sealed_bytes: usize) {
        let kind = if sealed_bytes <= EMERGENCY_BYTES { Kind::Emergency } else { Kind::Normal };
        self.hold(now, bundle(kind, number, sealed_bytes));
    }

    fn handle(&mut self, now: Instant, event: ModemEvent, _: &mut Score) {
        self.radio.handle_modem(now, ChannelId(0), event);
    }

    fn drive(
        &mut self,
        now: Instant,
        commands: &mut Vec<ModemCommand>,
        score: &mut Score,
    ) -> Option<Instant> {
        self.take_events(now, score);
        let openings = self.radio.openings();
        while self.is_busy && self.held.0.len() < BACKLOG_TEXTS {
            self.texts += 1;
            self.hold(now, bundle(Kind::Normal, self.texts, TEXT_BYTES));
        }
        let mut unoffered = std::mem::take(&mut self.unoffered);
        unoffered.retain(|&ticket| !self.offer(now, ticket));
        self.unoffered = unoffered;
        self.radio.drive(now, &mut self.held);
        commands.extend(std::iter::from_fn(|| self.radio.poll_modem()).map(|(_, command)| command));
        let has_news = self.take_events(now, score) || self.radio.openings() != openings;
        if has_news { Some(now) } else { self.radio.deadline() }
    }
}
