//! Notes about calls that pass through another county. Only the two gateways can read or make one.

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use harbor_bundle::{Bundle, Envelope, Lifetime, Mailbox, Route, Standing};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::Whereabouts;
use super::batches::{bundle, post};
use crate::context::Context;

/// The first byte of an envelope. Its sender's number follows.
pub const SEALED_DESK_NOTE_V1: u8 = 40;

fn post_urgently<D: Disk>(cx: &mut Context<D>, home: NodeId, sealed: Vec<u8>) {
    let Bundle { envelope, route, age } = bundle(Mailbox { home, hint: 1 }, home, sealed);
    let envelope = Envelope { lifetime: Lifetime::DEFAULT, ..envelope };
    post(cx, Bundle { envelope, route: Route { standing: Standing::Repair, ..route }, age });
}

impl Whereabouts {
    fn cipher<D>(&self, cx: &Context<D>, peer: NodeId) -> Option<Aes256Siv> {
        let pair = self.passes.keys.as_ref()?.pair_with(cx.routes.graph().plan().key(peer)?);
        let halves = ["harbor desk notes 1 tag", "harbor desk notes 1 cipher"].map(|it| pair.derive(it));
        Aes256Siv::new_from_slice(halves.as_flattened()).ok()
    }

    /// Their gateways have no route, so spares of them go round.
    pub(super) fn seal_desk_notes<D: Disk>(&self, cx: &mut Context<D>) {
        let [high, low] = cx.me.number().to_be_bytes();
        let header = [SEALED_DESK_NOTE_V1, high, low];
        for (peer, note) in std::mem::take(&mut cx.changes.notes_round) {
            if let Some(sealed) = self.cipher(cx, peer).and_then(|mut it| it.encrypt([header], &note).ok()) {
                post_urgently(cx, peer, [&header[..], &sealed].concat());
            }
        }
    }

    /// A node at the border passes one on. `None` if it is forged.
    pub(super) fn open_desk_note<D: Disk>(&self, cx: &mut Context<D>, envelope: &Envelope) -> Option<()> {
        let (&header @ [_, high, low], sealed) = envelope.sealed.split_first_chunk()?;
        let home = envelope.to.home;
        if home == cx.me {
            let mut cipher = self.cipher(cx, NodeId::numbered(u16::from_be_bytes([high, low])))?;
            cx.changes.desk_notes.push((
                home,
                std::time::Duration::ZERO,
                cipher.decrypt([header], sealed).ok()?.into(),
            ));
        } else if !home.is_abroad() && cx.routes.has_route(cx.now, home) {
            post_urgently(cx, home, envelope.sealed.to_vec());
        }
        Some(())
    }
}
