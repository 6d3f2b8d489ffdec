//! The handshake: Noise NX. Gateways may share an address, so the node says who it is, and the app looks
//! that up in its plan. The app proves its own key later, in a signature that names this node.

use harbor_bundle::app::GatewayClock;
use harbor_region::{NodeId, NodeKeys, Plan};
use serde::{Deserialize, Serialize};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState, TransportState};

use crate::{LinkError, VERSION};

const PATTERN: &str = "Noise_NX_25519_ChaChaPoly_BLAKE2s";
const PROLOGUE: &[u8] = b"harbor app link 2";
const LARGEST_HANDSHAKE_BYTES: usize = 256;

/// What a node says of itself in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gateway {
    pub node: NodeId,
    pub plan_serial: u64,
    pub clock: GatewayClock,
}

/// Something that has proved a key which the app's plan lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stranger {
    pub plan_serial: u64,
    pub node: NodeId,
    pub key: [u8; 32],
    /// Why the link won't open.
    pub error: LinkError,
}

impl Stranger {
    pub fn is_of(&self, plan: &Plan) -> bool {
        plan.key(self.node).is_some_and(|key| key.0 == self.key)
    }
}

/// The app's half, and its first record.
pub fn dial(seed: [u8; 32]) -> (HandshakeState, Vec<u8>) {
    let mut handshake = builder(seed).build_initiator().expect("the pattern needs no key of the app");
    let record = write(&mut handshake, &[]).expect("the first message needs nothing of the node");
    (handshake, record)
}

/// The key that [`dial`] draws from this seed.
pub fn ephemeral(seed: [u8; 32]) -> NodeKeys {
    let mut secret = [0; 32];
    Seeded(seed).stream().fill(&mut secret);
    NodeKeys::new(secret, [0; 32])
}

/// The node's half, ready for the app's first record.
pub fn listen(seed: [u8; 32], keys: &NodeKeys) -> HandshakeState {
    let responder = builder(seed).local_private_key(keys.secret_bytes()).and_then(Builder::build_responder);
    responder.expect("the key is of the pattern's curve")
}

pub fn answer(
    mut handshake: HandshakeState,
    record: &[u8],
    gateway: &Gateway,
) -> Result<(TransportState, Vec<u8>), LinkError> {
    read(&mut handshake, LinkError::check_version(record, true)?).ok_or(LinkError::Malformed)?;
    let reply = write(&mut handshake, &postcard::to_allocvec(gateway).expect("a vector always has room"))?;
    Ok((handshake.into_transport_mode().map_err(|_| LinkError::Malformed)?, reply))
}

pub fn verify(
    mut handshake: HandshakeState,
    record: &[u8],
    plan: &Plan,
    host: Option<&Plan>,
) -> Result<(TransportState, Result<Gateway, Stranger>), LinkError> {
    let payload =
        read(&mut handshake, LinkError::check_version(record, false)?).ok_or(LinkError::Impostor)?;
    let gateway: Gateway = postcard::from_bytes(&payload).map_err(|_| LinkError::Impostor)?;
    let key = handshake.get_remote_static().and_then(|key| key.try_into().ok()).ok_or(LinkError::Impostor)?;
    let error =
        if gateway.plan_serial > plan.serial { LinkError::UnknownToOldPlan } else { LinkError::Impostor };
    let stranger = Stranger { plan_serial: gateway.plan_serial, node: gateway.node, key, error };
    let keys = handshake.into_transport_mode().map_err(|_| LinkError::Malformed)?;
    let county = host.filter(|host| stranger.is_of(host)).and_then(|host| host.region.code());
    let abroad = county.map(|code| Gateway { node: gateway.node.in_county(code), ..gateway });
    Ok((keys, if stranger.is_of(plan) { Ok(gateway) } else { abroad.ok_or(stranger) }))
}

fn write(handshake: &mut HandshakeState, payload: &[u8]) -> Result<Vec<u8>, LinkError> {
    let mut message = [0; LARGEST_HANDSHAKE_BYTES];
    let length = handshake.write_message(payload, &mut message).map_err(|_| LinkError::Malformed)?;
    Ok([&[VERSION], &message[..length]].concat())
}

fn read(handshake: &mut HandshakeState, message: &[u8]) -> Option<Vec<u8>> {
    let mut payload = [0; LARGEST_HANDSHAKE_BYTES];
    let length = handshake.read_message(message, &mut payload).ok()?;
    Some(payload[..length].to_vec())
}

fn builder(seed: [u8; 32]) -> Builder<'static> {
    let builder = Builder::with_resolver(PATTERN.parse().expect("a valid pattern"), Box::new(Seeded(seed)));
    builder.prologue(PROLOGUE).expect("it is set once")
}

/// The library's own primitives, with randomness from the driver.
struct Seeded([u8; 32]);

impl Seeded {
    fn stream(&self) -> blake3::OutputReader {
        blake3::Hasher::new_keyed(&self.0).finalize_xof()
    }
}

struct Stream(blake3::OutputReader);

impl Random for Stream {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Stream(self.stream())))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}
