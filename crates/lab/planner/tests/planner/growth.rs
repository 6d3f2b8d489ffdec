//! Additions to small built regions whose faults are known.

use std::num::NonZero;

use harbor_planner::model::Flow;
use harbor_planner::{Addition, Findings, Ground, Method, Options, Prices, page, plan};
use harbor_region::{NodeId, Region, Survey};

/// Gateways on a line, at these kilometres. Each channel lists its members' places.
pub fn region(kilometres: &[f64], channels: &[(f64, &[usize])], more: &str) -> Region {
    let node = |(index, km)| {
        format!("[[node]]\nname = '<n{index}>'\nkind = 'gateway'\nstorage_mib = 64\nx_km = {km}\n")
    };
    let channel = |(index, (duty, members)): (usize, &(f64, &[usize]))| {
        let members = Vec::from_iter(members.iter().map(|member| format!("<n{member}>")));
        format!(
            "[[channel]]\nname = 'c{index}'\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = {duty}\nmembers = {members:?}\n"
        )
    };
    let tables = kilometres.iter().enumerate().map(node).chain(channels.iter().enumerate().map(channel));
    Region::parse(&(String::from_iter(tables) + more)).expect("a sound region")
}

pub fn wifi(a: usize, b: usize) -> String {
    format!(
        "[[link]]\nname = 'w{a}{b}'\na = '<n{a}>'\nb = '<n{b}>'\ncarrier = 'wifi'\nrate_bps = 10_000_000\n"
    )
}

fn options(wifi_km: f64, radio_km: f64) -> Options {
    let prices = Prices { wifi: 100.0, wifi_km: 10.0, ..super::options().prices };
    Options { steps: Some(1), wifi_km, radio_km: Some(radio_km), prices, ..super::options() }
}

fn findings(survey: impl Into<Survey>, residents: &[u32], options: Options) -> Findings {
    let ground = Ground { survey: survey.into(), residents: residents.to_vec(), spectrum: None, options };
    plan(ground, &|_| {}).expect("a plan")
}

fn additions(found: &Findings) -> Vec<Addition> {
    match found.planned.as_ref().map(|planned| &planned.method) {
        Some(Method::Grown(growth)) => growth.steps.iter().map(|step| step.addition).collect(),
        _ => Vec::new(),
    }
}

#[test]
fn the_model_splits_flow_over_parallel_trunks_and_counts_who_has_no_route() {
    let demand = [([NodeId(0), NodeId(1)], 9000.0), ([NodeId(0), NodeId(2)], 1000.0)];
    let flow = |channels| Flow::solve(&region(&[0.0, 5.0, 9.0], channels, ""), &demand);
    let (one, two) = (flow(&[(1.0, &[0, 1])]), flow(&[(1.0, &[0, 1]), (1.0, &[0, 1])]));
    // A text takes 0.172 s, so 9,000 take 1,548 s.
    assert!((one.mean_wait_s() - 774.0).abs() < 2.0 && (two.mean_wait_s() - 387.0).abs() < 2.0);
    assert!(flow(&[(0.1, &[0, 1])]).mean_wait_s() > 8.0 * one.mean_wait_s());
    assert!(flow(&[(1.0, &[0, 1, 2])]).score_s() < one.score_s() / 10.0);
}

#[test]
fn a_busy_channel_is_the_limit_by_time_and_a_wifi_link_across_it_comes_true_in_the_next_plan() {
    let (mut towns, residents) =
        (region(&[0.0, 4.0, 30.0], &[(1.0, &[0, 1]), (1.0, &[1, 2])], ""), [2000, 2000, 20]);
    towns.channels[0].rate_bps = 1000;
    let found = findings(towns, &residents, options(15.0, 20.0));
    assert_eq!(found.today.limits[0].channel, "c0");
    assert!(found.today.limits.iter().all(|limit| limit.modem.is_none()), "nothing limits their duty");
    assert_eq!(Vec::from_iter(found.best().region.links.iter().map(|link| link.a.0 + link.b.0)), [1]);
    assert!(
        found.best().waits().score_s < found.today.waits().score_s / 4.0
            && found.today.waits().unshown_texts == 0
    );

    let written = Region::parse(&found.region().to_toml()).unwrap();
    let next = findings(written, &residents, Options { steps: Some(0), ..options(15.0, 20.0) });
    assert_eq!(next.today.waits(), found.best().waits());
    let page = page(&found);
    assert!(page.contains("&lt;n0&gt;") && !page.contains("<n0>"));
}

#[test]
fn a_modem_that_runs_out_of_duty_gets_another_beside_it_if_the_budget_allows() {
    let towns = region(&[0.0, 0.5, 18.0, 18.5], &[(0.01, &[1, 2, 3])], &(wifi(0, 1) + &wifi(2, 3)));
    let found = findings(towns.clone(), &[120; 4], options(0.0, 0.0));
    assert_eq!(found.today.limits[0].modem.as_deref(), Some("<n1>"), "{:?}", found.today.limits);
    assert!(matches!(additions(&found)[..], [Addition::Modem { node: NodeId(0), .. }]));

    let poor = findings(towns, &[120; 4], Options { budget: Some(100.0), ..options(0.0, 0.0) });
    assert!(additions(&poor).is_empty() && page(&poor).contains("The budget allows no more"));
    assert!(poor.today.waits().unshown_photos > 0 && !page(&poor).contains("It carries the storm"));
    let worst = &poor.losses[0];
    assert_eq!((worst.outage.site, worst.outage.refuge, worst.cut_off), (NodeId(1), NodeId(0), 240));
}

