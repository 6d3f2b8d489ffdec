use harbor_applink::{Doorstep, NodeEnd};
use harbor_bundle::app::{Delivery, GatewayClock, Packet};
use harbor_bundle::{Envelope, Kind, Lifetime, Mailbox};
use harbor_region::Region;

use super::*;
use crate::link::{Candidate, Connectivity};

const TICK: Duration = Duration::from_millis(20);

#[test]
fn a_download_of_twenty_minutes_ends_where_two_gateways_are_cut_off() {
    assert_eq!(attachments_for_video(50_000).ok(), Some(3), "it looks at the other gateway once");
}

#[test]
fn so_does_one_of_forty_minutes() {
    assert_eq!(attachments_for_video(25_000).ok(), Some(5), "it looks twice");
}

#[test]
fn an_app_that_a_crowded_gateway_keeps_waiting_stays_on_its_socket_and_tells_of_its_emergency() {
    let region =
        "name = 'one'\nnode = [{ name = 'quay', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 }]";
    let (plan, keys) = Plan::with_seeded_keys(Region::parse(region).unwrap(), 1);
    let (plan, mut now, mut lines) = (Arc::new(plan), Instant::ZERO, Lines::new(8));
    let candidate = Candidate { address: "quay".into(), is_home: true, is_likely: true, is_guess: false };
    lines.dialler.aim(now, NodeId(0), &[candidate]);
    let (called, mut dials, mut doorstep) = (now + Duration::from_secs(120), 0, None::<Doorstep>);
    loop {
        lines.handle_timeout(now);
        lines.set_emergency(|| now >= called);
        lines.poll_traffic(now, false);
        match lines.actions.pop_front() {
            Some(Action::Dial(socket, _)) => {
                dials += 1;
                lines.handle_opened(now, socket, &plan);
            }
            Some(Action::Write(socket, record)) => {
                match &mut doorstep {
                    None => doorstep = Doorstep::new([1; 32], NodeId(0), &keys[0].public(), &record),
                    Some(doorstep) => {
                        if doorstep.hear(&keys[0], &record).unwrap() {
                            break;
                        }
                    }
                }
                lines.handle_record(now, socket, &doorstep.as_ref().unwrap().wait());
            }
            _ => {
                assert!(now < called, "it has not said so at once");
                now = lines.deadline().unwrap().min(called);
            }
        }
    }
    assert_eq!((dials, now), (1, called));
}

/// The home has 7.5 MB for the app, and hands it over anew on each link.
fn attachments_for_video(rate_bps: u64) -> Result<u32, Box<dyn std::error::Error>> {
    let node = |n| format!("{{ name = 'n{n}', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 64 }}");
    let (plan, keys) = Plan::with_seeded_keys(
        Region::parse(&format!("name = 'two'\nnode = [{}, {}]", node(0), node(1)))?,
        1,
    );
    let (plan, home, mut now) = (Arc::new(plan), NodeId(0), Instant::ZERO);
    let candidate =
        |n: u16| Candidate { address: n.to_string(), is_home: n == 0, is_likely: n == 0, is_guess: false };
    let (to, sealed) = (Mailbox { home, hint: 1 }, vec![7; 7_500_000].into());
    let envelope = Envelope { to, kind: Kind::Bulk, lifetime: Lifetime::DEFAULT, sealed };
    let video = ToApp::Deliver(Delivery {
        number: 1,
        envelope,
        age: Duration::ZERO,
        counting: harbor_bundle::Counting::Broken,
        urgent: false,
    });
    let mut lines = Lines::new(8);
    lines.dialler.aim(now, home, &[0, 1].map(candidate));

    let (mut ends, mut busy_until, mut choices) = (BTreeMap::new(), now, 0);
    while now < Instant::ZERO + Duration::from_secs(3 * 3600) {
        now += TICK;
        lines.handle_timeout(now);
        lines.dialler.handle_connectivity(now, Connectivity::CutOff { reached_percent: 0 });
        for traffic in lines.poll_traffic(now, true) {
            match traffic {
                Traffic::Opened(_) => choices += 1,
                Traffic::Packet(packet) if packet == video => return Ok(choices),
                _ => {}
            }
        }
        while let Some(action) = lines.actions.pop_front() {
            match action {
                Action::Dial(socket, candidate) => {
                    let node = NodeId(candidate.address.parse()?);
                    let clock = GatewayClock { unix: now, run: 1, uptime: now };
                    let mut end = NodeEnd::answer(
                        now,
                        [2; 32],
                        &keys[node.index()],
                        Gateway { node, plan_serial: 0, clock },
                    );
                    if node == home {
                        end.send(&Packet { slot: 0, body: video.clone() });
                    }
                    ends.insert(socket, end);
                    lines.handle_opened(now, socket, &plan);
                }
                Action::Write(socket, record) => {
                    ends.get_mut(&socket).map(|end| end.handle_message(now, &record)).transpose()?;
                }
                Action::Close(socket) => drop(ends.remove(&socket)),
                Action::Resolve(_) => {}
            }
        }
        for (&socket, end) in ends.iter_mut().rev() {
            end.handle_timeout(now)?;
            if let Some(record) = (busy_until <= now).then(|| end.poll_message(now)).flatten() {
                busy_until = now + Duration::from_micros(record.len() as u64 * 8_000_000 / rate_bps);
                lines.handle_record(now, socket, &record);
            }
        }
    }
    Err(format!("the video never came, in {choices} attachments").into())
}
