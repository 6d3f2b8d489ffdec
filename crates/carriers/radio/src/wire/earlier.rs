//! The start of a batch as version 5 packed it, which a node may still have on its disk.

use bytes::Bytes;
use harbor_bundle::{Kind, Lane, Lifetime};

use super::batch;
use super::bits::Reader;
use super::table::{Row, Style};

/// The same start as it is packed now. Only a lone bundle of the bulk lane is ever continued, so any other gives `None`.
pub fn repack(start: &Bytes) -> Option<Bytes> {
    let mut bits = Reader::new(start);
    let (kind, Lifetime(lifetime)) = (Kind::Bulk as u8, Lifetime::DEFAULT);
    let mut style = Style { overland: bits.flag().ok()?, kind, lifetime, ..Style::default() };
    if bits.flag().ok()? {
        style.kind = bits.field(3).ok()?;
        style.lifetime ^= bits.number::<u8>(0).ok()?;
        (style.standing, style.redirects) = (bits.number(0).ok()?, bits.number(0).ok()?);
        style.target = if bits.flag().ok()? { Some(bits.number(9).ok()?) } else { None };
    }
    (bits.number::<u16>(0).ok()? == 0 && !bits.flag().ok()?).then_some(())?;
    let row = Row {
        style,
        home: bits.number(9).ok()?,
        hint: bits.field(16).ok()?,
        deferral: bits.number(0).ok()?,
        budget: bits.number(2).ok()?,
        age_s: bits.number(0).ok()?,
        ..Row::default()
    };
    Some(batch::pack(Lane::Bulk, &[&batch::bundle(row, start.slice_ref(bits.finish()))?]).into())
}