#[test]
fn a_site_whose_loss_leaves_only_a_thin_way_round_is_simulated() {
    let ring = region(&[0.0, 5.0, 10.0], &[(0.01, &[0, 2])], &(wifi(0, 1) + &wifi(1, 2)));
    let found = findings(ring, &[100, 10, 100], options(15.0, 20.0));
    assert!(found.planned.is_none() && found.today.waits().score_s == 0.0);
    let worst = &found.losses[0];
    assert!(worst.outage.site == NodeId(1) && worst.cut_off == 0 && worst.slowdown > 10.0);
    assert!(worst.simulated.unwrap().text_p99_s > 60.0);
}

#[test]
fn those_who_cannot_reach_the_desk_are_connected_first_on_any_number_of_cores() {
    let mut valley = Survey::from(region(&[0.0, 5.0, 22.0, 23.0], &[(0.1, &[0, 1, 3])], ""));
    (valley.region.nodes[3].revoked, valley.premises[2].is_dispatch) = (true, true);
    let [one, three] = [1, 3].map(|jobs| {
        findings(
            valley.clone(),
            &[60, 60, 30, 0],
            Options { jobs: NonZero::new(jobs).unwrap(), ..options(15.0, 20.0) },
        )
    });
    assert!(one.today.stranded == [NodeId(0), NodeId(1)] && one.today.waits().unshown_texts > 0);
    assert!(additions(&one)[0].ends().contains(&NodeId(2)) && one.best().waits().unshown_texts == 0);
    assert!(page(&one).contains("120 residents can't reach a desk") && page(&one) == page(&three));
    assert_eq!((one.losses[0].outage.site, one.losses[0].cut_off), (NodeId(2), 150));
}

#[test]
fn a_shortened_storm_finds_the_same_addition_and_promises_the_same_waits() {
    let towns = region(&[0.0, 4.0, 8.0], &[(0.1, &[0, 1]), (0.1, &[1, 2])], "");
    let [whole, short] = [1, 4].map(|times| {
        findings(
            towns.clone(),
            &[2500, 2500, 100],
            Options { shortening: NonZero::new(times), ..options(5.0, 0.0) },
        )
    });
    assert_eq!((short.today.waits(), short.best().waits()), (whole.today.waits(), whole.best().waits()));
    assert_eq!(additions(&short), additions(&whole));
    assert_eq!(additions(&whole).len(), 1, "{:?}", whole.today.waits());
    assert!(page(&short).contains("4 times shorter") && !page(&whole).contains("times shorter"));
}

#[test]
fn a_cut_that_ends_as_people_still_write_is_judged_like_a_longer_one_but_for_what_the_fiber_then_brings() {
    let towns = region(&[0.0, 2.8, 5.6], &[(0.1, &[0, 1, 2])], "");
    let short = Options { cut: std::time::Duration::from_hours(1), steps: Some(0), ..options(0.0, 0.0) };
    let waits = findings(towns.clone(), &[400; 3], short.clone()).today.waits();
    assert_eq!(waits.unshown_texts, 0);
    let long = findings(towns, &[400; 3], Options { steps: Some(0), ..options(0.0, 0.0) }).today.waits();
    assert_eq!(
        harbor_planner::Waits { unshown_photos: long.unshown_photos, score_s: long.score_s, ..waits },
        long
    );

    let fiber = wifi(0, 1).replace("wifi", "fiber");
    let starved = findings(region(&[0.0, 2.8], &[(0.01, &[0, 1])], &fiber), &[600; 2], short).today.waits();
    assert!(starved.unshown_texts > 100 && (3500.0..3720.0).contains(&starved.text_p99_s), "{starved:?}");
}

#[test]
fn a_built_region_keeps_its_addresses_and_a_new_link_dials_the_end_that_has_one() {
    let mut built = region(&[0.0, 1.0, 5.0], &[], &wifi(0, 1));
    built.nodes[0].site.apps = "10.73.0.1:4557".parse().ok();
    built.nodes[1].site.address = Some("192.168.1.9:4556".into());
    let written = findings(built.clone(), &[60; 3], options(4.5, 0.0)).region();
    assert_eq!(written.nodes, built.nodes);
    assert_eq!(Vec::from_iter(written.links.iter().map(|link| (link.a.0, link.b.0))), [(0, 1), (2, 1)]);
}

/// So few emergencies cross the hill in one storm that most storms have no late one.
#[test]
fn a_small_region_gets_the_same_verdict_from_every_seed() {
    const MESH: &str = r#"
[[channel]]
name = "mesh"
modem = "sx1262"
band = "eu868"
frequency_hz = 869525000
bandwidth_hz = 125000
spreading_factor = 8
coding_rate = 5
power_dbm = 22
frame_bytes = 200
loss = 0.05
duty = 0.1
range_km = 6.0
members = ["<n0>", "<n1>", "<n2>"]
"#;
    let passes = |seed| {
        let options = Options { seed, steps: Some(0), ..options(15.0, 6.0) };
        findings(region(&[0.0, 4.5, 9.0], &[], MESH), &[300, 10, 200], options).today.waits().passes()
    };
    let first = passes(1);
    std::thread::scope(|scope| {
        for start in 2..10 {
            scope.spawn(move || {
                assert!(
                    (start..=40).step_by(8).all(|seed| passes(seed) == first),
                    "the verdict turns on the seed"
                )
            });
        }
    });
}

#[test]
fn a_link_that_the_storm_would_fill_is_played_and_fails_the_test() {
    for (rate, passes) in [("10_000_000", true), ("2400", false)] {
        let region = region(&[0.0, 40.0], &[], &wifi(0, 1).replace("10_000_000", rate));
        let found = findings(region, &[1500, 1500], Options { steps: Some(0), ..options(0.0, 0.0) });
        assert_eq!(found.today.waits().passes(), passes, "at {rate} bit/s");
        assert_eq!(found.carries_the_storm(), passes);
    }
}
