//! What a dispatcher has of a call that she gets from a gateway, and not from its caller.

use harbor_engine::api::{Mark, Section, Stage};

use crate::county::*;

#[test]
fn a_flooded_desk_gets_its_taken_call_at_any_gateway() {
    for refuge in [QUAY, HILL] {
        let (mut county, [maria, dev, _, ana]) = County::staffed();
        county.stop(dev);
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Taken);
        county.stop(maria);
        county.kill_node(HALL);
        county.go(dev, refuge);
        county.run_s(60);
        assert_eq!(county.standing(dev, "help"), by(Stage::Taken, "Maria"));
    }
}

#[test]
fn a_close_stands_once_its_dispatcher_has_left_the_list() {
    for gateway in [HALL, QUAY, HILL] {
        let (mut county, [maria, dev, _, ana]) = County::staffed();
        county.stop(dev);
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Closed);
        county.stop(maria);
        county.revoke(maria);
        county.run_s(30);
        (gateway == HALL).then(|| county.wipe_node(HALL));
        county.run_s(30);
        county.go(dev, gateway);
        county.run_s(60);
        assert_eq!(county.stage(dev, "help"), Some(Stage::Closed));
    }
}

#[test]
fn a_dispatcher_who_calls_does_not_hold_her_call_up() {
    let (mut county, [maria, _, pat, _]) = County::staffed();
    county.call(maria, "help");
    county.sit(maria, 80);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_desk_with_several_dispatchers_is_named_by_its_gateway() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.stop(maria);
    county.call(ana, "help");
    county.run_s(80);
    let others = [pat, dev].map(|who| county.shown(who, "help").unwrap().call.unwrap().elsewhere.unwrap());
    assert_eq!(others, ["hall", "Pat"]);
}
