//! What a dispatcher in another county and the gateways of her own say to each other. It travels as mail, which no
//! other county can read or make.
//!
//! She signs each of her letters, and seals it for her home and its first heirs, so it needs no particular gateway. A step to a
//! newer plan is sealed to her key alone, as her own plan may lack the key of the gateway that sends it.

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use harbor_region::{NodeId, NodeKeys, PairKey, Plan, PublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Call, Digest, Name, Row};

/// The first bytes of an acknowledgement of any letter about calls. Its proof follows.
pub const ACKNOWLEDGEMENT: [u8; 2] = [0xE0, 0x03];

/// The first bytes of a letter's envelope. The last two are her hint, or the gateway's number.
pub type Heading = [u8; 4];

/// Her home and three of its heirs. Each adds 32 bytes to a letter.
const MOST_READERS: usize = 4;

/// For the gateway at her home, or one that stands in for it.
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

    /// The gateway's public key follows the seal.
    pub fn close(&self, gateway: &NodeKeys, heading: Heading, dispatcher: &[u8; 32]) -> Option<Bytes> {
        let sealed = Seal::at_gateway(gateway, dispatcher)?.close(heading, self);
        Some([&sealed[..], &gateway.public().0].concat().into())
    }

    pub fn open(dispatcher: &SigningKey, whole: &[u8]) -> Option<Self> {
        let (sealed, &gateway) = whole.split_last_chunk()?;
        Seal::at_desk(dispatcher, &PublicKey(gateway)).open(sealed)
    }
}

impl ToHome {
    pub const FORM: [u8; 2] = [0xE0, 0x08];
    /// Of the mailbox that it goes to. A resident who shares that can't open it, and so declines it.
    pub const HINT: u16 = 1;

    /// `serial` is that of the plan after which she wants any that the gateway has.
    pub fn close(&self, her: &SigningKey, heading: Heading, serial: u64, plan: &Plan, home: NodeId) -> Bytes {
        let (secret, plain) = (secret_of(her, self.proof), encode(self));
        let sealed = Bytes::from(encrypt(cipher_of(&secret), &heading, &plain));
        let heirs = plan.heirs(home).iter().copied().filter(|&heir| heir != home && !heir.is_abroad());
        let readers = [home].into_iter().chain(heirs).filter_map(|node| plan.key(node)).take(MOST_READERS);
        let wrap = |reader| encrypt(Seal::at_desk(her, reader).cipher(), &sealed, &secret).try_into().ok();
        let (by, secrets) = (her.verifying_key().to_bytes(), readers.filter_map(wrap).collect());
        let signed = [&heading[..], &encode(&Cover { by, serial, secrets, sealed })].concat();
        [&signed[..], &her.sign(&[SIGNED, &signed].concat()).to_bytes()].concat().into()
    }
}

/// What any gateway can read and check of a [`ToHome`]. Her signature follows it.
#[derive(Serialize, Deserialize)]
pub struct Cover {
    pub by: [u8; 32],
    pub serial: u64,
    /// The letter's secret, wrapped for each gateway that may open it.
    secrets: Vec<[u8; 32]>,
    sealed: Bytes,
}

const SIGNED: &[u8] = b"harbor letter home 1";

impl Cover {
    /// `None` unless it has the signature of the key that it names.
    pub fn check(whole: &[u8]) -> Option<(Heading, Self)> {
        let (signed, signature) = whole.split_last_chunk().filter(|_| whole.starts_with(&ToHome::FORM))?;
        let (&heading, cover) = signed.split_first_chunk()?;
        let cover: Self = postcard::from_bytes(cover).ok()?;
        let key = VerifyingKey::from_bytes(&cover.by).ok()?;
        key.verify_strict(&[SIGNED, signed].concat(), &Signature::from_bytes(signature)).ok()?;
        Some((heading, cover))
    }

    pub fn open(&self, heading: Heading, gateway: &NodeKeys) -> Option<ToHome> {
        let mut cipher = Seal::at_gateway(gateway, &self.by)?.cipher();
        let mut wrapped = self.secrets.iter().take(MOST_READERS);
        self.open_with(heading, &wrapped.find_map(|it| cipher.decrypt([&self.sealed], it).ok())?)
    }

    /// For its writer, who seals it anew for the gateways of a later plan.
    pub fn reopen(&self, heading: Heading, her: &SigningKey, proof: [u8; 16]) -> Option<ToHome> {
        self.open_with(heading, &secret_of(her, proof))
    }

    fn open_with(&self, heading: Heading, secret: &[u8]) -> Option<ToHome> {
        postcard::from_bytes(&cipher_of(secret).decrypt([heading], &self.sealed).ok()?).ok()
    }
}

fn secret_of(her: &SigningKey, proof: [u8; 16]) -> [u8; 16] {
    let hash = blake3::derive_key("harbor letter home 1 secret", &[&her.as_bytes()[..], &proof].concat());
    std::array::from_fn(|place| hash[place])
}

fn cipher_of(secret: &[u8]) -> Aes256Siv {
    let halves =
        ["harbor letter home 1 tag", "harbor letter home 1 cipher"].map(|it| blake3::derive_key(it, secret));
    Aes256Siv::new_from_slice(halves.as_flattened()).expect("two halves are a key")
}

fn encode(letter: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(letter).expect("a letter always encodes")
}

fn encrypt(mut cipher: Aes256Siv, header: &[u8], plain: &[u8]) -> Vec<u8> {
    cipher.encrypt([header], plain).expect("one header is within SIV's limit")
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
        [&heading[..], &encrypt(self.cipher(), &heading, &encode(letter))].concat().into()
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

    #[test]
    fn her_home_and_its_heir_open_a_letter_and_any_gateway_can_check_it() {
        let region = r#"name = "bay"
            node = [{ name = "a", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 }, { name = "b", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 64 }]
            link = [{ name = "l", a = "a", b = "b", carrier = "fiber", rate_bps = 1000000 }]"#;
        let (plan, keys) = Plan::with_seeded_keys(harbor_region::Region::parse(region).unwrap(), 1);
        let (her, letter) =
            (SigningKey::from_bytes(&[1; 32]), ToHome { proof: [7; 16], news: News::PlanAfter(3) });
        let whole = letter.close(&her, heading(ToHome::FORM, 5), 3, &plan, NodeId(0));
        let (heading, cover) = Cover::check(&whole).unwrap();
        assert_eq!((cover.by, cover.serial), (her.verifying_key().to_bytes(), 3));
        assert!(keys.iter().all(|gateway| cover.open(heading, gateway).as_ref() == Some(&letter)));
        assert_eq!(cover.open(heading, &NodeKeys::new([4; 32], [0; 32])), None);
        assert_eq!(cover.reopen(heading, &her, letter.proof), Some(letter));
        for place in 0..whole.len() {
            let mut altered = whole.to_vec();
            altered[place] ^= 1;
            assert!(Cover::check(&altered).is_none(), "byte {place}");
        }
    }
}
