//! One modem on a serial port or TCP, opened again whenever it goes away.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use harbor_kiss::Host;
use harbor_node::Input;
use harbor_radio::{ModemCommand, ModemEvent};
use harbor_region::{Channel, ChannelId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_serial::SerialPortBuilderExt;

use crate::clock::Uptime;
use crate::config::{Modem, Port};
use crate::problems::Concern;

const REOPEN_PAUSE: Duration = Duration::from_secs(1);
/// A modem that takes neither a connection nor a frame within this time has hung.
const PORT_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping it closes the modem.
pub(crate) struct ModemHandle {
    commands: mpsc::UnboundedSender<ModemCommand>,
    task: JoinHandle<()>,
}

impl ModemHandle {
    pub fn spawn(
        uptime: Uptime,
        id: ChannelId,
        channel: Channel,
        modem: Modem,
        inputs: mpsc::Sender<Input>,
        concern: Concern,
    ) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let task =
            Task { uptime, id, channel, modem, commands: receiver, inputs, concern, is_attached: false };
        Self { commands, task: tokio::spawn(task.run()) }
    }

    pub fn command(&self, command: ModemCommand) {
        let _ = self.commands.send(command);
    }
}

impl Drop for ModemHandle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Task {
    uptime: Uptime,
    id: ChannelId,
    channel: Channel,
    modem: Modem,
    commands: mpsc::UnboundedReceiver<ModemCommand>,
    inputs: mpsc::Sender<Input>,
    concern: Concern,
    is_attached: bool,
}

impl Task {
    async fn run(mut self) {
        loop {
            let Err(error) = self.open().await;
            self.concern.raise(error);
            if std::mem::take(&mut self.is_attached) {
                self.tell(Input::Modem(self.id, ModemEvent::Detached)).await;
            }
            tokio::time::sleep(REOPEN_PAUSE).await;
        }
    }

    async fn open(&mut self) -> anyhow::Result<Infallible> {
        match self.modem.port.clone() {
            Port::Tcp(address) => {
                let stream = timeout(PORT_TIMEOUT, TcpStream::connect(&address)).await?.context(address)?;
                harbor_socket::tune(&stream)?;
                self.converse(stream).await
            }
            Port::Serial { device, baud } => {
                let port = tokio_serial::new(&device, baud).open_native_async().context(device)?;
                self.converse(port).await
            }
            Port::Hat(_) | Port::Spi(_) => anyhow::bail!("this program has no driver for an SX1262"),
        }
    }

    async fn converse(
        &mut self,
        mut port: impl AsyncRead + AsyncWrite + Unpin,
    ) -> anyhow::Result<Infallible> {
        // These were meant for the modem as it was before it went away.
        while self.commands.try_recv().is_ok() {}
        let first_tag = getrandom::u32()? as u16;
        let mut host = Host::new(
            self.uptime.now(),
            self.modem.dialect.unwrap_or(harbor_kiss::Dialect::KissAckmode),
            self.channel.clone(),
            first_tag,
        );
        let mut buffer = [0; 1024];
        let mut commands = Vec::new();
        loop {
            host.drive(self.uptime.now());
            timeout(PORT_TIMEOUT, port.write_all(&host.take_bytes()))
                .await
                .context("the modem has hung")??;
            while let Some(event) = host.poll_event() {
                if event == ModemEvent::Attached {
                    tracing::info!(channel = self.channel.name, "modem attached");
                    self.concern.clear();
                    self.is_attached = true;
                }
                self.tell(Input::Modem(self.id, event)).await;
            }
            for _ in 0..host.take_malformed() {
                self.tell(Input::Malformed("modem_framing")).await;
            }
            tokio::select! {
                count = port.read(&mut buffer) => {
                    let count = count?;
                    ensure!(count > 0, "the port was closed");
                    host.handle_bytes(&buffer[..count])?;
                }
                // A frame and the settings for it leave in one write.
                1.. = self.commands.recv_many(&mut commands, usize::MAX) => {
                    commands.drain(..).for_each(|command| host.handle_command(self.uptime.now(), command));
                }
                () = self.uptime.sleep_until(host.deadline()) => {}
            }
        }
    }

    async fn tell(&self, input: Input) {
        // It fails only when the node is stopping.
        let _ = self.inputs.send(input).await;
    }
}
