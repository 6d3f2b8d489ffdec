//! `harbor pi`, as a user runs it. `scripts/check-pi.sh` gives its kit to the real programs.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

const REGION: &str = r#"
name = "cove"
node = [
    { name = "hall", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64, apps = "10.73.0.1:4557" },
    { name = "mast", kind = "relay", x_km = 1, y_km = 0, storage_mib = 64, address = "10.20.0.5:4600" },
]
link = [{ name = "hop", a = "hall", b = "mast", carrier = "wifi", rate_bps = 1000000 }]
"#;

/// Whether it succeeded, and all that it printed.
fn harbor(folder: &Path, args: &[&str]) -> Result<(bool, String)> {
    let output = Command::new(env!("CARGO_BIN_EXE_harbor")).current_dir(folder).args(args).output()?;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

fn deployed() -> Result<tempfile::TempDir> {
    let folder = tempfile::tempdir()?;
    fs::write(folder.path().join("region.toml"), REGION)?;
    for step in ["keys", "sign"] {
        let (succeeded, said) = harbor(folder.path(), &["region", step, "region.toml", "deploy"])?;
        ensure!(succeeded, "{said}");
    }
    Ok(folder)
}

#[test]
fn a_kit_is_private_has_only_what_its_node_needs_and_keeps_names_as_text() -> Result<()> {
    let folder = deployed()?;
    let (here, kit) = (folder.path(), folder.path().join("kit"));
    let args = ["pi", "deploy/nodes/hall", "kit", "--country", "us", "--ssid", "<b>Café; @PORT@"];
    ensure!(harbor(here, &args)?.0);
    let hostapd = fs::read_to_string(kit.join("etc/harbor/hostapd.conf"))?;
    ensure!(
        hostapd.contains("\nssid=<b>Café; @PORT@\n") && hostapd.contains("country_code=US\n"),
        "{hostapd}"
    );
    let poster = fs::read_to_string(kit.join("poster.html"))?;
    ensure!(poster.contains("<h2>hall</h2>"));
    ensure!(fs::read_to_string(kit.join("handout.html"))?.contains("http://10.73.0.1:4557/"));
    ensure!(poster.contains("&lt;b&gt;Café") && poster.matches("<svg").count() == 2);
    ensure!(
        [kit.clone(), kit.join("node/node.key")]
            .iter()
            .all(|path| { path.metadata().is_ok_and(|about| about.permissions().mode() & 0o077 == 0) })
    );

    ensure!(harbor(here, &["pi", "deploy/nodes/hall", "kit", "--access-point", "eth1"])?.0);
    ensure!(!kit.join("etc/harbor/hostapd.conf").exists() && kit.join("etc/harbor/dnsmasq.conf").exists());
    ensure!(harbor(here, &["pi", "deploy/nodes/mast", "kit"])?.0);
    ensure!(!kit.join("etc/harbor").exists() && !kit.join("poster.html").exists());
    ensure!(!kit.join("handout.html").exists());
    ensure!(fs::read_to_string(kit.join("install.sh"))?.contains("units='harbor-node.service'"));
    Ok(())
}

#[test]
fn a_kit_from_an_earlier_releases_folder_starts_the_launcher() -> Result<()> {
    let folder = deployed()?;
    let unit = folder.path().join("deploy/nodes/mast/harbor-node.service");
    fs::write(&unit, fs::read_to_string(&unit)?.replace("harbor launch", "harbor node"))?;
    ensure!(harbor(folder.path(), &["pi", "deploy/nodes/mast", "kit"])?.0);
    let installed = fs::read_to_string(folder.path().join("kit/etc/systemd/system/harbor-node.service"))?;
    ensure!(installed.contains("\nExecStart=/usr/local/bin/harbor launch "), "{installed}");
    Ok(())
}

#[test]
fn a_kit_that_could_not_work_is_refused_with_the_cause() -> Result<()> {
    let folder = deployed()?;
    fs::write(folder.path().join("for-a-pc"), elf(62))?;
    for (args, cause) in [
        ("deploy/nodes/mast kit --program for-a-pc", "is for x86-64"),
        ("deploy/nodes/mast kit --address 10.20.0.5", "such as 10.20.0.5/24"),
        ("deploy/nodes/mast kit --address 10.20.0.6/24", "listen at 10.20.0.5"),
        ("deploy/nodes/hall kit --access-point eth0 --address 10.20.0.6/24", "is for phones"),
        ("deploy/nodes/hall kit --country US --address 10.73.2.6/24", "the phones' network"),
        ("deploy/nodes/hall kit", "--country"),
        ("deploy kit", "has no node.toml"),
        ("deploy/nodes/mast kit --country US", "apps = \"10.73.0.1:4557\""),
        ("deploy/nodes/hall kit --country USA", "two letters"),
        ("deploy/nodes/hall kit --country US --ssid a\nwpa=2", "one line"),
        ("deploy/nodes/hall kit --access-point eth\"1", "interface's name"),
        ("deploy/nodes/hall kit --no-wifi --program region.toml", "not a Linux program"),
        ("deploy/nodes/hall deploy --no-wifi", "holds other files"),
    ] {
        let (succeeded, said) =
            harbor(folder.path(), &Vec::from_iter(["pi"].into_iter().chain(args.split(' '))))?;
        ensure!(!succeeded && said.contains(cause) && !folder.path().join("kit").exists(), "{args}: {said}");
    }
    Ok(())
}

/// The start of a program for this machine.
fn elf(machine: u8) -> Vec<u8> {
    [&b"\x7fELF"[..], &[0; 14], &[machine, 0]].concat()
}

#[test]
fn a_kit_sets_the_country_the_address_and_the_vlan() -> Result<()> {
    let folder = deployed()?;
    fs::write(folder.path().join("for-a-pi"), elf(183))?;
    let make = |args: &str| {
        let (succeeded, said) =
            harbor(folder.path(), &Vec::from_iter(["pi"].into_iter().chain(args.split(' '))))?;
        ensure!(succeeded, "{said}");
        Ok(said)
    };
    let holds = |file: &str, words: &str| {
        let text = fs::read_to_string(folder.path().join("kit").join(file))?;
        ensure!(text.contains(words) && !text.contains('@'), "{text}");
        Ok(())
    };
    ensure!(make("deploy/nodes/hall kit --country gb --program for-a-pi")?.contains("7 to 10 phones"));
    holds("install.sh", "country='GB'")?;
    holds("etc/modprobe.d/harbor.conf", "ieee80211_regdom=GB")?;
    holds("etc/systemd/system/harbor-wifi.service", "After=harbor-lan.service NetworkManager.service")?;

    ensure!(make("deploy/nodes/mast kit")?.contains("Other nodes dial 10.20.0.5."));
    make("deploy/nodes/mast kit --address 10.20.0.5/24 --router 10.20.0.1")?;
    holds(
        "etc/NetworkManager/system-connections/harbor-links.nmconnection",
        "=10.20.0.5/24\ngateway=10.20.0.1\n",
    )?;

    make("deploy/nodes/hall kit --country US --address fd20::5/64 --router fd20::1")?;
    holds(
        "etc/NetworkManager/system-connections/harbor-links.nmconnection",
        "[ipv6]\nmethod=manual\naddress1=fd20::5/64\n",
    )?;
    holds("etc/systemd/journald.conf.d/harbor.conf", "Storage=persistent")?;
    holds("etc/systemd/system/harbor-wifi.service", "/etc/harbor/isolate.sh wlan0")?;
    holds("etc/harbor/isolate.sh", "ap_isolate")?;
    holds("etc/systemd/system/harbor-node.service", "\nProtectSystem=full")?;

    make("deploy/nodes/hall kit --access-point br-phones")?;
    holds("etc/systemd/system/harbor-lan.service", r"BindsTo=sys-subsystem-net-devices-br\x2dphones.device")?;
    make("deploy/nodes/hall kit --access-point eth0.10")?;
    holds("etc/systemd/system/harbor-vlan.service", "link eth0 name eth0.10 type vlan id 10")?;
    holds("install.sh", "harbor-vlan.service")
}

#[test]
fn a_kit_made_without_the_key_keeps_the_machines_own_and_names_whose_that_must_be() -> Result<()> {
    let folder = deployed()?;
    let (here, kit) = (folder.path(), folder.path().join("kit"));
    ensure!(harbor(here, &["pi", "deploy/nodes/hall", "kit", "--no-wifi"])?.0);
    let key = fs::read_to_string(here.join("deploy/nodes/mast/node.key"))?;
    fs::remove_file(here.join("deploy/nodes/mast/node.key"))?;
    let (succeeded, said) = harbor(here, &["pi", "deploy/nodes/mast", "kit"])?;
    ensure!(succeeded && said.contains("has no key"), "{said}");
    ensure!(!kit.join("node/node.key").exists() && kit.join("node/region.plan").exists());
    ensure!(key.contains(&fs::read_to_string(kit.join("needs-key"))?));
    Ok(())
}

#[test]
fn a_new_kit_destroys_no_last_copy_of_a_key() -> Result<()> {
    let folder = deployed()?;
    let (here, in_kit) = (folder.path(), || fs::read(folder.path().join("kit/node/node.key")));
    let make = |node: &str| harbor(here, &["pi", &format!("deploy/nodes/{node}"), "kit", "--no-wifi"]);
    ensure!(make("hall")?.0);
    let key = in_kit()?;
    fs::remove_file(here.join("deploy/nodes/hall/node.key"))?;
    ensure!(make("hall")?.1.contains("holds the node's key") && in_kit()? == key);
    ensure!(make("mast")?.1.contains("only copy") && in_kit()? == key);

    // One that has been replaced is of no more use.
    ensure!(harbor(here, &["region", "keys", "region.toml", "deploy", "--renew", "hall"])?.0);
    ensure!(harbor(here, &["region", "sign", "region.toml", "deploy"])?.0);
    ensure!(make("hall")?.0 && in_kit()? != key);
    Ok(())
}

#[test]
fn one_command_makes_each_nodes_own_kit_with_one_copy_of_the_program() -> Result<()> {
    let folder = deployed()?;
    let (here, kits) = (folder.path(), folder.path().join("kits"));
    fs::write(here.join("for-a-pi"), elf(183))?;
    let args = "pi deploy kits --all --country US --program for-a-pi --address 10.20.0.0/16";
    for _ in 0..2 {
        let (succeeded, said) = harbor(here, &Vec::from_iter(args.split(' ')))?;
        ensure!(succeeded && said.contains("2 kits"), "{said}");
    }
    let profile = "etc/NetworkManager/system-connections/harbor-links.nmconnection";
    ensure!(fs::read_to_string(kits.join("mast").join(profile))?.contains("=10.20.0.5/16"));
    ensure!(!kits.join("hall").join(profile).exists());
    ensure!(kits.join("hall/poster.html").exists() && !kits.join("mast/poster.html").exists());
    for node in ["hall", "mast"] {
        ensure!(fs::read_to_string(kits.join(node).join("node/node.key"))?.contains(&format!("\"{node}\"")));
        ensure!(kits.join(node).join("harbor").metadata()?.nlink() == 2);
    }
    Ok(())
}

#[test]
fn a_kit_refuses_a_serial_port_that_is_not_on_its_boards_header() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let modem = "modem = [{ channel = 'bay', device = '/dev/serial0', dialect = 'kiss-ackmode' }], address";
    let channel = "channel = [{ name = 'bay', members = ['hall', 'mast'], rate_bps = 3000, frame_bytes = 200, overhead_ms = 40, duty = 0.1 }]";
    fs::write(folder.path().join("region.toml"), REGION.replace("address", modem) + channel)?;
    for args in
        ["region keys region.toml deploy", "region sign region.toml deploy", "pi deploy/nodes/mast kit"]
    {
        let (succeeded, said) = harbor(folder.path(), &Vec::from_iter(args.split(' ')))?;
        ensure!(succeeded, "{said}");
    }
    let kit = folder.path().join("kit");
    ensure!(fs::read_to_string(kit.join("install.sh"))?.contains("uarts='/dev/serial0'"));
    for (board, port, serial0, is_right) in [
        ("5 Model B Rev 1.0", "serial0", "ttyAMA10", false),
        ("5 Model B Rev 1.0", "ttyAMA0", "ttyAMA10", true),
        ("4 Model B Rev 1.4", "serial0", "serial0", true),
        ("4 Model B Rev 1.4", "ttyAMA0", "ttyS0", false),
        ("3 Model B Plus Rev 1.3", "ttyAMA0", "ttyAMA0", true),
        ("Zero 2 W Rev 1.0", "ttyS0", "ttyAMA0", false),
        ("2 Model B Rev 1.1", "ttyAMA0", "ttyAMA0", true),
    ] {
        let words = [format!("Raspberry Pi {board}"), format!("/dev/{port}"), format!("/dev/{serial0}")];
        let checked = Command::new("sh").arg(kit.join("check-uart.sh")).args(&words).output()?;
        ensure!(checked.status.success() == is_right, "{words:?}");
    }
    Ok(())
}
