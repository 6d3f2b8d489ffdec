//! The compact form of bundles: a [table](super::table), and then each one's tag and ciphertext.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::cover::Cover;
use harbor_bundle::{
    Budget, Bundle, Counting, Deferral, Envelope, Kind, Lane, Lifetime, Mailbox, Route, Standing,
};
use harbor_region::NodeId;

use super::Malformed;
use super::coder::{Decoder, Encoder};
use super::table::{self, Abroad, Row, Style};

/// About the most that the table adds to each bundle's sealed bytes.
pub const HEADER_BYTES: usize = 4;
/// About what a batch takes beyond its bundles: the start of its table, its tag and its poll.
pub const BATCH_BYTES: usize = 14;

/// As far as the air tells of it.
pub fn has_whole_age(Bundle { envelope, route, .. }: &Bundle) -> bool {
    route.counting == Counting::Whole && table::tells_counting(envelope.kind as u8)
}

fn row(bundle @ Bundle { envelope, route, age }: &Bundle) -> Row {
    Row {
        style: Style {
            overland: route.overland,
            is_unbroken: has_whole_age(bundle),
            kind: envelope.kind as u8,
            standing: route.standing as u8,
            lifetime: envelope.lifetime.0,
            redirects: route.redirects,
            target: (route.target != envelope.to.home).then_some(route.target.number()),
            abroad: Abroad {
                home: envelope.to.home.county(),
                target: route.target.county(),
                trail: route.trail,
            },
        },
        home: envelope.to.home.number(),
        hint: envelope.to.hint,
        deferral: route.deferral.0,
        budget: route.budget.metered,
        age_s: age.as_secs().try_into().unwrap_or(u32::MAX),
        cover: Cover::of(envelope).map(|(cover, _)| cover),
        bytes: body(bundle).len(),
    }
}

pub(super) fn bundle(
    Row { style, home, hint, deferral, budget, age_s, .. }: Row,
    sealed: Bytes,
) -> Option<Bundle> {
    let node =
        |number, county: Option<_>| county.into_iter().fold(NodeId::numbered(number), NodeId::in_county);
    let (to, kind) =
        (Mailbox { home: node(home, style.abroad.home), hint }, *Kind::ALL.get(usize::from(style.kind))?);
    Some(Bundle {
        envelope: Envelope { to, kind, lifetime: Lifetime(style.lifetime), sealed },
        route: Route {
            standing: *Standing::ALL.get(usize::from(style.standing))?,
            deferral: Deferral(deferral),
            redirects: style.redirects,
            budget: Budget { metered: budget, ..Budget::FULL },
            overland: style.overland,
            counting: if style.is_unbroken { Counting::Whole } else { Counting::Broken },
            trail: style.abroad.trail,
            ..Route::to(style.target.map_or(to.home, |target| node(target, style.abroad.target)))
        },
        age: Duration::from_secs(age_s.into()),
    })
}

/// The part of a bundle that follows the table.
pub fn body(Bundle { envelope, .. }: &Bundle) -> &[u8] {
    Cover::of(envelope).map_or(&envelope.sealed, |(_, rest)| rest)
}

/// [`pack`] takes bundles in the order of this key.
pub fn order(bundle: &Bundle) -> impl Ord + use<> {
    let Row { style, home, hint, .. } = row(bundle);
    (style, home, hint)
}

pub fn pack(lane: Lane, bundles: &[&Bundle]) -> Vec<u8> {
    let (rows, bodies): (Vec<_>, Vec<_>) = bundles.iter().map(|it| (row(it), body(it))).unzip();
    let mut encoder = Encoder::new();
    table::code(&mut encoder, lane, &rows, usize::MAX).expect("there is no limit");
    encoder.finish(&bodies.concat())
}

/// All of a bundle but its sealed bytes.
pub fn head(lane: Lane, bundle: &Bundle) -> Bytes {
    let envelope = Envelope { sealed: Bytes::new(), ..bundle.envelope };
    pack(lane, &[&Bundle { envelope, ..bundle.clone() }]).into()
}

