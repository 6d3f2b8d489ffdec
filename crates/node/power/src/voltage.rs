//! The charge of a battery of 12, 24 or 48 V under a light load. It is a rough guess, and reads high while the sun charges.

use harbor_region::Chemistry;

/// Volts and percent, for a battery of 12 V. Zero is where a charger cuts its load off, which for lead leaves some charge.
const LIFEPO4: [(f64, f64); 6] =
    [(11.5, 0.0), (12.5, 8.0), (12.9, 20.0), (13.1, 45.0), (13.3, 90.0), (13.5, 100.0)];
const LEAD_ACID: [(f64, f64); 2] = [(11.5, 0.0), (12.7, 100.0)];
/// From a ruined battery of 12 V to one that is being equalized.
const PLAUSIBLE_V: std::ops::Range<f64> = 9.0..17.0;

/// `None` for a voltage that no such battery has.
pub(crate) fn percent(volts: f64, chemistry: Chemistry) -> Option<f64> {
    let volts =
        [1.0, 2.0, 4.0].map(|series| volts / series).into_iter().find(|it| PLAUSIBLE_V.contains(it))?;
    let curve: &[_] = match chemistry {
        Chemistry::LiFePo4 => &LIFEPO4,
        Chemistry::LeadAcid => &LEAD_ACID,
    };
    let [(from_v, from), (to_v, to)] =
        *curve.array_windows().find(|[_, to]| volts <= to.0).or(curve.last_chunk())?;
    Some((from + (to - from) * (volts - from_v) / (to_v - from_v)).clamp(0.0, 100.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batteries_of_12_24_and_48_volts_read_alike_and_others_not_at_all() {
        let of = |volts, chemistry| percent(volts, chemistry).map(f64::round);
        assert_eq!([12.1, 24.2, 48.4].map(|volts| of(volts, Chemistry::LeadAcid)), [Some(50.0); 3]);
        assert_eq!(
            [10.0, 12.9, 14.4].map(|volts| of(volts, Chemistry::LiFePo4)),
            [0.0, 20.0, 100.0].map(Some)
        );
        assert_eq!([0.0, 5.1, 230.0, f64::NAN].map(|volts| of(volts, Chemistry::LiFePo4)), [None; 4]);
    }
}
