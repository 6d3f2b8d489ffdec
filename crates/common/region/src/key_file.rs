//! The files that hold secrets: one for each node, and one for the operator.

use std::collections::BTreeSet;
use std::path::Path;

use crate::input::{self, Fields, FileError, Value};
use crate::{NodeKeys, OperatorId, OperatorKey, Plan};

const VERSION: u64 = 1;
/// Version 2 added `gossip`, which in version 1 follows from `signing`.
const OPERATOR_VERSION: u64 = 2;
/// Version 3, which only a spare has, added its [`Roll`].
const SPARE_VERSION: u64 = 3;
/// A key file is a few lines long, and a spare's has one more for each node.
const LARGEST_FILE_MIB: u64 = 8;

/// A node's secrets, and the founding key of the region whose plans it trusts.
#[derive(Clone)]
pub struct KeyFile {
    pub node: String,
    pub keys: NodeKeys,
    pub operator: OperatorId,
}

/// A spare key. It is kept where a thief of the operator's folder can't reach, so its file can vouch for other keys.
pub struct SpareFile {
    pub key: OperatorKey,
    /// As of the day that it was made. Earlier versions have none.
    pub roll: Option<Roll>,
}

/// The public keys that a plan trusts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roll {
    pub nodes: BTreeSet<[u8; 32]>,
    pub desks: BTreeSet<[u8; 32]>,
    pub alerters: BTreeSet<[u8; 32]>,
}

impl Roll {
    pub fn of(plan: &Plan) -> Self {
        Self {
            nodes: plan.region.node_ids().filter_map(|node| Some(plan.peer_key(node)?.0)).collect(),
            desks: plan.region.desks.iter().map(|desk| desk.key).collect(),
            alerters: plan.region.alerters.iter().map(|alerter| alerter.key).collect(),
        }
    }
}

impl SpareFile {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        input::load(path, LARGEST_FILE_MIB, |text| {
            let root = secret_toml(text)?;
            let fields = versioned(
                &root,
                SPARE_VERSION,
                &["version", "signing", "gossip", "nodes", "desks", "alerters"],
            )?;
            let key = OperatorKey::new(fields.require("signing")?.hex()?);
            let key =
                OperatorKey { gossip: fields.optional("gossip", Value::hex)?.unwrap_or(key.gossip), ..key };
            let keys = |name| fields.require(name)?.items().iter().map(Value::hex).collect::<Result<_, _>>();
            let roll = |_: &_| {
                Ok(Roll { nodes: keys("nodes")?, desks: keys("desks")?, alerters: keys("alerters")? })
            };
            Ok(Self { key, roll: fields.optional("nodes", roll)? })
        })
    }

    pub fn to_toml(key: &OperatorKey, Roll { nodes, desks, alerters }: &Roll) -> String {
        let list = |(name, keys): (&str, &BTreeSet<[u8; 32]>)| {
            let lines = keys.iter().map(|key| format!("    \"{}\",\n", hex::encode(key)));
            format!("{name} = [\n{}]\n", String::from_iter(lines))
        };
        format!(
            "# The region's spare key, and the public keys that were trusted when it was made. Keep it offline.\n{}{}",
            key.secrets_toml(SPARE_VERSION),
            [("nodes", nodes), ("desks", desks), ("alerters", alerters)].map(list).concat()
        )
    }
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
    /// The operator's own, or a spare.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Ok(SpareFile::load(path)?.key)
    }

    pub fn to_toml(&self) -> String {
        let secrets = self.secrets_toml(OPERATOR_VERSION);
        format!("# The operator's secret key. Back it up, and never copy it to a node.\n{secrets}")
    }

    pub fn to_deputys_toml(&self) -> String {
        let secrets = self.secrets_toml(OPERATOR_VERSION);
        format!("# A deputy's secret key, for `harbor terminal`. Keep this file private.\n{secrets}")
    }

    fn secrets_toml(&self, version: u64) -> String {
        let [signing, gossip] = [self.signing.as_bytes(), &self.gossip].map(hex::encode);
        format!("version = {version}\nsigning = \"{signing}\"\ngossip = \"{gossip}\"\n")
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
