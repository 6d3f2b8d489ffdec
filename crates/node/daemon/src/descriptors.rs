//! Shares out the files that the process may open, so that no crowd takes those of the store and the links.

use harbor_phone_access::Pages;

/// A shelter of 5,000, with room for the connections that its phones have given up.
const MOST_APPS: usize = 8192;
/// For the store's files, the links and the modems. Under a low limit they have half of it.
const KEPT: usize = 1024;
const APPS_TO_PORCH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Descriptors {
    pub apps: usize,
    pub pages: usize,
}

impl Descriptors {
    /// Raises the limit as far as is wanted and allowed.
    pub fn claim() -> Self {
        let wanted = KEPT + MOST_APPS + Pages::MOST_DESCRIPTORS;
        let limit = rlimit::increase_nofile_limit(wanted as u64).or_else(|error| {
            tracing::warn!(%error, "cannot raise the limit on open files");
            rlimit::Resource::NOFILE.get_soft()
        });
        let shares = Self::within(limit.map_or(wanted, |limit| limit.min(wanted as u64) as usize));
        if shares.apps < MOST_APPS {
            tracing::warn!(apps = shares.apps, "the limit on open files leaves room for only so many apps");
        }
        shares
    }

    /// For connections that find every app's seat taken, until they have said what they want. They are of those kept.
    pub fn porch(self) -> usize {
        self.apps.div_ceil(APPS_TO_PORCH)
    }

    fn within(limit: usize) -> Self {
        let free = limit - KEPT.min(limit / 2);
        let apps = MOST_APPS.min(free * 2 / 3);
        Self { apps, pages: free - apps }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_leaves_descriptors_to_the_store_under_any_limit() {
        for limit in [100, 1024, 4096, 10_000] {
            let Descriptors { apps, pages } = Descriptors::within(limit);
            assert!(apps > pages / 2 && pages > 0 && limit - apps - pages >= KEPT.min(limit / 2));
        }
        let whole = Descriptors { apps: MOST_APPS, pages: Pages::MOST_DESCRIPTORS };
        assert_eq!(Descriptors::within(KEPT + whole.apps + whole.pages), whole);
    }
}
