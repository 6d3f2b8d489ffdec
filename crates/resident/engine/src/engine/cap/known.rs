//! What the alerts that this app has say of CAP files.

use harbor_alert::Source;
use harbor_client::{AlertStanding, Client, KnownAlert};

use super::history::{Record, short};
use super::steps::Standing;
use crate::api::{Alert, Problem};
use crate::engine::{Engine, Region};

impl Engine {
    /// One that may have been in force then still may be, unless its age has ended it.
    pub(super) fn alerts_at(&self, passed_s: i64) -> Vec<Alert> {
        let doubt = |known: KnownAlert| {
            let alert = known.signed.alert();
            let may_last = alert.warning.as_ref().is_some_and(|it| {
                known.age.as_secs() < it.lifetime_s.into()
                    && passed_s < i64::from(alert.start_s()) + i64::from(it.lifetime_s)
            });
            let is_unsure = known.standing == AlertStanding::Expired && may_last;
            KnownAlert { standing: if is_unsure { AlertStanding::Unsure } else { known.standing }, ..known }
        };
        self.describe_alerts(self.revisable().map(doubt))
    }

    /// Those of every alerter whom the plan lists.
    pub(super) fn revisable(&self) -> impl Iterator<Item = KnownAlert> {
        self.client.iter().flat_map(|client| {
            client.alerts(self.now).filter(|KnownAlert { signed, standing, .. }| {
                *standing != AlertStanding::Withdrawn
                    && client.line_begun_at(signed.line.begun_s) == Some(signed.line)
            })
        })
    }

    pub(super) fn ensure_within_reach(&self, message: &Record) -> Result<(), Problem> {
        let is_named = |it: Source| {
            message.references.iter().chain([&message.name]).any(|name| short(name).id == it.name)
        };
        let is_out_of_reach = |client: &Client<_>| {
            client.alerts(self.now).any(|KnownAlert { signed, standing, .. }| {
                standing.is_in_force()
                    && client.line_begun_at(signed.line.begun_s) != Some(signed.line)
                    && signed.alert().extras.source.is_some_and(is_named)
            })
        };
        match self.client.iter().any(is_out_of_reach) {
            true => Err(Problem::invalid(
                "it is about a colleague’s alert that has the same number as another, as both began in one second; that colleague must open it",
            )),
            false => Ok(()),
        }
    }

    /// The alert that stands for an earlier reading of the same message, if that was issued.
    pub(super) fn outcome_of(
        &self,
        before: &Record,
        message: &Record,
        alerts: &[Alert],
    ) -> Result<Option<Alert>, Problem> {
        // A crash may have kept the memo, and not the alert.
        let outcome = before.outcome.filter(|&(thread, issued_s)| self.has_signed(thread, issued_s));
        let Some((thread, _)) = outcome else { return Ok(None) };
        let listed = alerts.iter().find(|alert| alert.thread == thread);
        // A block may take effect long after the first has ended.
        if listed.is_none() && message.early_blocks >= before.early_blocks {
            return Err(Problem::invalid("it has been issued already, and that alert has ended"));
        }
        if before.texts.is_some() && before.texts != message.texts {
            return Err(Problem::invalid(
                "a file with this identifier and <sent>, but other words, has been issued; a correction needs a later <sent>",
            ));
        }
        Ok(listed.cloned())
    }

    /// The memo of the same message, put right by the alerts that carry it. Those may be a colleague's.
    pub(super) fn earlier_reading(&self, memo: Record, message: &Record) -> Record {
        let carrier = |it: KnownAlert| {
            let source = it.signed.alert().extras.source?;
            let is_same = source.file() == Some(short(&message.name))
                && it.last_warning.as_ref().is_none_or(|it| it.is_test == message.is_test);
            is_same.then_some((it, source))
        };
        let carriers = self.revisable().filter_map(carrier);
        match carriers.min_by_key(|(it, source)| (source.early_blocks, !it.standing.is_in_force())) {
            Some((it, Source { texts, early_blocks, .. })) => {
                let outcome = Some((it.number, it.signed.issued_s));
                Record { outcome, texts, early_blocks: early_blocks.into(), ..memo }
            }
            None => memo,
        }
    }

    /// Whether an alerter has sent this very file to the whole region.
    pub(super) fn was_overruled(&self, message: &Record) -> bool {
        let mut sources =
            self.client.iter().flat_map(|it| it.valid_alerts()).filter_map(|it| it.alert().extras.source);
        sources.any(|source| {
            source.file() == Some(short(&message.name))
                && source.dossier().is_some_and(|it| it.is_overruled && it.is_test == message.is_test)
        })
    }

    pub(super) fn told_messages(&self) -> Result<Vec<harbor_alert::Message>, Problem> {
        let alerts = self.client.as_ref().map(|client| client.valid_alerts()).unwrap_or_default();
        Ok(harbor_alert::Message::told_by(&alerts, &self.viewer()?.1.warnable().collect()))
    }

    /// Those in the dossiers of this app's own alerts.
    pub(super) fn published_messages(&self) -> Result<Vec<harbor_alert::Message>, Problem> {
        let (me, region) = self.viewer()?;
        let (alerts, all) =
            (self.client.iter().flat_map(|it| it.valid_alerts()), region.warnable().collect());
        let own = alerts.filter(|it| it.thread.key == me.key).filter_map(|it| it.dossier());
        Ok(own.flat_map(|it| it.messages(&all)).collect())
    }

    /// An alert with no dossier doesn't give its message's area, so that is taken to be where its alerts are.
    pub(super) fn earlier_releases_messages(&self, region: &Region) -> Vec<harbor_alert::Message> {
        let (all, mut messages) = (region.warnable().collect(), Vec::<harbor_alert::Message>::new());
        let message = |KnownAlert { signed, last_warning, .. }| {
            let (source, warning) = (signed.alert().extras.source?, last_warning?);
            source.message(warning.is_test, warning.area.among(&all)).filter(|_| source.dossier().is_none())
        };
        for message in self.revisable().filter_map(message) {
            match messages.iter_mut().find(|it| it.name == message.name) {
                Some(same) => same.nodes.get_or_insert_default().extend(message.nodes.into_iter().flatten()),
                None => messages.push(message),
            }
        }
        messages
    }

    /// Whether the thread has a version of at least this date.
    fn has_signed(&self, thread: u32, issued_s: u32) -> bool {
        let mut all = self.client.iter().flat_map(|client| client.valid_alerts());
        all.any(|it| it.line.begun_s == thread && it.issued_s >= issued_s)
            || self.revisable().any(|it| (it.number, it.signed.issued_s) == (thread, issued_s))
    }

    /// The oldest thread first.
    pub(super) fn standing_among(&self, alerts: &[Alert]) -> Result<Vec<Standing>, Problem> {
        let (_, region) = self.viewer()?;
        let standing = |KnownAlert { signed, .. }| {
            let alert = alerts.iter().find(|alert| alert.id == hex::encode(signed.id.0))?;
            alert.state.is_in_force().then(|| Standing::new(region, alert.clone(), signed))
        };
        let mut all = Vec::from_iter(self.revisable().filter_map(standing));
        all.sort_by_key(|it| it.alert.thread);
        Ok(all)
    }
}
