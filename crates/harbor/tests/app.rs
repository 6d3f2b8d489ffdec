//! `harbor app` from scripts: JSON and exit codes, with and without the page's process.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use harbor_region::{KeyFile, OperatorKey, Plan, Region};
use serde_json::Value;
use tempfile::TempDir;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A folder with the plan of one gateway, and the apps of Ana and Ben.
struct Hamlet {
    folder: TempDir,
    plan: Plan,
    operator: OperatorKey,
}

impl Hamlet {
    fn new() -> Result<Self> {
        let region =
            Region::parse("name = 'hamlet'\nnode = [{ name = 'quay', kind = 'gateway', storage_mib = 64 }]")?;
        let ((plan, mut keys), operator) = (Plan::with_seeded_keys(region, 1), OperatorKey::new([7; 32]));
        let key = KeyFile { node: "quay".into(), keys: keys.remove(0), operator: operator.id() };
        let hamlet = Self { folder: tempfile::tempdir()?, plan, operator };
        harbor_daemon::config::mark_as_scratch(hamlet.folder.path())?;
        hamlet.write("key", key.to_toml())?;
        hamlet.write("plan", hamlet.operator.sign(&hamlet.plan))?;
        let card = |name| hamlet.run(name, &["--region", "plan", "init", name, "quay"]).map(|(_, card)| card);
        let (ana, ben) = (card("Ana")?, card("Ben")?);
        hamlet.json("Ana", &["add", &ben])?;
        hamlet.json("Ben", &["add", &ana])?;
        Ok(hamlet)
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        Ok(fs::write(self.folder.path().join(name), contents)?)
    }

    /// Starts the gateway, and gives both apps a plan with its address.
    fn start_node(&mut self) -> Result<tokio::runtime::Runtime> {
        let listen = "{ links = '127.0.0.1:0', apps = '127.0.0.1:0', status = '127.0.0.1:0' }";
        self.write("node.toml", format!("region = 'plan'\nkey = 'key'\ndata = 'data'\nlisten = {listen}"))?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let report = runtime.block_on(async {
            let daemon = harbor_daemon::Daemon::open(&self.folder.path().join("node.toml"))?;
            let remote = daemon.remote();
            tokio::spawn(daemon.run());
            remote.report().await
        })?;
        (self.plan.serial, self.plan.region.nodes[0].site.apps) = (1, Some(report.listen.apps));
        self.write("later", self.operator.sign(&self.plan))?;
        for name in ["Ana", "Ben"] {
            self.run(name, &["--region", "later", "card"])?;
        }
        Ok(runtime)
    }

    fn app(&self, name: &str, words: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.current_dir(&self.folder).args(["app", "--folder", name]).args(words);
        command
    }

    fn run(&self, name: &str, words: &[&str]) -> Result<(Option<i32>, String)> {
        let output = self.app(name, words).output()?;
        Ok((output.status.code(), String::from_utf8(output.stdout)?))
    }

