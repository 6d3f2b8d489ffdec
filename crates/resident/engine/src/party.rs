//! Calls and groups have no conversation in the client. The engine gives them one, under a key that nobody can hold, so
//! that they are listed, searched and read like any other.

use harbor_bundle::ResidentKey;
use harbor_client::GroupId;

use crate::api::Party;

/// Finding the secret of a key with a given ending of 16 bytes is as hard as breaking it.
const CALLER_ENDING: &[u8; 16] = b"harbor caller v1";
const GROUP_ENDING: &[u8; 16] = b"harbor group, v1";
const OUTSIDE_ENDING: &[u8; 16] = b"harbor outside 1";
pub const DISPATCH: ResidentKey = ResidentKey(*b"harbor dispatch desks, version 1");
pub const DISPATCH_NAME: &str = "Emergency call";

pub fn caller(number: u64) -> ResidentKey {
    let mut key = [0; 32];
    // A key's start is its nickname and its colour, and a number's own start may be a node's.
    key[..8].copy_from_slice(&number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
    key[16..].copy_from_slice(CALLER_ENDING);
    ResidentKey(key)
}

/// Undoes [`caller`], by its factor's inverse.
pub fn number_of(&ResidentKey([a, b, c, d, e, f, g, h, ..]): &ResidentKey) -> u64 {
    u64::from_be_bytes([a, b, c, d, e, f, g, h]).wrapping_mul(0xf1de_83e1_9937_733d)
}

pub fn group(GroupId(id): GroupId) -> ResidentKey {
    let mut key = [0; 32];
    key[..id.len()].copy_from_slice(&id);
    key[16..].copy_from_slice(GROUP_ENDING);
    ResidentKey(key)
}

/// Of an address as it is dialled.
pub fn outside(address: &str) -> ResidentKey {
    let mut key = *blake3::hash(address.as_bytes()).as_bytes();
    key[16..].copy_from_slice(OUTSIDE_ENDING);
    ResidentKey(key)
}

pub fn group_id(key: &ResidentKey) -> Option<GroupId> {
    key.0.first_chunk().filter(|_| key.0.ends_with(GROUP_ENDING)).copied().map(GroupId)
}

/// A text that spells a key always means that key, and is never looked up as a name.
pub fn key(hexadecimal: &str) -> Option<ResidentKey> {
    hex::FromHex::from_hex(hexadecimal).ok().map(ResidentKey)
}

pub fn is_group(hexadecimal: &str) -> bool {
    key(hexadecimal).is_some_and(|key| of(&key) == Party::Group)
}

pub fn of(key: &ResidentKey) -> Party {
    match key {
        &DISPATCH => Party::Dispatch,
        _ if key.0.ends_with(CALLER_ENDING) => Party::Caller,
        _ if key.0.ends_with(GROUP_ENDING) => Party::Group,
        _ if key.0.ends_with(OUTSIDE_ENDING) => Party::Outside,
        _ if key.is_stand_in() => Party::Unidentified,
        _ => Party::Person,
    }
}
