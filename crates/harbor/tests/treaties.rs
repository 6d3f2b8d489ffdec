//! Operators sign, change and end treaties, and two counties of real processes follow the drill in the operator's guide.

mod office;
mod ports;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harbor_region::{NodeId, OperatorId, Plan};
use office::Office;
use ports::free_ports;

const BAY: &str = include_str!("../../../docs/examples/bay.csv");
const HILL: &str = include_str!("../../../docs/examples/hill.csv");
/// Three for each node, and one for each modem.
const PORTS_EACH: u16 = 8;

impl Office {
    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn found(&self, county: &str, sites: &str, port: u16) -> Result<()> {
        fs::write(self.path(&format!("{county}.csv")), sites)?;
        self.run(&format!("region import {county}.csv {county}-draft.toml --band eu868"))?;
        self.run(&format!("region loopback {county}-draft.toml {county}.toml --port {port}"))?;
        self.run(&format!("region keys {county}.toml {county}"))?;
        self.run(&format!("region sign {county}.toml {county}")).map(drop)
    }

    fn plan(&self, county: &str) -> Result<Plan> {
        let signed = fs::read(self.path(county).join("region.plan"))?;
        Ok(Plan::open(&signed, &OperatorId::claimed_by(&signed)?)?)
    }

    fn edit(&self, file: &str, old: &str, new: &str) -> Result<()> {
        let text = fs::read_to_string(self.path(file))?;
        ensure!(text.contains(old), "no {old} in {text}");
        Ok(fs::write(self.path(file), text.replace(old, new))?)
    }

    fn copy(&self, from: &str, to: &str) -> Result<()> {
        Ok(fs::copy(self.path(from), self.path(to)).map(drop)?)
    }

    fn ends(&self, words: &str, succeeds: bool, wanted: &str) -> Result<()> {
        let output = self.command(words).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(
            output.status.success() == succeeds && said.contains(wanted),
            "{words}: no {wanted:?} in {said}"
        );
        Ok(())
    }

    /// Whether or not the command succeeds.
    fn until_said(&self, words: &str, wanted: &str) -> Result<()> {
        office::until(wanted, || Ok(String::from_utf8(self.command(words).output()?.stdout)?))
    }

    fn says(&self, words: &str, wanted: &str) -> Result<()> {
        self.ends(words, true, wanted)
    }

    fn refuses(&self, words: &str, cause: &str) -> Result<()> {
        self.ends(words, false, cause)
    }
}

/// No node runs. Each county's channel has the county's name.
fn three_counties() -> Result<Office> {
    let office = Office::new()?;
    for (county, sites, port) in
        [("bay", BAY, 24000), ("hill", HILL, 24100), ("moor", &HILL.replace("53.9", "54.0"), 24200)]
    {
        office.found(county, sites, port)?;
        let channel = office.plan(county)?.region.channels[0].name.clone();
        office.edit(&format!("{county}.toml"), &format!("\"{channel}\""), &format!("\"{county}-air\""))?;
        office.run(&format!("region sign {county}.toml {county}"))?;
    }
    Ok(office)
}

const BAY_SIGNS: &str = "region treaty bay.toml bay hill/region.plan";
const HILL_SIGNS: &str = "region treaty hill.toml hill bay/region.plan";

fn neighbours() -> Result<Office> {
    let office = three_counties()?;
    office.says(
        &format!("{BAY_SIGNS} --link School Depot --share bay-air Depot --refuge College"),
        "Offered",
    )?;
    office.says(HILL_SIGNS, "as they have")?;
    Ok(office)
}

/// The keys with which a county's nodes would know the members of a channel, in order.
fn members(office: &Office, county: &str, channel: &str) -> Result<Vec<Option<[u8; 32]>>> {
    let plan = office.plan(county)?;
    let channel = plan.region.channels.iter().find(|it| it.name == channel).context("no such channel")?;
    Ok(channel.members.iter().map(|&node| plan.peer_key(node).map(|key| key.0)).collect())
}

