//! Holds each neighbour to its share of this county's air, as a gateway does a sender.
//!
//! A neighbour has a virtual clock for urgent mail and for each other lane, which runs on the *tolls* of its mail: the time that the scarcest
//! port on the way needs to send it and earn back the duty. What is ahead of that clock is deferred, whatever age it
//! claims, and what is far ahead travels in a later lane. Nothing is refused or dropped for this.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Allowance, Bundle, Deferral, Kind, Lane, Standing};
use harbor_carrier::Verdict;
use harbor_region::CountyCode;
use harbor_routing::Journey;

use super::Border;
use super::repeats::is_refresh;
use crate::context::Context;
use crate::whereabouts::alerts::ALERT_NOTE_V1;

/// A neighbour's part of a port is one in this many. Its links divide that, as each could bring any amount.
const PARTS: u32 = 2;
/// Its urgent mail passes all our texts, however it is deferred.
const URGENT_PARTS: u32 = 4;
/// What a bundle costs on each hop besides its sealed bytes.
const OVERHEAD_BYTES: u32 = 8;
/// A clock may be this far ahead before anything is deferred.
const BURST: Duration = Duration::from_secs(240);
/// A deferred emergency gives way on the air, and a storm's honest ones come in a few minutes.
const URGENT_BURST: Duration = Duration::from_secs(1800);
/// And this far, for each of those links, before urgent mail is demoted, and before texts travel as bulk.
const MOST_URGENT_LEAD: Duration = Duration::from_secs(3600);
const MOST_TEXT_LEAD: Duration = Duration::from_secs(12 * 3600);

/// A note makes work for the node that opens it, and may earn a reply. So a neighbour's are taken at only this pace
/// for each byte, after a burst that is enough for 4,000 evacuees.
pub const NOTE_BYTE: Duration = Duration::from_millis(10);
const MOST_NOTE_LEAD: Duration = Duration::from_secs(4500);

#[derive(Default)]
pub struct Shares {
    clocks: BTreeMap<(CountyCode, Lane), Allowance>,
    /// For its news, for its refreshes, and for its letters about alerts.
    notes: BTreeMap<(CountyCode, [bool; 2]), Allowance>,
}

/// What a clock will read, if the bundle is taken.
pub struct Charge((CountyCode, Lane), Allowance);

impl Shares {
    /// The verdict on a note that is beyond the neighbour's pace. News waits on the other side. Refreshes would only pile
    /// up there, so ever more of them are dropped, by lot, which gives each visitor of a long roll her turn.
    pub fn turn_away<D>(&mut self, cx: &mut Context<D>, border: Border, bundle: &Bundle) -> Option<Verdict> {
        (bundle.envelope.kind == Kind::Note).then_some(())?;
        let (now, is_refresh) = (cx.now, is_refresh(bundle));
        let is_about_alerts = bundle.envelope.sealed.first() == Some(&ALERT_NOTE_V1);
        let clock = self.notes.entry((border.theirs, [is_refresh, is_about_alerts])).or_default();
        let (lead_s, half_s) = (clock.owed(now).as_secs(), MOST_NOTE_LEAD.as_secs() / 2);
        if is_refresh && lead_s > half_s && lead_s - half_s > cx.ties.draw() % half_s {
            return Some(Verdict::Kept);
        }
        if clock.owed(now) > MOST_NOTE_LEAD {
            return Some(Verdict::Full);
        }
        clock.spend(now, NOTE_BYTE * bundle.envelope.sealed.len() as u32);
        None
    }

    /// `None` if it needs no air here.
    pub fn stamp<D>(&self, cx: &mut Context<D>, border: Border, bundle: &mut Bundle) -> Option<Charge> {
        let toll = toll(cx, bundle)?;
        let links = if cx.routes.graph().is_metered(border.hop.from) {
            1
        } else {
            cx.routes.links_to(border.theirs).max(1)
        };
        let clock = |lane: Lane| (border.theirs, if lane.is_urgent() { Lane::Emergency } else { lane });
        let allowance = |lane| self.clocks.get(&clock(lane)).copied().unwrap_or_default();
        let lead = |lane| allowance(lane).owed(cx.now);
        if bundle.lane().is_urgent() && lead(bundle.lane()) > MOST_URGENT_LEAD * links {
            bundle.route.standing = Standing::Demoted;
        }
        if bundle.lane() == Lane::Text && lead(Lane::Text) > MOST_TEXT_LEAD * links {
            bundle.route.standing = Standing::Excess;
        }
        let lead = lead(bundle.lane());
        let burst = if bundle.lane().is_urgent() { URGENT_BURST } else { BURST };
        if let Some(wait) =
            lead.checked_sub(burst).filter(|&it| bundle.age + it > bundle.route.deferral.duration())
        {
            bundle.route.deferral = Deferral::at_least(bundle.age + wait);
        }
        let parts = links * if bundle.lane().is_urgent() { URGENT_PARTS } else { PARTS };
        Some(Charge(clock(bundle.lane()), allowance(bundle.lane()).after(cx.now, toll * parts)))
    }

    pub fn charge(&mut self, Charge(clock, reading): Charge) {
        self.clocks.insert(clock, reading);
    }
}

/// The neighbour chooses the target, which may be near and send it on by a slow way.
fn toll<D>(cx: &mut Context<D>, bundle: &Bundle) -> Option<Duration> {
    let (to, sealed_bytes) = (bundle.envelope.to, bundle.envelope.sealed.len() as u32 + OVERHEAD_BYTES);
    let mut places = Vec::from_iter(cx.directory.claimants(to).map(|claimant| claimant.at));
    places.extend(cx.routes.keeper(cx.now, to.home).filter(|&keeper| keeper != bundle.route.target));
    let tolls = places.into_iter().chain([bundle.route.target]).filter_map(|target| {
        let journey = Journey { target, lane: bundle.lane(), sealed_bytes };
        cx.routes.route(cx.now, journey).filter(|step| step.metered_hops > 0 || step.has_window)?;
        Some(cx.routes.toll(cx.now, journey))
    });
    tolls.max()
}
