//! The bytes of calls, and of the *letters* about them that pass between callers and dispatchers.

use bytes::Bytes;
use harbor_bundle::{Call, Class, Mailbox, ResidentKey, Signature};
use harbor_calls::{Initials, Marks};
use harbor_region::{Node, NodeId, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Written, put, take};
use crate::seal::{Grant, Secret, Ticket};
use crate::{Act, Body, CallId, Discard, LONGEST_CALLER_NAME_BYTES, Mark, Need, Spot};

/// Comes before each form but a call.
const PREFIX: u8 = 0xE0;
const TO_CALLER: u8 = Call::TO_CALLER[1];
const ACKNOWLEDGEMENT: u8 = harbor_calls::letter::ACKNOWLEDGEMENT[1];
const TO_DISPATCHER: u8 = 0x04;
const ENROLMENT: u8 = 0x05;
const ENROLLED: u8 = 0x06;
const SHARED: u8 = 0x07;

/// Above the five flags. The highest value says that the true one follows.
const REPEAT_SHIFT: u32 = 5;
const LONG_REPEAT: u32 = 7;
/// The same, with a signature behind it. Only the earlier form has nonces this small.
const SIGNED: u32 = 6;
/// The same, with a byte before it: the caller's need in the low three bits, and then the next two flags.
const DETAILED: u32 = 0;
const HAS_WAITED: u8 = 1 << 3;
const IS_SIGNED: u8 = 1 << 4;
/// From one. Any other number is no choice.
const NEEDS: [Need; 5] = [Need::Life, Need::Medicine, Need::Supplies, Need::Transport, Need::Information];
/// A fifth byte, of zero, says that a call [is shared](CallText::is_shared). Earlier releases read the same nonce from those five.
const NONCE_BYTES: usize = 4;

/// A step is at most 11 m.
const STEPS_A_DEGREE: f64 = 1e4;
/// Each angle is given modulo this many steps, a quarter of a circle. No region is half as wide.
const ANGLE_STEPS: i64 = 900_000;
/// Where a plan with no place on Earth, such as the lab's, is taken to be.
const NOWHERE: Position = Position { latitude: 0.0, longitude: 0.0 };
/// This and the next two are for the positions that 0.4.0 sealed.
const STEP_M: i32 = 10;
const STEPS: i32 = 1 << 12;
/// Says that both coordinates follow whole.
const FAR: [u8; 3] = [0xFF; 3];

/// The clear header. A tag and a ciphertext follow each but an acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallHeader {
    Ticketed(Ticket),
    Keyed([u8; 32]),
    ToCaller,
    Acknowledgement([u8; 16]),
    /// With the hint of the dispatcher who sent it.
    ToDispatcher(u16),
    Enrolment([u8; 32]),
    Enrolled,
    /// How 0.4.0 gave a call to colleagues.
    Shared,
}

/// A call's plaintext. In a keyed one, a [`super::ReturnAddress`] comes first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallText {
    /// Only the call's tag says it, at no cost in bytes.
    pub form: u64,
    /// Random, so that no two presses make the same call.
    pub nonce: u32,
    /// Its caller has given the same words to another county's desks.
    pub is_shared: bool,
    pub is_walk_up: bool,
    pub need: Option<Need>,
    /// It was sealed long after it was written, so `gateway` may not be where its caller was then.
    pub has_waited: bool,
    pub written: Written,
    /// Absent at home.
    pub gateway: Option<NodeId>,
    /// Absent if it went ahead.
    pub name: Option<String>,
    pub position: Option<Fix>,
    pub follows: Option<CallId>,
    /// Of the [statement](Self::statement), by the key on its caller's card.
    pub signature: Option<(ResidentKey, Signature)>,
    pub words: Body,
}

/// A position in steps. The first two are on the plan's grid, and only calls from 0.4.0 or earlier have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fix {
    /// Within 20 km of its gateway.
    Near([u8; 3]),
    Far([i32; 2]),
    /// A latitude and a longitude, which no later plan can shift.
    Earth([u8; 5]),
}

