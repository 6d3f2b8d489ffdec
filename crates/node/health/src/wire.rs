//! Records as messages: [`TOPIC`], which is also the version, a nonce, and then items, enciphered.
//!
//! The carrier has authenticated a message, so the cipher only has to hide it. An item is its node (2 bytes), serial
//! with one flag, more flags with the record's length, age (2 bytes) and record.

use std::time::Duration;

use bytes::Bytes;
use harbor_region::NodeId;

use crate::record::FIXED_BYTES;

/// The router's messages start with other bytes.
pub const TOPIC: u8 = 0x48;
/// Each sender has its own key stream, so a nonce repeats once in about 16 million of its messages.
pub const NONCE_BYTES: usize = 6;
pub const HEADER_BYTES: usize = 1 + NONCE_BYTES;
const ITEM_HEADER_BYTES: usize = 6;
/// Two bytes of these are three days.
const AGE_UNIT_S: u64 = 4;
/// No record is shorter than [`FIXED_BYTES`], so a lower number stands for 32 more.
const LENGTH_MASK: u8 = 0x1F;
pub const SERIAL_MASK: u8 = 0x7F;
const FLAG: u8 = 0x20;
const EDITION_SHIFT: u8 = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub node: NodeId,
    /// Differs from one of the node's records to the next.
    pub serial: u8,
    /// It has crossed a link that is paid for by the byte, so the next may be long in coming.
    pub is_rationed: bool,
    /// Its low two bits move when a record is news.
    pub edition: u8,
    /// On the air: radio nodes should pass it on. On a link: it has come over the air.
    pub flag: bool,
    pub age: Duration,
    pub record: Bytes,
}

impl Item {
    pub fn encoded_len(&self) -> usize {
        ITEM_HEADER_BYTES + self.record.len()
    }
}

pub struct Cipher([u8; 32]);

impl Cipher {
    pub fn new(gossip_key: &[u8; 32]) -> Self {
        Self(blake3::derive_key("harbor health messages 1", gossip_key))
    }

    pub fn seal(&self, sender: NodeId, nonce: [u8; NONCE_BYTES], items: &[Item]) -> Bytes {
        let mut body = Vec::new();
        for item in items {
            // Rounded up, so that a record never seems to grow younger on its way.
            let age = u16::try_from(item.age.as_millis().div_ceil(1000 * u128::from(AGE_UNIT_S)))
                .unwrap_or(u16::MAX);
            let flags = item.edition << EDITION_SHIFT
                | if item.flag { FLAG } else { 0 }
                | item.record.len() as u8 & LENGTH_MASK;
            let serial = item.serial | if item.is_rationed { !SERIAL_MASK } else { 0 };
            body.extend(
                [item.node.number().to_be_bytes(), [serial, flags], age.to_be_bytes()].as_flattened(),
            );
            body.extend(&item.record);
        }
        self.apply(sender, &nonce, &mut body);
        [&[TOPIC], &nonce[..], &body].concat().into()
    }

    pub fn open(&self, sender: NodeId, message: &[u8]) -> Option<Vec<Item>> {
        let (nonce, body) = message.strip_prefix(&[TOPIC])?.split_first_chunk()?;
        let (mut body, mut items) = (body.to_vec(), Vec::new());
        self.apply(sender, nonce, &mut body);
        let mut rest = &body[..];
        while !rest.is_empty() {
            let (&[n0, n1, serial, flags, a0, a1], after) = rest.split_first_chunk()?;
            let length = usize::from(flags & LENGTH_MASK);
            let record;
            (record, rest) =
                after.split_at_checked(if length < FIXED_BYTES { length + 32 } else { length })?;
            items.push(Item {
                node: NodeId::numbered(u16::from_be_bytes([n0, n1])),
                serial: serial & SERIAL_MASK,
                is_rationed: serial > SERIAL_MASK,
                edition: flags >> EDITION_SHIFT,
                flag: flags & FLAG != 0,
                age: Duration::from_secs(AGE_UNIT_S * u64::from(u16::from_be_bytes([a0, a1]))),
                record: Bytes::copy_from_slice(record),
            });
        }
        Some(items)
    }

    fn apply(&self, sender: NodeId, nonce: &[u8; NONCE_BYTES], body: &mut [u8]) {
        let mut stream = vec![0; body.len()];
        blake3::Hasher::new_keyed(&self.0)
            .update(&sender.number().to_be_bytes())
            .update(nonce)
            .finalize_xof()
            .fill(&mut stream);
        body.iter_mut().zip(stream).for_each(|(byte, key)| *byte ^= key);
    }
}

/// No message can give a greater age, so an older record stays where it is.
pub const OLDEST: Duration = Duration::from_secs(AGE_UNIT_S * u16::MAX as u64);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_hides_its_records_and_no_cut_of_it_panics() {
        let record = Bytes::from_static(b"battery low, and the longest that a record is");
        let item = Item {
            node: NodeId(700),
            serial: 9,
            is_rationed: true,
            edition: 3,
            flag: true,
            age: Duration::from_secs(5),
            record,
        };
        let cipher = Cipher::new(&[1; 32]);
        let message = cipher.seal(NodeId(2), [7; NONCE_BYTES], &[item.clone(), item.clone()]);
        assert!(!message.windows(7).any(|bytes| bytes == b"battery"));
        assert_eq!(
            cipher.open(NodeId(2), &message),
            Some(vec![Item { age: Duration::from_secs(8), ..item }; 2])
        );
        let whole = (0..message.len()).filter(|&length| cipher.open(NodeId(2), &message[..length]).is_some());
        assert_eq!(whole.count(), 2);
    }
}
