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

#[test]
fn signing_keeps_the_relay_of_a_foreign_link_until_the_link_goes() -> Result<()> {
    let office = Office::signed()?;
    let unlinked = format!(
        "{REGION}[[node]]\nname = 'hill'\nkind = 'gateway'\nstorage_mib = 64\naddress = '127.0.0.1:9'\n"
    );
    let link = "[[link]]\nname = 'up'\na = 'hall'\nb = 'hill'\ncarrier = 'fiber'\nrate_bps = 9600\n";
    office.write("region.toml", &format!("{unlinked}{link}"))?;
    office.run("region keys region.toml deploy")?;
    office.sign()?;
    let ends = ["hall", "hill"].map(|node| format!("deploy/nodes/{node}/node.toml"));
    let (foreign, dial) = ("foreign = [\"up\"]\n", "[dial]\nup = \"127.0.0.1:7\"\n");
    for end in &ends {
        let written = office.read(end)?;
        let undialled = written.split("[dial]").next().unwrap_or_default();
        office.write(end, &format!("{foreign}{undialled}{dial}"))?;
    }
    office.sign()?;
    for end in &ends {
        let kept = office.read(end)?;
        ensure!(kept.contains(foreign) && kept.contains(dial), kept);
    }
    office.write("region.toml", &format!("{unlinked}{link}").replace("'up'", "'dish'"))?;
    office.sign()?;
    for end in &ends {
        let renamed = office.read(end)?;
        ensure!([foreign, dial].iter().all(|it| renamed.contains(&it.replace("up", "dish"))), renamed);
    }
    office.write("region.toml", &unlinked)?;
    office.run("region sign region.toml deploy --allow-unreachable --renumber")?;
    for end in &ends {
        let left = office.read(end)?;
        ensure!(!left.contains("\"dish\"") && !left.contains("[dial]"), left);
    }
    Ok(())
}

#[test]
fn an_old_file_does_not_revoke_a_node_that_was_reinstated_since() -> Result<()> {
    let whole = format!("{REGION}[[node]]\nname = 'mast'\nkind = 'relay'\nstorage_mib = 64\n");
    for is_by_hand in [false, true] {
        let office = Office::signed()?;
        let sign = |text: &str| {
            office.write("region.toml", text)?;
            office.run("region keys region.toml deploy")?;
            office.run("region sign region.toml deploy --allow-unreachable")
        };
        let revoke = || office.run("region revoke region.toml mast").and_then(|_| office.read("region.toml"));
        sign(&whole)?;
        let mut files = vec![if is_by_hand { whole.clone() + "revoked = true\n" } else { revoke()? }];
        for round in 0..2 {
            ensure!(sign(&files[round])?.contains("voids for good"));
            sign(&files[round])?;
            sign(&files[round].replace("revoked = true\n", ""))?;
            let key = office.read("deploy/nodes/mast/node.key")?;
            ensure!(
                files
                    .iter()
                    .all(|old| sign(old).is_err_and(|it| it.to_string().contains("reinstated since")))
            );
            ensure!(office.read("deploy/nodes/mast/node.key")? == key);
            files.push(revoke()?);
        }
    }
    Ok(())
}

#[test]
fn the_operator_is_told_how_to_shut_a_stolen_key_out_altogether() -> Result<()> {
    let office = Office::signed()?;
    let (stolen, new) = (office.card("olga")?, office.card("new")?);
    let list = |role: &str, card: &str| {
        office.run(&format!("region {role} region.toml Olga {card}")).and_then(|_| office.sign())
    };
    list("desk", &stolen).and_then(|_| list("alerter", &stolen))?;
    ensure!(
        office
            .run("region revoke region.toml Olga --alerter")?
            .contains("still trusted as the desk \"Olga\"")
    );

    // Her name now stands for the new key.
    let said = list("desk", &new)?;
    let key = said.split('"').find(|word| word.len() == 64 && !word.contains(' ')).unwrap_or_default();
    ensure!(said.contains("revoked_desks") && !said.contains("region revoke"), said);
    office.write("region.toml", &format!("revoked_desks = ['{key}']\n{}", office.read("region.toml")?))?;
    office.sign()?;
    ensure!(list("desk", &stolen).is_err_and(|error| error.to_string().contains("never trusted again")));
    Ok(())
}

#[test]
fn a_node_is_revoked_at_once_though_the_running_radios_turn_out_to_be_unlawful() -> Result<()> {
    let office = Office::signed()?;
    let built = format!(
        "{REGION}[[node]]\nname = 'mast'\nkind = 'relay'\nstorage_mib = 64\n[[channel]]\nname = 'mesh'\nband = 'eu868'\n\
         modem = 'meshcore'\nfrequency_hz = 868300000\nbandwidth_hz = 125000\nspreading_factor = 8\ncoding_rate = 5\n\
         power_dbm = 13\nduty = 0.01\nmembers = ['hall', 'mast']\n"
    );
    office.write("region.toml", &built)?;
    office.run("region keys region.toml deploy").and_then(|_| office.sign())?;
    office.write("region.toml", &format!("antenna_dbi = 8\n{built}"))?;
    office.run("region revoke region.toml mast")?;
    let said = office.sign()?;
    ensure!(said.contains("at most 8") && said.contains("voids for good"), said);
    ensure!(office.refuses("region validate region.toml", "at most 8"));
    office.write("region.toml", &office.read("region.toml")?.replace("power_dbm = 13", "power_dbm = 14"))?;
    ensure!(office.refuses("region sign region.toml deploy", "at most 8"));
    Ok(())
}
