//! Joins one modem's thread to the node, and says what is wrong with the modem.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use harbor_driver::{Acquaintance, DutyFile, Notice};
use harbor_modem::{ModemCommand, ModemEvent};
use harbor_region::{Channel, ChannelId, Plan, Wiring};
use harbor_stack::Input;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::Config;
use crate::config::{Dialect, Modem, Port};
use crate::problems::{Concern, Problems};

/// A modem's thread waits once the node is this far behind.
const QUEUED_NEWS: usize = 256;

/// Dropping it closes the modem.
pub(crate) struct ModemHandle {
    /// `None` if its thread could not be started.
    modem: Option<harbor_driver::Modem>,
    task: JoinHandle<()>,
    pub acquaintance: Acquaintance,
}

impl ModemHandle {
    pub fn spawn(
        config: &Config,
        id: ChannelId,
        channel: &Channel,
        (modem, acquaintance): (&Modem, Acquaintance),
        inputs: mpsc::Sender<Input>,
        problems: &Problems,
    ) -> Self {
        let concerns = ["modem", "duty", "allowance"].map(|part| problems.concern(part, &channel.name));
        let (sender, news) = mpsc::channel(QUEUED_NEWS);
        let duty_file = DutyFile::new(&config.data, &config.key, channel);
        let tell = move |news| _ = sender.blocking_send(news);
        let modem =
            harbor_driver::Modem::spawn(modem.tuned(channel), acquaintance.clone(), Some(duty_file), tell);
        let modem = modem.map_err(|error| concerns[0].raise(error)).ok();
        Self {
            modem,
            acquaintance,
            task: tokio::spawn(pass_on(id, channel.name.clone(), news, inputs, concerns)),
        }
    }

    pub fn command(&self, command: ModemCommand) {
        if let Some(modem) = &self.modem {
            modem.command(command);
        }
    }
}

impl Drop for ModemHandle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn pass_on(
    id: ChannelId,
    channel: String,
    mut news: mpsc::Receiver<Notice>,
    inputs: mpsc::Sender<Input>,
    [modem, duty, allowance]: [Concern; 3],
) {
    while let Some(news) = news.recv().await {
        // Sending fails only when the node is stopping.
        match news {
            Notice::Event(event) => {
                if event == ModemEvent::Attached {
                    tracing::info!(channel, "modem attached");
                }
                let _ = inputs.send(Input::Modem(id, event)).await;
            }
            Notice::Malformed(count) => {
                for _ in 0..count {
                    let _ = inputs.send(Input::Malformed("modem_framing")).await;
                }
            }
            Notice::Failed(fault) => modem.raise(fault),
            Notice::Standing(Some(cause)) => modem.raise(cause),
            Notice::Standing(None) => modem.clear(),
            Notice::Recorded(Ok(())) => duty.clear(),
            Notice::Recorded(Err(error)) => duty.raise(error),
            Notice::InDoubt(true) => allowance.raise(
                "its record of airtime was lost, so for one duty window it sends little but emergencies",
            ),
            Notice::InDoubt(false) => allowance.clear(),
        }
    }
    // The concerns stand for as long as the handle does.
    std::future::pending().await
}

/// Gives each channel that names no modem the kind that its members have, or else the kind in this
/// node's configuration, so that the radio carrier knows what it works with. Checks each modem too.
/// The plan is copied only if a channel names no kind of modem.
pub(crate) fn equip(plan: &mut Arc<Plan>, config: &Config, path: &Path) -> anyhow::Result<()> {
    if plan.region.channels.iter().any(|channel| channel.radio.modem.is_none()) {
        Arc::make_mut(plan).region.infer_modems();
    }
    for index in 0..plan.region.channels.len() {
        let channel = &plan.region.channels[index];
        let Some(modem) = config.modem.get(&channel.name) else { continue };
        check(modem, channel).with_context(|| format!("{}: modem {:?}", path.display(), channel.name))?;
        if channel.radio.modem.is_none() {
            Arc::make_mut(plan).region.channels[index] = modem.tuned(channel);
        }
    }
    Ok(())
}

fn check(modem: &Modem, channel: &Channel) -> anyhow::Result<()> {
    let is_named = modem.dialect.is_some() || channel.radio.modem.is_some();
    ensure!(is_named, "it needs a `dialect`, as the region's channel names no `modem`");
    if let Port::Hat(name) = &modem.port {
        Wiring::of_hat(name).map_err(|cause| anyhow!(cause))?;
    }
    let Some(Dialect::Rnode(tuning)) = modem.dialect else { return Ok(()) };
    tuning.check().map_err(|cause| anyhow!(cause))?;
    let lawful =
        channel.radio.band.map_or(Ok(()), |band| band.check(&tuning, channel.duty, channel.duty_window));
    lawful.map_err(|breach| anyhow!(breach.cause))
}
