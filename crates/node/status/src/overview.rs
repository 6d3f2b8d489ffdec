//! Gives the operator all that a node has heard of the network's health, over its app port.
//!
//! That port is on an open Wi-Fi, so the exchange is Noise under a key that only the region's operator and nodes hold.
//! A stolen node holds it too, so the node also proves its own key. The question is [`GREETING`] and the first
//! message, with the serial of the asker's plan. The answer is messages that each follow their length, and then the end.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use harbor_health::Heard;
use harbor_region::{NodeKeys, PublicKey};
use serde::{Deserialize, Serialize};
use snow::Builder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// No HTTP request starts with its first byte. Its last is the version.
const GREETING: &[u8; 8] = b"\0HARBOR2";
const PATTERN: &str = "Noise_NXpsk0_25519_ChaChaPoly_BLAKE2s";
const TAG_BYTES: usize = 16;
/// A key, a serial and a tag.
const QUESTION_BYTES: usize = size_of::<PublicKey>() + size_of::<u64>() + TAG_BYTES;
/// Noise's limit.
const LARGEST_MESSAGE_BYTES: usize = 65_535;
/// Far more than the plan and the reports of the largest region.
const LARGEST_ANSWER_BYTES: usize = 32 << 20;
const PATIENCE: Duration = Duration::from_secs(8);
/// A plan may take many minutes over a slow link, so only a stall this long ends it.
const LONGEST_STALL: Duration = Duration::from_secs(120);
const PIECE_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    pub plan_serial: u64,
    /// It is sent only if it is newer than the asker's, who must check its signature.
    pub signed_plan: Option<Bytes>,
    pub heard: Vec<Heard>,
}

fn shared_secret(keys: &NodeKeys) -> [u8; 32] {
    blake3::derive_key("harbor watch 1", keys.gossip())
}

fn builder(secret: &[u8; 32]) -> Result<Builder<'_>, snow::Error> {
    Builder::new(PATTERN.parse()?).prologue(GREETING)?.psk(0, secret)
}

/// For a connection that has already sent something.
pub async fn is_asking(stream: &TcpStream) -> bool {
    let mut first = [0];
    stream.peek(&mut first).await.is_ok_and(|count| count == 1 && first[0] == GREETING[0])
}

/// Whoever lacks the key gets no byte, and `overview` is then never awaited.
pub async fn answer(
    mut stream: TcpStream,
    keys: &NodeKeys,
    overview: impl Future<Output = anyhow::Result<Overview>>,
) -> anyhow::Result<()> {
    let exchange = async {
        let secret = shared_secret(keys);
        let mut noise = builder(&secret)?.local_private_key(keys.secret_bytes())?.build_responder()?;
        let (mut greeting, mut question, mut serial) = ([0; GREETING.len()], [0; QUESTION_BYTES], [0; 8]);
        stream.read_exact(&mut greeting).await?;
        ensure!(greeting == *GREETING, "another version");
        stream.read_exact(&mut question).await?;
        noise.read_message(&question, &mut serial)?;
        let mut overview = overview.await?;
        overview.signed_plan.take_if(|_| overview.plan_serial <= u64::from_be_bytes(serial));

        let (mut answer, mut message) = (Vec::new(), vec![0; LARGEST_MESSAGE_BYTES]);
        let mut append =
            |message: &[u8]| answer.extend([&(message.len() as u16).to_be_bytes(), message].concat());
        let length = noise.write_message(&[], &mut message)?;
        append(&message[..length]);
        let mut noise = noise.into_transport_mode()?;
        for part in postcard::to_allocvec(&overview)?.chunks(LARGEST_MESSAGE_BYTES - TAG_BYTES) {
            let length = noise.write_message(part, &mut message)?;
            append(&message[..length]);
        }
        anyhow::Ok(answer)
    };
    for piece in timeout(PATIENCE, exchange).await??.chunks(PIECE_BYTES) {
        timeout(LONGEST_STALL, stream.write_all(piece)).await??;
    }
    Ok(())
}

/// Asks the node whose app port is at `HOST:PORT`, and gives the key that it proved. `keys` may be those of
/// any node of its region.
pub async fn fetch(
    address: &str,
    keys: &NodeKeys,
    plan_serial: u64,
) -> anyhow::Result<(PublicKey, Overview)> {
    let exchange =
        async { ask(TcpStream::connect(address).await?, keys, plan_serial, LARGEST_ANSWER_BYTES).await };
    let outcome =
        timeout(PATIENCE, exchange).await.unwrap_or_else(|_| Err(anyhow::anyhow!("it took too long")));
    outcome.with_context(|| format!("no answer from {address}"))
}

/// The same on any connection whose other end will [`answer`], for as long as that keeps coming.
pub async fn ask(
    mut stream: TcpStream,
    keys: &NodeKeys,
    plan_serial: u64,
    most_bytes: usize,
) -> anyhow::Result<(PublicKey, Overview)> {
    let secret = shared_secret(keys);
    let (mut question, mut noise) = ([0; QUESTION_BYTES], builder(&secret)?.build_initiator()?);
    noise.write_message(&plan_serial.to_be_bytes(), &mut question)?;
    stream.write_all(&[&GREETING[..], &question].concat()).await?;
    let (mut answer, mut stream, mut patience) = (Vec::new(), stream.take(most_bytes as u64), PATIENCE);
    // A node of another release hangs up on the question, and `open` then names that.
    while let Ok(1..) = timeout(patience, stream.read_buf(&mut answer)).await? {
        patience = LONGEST_STALL;
    }
    open(noise, &answer).context("it is not the app port of a node of this region and release")
}

fn open(mut noise: snow::HandshakeState, mut answer: &[u8]) -> Option<(PublicKey, Overview)> {
    let mut messages = std::iter::from_fn(|| {
        let (length, rest) = answer.split_first_chunk()?;
        let message;
        (message, answer) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
        Some(message)
    });
    let (mut overview, mut part) = (Vec::new(), vec![0; LARGEST_MESSAGE_BYTES]);
    noise.read_message(messages.next()?, &mut part).ok()?;
    let key = PublicKey(noise.get_remote_static()?.try_into().ok()?);
    let mut noise = noise.into_transport_mode().ok()?;
    for message in messages {
        let length = noise.read_message(message, &mut part).ok()?;
        overview.extend(&part[..length]);
    }
    Some((key, postcard::from_bytes(&overview).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_proves_its_key_and_gives_a_large_plan_only_to_one_who_lacks_it() -> anyhow::Result<()> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let (address, node) = (listener.local_addr()?.to_string(), NodeKeys::new([1; 32], [9; 32]));
        let whole =
            Overview { plan_serial: 5, signed_plan: Some(vec![7; 200_000].into()), heard: Vec::new() };
        for (gossip, serial, expected) in [
            (9, 4, Some(whole.clone())),
            (9, 5, Some(Overview { signed_plan: None, ..whole.clone() })),
            (8, 4, None),
        ] {
            let asker = NodeKeys::new([2; 32], [gossip; 32]);
            let answering =
                async { answer(listener.accept().await?.0, &node, async { Ok(whole.clone()) }).await };
            let (_, fetched) = tokio::join!(answering, fetch(&address, &asker, serial));
            assert_eq!(fetched.ok(), expected.map(|overview| (node.public(), overview)));
        }
        Ok(())
    }
}
