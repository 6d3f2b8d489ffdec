//! Links that are very slow or very long, and short calls that news could fill.

use bytes::Bytes;
use harbor_bundle::Kind;
use harbor_physics::End;

use crate::pair::*;

fn satellite(rate_bps: u32, delay_ms: u32) -> String {
    format!("carrier = 'satellite'\nrate_bps = {rate_bps}\ndelay_ms = {delay_ms}\nloss = 0.0")
}

#[test]
fn the_slowest_and_the_longest_links_come_up_once_and_carry_mail() {
    for link in [satellite(1200, 900), satellite(2400, 900), satellite(256_000, 5000)] {
        let mut pair = Pair::new(&link);
        (0..10).for_each(|_| _ = pair.send(Kind::Normal, 1000));
        pair.run(seconds(300));
        assert_eq!((pair.a.fates.len(), pair.b.arrived.len(), pair.a.states.len()), (10, 10, 1), "{link}");
    }
}

#[test]
fn heartbeats_take_a_small_share_of_a_slow_link() {
    for (carrier, beats) in [("wifi", 25), ("satellite", 5)] {
        let mut pair = Pair::new(&satellite(2400, 900).replace("satellite", carrier));
        pair.run(seconds(60));
        pair.writes.clear();
        pair.run(seconds(100));
        assert!(pair.is_up());
        assert_eq!(pair.writes.iter().filter(|write| write.0 == End::A).count(), beats);
    }
}

#[test]
fn a_long_link_outlasts_the_resending_of_a_packet_that_a_full_queue_dropped() {
    let mut pair = Pair::up(&satellite(256_000, 1200));
    pair.set_cut(true);
    pair.run(seconds(3));
    pair.set_cut(false);
    pair.run(seconds(30));
    assert_eq!((pair.a.states.len(), pair.b.states.len()), (1, 1));
}

#[test]
fn news_leaves_most_of_a_link_to_mail_and_takes_all_that_mail_leaves() {
    let mut pair = Pair::up(&satellite(32_000, 300));
    (0..20).for_each(|_| pair.a.held.tell(Bytes::from(vec![1; 6000])));
    (0..60).for_each(|_| _ = pair.send(Kind::Normal, 200));
    pair.run_until(seconds(120), |pair| pair.b.arrived.len() == 60).unwrap();
    assert!((1..=3).contains(&pair.b.control.len()), "{} went first", pair.b.control.len());
    pair.run_until(seconds(120), |pair| pair.b.control.len() == 20).unwrap();
}

#[test]
fn news_leaves_a_file_its_share_too() {
    let mut pair = Pair::up(&satellite(32_000, 300));
    (0..200).for_each(|_| pair.a.held.tell(Bytes::from(vec![1; 2000])));
    pair.send(Kind::Bulk, 30_000);
    pair.run_until(seconds(300), |pair| pair.b.arrived.len() == 1).unwrap();
    assert!((1..=12).contains(&pair.b.control.len()), "{} went first", pair.b.control.len());
}
