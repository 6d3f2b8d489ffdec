//! Two real nodes on two real Direwolf processes, whose sound goes through pipes.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use harbor_modem::Spec;
use harbor_region::Region;

use crate::{HARBOR, free_port};

const SAMPLES_A_SECOND: usize = 24_000;
const TICK: Duration = Duration::from_millis(10);
/// Of 16-bit sound.
const TICK_BYTES: usize = 2 * SAMPLES_A_SECOND / 100;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A 1,200 bit/s TNC that opens no network port, and the pseudo-terminal on which it speaks KISS.
/// It listens to its standard input, and its sound goes to a named pipe.
fn start_tnc(folder: &Path, name: &str) -> Result<(Running, String)> {
    let (sound, config) = (folder.join(format!("{name}.raw")), folder.join(format!("{name}.conf")));
    ensure!(Command::new("mkfifo").arg(&sound).status()?.success());
    // The pipe needs a reader before Direwolf can open it.
    let _held = File::options().read(true).write(true).open(&sound)?;
    let settings = "CHANNEL 0\nMYCALL N0CALL\nMODEM 1200\nTXDELAY 20\nTXTAIL 2\nKISSPORT 0\nAGWPORT 0";
    // Direwolf cuts a device's name off at 29 bytes, so the path is relative.
    fs::write(&config, format!("ADEVICE stdin file:{name}.raw,raw\nARATE {SAMPLES_A_SECOND}\n{settings}\n"))?;
    let mut command = Command::new("direwolf");
    command.current_dir(folder);
    command.args(["-t", "0", "-p", "-c"]).arg(config).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut tnc = Running(command.spawn()?);
    let mut lines = BufReader::new(tnc.0.stdout.take().context("a pipe")?).split(b'\n').map_while(Result::ok);
    let device = lines.find_map(|line| {
        Some(
            String::from_utf8_lossy(&line)
                .strip_prefix("Virtual KISS TNC is available on ")?
                .trim()
                .to_owned(),
        )
    });
    thread::spawn(move || lines.for_each(|line| println!("{}", line.escape_ascii())));
    // It crashes on a frame that comes before it has begun to listen. This is more silence than a pipe holds.
    tnc.0.stdin.as_mut().context("a pipe")?.write_all(&[0; 2 << 16])?;
    Ok((tnc, device.context("Direwolf made no pseudo-terminal")?))
}

/// Direwolf writes a frame's sound all at once. This plays it at its true pace, with silence between.
fn carry_sound(from: &Path, mut to: ChildStdin) -> Result<()> {
    let (mut from, (sender, chunks)) = (File::open(from)?, mpsc::channel());
    thread::spawn(move || {
        let mut chunk = vec![0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut chunk) {
            let _ = sender.send(chunk[..count].to_vec());
        }
    });
    thread::spawn(move || {
        let (began, mut sound) = (Instant::now(), VecDeque::new());
        (1..).try_for_each(|tick| {
            sound.extend(chunks.try_iter().flatten());
            let mut played: Vec<_> = sound.drain(..TICK_BYTES.min(sound.len() & !1)).collect();
            played.resize(TICK_BYTES, 0);
            thread::sleep((TICK * tick).saturating_sub(began.elapsed()));
            to.write_all(&played)
        })
    });
    Ok(())
}

fn is_installed() -> Result<bool> {
    let is_installed = Command::new("direwolf").arg("-h").output().is_ok();
    if !is_installed {
        ensure!(std::env::var_os("CI").is_none(), "CI needs direwolf");
        writeln!(std::io::stderr(), "SKIPPED: direwolf is not installed")?;
    }
    Ok(is_installed)
}

#[test]
fn texts_cross_both_ways() -> Result<()> {
    exchange_texts("kiss")
}

#[test]
fn texts_cross_both_ways_in_its_own_dialect() -> Result<()> {
    exchange_texts("direwolf")
}

