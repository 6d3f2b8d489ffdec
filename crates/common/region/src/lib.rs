//! The operator's map of a region, and the keys that it vouches for.
//!
//! A [`Region`] is the parsed file, and a [`Survey`] adds the parts of it that are never signed.
//! A [`Plan`] adds what every node works out from it alike:
//! public keys, islands and heirs. The operator signs a plan into a compact file, and that file
//! with a [`KeyFile`] is all that a node needs to know of the others.

mod antenna;
mod band;
pub mod delta;
mod deputy;
mod desk_key;
mod districts;
mod division;
mod heirs;
pub mod input;
mod key_file;
mod keys;
mod likeness;
mod map;
mod node_id;
mod notice_poster;
mod parse;
mod parse_radio;
mod parse_sides;
mod plan;
mod position;
mod premises;
mod radio;
mod releases;
mod sides;
mod signed;
mod site;
mod sketch;
mod succession;
mod supply;
mod survey;
mod treaties;
mod treaty_tables;
mod voucher;
mod wiring;
mod write;

pub use antenna::Antenna;
pub use band::{Band, Breach, Permit, SubBand};
pub use deputy::{Addition, Deputy, NewGateway};
pub use districts::Districts;
pub use division::{Division, Part, Seat};
pub use input::FileError;
pub use key_file::{KeyFile, Roll, SpareFile};
pub use keys::{NodeKeys, PairKey, PublicKey};
pub use likeness::{parts_neighbours, retuned, same_channel, same_link};
pub use map::{Alerter, Channel, ChannelId, Desk, Link, LinkId, Medium, Node, NodeKind, Region, Window};
pub use node_id::{CountyCode, NodeId};
pub use notice_poster::NoticePoster;
pub use plan::{Holder, IslandId, Plan, Role};
pub use position::{Axis, Position};
pub use premises::Premises;
pub use radio::{Airtime, ModemKind, Radio, Tuning};
pub use releases::Releases;
pub use sides::{Apart, Sides};
pub use signed::{OperatorId, OperatorKey, PlanError, VERSION as PLAN_VERSION};
pub use site::{Dialect, Modem, Port, Site};
pub use sketch::{Bond, Sketch, Tie};
pub use succession::Succession;
pub use supply::{Chemistry, Supply};
pub use survey::{LARGEST_REGION_MIB, MOST_RESIDENTS, Survey};
pub use treaties::{County, Guest, Treaties};
pub use treaty_tables::MOST_COUNTIES;
pub use voucher::{Voucher, Vouchers};
pub use wiring::Wiring;
pub use write::word_for;
