//! What befell each bundle, so that the verdict excuses only a message that a fault really touched.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use harbor_scenario::MessageId;

use crate::audit::Name;

#[derive(Default)]
pub(crate) struct Trail {
    /// The bundles of each message or call that its sender was told are saved, each with when that first was.
    pub saved: HashMap<MessageId, BTreeMap<Name, Duration>>,
    /// In the custody of a disk that was damaged or destroyed while no mirror had it, or forged on the way to an app.
    pub harmed: BTreeSet<Name>,
    /// Given up by their senders, and not saved again since.
    pub released: BTreeSet<Name>,
    /// When each was last handed to an app.
    pub delivered: BTreeMap<Name, Duration>,
}

impl Trail {
    pub fn first_saved(&self, id: &MessageId) -> Option<Duration> {
        self.saved.get(id)?.values().min().copied()
    }

    /// Whether faults have touched every bundle that was left to carry it. A release alone excuses nothing.
    /// `is_locked` says if a bundle that was saved at that time met a recipient who had lost its key.
    pub fn is_lost_to_faults(&self, id: &MessageId, is_locked: impl Fn(Name, Duration) -> bool) -> bool {
        let is_touched =
            |(&bundle, &at): (&Name, &Duration)| self.harmed.contains(&bundle) || is_locked(bundle, at);
        let Some(bundles) = self.saved.get(id) else { return false };
        let mut kept = bundles.iter().filter(|(bundle, _)| !self.released.contains(*bundle)).peekable();
        kept.peek().is_some() && kept.all(is_touched)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_is_excused_only_if_a_fault_touched_all_that_its_sender_left() {
        let (id, [first, second, another]) = (MessageId::Number(1), [[1; 4], [2; 4], [3; 4]]);
        let is_excused = |harmed: &[Name], released: &[Name]| {
            let saved = [(id.clone(), [first, second].map(|it| (it, Duration::ZERO)).into())].into();
            let [harmed, released] = [harmed, released].map(|names| names.iter().copied().collect());
            Trail { saved, harmed, released, ..Trail::default() }.is_lost_to_faults(&id, |_, _| false)
        };
        assert!(is_excused(&[first, second], &[]) && is_excused(&[second], &[first]));
        assert!(!is_excused(&[first], &[]) && !is_excused(&[another], &[first]));
        assert!(!is_excused(&[first], &[first]) && !is_excused(&[], &[first, second]));
    }
}
