//! What a timeline's alerts say, and which of them an app would refuse.

use std::time::Duration;

use harbor_alert::{Area, Details, THREADS_EACH, Warning, Wording};

use crate::{Notice, ResidentId};

const LIFETIME: Duration = Duration::from_hours(24);
/// With its signature, an alert with this much text is within [`harbor_alert::LARGEST_BYTES`].
const LARGEST_TEXT_BYTES: usize = harbor_alert::LARGEST_BYTES - 200;

impl Notice {
    pub fn warning(&self) -> Warning {
        let wordings = vec![Wording { language: String::new(), text: self.text.clone() }];
        let (area, details) = (Area::default(), Details::default());
        Warning { lifetime_s: LIFETIME.as_secs() as u32, is_test: false, area, wordings, details }
    }
}

/// The alerts that are in force, each with its author and its end.
#[derive(Default)]
pub(crate) struct Current(Vec<(ResidentId, Duration)>);

impl Current {
    pub fn add(&mut self, at: Duration, alert: &Notice) -> Result<(), String> {
        if alert.text.trim().is_empty() || alert.text.len() > LARGEST_TEXT_BYTES {
            return Err(format!(
                "an alert's text must have some words, and at most {LARGEST_TEXT_BYTES} bytes"
            ));
        }
        self.0.retain(|&(_, end)| at <= end);
        self.0.push((alert.from, at + LIFETIME));
        match self.0.iter().filter(|(from, _)| *from == alert.from).count() > THREADS_EACH {
            true => Err(format!("a desk may have {THREADS_EACH} alerts in force, and each lasts 24 hours")),
            false => Ok(()),
        }
    }
}