/// After the sender's hint. The first three are not acknowledged, as an answer is repeated with its call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCaller {
    Shown,
    /// This dispatcher lacks the name that went ahead.
    ShownUnnamed,
    ShownAndGranted(Grant),
    /// Only earlier releases sealed this and the next. The highest stamp is the latest.
    Marked {
        home: NodeId,
        mark: Mark,
        stamp: u64,
    },
    /// The nonce tells the same words apart.
    Reply {
        home: NodeId,
        nonce: u32,
        written: Bytes,
        words: Bytes,
    },
    /// This and the next name their call, and their tags don't cover it, so an app that has forgotten it opens them.
    Marks {
        home: NodeId,
        call: CallId,
        marks: Marks,
    },
    /// A reply. `after` has the nonces of earlier ones that the caller has yet to confirm.
    Said {
        home: NodeId,
        call: CallId,
        nonce: [u8; 4],
        after: Vec<[u8; 4]>,
        written: Bytes,
        words: Bytes,
    },
    /// A reply that later ones list has been cancelled.
    Unsaid {
        home: NodeId,
        call: CallId,
        nonce: [u8; 4],
    },
    /// The call as it was sealed, for an app that may have forgotten it.
    Yours {
        home: NodeId,
        call: CallId,
        marks: Marks,
        sealed: Bytes,
        age_min: u32,
        /// Its [`CallText`], if a dispatcher has sealed it in her place, so that she can't open it.
        retold: Option<Bytes>,
    },
    /// Anyone's reply, for an app that may have forgotten it. `after` has the nonces of those before it.
    SaidBefore {
        home: NodeId,
        reply: Reply,
        after: Vec<[u8; 4]>,
    },
    /// This dispatcher has this word, and may lack others of its call.
    ShownAlone,
}

/// What dispatchers keep with a call besides its marks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remark {
    Said(Reply),
    /// The reply with this nonce was cancelled, and may or may not have arrived.
    Unsaid([u8; 4]),
    /// The app of the dispatcher who has the call showed this later word then.
    Holds {
        word: CallId,
        unix_s: u32,
    },
    /// It came so late that a node may have sent a copy to another desk, or its caller has given it to another county's.
    Late,
    /// The reply with this nonce was not confirmed in its lifetime.
    Expired([u8; 4]),
    /// A reply of 0.4.0 or earlier. Its nonce is made from its words, as few who have it still know the one that it was sent with.
    Retold {
        reply: Reply,
        sent_as: Option<[u8; 4]>,
    },
    /// This dispatcher has had the call on both sides of the border by turns, and is abroad if that is an odd number of times.
    Crossed {
        by: Initials,
        times: u8,
    },
    /// The name that went ahead of this word.
    Caller {
        word: CallId,
        name: String,
    },
    /// Of one who has closed or answered the call, for when the plan no longer lists her.
    Dispatcher {
        by: Initials,
        name: String,
    },
    /// The author of the reply with this nonce will say if it is confirmed. Earlier releases say neither.
    Awaited([u8; 4]),
    Confirmed([u8; 4]),
    Did(Deed),
    /// The first desk's clock and its gateway's disagreed, with none to judge between them. The word has the earlier date.
    MayDate {
        word: CallId,
        unix_s: u32,
        /// That gateway's run, and its uptime when the word was written. While the run lasts, those prove the age.
        counted: Option<(u64, i64)>,
    },
}

/// A line of a call's log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deed {
    /// Those that its dispatcher had before her. A later word is not ranked by it.
    pub words: Vec<CallId>,
    pub by: Initials,
    pub unix_s: u32,
    /// Above that of every deed that she knew of, so no clock decides between two ranks. It is zero for a mark.
    pub order: u8,
    pub act: Act,
}

/// Replies sort in the order in which they were written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reply {
    /// Above that of every reply to this caller that its dispatcher knew of, and at least its date.
    pub rank: u32,
    pub unix_s: u32,
    pub nonce: [u8; 4],
    pub word: CallId,
    pub by: Initials,
    pub words: Bytes,
}

