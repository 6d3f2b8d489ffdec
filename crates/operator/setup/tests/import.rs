//! Lists of sites as people save them, and the regions that they become.

use std::fs;

use harbor_region::{Band, FileError, Medium, ModemKind, NodeId, NodeKind, Position, Survey};
use harbor_setup::{Encoding, ImportOptions, Imported, audit, import, on_loopback, to_geojson};

const COUNTY: &str = include_str!("../../../../docs/examples/sites.csv");
const CLEAN: &str = "name,latitude,longitude,residents,kind,fiber\n\
    Quay,41.5,-70.75,1200,gateway,\"Hill, top\"\n\"Hill, top\",41.525,-70.725,30,radio,\n";
const OPTIONS: ImportOptions = ImportOptions {
    band: Band::Eu868,
    modem: ModemKind::MeshCore,
    other: None,
    antenna: harbor_region::Antenna::USUAL,
    range_km: 6.0,
    wifi_km: 1.0,
    encoding: None,
};

fn imported(
    extension: &str,
    bytes: impl AsRef<[u8]>,
    options: &ImportOptions,
) -> Result<Imported, FileError> {
    let folder = tempfile::tempdir().expect("a folder");
    let path = folder.path().join("sites").with_extension(extension);
    fs::write(&path, bytes).expect("room for a file");
    import(&path, options)
}

fn survey(extension: &str, bytes: impl AsRef<[u8]>) -> Survey {
    imported(extension, bytes, &OPTIONS).expect("a sound list").survey
}

#[test]
fn the_sample_county_can_work_in_each_band_and_on_loopback() {
    for (band, other) in [(Band::Eu868, None), (Band::Us915, None), (Band::Other, Some((433_500_000, 0.1)))] {
        let survey = imported("csv", COUNTY, &ImportOptions { band, other, ..OPTIONS }).unwrap().survey;
        let region = survey.region.clone();
        assert_eq!((region.nodes.len(), region.channels[0].members.len()), (40, 38));
        for region in [region.clone(), on_loopback(region, 24000).unwrap()] {
            let found = audit(&Survey::parse(&Survey { region, ..survey.clone() }.to_toml()).unwrap());
            assert_eq!((found.unreachable, found.errors), (None, Vec::new()));
            let is_expected = |warning: &String| warning.contains("no [[desk]]");
            assert!(found.warnings.iter().all(is_expected), "{:?}", found.warnings);
        }
    }
}

#[test]
fn more_sites_than_a_channel_holds_are_still_all_joined() {
    let row = |n: u32| {
        format!("s{n},{},{},radio\n", 35.0 + f64::from(n % 40) / 60.0, f64::from(n / 40) / 50.0 - 83.0)
    };
    let list = format!("name,latitude,longitude,kind\n{}", String::from_iter((0..5000).map(row)));
    let region =
        imported("csv", list, &ImportOptions { band: Band::Us915, ..OPTIONS }).unwrap().survey.region;
    let groups = harbor_setup::groups_without_fiber(&region);
    assert!(region.channels.len() == 2 && groups.iter().all(|&group| group == groups[0]));
}

#[test]
fn a_sheet_as_people_save_it_reads_like_a_clean_one() {
    let clean = survey("csv", CLEAN);
    assert_eq!(clean.positions[1], Position { latitude: 41.525, longitude: -70.725 });
    assert_eq!((clean.region.links.len(), &clean.residents[..]), (1, &[Some(1200), Some(30)][..]));
    for typed in [
        "\u{feff}Our sites;;\r\n;;\r\nSite name;Lat. (°N);Long. (°W);Population;Kind;Fibre to;Owner\r\n\
         Quay;41,5;70,75;1.200;;hill, TOP;Jo\r\n\r\nHill, top;41,525;70,725;30;Radio node;Quay\r\nTotal;;;1.230\r\n",
        "X\tY\tName\tPeople\tKind\tFiber\n(deg)\t(deg)\n70°45'W\t41°30'N\tQuay\t1 200\tGateway\tHill, top\n\
         W 70 43 30\t41°31′30″\tHill, top\t30.0\tradio\t-\n* as of May\n",
        "name|coordinates|residents|kind|fiber\nQuay|41.5, -70.75|1,200||Hill, top\nHill, top|41.525 -70.725|30|radio\n",
    ] {
        assert_eq!(survey("txt", typed), clean, "{typed}");
    }
}

