//! Serial modems, played by the test on a pseudo-terminal.

use std::path::Path;

use harbor_daemon::Report;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_serial::{SerialPort, SerialStream};

use crate::site::{PATIENCE, Site, wait_until};

/// Dropping it unplugs the modem.
struct Cable {
    modem_end: SerialStream,
    _host_end: SerialStream,
}

/// Makes a device appear at this path, as udev does.
fn plug_in(device: &Path) -> anyhow::Result<Cable> {
    let (modem_end, host_end) = SerialStream::pair()?;
    std::os::unix::fs::symlink(host_end.name().unwrap_or_default(), device)?;
    Ok(Cable { modem_end, _host_end: host_end })
}

async fn read_until(cable: &mut Cable, end: &[u8]) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(4096);
    while !bytes.ends_with(end) {
        timeout(PATIENCE, cable.modem_end.read_buf(&mut bytes)).await??;
    }
    Ok(bytes)
}

fn modem(device: &Path, dialect: &str) -> String {
    format!(
        "[modem.air]\nport.serial = {{ device = '{}', baud = 115200 }}\ndialect = {dialect}",
        device.display()
    )
}

fn is_attached(report: &Report) -> bool {
    report.modems[0].attached
}

#[tokio::test]
async fn a_kiss_modem_may_be_plugged_in_late_and_again() -> anyhow::Result<()> {
    let site = Site::new()?;
    let device = site.folder.path().join("ttyUSB0");
    let node = site.start("east", &modem(&device, "'kiss-ackmode'"))?;
    for round in 1..=2 {
        wait_until(&node, |report| !is_attached(report)).await?;
        let mut cable = plug_in(&device)?;
        wait_until(&node, is_attached).await?;

        // FESC before a byte that is no escape code.
        cable.modem_end.write_all(&[0xC0, 0x00, 0xDB, 0x01, 0xC0]).await?;
        wait_until(&node, |report| report.node.drops.get("modem_framing") == Some(&round)).await?;
        std::fs::remove_file(&device)?;
    }
    Ok(())
}

#[tokio::test]
async fn an_rnode_is_tuned_again_after_it_restarts() -> anyhow::Result<()> {
    const RADIO_ON: &[u8] = &[0xC0, 0x06, 0x01, 0xC0];
    let site = Site::new()?;
    let device = site.folder.path().join("ttyACM0");
    let mut cable = plug_in(&device)?;
    let tuning = "frequency_hz = 868000000, bandwidth_hz = 125000, power_dbm = 14, spreading_factor = 8, coding_rate = 5";
    let node = site.start("east", &modem(&device, &format!("{{ rnode = {{ {tuning} }} }}")))?;
    for _ in 0..2 {
        read_until(&mut cable, &[0xC0, 0x06, 0xFF, 0xC0]).await?;
        cable.modem_end.write_all(&[0xC0, 0x06, 0x00, 0xC0]).await?;
        let heard = read_until(&mut cable, RADIO_ON).await?;
        let frequency = heard.windows(6).position(|bytes| bytes == [0xC0, 0x01, 0x33, 0xBC, 0xA1, 0x00]);
        let settings = &heard[frequency.expect("it is tuned")..];
        assert!(!is_attached(&node.report().await?));
        // It echoes the settings, and gives them again when it is read back.
        cable.modem_end.write_all(&settings.repeat(2)).await?;
        wait_until(&node, is_attached).await?;

        cable.modem_end.write_all(&[0xC0, 0x55, 0xF8, 0xC0]).await?;
        wait_until(&node, |report| !is_attached(report)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_reload_takes_a_new_dialect_and_refuses_one_that_cannot_work() -> anyhow::Result<()> {
    let site = Site::new()?;
    let device = site.folder.path().join("ttyUSB0");
    let _cable = plug_in(&device)?;
    let node = site.start("east", &modem(&device, "'kiss-ackmode'"))?;
    let tuning =
        "frequency_hz = 868100000, bandwidth_hz = 0, power_dbm = 14, spreading_factor = 8, coding_rate = 5";
    for (settings, cause) in [
        (modem(&device, &format!("{{ rnode = {{ {tuning} }} }}")), "bandwidth_hz must be from"),
        ("[modem.air]\nport.tcp = '127.0.0.1:1'".to_owned(), "needs a `dialect`"),
        ("[modem.air]\nport.hat = 'bonnet'\ndialect = 'kiss'".to_owned(), "unknown hat"),
    ] {
        site.configure("east", &settings)?;
        let refusal = format!("{:#}", node.reload().await.unwrap_err());
        assert!(refusal.contains(cause), "{refusal}");
    }
    site.configure("east", &modem(&device, "'kiss'"))?;
    node.reload().await?;
    wait_until(&node, is_attached).await
}

#[tokio::test]
async fn the_duty_of_a_modem_that_reports_no_frame_is_called_an_estimate() -> anyhow::Result<()> {
    for (dialect, is_estimate) in [("'kiss'", true), ("'kiss-ackmode'", false)] {
        let site = Site::new()?;
        let node = site.start("east", &modem(&site.folder.path().join("ttyUSB0"), dialect))?;
        assert_eq!(node.report().await?.to_string().contains("by estimate"), is_estimate, "{dialect}");
    }
    Ok(())
}
