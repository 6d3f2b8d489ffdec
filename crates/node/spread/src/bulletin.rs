//! An alert or a plan as it travels between nodes: a byte for its kind, and then its smallest form.

use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Alert, LARGEST_BYTES, LONGEST_LIFETIME, Signed};
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;

/// Its signature, and the alert as it encodes itself, with each text packed.
const ALERT: u8 = 1;
/// A [`harbor_region::delta`].
const PLAN: u8 = 2;
/// The same as an [`ALERT`], of version 4. That is for the earlier ones.
const ALERT_4: u8 = 4;

#[derive(Clone, Debug)]
pub struct Bulletin {
    pub id: BulletinId,
    pub packed: Bytes,
    /// Its age at some time on this node's clock. No node's wall clock is trusted to expire anything.
    dated: (Instant, Duration),
    /// Running nodes have counted all of its age since its signer gave it to one.
    pub is_age_whole: bool,
}

pub enum Content {
    /// As it was signed.
    Alert(Bytes),
    Plan(Bytes),
}

/// Whether a bulletin of this length is larger than any alert, and so must not hold up texts.
pub fn is_large(length: usize) -> bool {
    length > LARGEST_BYTES + LARGEST_BYTES / 2
}

impl Bulletin {
    pub fn new(now: Instant, id: BulletinId, packed: Bytes, age: Duration) -> Self {
        Self { id, packed, dated: (now, age), is_age_whole: false }
    }

    pub fn with_whole_age(self, is_age_whole: bool) -> Self {
        Self { is_age_whole, ..self }
    }

    pub fn of_alert(now: Instant, signed: &Signed, age: Duration) -> Self {
        let (alert, signature) = signed.parts();
        let alert = alert.convert(|text| Some(harbor_text::pack(text.as_bytes()))).expect("any text packs");
        let kind = if alert.version() < ALERT_4 { ALERT } else { ALERT_4 };
        Self::new(now, signed.id, alert.encode([&[kind], &signature[..]].concat()).into(), age)
    }

    pub fn of_plan(delta: &[u8]) -> Self {
        Self::new(Instant::ZERO, BulletinId::of(delta), [&[PLAN], delta].concat().into(), Duration::ZERO)
    }

    pub fn is_alert(&self) -> bool {
        matches!(self.packed.first(), Some(&(ALERT | ALERT_4)))
    }

    /// A plan never expires, and has no age.
    pub fn age(&self, now: Instant) -> Duration {
        if self.is_alert() {
            (self.dated.1 + (now - self.dated.0)).min(LONGEST_LIFETIME)
        } else {
            Duration::ZERO
        }
    }

    /// When it is this old.
    pub fn reaches(&self, age: Duration) -> Instant {
        self.dated.0 + age.saturating_sub(self.dated.1)
    }

    /// `None` unless these are the bytes that its id names.
    pub fn unpack(&self) -> Option<Content> {
        let is_named = |bytes: &Bytes| BulletinId::of(bytes) == self.id;
        match *self.packed.first()? {
            ALERT | ALERT_4 if !is_large(self.packed.len()) => {
                unpack_alert(&self.packed).filter(is_named).map(Content::Alert)
            }
            PLAN => Some(self.packed.slice(1..)).filter(is_named).map(Content::Plan),
            _ => None,
        }
    }
}

/// How long nodes keep the alert that these bytes are the whole of.
pub fn kept_for(packed: &[u8]) -> Option<Duration> {
    Some(Duration::from_secs(split_alert(packed)?.0.kept_s.into()))
}

fn split_alert(packed: &[u8]) -> Option<(Alert<&[u8]>, &[u8; 64])> {
    let (&version, rest) = packed.split_first().filter(|(kind, _)| [ALERT, ALERT_4].contains(kind))?;
    let (signature, body) = rest.split_first_chunk()?;
    Some((Alert::decode(version, body)?, signature))
}

fn unpack_alert(packed: &[u8]) -> Option<Bytes> {
    let (alert, signature) = split_alert(packed)?;
    let mut room_bytes = LARGEST_BYTES;
    let alert = alert.convert(|text| {
        let plain = harbor_text::unpack(text, room_bytes).ok()?;
        room_bytes -= plain.len();
        String::from_utf8(plain).ok()
    })?;
    Some(Signed::join(&alert, signature))
}
