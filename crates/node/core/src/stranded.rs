//! Which bundles are worth carrying by hand, and where each copy should be bound.
//!
//! A bundle's target may be only an heir, or the home of someone who has left. So what counts is every place where it
//! may be wanted. The bundle itself stays on its course, and a copy that is sent astray loses nothing.

use std::io;

use harbor_bundle::{Bundle, Instant, Lane, Route};
use harbor_carrier::Ticket;
use harbor_region::NodeId;
use harbor_routing::Router;
use harbor_store::{Disk, Key};

use crate::custody::{Course, Custody, Entry, Move, Role, Stage};
use crate::remarks::{Bearer, Remarks};
use crate::whereabouts::Directory;

/// A bad block can take seconds to fail, and the node waits meanwhile.
const READS: usize = 2;

/// `None` if IP paths reach every place where it may be wanted. Otherwise the copies to make, for the rest that `suits`.
pub fn copies(
    (key, entry): (Key, &Entry),
    me: NodeId,
    router: &mut Router,
    directory: &Directory,
    suits: impl Fn(NodeId) -> bool,
) -> Option<Vec<Ticket>> {
    let claimants = directory.claimants(entry.to).filter(|_| entry.role != Role::Note);
    let places = Vec::from_iter(claimants.map(|claimant| claimant.at));
    let (own, home) = (entry.course, Course::to(entry.to.home, Stage::Open));
    let mut ways = match own.stage {
        _ if own.target == me => vec![home],
        _ if entry.role == Role::Note => vec![own],
        Stage::Open => vec![home, own],
        _ if places.contains(&own.target) => vec![own],
        _ => vec![own, home],
    };
    let stage = if home.target == me { Stage::Forwarded } else { Stage::Hinted };
    let mut shortcuts = Vec::from_iter(places.into_iter().map(|at| Course::to(at, stage)));
    for courses in [&mut ways, &mut shortcuts] {
        *courses = courses.iter().flat_map(|&course| within_county(router, entry, course)).collect();
        courses.retain(|course| !router.reaches(course.target));
    }
    if ways.is_empty() && shortcuts.is_empty() {
        return None;
    }
    // Anyone can make a key with another's hint, so a note adds a copy, and never takes the place of the first.
    let mut courses = Vec::from_iter(ways.into_iter().find(|course| suits(course.target)));
    for shortcut in shortcuts {
        if suits(shortcut.target) && courses.iter().all(|course| course.target != shortcut.target) {
            courses.push(shortcut);
        }
    }
    Some(courses.into_iter().map(|course| ticket(key, entry, course)).collect())
}

/// A stick goes between the nodes of one county. So mail for another is bound for a node at the border, which sends it on
/// to its keeper, unless IP crosses such a border.
fn within_county(router: &mut Router, entry: &Entry, course: Course) -> Vec<Course> {
    if !course.target.is_abroad() {
        return vec![course];
    }
    let nodes = router.border_nodes_towards(course.target);
    let is_needed = entry.role != Role::Note && !router.has_link_towards(course.target);
    nodes.into_iter().filter(|_| is_needed).map(|node| Course::to(node, Stage::Hinted)).collect()
}

/// `None` if the bundle has left meanwhile.
pub fn copy<D: Disk>(
    now: Instant,
    custody: &mut Custody<D>,
    remarks: &mut Remarks,
    offered: Ticket,
    bearer: Bearer,
) -> io::Result<Option<Bundle>> {
    let key = Key(offered.0 as u32);
    let course = Course::to(target_of(offered), Stage::from_redirects((offered.0 >> 48) as u8 & 3));
    if custody.index.get(key).is_none_or(|entry| ticket(key, &entry, course) != offered) {
        return Ok(None);
    }
    let bundle = (0..READS).find_map(|_| custody.bundle(now, key)).ok_or(io::ErrorKind::InvalidData)?;
    remarks.note_copy(now, custody, key, bearer);
    // No word of its delivery will come from abroad, so it stops counting as stuck until its keeper sends it again.
    if let Some(entry) = custody.index.get(key).filter(|it| it.is_spare() && it.to.home.is_abroad()) {
        custody.apply(entry.tag(key), Move::Lane(entry.lane.max(Lane::UrgentReceipt)));
    }
    Ok(Some(Bundle { route: Route { overland: false, ..course.onto(bundle.route) }, ..bundle }))
}

pub fn target_of(ticket: Ticket) -> NodeId {
    NodeId::numbered((ticket.0 >> 32) as u16)
}

/// From the top: 14 bits of the fingerprint, as the key may pass to another bundle, the stage, the target and the key.
fn ticket(Key(key): Key, entry: &Entry, Course { target, stage }: Course) -> Ticket {
    Ticket(
        u64::from(entry.fingerprint.0) << 50
            | (stage as u64) << 48
            | u64::from(target.0) << 32
            | u64::from(key),
    )
}
