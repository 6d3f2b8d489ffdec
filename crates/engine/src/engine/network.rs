//! The network line: what the node says that it can do now, in a resident's words.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_client::Event;
use harbor_region::NodeId;

use super::Region;
use crate::api::{Pace, Reach};

/// More conversations than a resident has open at once.
const MOST_WATCHED: usize = 8;

#[derive(Default)]
pub struct Network {
    gateway: Option<NodeId>,
    /// The homes of the conversations that were opened last.
    watched: VecDeque<NodeId>,
    outlooks: BTreeMap<NodeId, Outlook>,
}

impl Network {
    pub fn gateway(&self) -> Option<NodeId> {
        self.gateway
    }

    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::Attached { node } => self.gateway = Some(node),
            Event::Detached => self.detach(),
            Event::Outlook { to_home, outlook } => _ = self.outlooks.insert(to_home, outlook),
            _ => {}
        }
    }

    pub fn detach(&mut self) {
        self.gateway = None;
        self.outlooks.clear();
    }

    /// True if it was not watched already.
    pub fn watch(&mut self, home: NodeId) -> bool {
        let is_new = !self.watched.contains(&home);
        self.watched.retain(|&other| other != home);
        self.watched.push_front(home);
        self.watched.truncate(MOST_WATCHED);
        is_new
    }

    pub fn homes_of_interest(&self, region: &Region) -> BTreeSet<NodeId> {
        let furthest = self.gateway.and_then(|here| region.furthest_from(here));
        region
            .desks()
            .map(|(_, desk)| desk.home)
            .chain(self.watched.iter().copied())
            .chain(furthest)
            .collect()
    }

    /// The line for the whole region, and one for each watched home.
    pub fn describe(&self, region: &Region) -> (Reach, BTreeMap<String, Reach>) {
        let line = |homes: &[NodeId]| {
            let outlooks: Vec<_> = homes.iter().filter_map(|home| self.outlooks.get(home).copied()).collect();
            self.gateway.map_or_else(offline, |_| summarise(&outlooks, region.has_windows()))
        };
        let each = self.watched.iter().map(|&home| (region.node_name(home), line(&[home])));
        (line(&Vec::from_iter(self.homes_of_interest(region))), each.collect())
    }
}

fn offline() -> Reach {
    Reach { pace: Pace::Offline, text: "No gateway in reach: messages wait on this device".into() }
}

/// A node doesn't say whether a slow path is a radio or a planned window, so with windows it may be either.
fn summarise(outlooks: &[Outlook], has_windows: bool) -> Reach {
    let wait = |outlook: &Outlook| if let Outlook::Slow { wait, .. } = *outlook { Some(wait) } else { None };
    let (is_any_fast, is_any_cut) = (outlooks.contains(&Outlook::Fast), outlooks.contains(&Outlook::NoPath));
    let (pace, text) = match outlooks.iter().filter_map(wait).max() {
        Some(wait) => {
            let means = if has_windows { "Radio or scheduled link" } else { "Radio" };
            let scope = if is_any_fast { " to some places" } else { "" };
            (Pace::Slow, format!("{means} only{scope}: texts take {}", roughly(wait)))
        }
        None if is_any_cut && is_any_fast => {
            (Pace::NoPath, "Some places are cut off: messages to them wait".into())
        }
        None if is_any_cut => (Pace::NoPath, "No path now: messages wait at the gateway".into()),
        None if is_any_fast => (Pace::Fast, "Connected: messages arrive in seconds".into()),
        None => (Pace::Unknown, "Connected to a gateway".into()),
    };
    Reach { pace, text }
}

fn roughly(wait: Duration) -> String {
    match wait.as_secs().saturating_add(30) / 60 {
        0 => "under a minute".into(),
        1 => "about a minute".into(),
        minutes @ 2..10 => format!("about {minutes} minutes"),
        minutes @ 10..90 => format!("about {} minutes", (minutes + 2) / 5 * 5),
        minutes => format!("about {} hours", (minutes + 30) / 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow(wait_s: u64) -> Outlook {
        Outlook::Slow { wait: Duration::from_secs(wait_s), is_last_mile: false }
    }

    #[test]
    fn the_line_tells_the_worst_that_the_node_knows() {
        for (outlooks, text) in [
            (&[Outlook::Fast][..], "Connected: messages arrive in seconds"),
            (&[slow(5), slow(1190)], "Radio only: texts take about 20 minutes"),
            (&[Outlook::Fast, slow(10)], "Radio only to some places: texts take under a minute"),
            (&[slow(7000), Outlook::NoPath], "Radio only: texts take about 2 hours"),
            (&[Outlook::Fast, Outlook::NoPath], "Some places are cut off: messages to them wait"),
            (&[Outlook::NoPath], "No path now: messages wait at the gateway"),
        ] {
            assert_eq!(summarise(outlooks, false).text, text);
        }
    }
}
