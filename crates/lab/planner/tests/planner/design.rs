//! Whole networks, designed from bare lists of sites.

use harbor_planner::{Findings, Ground, Method, Options, Risk, page, plan, verdict};
use harbor_region::{Band, Channel, Link, Medium, ModemKind, NodeId, Region, Survey};
use harbor_setup::{ImportOptions, Spectrum, audit, import};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::options;

/// A site's kilometres east and north, its residents, and its antenna's height if that is stated.
type Site = (f64, f64, u32, &'static str);

/// The first site has the desk. Radios carry 6 km.
pub fn draft(band: Band, sites: &[Site]) -> Survey {
    let mut list = String::from("name,lat,lon,residents,height,dispatch\n");
    for (index, (x_km, y_km, residents, height)) in sites.iter().enumerate() {
        let (latitude, longitude) = (y_km / 110.57, x_km / 111.32 - 50.0);
        list += &format!("s{index},{latitude},{longitude},{residents},{height},{}\n", index == 0);
    }
    let folder = tempfile::tempdir().expect("a folder");
    let path = folder.path().join("sites.csv");
    std::fs::write(&path, list).expect("room for a file");
    let options = ImportOptions {
        band,
        modem: ModemKind::Sx1262,
        other: None,
        antenna: harbor_region::Antenna::USUAL,
        range_km: 6.0,
        wifi_km: 0.0,
        encoding: None,
    };
    import(&path, &options).expect("a sound list").survey
}

pub fn findings(survey: Survey, listed_hz: &[u32], options: Options) -> Findings {
    let residents = survey.residents.iter().map(|count| count.unwrap_or(0)).collect();
    let spectrum = Spectrum::of(&survey, listed_hz, false).expect("lawful frequencies");
    plan(Ground { survey, residents, spectrum, options }, &|_| {}).expect("a plan")
}

/// As it would be written and read back. The parser checks each tuning against its band.
pub fn written(found: &Findings) -> Survey {
    let survey = Survey::parse(&found.survey().to_toml());
    let survey = survey.expect("a sound region");
    let report = audit(&survey);
    let is_expected = |warning: &&String| warning.contains("no [[desk]]");
    assert_eq!(
        (Vec::from_iter(report.warnings.iter().filter(|it| !is_expected(it))), report.errors),
        (vec![], vec![])
    );
    assert_eq!(report.unreachable.is_none(), found.gaps.is_empty());
    survey
}

fn wifi_links(region: &Region) -> usize {
    region.links.iter().filter(|link| link.medium == Medium::Wifi).count()
}

#[test]
fn a_split_draft_becomes_a_network_that_passes_and_the_next_plan_says_the_same() {
    let sites = [
        (0.0, 0.0, 500, ""),
        (1.0, 0.0, 500, ""),
        (14.0, 0.0, 400, ""),
        (18.0, 3.0, 40, ""),
        (0.0, 7.5, 20, ""),
    ];
    let found = findings(draft(Band::Us915, &sites), &[], options());
    assert_eq!(found.ground.residents_at(&found.today.stranded), 460);
    assert!(found.best().stranded.is_empty() && found.best().waits().passes(), "{:?}", verdict(&found));
    let planned = written(&found);
    assert!(wifi_links(&planned.region) < sites.len() - 1, "a hamlet needs no dishes");

    let next = findings(planned.clone(), &[], options());
    assert!(next.planned.is_none() && next.today.waits() == found.best().waits());
    assert!(next.region() == planned.region && page(&next).contains("As it is: It carries the storm"));
}

#[test]
fn each_hop_gets_the_fastest_tuning_that_spans_it_and_a_high_site_reaches_farther() {
    let factor = |km, height| {
        let pair = draft(Band::Us915, &[(0.0, 0.0, 30, ""), (km, 0.0, 30, height)]);
        let found = findings(pair, &[915_000_000], Options { wifi_km: 0.0, afresh: true, ..options() });
        let tuning = written(&found).region.channels.first()?.lora()?;
        assert_eq!(tuning.frequency_hz, 915_000_000);
        Some(tuning.spreading_factor)
    };
    let factors =
        [(2.0, ""), (5.9, ""), (8.0, ""), (9.0, ""), (9.0, "160")].map(|(km, height)| factor(km, height));
    assert_eq!(factors, [Some(5), Some(10), Some(12), None, Some(7)]);
}

#[test]
fn where_no_site_can_connect_it_says_between_which_places_one_is_needed() {
    let sites = [(0.0, 0.0, 50, ""), (4.0, 0.0, 50, ""), (30.0, 0.0, 200, ""), (33.0, 0.0, 200, "")];
    let found = findings(draft(Band::Eu868, &sites), &[], Options { afresh: true, ..options() });
    let said = verdict(&found).join("\n");
    assert!(said.contains("400 residents can't reach a desk") && found.gaps.len() == 1, "{said}");
    assert!(
        said.contains("s2 and s1, 26.0 km apart") && said.contains("A new site is needed between them, near"),
        "{said}"
    );
    assert!(found.best().waits().passes(), "each side has a network of its own");
    written(&found);
}

#[test]
fn a_budget_holds_the_design_down_but_everyone_is_still_connected() {
    let mut towns = draft(Band::Eu868, &[(0.0, 0.0, 700, ""), (7.0, 0.0, 700, "")]);
    // The radios must be too slow for these towns.
    towns.side_turns = Some(false);
    let prices = harbor_planner::Prices { wifi: 5000.0, ..options().prices };
    let [rich, poor] =
        [None, Some(1.0)].map(|budget| findings(towns.clone(), &[], Options { prices, budget, ..options() }));
    assert!(wifi_links(&rich.best().region) == 1 && rich.best().waits().passes());
    assert!(wifi_links(&poor.best().region) == 0 && poor.best().stranded.is_empty());
    let said = verdict(&poor).join("\n");
    assert!(said.contains("over the budget") && said.contains("may send for only 10% of the time"), "{said}");
    assert!(
        matches!(poor.planned.map(|planned| planned.method), Some(Method::Designed(ladder)) if ladder.is_held_by_budget)
    );
}

#[test]
fn any_scatter_of_sites_gets_a_lawful_design_in_which_no_channel_jams_another() {
    for seed in 0..6 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut site = |_| {
            (
                rng.random_range(0.0..30.0),
                rng.random_range(0.0..20.0),
                3,
                ["", "", "60"][rng.random_range(0..3)],
            )
        };
        let sites = Vec::from_iter((0..16).map(&mut site));
        let (band, wifi_km) =
            ([Band::Eu868, Band::Us915][seed as usize % 2], [0.0, 2.0, 5.0][seed as usize % 3]);
        let cut = std::time::Duration::from_secs(600);
        let found = findings(draft(band, &sites), &[], Options { wifi_km, afresh: true, cut, ..options() });
        written(&found);
        assert!(found.gaps.iter().all(|gap| !gap.is_in_reach), "seed {seed}");
    }
}

