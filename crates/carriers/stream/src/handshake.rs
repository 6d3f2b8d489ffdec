//! From an open connection to a session in which each end has proven who it is.
//!
//! After the contact headers, each SESS_INIT brings a fresh nonce in our session extension. The
//! nonces and the pair's key give the acceptor's proof, which rides in its SESS_INIT, and a key for
//! each direction. The dialler's proof is its first transfer.
//!
//! A node whose plan revokes the other says so in its SESS_INIT, and the session is then only an [outlet](crate::outlet).

use constant_time_eq::constant_time_eq_16;
use harbor_bundle::Instant;
use harbor_region::{LinkId, NodeId, NodeKeys, PublicKey};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use crate::link::Link;
use crate::neighbour::Neighbour;
use crate::outbox::Outbox;
use crate::session::{self, Peer, SEGMENT_MRU, Terms};
use crate::wire::payload::Key;
use crate::wire::tcpcl::{self, Init, Message};
use crate::wire::{VERSION, bpv7};
use crate::{Connection, Fault, pace};

/// The extension promises that a transfer is acknowledged only once it is on disk, and that custody
/// marks vouch for the acknowledgements. Its layout is fixed, so that any two releases can tell each other's version.
const LAYOUT: u8 = 2;
/// The dialler's proof is an empty mark, of about 130 bytes.
const LARGEST_PROOF_BYTES: u64 = 256;
/// With smaller segments or transfers, a foreign peer would have us send mostly headers.
const SMALLEST_SEGMENT_MRU: u64 = 256;
const SMALLEST_TRANSFER_MRU: u64 = 1024;

type Nonce = [u8; 16];

/// The value of our session extension.
#[derive(Serialize, Deserialize)]
struct Custody {
    layout: u8,
    link_tag: [u8; 8],
    nonce: Nonce,
    /// From the acceptor only.
    proof: Option<[u8; 16]>,
}

/// What follows the wire version.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Statement {
    /// The writer's own.
    key: Option<PublicKey>,
    revokes_peer: bool,
}

impl Custody {
    /// The wire version follows the fields, but for version 2, which states none.
    fn of(init: &Init) -> Result<(Self, u8, Statement), Fault> {
        let custody = init.custody.and_then(|value| postcard::take_from_bytes::<Self>(value).ok());
        let (custody, rest) =
            custody.filter(|(custody, _)| custody.layout == LAYOUT).ok_or(Fault::Stranger)?;
        let (&version, rest) = rest.split_first().unwrap_or((&2, &[]));
        Ok((custody, version, postcard::from_bytes(rest).unwrap_or_default()))
    }
}

fn check_version(neighbour: &Neighbour, version: u8, outbox: &mut Outbox) -> Result<(), Fault> {
    outbox.other_versions.remove(&neighbour.link);
    outbox.other_versions.extend((version != VERSION).then_some((neighbour.link, version)));
    if version == VERSION { Ok(()) } else { Err(Fault::OtherRelease) }
}

/// This node's secrets.
pub struct Credentials {
    pub keys: NodeKeys,
    pub public: PublicKey,
    pub rng: ChaCha20Rng,
}

/// What the handshake waits for.
enum Stage {
    Contact,
    DiallerInit,
    AcceptorInit(Nonce),
    Proof(Terms),
}

pub struct Handshake {
    pub connection: Connection,
    pub is_dialled: bool,
    /// Known from the start to the dialler, and to the acceptor once the dialler has named it.
    pub link: Option<LinkId>,
    pub last_step: Instant,
    /// When the handshake is over, these are the session's first bytes.
    pub unread: Vec<u8>,
    stage: Stage,
}

impl Handshake {
    pub fn new(now: Instant, connection: Connection, dialled: Option<LinkId>, outbox: &mut Outbox) -> Self {
        let is_dialled = dialled.is_some();
        if is_dialled {
            outbox.write(connection, tcpcl::CONTACT_HEADER);
        }
        let stage = Stage::Contact;
        Self { connection, is_dialled, link: dialled, last_step: now, unread: Vec::new(), stage }
    }

    pub fn is_greeted(&self) -> bool {
        !matches!(self.stage, Stage::Contact)
    }

    pub fn fail(&self, fault: Fault, outbox: &mut Outbox) {
        // RFC 9174 has an acceptor state its own version before it turns down the dialler's.
        let states_version = fault == Fault::OtherVersion && !self.is_dialled;
        if states_version {
            outbox.write(self.connection, tcpcl::CONTACT_HEADER);
        }
        outbox.close(self.connection, fault, states_version || self.is_greeted());
    }

