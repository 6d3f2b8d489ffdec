//! Contacts over planned windows.

use harbor_bundle::Lane;
use harbor_region::Medium::{Fiber, Wifi};
use harbor_region::{LinkId, NodeId};
use harbor_routing::{Contact, Journey};

use crate::net::{Net, call, link};

/// Ferry 4 calls at port 1, then at port 2. Nodes 0 and 3 are inland of those ports.
fn harbor() -> Net {
    Net::new(vec![link(0, 1, Wifi), call(4, 1, 200), call(4, 2, 500), link(2, 3, Wifi)])
}

fn to(target: u16, bytes: u32) -> Journey {
    Journey { target: NodeId(target), bytes, lane: Lane::Bulk, from: None }
}

fn ask(net: &mut Net, at: usize, journey: Journey) -> Option<Contact> {
    net.routers[at].contact(net.now, journey)
}

/// The link, whether to send now, and the second of arrival.
fn step(net: &mut Net, at: usize, target: u16) -> Option<(u16, bool, u64)> {
    let contact = ask(net, at, to(target, 4096))?;
    Some((contact.link.0, contact.ready, (net.now + contact.wait).as_secs_f64() as u64))
}

fn turn(net: &mut Net, at_s: f64, link: usize, up: bool) {
    net.run_until(at_s);
    net.set(link, up);
    net.run(0.5);
}

#[test]
fn a_bundle_waits_at_a_port_rides_the_ferry_and_leaves_at_another() {
    let net = &mut harbor();
    assert_eq!(step(net, 0, 3), Some((0, true, 500)));
    assert_eq!(step(net, 1, 3), Some((1, false, 500)));
    let changes = net.routers[1].changes();
    turn(net, 200.5, 1, true);
    assert_ne!(net.routers[1].changes(), changes);
    assert_eq!(step(net, 1, 3), Some((1, true, 500)));
    assert_eq!(step(net, 4, 3), Some((2, false, 500)));
    turn(net, 262.0, 1, false);
    assert_eq!(step(net, 1, 3), Some((1, false, 4100)));
    turn(net, 500.5, 2, true);
    assert_eq!(net.routers[4].routes().next_hop(NodeId(3)), Some(LinkId(2)));
}

#[test]
fn a_short_window_is_filled_but_not_overbooked() {
    let mut net = harbor();
    let waits = (0..200).filter_map(|_| net.routers[1].book(net.now, to(3, 1_000_000)));
    let hours: Vec<_> = waits.map(|contact| contact.wait.as_secs() / 3600).collect();
    // A minute at 10 Mbit/s holds 75 MB, less headers.
    assert_eq!(hours, [vec![0; 71], vec![1; 71], vec![2; 58]].concat());
    let text = ask(&mut net, 1, Journey { lane: Lane::Text, ..to(3, 4096) }).unwrap();
    assert_eq!((net.now + text.wait).as_secs_f64() as u64, 500, "a text passes all that bulk");
}

#[test]
fn a_bundle_books_as_many_calls_as_it_needs() {
    let net = &mut Net::new(vec![call(0, 1, 100)]);
    let mut hours = |bytes| Some(net.routers[0].book(net.now, to(1, bytes))?.wait.as_secs() / 3600);
    assert_eq!([200_000_000, 10_000_000, 10_000_000].map(&mut hours), [2, 2, 3].map(Some));
}

#[test]
fn whether_there_is_a_contact_does_not_depend_on_size_or_backlog() {
    let net = &mut Net::new(vec![harbor_region::Link { rate_bps: 100, ..call(0, 1, 100) }]);
    // A call carries about 700 bytes, so this is far beyond the calls that are booked.
    let photo = net.routers[0].book(net.now, to(1, 8_000_000)).unwrap();
    assert!(photo.sure && (11_000..12_000).contains(&(photo.wait.as_secs() / 3600)));
    assert!(ask(net, 0, to(1, 100)).is_some_and(|behind| behind.sure && behind.wait.as_secs() > 1000 * 3600));
}