/// Only 0.4.0 and earlier sealed any before `Secrets`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDispatcher {
    /// How earlier releases shared a call with colleagues.
    Call {
        sealed: Bytes,
        age_s: u32,
        is_spread: bool,
        may_be_elsewhere: bool,
    },
    /// For other desks, of a call that has moved on.
    Has(CallId),
    Marks(CallId, Marks),
    /// Only earlier releases sealed this. Their callers kept no record of its nonce.
    Replied {
        call: CallId,
        nonce: u32,
        words: Bytes,
    },
    /// It came by way of the dispatchers at these places in the plan, who need pass it on no more.
    Keeps {
        call: CallId,
        /// Its id under the other release.
        other: CallId,
        tried: Vec<u8>,
    },
    /// For colleagues: a person is at the desk, and these calls are on their screen.
    Seen(Vec<CallId>),
    /// Its sender was restored, or was away for days.
    CatchUp,
    /// These words follow a call that its sender has taken, and are on their screen.
    Holds(CallId),
    /// For colleagues: it has come again, and needs a person within a minute.
    Unseen(CallId),
    /// For themselves, by way of their gateway, in case they forget a call that they have taken.
    Mine {
        sealed: Bytes,
        marks: Marks,
    },
    /// For colleagues: a reply, which their own will list.
    Said {
        call: CallId,
        nonce: [u8; 4],
        words: Bytes,
    },
    /// For a newcomer: the dispatchers' secrets from under an operator's key that was lost, which no plan can give.
    Secrets(Vec<[u8; 32]>),
    /// Of the call with this name, to or from a dispatcher who is abroad.
    Part(harbor_calls::Name, harbor_calls::Row),
    /// The open calls of one who is abroad, and whose app may have been restored.
    Lists(Vec<(harbor_calls::Name, harbor_calls::Digest)>),
}

/// Comes before the [`CallText`] of a call that a dispatcher has sealed in its caller's place.
#[derive(Serialize, Deserialize)]
pub struct Retold {
    pub call: CallId,
    pub mailbox: Mailbox,
    pub secret: Secret,
    pub caller: u64,
}

/// After a [`super::ReturnAddress`]. An [`Errand`] may follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub stamp_ms: u64,
    pub name: String,
}

/// Why an app enrols again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Errand {
    /// It may have forgotten some of its calls.
    Forgot,
    /// It wants only the ticket that it had under an earlier key for calls. It gives no name, as a dispatcher who has gone can read this.
    Ticket,
    /// The name is only that of this word, whose desk has asked for it. The tag is of the name, under that word's secret.
    Name(CallId, [u8; 8]),
}

/// Follows an [`Enrolled`] and its stamp, if this dispatcher has calls from that mailbox under other keys for calls.
#[derive(Serialize, Deserialize)]
pub struct OtherKeys {
    pub desk: Mailbox,
    pub keys: Vec<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolled {
    pub grant: Option<Grant>,
    pub name: String,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, value);
    bytes
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Discard> {
    take(&mut bytes)
}

impl ToCaller {
    pub fn call(&self) -> Option<CallId> {
        match self {
            Self::Marks { call, .. }
            | Self::Said { call, .. }
            | Self::Unsaid { call, .. }
            | Self::SaidBefore { reply: Reply { word: call, .. }, .. }
            | Self::Yours { call, .. } => Some(*call),
            _ => None,
        }
    }
}

impl Retold {
    pub fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        take(bytes)
    }
}

impl CallHeader {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Ticketed(ticket) => encode(&(Call::TICKETED, ticket)),
            Self::Keyed(public) => encode(&(Call::KEYED, public)),
            Self::ToCaller => vec![PREFIX, TO_CALLER],
            Self::Acknowledgement(proof) => encode(&(PREFIX, ACKNOWLEDGEMENT, proof)),
            Self::ToDispatcher(hint) => encode(&(PREFIX, TO_DISPATCHER, hint.to_be_bytes())),
            Self::Enrolment(public) => encode(&(PREFIX, ENROLMENT, public)),
            Self::Enrolled => vec![PREFIX, ENROLLED],
            Self::Shared => vec![PREFIX, SHARED],
        }
    }

    /// Of bytes that are known to be a call's.
    pub fn take_call(bytes: &mut &[u8]) -> Result<Self, Discard> {
        match take(bytes)? {
            Call::TICKETED => take(bytes).map(Self::Ticketed),
            Call::KEYED => take(bytes).map(Self::Keyed),
            _ => Err(Discard::Malformed),
        }
    }

    /// `None` for an envelope of a conversation.
    pub fn take_letter(bytes: &mut &[u8]) -> Option<Self> {
        match take::<[u8; 2]>(bytes).ok()? {
            [PREFIX, TO_CALLER] => Some(Self::ToCaller),
            [PREFIX, ACKNOWLEDGEMENT] => take(bytes).ok().map(Self::Acknowledgement),
            [PREFIX, TO_DISPATCHER] => take(bytes).ok().map(u16::from_be_bytes).map(Self::ToDispatcher),
            [PREFIX, ENROLMENT] => take(bytes).ok().map(Self::Enrolment),
            [PREFIX, ENROLLED] => Some(Self::Enrolled),
            [PREFIX, SHARED] => Some(Self::Shared),
            _ => None,
        }
    }
}

