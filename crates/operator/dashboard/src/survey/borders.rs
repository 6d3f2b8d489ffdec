//! Each border's state, and what waits to cross it.

use std::time::Duration;

use harbor_draw::words;
use harbor_region::{County, Plan};
use harbor_status::{BorderState, border_words};

use super::Sighting;
use crate::watch::Answer;

/// A radio finds a neighbour gone only when it has mail for it. So after this, a border is only known to have been open.
const LATELY: Duration = Duration::from_secs(600);

pub struct Border<'a> {
    pub county: &'a str,
    pub state: BorderState,
    pub waiting: u64,
    /// Since any radio last heard that county.
    silence: Option<Duration>,
}

impl<'a> Border<'a> {
    /// A border is as good as any gateway knows it to be.
    pub(super) fn all(plan: &'a Plan, earlier: &[Plan], answers: &[Answer], nodes: &[Sighting]) -> Vec<Self> {
        let reports = nodes.iter().filter_map(|node| {
            let record = node.record?;
            Some((
                node,
                record,
                [plan].into_iter().chain(earlier).find(|it| it.serial as u32 == record.plan)?,
            ))
        });
        let backlogs = Vec::from_iter(reports.clone().flat_map(|(_, record, running)| {
            let told = record.backlogs.into_iter().filter(|it| it.1 > 0);
            told.filter_map(|(row, count)| {
                Some((running.region.counties().get(usize::from(row))?.code, count))
            })
        }));
        let silences = Vec::from_iter(reports.flat_map(|(node, record, running)| {
            record.silences.into_iter().flatten().filter_map(|(row, ago_s)| {
                let code = running.region.counties().get(usize::from(row))?.code;
                Some((code, node.age? + Duration::from_secs(ago_s.into())))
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
            let silence = silences.iter().filter(|it| it.0 == county.code).map(|it| it.1).min();
            (guests.count() > 0).then_some(Self { county: &county.name, state: best, waiting, silence })
        };
        region.counties().iter().filter_map(border).collect()
    }

    pub fn is_down(&self) -> bool {
        self.state == BorderState::Down
    }

    pub fn is_silent(&self) -> bool {
        self.state == BorderState::Radio && self.silence.is_none_or(|silence| silence > LATELY)
    }

    pub fn state_words(&self) -> String {
        let state = border_words(self.state);
        match self.silence.map(|it| words::span(it.as_secs().max(1) as f64)) {
            _ if self.state != BorderState::Radio => state.into(),
            None => "open by radio in the plan, but not yet heard".into(),
            Some(ago) if self.is_silent() => format!("last heard by radio {ago} ago"),
            Some(ago) => format!("{state}, last heard {ago} ago"),
        }
    }
}
