//! What nodes may know of a call: that it is one, and which dispatchers it has been sent to.
//!
//! A call is an emergency that any desk can open. Its tag doesn't cover its address, so a node can send it on to
//! another desk without reading it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use harbor_calls::{Name, SIGN_BYTES, name_of};

use crate::{Envelope, Kind, Mailbox};

/// One bit each, in an emergency's room for sealing. Calls reach later dispatchers only through colleagues.
pub const MOST_DISPATCHERS: usize = 256;
/// Then come the length of [`Call::tried`], its bytes, and the call as it was sealed.
const MOVED: [u8; 2] = [0xE0, 0x01];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// A bit for each of the plan's desks. Nodes whose plans differ may skip one, but bits are never cleared, so a
    /// call can't circle.
    tried: Vec<u8>,
    pub sealed: Bytes,
}

impl Call {
    /// The first byte of a call that a ticket follows.
    pub const TICKETED: u8 = 0xF1;
    /// And of one that a public key follows. No other emergency begins with either.
    pub const KEYED: u8 = 0xF2;
    /// The first bytes of a desk's word to a caller.
    pub const TO_CALLER: [u8; 2] = [0xE0, 0x02];
    /// It leaves room to list every dispatcher as tried.
    pub const LARGEST_SEALED_BYTES: usize =
        Kind::Emergency.largest_sealed_bytes() - (MOVED.len() + 1 + MOST_DISPATCHERS / 8);
    /// A node sends a call on to another desk once an attached dispatcher has left it this long.
    pub const UNANSWERED: Duration = Duration::from_secs(15);
    /// An answer stops yielding to emergencies at this age, which leaves it half a minute to arrive within one.
    pub const ANSWER_OVERDUE: Duration = Duration::from_secs(25);

    pub fn of(envelope: &Envelope) -> Option<Self> {
        let (tried, sealed) = Self::split(envelope.kind, &envelope.sealed)?;
        Some(Self { tried: tried.to_vec(), sealed: envelope.sealed.slice_ref(sealed) })
    }

    pub fn is_call(kind: Kind, sealed: &[u8]) -> bool {
        Self::split(kind, sealed).is_some()
    }

    /// A call's bytes as its caller sealed them, without the desks that it has been sent to.
    pub fn as_sealed(kind: Kind, bytes: &[u8]) -> Option<&[u8]> {
        Self::split(kind, bytes).map(|(_, sealed)| sealed)
    }

    /// Whether it tells a caller that a desk shows their call.
    pub fn is_answer(kind: Kind, sealed: &[u8]) -> bool {
        kind == Kind::UrgentReceipt && sealed.starts_with(&Self::TO_CALLER)
    }

    /// Whether it is a desk's mark or reply, or gives a caller her call back.
    pub fn is_word_to_caller(kind: Kind, sealed: &[u8]) -> bool {
        kind == Kind::Emergency && sealed.starts_with(&Self::TO_CALLER)
    }

    fn split(kind: Kind, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        let (tried, sealed) = match bytes.strip_prefix(&MOVED).and_then(<[u8]>::split_first) {
            Some((&length, rest)) => rest.split_at_checked(length.into())?,
            None => (&[][..], bytes),
        };
        let is_call = kind == Kind::Emergency && matches!(*sealed.first()?, Self::TICKETED | Self::KEYED);
        (is_call && tried.len() <= MOST_DISPATCHERS / 8).then_some((tried, sealed))
    }

    /// The ticket or key of a call as it was sealed, and the start of its tag.
    fn in_clear(sealed: &[u8]) -> Option<(&[u8], [u8; 8])> {
        let (&form, rest) = sealed.split_first()?;
        let (caller, rest) = rest.split_at_checked(if form == Self::KEYED { 32 } else { 6 })?;
        Some((caller, *rest.first_chunk()?))
    }

    /// What a desk that showed this word under 0.3.0 knows it by.
    pub fn name_by_tag(sealed: &[u8]) -> Option<Name> {
        Self::in_clear(sealed).map(|(_, tag)| name_of(u64::from_be_bytes(tag) >> 8))
    }

    /// Two calls that share any of these are *kin*. They may have one word under two names, or be open and have one caller.
    pub fn clues(call: &harbor_calls::Call, is_open: bool) -> BTreeSet<u64> {
        let sealings = || call.words.values().flat_map(|word| &word.sealed);
        let names = call.words.keys().copied().chain(sealings().filter_map(|it| Self::name_by_tag(it)));
        // Earlier releases stored no signs. A word that a desk has sealed in its caller's place has a ticket of zeros.
        let tickets = sealings().filter_map(|it| Self::in_clear(it)?.0.first_chunk().copied());
        let signs = call.signs().chain(tickets).filter(|&sign| is_open && sign != [0; SIGN_BYTES]);
        names.map(u64::from_be_bytes).chain(signs.map(|sign| u32::from_be_bytes(sign).into())).collect()
    }

    pub fn has_tried(&self, desk: usize) -> bool {
        self.tried.get(desk / 8).is_some_and(|byte| byte >> (desk % 8) & 1 == 1)
    }

    pub fn note_tried(&mut self, desk: usize) {
        if desk < MOST_DISPATCHERS {
            self.tried.resize(self.tried.len().max(desk / 8 + 1), 0);
            self.tried[desk / 8] |= 1 << (desk % 8);
        }
    }

    /// Whether it is still on its way to the desk that its caller chose.
    pub fn is_unmoved(&self) -> bool {
        self.tried.is_empty()
    }

    /// It goes to another desk in place of the first, which may still be tried later.
    pub fn note_shed(&mut self) {
        self.tried.resize(self.tried.len().max(1), 0);
    }

    /// The same call for another mailbox.
    pub fn readdress(&self, envelope: &Envelope, to: Mailbox) -> Envelope {
        let sealed = match self.tried.len() as u8 {
            0 => self.sealed.clone(),
            length => [&MOVED[..], &[length], &self.tried, &self.sealed].concat().into(),
        };
        Envelope { to, sealed, ..*envelope }
    }
}
