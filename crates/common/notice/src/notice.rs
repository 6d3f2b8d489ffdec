//! What a notice says.

use harbor_region::NoticePoster;
use serde::{Deserialize, Serialize};

/// A place that stays open for longer is posted again, which shows that somebody still means it.
pub const LONGEST_LIFETIME_S: u32 = 7 * 86_400;
/// With these a notice is at most three frames on the air, and a few lines on paper.
const LONGEST_PLACE_BYTES: usize = NoticePoster::LONGEST_PLACE_BYTES;
const LONGEST_HOURS_BYTES: usize = 60;
const LONGEST_TEXT_BYTES: usize = 240;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "ts", derive(ts_rs::TS), ts(rename = "NoticeKind"))]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Water,
    Food,
    Fuel,
    Shelter,
    RoadClosed,
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// Unix time.
    pub posted_s: u32,
    /// It ranks as if it were this much later, so that it replaces a version which a fast clock has dated.
    pub lead_s: u32,
    /// Zero takes its topic down.
    pub lifetime_s: u32,
    pub kind: Kind,
    pub place: String,
    /// The number of a gateway near that place.
    pub near: Option<u16>,
    /// When the place is open, in its poster's words.
    pub hours: String,
    pub text: String,
}

/// A notice replaces any earlier one of its kind for its place, whoever has signed that.
pub type Topic = (Kind, String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoticeError {
    #[error("this is not a notice of a version that this program reads")]
    Malformed,
    #[error("the plan doesn’t let this app post notices for that place")]
    Signature,
    #[error("a notice needs a place")]
    NoPlace,
    #[error(
        "a notice may have {LONGEST_PLACE_BYTES} bytes for its place, {LONGEST_HOURS_BYTES} for its hours and {LONGEST_TEXT_BYTES} for its text"
    )]
    TooLarge,
    #[error("a notice lasts for at most 7 days")]
    Lifetime,
}

/// Neither letter case nor spaces tell two places apart.
pub(crate) fn plain(place: &str) -> String {
    Vec::from_iter(place.split_whitespace()).join(" ").to_lowercase()
}

impl Notice {
    pub fn topic(&self) -> Topic {
        (self.kind, plain(&self.place))
    }

    pub fn expires_s(&self) -> u32 {
        self.posted_s.saturating_add(self.lifetime_s)
    }

    pub(crate) fn check(&self) -> Result<(), NoticeError> {
        let require = |holds: bool, error| holds.then_some(()).ok_or(error);
        require(!self.place.trim().is_empty(), NoticeError::NoPlace)?;
        require(self.lifetime_s <= LONGEST_LIFETIME_S, NoticeError::Lifetime)?;
        let limits = [
            (&self.place, LONGEST_PLACE_BYTES),
            (&self.hours, LONGEST_HOURS_BYTES),
            (&self.text, LONGEST_TEXT_BYTES),
        ];
        require(limits.iter().all(|(text, most)| text.len() <= *most), NoticeError::TooLarge)
    }
}
