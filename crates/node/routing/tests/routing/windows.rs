//! Routes over planned windows.

use std::time::Duration;

use harbor_bundle::Lane::{Bulk, Text};
use harbor_carrier::{Contact, SegmentId};
use harbor_region::Medium::{Fiber, Wifi};
use harbor_region::{Link, NodeId};

use crate::net::{IP, Net, call, link};

/// Ferry 4 calls at port 1, then at port 2. Nodes 0 and 3 are inland of those ports.
fn harbor() -> Net {
    Net::new(vec![link(0, 1, Wifi), call(4, 1, 200), call(4, 2, 500), link(2, 3, Wifi)])
}

/// The link, and the second of arrival.
fn step(net: &mut Net, at: usize, target: u16) -> Option<(u16, u64)> {
    let step = net.step(at, target, Bulk, 4096)?;
    Some((net.graph.contact(step.hop).segment.0, (net.now + step.wait).as_secs_f64().round() as u64))
}

fn hours(net: &mut Net, at: usize, target: u16, bytes: u32) -> u64 {
    net.step(at, target, Bulk, bytes).expect("the test asks only for what there is").wait.as_secs() / 3600
}

fn turn(net: &mut Net, at_s: f64, link: usize, up: bool) {
    net.run_until(at_s);
    net.set(link, up);
    net.run(0.5);
}

#[test]
fn a_bundle_waits_at_a_port_rides_the_ferry_and_leaves_at_another() {
    let net = &mut harbor();
    assert_eq!([0, 1].map(|at| step(net, at, 3)), [Some((0, 500)), Some((1, 500))]);
    let epoch = net.routers[1].epoch();
    turn(net, 200.5, 1, true);
    assert_ne!(net.routers[1].epoch(), epoch);
    assert_eq!([1, 4].map(|at| step(net, at, 3)), [Some((1, 500)), Some((2, 500))]);
    turn(net, 262.0, 1, false);
    assert_eq!(step(net, 1, 3), Some((1, 4100)));
    turn(net, 500.5, 2, true);
    assert!(net.routers[4].reaches(NodeId(3)));
}

#[test]
fn the_largest_size_that_an_app_can_ask_about_is_timed_as_large() {
    let net = &mut Net::new(vec![link(0, 1, Wifi)]);
    let wait = |net: &mut Net, bytes| net.step(0, 1, Bulk, bytes).map(|step| step.wait);
    let (large, largest) = (wait(net, u32::MAX / 2), wait(net, u32::MAX));
    assert!(large > Some(Duration::from_secs(1000)) && largest >= large, "{large:?} and {largest:?}");
}

#[test]
fn a_short_window_is_filled_but_not_overbooked() {
    let net = &mut Net::new(vec![call(0, 1, 3000)]);
    let book = |_| {
        let hour = hours(net, 0, 1, 1_000_000);
        net.queue(0, 1, Bulk, 1_000_000);
        net.run(3.0);
        hour
    };
    let booked: Vec<_> = (0..200).map(book).collect();
    let calls: Vec<_> = booked.chunk_by(|a, b| a == b).map(|call| (call[0], call.len())).collect();
    // A minute at 10 Mbit/s holds 75 MB, which is 71 after headers.
    assert!(matches!(calls[..], [(0, 64..=71), (1, 64..=71), (2, ..=71), ..]), "{calls:?}");

    // The node behind the port knows its load only roughly.
    let net = &mut harbor();
    for (more, hour) in [(55, 0), (25, 1), (70, 2)] {
        (0..more).for_each(|_| net.queue(1, 3, Bulk, 1_000_000));
        net.run(3.0);
        assert_eq!([0, 1].map(|at| hours(net, at, 3, 1_000_000)), [hour; 2]);
    }
    assert!(
        net.step(1, 3, Text, 4096).expect("the test asks only for what there is").wait.as_secs() < 500,
        "a text passes all that bulk"
    );
}

#[test]
fn whether_there_is_a_route_does_not_depend_on_size_or_backlog() {
    let net = &mut Net::new(vec![Link { rate_bps: 1000, ..call(0, 1, 100) }]);
    // A call carries 4 to 7 kB.
    assert!((1100..2400).contains(&hours(net, 0, 1, 8_000_000)));
    net.queue(0, 1, Bulk, 8_000_000);
    net.run(3.0);
    assert!(hours(net, 0, 1, 100) > 1000);
}

#[test]
fn a_full_window_overflows_to_another_port_and_not_back() {
    let net = &mut Net::new(vec![link(0, 1, Wifi), call(0, 2, 100), call(1, 2, 900)]);
    (0..100).for_each(|_| net.queue(0, 2, Bulk, 1_000_000));
    let mut crossings = 0;
    for _ in 0..80 {
        net.run(1.0);
        for (at, peer) in [(0, 1), (1, 0)] {
            let wifi = Contact { segment: SegmentId(0), peer: NodeId::numbered(peer) };
            while net.routers[at].dequeue(IP, wifi, Bulk, u32::MAX).is_some() {
                net.queue(peer.into(), 2, Bulk, 1_000_000);
                crossings += 1;
            }
        }
    }
    let [first, second] =
        [0, 1].map(|at| net.routers[at].queues(IP).iter().map(|queue| queue.bundles).sum::<u32>());
    assert!((55..=71).contains(&first) && first + second == 100 && crossings < 60, "{first} {crossings}");
}

