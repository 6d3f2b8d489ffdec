//! Lists whose headings, cells or properties could be misread: each gives the right region, a warning or a refusal.
#![allow(clippy::unwrap_used)]

use harbor_region::{Band, FileError, ModemKind, NodeKind};
use harbor_setup::{ImportOptions, Imported, import};
use rust_xlsxwriter::{Format, Workbook, Worksheet};

fn imported(extension: &str, bytes: impl AsRef<[u8]>) -> Result<Imported, FileError> {
    let (band, modem) = (Band::Eu868, ModemKind::MeshCore);
    let options = ImportOptions {
        band,
        modem,
        other: None,
        antenna: harbor_region::Antenna::USUAL,
        range_km: 6.0,
        wifi_km: 0.0,
        encoding: None,
    };
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("sites").with_extension(extension);
    std::fs::write(&path, bytes).unwrap();
    import(&path, &options)
}

fn place(imported: Result<Imported, FileError>) -> Option<[f64; 2]> {
    let position = imported.ok()?.survey.positions[0];
    Some([position.latitude, position.longitude])
}

fn workbook(headings: &[&str], fill: impl FnOnce(&mut Worksheet)) -> Result<Imported, FileError> {
    let mut workbook = Workbook::new();
    fill(workbook.add_worksheet().write_row(0, 0, headings.iter().copied()).unwrap());
    imported("xlsx", workbook.save_to_buffer().unwrap())
}

#[test]
fn a_heading_changes_a_sign_or_the_order_only_where_it_plainly_says_so() {
    for (headings, cells, expected) in [
        ("Latitude (D M S);Longitude (D M S)", "52 30 0;1 15 0", Some([52.5, 1.25])),
        ("Lat (d-m-s) S;Lon (deg min s) W", "52 30 0;1d 15m 0s", Some([-52.5, -1.25])),
        ("Latitude (deg min S);Longitude (deg min E)", "52 30.0;1 15.0", Some([-52.5, 1.25])),
        ("Latitude (DD MM.mm S);Longitude (DD MM.mm W)", "52 30;1 15", Some([-52.5, -1.25])),
        ("Latitude (deg min S);Longitude", "52 30;1 15", None),
        ("Latitude (D M S);Longitude", "52 30 0;1 15 0", Some([52.5, 1.25])),
        ("Latitude (D M S);Longitude (D M S) W", "52 30;1.25", Some([52.5, -1.25])),
        ("Latitude (DD MM SS.s);Longitude (DD MM SS.s)", "52 30 0.0;1 15 0.0", Some([52.5, 1.25])),
        ("Coordinates (deg min E, deg min S);Note", "101°15', 52°30';", Some([-52.5, 101.25])),
        ("Coordinates (D M S);Note", "52.5, 1.25;", Some([52.5, 1.25])),
        ("Latitude (south negative);Longitude (-W)", "52.5;1.25", Some([52.5, 1.25])),
        ("Latitude (N/S);Longitude (+E, -W)", "52.5;-1.25", Some([52.5, -1.25])),
        ("Latitude (Jo's);Longitude (west positive)", "52.5;-1.25", Some([52.5, 1.25])),
        ("Lat (S);Lon (W)", "52.5N;1.25", Some([52.5, -1.25])),
        ("Latitude (South Norfolk);Longitude", "52.5;1.25", None),
        ("Latitude (radians);Longitude (radians)", "0.9;0.02", None),
        ("Coordinates (lon, lat);Note", "101.25, 52.5;", Some([52.5, 101.25])),
        ("Coordinates (N, W);Note", "52.5, 1.25;", Some([52.5, -1.25])),
        ("Latitude;;Longitude;", "52.5;N;1.25;W", Some([52.5, -1.25])),
        ("Latitude;;;Longitude;;", "52;30;0;1;15;0", Some([52.5, 1.25])),
        ("Lat deg;Lat min;Lon deg;Lon min;E/W", "52;30;1;15;W", Some([52.5, -1.25])),
        ("Latitude;Longitude;Direction", "52.5;1.25;W", Some([52.5, 1.25])),
    ] {
        assert_eq!(
            place(imported("csv", format!("Name;{headings}\nHall;{cells}\n"))),
            expected,
            "{headings}"
        );
    }
}

#[test]
fn a_unit_or_a_scale_is_used_named_or_refused() {
    let read = |heading: &str| imported("csv", format!("name,lat,lon,{heading}\nHall,52.5,1.25,10\n"));
    assert_eq!(read("Range (nm)").unwrap().survey.premises[0].range_km, Some(18.52));
    assert_eq!(read("Height (foot)").unwrap().survey.premises[0].height_m, Some(3.048));
    assert!(read("Height (floors)").unwrap().notes[0].contains("Height (floors)"));
    assert!(read("Population (thousands)").is_err() && read("Population ('000)").is_err());
    assert_eq!(read("Population (2000)").unwrap().survey.residents, [Some(10)]);
}

