//! Writing the files that a command is asked for.

pub use harbor_lasting::{ORDINARY, PRIVATE, write_new};
