//! The network that residents' phones join.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::RangeInclusive;

use anyhow::ensure;
use harbor_config::APPS_PORT;

/// Every gateway takes it on its own network, and apps look there first.
pub(crate) const SHARED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 73, 0, 1), APPS_PORT);
/// IEEE 802.11's limit.
const LONGEST_SSID_BYTES: usize = 32;
/// Linux's limit.
const LONGEST_INTERFACE_BYTES: usize = 15;
/// IEEE 802.1Q reserves the rest.
const VLAN_IDS: RangeInclusive<u16> = 1..=4094;

#[derive(Clone, Debug)]
pub struct Lan {
    pub interface: String,
    /// What the poster tells people to join.
    pub ssid: String,
    /// `None` if the Wi-Fi comes from an access point that is plugged into the interface.
    pub wifi: Option<Wifi>,
}

#[derive(Clone, Debug)]
pub struct Wifi {
    /// ISO 3166's two letters, which decide what the radio may do.
    pub country: String,
    pub channel: u8,
}

impl Lan {
    /// Whether phones on such a network would find a node that listens for apps here.
    pub fn serves(apps: SocketAddr) -> bool {
        apps == SHARED.into() || apps.ip().is_unspecified() && apps.port() == SHARED.port()
    }

    /// The values go into configuration files as they are, so each must be no more than it seems.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let Self { interface, ssid, wifi } = self;
        check_interface(interface)?;
        let is_ssid = (1..=LONGEST_SSID_BYTES).contains(&ssid.len()) && !ssid.contains(char::is_control);
        ensure!(is_ssid, "a Wi-Fi network's name is one line of 1 to {LONGEST_SSID_BYTES} bytes");
        if let Some(Wifi { country, channel }) = wifi {
            let is_country = country.len() == 2 && country.chars().all(|c| c.is_ascii_alphabetic());
            ensure!(is_country, "{country:?} is not a country's two letters, such as US or GB");
            ensure!(!country.eq_ignore_ascii_case("UK"), "the United Kingdom's code is GB");
            ensure!(
                (1..=11).contains(channel),
                "the Wi-Fi channel must be from 1 to 11, which phones use everywhere"
            );
        }
        Ok(())
    }

    /// Each file's place under the root, and its template.
    pub(crate) fn templates(&self) -> Vec<(&'static str, &'static str)> {
        let mut files = vec![
            ("etc/harbor/dnsmasq.conf", include_str!("../files/dnsmasq.conf")),
            ("etc/harbor/harbor.nft", include_str!("../files/harbor.nft")),
            ("etc/NetworkManager/conf.d/harbor.conf", include_str!("../files/unmanaged.conf")),
            ("etc/systemd/system/harbor-lan.service", include_str!("../files/harbor-lan.service")),
            ("etc/systemd/system/harbor-dhcp.service", include_str!("../files/harbor-dhcp.service")),
        ];
        if self.vlan().is_some() {
            files.push((
                "etc/systemd/system/harbor-vlan.service",
                include_str!("../files/harbor-vlan.service"),
            ));
        }
        if self.wifi.is_some() {
            files.push(("etc/modprobe.d/harbor.conf", include_str!("../files/country.conf")));
            files.push(("etc/harbor/isolate.sh", include_str!("../files/isolate.sh")));
            files.push(("etc/harbor/hostapd.conf", include_str!("../files/hostapd.conf")));
            files.push((
                "etc/systemd/system/harbor-wifi.service",
                include_str!("../files/harbor-wifi.service"),
            ));
        }
        files
    }

    /// The name comes last, so that nothing in it is taken for a blank.
    pub(crate) fn blanks(&self) -> Vec<(&'static str, String)> {
        let mut blanks = vec![
            ("@INTERFACE@", self.interface.clone()),
            ("@DEVICE@", device_unit(&self.interface)),
            ("@ADDRESS@", SHARED.ip().to_string()),
            ("@PORT@", SHARED.port().to_string()),
        ];
        if let Some((parent, id)) = self.vlan() {
            blanks.extend([
                ("@PARENT@", parent.into()),
                ("@PARENT_DEVICE@", device_unit(parent)),
                ("@VLAN@", id.to_string()),
            ]);
        }
        blanks.extend(self.wifi.as_ref().map(|wifi| ("@CHANNEL@", wifi.channel.to_string())));
        blanks.push(("@SSID@", self.ssid.clone()));
        blanks
    }

    /// The interface beneath and the VLAN's number, for a name such as `eth0.10`.
    fn vlan(&self) -> Option<(&str, u16)> {
        let (parent, id) = self.interface.rsplit_once('.')?;
        Some((parent, id.parse().ok().filter(|id| VLAN_IDS.contains(id))?))
    }

    /// Debian's `dnsmasq` package would also answer the machine's own lookups, all of them wrongly.
    pub(crate) fn packages(&self) -> &'static str {
        if self.wifi.is_some() {
            "dnsmasq-base iproute2 nftables hostapd rfkill"
        } else {
            "dnsmasq-base iproute2 nftables"
        }
    }
}

pub(crate) fn check_interface(name: &str) -> anyhow::Result<()> {
    let is_name = name.len() <= LONGEST_INTERFACE_BYTES
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    ensure!(is_name, "{name:?} is not an interface's name, such as wlan0, eth1 or eth0.10");
    Ok(())
}

/// In a unit's name a hyphen stands for a slash, so one in the interface's name is escaped.
fn device_unit(interface: &str) -> String {
    format!("sys-subsystem-net-devices-{}.device", interface.replace('-', r"\x2d"))
}