impl CallText {
    pub const USUAL: u64 = 1;
    /// That of 0.4.0, whose positions are on the grid and whose nonces say nothing of the time.
    pub const EARLIER: u64 = 0;
    /// A first word from an app that may have forgotten an open call.
    pub const RESTORED: u64 = 2;
    pub const FORMS: [u64; 3] = [Self::USUAL, Self::EARLIER, Self::RESTORED];

    pub fn encode(&self) -> Vec<u8> {
        let flags = [
            self.is_walk_up,
            self.gateway.is_some(),
            self.name.is_some(),
            self.position.is_some(),
            self.follows.is_some(),
        ];
        let flags = flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u8::from(flag));
        let need = NEEDS.iter().position(|&need| Some(need) == self.need).map_or(0, |place| place as u8 + 1);
        let details = need | if self.has_waited { HAS_WAITED } else { 0 };
        let repeat = match self.nonce {
            _ if details != 0 => DETAILED,
            _ if self.signature.is_some() => SIGNED,
            nonce if self.form == Self::EARLIER => nonce.min(LONG_REPEAT),
            _ => LONG_REPEAT,
        };
        let mut bytes = vec![flags | (repeat << REPEAT_SHIFT) as u8];
        if details != 0 {
            bytes.push(details | if self.signature.is_some() { IS_SIGNED } else { 0 });
        }
        if details != 0 || self.signature.is_some() || repeat == LONG_REPEAT {
            let mut nonce = encode(&self.nonce);
            if self.is_shared && nonce.len() == NONCE_BYTES {
                nonce[NONCE_BYTES - 1] |= 0x80;
                nonce.push(0);
            }
            bytes.extend(nonce);
        }
        self.signature.iter().for_each(|signature| put(&mut bytes, signature));
        bytes.extend(self.written.encode());
        self.gateway.iter().for_each(|gateway| put(&mut bytes, gateway));
        self.name.iter().for_each(|name| put(&mut bytes, name));
        match self.position {
            Some(Fix::Near(near)) => put(&mut bytes, &near),
            Some(Fix::Far(far)) => put(&mut bytes, &(FAR, far)),
            Some(Fix::Earth(angles)) => put(&mut bytes, &angles),
            None => {}
        }
        self.follows.iter().for_each(|call| put(&mut bytes, call));
        bytes.extend(self.words.packed());
        bytes
    }

    /// It has all that makes the call's id, so no dispatcher can make a new call of one that was signed.
    pub fn statement(&self, caller: Mailbox) -> Vec<u8> {
        encode(&("harbor signed call 1", caller, self.nonce, self.written.encode(), self.words.packed()))
    }

    pub fn signer(&self, caller: Mailbox) -> Option<ResidentKey> {
        let (key, signature) = self.signature?;
        key.signed(&self.statement(caller), signature).then_some(key)
    }

    pub fn decode(mut bytes: &[u8], form: u64) -> Result<Self, Discard> {
        let bytes = &mut bytes;
        let flags: u8 = take(bytes)?;
        let has = |bit: u8| flags >> bit & 1 == 1;
        let repeat = u32::from(flags) >> REPEAT_SHIFT;
        let is_detailed = repeat == DETAILED && form != Self::EARLIER;
        let details: u8 = if is_detailed { take(bytes)? } else { 0 };
        let is_signed = repeat == SIGNED && form != Self::EARLIER || details & IS_SIGNED != 0;
        let has_nonce = is_detailed || is_signed || repeat == LONG_REPEAT;
        let text = Self {
            form,
            need: usize::from(details % HAS_WAITED)
                .checked_sub(1)
                .and_then(|place| NEEDS.get(place))
                .copied(),
            has_waited: details & HAS_WAITED != 0,
            is_shared: has_nonce
                && bytes.iter().position(|byte| byte & 0x80 == 0) == Some(NONCE_BYTES)
                && matches!(bytes[NONCE_BYTES - 1..], [0x81..=0xFF, 0, ..]),
            nonce: if has_nonce { take(bytes)? } else { repeat },
            signature: is_signed.then(|| take(bytes)).transpose()?,
            is_walk_up: has(0),
            written: Written::take(bytes)?,
            gateway: has(1).then(|| take(bytes)).transpose()?,
            name: has(2).then(|| take(bytes)).transpose()?,
            position: has(3).then(|| Fix::take(bytes, form)).transpose()?,
            follows: has(4).then(|| take(bytes)).transpose()?,
            words: words_of(Bytes::copy_from_slice(bytes)),
        };
        let is_sound = text.name.as_ref().is_none_or(|name| name.len() <= LONGEST_CALLER_NAME_BYTES);
        is_sound.then_some(text).ok_or(Discard::Malformed)
    }
}

