//! Issuing, updating and cancelling alerts as CAP files say.

use std::collections::BTreeMap;

use harbor_bundle::Instant;

use super::{Engine, area};
use crate::api::{Alert, AlertDraft, CapOrder, Cause, Problem, Shape, Wording};

/// For a file that has no `expires`.
const DEFAULT_LIFETIME_S: i64 = 86_400;
/// The clocks of the tool that wrote a file and of this device may differ by this much.
const CLOCK_SLACK_S: i64 = 300;
/// Starts the key of the memo that gives a CAP message's thread.
const MEMO: &str = "cap.1 ";

impl Engine {
    /// An update takes over the first thread that it refers to, and cancels any others.
    pub(super) fn read_cap(&self, file: &[u8], everywhere: bool) -> Result<CapOrder, Problem> {
        let (_, region) = self.viewer()?;
        let harbor_cap::Message { name, references, warning } =
            harbor_cap::Message::read(file).map_err(Problem::invalid)?;
        let mut known = self.cap_alerts()?;
        let mut order = CapOrder { issued: known.remove(&name), name, ..CapOrder::default() };
        if order.issued.is_some() {
            return Ok(order);
        }
        order.cancels = references.iter().filter_map(|name| known.remove(name)).collect();
        order.cancels.sort_by_key(|alert| alert.thread);
        order.cancels.dedup();
        match warning {
            Some(warning) => {
                let thread = (!order.cancels.is_empty()).then(|| order.cancels.remove(0).thread);
                let now_s = (self.reading.wall - Instant::ZERO).as_secs().cast_signed();
                let draft = draft(now_s, warning, everywhere, &mut order.cautions)?;
                area::resolve(region, &draft.area)?;
                order.draft = Some(AlertDraft { thread, ..draft });
            }
            None if order.cancels.is_empty() => {
                return Err(Problem::new(
                    Cause::NotFound,
                    "this app has issued none of the alerts that the file cancels",
                ));
            }
            None => {}
        }
        Ok(order)
    }

    pub(super) fn issue_cap(&mut self, file: &[u8], everywhere: bool) -> Result<Vec<Alert>, Problem> {
        let CapOrder { name, issued, draft, cancels, .. } = self.read_cap(file, everywhere)?;
        let mut alerts = Vec::from_iter(issued);
        if let Some(draft) = draft {
            alerts.extend(self.issue_alert(draft)?);
        }
        for alert in cancels {
            alerts.extend(self.sign_alert(Some(alert.thread), None)?);
        }
        if let Some(first) = alerts.first() {
            self.store.set_memo(&format!("{MEMO}{name}"), &first.thread.to_string())?;
        }
        Ok(alerts)
    }

    /// The latest alert of each CAP message that this app has issued. Those that it no longer lists are forgotten.
    fn cap_alerts(&self) -> Result<BTreeMap<String, Alert>, Problem> {
        let (own, mut known) = (self.alerts(), BTreeMap::new());
        for (key, thread) in self.store.memos()? {
            let Some(name) = key.strip_prefix(MEMO) else { continue };
            match own.iter().find(|alert| alert.is_own && alert.thread.to_string() == thread) {
                Some(alert) => _ = known.insert(name.to_owned(), alert.clone()),
                None => self.store.set_memo(&key, "")?,
            }
        }
        Ok(known)
    }
}

fn draft(
    now_s: i64,
    warning: harbor_cap::Warning,
    everywhere: bool,
    cautions: &mut Vec<String>,
) -> Result<AlertDraft, Problem> {
    let early_s = warning.effective_s.map_or(0, |effective_s| effective_s - now_s);
    if early_s > CLOCK_SLACK_S {
        let minutes = early_s / 60;
        return Err(Problem::invalid(format_args!(
            "it takes effect only in {minutes} minutes; issue it then"
        )));
    }
    let left_s = warning.expires_s.map_or(DEFAULT_LIFETIME_S, |expires_s| expires_s - now_s);
    if left_s <= 0 {
        let minutes = -left_s / 60;
        return Err(Problem::invalid(format_args!(
            "it expired {minutes} minutes ago, by this machine’s clock"
        )));
    }
    let longest_s = harbor_alert::LONGEST_LIFETIME.as_secs().cast_signed();
    if left_s > longest_s {
        let days = longest_s / 86_400;
        cautions.push(format!("an alert lasts at most {days} days; update it before then"));
    }
    if warning.shapes.is_empty() && !everywhere {
        cautions
            .push("the file gives an area with no polygon or circle, so the whole region is warned".into());
    }
    let shape = |shape| match shape {
        harbor_cap::Shape::Circle { centre, km } => Shape::Circle { centre, km },
        harbor_cap::Shape::Polygon(corners) => Shape::Polygon(corners),
    };
    Ok(AlertDraft {
        thread: None,
        wordings: warning.texts.into_iter().map(|(language, text)| Wording { language, text }).collect(),
        lifetime_s: left_s.min(longest_s) as u32,
        is_test: warning.is_test,
        area: warning.shapes.into_iter().filter(|_| !everywhere).map(shape).collect(),
    })
}
