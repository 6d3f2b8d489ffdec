//! Which files a node needs, and writing them.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use harbor_config::Config;
use harbor_config::Port;
use harbor_region::{KeyFile, OperatorId, Plan};

use crate::lan::SHARED;
use crate::{FixedAddress, Lan, program};

const NODE_FILES: [&str; 2] = ["node.toml", "region.plan"];
/// The operator may delete their copy once the node has it.
const KEY_FILE: &str = "node.key";
/// In a kit with no key: the line of a key file that names the node, which the machine's own must have.
const KEY_LINE_FILE: &str = "needs-key";
const NODE_UNIT: &str = "harbor-node.service";
/// Not the copy in the node's folder, which an earlier release may have written. An upgrade signs nothing until its kits are in.
const NODE_UNIT_TEXT: &str = include_str!("../../setup/harbor-node.service");
const SCRIPT: &str = "install.sh";
const UART_SCRIPT: &str = "check-uart.sh";
/// The names that Raspberry Pi OS gives the serial port on its header. Which is right depends on the board.
const HEADER_UARTS: [&str; 3] = ["/dev/serial0", "/dev/ttyAMA0", "/dev/ttyS0"];

pub struct Kit {
    pub node: String,
    pub config: Config,
    source: PathBuf,
    plan: Plan,
    /// The node's key file, if the operator still has one.
    key: Option<PathBuf>,
}

pub struct Choices {
    pub lan: Option<Lan>,
    pub address: Option<FixedAddress>,
    pub program: Option<PathBuf>,
    /// The program need not be for a Pi.
    pub is_for_any_machine: bool,
}

impl Kit {
    /// `source` is a node's folder, as `harbor region sign` wrote it.
    pub fn for_node(source: &Path) -> anyhow::Result<Self> {
        if let Some(name) = NODE_FILES.into_iter().find(|name| !source.join(name).is_file()) {
            anyhow::bail!(
                "{} has no {name}; name a node's folder that `harbor region sign` wrote",
                source.display()
            );
        }
        let config = Config::load(&source.join(NODE_FILES[0]))?;
        if !config.key.exists() {
            let plan = Plan::load(&config.region, &OperatorId::claimed_by(&fs::read(&config.region)?)?)?;
            return Ok(Self {
                node: node_of_folder(source, &plan)?,
                config,
                source: source.into(),
                plan,
                key: None,
            });
        }
        let key = KeyFile::load(&config.key)?;
        let plan = Plan::load(&config.region, &key.operator)?;
        ensure!(
            plan.node_with(&key.keys).is_some(),
            "the plan in {} has revoked this key, or doesn't know it; sign again",
            source.display()
        );
        Ok(Self { node: key.node, key: Some(config.key.clone()), config, source: source.into(), plan })
    }

    /// Without one, the kit only updates the machine that has it.
    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// The address that the machine must have, as the node listens there for its links.
    pub fn needed_address(&self) -> Option<IpAddr> {
        Some(self.config.listen.links.ip()).filter(|ip| !ip.is_loopback() && !ip.is_unspecified())
    }

