//! Each border's state, and what waits to cross it.

use harbor_region::{County, Plan};
use harbor_status::{BorderState, border_words};

use super::Sighting;
use crate::watch::Answer;

pub struct Border<'a> {
    pub county: &'a str,
    pub state: BorderState,
    pub waiting: u64,
}

impl<'a> Border<'a> {
    /// A border is as good as any gateway knows it to be.
    pub(super) fn all(plan: &'a Plan, earlier: &[Plan], answers: &[Answer], nodes: &[Sighting]) -> Vec<Self> {
        let reports = nodes.iter().filter_map(|node| {
            let record = node.record?;
            Some((record, [plan].into_iter().chain(earlier).find(|it| it.serial as u32 == record.plan)?))
        });
        let backlogs = Vec::from_iter(reports.flat_map(|(record, running)| {
            let told = record.backlogs.into_iter().filter(|it| it.1 > 0);
            told.filter_map(|(row, count)| {
                Some((running.region.counties().get(usize::from(row))?.code, count))
            })
        }));
        let region = &plan.region;
        let border = |county: &'a County| {
            let is_joined = |node| {
                region.links.iter().any(|it| [it.a, it.b].contains(&node))
                    || region.channels.iter().any(|it| it.members.contains(&node))
            };
            let guests = region
                .guests()
                .iter()
                .filter(|it| it.name.county() == Some(county.code) && is_joined(it.node));
            let is_served = guests.clone().any(|it| !region.node(it.node).revoked);
            let said = answers.iter().filter(|it| it.node(plan).is_some()).flat_map(|it| &it.borders);
            let best = said
                .filter(|it| is_served && it.0 == county.code)
                .map(|it| it.1)
                .max()
                .unwrap_or(BorderState::Down);
            let waiting = backlogs.iter().filter(|it| it.0 == county.code).map(|it| u64::from(it.1)).sum();
            (guests.count() > 0).then_some(Self { county: &county.name, state: best, waiting })
        };
        region.counties().iter().filter_map(border).collect()
    }

    pub fn is_down(&self) -> bool {
        self.state == BorderState::Down
    }

    pub fn state_words(&self) -> &'static str {
        border_words(self.state)
    }
}