#[test]
fn one_command_each_gives_both_plans_the_same_border_and_a_repeat_changes_nothing() -> Result<()> {
    let office = neighbours()?;
    let (bay, hill) = (office.plan("bay")?, office.plan("hill")?);
    let border = |plan: &Plan| {
        plan.region
            .links
            .last()
            .map(|it| (it.name.clone(), [it.a, it.b].map(|end| plan.peer_key(end).copied())))
    };
    assert_eq!(border(&bay), border(&hill));
    assert_eq!(
        border(&bay).context("no link")?.1,
        [bay.key(NodeId(1)).copied(), hill.key(NodeId(0)).copied()]
    );
    assert_eq!(members(&office, "bay", "bay-air")?, members(&office, "hill", "bay-air")?);
    assert_eq!(
        hill.region.refuge_of(NodeId(0).in_county(bay.region.code().context("no code")?)),
        [NodeId(1)]
    );
    assert_eq!(bay.region.counties()[0].sketch, harbor_region::Sketch::of(&hill.region));
    assert_eq!(hill.region.nodes[0].site.modems.len(), 2);
    assert!((bay.region.distance_km(NodeId(1), NodeId(2)) - 2.85).abs() < 0.05);

    // The first signer has yet to take the second's voucher.
    let offered = fs::read_to_string(office.path("bay.toml"))?;
    office.says(BAY_SIGNS, "as they have")?;
    let file = fs::read_to_string(office.path("bay.toml"))?;
    let [before, after] = [&offered, &file]
        .map(|text| Vec::from_iter(text.lines().filter(|it| !it.starts_with("vouchers = "))));
    assert_eq!(before, after);
    office.says(
        &format!("{BAY_SIGNS} bay/region.plan --link school depot --share bay-air Depot"),
        "as they have",
    )?;
    assert_eq!(fs::read_to_string(office.path("bay.toml"))?, file);
    office.says("region keys bay.toml bay", "New node keys: 0")?;
    assert_eq!(fs::read_dir(office.path("bay/nodes"))?.count(), 2);
    Ok(())
}

#[test]
fn each_mistake_is_named_and_leaves_the_file_as_it_was() -> Result<()> {
    let office = three_counties()?;
    let file = fs::read(office.path("bay.toml"))?;
    let mut damaged = fs::read(office.path("hill/region.plan"))?;
    damaged[100] ^= 1;
    fs::write(office.path("damaged.plan"), damaged)?;
    office.edit("moor.toml", "moor-air", "bay-air")?;
    office.run("region sign moor.toml moor")?;
    for (words, cause) in [
        ("hill.toml", "not a signed plan"),
        ("damaged.plan", "damaged"),
        ("bay/region.plan", "your own plan"),
        ("hill/region.plan hill/region.plan", "two of these plans"),
        ("hill/region.plan --link Depot School", "in \"bay\""),
        ("hill/region.plan --refuge Colege", "College"),
        ("hill/region.plan --join bay-air Quay", "in \"hill\""),
        ("hill/region.plan moor/region.plan --link School Depot", "one county at a time"),
        ("moor/region.plan --share bay-air Depot", "each county has a channel of its own"),
    ] {
        office.refuses(&format!("region treaty bay.toml bay {words}"), cause)?;
    }
    office.refuses("region end-treaty bay.toml bay hill", "no treaty")?;
    assert_eq!(fs::read(office.path("bay.toml"))?, file);

    office.run(BAY_SIGNS)?;
    office.run("region keys hill.toml impostor")?;
    office.run("region sign hill.toml impostor")?;
    office.refuses("region treaty bay.toml bay impostor/region.plan", "another founding key")
}

#[test]
fn a_stolen_guest_comes_back_with_neither_an_old_plan_nor_an_old_file() -> Result<()> {
    let (office, depot) = (neighbours()?, NodeId(2));
    office.copy("hill/region.plan", "old.plan")?;
    office.copy("bay.toml", "old.toml")?;
    ensure!(office.command("region revoke bay.toml").arg("Depot (hill)").output()?.status.success());
    office.run(BAY_SIGNS)?;
    assert_eq!(office.plan("bay")?.peer_key(depot), None);
    office.refuses("region sign old.toml bay", "may be an old copy")?;

    office.run("region keys hill.toml hill --renew Depot")?;
    office.says("region sign hill.toml hill", "it changes the border with \"bay\"")?;
    office.run("region replace-key hill")?;
    office.run(BAY_SIGNS)?;
    assert_eq!(office.plan("bay")?.peer_key(depot), office.plan("hill")?.key(NodeId(0)));
    office.refuses("region treaty bay.toml bay old.plan", "you have already taken")?;
    office.refuses("region sign old.toml bay", "may be an old copy")
}