    /// Writes the kit into a new folder, or over an earlier kit. Only its owner can read it.
    pub fn write(&mut self, folder: &Path, choices: &Choices) -> anyhow::Result<()> {
        let key_file = folder.join("node").join(KEY_FILE);
        self.spare_key(&key_file)?;
        let files = self.files(choices)?;
        let is_empty = fs::read_dir(folder).map_or(true, |mut entries| entries.next().is_none());
        let is_kit = folder.join(SCRIPT).is_file() && folder.join("node/node.toml").is_file();
        ensure!(is_empty || is_kit, "{} holds other files; name a new folder", folder.display());
        let _ = fs::remove_dir_all(folder.join("etc"));
        // An earlier kit's program may be an earlier release's.
        let _ = ["poster.html", "handout.html", "harbor", UART_SCRIPT]
            .map(|name| fs::remove_file(folder.join(name)));
        harbor_lasting::remove(&if self.has_key() { folder.join(KEY_LINE_FILE) } else { key_file })?;
        for (name, bytes) in files {
            let (path, mode) =
                (folder.join(&name), if [SCRIPT, "harbor"].contains(&&*name) { 0o700 } else { 0o600 });
            let write = || {
                harbor_lasting::make_private_folder(path.parent().unwrap_or(folder))?;
                harbor_lasting::replace(&path, mode, &bytes)
            };
            write().with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// An earlier kit may hold the last copy of a key. This node's goes into the new kit, and another's is not written over.
    fn spare_key(&mut self, path: &Path) -> anyhow::Result<()> {
        let Ok(held) = KeyFile::load(path) else { return Ok(()) };
        if held.node == self.node && self.plan.node_with(&held.keys).is_some() {
            self.key.get_or_insert(path.into());
            return Ok(());
        }
        let (public, own) =
            (held.keys.public(), self.source.join("..").join(harbor_config::folder_name(&held.node)));
        let is_copy = KeyFile::load(&own.join(KEY_FILE)).is_ok_and(|own| own.keys.public() == public);
        ensure!(
            is_copy || self.plan.has_retired(&public),
            "{} may be the only copy of the key of {:?}; name a new folder, or delete that file if the node has it",
            path.display(),
            held.node
        );
        Ok(())
    }

    fn files(&self, choices: &Choices) -> anyhow::Result<Vec<(String, Vec<u8>)>> {
        let lan = choices.lan.as_ref();
        let read = |path: &Path| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        let mut files = vec![(format!("etc/systemd/system/{NODE_UNIT}"), NODE_UNIT_TEXT.into())];
        for name in NODE_FILES {
            files.push((format!("node/{name}"), read(&self.source.join(name))?));
        }
        files.push(match &self.key {
            Some(key) => (format!("node/{KEY_FILE}"), read(key)?),
            None => (KEY_LINE_FILE.into(), KeyFile::name_line(&self.node).into()),
        });
        if let Some(path) = &choices.program {
            let bytes = read(path)?;
            program::check(&bytes, choices.is_for_any_machine)
                .map_err(|cause| anyhow::anyhow!("{} {cause}", path.display()))?;
            files.push(("harbor".into(), bytes));
        }
        if let Some(address) = &choices.address {
            address.check(self.needed_address(), lan.map(|lan| &*lan.interface))?;
            files.push((FixedAddress::FILE.into(), address.profile().into()));
        }

        let mut templates = vec![
            (SCRIPT, include_str!("../files/install.sh")),
            ("etc/systemd/system.conf.d/harbor.conf", include_str!("../files/watchdog.conf")),
            ("etc/systemd/journald.conf.d/harbor.conf", include_str!("../files/journal.conf")),
        ];
        let uarts = Vec::from_iter(self.config.modem.values().filter_map(|modem| header_uart(&modem.port)));
        templates.extend(uarts.first().map(|_| (UART_SCRIPT, include_str!("../files/check-uart.sh"))));
        let mut blanks = Vec::new();
        if let Some(lan) = lan {
            lan.check()?;
            let (node, apps) = (&self.node, self.config.listen.apps);
            ensure!(
                Lan::serves(apps),
                "{node:?} listens for apps at {apps}, where its phones won't find it; \
                 give it `apps = \"{SHARED}\"` in the region file, and sign again"
            );
            files.push((
                "poster.html".into(),
                harbor_phone_access::poster(node, &SHARED.to_string(), Some(&lan.ssid)).into(),
            ));
            files.push(("handout.html".into(), harbor_phone_access::handout(&SHARED.to_string()).into()));
            templates.extend(lan.templates());
            blanks = lan.blanks();
        }
        let units = templates.iter().filter_map(|(name, _)| name.strip_prefix("etc/systemd/system/"));
        let script_blanks = [
            ("@UNITS@", Vec::from_iter(units.chain([NODE_UNIT])).join(" ")),
            ("@PACKAGES@", lan.map_or("", Lan::packages).into()),
            ("@UARTS@", uarts.join(" ")),
            ("@BUSES@", Vec::from_iter(self.buses()).join(" ")),
            (
                "@COUNTRY@",
                lan.and_then(|lan| lan.wifi.as_ref())
                    .map_or(String::new(), |wifi| wifi.country.to_ascii_uppercase()),
            ),
            ("@NEEDED_ADDRESS@", self.needed_address().map_or(String::new(), |ip| ip.to_string())),
            ("@STATUS@", self.config.listen.status.to_string()),
        ];
        for (name, template) in templates {
            let fill = |text: String, (blank, value): &(&str, String)| text.replace(blank, value);
            files.push((name.into(), script_blanks.iter().chain(&blanks).fold(template.into(), fill).into()));
        }
        Ok(files)
    }

    /// Those that the modems need, and a fresh Pi has turned off.
    fn buses(&self) -> BTreeSet<&'static str> {
        let bus = |port: &Port| match port {
            Port::Hat(_) | Port::Spi(_) => Some("SPI"),
            _ => header_uart(port).map(|_| "UART"),
        };
        self.config.modem.values().filter_map(|modem| bus(&modem.port)).collect()
    }
}

fn header_uart(port: &Port) -> Option<&'static str> {
    HEADER_UARTS.into_iter().find(|name| matches!(port, Port::Serial { device, .. } if device == name))
}

/// With no key file, only the folder's name says whose it is.
fn node_of_folder(source: &Path, plan: &Plan) -> anyhow::Result<String> {
    let (folder, shown) = (source.canonicalize()?, source.display());
    let node = plan.region.nodes.iter().find(|node| folder.ends_with(harbor_config::folder_name(&node.name)));
    let node = node.filter(|node| !node.revoked).map(|node| node.name.clone());
    node.with_context(|| {
        format!("{shown} has no {KEY_FILE}, and is not named for a live node; copy that file from the node")
    })
}
