//! What last worked: the address at which each link came up, and the tuning on which each channel answered. A mistake in
//! a plan then leaves a way for the next plan to come by, also after a restart.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use harbor_region::{Channel, LinkId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::data::spare;
use crate::setup::Setup;

/// The last byte is the version. The rest of the file is a [`Record`] in postcard.
const MAGIC: &[u8; 8] = b"HARBORW1";

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// Of end `b`, which may be this node. With the other end, as a link's number may pass to another.
    addresses: BTreeMap<LinkId, (NodeId, String)>,
    channels: Option<Vec<Channel>>,
}

pub(crate) struct Worked {
    record: Record,
    file: watch::Sender<Vec<u8>>,
}

impl Record {
    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(MAGIC)?).ok()
    }
}

impl Worked {
    /// The file only gives a node more to try, so a damaged one counts as empty.
    pub fn open(data: &Path) -> Self {
        let path = data.join("spare/worked");
        let record = fs::read(&path).ok().and_then(|bytes| Record::decode(&bytes)).unwrap_or_default();
        let (file, mut wanted) = watch::channel(Vec::new());
        tokio::spawn(async move {
            while wanted.changed().await.is_ok() {
                let (path, bytes) = (path.clone(), wanted.borrow_and_update().clone());
                // The store reports a disk that takes no writes.
                if let Ok(Err(_)) = tokio::task::spawn_blocking(move || spare::write(&path, &bytes)).await {
                    tokio::time::sleep(spare::REWRITE_PAUSE).await;
                    wanted.mark_changed();
                }
            }
        });
        Self { record, file }
    }

    pub fn channels(&self) -> Option<Vec<Channel>> {
        self.record.channels.clone()
    }

    pub fn note_channels(&mut self, channels: Vec<Channel>) {
        self.record.channels = Some(channels);
        self.save();
    }

    /// The neighbour has proved its key there.
    pub fn note_address(&mut self, setup: &Setup, link: LinkId, address: String) {
        let Some(peer) = setup.peer(link) else { return };
        let new = (peer, address);
        if self.record.addresses.insert(link, new.clone()) != Some(new) {
            self.save();
        }
    }

    /// Notes this node's own address for each link that is up, and that the other end dials.
    pub fn note_dialled(&mut self, setup: &Setup, is_up: impl Fn(LinkId) -> bool) {
        let Some(own) = &setup.plan.region.node(setup.id).site.address else { return };
        for (id, link) in (0..).map(LinkId).zip(&setup.plan.region.links) {
            if link.b == setup.id && !setup.foreign.contains(&id) && is_up(id) {
                self.note_address(setup, id, own.clone());
            }
        }
    }

    /// Has each link that the node dials also dialled where it last came up, and finds those whose other end may not
    /// know where to dial.
    pub fn add_addresses(&mut self, setup: &mut Setup) {
        self.renumber(setup);
        let plan = setup.plan.clone();
        let planned = |node| plan.region.node(node).site.address.as_ref();
        for (&link, (peer, address)) in &self.record.addresses {
            if setup.peer(link) != Some(*peer) {
                continue;
            }
            match setup.dial.get_mut(&link) {
                Some(addresses) if addresses.contains(address) => {}
                Some(addresses) => addresses.push(address.clone()),
                None if plan.region.links[link.index()].a == setup.id
                    || planned(setup.id) == Some(address) => {}
                None => setup.left_behind.extend(planned(*peer).map(|it| (link, vec![it.clone()]))),
            }
        }
        for (id, link) in (0..).map(LinkId).zip(&plan.region.links) {
            let is_new = link.b == setup.id && !has_address(&self.record.addresses, setup, id);
            if is_new && setup.has_planned_addresses() && plan.key(link.a).is_some() {
                setup.left_behind.extend(planned(link.a).map(|it| (id, vec![it.clone()])));
            }
        }
    }

    /// Moves each address whose number has passed to another link to one that joins the same nodes, and has none.
    fn renumber(&mut self, setup: &Setup) {
        let addresses = &mut self.record.addresses;
        let displaced =
            Vec::from_iter(addresses.extract_if(.., |&link, (peer, _)| setup.peer(link) != Some(*peer)));
        let mut has_moved = false;
        for (old, entry) in displaced {
            let mut links = (0..).map(LinkId).take(setup.plan.region.links.len());
            let new =
                links.find(|&link| setup.peer(link) == Some(entry.0) && !has_address(addresses, setup, link));
            has_moved |= new.is_some();
            match new {
                Some(new) => _ = addresses.insert(new, entry),
                // The next plan may bring its link back.
                None => _ = addresses.entry(old).or_insert(entry),
            }
        }
        if has_moved {
            self.save();
        }
    }

    fn save(&self) {
        self.file.send_replace(
            postcard::to_extend(&self.record, MAGIC.to_vec()).expect("a vector always has room"),
        );
    }
}

fn has_address(addresses: &BTreeMap<LinkId, (NodeId, String)>, setup: &Setup, link: LinkId) -> bool {
    addresses.get(&link).is_some_and(|(peer, _)| setup.peer(link) == Some(*peer))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_opens() {
        let record = Record::decode(include_bytes!("../../tests/worked-1")).expect("a sound sample");
        assert_eq!(record.addresses[&LinkId(0)], (NodeId(1), "127.0.0.1:27003".into()));
        assert_eq!(record.channels.map(|channels| channels[0].rate_bps), Some(3000));
    }
}
