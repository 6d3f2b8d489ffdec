//! Showing alerts, and issuing them.

use harbor_alert::Warning;
use harbor_bundle::app::BulletinId;
use harbor_client::{AlertStanding, KnownAlert};

use super::{Engine, area};
use crate::api::{Alert, AlertDraft, AlertState, Cause, Flag, Problem, Wording};

/// An alert that has ended is listed for this long after it would have expired.
const LISTED_S: u64 = 86_400;
/// A command whose answer was lost is asked again within this.
const REPEAT_S: u64 = 60;

impl Engine {
    pub(super) fn issue_alert(&mut self, draft: AlertDraft) -> Result<Option<Alert>, Problem> {
        let (now, (client, _)) = (self.now, self.resident()?);
        let is_meant = |it: &KnownAlert| {
            Some(it.number) == draft.thread
                && client.line_begun_at(it.signed.line.begun_s) == Some(it.signed.line)
        };
        if client.alerts(now).any(|it| is_meant(&it) && it.standing == AlertStanding::Cancelled) {
            return Err(Problem::invalid("this alert has been cancelled; to warn again, issue a new one"));
        }
        self.sign_alert(draft.thread, Some(self.warning_of(draft)?))
    }

    pub(super) fn warning_of(&self, draft: AlertDraft) -> Result<Warning, Problem> {
        let AlertDraft { wordings, lifetime_s, is_test, area, details, .. } = draft;
        let area = area::resolve(self.viewer()?.1, &area)?;
        let tidy = |Wording { language, text }| harbor_alert::Wording {
            language: language.trim().into(),
            text: text.trim().into(),
        };
        let wordings = wordings.into_iter().map(tidy).collect();
        Ok(Warning { lifetime_s, is_test, area, wordings, details: details.into() })
    }

    /// With no warning, it cancels the thread. A command that is repeated does nothing more.
    pub(super) fn sign_alert(
        &mut self,
        thread: Option<u32>,
        warning: Option<Warning>,
    ) -> Result<Option<Alert>, Problem> {
        let now = self.now;
        let (wall_s, (client, _)) = (u64::from(self.wall_s()), self.resident()?);
        // The app's own time stands still while it is closed, and the wall clock may have been set, so both must agree.
        let is_same = |KnownAlert { signed, number, standing, age, is_in_question, .. }: &KnownAlert| {
            signed.thread.key == client.card().key
                && !is_in_question
                && thread.is_none_or(|thread| thread == *number)
                && wall_s.abs_diff(signed.issued_s.into()).max(age.as_secs()) < REPEAT_S
                && *standing != AlertStanding::Expired
                && signed.alert().warning == warning
        };
        let repeated = client.alerts(now).find(is_same).map(|alert| alert.signed.id);
        if let Some(id) = repeated {
            return Ok(self.alert_with(id));
        }
        self.take_back_identity()?;
        let (client, _) = self.resident()?;
        for twin in thread.map(|thread| client.twins_of(now, thread)).unwrap_or_default() {
            client.issue_alert(now, Some(twin), warning.clone())?;
        }
        let id = client.issue_alert(now, thread, warning)?.id;
        Ok(self.alert_with(id))
    }

    pub(super) fn alert_with(&self, id: BulletinId) -> Option<Alert> {
        self.alerts().into_iter().find(|alert| alert.id == hex::encode(id.0))
    }

    pub(super) fn mark_alert_read(&mut self, id: &str) -> Result<(), Problem> {
        let now = self.now;
        let (client, _) = self.resident()?;
        let found = client.alerts(now).map(|alert| alert.signed.id).find(|known| hex::encode(known.0) == id);
        client.mark_alert_read(
            now,
            found.ok_or_else(|| Problem::new(Cause::NotFound, "there is no such alert"))?,
        );
        Ok(())
    }

