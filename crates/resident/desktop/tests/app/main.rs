//! The app through its interface, on real nodes in this process. `browser/` tests the page.

mod backup;
mod calls;
mod chat;
mod copies;
mod emergencies;
mod family;
mod full_device;
mod gateways;
mod groups;
mod guard;
mod identity;
mod marks;
mod network_line;
mod old_store;
mod town;
mod visits;
mod walk_up;