/// The bundle with the route and the age that it had when this was its [`head`].
pub fn rewind(lane: Lane, bundle: Bundle, head: &Bytes) -> Bundle {
    match unpack(lane, head, 1).ok().and_then(|mut only| only.pop()?) {
        Some(then) => Bundle { envelope: bundle.envelope, ..then },
        None => bundle,
    }
}

/// A bundle whose kind or standing is of a later version is `None`.
pub fn unpack(lane: Lane, packed: &Bytes, most_bundles: usize) -> Result<Vec<Option<Bundle>>, Malformed> {
    let mut decoder = Decoder::new(packed);
    let rows = table::code(&mut decoder, lane, &[], most_bundles)?;
    let (mut rest, last) = (decoder.rest().ok_or(Malformed::Truncated)?, rows.len() - 1);
    let take = |(place, row): (usize, Row)| {
        let bytes = if place == last { rest.len() } else { row.bytes };
        let body = rest.split_off(..bytes).ok_or(Malformed::Truncated)?;
        let covered = |cover: Cover| [&cover.to_bytes(), body].concat().into();
        Ok(bundle(row, row.cover.map_or_else(|| packed.slice_ref(body), covered)))
    };
    rows.into_iter().enumerate().map(take).collect()
}

#[cfg(test)]
mod tests {
    use harbor_bundle::Trail;
    use harbor_region::CountyCode;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Small and extreme values are common, and so are the bytes that a cover has.
    fn any_bundle(rng: &mut ChaCha8Rng) -> Bundle {
        let mut number = || *[0, 1, 2, u32::MAX, rng.random()].choose(rng).unwrap();
        let style = Style {
            overland: number() == 0,
            kind: (number() % Kind::ALL.len() as u32) as u8,
            standing: (number() % Standing::ALL.len() as u32) as u8,
            lifetime: number() as u8,
            redirects: number() as u8,
            target: (number() == 0).then(|| number() as u16),
            ..Style::default()
        };
        let [home, target, dead_ends @ ..] =
            [(); 5].map(|()| (number() as u16).try_into().ok().map(CountyCode));
        let trail = Trail {
            brought_by: (number() as u8).try_into().ok(),
            crossings: number() as u8,
            is_overland: number() == 0,
            dead_ends,
            nearest: number().try_into().ok(),
        };
        let style =
            if number() == 0 { Style { abroad: Abroad { home, target, trail }, ..style } } else { style };
        let text = Style { kind: Kind::Normal as u8, is_unbroken: number() > 0, ..Style::default() };
        let row = Row {
            style: if number() > 2 { style } else { text },
            home: number() as u16,
            hint: number() as u16,
            deferral: number() as u8,
            budget: number() as u8,
            age_s: number(),
            ..Row::default()
        };
        let sealed = (0..rng.random_range(0..120))
            .map(|_| *[0, 1, 0xE0, 0xE3, 0xF1, 0xF6, rng.random(), rng.random()].choose(rng).unwrap());
        bundle(row, sealed.collect()).unwrap()
    }

    #[test]
    fn any_bundles_come_back_as_they_were_but_a_little_younger() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (count, lane) in [1, 2, 3, 20, 1, 150].into_iter().cycle().zip(Lane::ALL.repeat(600)) {
            let mut bundles = Vec::from_iter((0..count).map(|_| any_bundle(&mut rng)));
            bundles.sort_by_key(order);
            let unpacked = unpack(lane, &pack(lane, &Vec::from_iter(&bundles)).into(), count).unwrap();
            assert_eq!(unpacked.len(), count);
            for (sent, got) in bundles.into_iter().zip(unpacked.into_iter().map(Option::unwrap)) {
                assert!(
                    sent.age - got.age
                        < (Duration::from_secs(2) + sent.age / 64).min(Duration::from_secs(32))
                );
                assert_eq!(Bundle { age: sent.age, ..got }, sent);
            }
        }
    }

    #[test]
    fn any_bytes_are_some_bundles_within_the_limit_or_are_refused() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for lane in Lane::ALL.repeat(10_000) {
            let bytes =
                (0..rng.random_range(0..300)).map(|_| *[0, 255, rng.random()].choose(&mut rng).unwrap());
            assert!(unpack(lane, &bytes.collect(), 100).map_or(0, |bundles| bundles.len()) <= 100);
        }
    }
}
