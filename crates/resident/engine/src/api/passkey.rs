//! Keeping an identity in a passkey, which a browser doesn't erase with a site's data.

use serde::{Deserialize, Serialize};

use super::Base64;

/// A `key` is the 32 bytes that the passkey gives through WebAuthn's PRF.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum PasskeyStep {
    /// Answers with the user handle for a new passkey, which holds no secret. `home` is null if the identity exists.
    Handle { name: String, home: Option<String> },
    /// Makes the identity that this new passkey stands for.
    Create { handle: Base64, key: Base64, name: String },
    /// Answers with the present identity, sealed, for the passkey's large blob.
    Seal { handle: Base64, key: Base64 },
    /// Brings the identity back, as a backup would that had nothing else.
    Recover { handle: Base64, key: Base64, blob: Option<Base64> },
}
