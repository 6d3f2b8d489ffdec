//! What happens to bundles while they wait. The `sweep` expires them and wakes those that may have a
//! way now, and `repair` sends another copy of a message whose receipt is overdue, by the `evidence`.

mod evidence;
mod receipts;
mod repair;
mod sweep;

pub use receipts::Receipts;
pub use sweep::{Changes, Sweep};
