//! What the link needs of the engine, to find a gateway and to call there.

mod pleas;

use std::sync::Arc;
use std::time::Duration;

use harbor_region::{NodeId, Plan};

use super::Engine;
use crate::api::Problem;
use crate::link::{Book, Connectivity};

/// The memo that holds the book. Its number is the format's version.
const BOOK_KEY: &str = "gateways.1";

impl Engine {
    pub(crate) fn has_unsaved_emergency(&self) -> bool {
        self.client.as_ref().is_some_and(harbor_client::Client::has_unsaved_emergency)
    }

    /// `None` while there is no client to attach.
    pub(crate) fn bearings(&self) -> Option<(&Arc<Plan>, NodeId, &Book)> {
        let client = self.client.as_ref().filter(|client| !client.is_displaced())?;
        Some((&self.region.as_ref()?.plan, client.card().home, &self.book))
    }

    pub(crate) fn plan(&self) -> Option<&Arc<Plan>> {
        Some(&self.region.as_ref()?.plan)
    }

    /// Such a gateway has no plan and no alerts for this app.
    pub(super) fn is_at_host(&self) -> bool {
        self.network.gateway().is_some_and(NodeId::is_abroad)
    }

    pub(crate) fn connectivity(&self) -> Connectivity {
        self.viewer().map_or(Connectivity::Unknown, |(me, region)| self.network.connectivity(region, me.home))
    }

    /// The age of the resident's latest call or emergency that nobody has confirmed. A dispatcher's replies often
    /// wait for a phone that is off, and are no reason to leave the calls at their gateway.
    pub fn emergency_waited(&self) -> Option<Duration> {
        let written_ms = self.store.latest_unconfirmed_emergency_ms().ok()?.filter(|_| !self.is_desk())?;
        Some(self.store.time_since(written_ms))
    }

    pub(crate) fn memo(&self, key: &str) -> Option<String> {
        self.store.memos_from(key).ok()?.into_iter().find(|(found, _)| found == key).map(|(_, text)| text)
    }

    /// It may be of any size.
    pub(crate) fn set_memo(&self, key: &str, text: &str) -> Result<(), Problem> {
        self.store.set_own_memo(key, text)
    }

    pub(crate) fn revise_book(&mut self, change: impl FnOnce(&mut Book, &Plan)) {
        let (before, Some(region)) = (self.book.clone(), &self.region) else { return };
        change(&mut self.book, &region.plan);
        // The book only saves time, so a full disk must not stop the link.
        if self.book != before
            && let Ok(text) = serde_json::to_string(&self.book)
        {
            let _ = self.store.set_memo(BOOK_KEY, &text);
        }
    }

    pub(super) fn load_book(&mut self) {
        let text = self.store.memos().ok().and_then(|mut memos| memos.remove(BOOK_KEY));
        self.book = text.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default();
    }

    pub(super) fn add_gateway(&mut self, address: &str) -> Result<(), Problem> {
        let mut outcome = Err(Problem::invalid("the app needs the region's signed plan first"));
        self.revise_book(|book, _| outcome = book.add_typed(address));
        outcome
    }
}