#[test]
fn spare_links_keep_a_valley_connected_when_a_site_is_lost() {
    let valley = [0.0, 1.0, 2.0, 3.0, 4.0].map(|km| (0.9 * km, 0.0, 20, ""));
    let plan = |spares| findings(draft(Band::Eu868, &valley), &[], Options { spares, ..options() });
    let worst = |found: &Findings| Risk::of(&found.best().region, &found.ground).worst;
    let mut chain = draft(Band::Eu868, &valley);
    let ends = |site| [NodeId(site), NodeId(site + 1)];
    chain.region.links.extend((0..4).map(|site| Link::usual(format!("l{site}"), ends(site), Medium::Wifi)));
    chain.region.channels.clear();
    chain.region.nodes.iter_mut().for_each(|node| node.site.modems.clear());

    let bare = findings(chain.clone(), &[], options());
    assert_eq!((worst(&bare), bare.planned.is_some()), (60, false));
    assert_eq!(Vec::from_iter(bare.spares.iter().map(|spare| spare.ends)), [[NodeId(0), NodeId(4)]]);
    assert!(
        verdict(&bare)
            .join("\n")
            .contains("can cut off 60 residents. With 1 redundant link, priced at 330, that falls to 0")
    );

    let ring = findings(chain, &[], Options { spares: 3, ..options() });
    assert_eq!((worst(&ring), wifi_links(&ring.region()), ring.spares.len()), (0, 5, 0));
    assert!(page(&ring).contains("1 new Wi-Fi link (1 of them redundant)"));
    assert_eq!(worst(&plan(3)), 0);
}

