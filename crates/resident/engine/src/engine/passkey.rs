//! An identity that is kept in a passkey.
//!
//! Nothing can be written into most passkeys once their key is known. So a new identity's secret is derived from that key.
//! One that exists already is sealed under it, which needs a passkey with a large blob.

use chacha20poly1305::aead::AeadInOut;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use harbor_region::NodeId;
use rusqlite::Connection;

use super::Engine;
use super::setup::checked_name;
use crate::api::{Base64, PasskeyStep, Problem};
use crate::store::Store;

/// A handle is one of these, `region_mark`, 8 random bytes, the home, and as much of the name as fits.
const DERIVED_V1: u8 = 1;
const SEALED_V1: u8 = 2;
/// WebAuthn's limit.
const LONGEST_HANDLE_BYTES: usize = 64;
const NONCE_BYTES: usize = 12;

struct Handle<'a> {
    is_derived: bool,
    home: NodeId,
    name: &'a str,
}

impl Engine {
    pub(super) fn use_passkey(&mut self, step: PasskeyStep) -> Result<Option<Base64>, Problem> {
        match step {
            PasskeyStep::Handle { name, home } => return self.make_handle(&name, home.as_deref()).map(Some),
            PasskeyStep::Seal { handle, key } => return self.seal_identity(&handle.0, &key.0).map(Some),
            PasskeyStep::Create { handle, key, name } => {
                self.ensure_no_identity()?;
                let home = self.read_handle(&handle.0)?.home;
                self.store.set_identity(derive(SECRET, &key.0)?, home, checked_name(&name)?, false)?;
                self.load()?;
            }
            PasskeyStep::Recover { handle, key, blob } => self.recover(&handle.0, &key.0, blob)?,
        }
        Ok(None)
    }

    /// A passkey replaces any with the same handle, and so would destroy the identity in that. Hence the random bytes.
    fn make_handle(&self, name: &str, home: Option<&str>) -> Result<Base64, Problem> {
        let (kind, home) = match home {
            Some(home) => (DERIVED_V1, self.chosen_region()?.home_named(home)?),
            None => (SEALED_V1, self.viewer()?.0.home),
        };
        let mut handle =
            [&[kind][..], &self.region_mark()?, &crate::random::<8>(), &home.0.to_le_bytes()].concat();
        let name = checked_name(name)?;
        handle.extend(&name.as_bytes()[..name.floor_char_boundary(LONGEST_HANDLE_BYTES - handle.len())]);
        Ok(Base64(handle))
    }

    fn read_handle<'a>(&self, handle: &'a [u8]) -> Result<Handle<'a>, Problem> {
        let (&[kind, a, b, c, d, .., e, f, g, h], name) =
            handle.split_first_chunk::<17>().ok_or_else(not_ours)?;
        if ![DERIVED_V1, SEALED_V1].contains(&kind) || [a, b, c, d] != self.region_mark()? {
            return Err(not_ours());
        }
        let (home, name) =
            (NodeId(u32::from_le_bytes([e, f, g, h])), str::from_utf8(name).map_err(|_| not_ours())?);
        Ok(Handle { is_derived: kind == DERIVED_V1, home, name })
    }

    /// Two counties' sites may share a host name, and so their passkeys.
    fn region_mark(&self) -> Result<[u8; 4], Problem> {
        let [a, b, c, d, ..] = *blake3::hash(self.chosen_region()?.plan.region.name.as_bytes()).as_bytes();
        Ok([a, b, c, d])
    }

    fn seal_identity(&self, handle: &[u8], key: &[u8]) -> Result<Base64, Problem> {
        let secret = self.store.secret()?.ok_or_else(Problem::no_identity)?;
        let (nonce, mut bytes) =
            (crate::random::<NONCE_BYTES>(), [&secret[..], &[self.is_walk_up.into()]].concat());
        cipher(key)?.encrypt_in_place(&Nonce::from(nonce), handle, &mut bytes).map_err(Problem::invalid)?;
        Ok(Base64([&nonce[..], &bytes].concat()))
    }

    /// It is a restore, so the client takes new keys and numbers, and tells its contacts.
    fn recover(&mut self, handle: &[u8], key: &[u8], blob: Option<Base64>) -> Result<(), Problem> {
        self.ensure_no_identity()?;
        let Handle { is_derived, home, name } = self.read_handle(handle)?;
        let (secret, is_walk_up) = match is_derived {
            true => (derive(SECRET, key)?, false),
            false => unseal(&cipher(key)?, handle, blob).ok_or_else(not_ours)?,
        };
        let backup = Store::open(Connection::open_in_memory()?)?;
        backup.set_plan(&self.signed_plan()?.unwrap_or_default())?;
        backup.set_identity(secret, home, name.trim(), is_walk_up)?;
        self.store.restore(&backup)?;
        self.load()
    }
}

const SECRET: &str = "harbor passkey identity 1";
const SEAL: &str = "harbor passkey seal 1";

fn derive(purpose: &str, key: &[u8]) -> Result<[u8; 32], Problem> {
    (key.len() == 32).then(|| blake3::derive_key(purpose, key)).ok_or_else(not_ours)
}

fn cipher(key: &[u8]) -> Result<ChaCha20Poly1305, Problem> {
    Ok(ChaCha20Poly1305::new(&derive(SEAL, key)?.into()))
}

fn unseal(cipher: &ChaCha20Poly1305, handle: &[u8], blob: Option<Base64>) -> Option<([u8; 32], bool)> {
    let blob = blob?.0;
    let (&nonce, sealed) = blob.split_first_chunk::<NONCE_BYTES>()?;
    let mut bytes = sealed.to_vec();
    cipher.decrypt_in_place(&Nonce::from(nonce), handle, &mut bytes).ok()?;
    let (&secret, mark) = bytes.split_first_chunk()?;
    Some((secret, mark == [1]))
}

fn not_ours() -> Problem {
    Problem::invalid("this passkey holds no identity for this network")
}