#[test]
fn a_column_that_is_not_used_is_named_and_refuses_nothing() {
    for heading in ["X COORDINATE", "SUBADDRESS", "RESIDENTIAL", "ELEVATOR", "LAT_DMS", "Name (Welsh)", ""] {
        let notes =
            imported("csv", format!("name,lat,lon,{heading},people\nHall,52.5,1.25,7,1\n")).unwrap().notes;
        assert!(notes[0].contains("not used") && notes[0].contains(heading), "{notes:?}");
    }
}

#[test]
fn a_workbooks_times_and_dates_are_not_read_as_days() {
    let (span, date) =
        (Format::new().set_num_format("[h]:mm:ss"), Format::new().set_num_format("yyyy-mm-dd"));
    let read = |people: &Format| {
        workbook(&["Name", "Latitude", "Longitude", "People"], |sheet| {
            sheet.write(1, 0, "Hall").unwrap().write_with_format(1, 1, 52.5 / 24.0, &span).unwrap();
            sheet.write_with_format(1, 2, 1.25 / 24.0, &Format::new().set_num_format("h:mm:ss")).unwrap();
            sheet.write_with_format(1, 3, 43_832, people).unwrap();
        })
    };
    assert_eq!(place(read(&Format::new())), Some([52.5, 1.25]));
    assert!(read(&date).err().unwrap().cause.contains("2020-01-02"));
}

#[test]
fn a_workbooks_merged_cells_hold_for_all_that_they_span() {
    let read = workbook(&["Name", "Kind", "Latitude", "Longitude"], |sheet| {
        sheet.write_row(1, 0, ["Hall", "", "52.5", "1.25", "W"]).unwrap();
        sheet.write_row(2, 0, ["Hill", "", "52.5", "1.26", "W"]).unwrap();
        sheet.merge_range(1, 1, 2, 1, "radio", &Format::new()).unwrap();
    });
    assert_eq!(read.as_ref().unwrap().survey.region.nodes[1].kind, NodeKind::Radio);
    assert_eq!(place(read), Some([52.5, -1.25]));
}

#[test]
fn a_formula_with_no_value_is_refused() {
    // Its one site's people are `<f>100+200</f><v></v>`.
    let read = imported("xlsx", include_bytes!("formula.xlsx"));
    assert!(read.err().unwrap().cause.contains("has no value"));
}

#[test]
fn geojson_loses_no_rate_and_no_site() {
    let read = |rate: &str| {
        let text = r#"{"type": "FeatureCollection", "features": [
            {"type": "Feature", "properties": {"name": "a", "fiber": "b"}, "geometry": {"type": "Point", "coordinates": [8, 50]}},
            {"type": "Feature", "properties": {"name": "b", "carrier": "radio"}, "geometry": {"type": "Point", "coordinates": [8.1, 50]}},
            {"type": "Feature", "properties": {"carrier": "fiber", "rate_bps": RATE, "delay_ms": 9},
             "geometry": {"type": "LineString", "coordinates": [[8, 50], [8.1, 50]]}}]}"#;
        imported("geojson", text.replace("RATE", rate))
    };
    let Imported { survey, notes } = read("64000.0").unwrap();
    assert_eq!((survey.region.nodes.len(), survey.region.links[0].rate_bps), (2, 64_000));
    assert!(notes[0].contains("delay_ms"), "{notes:?}");
    assert!(read("\"64 kbit/s\"").is_err());
}

#[test]
fn a_length_is_read_in_the_unit_of_its_heading_or_of_the_row_below_that() {
    for (heading, units, cell, metres) in [
        ("Height (in)", "", "100", 2.54),
        ("Height in inches", "", "100", 2.54),
        ("Height (″)", "", "100", 2.54),
        ("Height (mm)", "", "9000", 9.0),
        ("Height in m", "", "100", 100.0),
        ("Height", "", "100 in", 2.54),
        ("Height", ",deg,deg,ft\n", "100", 30.48),
        ("Height", "(text),(°N),(°E),[feet]\n", "100", 30.48),
        ("Height", ",,,ft\n", "100", 30.48),
    ] {
        let text = format!("Name,Lat,Lon,{heading}\n{units}Hall,52,1,{cell}\n");
        assert_eq!(imported("csv", &text).unwrap().survey.premises[0].height_m, Some(metres), "{text}");
    }
    assert_eq!(place(imported("csv", "Name,Lat,Lon\n,°N,°W\nHall,52,1\n")), Some([52.0, -1.0]));
    assert!(imported("csv", "Name,Lat,Lon,Population\n,deg,deg,thousands\nHall,52,1,3\n").is_err());
}

#[test]
fn a_channel_of_two_sites_keeps_its_range() {
    let text = "Name,Lat,Lon,Channel\nHall,45,3,north\nFar Camp,45,4.5,north\n";
    let region = imported("csv", text).unwrap().survey.region;
    let channel = &region.channels[0];
    assert!(!region.in_range(channel, channel.members[0], channel.members[1]));
}
