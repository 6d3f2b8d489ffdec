//! A link or a channel is found again in another plan.

use harbor_region::{Channel, ChannelId, Link, LinkId, Region, same_channel, same_link};

fn links(named: &[(&str, &str)]) -> Vec<Link> {
    let mut text = String::new();
    for (node, x_km) in [("farm", 0), ("town", 1)] {
        text += &format!("[[node]]\nname = '{node}'\nkind = 'gateway'\nx_km = {x_km}\nstorage_mib = 1\n");
    }
    for (name, carrier) in named {
        text += &format!(
            "[[link]]\nname = '{name}'\na = 'farm'\nb = 'town'\ncarrier = '{carrier}'\nrate_bps = 1000000\n"
        );
    }
    Region::parse(&text).expect("the region is valid").links
}

#[test]
fn a_link_that_is_added_beside_a_renamed_one_is_new() {
    let before = links(&[("farm", "fiber")]);
    for (after, renamed, added) in [
        (links(&[("old", "fiber"), ("new", "wifi")]), 0, 1),
        (links(&[("new", "wifi"), ("old", "fiber")]), 1, 0),
        (links(&[("old", "fiber"), ("new", "fiber")]), 0, 1),
    ] {
        assert_eq!(same_link(LinkId(0), &before, &after), Some(LinkId(renamed)));
        assert_eq!(same_link(LinkId(renamed), &after, &before), Some(LinkId(0)));
        assert_eq!(same_link(LinkId(added), &after, &before), None);
    }
}

#[test]
fn two_links_that_are_renamed_and_swapped_stay_apart() {
    let (before, after) = (links(&[("a", "fiber"), ("b", "wifi")]), links(&[("c", "wifi"), ("d", "fiber")]));
    let found = [0, 1].map(|id| same_link(LinkId(id), &before, &after));
    assert_eq!(found, [Some(LinkId(1)), Some(LinkId(0))]);
}

fn channels(named: &[(&str, [&str; 2])]) -> Vec<Channel> {
    let mut text = String::new();
    for (x_km, node) in ["town", "isle", "rock"].into_iter().enumerate() {
        text += &format!("[[node]]\nname = '{node}'\nkind = 'gateway'\nx_km = {x_km}\nstorage_mib = 1\n");
    }
    for (name, members) in named {
        text += &format!("[[channel]]\nname = '{name}'\nmembers = {members:?}\n");
        text += "rate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 1\n";
    }
    Region::parse(&text).expect("the region is valid").channels
}

#[test]
fn a_channel_that_is_renamed_and_moved_is_known_by_its_members() {
    let before = channels(&[("bay", ["town", "isle"]), ("cape", ["town", "rock"])]);
    let after = channels(&[("sound", ["town", "rock"])]);
    assert_eq!([0, 1].map(|id| same_channel(ChannelId(id), &before, &after)), [None, Some(ChannelId(0))]);
    assert_eq!(same_channel(ChannelId(0), &after, &before), Some(ChannelId(1)));
}