pub fn words_of(packed: Bytes) -> Body {
    Body { class: Class::Emergency, packed: Some(packed) }
}

impl Fix {
    pub fn of(Spot { east_m, north_m }: Spot, origin: Option<Position>) -> Self {
        let place = origin.unwrap_or(NOWHERE).at([east_m, north_m].map(|metres| f64::from(metres) / 1e3));
        let [north, east] = angles_of(place).map(|steps| steps.rem_euclid(ANGLE_STEPS));
        let [_, _, _, angles @ ..] = (north * ANGLE_STEPS + east).to_be_bytes();
        Self::Earth(angles)
    }

    pub fn on_grid(Spot { east_m, north_m }: Spot) -> Self {
        Self::Far([east_m, north_m].map(|metres| metres.saturating_add(STEP_M / 2).div_euclid(STEP_M)))
    }

    /// `None` if it is near a gateway that our plan lacks.
    pub fn spot(self, origin: Option<Position>, gateway: Option<&Node>) -> Option<Spot> {
        let [east_m, north_m] = match self {
            Self::Far(steps) => steps.map(|steps| steps.saturating_mul(STEP_M)),
            Self::Near(bytes) => {
                let centre = [gateway?.x_km, gateway?.y_km].map(|km| ((km * 1e3) as i32 / STEP_M).into());
                nearest(&bytes, STEPS.into(), centre).map(|steps| (steps as i32).saturating_mul(STEP_M))
            }
            Self::Earth(bytes) => {
                let origin = origin.unwrap_or(NOWHERE);
                let [latitude, longitude] = nearest(&bytes, ANGLE_STEPS, angles_of(origin))
                    .map(|steps| steps as f64 / STEPS_A_DEGREE);
                Position { latitude, longitude }.on_grid(origin).map(|km| (km * 1e3).round() as i32)
            }
        };
        Some(Spot { east_m, north_m })
    }

    fn take(bytes: &mut &[u8], form: u64) -> Result<Self, Discard> {
        if form != 0 {
            return take(bytes).map(Self::Earth);
        }
        match take(bytes)? {
            FAR => take(bytes).map(Self::Far),
            near => Ok(Self::Near(near)),
        }
    }
}

fn angles_of(Position { latitude, longitude }: Position) -> [i64; 2] {
    [latitude, longitude].map(|degrees| (degrees * STEPS_A_DEGREE).round() as i64)
}

/// The point closest to `centre` whose coordinates have the two remainders that these bytes hold.
fn nearest(bytes: &[u8], modulus: i64, centre: [i64; 2]) -> [i64; 2] {
    let both = bytes.iter().fold(0, |both, &byte| both << 8 | i64::from(byte));
    [(both / modulus, centre[0]), (both % modulus, centre[1])]
        .map(|(rest, centre)| centre + (rest - centre + modulus / 2).rem_euclid(modulus) - modulus / 2)
}