    /// Any that may stand although they have expired, and then the newest first. While the disk has failed, they are the last that were known.
    pub(super) fn alerts(&self) -> Vec<Alert> {
        // An alerter sees each line as it stands, under the number that it was issued with.
        let (mut shown, is_reader) =
            (Vec::<KnownAlert>::new(), !self.client.as_ref().is_some_and(|it| it.is_alerter()));
        for alert in self.client.iter().flat_map(|client| client.alerts(self.now)) {
            match shown.iter_mut().find(|it| is_reader && it.is_twin_of(&alert)) {
                Some(twin) if alert.is_read => (twin.is_read, twin.is_news) = (true, false),
                Some(_) => {}
                None => shown.push(alert),
            }
        }
        let mut alerts = self.describe_alerts(shown.into_iter());
        // To the rules for updates it is an alert like any other.
        for alert in alerts
            .iter_mut()
            .filter(|it| it.state.is_in_force() && it.details.flags.contains(&Flag::AllClear))
        {
            alert.state = AlertState::AllClear;
        }
        alerts.sort_by_key(|alert| !alert.may_stand);
        alerts
    }

    pub(super) fn describe_alerts(&self, known: impl Iterator<Item = KnownAlert>) -> Vec<Alert> {
        let (Some(client), Some(region), Some(me)) = (&self.client, &self.region, self.me) else {
            return self.status.alerts.clone();
        };
        let (wall_s, checked_s) = (u64::from(self.wall_s()), self.alerts_checked_s());
        let describe = |KnownAlert {
                            signed,
                            number,
                            standing,
                            last_warning,
                            age,
                            is_here,
                            is_news,
                            is_read,
                            is_unsaved,
                            stands,
                            may_stand,
                            is_in_question,
                        }| {
            let state = match standing {
                AlertStanding::Current => AlertState::Current,
                AlertStanding::Unsure => AlertState::Unsure,
                AlertStanding::Expired => AlertState::Expired,
                AlertStanding::Cancelled => AlertState::Cancelled,
                AlertStanding::Withdrawn => AlertState::Withdrawn,
            };
            let Warning { lifetime_s, is_test, area, wordings, details } = last_warning?;
            let expires_s = signed.alert().start_s().saturating_add(lifetime_s);
            let is_own = signed.thread.key == me.key;
            // No clock hides one that is young by its age, and the command that has just issued it looks for it here.
            let is_recent =
                wall_s < u64::from(expires_s) + LISTED_S || age.as_secs() < REPEAT_S.max(lifetime_s.into());
            (is_recent || standing.is_in_force()).then_some(())?;
            let signer = region.plan.alert_signers().find(|alerter| alerter.key == signed.thread.key.0);
            let nodes =
                region.plan.region.node_ids().filter(|&node| !area.is_region() && area.contains(node));
            Some(Alert {
                id: hex::encode(signed.id.0),
                thread: number,
                from: signer.map(|alerter| alerter.name.clone()),
                state,
                issued_s: signed.issued_s,
                expires_s: (state != AlertState::Cancelled).then_some(expires_s),
                wordings: wordings
                    .into_iter()
                    .map(|it| Wording { language: it.language, text: it.text })
                    .collect(),
                is_test,
                details: details.into(),
                stands_at: stands.into_iter().map(|node| region.node_name(node)).collect(),
                checked_s: checked_s.map(|at_s| at_s.max(signed.issued_s.min(self.wall_s()))),
                may_stand,
                is_time_unsure: signed.alert().extras.is_time_unsure,
                is_from_former_alerter: region.plan.alerter_left_s(&signed.thread.key.0).is_some(),
                is_in_question,
                nodes: nodes.map(|node| region.node_name(node)).collect(),
                is_here,
                is_news,
                is_read,
                is_own,
                can_revise: client.is_alerter()
                    && client.line_begun_at(signed.line.begun_s) == Some(signed.line)
                    && state != AlertState::Withdrawn,
                is_waiting: is_unsaved,
            })
        };
        let mut alerts = Vec::from_iter(known.filter_map(describe));
        alerts.sort_by_key(|alert| std::cmp::Reverse(alert.issued_s));
        alerts
    }
}
