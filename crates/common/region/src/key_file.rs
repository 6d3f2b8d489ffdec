//! The files that hold secrets: one for each node, and one for the operator.

use std::path::Path;

use crate::input::{self, Fields, FileError, Value};
use crate::{NodeKeys, OperatorId, OperatorKey};

const VERSION: u64 = 1;
/// Version 2 added `gossip`, which in version 1 follows from `signing`.
const OPERATOR_VERSION: u64 = 2;
/// A key file is a few lines long.
const LARGEST_FILE_MIB: u64 = 1;

/// A node's secrets, and the founding key of the region whose plans it trusts.
#[derive(Clone)]
pub struct KeyFile {
    pub node: String,
    pub keys: NodeKeys,
    pub operator: OperatorId,
}

impl KeyFile {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        input::load(path, LARGEST_FILE_MIB, Self::parse)
    }

    pub fn parse(text: &str) -> Result<Self, FileError> {
        let root = secret_toml(text)?;
        let fields = versioned(&root, VERSION, &["version", "node", "operator", "secret", "gossip"])?;
        Ok(Self {
            node: fields.require("node")?.text()?.to_owned(),
            keys: NodeKeys::new(fields.require("secret")?.hex()?, fields.require("gossip")?.hex()?),
            operator: OperatorId(fields.require("operator")?.hex()?),
        })
    }

    /// The line of the file that says whose it is.
    pub fn name_line(node: &str) -> String {
        format!("node = {}\n", toml::Value::from(node))
    }

    pub fn to_toml(&self) -> String {
        format!(
            "# One node's secret keys. Keep this file private.\n\
             version = {VERSION}\n{}operator = \"{}\"\nsecret = \"{}\"\ngossip = \"{}\"\n",
            Self::name_line(&self.node),
            hex::encode(self.operator.0),
            hex::encode(self.keys.secret.as_bytes()),
            hex::encode(self.keys.gossip()),
        )
    }
}

impl OperatorKey {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        input::load(path, LARGEST_FILE_MIB, |text| {
            let root = secret_toml(text)?;
            let fields = versioned(&root, OPERATOR_VERSION, &["version", "signing", "gossip"])?;
            let key = Self::new(fields.require("signing")?.hex()?);
            Ok(Self { gossip: fields.optional("gossip", Value::hex)?.unwrap_or(key.gossip), ..key })
        })
    }

    pub fn to_toml(&self) -> String {
        format!(
            "# The operator's secret key. Back it up, and never copy it to a node.\n\
             version = {OPERATOR_VERSION}\nsigning = \"{}\"\ngossip = \"{}\"\n",
            hex::encode(self.signing.as_bytes()),
            hex::encode(self.gossip),
        )
    }
}

/// A syntax error usually quotes its line, which here could put a secret in a log.
fn secret_toml(text: &str) -> Result<Value<'_>, FileError> {
    Value::from_toml(text).map_err(|error| FileError { cause: "the key file is damaged".into(), ..error })
}

fn versioned<'v, 'a>(root: &'v Value<'a>, newest: u64, keys: &[&str]) -> Result<Fields<'v, 'a>, FileError> {
    let version = root.fields()?.require("version")?;
    version.whole(1..=newest).map_err(|_| version.expected(format!("at most {newest} for this program")))?;
    root.fields()?.only(keys)
}
