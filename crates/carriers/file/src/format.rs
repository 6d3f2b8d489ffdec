//! One file on the stick: a header, bundles, and a tag over both.
//!
//! Each file stands alone, so a stick that is pulled out early or goes bad loses only some of them.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Deferral, Envelope, Kind, Route, Standing};
use harbor_region::{NodeId, NodeKeys, Plan};

use crate::Refusal;

const MAGIC: &[u8] = b"HARBORB";
const VERSION: u8 = b'3';
const HEADER_BYTES: usize = MAGIC.len() + 5;
/// A file is closed once it is this long, so that neither node stops for long over it.
const FULL_BYTES: usize = 256 << 10;
/// A file that was nearly full, and then took the largest bundle, with room for its fields and the tag.
pub const LARGEST_FILE_BYTES: usize = FULL_BYTES + Kind::Bulk.largest_sealed_bytes() + 256;

/// The key that only this node and `peer` share.
pub fn key(plan: &Plan, keys: &NodeKeys, peer: NodeId) -> Result<[u8; 32], Refusal> {
    let public = plan.key(peer).ok_or(Refusal::Stranger(peer))?;
    Ok(keys.pair_with(public).derive("harbor file 1"))
}

fn header(version: u8, from: NodeId, to: NodeId) -> Vec<u8> {
    [MAGIC, &[version], &from.number().to_be_bytes(), &to.number().to_be_bytes()].concat()
}

/// Only the node that a file is for can check its tag. This lets any other be sure that it is not that node.
fn check(header: &[u8]) -> [u8; 4] {
    let hash = blake3::hash(header);
    std::array::from_fn(|place| hash.as_bytes()[place])
}

pub struct Writer {
    contents: Vec<u8>,
    pub bundles: u64,
}

impl Writer {
    pub fn new(from: NodeId, to: NodeId) -> Self {
        let header = header(VERSION, from, to);
        Self { contents: [&header[..], &check(&header)].concat(), bundles: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.contents.len() >= FULL_BYTES
    }

    pub fn push(&mut self, bundle: &Bundle) {
        let Route { target, redirects, standing, deferral, .. } = bundle.route;
        let route: StoredRoute = (target, redirects, standing, deferral, Default::default());
        self.contents =
            postcard::to_extend(&(&bundle.envelope, route, bundle.age), std::mem::take(&mut self.contents))
                .expect("a Vec takes any number of bytes");
        self.bundles += 1;
    }

    pub fn finish(mut self, key: &[u8; 32]) -> Bytes {
        let tag = blake3::keyed_hash(key, &self.contents);
        self.contents.extend_from_slice(tag.as_bytes());
        self.contents.into()
    }
}

/// The node that wrote the file for `reader`, and its bundles. None is decoded before the tag is found right.
pub fn read(
    contents: &[u8],
    plan: &Plan,
    reader: NodeId,
    keys: &NodeKeys,
) -> Result<(NodeId, Vec<Bundle>), Refusal> {
    let (tagged, tag) = contents.split_last_chunk::<32>().ok_or(Refusal::NotBundles)?;
    let body = tagged.strip_prefix(MAGIC).filter(|_| contents.len() <= LARGEST_FILE_BYTES);
    let (&[version, a, b, c, d], mut rest) =
        body.and_then(<[u8]>::split_first_chunk).ok_or(Refusal::NotBundles)?;
    match version {
        b'1' | b'2' => {}
        VERSION => rest = rest.strip_prefix(&check(&tagged[..HEADER_BYTES])).ok_or(Refusal::Forged)?,
        _ => return Err(Refusal::NotBundles),
    }
    let (from, to) =
        (NodeId::numbered(u16::from_be_bytes([a, b])), NodeId::numbered(u16::from_be_bytes([c, d])));
    let was_for_reader = || {
        let mut hasher = blake3::Hasher::new_keyed(&key(plan, keys, from)?);
        hasher.update(&header(version, from, reader)).update(&tagged[HEADER_BYTES..]);
        // Comparing a `blake3::Hash` takes constant time.
        Ok(hasher.finalize() == *tag)
    };
    // The header of an earlier version has no check.
    if to != reader && (version == VERSION || was_for_reader() != Ok(true)) {
        let name = plan.region.nodes.get(to.index()).ok_or(Refusal::Stranger(to))?.name.clone();
        return Err(Refusal::ForAnother(name));
    }
    if to != reader || !was_for_reader()? {
        return Err(Refusal::Forged);
    }
    let mut bundles = Vec::new();
    while !rest.is_empty() {
        let taken = if version == b'1' { take_first_version(rest) } else { take(rest) };
        let (bundle, after) =
            taken.filter(|taken| taken.0.envelope.is_within_limits()).ok_or(Refusal::NotBundles)?;
        bundles.push(bundle);
        rest = after;
    }
    Ok((from, bundles))
}

/// The target, redirects, standing and deferral, and three bytes that mean nothing after a journey by hand.
type StoredRoute = (NodeId, u8, Standing, Deferral, [u8; 3]);

fn take(bytes: &[u8]) -> Option<(Bundle, &[u8])> {
    let ((envelope, (target, redirects, standing, deferral, _), age), rest) =
        postcard::take_from_bytes::<(Envelope, StoredRoute, Duration)>(bytes).ok()?;
    Some((
        Bundle { envelope, route: Route { redirects, standing, deferral, ..Route::to(target) }, age },
        rest,
    ))
}

/// Its route had a target, a count of heirs, redirects, a standing, detours, a flag, hops and an exit.
fn take_first_version(bytes: &[u8]) -> Option<(Bundle, &[u8])> {
    type OldRoute = (NodeId, u8, u8, Standing, u8, bool, u8, Option<NodeId>);
    let ((envelope, route, age), rest) =
        postcard::take_from_bytes::<(Envelope, OldRoute, Duration)>(bytes).ok()?;
    let (target, _, redirects, standing, ..) = route;
    Some((Bundle { envelope, route: Route { redirects, standing, ..Route::to(target) }, age }, rest))
}
