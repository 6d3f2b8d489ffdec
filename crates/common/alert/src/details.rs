//! What a warning says besides its words. Apps put these in their readers' own languages.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    /// The Unix time at which the danger begins, if that is after the alert was written.
    pub onset_s: Option<u32>,
    pub flags: BTreeSet<Flag>,
    /// For each wording in turn, the name of the danger, unless its text has that.
    pub events: Vec<String>,
}

/// CAP's words for what to do, how soon, how bad and how sure. An alert with none is of a danger that is here or near.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flag {
    AllClear,
    Evacuate,
    Shelter,
    Prepare,
    Execute,
    Avoid,
    Monitor,
    NoAction,
    Future,
    Past,
    Extreme,
    Severe,
    Moderate,
    Minor,
    Possible,
    Unlikely,
}

impl Details {
    /// Its words say that a danger is over. It takes a warning's place as any update does, and warns nobody.
    pub fn is_all_clear(&self) -> bool {
        self.flags.contains(&Flag::AllClear)
    }
}
