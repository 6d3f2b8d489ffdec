//! Signed releases of the program.
//!
//! Every format here is frozen, as it is all that two releases have in common. A struct may only gain fields at its end.
//!
//! | module | job |
//! | --- | --- |
//! | `key` | The operator's key for releases |
//! | `program` | What a program's file says of itself |
//! | `signed` | A release's file, and the word that switches a region to it |
//! | `app` | The phones' app within it |
//! | `shelf` | The folder that holds the newest of those, on a node or a stick |
//! | `exchange` | How two shelves come to hold the same |
//! | `slots` | The programs that a node can run, and which it does |
//! | `launcher` | What a node says to the process that started it |

mod app;
pub mod exchange;
mod key;
pub mod launcher;
mod program;
mod shelf;
mod signed;
mod slots;

pub use app::AppFile;
pub use key::ReleaseKey;
pub use program::{Mark, Version};
pub use shelf::{Held, Shelf};
pub use signed::{MOST_NUMBER, Release, Switch, Word};
pub use slots::{Failure, Slot, Slots, State, Trial};
