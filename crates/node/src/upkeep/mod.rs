//! What happens to bundles while they wait. The `patrol` expires them and wakes those that may have a
//! way now, and `repair` sends another copy of a message whose receipt is overdue. `airtime`
//! says when the radios can afford that. `tidy` gives back the memory of those that have gone.

mod airtime;
mod patrol;
mod repair;
mod tidy;

pub use patrol::Patrol;
pub use repair::Repair;
