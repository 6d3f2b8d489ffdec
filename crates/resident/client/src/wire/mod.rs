//! The bytes of a sealed envelope: a header and a stamp in the clear, the tag, and then the ciphertext of the time
//! of writing, some extras and a body. docs/internals/formats.md has the tables.

mod aside;
mod call;
mod extras;
mod gap_expiry;
mod handshake;
mod header;
mod place;
mod return_address;
mod stamp;
mod train;
mod withdrawn;
mod written;

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use aside::{Aside, Former};
pub use call::{
    CallHeader, CallText, Deed, Enrolled, Enrolment, Errand, Fix, OtherKeys, Remark, Reply, Retold, ToCaller,
    ToDispatcher, decode, encode, words_of,
};
pub use extras::{Extras, Run};
pub use gap_expiry::{GapExpiry, Horizon};
pub use handshake::{Answer, Handshake, MOST_RUNS, Offer, Oldest};
pub use header::{Form, Header, Sender};
pub use place::{Place, long_salt, take_salt};
pub use return_address::ReturnAddress;
pub use stamp::{Check, Fingerprint, Mark, Name, Parent, Stamp};
pub use train::{Car, MOST_CARS};
pub use withdrawn::{Cancelled, Withdrawn};
pub use written::Written;

use crate::{Discard, Stats};

/// Integers are LEB128, and arrays are their bytes, as postcard writes them.
fn put(bytes: &mut Vec<u8>, value: &impl Serialize) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a vector always has room");
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Discard> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Discard::Malformed)?;
    *bytes = rest;
    Ok(value)
}

/// For fuzzers, which can't get past a tag. Panics unless whatever these bytes parse as survives a round trip.
#[doc(hidden)]
pub fn check_parsers(bytes: &[u8]) {
    fn check<T: PartialEq + Debug>(
        bytes: &[u8],
        take: impl Fn(&mut &[u8]) -> Result<T, Discard>,
        put: impl Fn(&T) -> Vec<u8>,
    ) {
        if let Ok(value) = take(&mut &bytes[..]) {
            assert_eq!(take(&mut &put(&value)[..]), Ok(value));
        }
    }
    check(bytes, Header::take, Header::encode);
    check(bytes, Stamp::take, Stamp::encode);
    check(bytes, Withdrawn::take, Withdrawn::encode);
    check(bytes, Place::take_all, encode);
    check(bytes, ReturnAddress::take, ReturnAddress::encode);
    for flags in 0..Extras::FLAGS_END {
        check(bytes, |bytes| Extras::take(flags, bytes), |extras| extras.encode(&mut Stats::default()));
    }
    for count in 1..5 {
        check(bytes, |bytes| Car::split(count, 0, true, bytes), |cars| Car::join(cars));
    }
    check(bytes, take::<Handshake>, Handshake::encode);
    check(bytes, CallHeader::take_call, CallHeader::encode);
    check(bytes, |bytes| CallHeader::take_letter(bytes).ok_or(Discard::Malformed), CallHeader::encode);
    for form in CallText::FORMS {
        check(bytes, |bytes| CallText::decode(bytes, form), CallText::encode);
    }
    check(bytes, take::<ToCaller>, encode);
    check(bytes, take::<ToDispatcher>, encode);
    check(bytes, take::<Remark>, encode);
    check(bytes, take::<Enrolment>, encode);
    check(bytes, take::<Enrolled>, encode);
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn arbitrary_bytes_fail_to_parse_or_survive_a_round_trip() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200_000 {
            let mut bytes: Vec<u8> = (0..rng.random_range(0..120)).map(|_| rng.random()).collect();
            bytes.iter_mut().take(rng.random_range(0..3)).for_each(|byte| *byte |= 0xE0);
            check_parsers(&bytes);
            let flags = rng.random_range(0..Extras::FLAGS_END);
            assert!(Extras::take(flags, &mut &bytes[..]).ok().is_none_or(|extras| extras.flags() == flags));
            bytes.iter_mut().for_each(|byte| *byte &= [0xFF, 1][rng.random_range(0..2)]);
            check_parsers(&bytes);
        }
    }
}
