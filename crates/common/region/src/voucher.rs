//! An operator's word for a host, which that host's plan carries to the apps that have not heard of their treaty.

use ed25519_dalek::{Signature, Signer};
use serde::{Deserialize, Serialize};

use crate::{County, CountyCode, OperatorKey, Plan, Sketch, Treaties};

/// Anybody can sign a plan, and each of its names costs the check of a signature.
const MOST_NAMES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// Its signer's last plan before the treaty. A later one speaks for itself, so an ending holds.
    last_serial: u64,
    signature: [[u8; 32]; 2],
}

/// In another county's row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouchers {
    /// From this plan's operator, for that county to copy. It is made once, or each new plan would spread them all again.
    pub given: Option<Voucher>,
    /// From that county's, for its residents.
    pub held: Option<Voucher>,
}

fn statement(own: CountyCode, host: &County, last_serial: u64) -> Vec<u8> {
    let terms = (own, host.code, host.founder, &host.name, last_serial);
    postcard::to_extend(&terms, b"harbor voucher 1".to_vec()).expect("a vector always has room")
}

impl OperatorKey {
    /// Gives each county that has none a voucher.
    pub fn vouch(&self, Treaties { code, counties, .. }: &mut Treaties, last_serial: u64) {
        for host in counties.iter_mut().filter(|host| host.vouchers.given.is_none()) {
            let signature = self.signing.sign(&statement(*code, host, last_serial));
            let signature = [*signature.r_bytes(), *signature.s_bytes()];
            host.vouchers.given = Some(Voucher { last_serial, signature });
        }
    }
}

impl Plan {
    /// This plan with a row for that host, if it has none and its own operator has since vouched for it.
    pub fn with_vouched_host(&self, host: &Self) -> Option<Self> {
        let founder = self.succession.founder()?;
        let ours = host.region.counties().iter().find(|row| row.founder == founder.0)?;
        let Voucher { last_serial, signature: [r, s] } = ours.vouchers.held?;
        let row = County {
            code: host.region.code().filter(|&code| self.region.county(code).is_none())?,
            name: host.region.name.clone(),
            founder: host.succession.founder()?.0,
            refuge: Vec::new(),
            sketch: Sketch::default(),
            vouchers: Vouchers::default(),
        };
        (self.serial <= last_serial && self.region.code().is_none_or(|code| code == ours.code))
            .then_some(())?;
        let signature = Signature::from_components(r, s);
        let (operator, names) = (self.succession.operator()?, host.names().take(MOST_NAMES));
        let mut rows = names.map(|name| County { name: name.clone(), ..row.clone() });
        let row =
            rows.find(|row| operator.verify(&statement(ours.code, row, last_serial), &signature).is_ok())?;
        let mut plan = self.clone();
        plan.region.treaties.get_or_insert(Treaties::new(ours.code)).counties.push(row);
        Some(plan)
    }
}
