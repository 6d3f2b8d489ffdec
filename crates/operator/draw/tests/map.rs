//! Each kind of channel gets a shape that can be seen.

use harbor_draw::Scene;
use harbor_region::{Districts, Link, LinkId, Medium, NodeId, Region};

/// Two towns 40 km apart, each with a gateway and a radio node, and these channels.
fn region(channels: &[(&str, &str)]) -> Region {
    let mut text = "name = 'coast'\n".to_owned();
    for (name, kind, x_km) in
        [("a", "gateway", 0), ("a1", "radio", 2), ("b", "gateway", 40), ("b1", "radio", 38)]
    {
        text += &format!(
            "[[node]]\nname = '{name}'\nkind = '{kind}'\nx_km = {x_km}\ny_km = 0\nstorage_mib = 8\n"
        );
    }
    for (name, rest) in channels {
        text += &format!(
            "[[channel]]\nname = '{name}'\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\n{rest}\n"
        );
    }
    Region::parse(&text).expect("a sound region")
}

#[test]
fn a_trunk_is_a_line_in_the_colour_of_its_strain() {
    let region = region(&[
        ("west", "members = ['a', 'a1']"),
        ("east", "members = ['b', 'b1']"),
        ("over", "members = ['a1', 'b1']"),
    ]);
    let mut scene = Scene::of(&region);
    scene.channels[2].duty = 0.95;
    let map = scene.draw().into_string();
    let (_, trunk) = map.split_once("data-heat=\"4\"><title>over: 2 modems").expect("it is red");
    assert!(trunk.split("</g>").next().is_some_and(|shape| shape.contains("class=\"trunk\"")), "{map}");
    assert_eq!(map.matches("<polygon class=\"channel\"").count(), 2);

    let districts = Districts::of(&region);
    assert_eq!(
        [0, 1, 2, 3].map(|id| &*districts.names[districts.containing(NodeId(id))]),
        ["a", "a", "b", "b"]
    );
}

#[test]
fn one_frequency_for_all_joins_only_those_in_range() {
    let region = region(&[("all", "range_km = 6\nmembers = ['a', 'a1', 'b', 'b1']")]);
    let map = Scene::of(&region).draw().into_string();
    assert_eq!((map.matches("<polyline class=\"spoke\"").count(), map.matches("<polygon").count()), (2, 0));
}

#[test]
fn a_cut_link_is_drawn_over_a_trunk_beside_it() {
    let mut region = region(&[("west", "members = ['a', 'a1']"), ("over", "members = ['a', 'b']")]);
    region.links.push(Link::usual("glass".into(), [NodeId(0), NodeId(2)], Medium::Fiber));
    let map = Scene { cut_links: [LinkId(0)].into(), ..Scene::of(&region) }.draw().into_string();
    let places =
        ["<title>over:", "class=\"clearing\"", "<title>glass: fiber, cut"].map(|part| map.find(part));
    assert!(places[0].is_some() && places.is_sorted(), "{map}");
}
