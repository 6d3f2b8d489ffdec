//! Real daemons on loopback and on pseudo-terminals, seen as their users see them.

mod apps;
mod backups;
mod disks;
mod modems;
mod operator;
mod plans;
mod problems;
mod site;
mod status;