#[test]
fn a_workbook_reads_like_its_csv() {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    workbook.add_worksheet().write(0, 0, "Read me").unwrap();
    let sheet = workbook.add_worksheet();
    sheet.write(1, 1, "Our sites").unwrap();
    sheet.write_row(3, 1, ["Name", "Kind", "Fiber", "Latitude", "Longitude", "Residents"]).unwrap();
    sheet
        .write_row(4, 1, ["Quay", "", "Hill, top"])
        .unwrap()
        .write_row(4, 4, [41.5, -70.75, 1200.0])
        .unwrap();
    sheet.write_row(6, 1, ["Hill, top", "radio", "", "41°31.5'N", "-70,725", "30"]).unwrap();
    assert_eq!(survey("XLSX", workbook.save_to_buffer().unwrap()), survey("csv", CLEAN));

    // One stray cell in the far corner spans 17 billion.
    workbook.worksheet_from_index(1).unwrap().write(1_048_575, 16_383, "x").unwrap();
    workbook.worksheet_from_index(1).unwrap().write(1_048_575, 25, "x").unwrap();
    let strayed = imported("xlsx", workbook.save_to_buffer().unwrap(), &OPTIONS).unwrap();
    assert_eq!(strayed.survey, survey("csv", CLEAN));
    assert!(strayed.notes[0].starts_with("line 1048576: skipped"), "{:?}", strayed.notes);
    assert!(imported("xlsx", CLEAN, &OPTIONS).is_err());
}

#[test]
fn a_mistake_gets_its_line_and_cause() {
    for (right, wrong, line, cause) in [
        ("41.525", "", Some(3), "not a latitude"),
        ("41.525", "41.525.000", Some(3), "not a latitude"),
        ("41.5,-70.75", "41,5,-70,75", Some(2), "more cells than the header"),
        ("-70.725", "70.725", Some(3), "lost a minus sign"),
        ("1200", "12.5", Some(2), "whole number"),
        ("radio", "raido", Some(3), "did you mean \"radio\""),
        ("radio", "relay", Some(3), "no residents"),
        ("gateway,\"Hill, top\"", "gateway,Hil", Some(2), "no site named \"Hil\""),
        ("1200", "333.333", Some(2), "could be 333 or 333333"),
        ("\n\"Hill, top\"", "\nquay", Some(3), "already a site"),
        ("residents", "residnets", None, "did you mean \"residents\""),
        ("latitude", "lattitude", None, "no header"),
    ] {
        let error = imported("csv", CLEAN.replace(right, wrong), &OPTIONS).err().expect(wrong);
        assert!(error.cause.contains(cause) && error.line == line, "{error}");
    }
}

#[test]
fn near_gateways_get_wifi_that_outlasts_one_link_and_named_channels_get_lawful_frequencies() {
    let list = "name,lat,lon,channels,range\na,50,8,town\nb,50.004,8,town\nc,50,8.006,town; trunk\nd,50.1,8,Trunk,12\n";
    let region = survey("csv", list).region;
    assert!(region.links.len() == 3 && region.links.iter().all(|link| link.medium == Medium::Wifi));
    let channels =
        region.channels.iter().map(|one| (one.lora().unwrap().frequency_hz, one.duty, one.range_km));
    assert_eq!(Vec::from_iter(channels), [(869_525_000, 0.1, Some(6.0)), (868_300_000, 0.01, None)]);
}

#[test]
fn geojson_carries_a_region_out_and_back() {
    let county = survey("csv", COUNTY);
    assert_eq!(survey("geojson", to_geojson(&county, None).unwrap()), county);

    let flat = Survey::from(county.region.clone());
    assert_eq!(to_geojson(&flat, None), None);
    let placed = survey("json", to_geojson(&flat, Some(county.positions[0])).unwrap());
    assert!(placed.positions.iter().zip(&county.positions).all(|(a, b)| a.km_to(*b) < 0.002));
}

