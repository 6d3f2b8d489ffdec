//! What a run comes to, in one sentence that claims no more than is true.

use std::fmt;

use harbor_bundle::Class;

use crate::{Report, Sort};

/// Where more than one applies, the first is given.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Broken,
    /// This many modems passed their duty allowance.
    OverDuty(u64),
    Unfinished(Unfinished),
    /// This many emergencies and calls waited for over a minute with a way open.
    Stalled(u64),
    OverLimit,
    /// The promises allow a message to wait, be refused or expire. Its sender may not see it so.
    Unshown(Vec<Unshown>),
    Held,
}

/// The run was stopped before its scenario was over.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unfinished {
    pub ended_s: f64,
    pub due_s: f64,
}

/// Those of one sort that no recipient saw. An alert counts once for each resident. Bulk that was refused is not counted, nor anything oversize.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unshown {
    pub sort: Sort,
    pub count: u64,
    pub of: u64,
}

impl Report {
    pub fn verdict(&self) -> Verdict {
        match self.unfinished {
            _ if !self.broken.is_empty() => Verdict::Broken,
            _ if self.over_duty > 0 => Verdict::OverDuty(self.over_duty),
            Some(unfinished) => Verdict::Unfinished(unfinished),
            None if let Some(stalled) = &self.stalled => Verdict::Stalled(stalled.count),
            None if !self.exceeded().is_empty() => Verdict::OverLimit,
            None if !self.figures.unshown.is_empty() => Verdict::Unshown(self.figures.unshown.clone()),
            None => Verdict::Held,
        }
    }
}

impl Verdict {
    /// For scripts.
    pub fn word(&self) -> &'static str {
        match self {
            Self::Broken => "broken",
            Self::OverDuty(_) => "over_duty",
            Self::Unfinished(_) => "unfinished",
            Self::Stalled(_) => "stalled",
            Self::OverLimit => "over_limit",
            Self::Unshown(_) => "unshown",
            Self::Held => "held",
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Broken => f.write_str("FAILED: a promise was broken."),
            Self::OverDuty(1) => f.write_str("FAILED: a modem passed its duty allowance."),
            Self::OverDuty(count) => write!(f, "FAILED: {count} modems passed their duty allowance."),
            Self::Unfinished(Unfinished { ended_s, due_s }) => {
                write!(
                    f,
                    "UNFINISHED: the run was stopped at {ended_s:.1} s of {due_s:.1} s, so it proves nothing."
                )
            }
            Self::Stalled(count) => {
                write!(
                    f,
                    "FAILED: {count} of the emergencies and calls waited for over a minute with a way open."
                )
            }
            Self::OverLimit => f.write_str("FAILED: a figure is over its limit."),
            Self::Unshown(classes) => {
                let classes = Vec::from_iter(classes.iter().map(Unshown::to_string));
                write!(f, "NEVER SHOWN: {}.", classes.join(", "))
            }
            Self::Held => f.write_str("Every promise held."),
        }
    }
}

impl fmt::Display for Unshown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let noun = match self.sort {
            Sort::Call | Sort::Answer => "calls",
            Sort::Alert => "alerts to a resident",
            Sort::Message(Class::Emergency) => "emergencies",
            Sort::Message(Class::Normal) => "texts",
            Sort::Message(Class::Bulk) => "bulk messages",
        };
        write!(f, "{} of {} {noun}", self.count, self.of)
    }
}