/// It leaves a frame of arbitrary bytes out of its count. The longest slot and the least persistence keep this one back.
#[test]
fn it_counts_a_frame_that_is_padded_for_it() -> Result<()> {
    if !is_installed()? {
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    let (mut tnc, device) = start_tnc(folder.path(), "quay")?;
    carry_sound(&folder.path().join("quay.raw"), tnc.0.stdin.take().context("a pipe")?)?;
    let region = "[[node]]\nname = 'a'\nkind = 'radio'\nstorage_mib = 9\n[[node]]\nname = 'b'\nkind = 'radio'\nstorage_mib = 9\n\
                  [[channel]]\nname = 'vhf'\nmodem = 'direwolf'\nrate_bps = 1150\noverhead_ms = 260\n\
                  frame_bytes = 200\nduty = 1\nmembers = ['a', 'b']\n";
    let spec = Spec::of(&Region::parse(region)?.channels[0]);
    let mut bytes = Vec::new();
    let padded = harbor_kiss::padding::pad(&[0x11; 40], &spec);
    for (command, data) in [(0x02, &[0][..]), (0x03, &[255]), (0x00, &padded), (0x06, b"TXBUF:")] {
        harbor_kiss::framing::write(&mut bytes, command, &[data]);
    }
    let mut port = File::options().read(true).write(true).open(device)?;
    port.write_all(&bytes)?;
    let answer = BufReader::new(port).split(0xC0).nth(1).context("no answer")??;
    ensure!(answer == b"\x06TXBUF:43", "{}", answer.escape_ascii());
    Ok(())
}

fn exchange_texts(modem: &str) -> Result<()> {
    if !is_installed()? {
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    harbor_daemon::config::mark_as_scratch(folder.path())?;
    let harbor = |words: &[&str]| {
        let mut command = Command::new(HARBOR);
        command.current_dir(&folder).args(words);
        command
    };
    let run = |words: &[&str]| {
        let output = harbor(words).output()?;
        ensure!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    };

    let mut tncs = [start_tnc(folder.path(), "quay")?, start_tnc(folder.path(), "hill")?];
    let mut region = format!(
        "[[channel]]\nname = 'vhf'\nmodem = '{modem}'\nrate_bps = 1150\noverhead_ms = 260\nslot_ms = 100\n\
                      frame_bytes = 200\nduty = 1\nmembers = ['quay', 'hill']\n"
    );
    for ((name, other), (tnc, device)) in [("quay", "hill"), ("hill", "quay")].into_iter().zip(&mut tncs) {
        carry_sound(&folder.path().join(format!("{other}.raw")), tnc.0.stdin.take().context("a pipe")?)?;
        let [address, apps, status] = [free_port()?, free_port()?, free_port()?];
        region += &format!(
            "[[node]]\nname = '{name}'\nkind = 'gateway'\nstorage_mib = 16\naddress = '{address}'\napps = '{apps}'\n\
             status = '{status}'\nmodem = [{{ channel = 'vhf', device = '{device}' }}]\n"
        );
    }
    fs::write(folder.path().join("region.toml"), region)?;
    run(&["region", "keys", "region.toml", "keys"])?;
    run(&["region", "sign", "region.toml", "keys"])?;
    let start = |name| harbor(&["node", &format!("keys/nodes/{name}/node.toml")]).spawn().map(Running);
    let _nodes = [start("quay")?, start("hill")?];

    let app = |name: &str, words: &[&str]| run(&[&["app", "--folder", name], words].concat());
    let card = |name, home| app(name, &["--region", "keys/region.plan", "init", name, home]);
    let (ana, ben) = (card("Ana", "quay")?, card("Ben", "hill")?);
    app("Ana", &["add", &ben])?;
    app("Ben", &["add", &ana])?;
    // The long one takes several frames.
    let long = (1..=150).map(|house| (house * 7919 % 1009).to_string()).collect::<Vec<_>>().join(" ");
    for (from, to, text) in [("Ana", "Ben", "ok"), ("Ben", "Ana", &long)] {
        let mut follower = harbor(&["app", "--folder", to, "follow", "--timeout-s", "240"]);
        let _attached = Running(follower.stdout(Stdio::null()).spawn()?);
        app(from, &["send", "--to", to, "--until", "delivered", "--timeout-s", "240", text])?;
        ensure!(app(to, &["list", from])?.contains(&format!("\"{text}\"")));
    }
    Ok(())
}
