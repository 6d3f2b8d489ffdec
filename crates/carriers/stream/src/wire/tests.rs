//! Each layer reads what it wrote, and survives arbitrary and mutated bytes.

use std::time::Duration;

use bytes::Bytes;
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit};
use harbor_bundle::{Bundle, BundleId, Deferral, Envelope, Kind, Lifetime, Mailbox, Route};
use harbor_region::NodeId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::bpv7::{self, Header};
use super::payload::{Key, Payload};
use super::tcpcl::{self, END, Init, Message, START};
use crate::Fault;

const MRU: u64 = 1000;

fn mutants(valid: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mutate = move |_| {
        let (mut bytes, place) = (valid.to_vec(), rng.random_range(0..valid.len()));
        match rng.random_range(0..5) {
            0 => bytes[place] ^= rng.random_range(1..=255),
            1 => bytes.truncate(place),
            2 => bytes.insert(place, rng.random()),
            3 => drop(bytes.remove(place)),
            _ => rng.fill(&mut bytes[place..]),
        }
        bytes
    };
    (0..20_000).map(mutate).filter(move |bytes| bytes != valid)
}

fn messages() -> [Message<'static>; 8] {
    let (node_id, custody) = (&b"ipn:1.0"[..], Some(&b"terms"[..]));
    [
        Message::Init(Init { keepalive_s: 1, segment_mru: 2, transfer_mru: 3, node_id, custody }),
        Message::Segment { flags: START, transfer: 9, data: b"first" },
        Message::Segment { flags: END, transfer: 9, data: b"last" },
        Message::Ack { flags: END, transfer: 9, length: 9 },
        Message::Refuse { reason: 2, transfer: u64::MAX },
        Message::Keepalive,
        Message::Term { is_reply: true, reason: 1 },
        Message::Reject { reason: 1, header: 99 },
    ]
}

#[test]
fn a_message_is_read_only_once_it_is_whole() {
    for message in messages() {
        let mut bytes = Vec::new();
        message.write(&mut bytes);
        for cut in 0..bytes.len() {
            let mut input = &bytes[..cut];
            assert_eq!((Message::take(&mut input, MRU), input.len()), (Ok(None), cut));
        }
        let mut input = &bytes[..];
        assert_eq!((Message::take(&mut input, MRU), input.len()), (Ok(Some(message)), 0));
    }
}

#[test]
fn a_damaged_stream_never_waits_for_more_than_the_limit() {
    let mut stream = tcpcl::CONTACT_HEADER.to_vec();
    messages().into_iter().for_each(|message| message.write(&mut stream));
    for mut bytes in mutants(&stream) {
        bytes.resize(bytes.len() + 4000, 0);
        let mut input = &bytes[..];
        let mut outcome = tcpcl::take_contact_header(&mut input);
        while outcome == Ok(true) {
            outcome = Message::take(&mut input, MRU).map(|message| message.is_some());
        }
        assert!(outcome.is_err());
    }
}

#[test]
fn an_unknown_extension_is_skipped_unless_it_is_critical() {
    let segment =
        |flags| [&[1, START][..], &[0; 8], &[0, 0, 0, 6, flags, 0x7f, 0, 0, 1, 9], &[0; 8]].concat();
    assert!(matches!(Message::take(&mut &segment(0)[..], MRU), Ok(Some(_))));
    assert_eq!(Message::take(&mut &segment(1)[..], MRU), Err(Fault::UnknownExtension));
}

#[test]
fn a_damaged_bundle_never_gives_another_payload() {
    let (lifetime, age) = (Duration::from_secs(60), Duration::MAX);
    let header =
        Header { source: NodeId(0), destination: NodeId::numbered(u16::MAX), sequence: 5, lifetime, age };
    let mut bundle = Vec::new();
    bpv7::write(&header, b"payload", &mut bundle);
    assert_eq!(bpv7::payload(&bundle), Ok(&b"payload"[..]));
    for bytes in mutants(&bundle) {
        assert!(bpv7::payload(&bytes).is_err(), "{bytes:02x?}");
    }
}

#[test]
fn a_payload_opens_only_unaltered_and_with_its_key() {
    let (key, payload, mut sealed) =
        (Key::new([1; 32], [9; 16]), Payload::Control(Bytes::from_static(b"news")), Vec::new());
    key.seal(7, &payload, &mut sealed);
    assert_eq!(key.clone().open(&sealed), Ok((7, payload)));
    assert_eq!(Key::new([2; 32], [9; 16]).open(&sealed), Err(Fault::Forged));
    assert!(mutants(&sealed).all(|bytes| key.clone().open(&bytes) == Err(Fault::Forged)));
}

