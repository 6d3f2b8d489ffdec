//! Packets between an app and a gateway of another county. Each end names nodes as its own county does, so the app's
//! end of the link renames them. A note of whereabouts is signed, and stays as it is.

use harbor_region::{CountyCode, NodeId};

use crate::Mailbox;
use crate::app::{Bulletin, BulletinRequest, Challenge, Foresight, ToApp, ToNode};

impl ToNode {
    /// This packet from an app of one county, for a node of another.
    pub fn across(mut self, from: CountyCode, to: CountyCode) -> Self {
        let rename = |node: &mut NodeId| *node = node.across(from, to);
        match &mut self {
            Self::Attach(attach) => attach.previous.iter_mut().chain([&mut attach.home]).for_each(rename),
            Self::Submit(it) => it.seen_at.iter_mut().chain([&mut it.envelope.to.home]).for_each(rename),
            Self::Untaken(calls) => calls.iter_mut().map(|call| &mut call.desk.home).for_each(rename),
            Self::Admit { to: Mailbox { home, .. }, .. }
            | Self::AskWay(Mailbox { home, .. })
            | Self::Foresee(Foresight { to: Mailbox { home, .. }, .. })
            | Self::AskEstimate { to_home: home, .. }
            | Self::AskOutlook(home) => rename(home),
            Self::Hello
            | Self::Detach
            | Self::Release(_)
            | Self::Taken(_)
            | Self::NotMine(_)
            | Self::Stale(_)
            | Self::Bulletin(_)
            | Self::AskDesk
            | Self::Register(_)
            | Self::Deposit { .. }
            | Self::Reconsider
            | Self::AskBacklog
            | Self::AskSaved(_)
            | Self::Digest(_)
            | Self::Calls(_)
            | Self::Tag(_)
            | Self::Forgo(_) => {}
        }
        self
    }

    /// It is about a county's own alerts, plans or desks, and so is not for another's gateway.
    pub fn stays_at_home(&self) -> bool {
        matches!(self, Self::Bulletin(_) | Self::Calls(_) | Self::Untaken(_) | Self::Register(_))
            && !matches!(self, Self::Bulletin(BulletinRequest::Follow(_)))
    }
}

impl ToApp {
    /// This packet from a node of one county, for an app of another.
    pub fn across(mut self, from: CountyCode, to: CountyCode) -> Self {
        let rename = |node: &mut NodeId| *node = node.across(from, to);
        match &mut self {
            Self::Deliver(delivery) => rename(&mut delivery.envelope.to.home),
            Self::Challenge(Challenge { node, .. }) | Self::WordOfNote { at: node, .. } => rename(node),
            Self::Desk { to: Some(Mailbox { home, .. }), .. }
            | Self::Departed { to: Mailbox { home, .. }, .. }
            | Self::Way { to: Mailbox { home, .. }, .. }
            | Self::Outlook { to_home: home, .. }
            | Self::Estimate { to_home: home, .. } => rename(home),
            Self::Attached
            | Self::Detached
            | Self::Admitted { .. }
            | Self::Refused { .. }
            | Self::Saved { .. }
            | Self::Resubmit
            | Self::Displaced
            | Self::LaterNote(_)
            | Self::Demoted(_)
            | Self::Bulletin(_)
            | Self::Desk { to: None, .. }
            | Self::Deposit(_)
            | Self::Postponed { .. }
            | Self::Failing
            | Self::Register(_)
            | Self::Backlog { .. }
            | Self::Pass(_)
            | Self::SealedStamp(_)
            | Self::Lacks(_)
            | Self::Holding { .. }
            | Self::Leave(_)
            | Self::Calls(_) => {}
        }
        self
    }

    /// An app believes it only from a gateway of its own county.
    pub fn stays_at_home(&self) -> bool {
        matches!(
            self,
            Self::Bulletin(_) | Self::Calls(_) | Self::Pass(_) | Self::Register(_) | Self::Leave(_)
        ) && !matches!(self, Self::Bulletin(Bulletin::Afar(..)))
    }
}
