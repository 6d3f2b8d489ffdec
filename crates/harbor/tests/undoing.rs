//! No command voids or overwrites what it was not asked to.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};

const REGION: &str =
    "name = 'trial'\n[[node]]\nname = 'hall'\nkind = 'gateway'\nstorage_mib = 64\nresidents = 9\n";

struct Office(tempfile::TempDir);

impl Office {
    fn signed() -> Result<Self> {
        let office = Self(tempfile::tempdir()?);
        office.write("region.toml", REGION)?;
        office.run("region keys region.toml deploy")?;
        office.sign().and(Ok(office))
    }

    /// All that it printed, which is the error if it fails.
    fn run(&self, words: &str) -> Result<String> {
        let done = Command::new(env!("CARGO_BIN_EXE_harbor"))
            .current_dir(&self.0)
            .args(words.split(' '))
            .output()?;
        let said = String::from_utf8([done.stderr, done.stdout].concat())?;
        ensure!(done.status.success(), said);
        Ok(said)
    }

    fn refuses(&self, words: &str, cause: &str) -> bool {
        self.run(words).is_err_and(|error| error.to_string().contains(cause))
    }

    fn sign(&self) -> Result<String> {
        self.run("region sign region.toml deploy")
    }

    fn card(&self, who: &str) -> Result<String> {
        let said = self.run(&format!("app --folder {who} --region deploy/region.plan init {who} hall"))?;
        Ok(said.split_whitespace().last().unwrap_or_default().into())
    }

    fn read(&self, name: &str) -> Result<String> {
        Ok(fs::read_to_string(self.0.path().join(name))?)
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        Ok(fs::write(self.0.path().join(name), text)?)
    }
}

#[test]
fn only_a_revocation_voids_the_key_of_a_desk_or_an_alerter() -> Result<()> {
    for role in ["desk", "alerter"] {
        let office = Office::signed()?;
        let (olga, namesake) = (office.card("olga")?, office.card("namesake")?);
        let list =
            |card| office.run(&format!("region {role} region.toml Olga {card}")).and_then(|_| office.sign());
        list(&olga)?;
        office.write("region.toml", REGION)?;
        ensure!(office.sign()?.contains("leaves out"));
        list(&olga)?;
        ensure!(list(&namesake)?.contains("leaves out"));
        office.run(&format!("region {role} region.toml Olga {olga}"))?;

        // A revocation that was never signed can be taken back.
        let revoke = || office.run(&format!("region revoke region.toml Olga --{role}"));
        revoke().and_then(|_| list(&olga))?;
        revoke()?;
        ensure!(office.sign()?.contains("voids for good"));
        ensure!(list(&olga).is_err_and(|error| error.to_string().contains("never trusted again")));
    }
    Ok(())
}

#[test]
fn no_page_scenario_or_site_is_written_over_another_file() -> Result<()> {
    let office = Office::signed()?;
    ["index.html", "service.js"].iter().try_for_each(|name| office.write(name, "<!DOCTYPE html>ours"))?;
    ensure!(office.refuses("plan region.toml --to index.html", "not a page"));
    ensure!(office.refuses("site deploy/region.plan .", "holds other files"));
    ensure!(office.refuses("faults --save .", "another region"));
    ensure!(office.refuses("demo --out deploy", "a region's plan"));
    office.write("deploy/residents.csv", "ours")?;
    ensure!(office.refuses("scenario village deploy", "residents.csv"));
    office.run("scenario village village")?;
    office.run("scenario village village")?;
    office.run("sim village --out out --until-s 1")?;
    ensure!(office.refuses("report village out --to region.toml", "not a page"));
    office.run("report village out --to plan.html")?;
    office.run("plan region.toml")?;
    ensure!(office.read("region.toml")? == REGION && office.read("index.html")?.ends_with("ours"));
    ensure!(office.refuses("region export deploy/region.plan", "must not be edited"));
    Ok(())
}

#[test]
fn signing_keeps_a_nodes_data_folder() -> Result<()> {
    let (office, config) = (Office::signed()?, "deploy/nodes/hall/node.toml");
    office.write(config, &office.read(config)?.replace("\"data\"", "\"/mnt/ssd/mail\""))?;
    office.sign()?;
    ensure!(office.read(config)?.contains("data = \"/mnt/ssd/mail\""));
    Ok(())
}
