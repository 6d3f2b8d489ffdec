//! What a dispatcher in another county and the gateways of her own say to each other. It travels as mail, which only
//! she and that gateway can read or make.

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use bytes::Bytes;
use ed25519_dalek::{SigningKey, VerifyingKey};
use harbor_region::{NodeKeys, PairKey, PublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Call, Digest, Name, Row};

/// The first bytes of an acknowledgement of any letter about calls. Its proof follows.
pub const ACKNOWLEDGEMENT: [u8; 2] = [0xE0, 0x03];

/// The first bytes of a letter's envelope. The last two are her hint, or the gateway's number.
pub type Heading = [u8; 4];

/// For the gateway at her home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToHome {
    /// Random. The gateway's acknowledgement has it.
    pub proof: [u8; 16],
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    Part(Name, Row),
    /// Her open calls, from an app that has just started and may have been restored, and its plan's serial.
    Lists(Vec<(Name, Digest)>, u64),
    /// She has a reason to think that the plan with this serial is behind.
    PlanAfter(u64),
}

/// All of a call's [content](Call::content), and the desks that have shown it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromHome {
    /// Nodes would take a repeat for the bundle that they have already carried.
    pub nonce: [u8; 4],
    pub name: Name,
    pub call: Call,
}

/// A step towards a gateway's newest plan. The seal doesn't vouch for the plan, which has its operator's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanStep {
    /// As in [`FromHome`].
    pub nonce: [u8; 4],
    pub newest: u64,
    /// A [`harbor_region::delta`].
    pub delta: Bytes,
}

impl PlanStep {
    pub const FORM: [u8; 2] = [0xE0, 0x0A];
}

impl ToHome {
    pub const FORM: [u8; 2] = [0xE0, 0x08];
    /// Of the mailbox that it goes to. A resident who shares that can't open it, and so declines it.
    pub const HINT: u16 = 1;
}

impl FromHome {
    pub const FORM: [u8; 2] = [0xE0, 0x09];
}

pub fn heading([first, second]: [u8; 2], sender: u16) -> Heading {
    let [high, low] = sender.to_be_bytes();
    [first, second, high, low]
}

/// The secret of one dispatcher and one gateway.
pub struct Seal(PairKey);

impl Seal {
    pub fn at_desk(dispatcher: &SigningKey, gateway: &PublicKey) -> Self {
        Self(NodeKeys::new(dispatcher.to_scalar_bytes(), [0; 32]).pair_with(gateway))
    }

    /// `None` for a key that is no point of the curve, or one whose shared secrets anyone can guess.
    pub fn at_gateway(gateway: &NodeKeys, dispatcher: &[u8; 32]) -> Option<Self> {
        let key = VerifyingKey::from_bytes(dispatcher).ok().filter(|key| !key.is_weak())?;
        Some(Self(gateway.pair_with(&PublicKey(key.to_montgomery().to_bytes()))))
    }

    fn cipher(&self) -> Aes256Siv {
        let halves =
            ["harbor desk letters 1 tag", "harbor desk letters 1 cipher"].map(|it| self.0.derive(it));
        Aes256Siv::new_from_slice(halves.as_flattened()).expect("two halves are a key")
    }

    pub fn close(&self, heading: Heading, letter: &impl Serialize) -> Bytes {
        let plain = postcard::to_allocvec(letter).expect("a letter always encodes");
        let sealed = self.cipher().encrypt([&heading[..]], &plain).expect("one header is within SIV's limit");
        [&heading[..], &sealed].concat().into()
    }

    pub fn open<T: DeserializeOwned>(&self, whole: &[u8]) -> Option<T> {
        let (heading, sealed) = whole.split_at_checked(size_of::<Heading>())?;
        postcard::from_bytes(&self.cipher().decrypt([heading], sealed).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_that_dispatcher_and_that_gateway_open_a_letter_and_only_under_its_heading() {
        let [her, other] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let [home, host] = [3, 4].map(|seed| NodeKeys::new([seed; 32], [0; 32]));
        let letter = ToHome { proof: [7; 16], news: News::Lists(Vec::new(), 1) };
        let mut sealed =
            Seal::at_desk(&her, &home.public()).close(heading(ToHome::FORM, 5), &letter).to_vec();
        let open = |sealed: &[u8], gateway, dispatcher: &SigningKey| {
            Seal::at_gateway(gateway, dispatcher.verifying_key().as_bytes()).unwrap().open::<ToHome>(sealed)
        };
        assert_eq!(open(&sealed, &home, &her), Some(letter));
        assert_eq!([open(&sealed, &host, &her), open(&sealed, &home, &other)], [None, None]);
        sealed[..2].copy_from_slice(&FromHome::FORM);
        assert_eq!(open(&sealed, &home, &her), None);
    }
}
