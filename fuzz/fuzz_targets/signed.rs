//! What a right signature or seal may cover: alerts with their dossiers, a gateway's rows of a call, and a message's parts.

#![no_main]

use ed25519_dalek::SigningKey;
use harbor_alert::{Alert, Dossier, LATEST_VERSION, Ledger, Nodes, Ruling, Signed, warnable};
use harbor_calls::{Replica, Row};
use harbor_client::{Body, Part};
use harbor_fuzz::{MAP, ME, NEIGHBOUR, pieces};

/// A dossier is masked, which a fuzzer can't guess. So what follows the alert's bytes is put into its source.
fn alert(signer: u8, bytes: &[u8]) -> Option<Signed> {
    let (bytes, dossier) = bytes.split_at_checked(usize::from(*bytes.first()?) + 1)?;
    let (version, body) = bytes[1..].split_first()?;
    let mut alert = Alert::decode(1 + version % LATEST_VERSION, body)?;
    if let Ok(dossier) = postcard::from_bytes::<Dossier>(dossier) {
        alert.extras.source = Some(alert.extras.source.unwrap_or_default().with(&dossier));
    }
    Signed::new(&SigningKey::from_bytes(&[signer; 32]), alert).ok()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut ledger, mut replica) = (Ledger::default(), Replica::new(ME));
    for (&form, bytes) in pieces(input).filter_map(<[u8]>::split_first) {
        match form % 4 {
            0 => {
                if let Ok(row) = postcard::from_bytes::<Row>(bytes) {
                    replica.hear(NEIGHBOUR, row, &MAP.plan, form >= 128);
                    _ = (replica.call().needs_person(&MAP.plan), replica.row_for(NEIGHBOUR));
                }
            }
            1 => {
                let body = Body::wordless().with_if_it_fits(Part::Group(bytes.to_vec()));
                _ = (body.in_group(), body.is_tiding(), body.unpack());
            }
            signer => {
                if let Some(signed) = alert(signer, bytes).filter(|signed| ledger.admits(signed)) {
                    ledger.insert(signed, ());
                }
            }
        }
    }
    let alerts = Vec::from_iter(ledger.iter().map(|(signed, ())| signed));
    Ruling::of(&alerts, &Nodes::from_iter(warnable(&MAP.plan.region)));
});
