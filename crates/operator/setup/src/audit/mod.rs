//! Looks for what is well formed in a region file, but can't work, or is unwise or unfinished.

mod addresses;
mod antennas;
mod ground;
mod radios;
mod reach;

use std::collections::BTreeSet;

use harbor_region::input::quoted;
use harbor_region::{NodeId, Region, Survey};

const MOST_NAMES_LISTED: usize = 5;
/// Less than a few of the largest texts, with their receipts.
const LEAST_STORAGE_BYTES: u64 = 256 << 10;

#[derive(Debug, Default)]
pub struct Audit {
    /// Says which nodes no path reaches, if there are any.
    pub unreachable: Option<String>,
    /// What no network could run on.
    pub errors: Vec<String>,
    pub warnings: Vec<String>,
    /// Single points of failure. A network that is built to a price has dozens, which would bury the warnings.
    pub weak_spots: Vec<String>,
}

impl Audit {
    /// Makes a warning of each error that the running region has too, as one that was signed under an earlier release's
    /// rules may. Refusing would mend nothing on the air, and would hold up a revocation. A change to the radios must pass.
    pub fn allow_for(&mut self, running: &Region, survey: &Survey) {
        let nodes = || running.nodes.iter().zip(&survey.region.nodes);
        if running.channels != survey.region.channels || nodes().any(|(a, b)| a.site.modems != b.site.modems)
        {
            return;
        }
        let mut running = Survey::from(running.clone());
        running.premises.iter_mut().zip(&survey.premises).for_each(|(old, new)| *old = *new);
        let nodes = running.region.nodes.iter_mut().zip(&survey.region.nodes);
        nodes.for_each(|(old, new)| old.revoked |= new.revoked);
        let standing = audit(&running).errors;
        let allowed = self.errors.extract_if(.., |error| standing.contains(error));
        self.warnings.extend(
            allowed.map(|error| format!("{error}. The running plan has that fault too, so correct it soon")),
        );
    }
}

/// Those of the audit's errors that say which sites pass a limit of the radio rules.
pub fn unlawful(survey: &Survey) -> Vec<String> {
    let mut auditor = Auditor { region: &survey.region, found: Audit::default() };
    auditor.antennas(&survey.premises);
    auditor.found.errors
}

pub fn audit(Survey { region, premises, .. }: &Survey) -> Audit {
    let mut auditor = Auditor { region, found: Audit::default() };
    auditor.ground();
    auditor.reach();
    auditor.links();
    auditor.radios();
    auditor.antennas(premises);
    auditor.addresses();
    auditor.desks();
    let cramped = auditor.those(|node| region.node(node).storage_bytes < LEAST_STORAGE_BYTES);
    auditor.warn_of(&cramped, "\"storage_mib\" leaves next to no room for mail at");
    auditor.found
}

struct Auditor<'a> {
    region: &'a Region,
    found: Audit,
}

impl Auditor<'_> {
    fn name(&self, node: NodeId) -> String {
        quoted(&self.region.node(node).name)
    }

    fn list(&self, nodes: &[NodeId]) -> Option<String> {
        let names =
            Vec::from_iter(nodes.iter().take(MOST_NAMES_LISTED).map(|&node| self.name(node))).join(", ");
        match nodes.len() {
            0 => None,
            1..=MOST_NAMES_LISTED => Some(names),
            count => Some(format!("{names} and {} more", count - MOST_NAMES_LISTED)),
        }
    }

    fn warn_of(&mut self, nodes: &[NodeId], complaint: &str) {
        self.found.warnings.extend(self.list(nodes).map(|nodes| format!("{complaint} {nodes}")));
    }

    fn refuse(&mut self, nodes: &[NodeId], complaint: &str) {
        self.found.errors.extend(self.list(nodes).map(|nodes| format!("{complaint} {nodes}")));
    }

    fn live(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let live = nodes.into_iter().filter(|&node| !self.region.node(node).revoked);
        live.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Of the region's own nodes.
    fn those(&self, test: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.live(self.region.node_ids().filter(|&node| !self.region.is_guest(node) && test(node)))
    }

    fn desks(&mut self) {
        let (region, Audit { errors, warnings, .. }) = (self.region, &mut self.found);
        if region.desks.is_empty() {
            warnings.push(
                "there is no [[desk]] for the emergency button to reach; `harbor region desk` adds one"
                    .into(),
            );
        }
        for (index, desk) in region.desks.iter().enumerate() {
            let name = quoted(&desk.name);
            if !desk.has_possible_key() {
                errors.push(format!(
                    "the key of desk {name} is mistyped; `harbor region desk` writes it from the desk's card"
                ));
            }
            if let Some(twin) = region.desks[..index].iter().find(|other| other.key == desk.key) {
                warnings.push(format!("desk {name} has the same key as desk {}", quoted(&twin.name)));
            }
            if region.node(desk.home).revoked {
                warnings.push(format!("the home of desk {name} is revoked"));
            }
        }
    }
}
