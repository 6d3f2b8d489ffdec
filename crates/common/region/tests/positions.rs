//! Latitudes and longitudes, and the parts of a region file that are never signed.

use harbor_region::{Axis, NodeId, Position, Region, Survey};

const TWO: &str = "[[node]]\nname = 'quay'\nkind = 'gateway'\nstorage_mib = 64\nresidents = 900\n\
    latitude = 60\nlongitude = 179.9\n\
    [[node]]\nname = 'reef'\nkind = 'radio'\nstorage_mib = 16\nlatitude = \"60° 6' N\"\nlongitude = -179.9\n";

#[test]
fn an_angle_reads_alike_however_it_is_written() {
    for text in [
        "-33.51",
        "−33,51",
        "33.51 S",
        "S33.51°",
        "-33.51 south",
        "33°30'36\"S",
        "33º 30′ 36,0″ s",
        "-33:30:36",
        "S 33 30.6",
        "33d30m36sS",
        "-33d 30m 36s",
        "33°30’36’’ S",
    ] {
        assert!((Axis::Latitude.parse(text).unwrap() + 33.51).abs() < 1e-9, "{text}");
    }
    assert_eq!(Axis::Longitude.parse("-0° 30'"), Ok(-0.5));
    for text in [
        "",
        "N",
        "91",
        "33 W",
        "-33 N",
        "33.5 30",
        "33 60",
        "1 2 3 4",
        "33.510.000",
        "--3",
        "nan",
        "inf",
        "N 3 S",
    ] {
        assert!(Axis::Latitude.parse(text).is_err(), "{text}");
    }
}

#[test]
fn a_pair_is_read_only_if_it_splits_in_one_way() {
    for text in ["41.5, -70.25", "41,5; -70,25", "(41.5 -70.25)", "41°30'N 70°15'W", "41,5, -70,25"] {
        assert_eq!(Position::parse(text), Ok(Position { latitude: 41.5, longitude: -70.25 }), "{text}");
    }
    assert!(Position::parse("41,5,7").is_err() && Position::parse("41.5").is_err());
}

#[test]
fn a_typed_position_is_read_rightly_or_refused() {
    let right = [
        "41° 29.400; -71° 18.600",
        "41°29'24\"N 71°18'36\"W",
        "41,49; -71,31",
        "41.49 -71.31",
        "GEO:41.49,-71.31,12;u=5",
        "geo:0.0,0.0?q=41.49,-71.31(Home)",
        "geo:41,-71?z=3&q=41.49%2C-71.31",
    ];
    for text in right {
        assert_eq!(
            Position::parse_typed(text),
            Ok(Position { latitude: 41.49, longitude: -71.31 }),
            "{text}"
        );
    }
    assert_eq!(Position::parse_typed("41.49, -71"), Ok(Position { latitude: 41.49, longitude: -71.0 }));
    for text in ["41 29.5", "41,49", "geo:0,0", "geo:41,-71?q=12+Main+Street", "geo:1,2;crs=moon-2011", ""] {
        assert!(Position::parse_typed(text).is_err(), "{text}");
    }
}

#[test]
fn degrees_become_kilometres_even_across_the_date_line() {
    let survey = Survey::parse(TWO).unwrap();
    // At 60° north, a degree of latitude is 111.41 km and one of longitude is 55.80 km.
    assert!((survey.region.distance_km(NodeId(0), NodeId(1)) - 11.141f64.hypot(11.143)).abs() < 0.01);
    let reef = &survey.region.nodes[1];
    assert!((survey.positions[0].at([reef.x_km, reef.y_km]).longitude + 179.9).abs() < 1e-4);
    assert_eq!(survey.residents, [Some(900), None]);
    assert_eq!(Survey::parse(&survey.to_toml()), Ok(survey));
}

#[test]
fn half_a_position_or_a_lost_sign_is_an_error() {
    for (right, wrong, cause) in [
        ("longitude = -179.9\n", "", "\"longitude\" is missing"),
        ("latitude = 60\nlongitude = 179.9", "x_km = 3", "other nodes have them"),
        ("residents = 900", "x_km = 3", "not both"),
        ("6' N", "6' S", "lost a minus sign"),
    ] {
        let error = Region::parse(&TWO.replace(right, wrong)).unwrap_err();
        assert!(error.cause.contains(cause) && error.line.is_some(), "{error}");
    }
}
