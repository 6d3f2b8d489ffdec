//! What a node has said is on its disk outlasts a power cut, though it never ran the plan in question.

use harbor_bundle::ResidentKey;
use harbor_bundle::app::BulletinRequest::Publish;
use harbor_bundle::app::{Bulletin, BulletinId};
use harbor_region::Alerter;

use crate::alerts::{alert, assert_holds, issue};
use crate::net::{Net, app_key, chain, sign};
use crate::plans::grown;

fn restart_alone(net: &mut Net, node: usize) {
    (0..net.sites.len()).for_each(|node| net.kill(node));
    net.start(node);
    net.run(60);
}

#[test]
fn a_new_alerters_alert_is_kept() {
    let (mut region, mut net) = (chain(3), Net::new(&chain(3)));
    region.alerters.push(Alerter { name: "new".into(), key: ResidentKey::of(&app_key(2)).0 });
    let flood = alert(2, [1000, 0], Some("Leave the lower town"));
    net.ask(2, Publish(sign(&region, 2)));
    issue(&mut net, 2, &flood);
    assert!(net.sites[2].told.contains(&Bulletin::Saved(flood.id)));
    for _ in 0..2 {
        net.kill(2);
        net.start(2);
        assert_holds(&mut net, 2, &[&flood]);
    }
}

#[test]
fn a_plan_that_differs_much_is_kept() {
    let (mut net, signed) = (Net::new(&chain(2)), sign(&grown(&chain(2)), 2));
    net.ask(0, Publish(signed.clone()));
    assert!(net.sites[0].told.contains(&Bulletin::Saved(BulletinId::of(&signed))));
    restart_alone(&mut net, 0);
    assert_eq!(net.serials()[0], 2);
}

#[test]
fn the_last_of_many_quick_plans_is_kept() {
    let mut net = Net::new(&chain(2));
    (2..=22).for_each(|serial| net.ask(0, Publish(sign(&chain(2), serial))));
    restart_alone(&mut net, 0);
    assert_eq!(net.serials()[0], 22);
}

#[test]
fn a_plan_that_is_older_than_the_nodes_is_declined() {
    let (mut net, older) = (Net::new(&chain(2)), sign(&chain(2), 2));
    net.ask(0, Publish(sign(&chain(2), 3)));
    net.ask(0, Publish(older.clone()));
    let declined = Bulletin::Declined { id: BulletinId::of(&older), retry_after: None };
    assert_eq!(net.sites[0].told.last(), Some(&declined));
}
