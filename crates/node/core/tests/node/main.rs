//! Real nodes on plain pipes, with scripted apps, in virtual time. The radio has its own tests.
#![allow(clippy::unwrap_used)]

mod astray;
mod batteries;
mod borders;
mod calls;
mod clock;
mod custody;
mod exodus;
mod failing_disks;
mod floods;
mod foreseen;
mod full_stores;
mod full_targets;
mod guards;
mod large_files;
mod mailboxes;
mod mirrors;
mod moves;
mod old_store;
mod one_disk;
mod paths;
mod repeats;
mod revoked;
mod rig;
mod room;
mod slow;
mod standbys;
mod standoffs;
mod sticks;
mod trucks;
