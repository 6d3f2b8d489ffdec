//! `harbor pi`: all that a fresh Raspberry Pi needs to be one node.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use harbor_pi::{Choices, Cidr, FixedAddress, Kit, Lan, Wifi};

use crate::output::{say, warn};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("phones").args(["country", "access_point", "no_wifi"]))]
pub struct Args {
    /// The node's folder, as `harbor region sign` wrote it
    node: PathBuf,
    /// The folder to write, which you then copy to the Pi
    kit: PathBuf,
    /// The `harbor` program from the Pi's release archive [default: this one, on ARM]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Take a program that is not for a Pi, as for a PC with Debian
    #[arg(long, requires = "program")]
    any_machine: bool,
    /// Give the Pi this fixed address for its links, such as 10.20.0.5/24 or fd20::5/64 [default: leave it to DHCP]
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

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut kit = Kit::for_node(&args.node)?;
    let wifi = args.country.map(|country| Wifi { country, channel: args.channel });
    let interface = args.access_point.or(wifi.is_some().then_some(args.interface));
    let lan = interface.map(|interface| Lan { interface, ssid: args.ssid, wifi });
    ensure!(
        lan.is_some() || args.no_wifi || !Lan::serves(kit.config.listen.apps),
        "{:?} serves residents, so say how their phones reach it: --country, --access-point or --no-wifi",
        kit.node
    );
    let is_arm = cfg!(all(target_os = "linux", any(target_arch = "aarch64", target_arch = "arm")));
    let program = args.program.or_else(|| std::env::current_exe().ok().filter(|_| is_arm));
    let address = args.address.map(|address| FixedAddress {
        interface: args.links_interface,
        address,
        router: args.router,
    });
    let choices = Choices { lan, address, program, is_for_any_machine: args.any_machine };
    kit.write(&args.kit, &choices)?;

    if !args.kit.join("harbor").exists() {
        warn(
            "the kit lacks the program: give --program, with the `harbor` from the aarch64 or armv7 archive",
        );
    }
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
                "A Pi's own Wi-Fi takes 7 to 10 phones. For a shelter, plug in access points and use --access-point."
            )?;
        }
        say!(
            "Print {} for the wall, and handout.html beside it for residents. After its reboot, the Pi keeps {} for phones.",
            args.kit.join("poster.html").display(),
            lan.interface
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
