//! `harbor pi`: all that a fresh Raspberry Pi needs to be one node.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use harbor_daemon::config::folder_name;
use harbor_draw::words::{counted, some};
use harbor_pi::{Choices, Cidr, FixedAddress, Kit, Lan, Wifi};

use crate::output::{say, warn};

const PROGRAM: &str = "harbor";
const MOST_NAMED: usize = 10;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("phones").args(["country", "access_point", "no_wifi"]))]
pub struct Args {
    /// The node's folder, as `harbor region sign` wrote it
    node: PathBuf,
    /// The folder to write, which you then copy to the Pi
    kit: PathBuf,
    /// NODE is the operator's folder: make a kit for every node, each in its own folder within KIT
    #[arg(long)]
    all: bool,
    /// The `harbor` program from the Pi's release archive [default: this one, on ARM]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Take a program that is not for a Pi, as for a PC with Debian
    #[arg(long, requires = "program")]
    any_machine: bool,
    /// Give the Pi this fixed address for its links, such as 10.20.0.5/24 or fd20::5/64. With --all, each node whose address is in this network gets its own [default: leave it to DHCP]
    #[arg(long, value_name = "IP/PREFIX")]
    address: Option<Cidr>,
    /// The router and name server that go with it
    #[arg(long, value_name = "IP", requires = "address")]
    router: Option<IpAddr>,
    /// The Ethernet interface that gets it
    #[arg(long, value_name = "INTERFACE", default_value = "eth0", requires = "address")]
    links_interface: String,
    /// Make the Pi a Wi-Fi access point, under this country's rules, such as US or GB
    #[arg(long, value_name = "CODE")]
    country: Option<String>,
    /// Or: phones come through a separate access point, plugged into this interface, such as eth1 or eth0.10
    #[arg(long, value_name = "INTERFACE")]
    access_point: Option<String>,
    /// Or: make no network for phones, as they come over one that is already there
    #[arg(long)]
    no_wifi: bool,
    /// The Wi-Fi network's name. Give every gateway the same, and phones join each by themselves
    #[arg(long, default_value = "Harbor Reach")]
    ssid: String,
    /// The Pi's Wi-Fi interface
    #[arg(long, default_value = "wlan0", requires = "country")]
    interface: String,
    /// Its channel. Gateways within sight of each other should take 1, 6 and 11 in turn
    #[arg(long, default_value_t = 6, requires = "country")]
    channel: u8,
}

impl Args {
    fn lan(&self, kit: &Kit) -> anyhow::Result<Option<Lan>> {
        let serves = Lan::serves(kit.config.listen.apps);
        let wifi = self.country.clone().map(|country| Wifi { country, channel: self.channel });
        let interface = self.access_point.clone().or(wifi.is_some().then(|| self.interface.clone()));
        ensure!(
            interface.is_some() || self.no_wifi || !serves,
            "{:?} serves residents, so say how their phones reach it: --country, --access-point or --no-wifi",
            kit.node
        );
        Ok(interface.filter(|_| serves || !self.all).map(|interface| Lan {
            interface,
            ssid: self.ssid.clone(),
            wifi,
        }))
    }

    fn choices(&self, kit: &Kit) -> anyhow::Result<Choices> {
        let is_arm = cfg!(all(target_os = "linux", any(target_arch = "aarch64", target_arch = "arm")));
        let program = self.program.clone().or_else(|| std::env::current_exe().ok().filter(|_| is_arm));
        let own = |given: Cidr| if self.all { given.neighbour(kit.needed_address()?) } else { Some(given) };
        let fixed =
            |address| FixedAddress { interface: self.links_interface.clone(), address, router: self.router };
        let address = self.address.and_then(own).map(fixed);
        Ok(Choices { lan: self.lan(kit)?, address, program, is_for_any_machine: self.any_machine })
    }
}

fn warn_unless_has_program(kit: &Path) {
    if !kit.join(PROGRAM).exists() {
        warn(
            "the kit lacks the program: give --program, with the `harbor` from the aarch64 or armv7 archive",
        );
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.all { whole_region(&args) } else { one_node(&args) }.map(|()| ExitCode::SUCCESS)
}

fn whole_region(args: &Args) -> anyhow::Result<()> {
    let (_, plan) = harbor_setup::read_plan(&args.node.join("region.plan"))?;
    let nodes = plan.region.node_ids().filter(|&node| plan.key(node).is_some());
    let folders = Vec::from_iter(nodes.map(|node| folder_name(&plan.region.node(node).name)));
    let (mut first, mut keyless, mut unset) = (None::<PathBuf>, Vec::new(), Vec::new());
    for name in &folders {
        let (mut kit, folder) = (Kit::for_node(&args.node.join("nodes").join(name))?, args.kit.join(name));
        let mut choices = args.choices(&kit)?;
        // Hundreds of copies of the program would fill a laptop's disk.
        let shared = first.as_ref().filter(|_| choices.program.take().is_some()).map(|it| it.join(PROGRAM));
        kit.write(&folder, &choices).with_context(|| format!("cannot make the kit for {:?}", kit.node))?;
        if let Some(program) = shared {
            let path = folder.join(PROGRAM);
            harbor_lasting::link(&program, &path).or_else(|_| std::fs::copy(&program, &path).map(drop))?;
        }
        keyless.extend((!kit.has_key()).then(|| kit.node.clone()));
        unset.extend(kit.needed_address().filter(|_| choices.address.is_none()).map(|_| kit.node));
        first.get_or_insert(folder);
    }
    first.iter().for_each(|kit| warn_unless_has_program(kit));
    say!(
        "Wrote {} in {}. They hold the nodes' keys, so keep them private.",
        counted(folders.len() as u64, "kit"),
        args.kit.display()
    )?;
    say!(
        "Copy each to its Pi, and there run: sudo sh install.sh. A gateway's has its poster.html and handout.html."
    )?;
    if !keyless.is_empty() {
        say!(
            "These have no key, so each only updates the Pi that has that: {}.",
            some(&keyless, MOST_NAMED)
        )?;
    }
    if !unset.is_empty() {
        say!(
            "Reserve the addresses of {} in your DHCP server, or give their network as --address.",
            some(&unset, MOST_NAMED)
        )?;
    }
    Ok(())
}

fn one_node(args: &Args) -> anyhow::Result<()> {
    let mut kit = Kit::for_node(&args.node)?;
    let choices = args.choices(&kit)?;
    kit.write(&args.kit, &choices)?;
    warn_unless_has_program(&args.kit);
    if kit.has_key() {
        say!("Wrote the kit for {:?}. It holds the node's key, so keep it private.", kit.node)?;
    } else {
        say!("Wrote the kit for {:?}. It has no key, so it only updates the Pi that has that.", kit.node)?;
    }
    say!("Copy {} to the Pi, and there run: sudo sh install.sh", args.kit.display())?;
    if let (Some(ip), None) = (kit.needed_address(), &choices.address) {
        say!(
            "Other nodes dial {ip}. Reserve that for the Pi in your DHCP server, or have the kit set it with --address."
        )?;
    }
    if let Some(lan) = choices.lan {
        if lan.wifi.is_some() {
            say!(
                "A Pi's own Wi-Fi takes up to 19 phones on a 3B+, 4 or 5, and 7 to 10 phones on others. For a shelter, plug in access points and use --access-point."
            )?;
        }
        say!(
            "Print {} for the wall, and handout.html beside it for residents. After its reboot, the Pi keeps {} for phones.",
            args.kit.join("poster.html").display(),
            lan.interface
        )?;
    }
    Ok(())
}