#[test]
fn signing_notes_the_endings_and_revocations_that_an_earlier_release_only_filed() -> Result<()> {
    let office = neighbours()?;
    let depot = *office.plan("hill")?.key(NodeId(0)).context("no key")?;
    office.run("region revoke hill.toml Depot")?;
    office.run("region sign hill.toml hill --allow-unreachable")?;
    office.edit("bay.toml", "name = \"Depot (hill)\"", "name = \"Depot (hill)\"\nrevoked = true")?;
    let founder = |county| anyhow::Ok(office.plan(county)?.succession.founder().context("no founder")?.0);
    let mut from_a_backup = office.plan("bay")?;
    for county in ["hill", "moor"] {
        from_a_backup = office.plan("bay")?;
        let filed = format!("bay/counties/{}.plan", hex::encode(founder(county)?));
        office.copy(&format!("{county}/region.plan"), &filed)?;
        office.run("region sign bay.toml bay --allow-unreachable")?;
    }
    let plan = office.plan("bay")?;
    assert!(plan.voids(&harbor_region::Holder { role: harbor_region::Role::Guest, name: "", key: &depot.0 }));
    assert_eq!(plan.endings_with(&founder("moor")?), 0, "Moor would take it for a new ending");
    from_a_backup.serial += 100;
    assert_eq!(from_a_backup.succeeds(&plan), Err(harbor_region::PlanError::Behind));
    Ok(())
}

#[test]
fn either_side_ends_a_treaty_and_it_can_be_signed_anew() -> Result<()> {
    let office = neighbours()?;
    let (before, border) = (office.plan("hill")?, members(&office, "bay", "bay-air")?);
    office.copy("hill.toml", "old.toml")?;
    office.run("region end-treaty hill.toml hill BAY")?;
    office.refuses("region sign old.toml hill", "has no treaty with \"bay\"")?;
    let mut from_a_backup = before;
    from_a_backup.serial += 100;
    assert_eq!(from_a_backup.succeeds(&office.plan("hill")?), Err(harbor_region::PlanError::Behind));
    office.says(BAY_SIGNS, "has ended the treaty")?;
    for plan in [office.plan("bay")?, office.plan("hill")?] {
        assert!(plan.region.counties().is_empty() && plan.region.refuge_of(NodeId(0)).is_empty());
        assert!(plan.region.guests().iter().all(|guest| plan.peer_key(guest.node).is_none()));
    }
    office.says(HILL_SIGNS, "--renew")?;
    assert!(office.plan("hill")?.region.counties().is_empty());
    office.says(&format!("{HILL_SIGNS} --renew"), "Offered")?;
    office.says(&format!("{BAY_SIGNS} --renew"), "as they have")?;
    assert!(members(&office, "bay", "bay-air")? == border && members(&office, "hill", "bay-air")? == border);
    Ok(())
}

#[test]
fn a_neighbour_can_neither_retune_our_channel_nor_vouch_for_a_third_county() -> Result<()> {
    let office = neighbours()?;
    let ours = office.plan("bay")?.region.channels;
    office.edit("hill.toml", "burst = 1.0", "burst = 2.0")?;
    office.run("region sign hill.toml hill")?;
    office.says(BAY_SIGNS, "whose plan lacks some of it")?;
    assert_eq!(office.plan("bay")?.region.channels, ours);

    office.run("region treaty moor.toml moor bay/region.plan --join bay-air Depot")?;
    office.run("region treaty bay.toml bay moor/region.plan")?;
    office.run(HILL_SIGNS)?;
    assert_eq!(
        (members(&office, "hill", "bay-air")?[3], office.plan("hill")?.region.counties().len()),
        (None, 1)
    );
    for county in ["hill", "moor"] {
        office.run(&format!(
            "region treaty {county}.toml {county} bay/region.plan hill/region.plan moor/region.plan"
        ))?;
        assert_eq!(members(&office, county, "bay-air")?, members(&office, "bay", "bay-air")?);
    }
    Ok(())
}