#[test]
fn a_line_drawn_on_a_map_joins_the_sites_at_its_ends() {
    let drawn = r#"{"type": "FeatureCollection", "features": [
        {"type": "Feature", "properties": {"Name": "a"}, "geometry": {"type": "Point", "coordinates": [8, 50, 120]}},
        {"type": "Feature", "properties": {"name": "b", "kind": "relay"}, "geometry": {"type": "Point", "coordinates": [8.1, 50]}},
        {"type": "Feature", "properties": {"carrier": "Fibre"},
         "geometry": {"type": "LineString", "coordinates": [[8.001, 50], [8.05, 50.1], [8.1, 50]]}}]}"#;
    let region = survey("geojson", drawn).region;
    assert_eq!((region.nodes[1].kind, region.links[0].medium), (NodeKind::Relay, Medium::Fiber));
    let cause = |text: String| imported("geojson", text, &OPTIONS).err().unwrap().cause;
    assert!(cause(drawn.replace("8.001", "8.02")).starts_with("feature 3: no site is within"));
    assert!(cause(drawn.replace("[8, 50, 120]", "[428333, 5539109]")).contains("WGS 84"));
}

#[test]
fn columns_that_mean_something_else_are_passed_over_and_a_yes_to_fiber_leads_to_dispatch() {
    let list = "Name,POINT_X,POINT_Y,Address,Kind,Fiber,Wi-Fi,Dispatch\n\
        a,8,50,1 Mill Lane,School,Yes,Yes,\nb,8.001,50,2 Quay,Rail,No,No,no\nc,8.1,50,,Hall,Y,,X\n";
    let survey = survey("csv", list);
    assert!(
        survey.region.nodes.iter().all(|node| node.kind == NodeKind::Gateway && node.site.address.is_none())
    );
    let links = survey.region.links.iter().map(|link| (link.medium, link.a.0, link.b.0));
    assert_eq!(Vec::from_iter(links), [(Medium::Fiber, 0, 2), (Medium::Wifi, 0, 1)]);
    assert_eq!((survey.dispatch_sites(), survey.positions[2].longitude), (vec![NodeId(2)], 8.1));
}

#[test]
fn a_legacy_encoding_is_read_once_it_is_named() {
    let list = b"name,lat,lon\nEOC \x96 M\xfchle,50,8\n";
    assert!(imported("csv", list, &OPTIONS).err().unwrap().cause.contains("--encoding windows-1252"));
    let named = ImportOptions { encoding: Encoding::for_label(b"windows-1252"), ..OPTIONS };
    assert_eq!(imported("csv", list, &named).unwrap().survey.region.nodes[0].name, "EOC – Mühle");
}

#[test]
fn an_american_county_east_of_greenwich_is_refused() {
    let american = |list: &str| imported("csv", list, &ImportOptions { band: Band::Us915, ..OPTIONS });
    assert!(american("name,lat,lon\na,46.6,123.8\n").err().unwrap().cause.contains("write -123.8"));
    assert!(
        american("name,lat,lon (W)\na,46.6,123.8\n").is_ok()
            && american("name,lat,lon\nGuam,13.4,144.7\n").is_ok()
    );
}

#[test]
fn heights_and_ranges_are_read_in_their_own_units_and_survive_geojson() {
    let list = "name,lat,lon,Mast height (ft),Elevation,Range_mi,dispatch\n\
        a,50,8,100,200,,yes\nb,50.1,8,,\"1,200 m\",10\nc,50.2,8,12.5m,150,2 km\n";
    let read = survey("csv", list);
    let stated = read.premises.iter().map(|site| (site.height_m, site.range_km));
    assert_eq!(Vec::from_iter(stated), [(Some(30.48), None), (None, Some(16.093)), (Some(12.5), Some(2.0))]);
    assert_eq!(survey("geojson", to_geojson(&read, None).unwrap()), read);
    assert!(
        imported("csv", list.replace("12.5m", "tall"), &OPTIONS)
            .err()
            .unwrap()
            .cause
            .contains("must be a length")
    );
}

#[test]
fn every_row_at_fault_is_named() {
    let rows = String::from_iter((0..57).map(|number| format!("Farm {number},,,12\n")));
    let error =
        imported("csv", format!("name,lat,lon,residents\nHall,53.9,-4.3,9\n{rows}"), &OPTIONS).err().unwrap();
    assert_eq!(error.line, Some(3));
    assert!((0..57).all(|number| error.cause.contains(&format!("\"Farm {number}\""))), "{error}");
}

#[test]
fn the_height_of_the_ground_makes_no_mast() {
    let list = "name,lat,lon,mast height,elevation\na,47.1,9,20,650\nb,47.2,9,,655\nvalley,47.3,9,9,790\n";
    let read = imported("csv", list, &OPTIONS).unwrap();
    let heights = Vec::from_iter(read.survey.premises.iter().map(|site| site.height_m));
    assert_eq!(heights, [Some(20.0), None, Some(9.0)]);
    assert!(read.notes.iter().any(|note| note.starts_with("\"elevation\" is not used")));
}