#[test]
fn a_full_window_overflows_to_another_port_but_not_straight_back() {
    let mut net = Net::new(vec![link(0, 1, Wifi), call(0, 2, 100), call(1, 2, 900)]);
    let links: Vec<_> = (0..2).filter_map(|_| net.routers[0].book(net.now, to(2, 50_000_000))).collect();
    assert_eq!((links[0].link, links[1].link), (LinkId(1), LinkId(0)));
    let handed_over = Journey { from: Some(NodeId(0)), ..to(2, 50_000_000) };
    assert_eq!(ask(&mut net, 1, handed_over).unwrap().link, LinkId(2));
}

#[test]
fn a_missed_call_is_routed_around_until_the_link_is_seen_again() {
    let net = &mut Net::new(vec![link(0, 1, Wifi), call(0, 2, 100), call(1, 2, 900)]);
    assert_eq!(step(net, 0, 2), Some((1, false, 100)));
    net.run_until(120.0);
    assert_eq!(step(net, 0, 2), Some((0, true, 900)));
    assert_eq!(step(net, 1, 2), Some((2, false, 900)));
    net.run_until(1000.0);
    assert!(!ask(net, 0, to(2, 100)).unwrap().sure);
    turn(net, 3701.0, 1, true);
    turn(net, 3762.0, 1, false);
    assert!(ask(net, 0, to(2, 100)).unwrap().sure);
}

#[test]
fn a_link_that_opens_off_schedule_is_used() {
    let net = &mut harbor();
    turn(net, 50.0, 1, true);
    assert_eq!(step(net, 1, 3), Some((1, true, 500)));
}

#[test]
fn a_wrong_clock_is_outvoted_by_what_the_link_shows() {
    for shift_s in [400_000, -1_000_000_000, 1800] {
        let net = &mut harbor();
        net.routers[1].handle_plan_time(net.now, shift_s * 1_000_000);
        assert!(step(net, 1, 3).is_some_and(|(_, _, arrival_s)| arrival_s < 7200));
        turn(net, 200.5, 1, true);
        assert_eq!(step(net, 1, 3), Some((1, true, 500)));
    }
}

#[test]
fn two_neighbours_outvote_a_wrong_clock() {
    let net = &mut Net::new(vec![link(0, 1, Wifi), link(1, 2, Wifi), call(1, 3, 200)]);
    net.routers[1].handle_plan_time(net.now, 1_000_000_000);
    net.run(1.0);
    assert_eq!([0, 1].map(|at| step(net, at, 3)), [Some((0, true, 200)), Some((2, false, 200))]);
}

#[test]
fn fiber_out_of_sight_is_only_a_hope_and_fiber_seen_down_is_none() {
    let net = &mut Net::new(vec![call(0, 1, 100), link(1, 2, Fiber)]);
    assert!(!ask(net, 0, to(2, 100)).unwrap().sure);
    net.set(1, false);
    turn(net, 101.0, 0, true);
    turn(net, 162.0, 0, false);
    assert_eq!(ask(net, 0, to(2, 100)), None);
}

#[test]
fn fewer_hops_break_a_tie() {
    let slow = harbor_region::Link { delay: std::time::Duration::from_millis(300), ..link(0, 2, Wifi) };
    let net = &mut Net::new(vec![link(0, 1, Wifi), link(1, 2, Wifi), slow, call(2, 3, 200)]);
    assert_eq!(step(net, 0, 3), Some((2, true, 200)));
}

#[test]
fn what_is_already_leaving_keeps_its_volume_through_a_change() {
    let net = &mut harbor();
    turn(net, 200.5, 1, true);
    assert!(net.routers[1].book(net.now, to(3, 60_000_000)).unwrap().ready);
    turn(net, 202.0, 0, false);
    let catches_ferry = |net: &mut Net| ask(net, 1, to(3, 20_000_000)).unwrap().wait.as_secs() < 3600;
    assert!(!catches_ferry(net));
    turn(net, 203.0, 1, false);
    turn(net, 204.0, 1, true);
    assert!(catches_ferry(net), "the drop sent them back");
}