#[test]
fn a_design_is_lawful_with_a_strong_antenna_and_its_page_has_one_price_with_spares() {
    let mut survey = draft(
        Band::Eu868,
        &[(0.0, 0.0, 60, ""), (4.0, 0.0, 60, ""), (8.0, 0.0, 60, ""), (12.0, 0.0, 60, "")],
    );
    survey.premises[1].antenna = Some(harbor_region::Antenna { gain_dbi: 10.0, cable_loss_db: 0.5 });
    let by_radio =
        written(&findings(survey.clone(), &[], Options { afresh: true, wifi_km: 0.0, ..options() }));
    let powers = std::collections::BTreeSet::from_iter(
        by_radio.region.channels.iter().filter_map(|it| Some(it.lora()?.power_dbm)),
    );
    assert!(powers.contains(&19) && powers.is_subset(&[6, 19].into()), "{powers:?}");

    let page = page(&findings(survey, &[], Options { spares: 2, ..options() }));
    let after = |words: &str| {
        page.split_once(words).and_then(|(_, rest)| rest.split(['<', '.']).next()).expect(words)
    };
    let row = format!("<strong>The design</strong>{}</th><td>", after("<strong>The design</strong>"));
    assert!(row.contains("redundant link") && page.contains("As drafted") && !page.contains("As it is"));
    assert_eq!(after(&row), after("priced at "));
}

#[test]
fn a_strong_antenna_keeps_no_two_built_sites_from_being_joined_lawfully() {
    for (strong, dbm) in [(0, 14), (2, 5)] {
        let mut survey = draft(Band::Eu868, &[0.0, 3.0, 8.2, 11.2].map(|x_km| (x_km, 0.0, 20, "")));
        survey.premises[strong].antenna = Some(harbor_region::Antenna { gain_dbi: 12.0, cable_loss_db: 1.0 });
        let west = &mut survey.region.channels[0];
        west.radio.tuning.iter_mut().for_each(|tuning| tuning.power_dbm = 18);
        (west.range_km, west.members) = (None, vec![NodeId(0), NodeId(1)]);
        survey.region.nodes[2..].iter_mut().for_each(|node| node.site.modems.clear());
        survey.region.links.push(Link::usual("east".into(), [NodeId(2), NodeId(3)], Medium::Wifi));
        let planned = findings(survey, &[], Options { wifi_km: 0.0, steps: Some(1), ..options() }).survey();
        assert_eq!(planned.region.channels.get(1).and_then(|it| it.lora()).map(|it| it.power_dbm), Some(dbm));
        assert_eq!((audit(&planned).unreachable, harbor_setup::unlawful(&planned)), (None, Vec::new()));
    }
}

#[test]
fn a_strong_antenna_costs_a_new_design_no_range_and_only_its_own_channels_any_power() {
    for (band, hop_km) in [(Band::Us915, 8.0), (Band::Us915, 5.9), (Band::Eu868, 5.0)] {
        let channels = |gain_dbi| {
            let mut survey = draft(band, &[0.0, 1.0, 2.0, 3.0].map(|hops| (hops * hop_km, 0.0, 10, "")));
            survey.premises[0].antenna = Some(harbor_region::Antenna { gain_dbi, cable_loss_db: 1.0 });
            let cut = std::time::Duration::from_secs(600);
            let found = findings(survey, &[], Options { afresh: true, wifi_km: 0.0, cut, ..options() });
            assert!(found.best().stranded.is_empty(), "{band:?}, {gain_dbi} dBi: {:?}", verdict(&found));
            written(&found).region.channels
        };
        let slowest = |all: &[Channel]| all.iter().filter_map(|it| Some(it.lora()?.spreading_factor)).max();
        let (usual, strong) = (channels(3.0), channels(15.0));
        assert!(band == Band::Eu868 || slowest(&strong) == slowest(&usual));
        for channel in strong.iter().filter(|channel| !channel.members.contains(&NodeId(0))) {
            assert!(channel.lora().is_some_and(|tuning| [14, 22].contains(&tuning.power_dbm)), "{channel:?}");
        }
    }
}