#[test]
fn a_missed_call_is_routed_around_until_the_link_is_seen_again() {
    let net = &mut Net::new(vec![link(0, 1, Wifi), call(0, 2, 100), call(1, 2, 900)]);
    assert_eq!(step(net, 0, 2), Some((1, 100)));
    net.run_until(120.0);
    assert_eq!([0, 1].map(|at| step(net, at, 2)), [Some((0, 900)), Some((2, 900))]);
    net.run_until(1000.0);
    assert!(net.step(0, 2, Bulk, 4096).is_some_and(|step| step.is_blocked));
    turn(net, 3701.0, 1, true);
    turn(net, 3762.0, 1, false);
    assert_eq!(step(net, 0, 2), Some((1, 7300)));
    // The call at 7,300 s is missed too, and that link is waited for until a period and 30 s have passed.
    net.run_until(10_900.0);
    assert!(net.step(0, 2, Bulk, 4096).is_some_and(|step| step.is_blocked));
    net.run_until(11_000.0);
    assert_eq!(step(net, 0, 2), None);
}

#[test]
fn a_link_that_opens_off_schedule_is_used() {
    let net = &mut harbor();
    turn(net, 50.0, 1, true);
    assert_eq!(step(net, 1, 4), Some((1, 51)));
}

#[test]
fn a_wrong_clock_is_outvoted_by_what_the_link_shows() {
    for shift_s in [400_000, -1_000_000_000, 1800] {
        let net = &mut harbor();
        net.routers[1].handle_plan_time(net.now, shift_s * 1_000_000);
        assert!(step(net, 1, 3).is_some_and(|(_, arrival_s)| arrival_s < 7200));
        turn(net, 200.5, 1, true);
        assert_eq!(step(net, 1, 3), Some((1, 500)));
    }
}

#[test]
fn two_neighbours_outvote_a_wrong_clock() {
    let net = &mut Net::new(vec![link(0, 1, Wifi), link(1, 2, Wifi), call(1, 3, 200)]);
    net.routers[1].handle_plan_time(net.now, 1_000_000_000);
    net.run(1.0);
    assert_eq!([0, 1].map(|at| step(net, at, 3)), [Some((0, 200)), Some((2, 200))]);
}

#[test]
fn fiber_out_of_sight_is_counted_on_until_it_is_seen_down() {
    let net = &mut Net::new(vec![call(0, 1, 100), link(1, 2, Fiber)]);
    assert_eq!(step(net, 0, 2), Some((0, 100)));
    net.set(1, false);
    turn(net, 101.0, 0, true);
    turn(net, 162.0, 0, false);
    assert_eq!(step(net, 0, 2), None);
}

#[test]
fn the_quickest_way_to_a_port_is_taken_though_all_catch_the_call() {
    let slow = Link { delay: Duration::from_millis(300), ..link(0, 2, Wifi) };
    let net = &mut Net::new(vec![link(0, 1, Wifi), link(1, 2, Wifi), slow, call(2, 3, 200)]);
    assert_eq!(net.walk(0, 3, Text), [0, 1, 2, 3]);
}

#[test]
fn a_ferry_that_runs_late_is_boarded_until_it_is_overdue_by_its_own_pace() {
    const HOUR: f64 = 3600.0;
    let net = &mut harbor();
    // A round takes it ten hours, and not one.
    for (hour, port) in [(0.0, 1), (5.0, 2)] {
        turn(net, hour * HOUR + 200.5, port, true);
        turn(net, hour * HOUR + 250.0, port, false);
    }
    turn(net, 10.0 * HOUR + 200.5, 1, true);
    assert_eq!([0, 1, 4].map(|at| step(net, at, 3).map(|(link, _)| link)), [Some(0), Some(1), Some(2)]);
    turn(net, 10.0 * HOUR + 250.0, 1, false);
    net.run_until(15.0 * HOUR);
    assert!(step(net, 4, 3).is_some());
    net.run_until(27.0 * HOUR);
    assert_eq!(step(net, 4, 3), None);
}

#[test]
#[should_panic(expected = "its mail has gone ashore")]
fn known_issue_a_ferry_that_lies_long_in_port_for_the_first_time_keeps_its_route() {
    let net = &mut harbor();
    turn(net, 200.5, 1, true);
    net.run_until(5.0 * 3600.0 + 240.0);
    assert!(step(net, 0, 3).is_some(), "its mail has gone ashore");
}

#[test]
fn a_ferry_that_lies_long_in_port_keeps_its_route_until_a_call_is_short_again() {
    const HOUR: f64 = 3600.0;
    let net = &mut harbor();
    // It lies at port 1 for five hours, and then makes its round in the usual time.
    for hour in [0.0, 6.0] {
        turn(net, hour * HOUR + 200.5, 1, true);
        net.run_until((hour + 5.0) * HOUR + 240.0);
        assert!(hour == 0.0 || [0, 1, 4].iter().all(|&at| step(net, at, 3).is_some()));
        turn(net, (hour + 5.0) * HOUR + 250.0, 1, false);
        turn(net, (hour + 5.0) * HOUR + 500.5, 2, true);
        turn(net, (hour + 5.0) * HOUR + 550.0, 2, false);
    }
    turn(net, 12.0 * HOUR + 200.5, 1, true);
    turn(net, 12.0 * HOUR + 250.0, 1, false);
    net.run_until(15.0 * HOUR);
    assert_eq!(step(net, 4, 3), None);
}