#[test]
fn the_planner_keeps_a_treaty_and_builds_nothing_at_a_neighbours_site() -> Result<()> {
    let office = neighbours()?;
    office.refuses("plan hill.toml --afresh", "another county shares a channel")?;
    office.run("region treaty moor.toml moor hill/region.plan --link Depot College")?;
    let before = office.plan("moor")?.region;
    office.run("plan moor.toml --write planned.toml --wifi-km 20")?;
    office.run("region sign planned.toml moor")?;
    let after = office.plan("moor")?.region;
    assert_eq!(
        (after.treaties, after.links, after.channels),
        (before.treaties, before.links, before.channels)
    );
    assert!(!after.nodes[2].revoked);
    Ok(())
}

#[test]
fn the_operator_is_warned_of_a_revoked_refuge_and_of_a_file_that_lacks_a_county() -> Result<()> {
    let office = neighbours()?;
    office.run("region revoke hill.toml College")?;
    office.run("region sign hill.toml hill")?;
    office.says(BAY_SIGNS, "your refuge \"College\" has been revoked")?;
    office.copy("bay.toml", "old.toml")?;
    office.run("region treaty bay.toml bay moor/region.plan")?;
    office.says("region sign old.toml bay", "it ends the treaty with \"moor\"")
}

#[test]
fn the_operator_is_warned_when_the_county_that_was_their_refuge_ends_the_treaty() -> Result<()> {
    let office = neighbours()?;
    office.run("region end-treaty hill.toml hill bay")?;
    office.says(BAY_SIGNS, "no longer has a refuge")
}

#[test]
fn a_group_from_before_the_treaty_takes_in_a_member_from_abroad() -> Result<()> {
    let (mut office, port) = (Office::new()?, free_ports(2 * PORTS_EACH)?);
    office.found("bay", BAY, port)?;
    office.found("hill", HILL, port + PORTS_EACH)?;
    for node in ["bay/nodes/Quay", "bay/nodes/School", "hill/nodes/Depot"] {
        office.start(&format!("node {node}/node.toml"))?;
    }
    office.run("app --folder ana --region bay/region.plan init Ana Quay")?;
    let dan = office.run("app --folder dan --region bay/region.plan init Dan Quay")?;
    let ben = office.run("app --folder ben --region hill/region.plan init Ben Depot")?;
    office.run(&format!("app --folder ana add --name {}", dan.trim()))?;
    office.run("app --folder ana group make Kin Dan")?;

    office.run(&format!("{BAY_SIGNS} --link School Depot"))?;
    office.run(HILL_SIGNS)?;
    office.until("app --folder ana --region bay/region.plan publish", "")?;
    office.until("app --folder ben --region hill/region.plan publish", "")?;
    office.until_said("watch bay --once", "border with hill: open by link")?;
    office.run(&format!("app --folder ana add --name {}", ben.trim()))?;
    office.run("app --folder ana group add Kin Ben")?;
    office.until("app --folder ben list", "Kin")?;
    office.run("app --folder ben send --to Kin Welcome")?;
    office.until("app --folder dan list Kin", "Welcome")
}

