//! The register of who is safe. A resident posts a record under her phone number or email address, and anyone who types
//! that gets it. `docs/internals/register.md` describes the whole.
//!
//! | module | job |
//! | --- | --- |
//! | `address` | One spelling of a number or an address, however it was typed |
//! | `secret` | The slow hash of that, which names and seals rows |
//! | `row` | What nodes hold, and what an app and its gateway say about it |
//! | `node` | A node's part, as a state machine with no I/O |

mod address;
mod node;
mod row;
mod secret;

pub use address::{Address, AddressError};
pub use node::{Register, Surroundings};
pub use row::{
    Body, FromApp, LARGEST_SEALED_BYTES, LIFE, Lock, Name, Row, RowId, Sealed, Standing, ToApp, Token,
};
pub use secret::Secret;

pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("these types always encode")
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

fn hash<const N: usize>(purpose: &str, bytes: &[u8]) -> [u8; N] {
    let mut hash = [0; N];
    blake3::Hasher::new_derive_key(purpose).update(bytes).finalize_xof().fill(&mut hash);
    hash
}