fn plain(payload: &Payload) -> Vec<u8> {
    postcard::to_allocvec(payload).unwrap()
}

/// It is serialised as its bytes alone.
struct Raw<'a>(&'a [u8]);

impl serde::Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

fn open_as_sealed(key: &Key, body: &[u8]) -> Result<(u64, Payload), Fault> {
    let mut sealed = Vec::new();
    key.seal(7, &Raw(body), &mut sealed);
    key.clone().open(&sealed)
}

#[test]
fn a_sealed_payload_shows_nothing_and_never_repeats_a_key_stream() {
    // The next transfer, and the same number in the next session across a foreign relay.
    let [a, b, c] = [(0, 7), (0, 8), (1, 7)].map(|(salt, number)| {
        let mut sealed = Vec::new();
        Key::new([1; 32], [salt; 16]).seal(number, &Payload::Control(vec![0; 3000].into()), &mut sealed);
        sealed.split_off(25)
    });
    assert!(a.iter().zip(&c).filter(|(a, c)| a == c).count() < 40);
    assert!(a.windows(4).all(|bytes| bytes != [0; 4]));
    assert!(a[..1024] != a[1024..2048] && a.iter().zip(&b).filter(|(a, b)| a == b).count() < 40);
}

#[test]
fn nonsense_under_a_right_tag_is_an_error_and_no_panic() {
    let (key, mark) = (
        Key::new([1; 32], [9; 16]),
        Payload::Mark { answered: 300, refused: (280..290).collect(), passed: (290..300).collect() },
    );
    let plain = plain(&mark);
    let refusals = mutants(&plain).filter(|body| open_as_sealed(&key, body) == Err(Fault::BadPayload));
    assert!(refusals.count() > 10_000);
}

#[test]
fn a_damaged_piece_or_list_under_a_right_tag_is_refused_or_can_be_sent_on() {
    let (id, lifetime, sealed) = (BundleId([7; 16]), Lifetime::DEFAULT, Bytes::from_static(b"piece"));
    let to = Mailbox { home: NodeId(300), hint: 7 };
    let envelope = Envelope { to, kind: Kind::Bulk, lifetime, sealed: sealed.clone() };
    let route = Route::to(NodeId(6));
    let bundle = Bundle { envelope, route, age: Duration::ZERO };
    let (key, mut again) = (Key::new([1; 32], [9; 16]), Vec::new());
    for payload in [
        Payload::Piece { id, lifetime, offset: 70_000, sealed },
        Payload::Rest { id, offset: 70_000, bundle: bundle.clone() },
        Payload::Remnants(vec![(id, 70_000); 3]),
        Payload::Bundle(bundle),
    ] {
        for body in mutants(&plain(&payload)) {
            match open_as_sealed(&key, &body) {
                Ok((number, payload)) => {
                    key.seal(number, &payload, &mut again);
                    assert_eq!(key.clone().open(&again), Ok((number, payload)));
                }
                Err(fault) => assert_eq!(fault, Fault::BadPayload),
            }
        }
    }
}

/// The layout follows from the fields of `Bundle`, so a change there needs a new version here
/// and in docs/internals/formats.md.
#[test]
fn a_bundle_is_laid_out_as_documented() {
    let (to, sealed) = (Mailbox { home: NodeId(300), hint: 7 }, Bytes::from_static(b"hi"));
    let envelope = Envelope { to, kind: Kind::Normal, lifetime: Lifetime::DEFAULT, sealed };
    let route = Route {
        redirects: 2,
        reader: Some(harbor_bundle::ReaderCheck([11, 12])),
        deferral: Deferral(5),
        budget: harbor_bundle::Budget { metered: 3, links: 4 },
        ..Route::to(NodeId(6))
    };
    let (bundle, mut bytes) = (Bundle { envelope, route, age: Duration::new(8, 9) }, Vec::new());
    Key::new([1; 32], [9; 16]).seal(10, &Payload::Bundle(bundle), &mut bytes);
    let (envelope, route) = ([0xac, 2, 7, 1, 120, 2, b'h', b'i'], [6, 2, 0, 5, 0, 3, 4, 1, 11, 12]);
    let (nonce, plain) =
        ([&[0; 4][..], &10_u64.to_be_bytes()].concat(), [&[0][..], &envelope, &route, &[8, 9]]);
    // Another library seals it here.
    let mut text = plain.concat();
    let tag = ChaCha20Poly1305::new(blake3::keyed_hash(&[1; 32], &[9; 16]).as_bytes().into())
        .encrypt_inout_detached(nonce[..].try_into().unwrap(), &[7], (&mut text[..]).into())
        .unwrap();
    assert_eq!(bytes, [&[7][..], &[9; 16], &nonce[4..], &text, &tag].concat());
}
