//! What befell each bundle, so that the verdict excuses only a message that a fault really touched.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_scenario::MessageId;
use harbor_sim::HOP;

use crate::audit::Name;

/// The history's times are rounded to this.
const GRAIN: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Trail {
    /// Each `Saved` that a node has said.
    pub saved: BTreeSet<(Duration, Name)>,
    /// When a caller was told of one.
    pub saved_calls: Vec<(MessageId, Duration)>,
    /// In the custody of a disk that was damaged or destroyed, or forged on the way to an app.
    pub harmed: BTreeSet<Name>,
    /// Given up by their senders, who may have left before a node had what took their place.
    pub released: BTreeSet<Name>,
    /// When each was last handed to an app.
    pub delivered: BTreeMap<Name, Duration>,
}

impl Trail {
    /// The bundles that an acceptance at this time may have been for. Only a node's word of that moment leads to one.
    pub fn bundles(&self, accepted: Duration) -> impl Iterator<Item = Name> + '_ {
        let said = accepted.saturating_sub(HOP);
        let span = (said.saturating_sub(GRAIN), Name::default())..=(said + GRAIN, [u8::MAX; 4]);
        self.saved.range(span).map(|&(_, bundle)| bundle)
    }

    pub fn is_harmed(&self, accepted: Duration) -> bool {
        self.bundles(accepted).any(|bundle| self.harmed.contains(&bundle))
    }

    pub fn is_released(&self, accepted: Duration) -> bool {
        self.bundles(accepted).any(|bundle| self.released.contains(&bundle))
    }

    pub fn is_delivered_since(&self, accepted: Duration, since: Duration) -> bool {
        self.bundles(accepted).any(|bundle| self.delivered.get(&bundle).is_some_and(|&at| at + HOP >= since))
    }
}
