//! Shown calls that can't go on. They wait in the table, and not as bundles.

use harbor_routing::Hindrance;

use super::place_of;
use crate::apps::Apps;
use crate::apps::calls::distance_m;
use crate::context::Context;
use crate::transit::Stuck;

impl Apps {
    /// The oldest that this node keeps, that has found no person within reach, and that a desk out of reach has yet to show.
    pub fn stuck_call<D>(&self, cx: &mut Context<D>) -> Option<Stuck> {
        let (table, graph, mut count) = (&self.desks.table, cx.routes.graph().clone(), 0);
        let (region, me) = (&graph.plan().region, cx.me);
        let stuck = table.needy().into_iter().filter_map(|name| {
            let entry = table.exactly(name).filter(|entry| entry.call().is_for_anyone)?;
            let (_, since) = entry
                .need
                .filter(|&(keeper, since)| keeper.gateway == me && cx.now - since >= Stuck::LATE)?;
            let unshown = region.desks.iter().filter(|desk| !entry.call().shown_at.contains(&desk.home));
            let mut places = Vec::from_iter(unshown.map(|desk| place_of(cx, desk).gateway));
            places.retain(|&place| graph.plan().key(place).is_some() && !cx.routes.has_route(cx.now, place));
            Some((since, places.into_iter().min_by_key(|&place| distance_m(&graph, me, place))?))
        });
        let (since, target) = stuck.inspect(|_| count += 1).min()?;
        Some(Stuck {
            count,
            age_s: (cx.now - since).as_secs(),
            target: region.node(target).name.clone(),
            reason: Stuck::explain(Hindrance::NoWay as u8).into(),
            hindrance: Hindrance::NoWay,
        })
    }
}
