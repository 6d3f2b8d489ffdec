//! Tells a script that has started the app when the mail that was waiting has all come. Only the gateway knows that:
//! a photo may take minutes, or wait its turn behind other residents'.

use harbor_bundle::app::ToNode;
use harbor_client::Client;

use super::{Engine, Order};

/// On this attachment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Collection {
    #[default]
    Open,
    Asked,
    Done,
}

impl Engine {
    /// True if the gateway has said that it has no more. Otherwise it is asked again.
    pub(super) fn collect(&mut self) -> bool {
        if self.held.collection == Collection::Open && self.network.gateway().is_some() {
            self.held.collection = Collection::Asked;
            self.orders.push_back(Order::Send(ToNode::AskBacklog));
        }
        let has_all_calls = self.left.is_any() || self.client.as_ref().is_none_or(Client::has_all_calls);
        self.held.collection == Collection::Done && has_all_calls
    }

    /// What the app leaves unanswered on purpose stays with the gateway, and so may what is behind it.
    pub(super) fn hear_backlog(&mut self, unanswered: u32, waiting: u32) {
        if self.held.collection != Collection::Asked {
            return;
        }
        let is_all_here = unanswered as usize <= self.held.deliveries() && (waiting == 0 || unanswered > 0);
        let is_done =
            is_all_here && !self.held.awaits_plan() && !self.held.awaits_roster() || self.left.is_any();
        self.held.collection = if is_done { Collection::Done } else { Collection::Open };
    }
}
