//! The BPv7 bundle (RFC 9171) that takes one payload across one link.
//!
//! Its blocks are for other bundle nodes and for Wireshark, and anyone on the way may rewrite them.
//! So we check that a bundle is well formed, and then believe only its authenticated payload.

use std::convert::Infallible;
use std::time::Duration;

use crc::{CRC_16_IBM_SDLC, CRC_32_ISCSI, Crc, Table};
use harbor_region::NodeId;
use minicbor::data::Type;
use minicbor::{Decoder, Encoder};

use crate::Fault;

const VERSION: u64 = 7;
const IS_FRAGMENT: u64 = 0x01;
const MUST_NOT_FRAGMENT: u64 = 0x04;

const NO_CRC: u64 = 0;
const CRC_16: u64 = 1;
const CRC_32C: u64 = 2;
static X25: Crc<u16> = Crc::<u16>::new(&CRC_16_IBM_SDLC);
static CASTAGNOLI: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISCSI);

const PAYLOAD_BLOCK: u64 = 1;
const AGE_BLOCK: u64 = 7;
const HOP_COUNT_BLOCK: u64 = 10;
/// The highest that the RFC allows. Our own nodes go by the count in the payload.
const HOP_LIMIT: u8 = 255;
/// We send three blocks, and a relay adds one or two.
const MOST_BLOCKS: usize = 16;

const DTN_SCHEME: u8 = 1;
const IPN_SCHEME: u8 = 2;
/// The ipn service number of a Harbor Reach node: "HR".
const SERVICE: u16 = u16::from_be_bytes(*b"HR");

/// Node number 0 means "nobody" in the ipn scheme.
pub fn node_number(node: NodeId) -> u32 {
    u32::from(node.number()) + 1
}

/// The node's name in a TCPCL session.
pub fn node_uri(node: NodeId) -> String {
    format!("ipn:{}.0", node_number(node))
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub source: NodeId,
    pub destination: NodeId,
    /// Tells the source's bundles apart, since their creation time is 0: "no accurate clock".
    pub sequence: u64,
    pub lifetime: Duration,
    pub age: Duration,
}

type Written = Result<(), minicbor::encode::Error<Infallible>>;

pub fn write(header: &Header, payload: &[u8], out: &mut Vec<u8>) {
    write_blocks(header, payload, out).expect("a Vec takes any number of bytes");
}

fn write_blocks(header: &Header, payload: &[u8], out: &mut Vec<u8>) -> Written {
    let millis = |span: Duration| u64::try_from(span.as_millis()).unwrap_or(u64::MAX);
    Encoder::new(&mut *out).begin_array()?;
    with_crc(out, |cbor| {
        cbor.array(9)?.u64(VERSION)?.u64(MUST_NOT_FRAGMENT)?.u64(CRC_32C)?;
        for node in [header.destination, header.source] {
            cbor.array(2)?.u8(IPN_SCHEME)?.array(2)?.u32(node_number(node))?.u16(SERVICE)?;
        }
        // Reports go to dtn:none.
        cbor.array(2)?.u8(DTN_SCHEME)?.u8(0)?;
        cbor.array(2)?.u8(0)?.u64(header.sequence)?.u64(millis(header.lifetime))?.ok()
    })?;
    let age = millis(header.age);
    let hop_count = (HOP_LIMIT, 0u8);
    write_block(out, AGE_BLOCK, 2, |cbor| cbor.bytes_len(minicbor::len(age) as u64)?.u64(age)?.ok())?;
    write_block(out, HOP_COUNT_BLOCK, 3, |cbor| {
        cbor.bytes_len(minicbor::len(hop_count) as u64)?.encode(hop_count)?.ok()
    })?;
    write_block(out, PAYLOAD_BLOCK, 1, |cbor| cbor.bytes(payload)?.ok())?;
    Encoder::new(out).end()?.ok()
}

