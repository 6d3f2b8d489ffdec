//! What nodes do with notices.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_bundle::app::{Bulletin, BulletinId, BulletinRequest};
use harbor_notice::{Kind, Notice, Signed, Signers};
use harbor_region::{NodeId, NoticePoster, Region};

use crate::alerts::{alert, issue};
use crate::net::{Net, app_key, chain, sign};

const HOUR_S: u64 = 3600;

/// The app at node 2 is a poster for the school.
fn with_poster(mut region: Region) -> Region {
    let key = ResidentKey::of(&app_key(2)).0;
    region.notice_posters.push(NoticePoster { name: "Maria".into(), key, place: "School".into() });
    region
}

/// All on one channel.
fn crowd(nodes: usize) -> Region {
    let mut region = chain(nodes);
    region.channels.truncate(1);
    region.channels[0].members = (0..nodes).map(NodeId::at).collect();
    region
}

/// It takes two frames.
fn notice(signer: usize, posted_s: u32, place: &str) -> Signed {
    let (place, hours, text) = (place.into(), "8 am to 6 pm".into(), "Bring your own jugs. ".repeat(6));
    let notice =
        Notice { posted_s, lead_s: 0, lifetime_s: 600, kind: Kind::Water, place, near: None, hours, text };
    Signed::new(&app_key(signer), &notice, &Signers::of(&with_poster(chain(2)))).expect("a sound notice")
}

fn post(net: &mut Net, node: usize, notice: &Signed) {
    net.ask(node, BulletinRequest::Post(notice.bytes().clone()));
}

fn post_many(net: &mut Net, node: usize, posted_s: u32, count: usize) -> BTreeSet<BulletinId> {
    let all = (0..count).map(|place| notice(node, posted_s, &format!("Well {place}")));
    all.inspect(|it| post(net, node, it)).map(|it| it.id).collect()
}

/// What an app that attaches there now is given.
fn held(net: &mut Net, node: usize) -> BTreeSet<BulletinId> {
    net.attach(node);
    net.ask(node, BulletinRequest::Notices(Vec::new()));
    let id =
        |it: &Bulletin| if let Bulletin::Notice(bytes) = it { Some(BulletinId::of(bytes)) } else { None };
    net.sites[node].told.iter().filter_map(id).collect()
}

fn air_bytes(net: &Net) -> u64 {
    (0..net.sites.len()).filter_map(|node| net.status(node).radio.air_bytes.get("notices").copied()).sum()
}

#[test]
fn a_notice_outlasts_a_power_cut_and_its_later_version_reaches_a_node_that_was_off_or_wiped() {
    let (mut net, [first, second]) =
        (Net::new(&with_poster(chain(4))), [1000, 1001].map(|it| notice(2, it, "School")));
    post(&mut net, 2, &first);
    assert!(net.sites[2].told.contains(&Bulletin::Saved(first.id)));
    net.run(30);
    assert!((0..4).all(|node| held(&mut net, node) == [first.id].into()));

    net.kill(0);
    post(&mut net, 2, &second);
    net.kill(2);
    net.start(2);
    net.run(2 * HOUR_S);
    net.start(0);
    net.wipe(3);
    post(&mut net, 2, &first);
    net.run(HOUR_S);
    assert!((0..4).all(|node| held(&mut net, node) == [second.id].into()));
}

#[test]
fn only_its_signers_app_posts_one_and_it_comes_down_everywhere_once_she_is_not_listed() {
    let (region, school) = (with_poster(chain(3)), notice(2, 1000, "School"));
    let mut net = Net::new(&chain(3));
    post(&mut net, 2, &school);
    net.ask(2, BulletinRequest::Publish(sign(&region, 2)));
    net.run(120);
    post(&mut net, 1, &school);
    for node in [1, 2] {
        assert!(net.sites[node].told.contains(&Bulletin::Declined { id: school.id, retry_after: None }));
    }
    post(&mut net, 2, &school);
    net.run(600);
    assert_eq!(held(&mut net, 0), [school.id].into());

    net.ask(0, BulletinRequest::Publish(sign(&chain(3), 3)));
    net.run(600);
    net.kill(1);
    net.start(1);
    assert!((0..3).all(|node| held(&mut net, node).is_empty()));
}

#[test]
fn two_parts_that_were_cut_off_exchange_only_what_differs_and_then_fall_nearly_silent() {
    let mut net = Net::new(&chain(2));
    let mut all = post_many(&mut net, 0, 1000, 100);
    net.run(4 * HOUR_S);
    assert_eq!(held(&mut net, 1), all);

    (0..2).for_each(|node| net.sites[node].is_deaf = true);
    all.retain(|&id| id != notice(0, 1000, "Well 0").id);
    all.extend([post_many(&mut net, 0, 1001, 1), post_many(&mut net, 1, 1002, 1)].into_iter().flatten());
    net.run(2 * HOUR_S);
    (0..2).for_each(|node| net.sites[node].is_deaf = false);
    let before = air_bytes(&net);
    net.run(2 * HOUR_S);
    assert!((0..2).all(|node| held(&mut net, node) == all));
    let healed = air_bytes(&net);
    assert!(healed - before < 2000, "{}", healed - before);
    net.run(24 * HOUR_S);
    assert!(air_bytes(&net) - healed < 2000);
}

#[test]
fn a_flood_of_notices_keeps_to_a_hundredth_of_a_channel_and_holds_up_no_alert() {
    let mut net = Net::new(&crowd(8));
    let all = &post_many(&mut net, 0, 1000, 100) | &post_many(&mut net, 1, 1000, 100);
    net.run(600);
    let before = net.airtime;
    net.run(HOUR_S);
    // The other news of eight idle nodes is in this too.
    assert!(net.airtime - before < Duration::from_secs(HOUR_S / 80), "{:?}", net.airtime - before);
    assert!((40..all.len()).contains(&held(&mut net, 7).len()));

    let order = alert(0, [1000, 0], Some("Leave"));
    issue(&mut net, 0, &order);
    net.run(3);
    assert!(net.sites[7].told.iter().any(|it| matches!(it, Bulletin::Alert { .. })));
    net.run(6 * HOUR_S);
    assert!((0..8).all(|node| held(&mut net, node) == all));
}

#[test]
fn a_key_that_posts_without_pause_is_made_to_wait() {
    let mut net = Net::new(&chain(2));
    (0..400).for_each(|later_s| post(&mut net, 0, &notice(0, 1000 + later_s, "Well")));
    let is_early = |it: &&Bulletin| matches!(it, Bulletin::Declined { retry_after: Some(_), .. });
    assert_eq!(net.sites[0].told.iter().filter(is_early).count(), 39);
}
