//! The client's words for triage, and the interface's.

use harbor_client as client;

use crate::api::{Act, Call, CrewStep, Deed, Mark, Need, Rank};

/// For two enums that have the same variants.
macro_rules! alike {
    ($name:ident: $($variant:ident),+) => {
        impl From<client::$name> for $name {
            fn from(it: client::$name) -> Self {
                match it { $(client::$name::$variant => Self::$variant),+ }
            }
        }

        impl From<$name> for client::$name {
            fn from(it: $name) -> Self {
                match it { $($name::$variant => Self::$variant),+ }
            }
        }
    };
}

alike!(Mark: New, Taken, Closed);
alike!(Need: Life, Medicine, Supplies, Transport, Information);
alike!(Rank: Life, Usual, Lesser);
alike!(CrewStep: Sent, OnTheWay, Done);

impl From<client::Act> for Act {
    fn from(act: client::Act) -> Self {
        match act {
            client::Act::Marked(mark) => Self::Mark { mark: mark.into() },
            client::Act::Ranked(rank) => Self::Rank { rank: rank.into() },
            client::Act::Noted(text) => Self::Note { text },
            client::Act::Crew(step, name) => Self::Crew { step: step.into(), name },
        }
    }
}

impl Rank {
    /// A call with no choice may be as urgent as any, so it stands above those that can wait.
    pub(crate) fn of(need: Option<Need>) -> Self {
        match need {
            Some(Need::Life) => Self::Life,
            None => Self::Usual,
            Some(_) => Self::Lesser,
        }
    }
}

impl Call {
    /// Adds a line to the log, unless that has it. Every desk that has the same lines has the same rank.
    pub(crate) fn note(&mut self, deed: Deed) {
        if !self.log.contains(&deed) {
            self.log.push(deed);
            self.log.sort_by_key(|deed| (deed.at_ms, deed.order));
        }
        let ranks = self.log.iter().filter_map(|deed| match deed.act {
            Act::Rank { rank } => Some((std::cmp::Reverse(deed.order), rank)),
            _ => None,
        });
        self.rank = ranks.min().map_or(Rank::of(self.need), |(_, rank)| rank);
    }
}
