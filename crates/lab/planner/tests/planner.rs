//! The planner on small regions whose faults are known.

use std::num::NonZero;
use std::time::Duration;

use harbor_planner::model::Flow;
use harbor_planner::{Addition, Findings, Options, page, plan};
use harbor_region::{NodeId, Region};

/// Gateways on a line, at these kilometres. Each channel lists its members' places.
fn region(kilometres: &[f64], channels: &[(f64, &[usize])], more: &str) -> Region {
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

fn wifi(a: usize, b: usize) -> String {
    format!(
        "[[link]]\nname = 'w{a}{b}'\na = '<n{a}>'\nb = '<n{b}>'\ncarrier = 'wifi'\nrate_bps = 10_000_000\n"
    )
}

fn findings(region: Region, residents: &[u32], wifi_km: f64, radio_km: f64, jobs: usize) -> Findings {
    let jobs = NonZero::new(jobs).expect("some jobs");
    let options = Options {
        seed: 1,
        cut: Duration::from_secs(2 * 3600),
        steps: 1,
        wifi_km,
        radio_km,
        shortening: None,
        jobs,
    };
    plan(region, residents.to_vec(), options, &|_| {}).expect("a plan")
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
fn a_busy_channel_is_the_limit_by_time_and_a_wifi_link_across_it_comes_first() {
    let found = findings(
        region(&[0.0, 4.0, 30.0], &[(1.0, &[0, 1]), (1.0, &[1, 2])], ""),
        &[400, 400, 20],
        15.0,
        20.0,
        2,
    );
    assert_eq!((&*found.limits[0].channel, &found.limits[0].modem), ("c0", &None));
    let step = &found.steps[0];
    assert_eq!(Vec::from_iter(step.grown.links.iter().map(|link| link.a.0 + link.b.0)), [1]);
    assert!(step.waits.score_s < found.today.waits.score_s / 4.0 && found.today.waits.never_shown == 0);
    assert!(step.runners_up.iter().all(|(_, waits)| waits.score_s >= step.waits.score_s));

    let pasted = Region::parse(&(found.region.to_toml() + &step.addition.recipe(&step.grown)));
    assert_eq!(pasted.as_ref(), Ok(&step.grown));
    let page = page(&found);
    assert!(page.contains("&lt;n0&gt;") && !page.contains("<n0>"));
}

#[test]
fn a_modem_that_runs_out_of_duty_gets_another_beside_it() {
    let towns = region(&[0.0, 0.5, 18.0, 18.5], &[(0.01, &[1, 2, 3])], &(wifi(0, 1) + &wifi(2, 3)));
    let found = findings(towns, &[70, 70, 70, 70], 0.0, 0.0, 2);
    assert_eq!(found.limits[0].modem.as_deref(), Some("<n1>"), "{:?} {:?}", found.limits, found.today.waits);
    assert!(matches!(found.steps[0].addition, Addition::Modem { node: NodeId(0), .. }));
    let worst = &found.losses[0];
    assert_eq!((worst.outage.site, worst.outage.refuge, worst.cut_off), (NodeId(1), NodeId(0), 70));
}

#[test]
fn a_site_whose_loss_leaves_only_a_thin_way_round_is_simulated() {
    let ring = region(&[0.0, 5.0, 10.0], &[(0.01, &[0, 2])], &(wifi(0, 1) + &wifi(1, 2)));
    let found = findings(ring, &[100, 10, 100], 15.0, 20.0, 2);
    assert!(found.steps.is_empty() && found.today.waits.score_s == 0.0);
    let worst = &found.losses[0];
    assert!(worst.outage.site == NodeId(1) && worst.cut_off == 0 && worst.slowdown > 10.0);
    assert!(worst.simulated.unwrap().text_p99_s > 60.0);
}

#[test]
fn those_who_are_stranded_are_reached_first_on_any_number_of_cores() {
    let mut valley = region(&[0.0, 5.0, 22.0, 23.0], &[(0.1, &[0, 1, 3])], "");
    valley.nodes[3].revoked = true;
    let [one, three] = [1, 3].map(|jobs| findings(valley.clone(), &[60, 60, 30, 0], 15.0, 20.0, jobs));
    assert!(one.stranded == [NodeId(2)] && one.today.waits.never_shown > 0);
    assert!(one.steps[0].addition.ends().contains(&NodeId(2)) && one.steps[0].waits.never_shown == 0);
    assert!(page(&one).contains("A fiber cut strands 30 residents") && page(&one) == page(&three));
}

#[test]
fn a_shortened_storm_leaves_the_headline_alone_and_finds_the_same_addition() {
    let towns = region(&[0.0, 4.0, 8.0], &[(1.0, &[0, 1]), (1.0, &[1, 2])], "");
    let [whole, short] = [1, 4].map(|times| {
        let (cut, shortening, jobs) = (Duration::from_hours(2), NonZero::new(times), NonZero::<usize>::MIN);
        let options = Options { seed: 1, cut, steps: 1, wifi_km: 5.0, radio_km: 0.0, shortening, jobs };
        plan(towns.clone(), vec![900, 900, 200], options, &|_| {}).unwrap()
    });
    assert_eq!((short.today.waits, short.steps[0].addition), (whole.before, whole.steps[0].addition));
    assert!((0.75..1.33).contains(&(short.before.score_s / whole.before.score_s)), "{:?}", short.before);
    assert!(page(&short).contains("4 times shorter") && !page(&whole).contains("times shorter"));
}