#[test]
fn an_app_that_has_not_heard_of_a_treaty_has_its_mail_at_the_host() -> Result<()> {
    let (mut office, port) = (Office::new()?, free_ports(2 * PORTS_EACH)?);
    office.found("bay", BAY, port)?;
    office.found("hill", HILL, port + PORTS_EACH)?;
    let [ana, dan] = [("ana", "Ana"), ("dan", "Dan")].map(|(folder, name)| {
        office.run(&format!("app --folder {folder} --region bay/region.plan init {name} Quay"))
    });
    office.run(&format!("app --folder ana add --name {}", dan?.trim()))?;
    office.run(&format!("app --folder dan add --name {}", ana?.trim()))?;
    office.run(&format!("{BAY_SIGNS} --link School Depot --refuge Depot"))?;
    office.says(HILL_SIGNS, "They need this plan")?;
    assert!(!office.run(BAY_SIGNS)?.contains("They need this plan"));
    office.start("node hill/nodes/Depot/node.toml")?;
    let gateway = format!("--gateway 127.0.0.1:{}", port + PORTS_EACH + 1);
    office.start(&format!("app --folder dan {gateway} follow"))?;
    // Each of her commands starts her app anew.
    for text in ["Safe", "Still"] {
        office.run(&format!("app --folder ana {gateway} send --to Dan {text} --until delivered"))?;
    }
    office.says("app --folder dan list Ana", "Still")
}

#[test]
fn mail_crosses_a_shared_channel_and_a_county_that_lies_between() -> Result<()> {
    let (mut office, port) = (Office::new()?, free_ports(4 * PORTS_EACH)?);
    for (county, sites, place) in [("bay", BAY, 0), ("hill", HILL, 1), ("moor", HILL, 2)] {
        office.found(county, sites, port + place * PORTS_EACH)?;
    }
    office.edit("bay.toml", "\"mesh\"", "\"bay-air\"")?;
    office.run(&format!("{BAY_SIGNS} --share bay-air Depot"))?;
    office.run(HILL_SIGNS)?;
    let modem = format!("tcp = \"127.0.0.1:{}\"", port + 3 * PORTS_EACH);
    office.edit("hill.toml", "device = \"/dev/ttyUSB0\"\nbaud = 115200", &modem)?;
    let key = format!("key = \"{}\"", hex::encode(office.plan("bay")?.region.guests()[0].key.0));
    office.edit("bay.toml", &key, &format!("{key}\nmodem = {{ channel = \"bay-air\", {modem} }}"))?;
    office.run("region treaty moor.toml moor hill/region.plan --link Depot College")?;
    for county in ["hill", "bay", "moor"] {
        office.run(&format!(
            "region treaty {county}.toml {county} bay/region.plan hill/region.plan moor/region.plan"
        ))?;
        office.start(&format!("region air {county}.toml"))?;
        for node in fs::read_dir(office.path(county).join("nodes"))? {
            office.start(&format!("node {county}/nodes/{}/node.toml", node?.file_name().display()))?;
        }
    }
    office.run("app --folder ana --region bay/region.plan init Ana Quay")?;
    let ben = office.run("app --folder ben --region moor/region.plan init Ben College")?;
    office.run(&format!("app --folder ana add --name {}", ben.trim()))?;
    office.start("app --folder ben follow")?;
    // A border by radio can take over a minute to open.
    let patience = std::time::Duration::from_secs(240);
    office::within(patience, "border with hill: open by radio", || office.run("watch bay --once"))?;
    office.run("app --folder ana send --to Ben Hello --until delivered --timeout-s 120").map(drop)
}