fn write_block(
    out: &mut Vec<u8>,
    kind: u64,
    number: u8,
    data: impl FnOnce(&mut Encoder<&mut Vec<u8>>) -> Written,
) -> Written {
    with_crc(out, |cbor| data(cbor.array(6)?.u64(kind)?.u8(number)?.u8(0)?.u64(CRC_32C)?))
}

/// A block's CRC is its last field, and covers the whole block with that field's bytes as zeros.
fn with_crc(out: &mut Vec<u8>, fields: impl FnOnce(&mut Encoder<&mut Vec<u8>>) -> Written) -> Written {
    let start = out.len();
    let mut cbor = Encoder::new(&mut *out);
    fields(&mut cbor)?;
    cbor.bytes(&[0; 4])?;
    let (crc, field) = (CASTAGNOLI.checksum(&out[start..]), out.len() - 4);
    out[field..].copy_from_slice(&crc.to_be_bytes());
    Ok(())
}

impl From<minicbor::decode::Error> for Fault {
    fn from(_: minicbor::decode::Error) -> Self {
        Self::BadBundle
    }
}

fn require(condition: bool) -> Result<(), Fault> {
    if condition { Ok(()) } else { Err(Fault::BadBundle) }
}

/// The payload of a whole, well-formed bundle.
pub fn payload(bundle: &[u8]) -> Result<&[u8], Fault> {
    let mut cbor = Decoder::new(bundle);
    require(cbor.array()?.is_none())?;
    skip_primary_block(&mut cbor)?;
    for _ in 0..MOST_BLOCKS {
        let (start, fields) = (cbor.position(), cbor.array()?);
        let (kind, _number, _flags, crc_type) = (cbor.u64()?, cbor.u64()?, cbor.u64()?, cbor.u64()?);
        require(fields == Some(5 + u64::from(crc_type != NO_CRC)))?;
        let data = cbor.bytes()?;
        check_crc(&mut cbor, start, crc_type)?;
        if kind == PAYLOAD_BLOCK {
            require(cbor.datatype()? == Type::Break && cbor.position() + 1 == bundle.len())?;
            return Ok(data);
        }
    }
    Err(Fault::BadBundle)
}

/// The node that a bundle says it is from. It proves nothing.
pub fn source(bundle: &[u8]) -> Option<u32> {
    let mut cbor = Decoder::new(bundle);
    cbor.array().and_then(|_| cbor.array()).ok()?;
    // The version, the flags, the CRC's type and the destination.
    (0..4).try_for_each(|_| cbor.skip()).ok()?;
    let (_, (node, _)): (u8, (u32, u16)) = cbor.decode().ok()?;
    Some(node)
}

fn skip_primary_block(cbor: &mut Decoder) -> Result<(), Fault> {
    let (start, fields) = (cbor.position(), cbor.array()?);
    let (version, flags, crc_type) = (cbor.u64()?, cbor.u64()?, cbor.u64()?);
    require(version == VERSION && flags & IS_FRAGMENT == 0)?;
    require(fields == Some(8 + u64::from(crc_type != NO_CRC)))?;
    // Three endpoints, the creation timestamp and the lifetime.
    for _ in 0..5 {
        cbor.skip()?;
    }
    check_crc(cbor, start, crc_type)
}

fn check_crc(cbor: &mut Decoder, block_start: usize, crc_type: u64) -> Result<(), Fault> {
    if crc_type == NO_CRC {
        return Ok(());
    }
    let stated = cbor.bytes()?;
    let covered = &cbor.input()[block_start..cbor.position() - stated.len()];
    let matches = match crc_type {
        CRC_16 => {
            let mut digest = X25.digest();
            digest.update(covered);
            digest.update(&[0; 2]);
            stated == digest.finalize().to_be_bytes()
        }
        CRC_32C => {
            let mut digest = CASTAGNOLI.digest();
            digest.update(covered);
            digest.update(&[0; 4]);
            stated == digest.finalize().to_be_bytes()
        }
        _ => return Err(Fault::BadBundle),
    };
    if matches { Ok(()) } else { Err(Fault::BadCrc) }
}
