//! What an alert says.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Area, Details, LARGEST_BYTES, Sections, Source};

/// A longer emergency is kept current by updates, which show that somebody still means it.
pub const LONGEST_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
/// The length that BCP 47 asks programs to allow.
const LONGEST_LANGUAGE_BYTES: usize = 35;

/// `T` is a text. Nodes pack each one for the air, and the signature covers the plain ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert<T = String> {
    /// The start of the signer's key.
    pub signer: [u8; 2],
    /// Unix time. It rises with each alert of one thread.
    pub issued_s: u32,
    /// How long before this the thread's first alert was issued.
    pub revises_s: u32,
    /// How long nodes keep it: at least until it and all that it replaces have expired.
    pub kept_s: u32,
    /// `None` cancels the thread.
    pub warning: Option<Warning<T>>,
    /// [`Self::encode`] leaves these out of an alert that has none.
    #[serde(skip)]
    pub extras: Extras,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras {
    /// Its signer knew of a clock that was this far ahead of its date, so it may have been issued that much later.
    pub doubt_s: u32,
    /// Its lifetime counts from this long before its date. So it can end at a given time, although its date must follow
    /// the thread's last, and no age can end it sooner, although that date may be fast.
    pub lead_s: u32,
    /// No node is in two of them. Each later alert of the thread repeats them, for whoever missed this one.
    pub sequels: Vec<Sequel>,
    /// Each later alert of the thread repeats it too, unless it has its own.
    pub source: Option<Source>,
    /// The start of the key that began its [line](crate::Line), unless that is its signer's.
    #[serde(skip)]
    pub origin: Option<[u8; 8]>,
    /// The date that it first had, if this is only its signer's new date for it.
    #[serde(skip)]
    pub first_dated_s: Option<u32>,
    /// Its signer's app could not tell the time, so it may be older than its date or have ended already.
    #[serde(skip)]
    pub is_time_unsure: bool,
    /// What a later release has added.
    #[serde(skip)]
    pub unread: Sections,
}

/// For some whom a thread no longer warns, the warning has not ended, but goes on in another line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    pub area: Area,
    /// That thread, and the earliest date that its alert for them can have.
    pub begun_s: u32,
    pub issued_s: u32,
    /// Unix time. They keep the old warning until that alert comes, or until then.
    pub expires_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning<T = String> {
    pub lifetime_s: u32,
    /// A drill, which apps mark as one.
    pub is_test: bool,
    pub area: Area,
    /// The first is for readers who have none of the languages.
    pub wordings: Vec<Wording<T>>,
    #[serde(skip)]
    pub details: Details,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wording<T = String> {
    /// A BCP 47 tag, or empty if it is not known.
    pub language: String,
    pub text: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AlertError {
    #[error("this is not an alert of a version that this program reads")]
    Malformed,
    #[error("the alert is not signed by a key that the plan names as an alerter")]
    Signature,
    #[error("an alert may have at most {LARGEST_BYTES} bytes, in all of its languages together")]
    TooLarge,
    #[error("an alert needs a text in each of its languages")]
    NoText,
    #[error("a language is given as a tag such as en or pt-BR, and only once")]
    Language,
    #[error("an alert lasts from 1 second to {} days", LONGEST_LIFETIME.as_secs() / 86_400)]
    Lifetime,
}

impl<T> Alert<T> {
    /// The same alert with each text in another form.
    pub fn convert<U>(self, mut convert: impl FnMut(T) -> Option<U>) -> Option<Alert<U>> {
        let Self { signer, issued_s, revises_s, kept_s, warning, extras } = self;
        let warning = match warning {
            Some(Warning { lifetime_s, is_test, area, wordings, details }) => {
                let each = |Wording { language, text }| Some(Wording { language, text: convert(text)? });
                let wordings = wordings.into_iter().map(each).collect::<Option<_>>()?;
                Some(Warning { lifetime_s, is_test, area, wordings, details })
            }
            None => None,
        };
        Some(Alert { signer, issued_s, revises_s, kept_s, warning, extras })
    }

    /// The Unix time from which its lifetime counts.
    pub fn start_s(&self) -> u32 {
        self.issued_s.saturating_sub(self.extras.lead_s)
    }

    /// Within a thread, this is the same for all signings of one version.
    pub fn first_dated_s(&self) -> u32 {
        self.extras.first_dated_s.unwrap_or(self.issued_s)
    }
}

impl Alert {
    pub(crate) fn check(&self) -> Result<(), AlertError> {
        let require = |holds: bool, error| holds.then_some(()).ok_or(error);
        require(self.revises_s <= self.issued_s, AlertError::Malformed)?;
        require(u64::from(self.kept_s) <= LONGEST_LIFETIME.as_secs(), AlertError::Lifetime)?;
        let Some(Warning { lifetime_s, wordings, .. }) = &self.warning else { return Ok(()) };
        require((1..=self.kept_s).contains(lifetime_s), AlertError::Lifetime)?;
        require(!wordings.is_empty(), AlertError::NoText)?;
        wordings.iter().enumerate().try_for_each(|(place, Wording { language, text })| {
            let is_tag = language.len() <= LONGEST_LANGUAGE_BYTES
                && language.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            let is_repeated =
                wordings[..place].iter().any(|other| other.language.eq_ignore_ascii_case(language));
            require(is_tag && !is_repeated, AlertError::Language)?;
            require(!text.trim().is_empty(), AlertError::NoText)
        })
    }
}
