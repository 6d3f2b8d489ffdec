//! A backlog all along a row of nodes, each of which hears only the next.

use harbor_bundle::Kind;
use harbor_carrier::ContactState;
use harbor_region::ModemKind;

use crate::rig::{Rig, region, secs};

const NODES: usize = 9;

fn busy_row(kind: ModemKind, seed: u64) -> Rig {
    let mut region = region(&[&Vec::from_iter(0..NODES)]);
    (region.channels[0].range_km, region.channels[0].loss) = (Some(1.5), 0.05);
    region.equip(kind);
    let mut rig = Rig::new(region, seed);
    rig.run(secs(60));
    for node in 1..NODES {
        rig.send_texts(node, node - 1, 300);
        rig.send_texts(node - 1, node, 300);
    }
    rig.run(secs(90));
    rig
}

#[test]
fn it_drains_through_deaths_and_restarts_on_every_modem() {
    for kind in [ModemKind::Sx1262, ModemKind::MeshCore, ModemKind::RNode] {
        for seed in 0..4 {
            let mut rig = busy_row(kind, seed);
            for node in [4, 1, 6] {
                rig.kill(node);
                rig.run(secs(50));
                rig.start(node);
            }
            rig.finish(secs(4 * 3600));
        }
    }
}

#[test]
fn emergencies_and_a_lone_file_pass_it_and_no_contact_goes_down() {
    for seed in 0..8 {
        let mut rig = busy_row(ModemKind::Sx1262, seed);
        let urgent = [2, 4, 7].map(|node| rig.send(node, node - 1, Kind::Emergency, 100));
        rig.send(4, 5, Kind::Bulk, 4000);
        assert!(rig.run_until(secs(3600), |rig| urgent.iter().all(|&id| rig.wait_of(id).is_some())));
        let waiting: usize = rig.hosts.iter().map(|host| host.queues.held.len()).sum();
        assert!(waiting > 3000, "they waited until only {waiting} texts were left");
        rig.finish(secs(4 * 3600));
        assert!(rig.hosts.iter().flat_map(|host| &host.changes).all(|change| change.2 != ContactState::Down));
    }
}
