//! Takes a list of sites to a region file, and that to the folders that its nodes run from.
//!
//! [`import`] drafts the region, [`audit`] looks for faults and weak spots in it, and a [`RegionFile`]
//! edits it. A [`Deployment`] is the operator's private folder: it makes keys, signs the plan, and
//! writes each node's configuration.

mod audit;
mod configure;
mod deployment;
mod edit;
mod equip;
mod export;
mod graph;
mod import;
mod law;
mod loopback;
mod side_turns;
mod spectrum;
mod treaty;
mod tunings;

pub use audit::{Audit, audit, unlawful};
pub use deployment::{
    Deployment, Overruled, Replaced, Replacement, SignOptions, fresh_secret, install_key, install_plan,
    read_plan,
};
pub use edit::RegionFile;
pub use equip::{add_addresses, add_modems, fill_in, most_modems};
pub use export::to_geojson;
pub use graph::{Isolation, groups_without_fiber};
pub use import::{Encoding, ImportOptions, Imported, channels_of_draft, import};
pub use law::{Excess, excesses};
pub use loopback::on_loopback;
pub use side_turns::give_side_turns;
pub use spectrum::on_free_frequency;
pub use treaty::{Agreed, Standing, Terms, Theirs, agree, changed_borders, crossings, end_treaty};
pub use tunings::{Frequency, Setting, Spectrum, range_scale, tune};
