//! What two replicas say to each other. Whoever carries it gives it a version.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::compare::{Digest, List};
use crate::slices::Slice;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message<Name> {
    /// With the number, it names a batch: this one, or the one that is acknowledged.
    pub(crate) run: [u8; 8],
    pub(crate) number: u64,
    /// An acknowledgement has none.
    pub(crate) items: Vec<Item<Name>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Item<Name> {
    Row(Name, Option<Bytes>),
    /// It asks for a list of each span that differs, and if it `opens` a meeting for a digest too.
    Digest {
        digest: Digest<Name>,
        opens: bool,
    },
    List(List<Name>),
    Slice(Name, Slice),
}

impl<Name: Serialize> Item<Name> {
    pub fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("a name always encodes")
    }
}