    /// Returns the session's terms once the peer is proven.
    pub fn receive(
        &mut self,
        now: Instant,
        bytes: &[u8],
        links: &[Link],
        credentials: &mut Credentials,
        outbox: &mut Outbox,
    ) -> Result<Option<Terms>, Fault> {
        let buffer = [&self.unread, bytes].concat();
        let mut input = &buffer[..];
        let mut terms = None;
        while terms.is_none() {
            let before = input.len();
            terms = self.step(&mut input, links, credentials, outbox)?;
            if input.len() == before {
                break;
            }
            self.last_step = now;
        }
        self.unread = input.to_vec();
        Ok(terms)
    }

    fn step(
        &mut self,
        input: &mut &[u8],
        links: &[Link],
        credentials: &mut Credentials,
        outbox: &mut Outbox,
    ) -> Result<Option<Terms>, Fault> {
        let mut neighbours = links.iter().map(|link| &link.neighbour);
        let known = neighbours.clone().find(|neighbour| Some(neighbour.link) == self.link);
        if !self.is_greeted() {
            if tcpcl::take_contact_header(input)? {
                self.greet(known, credentials, outbox);
            }
            return Ok(None);
        }
        let unread = *input;
        match (&self.stage, Message::take(input, LARGEST_PROOF_BYTES)?, known) {
            (_, None, _) => Ok(None),
            (_, Some(Message::Term { reason, .. }), _) => Err(Fault::Terminated(reason)),
            (Stage::DiallerInit, Some(Message::Init(init)), _) => {
                let (custody, version, theirs) = Custody::of(&init)?;
                let is_named = |neighbour: &&Neighbour| {
                    neighbour.link_tag() == custody.link_tag
                        && bpv7::node_uri(neighbour.names[1]).as_bytes() == init.node_id
                        && !neighbour.we_dial()
                };
                let neighbour = neighbours.find(is_named).ok_or(Fault::Stranger)?;
                check_version(neighbour, version, outbox)
                    .inspect_err(|_| self.send_init(neighbour, credentials, custody.nonce, None, outbox))?;
                self.answer(neighbour, (custody.nonce, theirs), credentials, outbox)?;
                Ok(None)
            }
            (Stage::AcceptorInit(_), Some(Message::Init(init)), Some(neighbour)) if neighbour.is_foreign => {
                foreign_terms(neighbour, &init, credentials).map(Some)
            }
            (Stage::AcceptorInit(ours), Some(Message::Init(init)), Some(neighbour)) => {
                let (custody, version, theirs) = Custody::of(&init)?;
                check_version(neighbour, version, outbox)?;
                let (proof, terms) = own_terms(neighbour, theirs, [*ours, custody.nonce], credentials)?;
                let is_proven = custody.proof.is_some_and(|given| constant_time_eq_16(&given, &proof));
                if is_proven { Ok(Some(terms)) } else { Err(Fault::Forged) }
            }
            (Stage::Proof(terms), Some(Message::Segment { data, .. }), _) => {
                terms.receiving_key.clone().open(bpv7::payload(data)?)?;
                // The session reads this transfer again, so as to acknowledge it like any other.
                *input = unread;
                Ok(Some(terms.clone()))
            }
            _ => Err(Fault::Unexpected),
        }
    }

    fn greet(&mut self, dialled: Option<&Neighbour>, credentials: &mut Credentials, outbox: &mut Outbox) {
        self.stage = if let Some(neighbour) = dialled {
            let nonce = credentials.rng.random();
            self.send_init(neighbour, credentials, nonce, None, outbox);
            Stage::AcceptorInit(nonce)
        } else {
            outbox.write(self.connection, tcpcl::CONTACT_HEADER);
            Stage::DiallerInit
        };
    }

    fn answer(
        &mut self,
        neighbour: &Neighbour,
        (nonce, theirs): (Nonce, Statement),
        credentials: &mut Credentials,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        let ours = credentials.rng.random();
        let (proof, terms) = own_terms(neighbour, theirs, [nonce, ours], credentials)?;
        self.send_init(neighbour, credentials, ours, Some(proof), outbox);
        self.link = Some(neighbour.link);
        self.stage = Stage::Proof(terms);
        Ok(())
    }

