//! The key that signs releases. It is not the operator's, as it can stay offline while plans change.

use std::path::Path;

use anyhow::{Context, ensure};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

const TITLE: &str = "harbor-release-key-1";

pub struct ReleaseKey(SigningKey);

impl ReleaseKey {
    pub fn new(secret: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&secret))
    }

    /// It replaces no file.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        let text = format!("{TITLE}\n{}\n", hex::encode(secret));
        harbor_lasting::write_new(path, harbor_lasting::PRIVATE, text.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self::new(secret))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (text, mut secret) = (String::from_utf8_lossy(&text), [0; 32]);
        let digits = text.split_once(TITLE).map_or("", |(_, digits)| digits.trim());
        ensure!(
            hex::decode_to_slice(digits, &mut secret).is_ok(),
            "{} is not a release key; `harbor release key` makes one",
            path.display()
        );
        Ok(Self::new(secret))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    /// The statement begins with its kind's own magic, so one never passes for another.
    pub(crate) fn sign(&self, mut statement: Vec<u8>) -> Vec<u8> {
        statement.extend(self.0.sign(&statement).to_bytes());
        statement
    }
}

/// The statement, without its signature.
pub(crate) fn verify<'a>(key: &[u8; 32], signed: &'a [u8]) -> anyhow::Result<&'a [u8]> {
    let checked = || {
        let (statement, signature) = signed.split_last_chunk()?;
        VerifyingKey::from_bytes(key)
            .ok()?
            .verify_strict(statement, &Signature::from_bytes(signature))
            .ok()?;
        Some(statement)
    };
    checked().context("it is damaged, or was not signed with this region's release key")
}
