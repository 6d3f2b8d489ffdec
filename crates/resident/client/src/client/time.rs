//! What the client does about its device's clocks. In the lab it has none, and `now` is the true time.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;

use super::Client;
use crate::clock::{Clock, Faith, LEAST_LEAP, Now, Readings, TOLERANCE};
use crate::state::Outgoing;
use crate::{Error, Identity, Storage};

/// A restart loses the time since the last write, and so puts an expiry off by at most one part in this many.
const WRITES_IN_A_LIFETIME: u32 = 100;

impl<S: Storage> Client<S> {
    /// Starts or restarts the app on a real device. From then on, `now` is what [`Self::read_clocks`],
    /// [`Self::set_boot`] or [`Self::handle_gateway_clock`] last returned.
    pub fn open_on_device(
        identity: Identity,
        storage: S,
        seed: [u8; 32],
        reading: Now,
    ) -> Result<Self, Error> {
        let mut client = Self::load(identity, storage, seed)?;
        let mut clock = client.records.clock()?.unwrap_or_else(|| {
            // Records of version 1 are in wall time, and that clock may have been ahead.
            Clock::new(reading.wall.max(client.outbox.last_sent()), reading.wall)
        });
        clock.resume(reading);
        let now = clock.now();
        client.clock = Some(Box::new(clock));
        client.discount_guessed_time(now);
        client.drive(now)?;
        Ok(client)
    }

    /// Call before each batch of inputs.
    pub fn read_clocks(&mut self, reading: Now) -> Instant {
        let Some(clock) = &mut self.clock else { return reading.wall };
        let (was_set, now) = (clock.read(reading, self.link.is_open()), clock.now());
        if was_set {
            self.outbox.edit(&mut self.records, |message| message.written.take().is_some());
            self.doubt_dates_of_calls();
        }
        now
    }

    /// Call as each link opens, before [`Self::handle_link_opened`].
    pub fn handle_gateway_clock(&mut self, now: Instant, gateway: GatewayClock) -> Instant {
        let Some(clock) = &mut self.clock else { return now };
        let signed_at = self.plan.as_ref().map_or(Duration::ZERO, |plan| plan.signed_at());
        // However short the time that the app failed to count, a message that was written since misjudged the gateway's clock.
        let was_adrift = clock.readings(now).is_adrift;
        let last = clock.witnessed_readings();
        let (missed, was_set) = clock.hear(gateway, Instant::ZERO + signed_at);
        let now = clock.now();
        self.outbox.edit(&mut self.records, |message| message.written.take_if(|_| was_set).is_some());
        if was_adrift || !missed.is_zero() {
            self.spare_unsaved(now, missed);
        }
        self.date_alerts(now, gateway, missed, &last);
        now
    }

    /// Call at a start, if the device's steady clock counts from its boot, with a number that no other boot has.
    pub fn set_boot(&mut self, now: Instant, boot: u64) -> Instant {
        let missed = self.clock.as_mut().map_or(Duration::ZERO, |clock| clock.set_boot(boot));
        if !missed.is_zero() {
            self.spare_unsaved(now + missed, missed);
        }
        now + missed
    }

    /// The time for which the app was away doesn't count against what has no other copy.
    fn spare_unsaved(&mut self, now: Instant, missed: Duration) {
        let readings = self.readings(now);
        self.outbox.edit(&mut self.records, |message| {
            if !message.is_accepted {
                *message =
                    Outgoing { sent: message.sent + missed, expiry: message.expiry + missed, ..*message };
                message.by_clocks = message.by_clocks.map(|it| it.renewed(&readings, message.expiry - now));
            }
            !message.is_accepted
        });
        if !missed.is_zero() {
            self.discount_guessed_time(now);
            self.spare_calls(missed);
        }
    }

    /// When the time that the app has run is next worth a write of its own.
    pub(super) fn clock_deadline(&self) -> Option<Instant> {
        let (clock, (_, serial)) = (self.clock.as_ref()?, self.outbox.deadline()?);
        let pause = self.outbox.get(serial)?.lifetime.duration() / WRITES_IN_A_LIFETIME;
        Some(clock.stored_at() + pause.max(LEAST_LEAP))
    }

    pub(super) fn store_clock_if_due(&mut self, now: Instant) {
        if self.clock_deadline().is_some_and(|at| at <= now) {
            self.clock.iter_mut().for_each(|clock| clock.store());
        }
    }

    pub(super) fn readings(&self, now: Instant) -> Readings {
        let Some(mut readings) = self.clock.as_ref().map(|clock| clock.readings(now)) else {
            return Readings::true_at(now);
        };
        readings.may_both_be_slow |= self.is_time_disputed(now);
        readings
    }

    /// What the wall clock reads, right or wrong.
    pub(super) fn wall(&self, now: Instant) -> Instant {
        self.clock.as_ref().map_or(now, |clock| clock.wall(now))
    }

    pub(super) fn wall_unless_doubted(&self, now: Instant) -> Option<Instant> {
        self.clock.as_ref().is_none_or(|clock| clock.faith != Faith::Doubted).then(|| self.wall(now))
    }

    /// Unix time, if a gateway's clock has borne it out.
    pub(super) fn true_time(&self, now: Instant) -> Option<Instant> {
        self.clock.as_ref().is_none_or(|clock| clock.faith == Faith::Confirmed).then(|| self.wall(now))
    }

    /// Whether a neighbour of the gateway has a later time than both it and this device.
    pub(super) fn is_time_disputed(&self, now: Instant) -> bool {
        self.neighbours_time(now) > Some(self.wall(now) + TOLERANCE)
    }

    /// A clock that is borne out may still differ from the gateway's, and either may be the right one.
    pub(super) fn true_time_at_most(&self, now: Instant) -> Option<Instant> {
        self.true_time(now).map(|unix| self.gateways_wall(now).clamp(unix, unix + TOLERANCE))
    }

    /// A gateway that is far behind has probably lost power.
    pub(super) fn true_time_at_least(&self, now: Instant) -> Option<Instant> {
        let gateways = self.gateways_wall(now);
        self.true_time(now).map(|unix| if unix - gateways <= TOLERANCE { unix.min(gateways) } else { unix })
    }

    pub(super) fn gateways_wall(&self, now: Instant) -> Instant {
        self.clock.as_ref().and_then(|clock| clock.gateways_wall(now)).unwrap_or(self.wall(now))
    }

    /// For what must rank above all that this identity has made before, even in a life that it has forgotten.
    pub(super) fn fresh_stamp_ms(&self, now: Instant, last_ms: u64) -> u64 {
        super::next_stamp_ms(now.max(self.wall(now)), last_ms)
    }
}