    fn send_init(
        &self,
        neighbour: &Neighbour,
        credentials: &Credentials,
        nonce: Nonce,
        proof: Option<[u8; 16]>,
        outbox: &mut Outbox,
    ) {
        let custody = Custody { layout: LAYOUT, link_tag: neighbour.link_tag(), nonce, proof };
        let statement = Statement { key: Some(credentials.public), revokes_peer: neighbour.is_revoked() };
        let custody = match neighbour.may_be_outlet() {
            true => postcard::to_allocvec(&(custody, VERSION, statement)),
            false => postcard::to_allocvec(&(custody, VERSION)),
        };
        let custody = custody.expect("a Vec takes any number of bytes");
        let node_id = bpv7::node_uri(neighbour.names[0]);
        let init = Init {
            keepalive_s: (neighbour.keepalive() + neighbour.rest()).as_secs().try_into().unwrap_or(u16::MAX),
            segment_mru: if neighbour.is_foreign {
                pace::relayed_piece_bytes(&neighbour.spec) as u64
            } else {
                SEGMENT_MRU
            },
            transfer_mru: session::transfer_mru(neighbour),
            node_id: node_id.as_bytes(),
            custody: Some(&custody),
        };
        outbox.send(self.connection, Message::Init(init));
    }
}

/// A secret of the pair, for one purpose on one link, in the direction that starts at `from`.
fn derive(neighbour: &Neighbour, secret: &[u8; 32], purpose: u8, from: NodeId, nonces: &[Nonce]) -> [u8; 32] {
    let context =
        [&[purpose][..], &from.number().to_be_bytes(), &neighbour.link_tag(), nonces.as_flattened()];
    blake3::keyed_hash(secret, &context.concat()).into()
}

fn terms(
    neighbour: &Neighbour,
    secret: &[u8; 32],
    peer: Peer,
    nonces: &[Nonce],
    credentials: &mut Credentials,
) -> Terms {
    let [sending_key, receiving_key] = neighbour
        .names
        .map(|from| Key::new(derive(neighbour, secret, b'K', from, nonces), credentials.rng.random()));
    let parley_keys = (peer != Peer::Own).then(|| {
        Box::new([neighbour.names, [neighbour.names[1], neighbour.names[0]]].map(|ends| {
            let material =
                [credentials.keys.gossip(), ends.map(|end| end.number().to_be_bytes()).as_flattened()]
                    .concat();
            Key::new(blake3::derive_key("harbor stream parley", &material), credentials.rng.random())
        }))
    });
    // Half the range leaves room to count up.
    Terms {
        peer,
        is_outlet: false,
        sending_key,
        receiving_key,
        parley_keys,
        first_sequence: credentials.rng.random::<u64>() >> 1,
    }
}

/// The acceptor's proof, and the terms. `nonces` has the dialler's first. What else the SESS_INITs
/// say is fixed between our own nodes and is ignored, so altering it achieves nothing.
fn own_terms(
    neighbour: &Neighbour,
    theirs: Statement,
    nonces: [Nonce; 2],
    credentials: &mut Credentials,
) -> Result<([u8; 16], Terms), Fault> {
    let mut secret = neighbour.pair_key(&credentials.keys, theirs.key).ok_or(Fault::Stranger)?;
    let is_outlet = neighbour.is_revoked() || theirs.revokes_peer;
    // So both ends agree on who has revoked whom, and whoever states a key has at least been a node of this region.
    if is_outlet {
        let mut revokes = [neighbour.is_revoked(), theirs.revokes_peer].map(u8::from);
        revokes.rotate_left(usize::from(!neighbour.we_dial()));
        let material = [&secret[..], credentials.keys.gossip(), &revokes].concat();
        secret = blake3::derive_key("harbor stream outlet", &material);
    }
    let acceptor = neighbour.names[usize::from(neighbour.spec.a == neighbour.local)];
    let proof = derive(neighbour, &secret, b'P', acceptor, &nonces);
    let terms = Terms { is_outlet, ..terms(neighbour, &secret, Peer::Own, &nonces, credentials) };
    Ok((std::array::from_fn(|index| proof[index]), terms))
}

/// The far end has its own session with the relay and may be away, so these keys have no nonces.
fn foreign_terms(neighbour: &Neighbour, init: &Init, credentials: &mut Credentials) -> Result<Terms, Fault> {
    if init.segment_mru < SMALLEST_SEGMENT_MRU || init.transfer_mru < SMALLEST_TRANSFER_MRU {
        return Err(Fault::Unexpected);
    }
    let size = |mru| usize::try_from(mru).unwrap_or(usize::MAX);
    let peer = Peer::Foreign {
        segment_mru: size(init.segment_mru),
        transfer_mru: size(init.transfer_mru),
        has_heartbeat: init.keepalive_s != 0,
    };
    let secret = neighbour.pair_key(&credentials.keys, None).ok_or(Fault::Stranger)?;
    Ok(terms(neighbour, &secret, peer, &[], credentials))
}
