//! Which node a bundle is for: its recipient's home, or the place in their latest note.

use harbor_store::Disk;

use super::Whereabouts;
use crate::context::Context;
use crate::custody::{Course, Entry, Role, Stage};

impl Whereabouts {
    /// The course of a bundle that is about to be routed, in the light of what this node knows.
    pub fn address<D: Disk>(&self, cx: &mut Context<D>, entry: &Entry) -> Course {
        let course = entry.course;
        let Some(at) = self.directory.sole_place(entry.to).filter(|&at| at != course.target) else {
            return course;
        };
        let follows = match course.stage {
            _ if entry.role == Role::Note || course.target == cx.me => false,
            Stage::Open => cx.routes.has_route(cx.now, at),
            Stage::Diverted => cx.routes.reaches(at),
            Stage::Direct | Stage::Final => false,
        };
        if follows { course.turn(at, Stage::Diverted) } else { course }
    }

    /// The course of a further copy. A note may be stale, or be that of another resident with the same
    /// mailbox. So every other try leaves it to the home or its heir, if another node is that.
    pub fn address_repair<D: Disk>(&self, cx: &mut Context<D>, entry: &Entry) -> Course {
        let home = entry.to.home;
        let noted = self.directory.sole_place(entry.to).filter(|&at| at != home);
        let asks_home = !entry.tries.is_multiple_of(2)
            && (noted.is_none()
                || cx.routes.keeper(cx.now, home).is_some_and(|node| node == home || node != cx.me));
        match noted {
            _ if asks_home => Course::to(home, Stage::Direct),
            Some(at) if cx.routes.has_route(cx.now, at) => Course::to(at, Stage::Diverted),
            _ => Course::to(home, Stage::Open),
        }
    }
}