    fn json(&self, name: &str, words: &[&str]) -> Result<Vec<Value>> {
        let (code, lines) = self.run(name, words)?;
        ensure!(code == Some(0), "{words:?} exited with {code:?}");
        Ok(lines.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
    }

    /// The process, once it has printed a line, and its later lines.
    fn start(&self, name: &str, words: &[&str]) -> Result<(Running, impl Iterator<Item = String> + use<>)> {
        let mut child = Running(self.app(name, words).stdout(Stdio::piped()).spawn()?);
        let mut lines =
            BufReader::new(child.0.stdout.take().context("a pipe")?).lines().map_while(Result::ok);
        lines.next().context("it printed nothing")?;
        Ok((child, lines))
    }
}

#[test]
fn exit_codes_tell_what_went_wrong() -> Result<()> {
    let hamlet = Hamlet::new()?;
    for (name, words, code) in [
        ("Ana", &["send", "--to", "Ben", "--until", "waiting", "hello"][..], 0),
        ("Ana", &["send", "--emergency", "there is no desk"], 1),
        ("Ana", &["init", "Again", "quay"], 1),
        ("Ana", &["send", "to nobody"], 2),
        ("Ana", &["send", "--to", "Ben", "--to", "Bne", "mistyped"], 3),
        ("Nobody", &["list"], 3),
        ("Ana", &["send", "--to", "Ben", "--timeout-s", "0", "no gateway"], 6),
        ("Ana", &["follow", "--timeout-s", "0"], 6),
    ] {
        assert_eq!(hamlet.run(name, words)?.0, Some(code), "{words:?}");
    }
    let kept = hamlet.json("Ana", &["follow", "--after", "0", "--count", "2"])?;
    assert_eq!([&kept[0]["text"], &kept[1]["text"]], ["hello", "no gateway"]);
    Ok(())
}

#[test]
fn scripts_work_beside_the_page_and_outlive_it() -> Result<()> {
    let mut hamlet = Hamlet::new()?;
    let _node = hamlet.start_node()?;
    let unruly = "red \u{1b}[31m \u{9b}31m";
    assert_eq!(hamlet.json("Ana", &["send", "--to", "Ben", unruly])?[0]["state"], "saved");

    let (page, _lines) = hamlet.start("Ben", &[])?;
    let (_follower, mut followed) = hamlet.start("Ben", &["follow", "--after", "0", "--timeout-s", "120"])?;
    let (_, listed) = hamlet.run("Ben", &["list", "ana"])?;
    assert_eq!(serde_json::from_str::<Value>(&listed)?["text"], unruly);
    assert!(!listed.trim_end().contains(char::is_control));

    drop(page);
    hamlet.write("note", "attached")?;
    hamlet.json("Ana", &["send", "--to", "Ben", "--file", "note", "--until", "delivered"])?;
    let next: Value = serde_json::from_str(&followed.next().context("the follower has stopped")?)?;
    hamlet.json("Ben", &["save", &next["id"].to_string(), "copy"])?;
    assert_eq!(fs::read_to_string(hamlet.folder.path().join("copy"))?, "attached");
    Ok(())
}

#[test]
fn the_card_that_an_app_prints_lists_it_as_a_desk() -> Result<()> {
    let hamlet = Hamlet::new()?;
    let (region, (_, card)) = (hamlet.plan.region.to_toml(), hamlet.run("Ben", &["card"])?);
    hamlet.write("region.toml", &region)?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.current_dir(&hamlet.folder).args(["region", "desk", "region.toml", "Dispatch", &card]);
    // A script that still appends the output to the file must add nothing.
    assert_eq!(command.output()?.stdout, b"");
    assert_eq!(Region::load(&hamlet.folder.path().join("region.toml"))?.desks.len(), 1);
    Ok(())
}

#[test]
fn a_cancelled_send_fails_and_a_file_that_is_absent_is_not_found() -> Result<()> {
    let hamlet = Hamlet::new()?;
    let _app = serve(&hamlet)?;
    let send = ["send", "--to", "Ben", "--to", "ben", "--timeout-s", "120", "Hello"];
    let mut sender = Running(hamlet.app("Ana", &send).stdout(Stdio::null()).spawn()?);
    let (_, line) = hamlet.run("Ana", &["follow", "--after", "0", "--count", "1"])?;
    hamlet.json("Ana", &["cancel", &serde_json::from_str::<Value>(&line)?["id"].to_string()])?;
    assert_eq!(sender.0.wait()?.code(), Some(1));
    for words in [&["send", "--to", "Ben", "--file", "absent"][..], &["--region", "absent", "card"]] {
        assert_eq!(hamlet.run("Ana", words)?.0, Some(3));
    }
    Ok(())
}

/// Starts Ana's app, and returns once it serves.
fn serve(hamlet: &Hamlet) -> Result<Running> {
    let mut app = Running(hamlet.app("Ana", &[]).stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(app.0.stdout.as_mut().context("it is piped")?).lines();
    ensure!(lines.any(|line| line.is_ok_and(|line| line.contains("http"))));
    Ok(app)
}

#[test]
fn a_script_that_closes_its_sending_side_gets_every_answer() -> Result<()> {
    let hamlet = Hamlet::new()?;
    let _app = serve(&hamlet)?;
    for label in 0..20 {
        let mut line = UnixStream::connect(hamlet.folder.path().join("Ana/app.sock"))?;
        writeln!(line, r#"{{"do":"send","contact":"Ben","label":{label},"content":{{"text":"Hello"}}}}"#)?;
        line.shutdown(Shutdown::Write)?;
        assert!(std::io::read_to_string(line)?.contains(r#"{"answer":"#));
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[test]
fn the_app_takes_scripts_again_after_it_had_no_file_descriptor_to_spare() -> Result<()> {
    let hamlet = Hamlet::new()?;
    let app = serve(&hamlet)?;
    let limit = |files: &str| {
        let words = ["--pid", &app.0.id().to_string(), &format!("--nofile={files}:")].map(String::from);
        ensure!(Command::new("prlimit").args(words).status()?.success());
        Ok(())
    };
    limit("3")?;
    let _waiting = UnixStream::connect(hamlet.folder.path().join("Ana/app.sock"))?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    limit("256")?;
    assert_eq!(hamlet.run("Ana", &["card"])?.0, Some(0));
    Ok(())
}

/// Passes bytes on in steps of 16 KB, with a pause after each.
fn trickle(mut source: TcpStream, mut sink: TcpStream) {
    std::thread::spawn(move || {
        let mut bytes = [0; 16 << 10];
        while let Ok(count @ 1..) = source.read(&mut bytes)
            && sink.write_all(&bytes[..count]).is_ok()
        {
            std::thread::sleep(std::time::Duration::from_micros(2 * count as u64));
        }
        let _ = sink.shutdown(Shutdown::Write);
    });
}

#[test]
fn list_waits_for_a_photo_that_comes_slowly() -> Result<()> {
    let mut hamlet = Hamlet::new()?;
    let _node = hamlet.start_node()?;
    let bytes: Vec<_> =
        (0..125_000_u64).flat_map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()).collect();
    hamlet.write("photo.jpg", bytes)?;

    let wifi = TcpListener::bind("127.0.0.1:0")?;
    let gateway = hamlet.plan.region.nodes[0].site.apps.replace(wifi.local_addr()?);
    hamlet.plan.serial += 1;
    hamlet.write("slow", hamlet.operator.sign(&hamlet.plan))?;
    let gateway = gateway.context("the node has an address")?;
    std::thread::spawn(move || -> std::io::Result<()> {
        loop {
            let (near, far) = (wifi.accept()?.0, TcpStream::connect(gateway)?);
            trickle(near.try_clone()?, far.try_clone()?);
            trickle(far, near);
        }
    });
    // Cy has never known the gateway's own address.
    let (_, cy) = hamlet.run("Cy", &["--region", "slow", "init", "Cy", "quay"])?;
    hamlet.json("Ana", &["send", "--to", &cy, "--file", "photo.jpg"])?;
    let (code, listed) = hamlet.run("Cy", &["list"])?;
    assert!(code == Some(0) && listed.contains("photo.jpg"));
    Ok(())
}

#[test]
fn list_collects_waiting_mail_although_another_script_has_started_the_app() -> Result<()> {
    let mut hamlet = Hamlet::new()?;
    let _node = hamlet.start_node()?;
    for round in 1..=5 {
        hamlet.json("Ana", &["send", "--to", "Ben", "The road is open"])?;
        let socket = hamlet.folder.path().join("Ben/app.sock");
        let _ = fs::remove_file(&socket);
        // It waits for its passphrase, and has collected nothing.
        let _backup = Running(hamlet.app("Ben", &["backup", "out"]).stdin(Stdio::piped()).spawn()?);
        while !socket.exists() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        assert_eq!(hamlet.json("Ben", &["list", "Ana"])?.len(), round);
    }
    Ok(())
}
