//! Batteries through dark days.

use harbor_planner::{DarkDays, Ground, Options, Purchase, page, plan, verdict};
use harbor_region::{NodeId, Survey};

/// The hall reaches the school by way of the hill, and the quay at once or by way of the mast.
fn county(hill: &str, quay: &str) -> Ground {
    let mut text = "battery_wh = 100\npanel_w = 100\nload_w = 5\n".to_owned();
    for (km, name, rest) in [
        (0, "hall", "kind = 'gateway'\nresidents = 30\ndispatch = true\ngenerator = true"),
        (2, "hill", &format!("kind = 'relay'\n{hill}")),
        (4, "school", "kind = 'gateway'\nresidents = 20\nbattery_wh = 1000"),
        (1, "quay", &format!("kind = 'gateway'\nresidents = 7\n{quay}")),
        (3, "mast", "kind = 'relay'\nbattery_wh = 10"),
    ] {
        text += &format!("[[node]]\nname = '{name}'\nx_km = {km}\nstorage_mib = 64\n{rest}\n");
    }
    for [a, b] in [["hall", "hill"], ["hill", "school"], ["hall", "quay"], ["hall", "mast"], ["mast", "quay"]]
    {
        text += &format!(
            "[[link]]\nname = '{a}-{b}'\na = '{a}'\nb = '{b}'\ncarrier = 'wifi'\nrate_bps = 1000000\ndelay_ms = 5\n"
        );
    }
    let options = Options { steps: Some(0), dark_days: 3, ..super::options() };
    let survey = Survey::parse(&text).expect("it is a region");
    Ground {
        residents: survey.residents.iter().map(|it| it.unwrap_or(0)).collect(),
        survey,
        spectrum: None,
        options,
    }
}

fn play(ground: &Ground) -> DarkDays {
    DarkDays::of(ground, ground.region()).expect("it states batteries")
}

#[test]
fn a_relay_that_goes_dark_cuts_off_those_behind_it_and_one_that_nobody_needs_is_not_bought_for() {
    // Each night takes 70 Wh and each day 20 more than the panel gives, so the four dawns are 70, 160, 250 and 340 Wh down.
    let days = play(&county("battery_wh = 200", "battery_wh = 300"));
    assert_eq!(Vec::from_iter(days.nights.iter().map(|night| night.residents)), [0, 0, 20, 27]);
    assert_eq!(
        (&days.nights[2].dark[..], &days.nights[2].stranded[..]),
        (&[1, 4].map(NodeId)[..], &[NodeId(2)][..])
    );
    let bought = |site, night, battery_wh| Purchase {
        site: NodeId(site),
        first_dark_night: Some(night),
        battery_wh,
        panel_w: 0.0,
        price: battery_wh / 2.0,
    };
    assert_eq!((days.purchases, days.unstated), (vec![bought(1, 3, 140.0), bought(3, 4, 40.0)], 1));

    let mended = play(&county("battery_wh = 340", "battery_wh = 340"));
    assert!(mended.purchases.is_empty() && mended.nights.iter().all(|night| night.residents == 0));
}

#[test]
fn a_large_battery_with_too_small_a_panel_does_not_last_the_weeks_after() {
    let days = play(&county("battery_wh = 1000\npanel_w = 15", "battery_wh = 1000"));
    let panel =
        Purchase { site: NodeId(1), first_dark_night: None, battery_wh: 0.0, panel_w: 30.0, price: 60.0 };
    assert_eq!((days.purchases, days.nights[3].residents), (vec![panel], 0));
}

#[test]
fn a_county_whose_only_desk_goes_dark_is_cut_off_whole() {
    let mut ground = county("battery_wh = 1000", "battery_wh = 1000");
    (ground.survey.premises[0].is_dispatch, ground.survey.premises[3].is_dispatch) = (false, true);
    assert_eq!(play(&ground).nights[3].residents, 0);
    ground.survey.region = county("battery_wh = 1000", "").survey.region;
    assert_eq!(Vec::from_iter(play(&ground).nights.iter().map(|night| night.residents)), [0, 57, 57, 57]);
}

#[test]
fn the_terminal_and_the_page_say_who_is_cut_off_and_what_prevents_it() {
    let findings = plan(county("battery_wh = 200", "battery_wh = 300"), &|_| {}).expect("it can be played");
    let said = "In 3 dark days with no mains, flat batteries cut off 20 residents on night 3, and 27 on the last. To last \
        those days and the weeks after takes more battery or panel at 2 sites, priced at 90. Power is taken never to fail \
        at the 1 site with no stated battery.";
    assert!(verdict(&findings).iter().any(|line| line == said), "{:?}", verdict(&findings));
    assert!([said, "140 Wh", "Night 4"].iter().all(|words| page(&findings).contains(words)));
}
