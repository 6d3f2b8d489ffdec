//! The stories of a real storm, in a county of two districts.

use harbor_generate::{Map, Story, Variant};
use harbor_region::ModemKind;

use crate::valley::play_within;

fn leaves_nothing_unshown(story: Story) {
    let variant =
        Variant { map: Map::Grid, seed: 1, nodes: Some(50), residents: Some(300), ..Variant::default() };
    let mut scenario = story.generate_as(variant).expect("a county");
    scenario.region.equip(ModemKind::Sx1262);
    let report = play_within(
        &scenario,
        1,
        &mut (),
        false,
        &["unshown=0", "expired=0", "emergency_refused=0", "stalled=0"],
    )
    .1;
    assert!(report.figures.get("reach_emergency_count") > Some(0.0));
}

macro_rules! stories {
    ($($name:ident: $story:ident,)*) => {$(
        #[test]
        fn $name() {
            leaves_nothing_unshown(Story::$story);
        }
    )*};
}

stories! {
    texts_outlive_their_gateways_and_their_senders_phones: LostGateways,
    mail_outlives_the_homes_at_which_it_waits: LostHomes,
    the_busiest_gateway_is_destroyed_in_the_burst: BusyGateway,
    a_third_of_the_radios_are_destroyed_in_the_burst: LostRadios,
    a_third_of_the_nodes_go_dark_each_night: Nights,
    a_crowd_is_found_at_its_shelter: Shelter,
    evacuees_are_found_although_their_homes_were_wiped: WipedHomes,
    phones_that_are_on_for_a_minute_get_their_mail: Pockets,
    all_of_that_happens_together: RealStorm,
}

/// A short form of the three weeks. Its relays have only fiber, so they never get the terminal's plan.
#[test]
fn solar_nodes_two_trucks_and_a_late_terminal_leave_nothing_unshown() {
    let small = Variant { seed: 1, nodes: Some(50), residents: Some(100), ..Variant::default() };
    let mut scenario = Story::Weeks.generate_as(Variant { days: Some(2), ..small }).expect("a county");
    scenario.region.equip(ModemKind::Sx1262);
    let limits = ["accepted_unshown=0", "expired=0", "emergency_refused=0", "stalled=0", "nodes_behind=3"];
    play_within(&scenario, 1, &mut (), false, &limits);
}
