//! Admission: the one moment at which a message can be refused. The app has not yet given it a
//! position, so a refusal leaves no gap. A yes reserves its room until the envelope comes.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::app::{Refusal, ToApp};
use harbor_bundle::{Class, Instant, Kind, Lane, Lifetime, Mailbox, ResidentKey, Standing};
use harbor_store::Disk;

use super::AppId;
use super::Apps;
use crate::context::Context;
use crate::custody::{Claim, Sender};

/// When to try again, where nothing gives a better guess.
const RETRY_AFTER: Duration = Duration::from_secs(300);

/// An app submits within a round trip. Room that it has not used after this long is taken back.
const RESERVATION_LIFE: Duration = Duration::from_secs(60);

/// Beyond this many, messages are still admitted, and may have to wait for room.
const MAX_RESERVATIONS: usize = 1 << 15;

/// An app's request to send.
pub struct Request {
    pub sender: ResidentKey,
    pub class: Class,
    pub body_bytes: u32,
    pub to: Mailbox,
    pub lifetime: Lifetime,
}

pub struct Reservation {
    claim: Claim,
    bytes: u64,
    made: Instant,
}

impl Reservation {
    /// Leave to send a small emergency is no leave to send a photo.
    pub(super) fn covers(&self, claim: Claim, bytes: u64) -> bool {
        self.claim <= claim && bytes <= self.bytes
    }
}

#[derive(Default)]
pub struct Reservations {
    requests: BTreeMap<(AppId, u64), Reservation>,
    bytes_by_app: BTreeMap<AppId, u64>,
    bytes: u64,
    next_sweep: Option<Instant>,
}

impl Reservations {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_sweep
    }

    pub fn drop_stale(&mut self, now: Instant) {
        if self.next_sweep.take_if(|sweep| *sweep <= now).is_some() {
            let stale = self.requests.iter().filter(|(_, request)| now - request.made >= RESERVATION_LIFE);
            for (app, request) in stale.map(|(&request, _)| request).collect::<Vec<_>>() {
                self.redeem(app, request);
            }
            self.next_sweep = (!self.requests.is_empty()).then_some(now + RESERVATION_LIFE);
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn redeem(&mut self, app: AppId, request: u64) -> Option<Reservation> {
        let reservation @ Reservation { bytes, .. } = self.requests.remove(&(app, request))?;
        self.bytes -= bytes;
        let left = self.bytes_by_app.remove(&app).map(|reserved| reserved - bytes);
        self.bytes_by_app.extend(left.filter(|&left| left > 0).map(|left| (app, left)));
        Some(reservation)
    }

    pub(super) fn forget(&mut self, app: AppId) {
        self.requests.extract_if((app, 0)..=(app, u64::MAX), |_, _| true).for_each(drop);
        self.bytes -= self.bytes_by_app.remove(&app).unwrap_or(0);
    }

    fn reserve(&mut self, now: Instant, app: AppId, request: u64, claim: Claim, bytes: u64) {
        self.redeem(app, request);
        if self.requests.len() < MAX_RESERVATIONS {
            self.requests.insert((app, request), Reservation { claim, bytes, made: now });
            *self.bytes_by_app.entry(app).or_default() += bytes;
            self.bytes += bytes;
            self.next_sweep.get_or_insert(now + RESERVATION_LIFE);
        }
    }
}

impl Apps {
    pub(super) fn admit<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, request: u64, asked: &Request) {
        let sealed_bytes = u64::from(asked.body_bytes) + Kind::SEALING_BYTES as u64;
        let is_allowed = self.allowances.standing(cx.now, &asked.sender, Kind::Emergency) == Standing::Fresh;
        let claim = match asked.class {
            Class::Emergency if is_allowed => Claim::Emergency,
            Class::Emergency | Class::Normal => Claim::Text,
            Class::Bulk => Claim::Bulk,
        };
        // The size is that of the packed body, and packing may add a byte.
        let refusal = if asked.body_bytes as usize > asked.class.largest_body_bytes() + 1 {
            Some(("refused_invalid", Refusal::Invalid))
        } else if !self.may_reserve(cx, app, &asked.sender, claim, sealed_bytes) {
            Some(("refused_quota", Refusal::Quota { retry_after: RETRY_AFTER }))
        } else {
            self.overload(cx, asked)
                .map(|retry_after| ("refused_overload", Refusal::Overload { retry_after }))
        };
        if let Some((reason, refusal)) = refusal {
            cx.tally.drop(reason);
            self.tell(app, ToApp::Refused { request, refusal });
        } else {
            self.reservations.reserve(cx.now, app, request, claim, sealed_bytes);
            self.tell(app, ToApp::Admitted { request });
        }
    }

    fn may_reserve<D: Disk>(
        &self,
        cx: &mut Context<D>,
        app: AppId,
        sender: &ResidentKey,
        claim: Claim,
        sealed_bytes: u64,
    ) -> bool {
        let own_bytes = sealed_bytes + self.reservations.bytes_by_app.get(&app).unwrap_or(&0);
        cx.custody.has_room(claim, sealed_bytes + self.reservations.bytes)
            && cx.custody.is_within_share(Sender::of(sender), claim, own_bytes)
    }

    /// When to try again, if this is bulk that would crowd out texts or could not arrive in time.
    fn overload<D: Disk>(&mut self, cx: &mut Context<D>, asked: &Request) -> Option<Duration> {
        if asked.class != Class::Bulk {
            return None;
        }
        let target = self.whereabouts.directory.sole_place(asked.to).unwrap_or(asked.to.home);
        let (bytes, life) = (asked.body_bytes, asked.lifetime.duration());
        let mut places =
            self.whereabouts.directory.claimants(asked.to).map(|claimant| claimant.at).chain([target]);
        if places.any(|at| cx.routes.estimate(cx.now, at, Lane::Bulk, bytes).is_some_and(|wait| wait < life))
        {
            return None;
        }
        Some(cx.routes.estimate(cx.now, target, Lane::Text, 0).unwrap_or_default().max(RETRY_AFTER))
    }
}
