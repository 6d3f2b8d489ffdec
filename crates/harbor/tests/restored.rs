//! Real processes whose plan is behind the network's: the operator's commands, and a resident's app.

mod ports;

use std::fs;
use std::process::{Child, Command, Output, Stdio};

use anyhow::{Result, ensure};
use tempfile::TempDir;

/// One gateway, which runs from a copy of its files, and the app `ana`, which has the first plan.
struct Cove {
    folder: TempDir,
    node: Option<Child>,
}

impl Cove {
    fn new() -> Result<Self> {
        let cove = Self { folder: tempfile::tempdir()?, node: None };
        harbor_daemon::config::mark_as_scratch(cove.folder.path())?;
        let [links, apps, status] = [ports::free_port()?, ports::free_port()?, ports::free_port()?];
        let node = format!("address = '{links}'\napps = '{apps}'\nstatus = '{status}'");
        let region =
            format!("name = 'cove'\n[[node]]\nname = 'isle'\nkind = 'gateway'\nstorage_mib = 64\n{node}");
        fs::write(cove.folder.path().join("cove.toml"), region)?;
        cove.must("region keys cove.toml cove")?;
        cove.must("region sign cove.toml cove")?;
        cove.must("app --folder ana --region cove/region.plan init Ana isle")?;
        Ok(cove)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.current_dir(&self.folder).args(words.split(' '));
        command
    }

    fn run(&self, words: &str) -> Result<(Option<i32>, String)> {
        let Output { status, stdout, stderr } = self.command(words).output()?;
        Ok((status.code(), String::from_utf8([stdout, stderr].concat())?))
    }

    fn must(&self, words: &str) -> Result<String> {
        let (code, said) = self.run(words)?;
        ensure!(code == Some(0), "{words}: {said}");
        Ok(said)
    }

    fn copy(&self, from: &str, to: &str) -> Result<()> {
        ensure!(Command::new("cp").current_dir(&self.folder).args(["-a", from, to]).status()?.success());
        Ok(())
    }

    /// Gives `name` an app, and lists it as a dispatcher in the region's file.
    fn appoint(&self, name: &str) -> Result<()> {
        let card = self.must(&format!("app --folder {name} --region cove/region.plan init {name} isle"))?;
        let mut desk = self.command(&format!("region desk cove.toml {name}"));
        ensure!(desk.arg(card.trim()).output()?.status.success());
        Ok(())
    }

    fn install_and_start(&mut self) -> Result<()> {
        self.copy("cove/nodes/isle", "isle")?;
        self.node = Some(self.command("node isle/node.toml").stderr(Stdio::null()).spawn()?);
        Ok(())
    }
}

impl Drop for Cove {
    fn drop(&mut self) {
        self.node.iter_mut().for_each(|child| _ = child.kill().and_then(|()| child.wait()));
    }
}

#[test]
fn publish_and_watch_fail_from_a_folder_that_is_behind_until_it_has_caught_up() -> Result<()> {
    let mut cove = Cove::new()?;
    cove.copy("cove", "backup")?;
    cove.must("region spare-key cove spare.key")?;
    cove.install_and_start()?;
    cove.must("region sign cove.toml backup")?;
    for words in ["app --folder ana --region backup/region.plan publish", "watch backup --once"] {
        let (code, said) = cove.run(words)?;
        ensure!(code == Some(1) && said.contains("from a backup"), "{words}: {said}");
    }

    cove.copy("isle/data/spare/region.plan", "backup")?;
    cove.must("region sign cove.toml backup")?;
    cove.must("app --folder ana --region backup/region.plan publish").map(drop)
}

#[test]
fn an_app_that_missed_its_only_gateways_new_key_gets_the_plan_from_that_gateway() -> Result<()> {
    let mut cove = Cove::new()?;
    cove.must("region keys cove.toml cove --renew isle")?;
    cove.must("region sign cove.toml cove")?;
    cove.must("app --folder ben --region cove/region.plan init Ben isle")?;
    cove.install_and_start()?;
    let ben = cove.must("app --folder ben card")?;
    let mut send = cove.command("app --folder ana send --until saved --timeout-s 60 Hello --to");
    let sent = send.arg(ben.trim()).output()?;
    ensure!(sent.status.success(), "{}", String::from_utf8_lossy(&sent.stderr));
    Ok(())
}

