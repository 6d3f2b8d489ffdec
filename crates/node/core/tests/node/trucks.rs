//! A node whose links are up in turn, with no timetable.

use harbor_bundle::{Class, Kind};
use harbor_region::NodeKind;

use crate::rig::{FIBER, Rig, WIFI, region, region_with};

const TOWN: usize = 0;
const VALLEY: usize = 1;
const TRUCK: usize = 2;

/// Fiber joins the town to n3, which lies beyond the valley, and Wi-Fi the valley to n4. The truck has been to the town.
fn county(tables: &str) -> Rig {
    let links = [(TRUCK, TOWN, WIFI), (TRUCK, VALLEY, WIFI), (TOWN, 3, FIBER), (VALLEY, 4, WIFI)];
    let mut region = region_with(&[64; 5], &links, tables);
    region.nodes[TRUCK].kind = NodeKind::Relay;
    let mut rig = Rig::new(region);
    rig.cut(0);
    rig.cut(1);
    rig.run_s(120);
    rig.wipe(TRUCK);
    stop_at(&mut rig, TOWN);
    rig
}

fn stop_at(rig: &mut Rig, stop: usize) {
    rig.restore(stop as u16);
    rig.run_s(60);
    rig.cut(stop as u16);
    rig.run_s(300);
}

fn riding(rig: &Rig) -> u64 {
    rig.status(TRUCK).riding.iter().sum()
}

#[test]
fn a_truck_takes_texts_and_files_between_all_that_ip_reaches_at_its_stops() {
    let mut rig = county("");
    let [ana, ben, cara, dan] = [TOWN, VALLEY, 3, 4].map(|home| rig.resident(home));
    let mut out = Vec::from_iter((0..300).map(|_| (ana, rig.post(ben, ana, Kind::Normal))));
    out.push((cara, rig.post(dan, cara, Kind::Normal)));
    let file = rig.seal(dan, ana, Kind::Bulk, 3 << 20);
    rig.submit(dan, &file, None, false);
    out.push((ana, file));
    let back = rig.post(cara, dan, Kind::Normal);
    rig.run_s(600);
    stop_at(&mut rig, VALLEY);
    assert!(riding(&rig) >= 302 && rig.status(TRUCK).riding[4] >= 1, "{:?}", rig.status(TRUCK).riding);
    // Its engine is off on the way.
    rig.restart(TRUCK);
    stop_at(&mut rig, TOWN);
    assert!(out.iter().all(|(reader, sent)| rig.apps[*reader].copies_of(sent) > 0));
    stop_at(&mut rig, VALLEY);
    assert!(rig.apps[dan].copies_of(&back) > 0);
    assert_eq!(riding(&rig), 0, "it takes nothing again that it has delivered");
}

#[test]
fn a_truck_that_loses_its_disk_loses_no_mail() {
    let mut rig = county("");
    let (ana, ben) = (rig.resident(TOWN), rig.resident(VALLEY));
    let sent = rig.send(ben, ana, Class::Normal, 100).unwrap();
    rig.run_s(5);
    rig.detach(ben);
    stop_at(&mut rig, VALLEY);
    assert!(riding(&rig) > 0);
    rig.wipe(TRUCK);
    [TOWN, VALLEY, TOWN].into_iter().for_each(|stop| stop_at(&mut rig, stop));
    assert!(rig.apps[ana].copies_of(&sent) > 0);
}

#[test]
fn an_emergency_that_a_truck_has_taken_is_listed_as_that() {
    let mut rig = county("");
    let (ana, ben) = (rig.resident(TOWN), rig.resident(VALLEY));
    rig.post(ben, ana, Kind::Emergency);
    stop_at(&mut rig, VALLEY);
    let now = rig.now;
    let stuck = [VALLEY, 4].map(|node| rig.node(node).stuck_emergency(now));
    assert!(stuck.iter().flatten().all(|it| it.reason.contains("copied for a truck")), "{stuck:?}");
    assert!(stuck.iter().any(Option::is_some));
}

#[test]
fn a_text_that_has_a_way_rides_too_once_it_has_waited_long() {
    let ferry = "[[link]]\nname = 'ferry'\na = 'n1'\nb = 'n0'\ncarrier = 'wifi'\nrate_bps = 1000000\n\
        every_s = 86400\nfor_s = 60\noffset_s = 80000\n";
    let mut rig = county(ferry);
    rig.cut(4);
    rig.run_s(120);
    let (ana, ben) = (rig.resident(TOWN), rig.resident(VALLEY));
    let sent = rig.post(ben, ana, Kind::Normal);
    stop_at(&mut rig, VALLEY);
    assert_eq!(riding(&rig), 0);
    rig.run_s(600);
    [VALLEY, TOWN].into_iter().for_each(|stop| stop_at(&mut rig, stop));
    assert!(rig.apps[ana].copies_of(&sent) > 0);
}

#[test]
fn a_relay_that_stands_still_is_no_truck_after_an_outage() {
    let mut rig = Rig::new(region(&[16; 3], &[(2, 0, WIFI), (2, 1, WIFI)]));
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.run_s(60);
    rig.cut(0);
    rig.cut(1);
    rig.run_s(120);
    rig.post(ben, ana, Kind::Normal);
    stop_at(&mut rig, 1);
    assert_eq!(rig.tally(2, "loaded"), 0);
}