#[test]
fn no_table_of_sites_is_passed_over_in_silence() {
    let table = |name, separator| format!("Name,Lat,Lon\n{name},53.90,-4.30\n\n").replace(',', separator);
    for [upper, lower] in [[";", ","], [",", ";"], ["\t", ";"]] {
        let both = table("School", upper) + &table("Refuge", lower);
        assert_eq!(survey("csv", &both).region.nodes.len(), 2, "{both}");
        let faulty = format!("{both}Mill{lower}north{lower}-4.3\n");
        assert_eq!(imported("csv", faulty, &OPTIONS).err().unwrap().line, Some(7));
    }
    let headless = format!("Sites of 2026\nSchool; 53,91; -4,29\n{}", table("Refuge", ","));
    let mut notes = imported("csv", headless, &OPTIONS).unwrap().notes;
    notes.retain(|note| note.contains("above the header"));
    assert!(notes.len() == 1 && notes[0].contains("School"), "{notes:?}");
}

#[test]
fn only_a_relay_that_is_dialled_may_be_far_away() {
    let (cloud, town) =
        ("Cloud,45.8,-119.7,relay,relay.example.org,Hall\n", "Hall,35.6,-82.6,,,\nFarm,35.6,-82.5,,,\n");
    for rows in [[cloud, town], [town, cloud]] {
        let list = format!("name,lat,lon,kind,host,satellite to\n{}", rows.concat());
        let region = survey("csv", &list).region;
        let farm = region.node(region.find_node("Farm").unwrap());
        assert!((farm.x_km - 9.06).hypot(farm.y_km) < 0.1, "the grid is the town's: {farm:?}");
        let error = imported("csv", list.replace(",relay,", ",gateway,"), &OPTIONS).err().unwrap();
        assert!(error.cause.contains("minus sign"), "{error}");
    }
}

#[test]
fn a_site_listens_for_the_kind_of_address_that_it_is_dialled_at() {
    for (host, address, apps) in [
        ("fd20::1", Some("[fd20::1]:4556"), "[::]:4557"),
        ("[FD20::1]", Some("[fd20::1]:4556"), "[::]:4557"),
        ("[fd20::1]:99", Some("[fd20::1]:99"), "[::]:4557"),
        ("hall.example", Some("hall.example:4556"), "[::]:4557"),
        ("10.20.0.1", Some("10.20.0.1:4556"), "0.0.0.0:4557"),
        ("none", None, "10.73.0.1:4557"),
    ] {
        let site =
            survey("csv", format!("name,lat,lon,ip\nHall,53.9,-4.3,{host}")).region.nodes.remove(0).site;
        assert_eq!((site.address.as_deref(), site.apps), (address, apps.parse().ok()));
    }
}

#[test]
fn a_draft_is_lawful_with_each_sites_antenna_and_all_of_its_channels() {
    let farms = String::from_iter((1..=6).map(|number| format!("f{number},53.9{number},-4.3,,c{number}\n")));
    let list =
        format!("name,lat,lon,Antenna gain,channels\nHub,53.9,-4.3,\"6,85 dBd\",c1;c2;c3;c4;c5;c6\n{farms}");
    let survey = survey("csv", list);
    assert_eq!(audit(&survey).errors, [""; 0]);
    // 9 dBi, less 1 dB of cable, is 5.85 dB over a dipole.
    let settings = survey.region.channels.iter().map(|it| (it.lora().unwrap().power_dbm, it.duty));
    assert_eq!(
        Vec::from_iter(settings),
        [(21, 0.1), (8, 0.01), (8, 0.0033), (8, 0.01), (8, 0.0033), (8, 0.0033)]
    );
}

#[test]
fn every_row_with_a_bad_host_or_an_unknown_neighbour_is_named() {
    for (column, cell) in [("host", "fd20::4/64"), ("fiber", "Hal")] {
        let list =
            format!("name,lat,lon,{column}\nHall,53.9,-4.3,\nFarm,53.8,-4.3,{cell}\nBarn,53.7,-4.3,{cell}");
        let error = imported("csv", list, &OPTIONS).err().unwrap();
        assert!(error.line == Some(3) && error.cause.contains("\"Barn\""), "{error}");
    }
}
