//! Draws a run: one self-contained HTML [`page`] afterwards, and a [`LiveMap`] meanwhile.
//!
//! Both are made of the same charts, and of `harbor_draw`'s map and tables.
//!
//! | module | job |
//! | --- | --- |
//! | `report` | The page, and the promise check on it |
//! | `live` | Follows a run, and serves its map on localhost |
//! | `looks` | A run's summary as a scene for the map |
//! | [`charts`] | Waits by class and by place, channels and modems over time, backlog and airtime |
//! | `why` | What held the slow messages, at the time that they waited |
//! | `faults` | What the timeline has cut, killed or frozen |

pub mod charts;
mod faults;
mod live;
mod looks;
mod report;
mod why;

pub use live::{Ending, LiveMap};
pub use looks::scene_of;
pub use report::page;
