//! The address at which other nodes dial this one.

use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, ensure};

use crate::lan::{SHARED, check_interface};

/// The length of the prefix that `harbor-lan.service` gives the phones' network.
const PHONES_PREFIX_BITS: u32 = 18;

/// An address and the length of its network's prefix, as in `10.20.0.5/24` or `fd20::5/64`.
#[derive(Clone, Copy, Debug)]
pub struct Cidr {
    pub ip: IpAddr,
    prefix_bits: u32,
}

impl Cidr {
    /// Another machine's address in the same network.
    pub fn neighbour(self, ip: IpAddr) -> Option<Self> {
        let common_bits = match (self.ip, ip) {
            (IpAddr::V4(ours), IpAddr::V4(theirs)) => (ours.to_bits() ^ theirs.to_bits()).leading_zeros(),
            (IpAddr::V6(ours), IpAddr::V6(theirs)) => (ours.to_bits() ^ theirs.to_bits()).leading_zeros(),
            _ => 0,
        };
        (common_bits >= self.prefix_bits).then_some(Self { ip, ..self })
    }
}

impl FromStr for Cidr {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parts =
            text.trim().split_once('/').and_then(|(ip, bits)| Some((ip.parse().ok()?, bits.parse().ok()?)));
        let (ip, prefix_bits) = parts
            .filter(|(ip, bits): &(IpAddr, _)| (1..=if ip.is_ipv4() { 32 } else { 128 }).contains(bits))
            .context(
                "give the address and the length of its network's prefix, such as 10.20.0.5/24 or fd20::5/64",
            )?;
        Ok(Self { ip, prefix_bits })
    }
}

/// What the kit has NetworkManager set, in place of DHCP.
#[derive(Clone, Debug)]
pub struct FixedAddress {
    pub interface: String,
    pub address: Cidr,
    /// It also answers for names.
    pub router: Option<IpAddr>,
}

impl FixedAddress {
    pub(crate) const FILE: &str = "etc/NetworkManager/system-connections/harbor-links.nmconnection";

    /// `needed` is the address at which the node listens for links, if it names one.
    pub(crate) fn check(&self, needed: Option<IpAddr>, phones_interface: Option<&str>) -> anyhow::Result<()> {
        let Self { interface, address: Cidr { ip, .. }, router } = self;
        check_interface(interface)?;
        ensure!(
            phones_interface != Some(interface),
            "{interface} is for phones, so the links need another interface"
        );
        if let Some(needed) = needed {
            ensure!(needed == *ip, "the region file has this node listen at {needed}, not at {ip}");
        }
        ensure!(
            router.is_none_or(|router| router.is_ipv4() == ip.is_ipv4()),
            "the address and its router must both be IPv4, or both IPv6"
        );
        let IpAddr::V4(ip) = ip else { return Ok(()) };
        let common_bits = (ip.to_bits() ^ SHARED.ip().to_bits()).leading_zeros();
        ensure!(
            phones_interface.is_none() || common_bits < PHONES_PREFIX_BITS,
            "{ip} lies in the phones' network, 10.73.0.0/{PHONES_PREFIX_BITS}"
        );
        Ok(())
    }

    pub(crate) fn profile(&self) -> String {
        let Self { interface, address: Cidr { ip, prefix_bits }, router } = self;
        let routing = router.map_or(String::new(), |router| format!("gateway={router}\ndns={router};\n"));
        include_str!("../files/harbor-links.nmconnection")
            .replace("@INTERFACE@", interface)
            .replace("@FAMILY@", if ip.is_ipv4() { "ipv4" } else { "ipv6" })
            .replace("@ADDRESS@\n", &format!("{ip}/{prefix_bits}\n{routing}"))
    }
}
