//! Prints what a handshake and an established text cost in CPU time and storage.

use std::time::Duration;

use harbor_bundle::app::{Challenge, Delivery, Outlook, ToApp, ToNode};
use harbor_bundle::{Class, Instant};
use harbor_client::{Body, Client, Draft, Error, Identity, MemoryStorage, MessageId, acquaint};
use harbor_region::NodeId;

const PAIRS: u32 = 5000;
const TEXTS_EACH: u32 = 20;
const HOME: NodeId = NodeId(0);
const NOW: Instant = Instant::ZERO;

fn app(number: u32) -> Result<Client, Error> {
    let secret = blake3::hash(&number.to_le_bytes()).into();
    Client::open(Identity::new(secret, HOME), MemoryStorage::default(), secret, NOW)
}

/// Plays a node that both apps are attached to, until neither has anything to say.
fn serve(pair: &mut [Client; 2]) -> Result<(), Error> {
    let mut is_busy = true;
    while std::mem::take(&mut is_busy) {
        for side in [0, 1] {
            pair[side].drive(NOW)?;
            while pair[side].poll_event().is_some() {}
            while let Some(packet) = pair[side].poll_packet() {
                let answer = match packet {
                    ToNode::Hello => ToApp::Challenge(Challenge { node: HOME, nonce: [0; 16] }),
                    ToNode::Attach(_) => ToApp::Attached,
                    ToNode::Admit { request, .. } => ToApp::Admitted { request },
                    ToNode::AskWay(to) => ToApp::Way { to, outlook: Outlook::Fast },
                    ToNode::AskOutlook(to_home) => ToApp::Outlook { to_home, outlook: Outlook::Fast },
                    ToNode::Submit(submit) => {
                        let (id, envelope) = (submit.envelope.id(), submit.envelope);
                        let delivery = Delivery {
                            number: 0,
                            envelope,
                            age: Duration::ZERO,
                            counting: harbor_bundle::Counting::Broken,
                            urgent: false,
                        };
                        pair[1 - side].handle_packet(NOW, ToApp::Deliver(delivery))?;
                        ToApp::Saved { id, machines: 2 }
                    }
                    _ => continue,
                };
                pair[side].handle_packet(NOW, answer)?;
                is_busy = true;
            }
        }
    }
    Ok(())
}

fn main() -> Result<(), Error> {
    let mut pairs: Vec<_> =
        (0..PAIRS).map(|i| Ok([app(2 * i)?, app(2 * i + 1)?])).collect::<Result<_, Error>>()?;
    let stored = |pairs: &[[Client; 2]]| {
        pairs.iter().flatten().map(|app| app.storage().bytes()).sum::<usize>() / (2 * pairs.len())
    };
    let empty = stored(&pairs);
    let start = std::time::Instant::now();
    pairs.iter_mut().try_for_each(|[a, b]| acquaint(a, b, NOW))?;
    println!("meeting, with a handshake each way: {:.0?}", start.elapsed() / PAIRS);
    println!(
        "an idle app: {} B, and {} B stored a conversation",
        size_of::<Client>(),
        stored(&pairs) - empty
    );

    for pair in &mut pairs {
        pair.iter_mut().for_each(Client::handle_link_opened);
        serve(pair)?;
    }
    let body = Body::pack(Class::Normal, b"The bridge is closed, so we are going to the school instead.");
    let start = std::time::Instant::now();
    for text in 0..TEXTS_EACH {
        for pair in &mut pairs {
            let side = text as usize % 2;
            let (to, lifetime) = (pair[1 - side].card(), Draft::DEFAULT_LIFETIME);
            pair[side].send(NOW, Draft { id: MessageId(0), to, body: body.clone(), lifetime })?;
            serve(pair)?;
        }
    }
    println!("a text and its receipt, both apps: {:.1?}", start.elapsed() / (PAIRS * TEXTS_EACH));
    println!("after {TEXTS_EACH} texts: {} B stored a conversation", stored(&pairs) - empty);
    Ok(())
}