#[test]
fn an_app_follows_a_region_that_is_founded_anew_only_when_told_to() -> Result<()> {
    let mut cove = Cove::new()?;
    fs::remove_dir_all(cove.folder.path().join("cove"))?;
    cove.must("region keys cove.toml cove")?;
    cove.must("region sign cove.toml cove")?;
    cove.install_and_start()?;
    ensure!(cove.run("app --folder ana --region cove/region.plan card")?.0 == Some(1));
    cove.must("app --folder ana --region cove/region.plan --trust-new-operator publish").map(drop)
}

#[test]
fn an_emergency_text_goes_to_the_dispatchers_of_the_gateways_plan() -> Result<()> {
    let mut cove = Cove::new()?;
    cove.appoint("Maria")?;
    cove.must("region sign cove.toml cove")?;
    cove.must("app --folder ana --region cove/region.plan card")?;
    cove.appoint("Luis")?;
    cove.must("region revoke --desk cove.toml Maria")?;
    cove.must("region sign cove.toml cove")?;
    cove.install_and_start()?;
    cove.must("app --folder Luis --region cove/region.plan publish")?;
    let sent = cove.must("app --folder ana send --emergency --timeout-s 60 Flood")?;
    ensure!(sent.lines().count() == 1, "{sent}");
    let got = cove.must("app --folder Luis follow --after 0 --count 1 --timeout-s 60")?;
    ensure!(got.contains("Flood"), "{got}");
    Ok(())
}

#[test]
fn a_backup_from_before_a_region_was_founded_anew_follows_it_only_when_told_to() -> Result<()> {
    let cove = Cove::new()?;
    let passphrase = cove.folder.path().join("passphrase");
    fs::write(&passphrase, "seven herons wade the bay\n")?;
    let with_passphrase = |words: &str| {
        let output = cove.command(words).stdin(fs::File::open(&passphrase)?).output()?;
        let complaint = String::from_utf8(output.stderr)?;
        ensure!(output.status.success(), "{words}: {complaint}");
        Ok((String::from_utf8(output.stdout)?, complaint))
    };
    with_passphrase("app --folder ana backup ana.backup")?;
    fs::remove_dir_all(cove.folder.path().join("cove"))?;
    cove.must("region keys cove.toml cove")?;
    cove.must("region sign cove.toml cove")?;
    let old = cove.must("app --folder ana card")?;
    let new = cove.must("app --folder ana --region cove/region.plan --trust-new-operator card")?;
    assert_ne!(old, new);

    let restore = "--region cove/region.plan restore ana.backup";
    assert_eq!(
        with_passphrase(&format!("app --folder told --trust-new-operator {restore}"))?,
        (new, String::new())
    );
    let (card, complaint) = with_passphrase(&format!("app --folder untold {restore}"))?;
    ensure!(card == old && complaint.contains("keeps the backup's plan"), "{complaint}");
    Ok(())
}

#[test]
fn the_refusal_of_a_desks_card_says_how_to_keep_the_desk_in_a_region_that_is_founded_anew() -> Result<()> {
    let cove = Cove::new()?;
    cove.appoint("maria")?;
    fs::remove_dir_all(cove.folder.path().join("cove"))?;
    cove.must("region keys cove.toml cove")?;
    let (code, said) = cove.run("region sign cove.toml cove")?;
    ensure!(code == Some(1) && said.contains("delete each `card` line"), "{said}");
    let file = cove.folder.path().join("cove.toml");
    let text = fs::read_to_string(&file)?;
    fs::write(file, Vec::from_iter(text.lines().filter(|line| !line.starts_with("card"))).join("\n"))?;
    cove.must("region sign cove.toml cove").map(drop)
}

#[test]
fn a_second_spare_key_says_that_the_first_is_void() -> Result<()> {
    let cove = Cove::new()?;
    ensure!(!cove.must("region spare-key cove first.key")?.contains("void"));
    let said = cove.must("region spare-key cove second.key --spare first.key")?;
    ensure!(said.contains("first.key is void"), "{said}");
    ensure!(cove.run("region replace-key cove --spare first.key")?.0 == Some(1));
    cove.must("region replace-key cove --spare second.key").map(drop)
}
