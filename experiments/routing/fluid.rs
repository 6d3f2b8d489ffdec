//! A storm's texts through the real routers, over channels that only count time and duty.
//!
//! `flows` has a line for each parcel of texts: its second, its origin's and target's numbers, and its bytes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::{Budget, Instant, Lane};
use harbor_carrier::{ContactState, Due, Ticket};
use harbor_region::{ModemKind, NodeId, Plan, Region};
use harbor_routing::{Graph, Hop, Journey, PortId, Router, Waiting};

const STEP_S: f64 = 3.0;
const HEAD_START_S: i32 = 15;

fn main() {
    let args = Vec::from_iter(std::env::args());
    play(&args[1], &args[2]);
}

fn play(region: &str, flows: &str) {
    let mut region = Region::parse(&std::fs::read_to_string(region).unwrap()).unwrap();
    region.equip(ModemKind::Sx1262);
    region.links.retain(|link| link.medium != harbor_region::Medium::Fiber);
    let plan = Arc::new(Plan::with_seeded_keys(region, 1).0);
    let graph = Arc::new(Graph::new(
        plan.clone(),
        vec![harbor_stream::segments(&plan), harbor_radio::segments(&plan)],
    ));
    let parse = |line: &str| Vec::from_iter(line.split(' ').map(|it| it.parse::<u32>().unwrap()));
    let flows = Vec::from_iter(std::fs::read_to_string(flows).unwrap().lines().map(parse));
    let router = |id: NodeId| Router::new(Instant::ZERO, graph.clone(), id, [id.0 as u8; 32]);
    let mut routers = Vec::from_iter(plan.region.node_ids().map(router));
    let node = |port| graph.contact(Hop { from: port, to: port }).peer.index();
    let (mut channels, mut links) = (BTreeMap::<_, (f64, Vec<PortId>)>::new(), Vec::new());
    for &from in plan.region.node_ids().flat_map(|id| graph.ports_of(id)) {
        match graph.is_metered(from) {
            true => channels.entry(graph.owner(from)).or_default().1.push(from),
            false => links.extend(graph.neighbours(from).map(|to| Hop { from, to })),
        }
    }
    links
        .iter()
        .for_each(|&hop| _ = routers[node(hop.from)].handle_contact(Instant::ZERO, hop, ContactState::Up));
    let mut arrivals = BTreeMap::<u32, Vec<(usize, usize, Budget)>>::new();
    flows
        .iter()
        .enumerate()
        .for_each(|(id, it)| arrivals.entry(it[0]).or_default().push((it[1] as usize, id, Budget::FULL)));
    let mut duty = BTreeMap::<PortId, (f64, VecDeque<(f64, f64)>)>::new();
    let (mut hops, mut waits, mut done, mut time) = (vec![0; flows.len()], Vec::new(), 0, 0.0);
    while done < flows.len() - flows.len() / 500 && time < 40_000.0 {
        time += STEP_S;
        let now = Instant::ZERO + Duration::from_secs_f64(time);
        for (sum, turns) in duty.values_mut() {
            while let Some((_, span)) = turns.pop_front_if(|it| it.0 + 3600.0 < time) {
                *sum -= span;
            }
        }
        for router in routers.iter_mut().filter(|it| it.deadline().is_some_and(|due| due <= now)) {
            router.drive(now, |port| duty.get(&port).map_or(0.0, |it| (it.0 / 360.0).clamp(0.0, 1.0)));
        }
        for &hop in &links {
            if let Some(news) = routers[node(hop.from)].news(now, hop.from, 60_000) {
                routers[node(hop.to)].handle_news(now, Hop { from: hop.to, to: hop.from }, &news).unwrap();
            }
        }
        while let Some(entry) = arrivals.first_entry().filter(|it| f64::from(*it.key()) <= time) {
            let mut here = entry.remove();
            while let Some((at, id, budget)) = here.pop() {
                let journey =
                    Journey { target: NodeId(flows[id][2]), lane: Lane::Text, sealed_bytes: flows[id][3] };
                if at == journey.target.index() {
                    done += 1;
                    waits.extend((hops[id] > 0).then_some(time as u32 - flows[id][0]));
                    continue;
                }
                match routers[at].route_within(now, journey, budget) {
                    None => arrivals.entry(time as u32 + 30).or_default().push((at, id, Budget::FULL)),
                    Some((step, budget)) if !graph.is_metered(step.hop.from) => {
                        here.push((node(step.hop.to), id, budget))
                    }
                    Some((step, budget)) => {
                        let due = Due(flows[id][0] as i32 - HEAD_START_S * i32::from(step.metered_hops - 1));
                        let waiting = Waiting {
                            due,
                            ticket: Ticket(id as u64),
                            journey,
                            metered_hops: step.metered_hops,
                            budget,
                        };
                        routers[at].enqueue(now, step.hop, waiting);
                    }
                }
            }
        }
        for (&(carrier, segment), (free_at, ports)) in &mut channels {
            while *free_at <= time {
                let able = ports.iter().filter(|port| duty.get(port).is_none_or(|it| it.0 < 320.0));
                let queues = able.flat_map(|&port| {
                    let queues =
                        routers[node(port)].queues(carrier).iter().filter(|it| it.contact.segment == segment);
                    queues.map(move |it| (it.due, port, it.contact))
                });
                let turn = queues.min();
                for &from in ports.iter() {
                    let router = &mut routers[node(from)];
                    if (turn.is_some_and(|it| it.1 == from)
                        || router.announcements(carrier).iter().any(|it| it.0 == segment))
                        && let Some(news) = router.news(now, from, 150)
                    {
                        *free_at += news.len() as f64 / graph.segment(from).bytes_per_s;
                        graph.neighbours(from).for_each(|to| {
                            _ = routers[node(to)].handle_news(now, Hop { from: to, to: from }, &news)
                        });
                    }
                }
                let Some((_, port, contact)) = turn else { break };
                let (mut span, mut sent) = (0.3, Vec::new());
                while span < 12.0
                    && let Some((_, it)) = routers[node(port)].dequeue(carrier, contact, Lane::Text, u32::MAX)
                {
                    span += f64::from(it.journey.sealed_bytes) / graph.segment(port).bytes_per_s;
                    hops[it.ticket.0 as usize] += 1;
                    sent.push((contact.peer.index(), it.ticket.0 as usize, it.budget));
                }
                *free_at = free_at.max(time - STEP_S) + span;
                arrivals.entry(*free_at as u32).or_default().extend(sent);
                let (sum, turns) = duty.entry(port).or_default();
                *sum += span;
                turns.push_back((time, span));
            }
        }
    }
    waits.extend(std::iter::repeat_n(u32::MAX, flows.len() - done));
    waits.sort_unstable();
    let at = [50, 90, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("p50, p90, p99: {at:?} s; {:.2} hops", f64::from(hops.iter().sum::<i32>()) / waits.len() as f64);
}