#[test]
fn two_running_counties_carry_mail_take_in_an_evacuee_whose_county_is_gone_and_part() -> Result<()> {
    let (mut office, port) = (Office::new()?, free_ports(2 * PORTS_EACH)?);
    office.found("bay", BAY, port)?;
    office.found("hill", HILL, port + PORTS_EACH)?;
    for node in ["hill/nodes/Depot", "hill/nodes/College", "bay/nodes/Quay", "bay/nodes/School"] {
        office.start(&format!("node {node}/node.toml"))?;
    }
    office.run("app --folder ana --region bay/region.plan init Ana Quay")?;
    office.run("app --folder ben --region hill/region.plan init Ben Depot")?;
    let [ana, ben] = ["ana", "ben"].map(|who| office.run(&format!("app --folder {who} card")));
    let add_ben = format!("app --folder ana add --name {}", ben?.trim());
    office.refuses(&add_ben, "treaty")?;

    office.run(&format!("{BAY_SIGNS} --link School Depot --carrier wifi --refuge College"))?;
    office.run(HILL_SIGNS)?;
    office.until("app --folder ana --region bay/region.plan publish", "")?;
    office.until("app --folder ben --region hill/region.plan publish", "")?;
    office.until_said("watch bay --once", "border with hill: open by link, 0 waiting")?;
    office.run(&add_ben)?;
    office.run(&format!("app --folder ben add --name {}", ana?.trim()))?;
    office.run("app --folder ana send --to Ben Leaving")?;
    office.start("app --folder ben follow")?;
    office.until("app --folder ben list Ana", "Leaving")?;

    office.running[2..4].iter_mut().try_for_each(|node| node.kill())?;
    office.until_said("watch hill --once", "border with bay: down")?;
    office.run("app --folder ben send --to Ana Safe?")?;
    office.start(&format!("app --folder ana --gateway 127.0.0.1:{} follow", port + PORTS_EACH + 4))?;
    // A command that came first would host the app itself, which would then start again with no gateway.
    let is_running = || std::os::unix::net::UnixStream::connect(office.path("ana/app.sock")).is_ok();
    office::until("true", || Ok(is_running().to_string()))?;
    office.until("app --folder ana list Ben", "Safe?")?;
    office.run("app --folder ana send --to Ben Sheltered --until delivered")?;
    assert!(!office.run("app --folder ana status")?.contains("No gateway in reach"));

    office.run("region end-treaty hill.toml hill bay")?;
    office.run("app --folder ben --region hill/region.plan publish")?;
    let status = format!("status 127.0.0.1:{}", port + PORTS_EACH + 2);
    office.until(&status, &format!("(plan {})", office.plan("hill")?.serial))?;
    // Her mail no longer comes to the host, so it takes none from her either, and her app says so.
    office.until_said("app --folder ana status", "No gateway in reach")?;
    office.refuses("app --folder ana send --to Ben Stranded --timeout-s 2", "call --visit")?;
    office.start("node bay/nodes/School/node.toml")?;
    office.until_said("watch bay --once", "border with hill: down")?;
    office.says(&status, "down     School - Depot (hill)")
}

#[test]
fn a_revoked_guest_stays_out_through_a_treaty_on_an_old_file_and_a_renewal() -> Result<()> {
    for is_signed_first in [true, false] {
        let (office, depot) = (neighbours()?, NodeId(2));
        office.copy("bay.toml", "old.toml")?;
        ensure!(office.command("region revoke bay.toml").arg("Depot (hill)").output()?.status.success());
        if is_signed_first {
            office.run("region sign bay.toml bay")?;
            office.copy("old.toml", "bay.toml")?;
            office.run(BAY_SIGNS)?;
            assert_eq!(office.plan("bay")?.peer_key(depot), None);
        }
        office.run("region end-treaty bay.toml bay hill")?;
        office.says(&format!("{BAY_SIGNS} --renew"), "stays revoked")?;
        assert_eq!(office.plan("bay")?.peer_key(depot), None);
        office.run("region keys hill.toml hill --renew Depot")?;
        office.run("region sign hill.toml hill")?;
        office.run(BAY_SIGNS)?;
        assert_eq!(office.plan("bay")?.peer_key(depot), office.plan("hill")?.key(NodeId(0)));
    }
    Ok(())
}

#[test]
fn an_exported_map_has_no_guest_that_an_import_would_take_for_a_site() -> Result<()> {
    let map = neighbours()?.run("region export bay.toml")?;
    assert!(map.contains("Point") && !map.contains("Depot"), "{map}");
    Ok(())
}

#[test]
fn a_lifetime_that_is_lost_or_misplaced_is_named() -> Result<()> {
    let office = three_counties()?;
    let text = fs::read_to_string(office.path("bay.toml"))?.replace("lifetime_days = 14\n", "");
    fs::write(office.path("bay.toml"), format!("lifetime_days = 14\n{text}"))?;
    office.run("region sign bay.toml bay")?;
    fs::write(office.path("bay.toml"), format!("{text}\n[[alerter]]\nname = 'Olga'\nlifetime_days = 14\n"))?;
    office.refuses("region sign bay.toml bay", "belongs at the top of the file")?;
    fs::write(office.path("bay.toml"), text)?;
    office.says("region sign bay.toml bay", "from 14 days to 3")
}
