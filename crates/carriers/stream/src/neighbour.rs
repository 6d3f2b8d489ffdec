//! What the plan says of one link and of the node at its other end.

use std::cell::OnceCell;
use std::time::Duration;

use harbor_carrier::{Contact, SegmentId};
use harbor_region::{Link, LinkId, NodeId, NodeKeys, Plan, PublicKey};

use crate::session::SignedPlan;

/// How long a piece of news is worth keeping for a neighbour that is away.
pub type NewsLifetime = fn(&[u8]) -> Duration;

/// The links of one plan in whose middle another make of bundle node stands. Both ends dial it.
#[derive(Clone, Copy)]
pub struct Foreign<'a> {
    pub links: &'a [LinkId],
    /// That node is asked to keep news for an hour, or for longer if this says so.
    pub news_lifetime: NewsLifetime,
}

impl Foreign<'_> {
    pub const NONE: Self = Self { links: &[], news_lifetime: |_| Duration::ZERO };
}

pub struct Neighbour {
    pub link: LinkId,
    pub spec: Link,
    /// This node.
    pub local: NodeId,
    pub node: NodeId,
    /// Those two, as the wire has them.
    pub names: [NodeId; 2],
    /// It is of another county, so no news passes.
    pub is_guest: bool,
    /// Whether another make of bundle node stands between us.
    pub is_foreign: bool,
    /// Whether one does so in another link between us.
    pub has_twin: bool,
    pub news_lifetime: NewsLifetime,
    /// The plan that this node runs, where the link is foreign.
    pub plan: Option<SignedPlan>,
    /// `None` if it is revoked.
    public: Option<PublicKey>,
    /// Worked out at the first handshake, as many links never come up.
    pair_key: OnceCell<[u8; 32]>,
}

impl Neighbour {
    /// Every link of `local`, unless that is revoked. Of those to revoked nodes, only the ones that can be [outlets](crate::outlet).
    pub fn all(plan: &Plan, local: NodeId, foreign: Foreign) -> impl Iterator<Item = Self> {
        plan.region.links.iter().enumerate().filter_map(move |(index, spec)| {
            let node = [(spec.a, spec.b), (spec.b, spec.a)].into_iter().find(|ends| ends.0 == local)?.1;
            let public = plan.key(local).map(|_| plan.peer_key(node).copied())?;
            let (link, spec) = (LinkId(index as u16), spec.clone());
            let others = foreign.links.iter().filter(|&&other| other != link);
            let has_twin = others
                .filter_map(|it| plan.region.links.get(it.index()))
                .any(|it| [(it.a, it.b), (it.b, it.a)].contains(&(local, node)));
            Some(Self {
                has_twin,
                link,
                spec,
                local,
                node,
                names: plan.wire_names(local, node),
                is_guest: plan.region.is_guest(node),
                is_foreign: foreign.links.contains(&link),
                news_lifetime: foreign.news_lifetime,
                plan: None,
                public,
                pair_key: OnceCell::new(),
            })
            .filter(|it| !it.is_revoked() || it.may_be_outlet())
        })
    }

    pub fn contact(&self) -> Contact {
        Contact { segment: SegmentId(self.link.0), peer: self.node }
    }

    pub fn is_source_of(&self, bundle: &[u8]) -> bool {
        crate::wire::bpv7::source(bundle) == Some(crate::wire::bpv7::node_number(self.names[1]))
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (self.link, &self.spec, self.public, self.is_foreign, self.has_twin)
            == (other.link, &other.spec, other.public, other.is_foreign, other.has_twin)
    }

    pub fn we_dial(&self) -> bool {
        self.spec.a == self.local || self.is_foreign
    }

    /// Names the link in a handshake. Its id may differ between two versions of the plan.
    pub fn link_tag(&self) -> [u8; 8] {
        let hash = blake3::hash(self.spec.name.as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Only a lasting link of our own leads to a mirror, and a window's bytes are scarce.
    pub fn may_be_outlet(&self) -> bool {
        !self.is_guest && !self.is_foreign && self.spec.window.is_none()
    }

    pub fn is_revoked(&self) -> bool {
        self.public.is_none()
    }

    /// The plan no longer has a revoked node's key, so that is the one which it has `stated`.
    pub fn pair_key(&self, keys: &NodeKeys, stated: Option<PublicKey>) -> Option<[u8; 32]> {
        let with = |public| keys.pair_with(&public).derive("harbor stream 1");
        match self.public {
            Some(public) => Some(*self.pair_key.get_or_init(|| with(public))),
            None => stated.map(with),
        }
    }

    /// The keepalive that a session asks for. A relay may count only whole messages against it.
    pub fn keepalive(&self) -> Duration {
        let slack = if self.is_foreign { crate::pace::relay_slack(&self.spec) } else { Duration::ZERO };
        crate::pace::heartbeat(&self.spec) + slack
    }

    /// See [`crate::pace::rest`]. A foreign relay knows no such rule.
    pub fn rest(&self) -> Duration {
        if self.is_foreign { Duration::ZERO } else { crate::pace::rest(&self.spec) }
    }

    pub fn round_trip(&self) -> Duration {
        self.spec.delay * 2
    }

    pub fn sending_time(&self, bytes: usize) -> Duration {
        crate::pace::sending_time(&self.spec, bytes)
    }
}
