//! Notes by which a gateway follows another county's alerts. The node's driver writes and reads them.

use bytes::Bytes;
use harbor_bundle::{Envelope, Mailbox};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::batches::{bundle, post};
use crate::context::Context;

/// The first byte of an envelope.
pub const ALERT_NOTE_V1: u8 = 56;

/// One that is `for_heirs` goes to whoever stands in for that node. One that finds no room is lost, and its writer repeats it.
pub fn write<D: Disk>(cx: &mut Context<D>, to: NodeId, for_heirs: bool, letter: &[u8]) {
    let sealed = [&[ALERT_NOTE_V1], letter].concat();
    post(cx, bundle(Mailbox { home: to, hint: (!for_heirs).into() }, to, sealed));
}

/// A home's heir in another county has none of its alerts.
pub(super) fn read(envelope: &Envelope) -> Option<Bytes> {
    (!envelope.to.home.is_abroad()).then(|| envelope.sealed.slice(1..))
}
