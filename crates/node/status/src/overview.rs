//! Gives the operator all that a node has heard of the network's health, over its app port.
//!
//! That port is on an open Wi-Fi, so the exchange is Noise under a key that only the region's operator and nodes hold.
//! A stolen node holds it too, so each end also proves its own key. One that the node's plan doesn't trust gets no
//! reports, but still the plan, which may be what it lacks. The question is [`GREETING`] and the first message, with the
//! serial and the handovers of the asker's plan. Each message follows its length, and the answer's are followed by the end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use harbor_health::Heard;
use harbor_node::BorderState;
use harbor_region::{CountyCode, NodeKeys, Plan, PublicKey, Succession};
use serde::{Deserialize, Serialize};
use snow::Builder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// No HTTP request starts with its first byte. Its last is the version.
const GREETING: &[u8; 8] = b"\0HARBOR4";
const PATTERN: &str = "Noise_IXpsk0_25519_ChaChaPoly_BLAKE2s";
const TAG_BYTES: usize = 16;
/// Room for the most handovers that a region may have.
const LARGEST_QUESTION_BYTES: usize = 14 << 10;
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
    /// Of the newest plan that it holds, which it may not have taken up yet.
    pub held_serial: Option<u64>,
    /// It is sent only if it is newer than the asker's, who must check its signature.
    pub signed_plan: Option<Bytes>,
    pub heard: Vec<Heard>,
    pub borders: Vec<(CountyCode, BorderState)>,
}

/// What an asker gets.
#[derive(Debug, PartialEq)]
pub struct Answer {
    /// The one that the node has proved.
    pub key: PublicKey,
    /// Without any reports, unless the asker is trusted.
    pub overview: Overview,
    pub trusts_asker: bool,
}

/// Whether the key is a node's or the operator's, who may have replaced theirs by handovers that the plan lacks.
fn is_trusted(plan: &Plan, key: &PublicKey, handovers: &[u8]) -> bool {
    let is_operators = |line: &Succession| line.operator().and_then(|it| it.watching_key()) == Some(*key);
    plan.region.node_ids().any(|node| plan.key(node) == Some(key))
        || is_operators(&plan.succession)
        || plan.succession.continuation(handovers).is_some_and(|later| is_operators(&later))
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

fn shared_secret(keys: &NodeKeys) -> [u8; 32] {
    blake3::derive_key("harbor watch 1", keys.gossip())
}

fn builder<'a>(secret: &'a [u8; 32], keys: &'a NodeKeys) -> Result<Builder<'a>, snow::Error> {
    Builder::new(PATTERN.parse()?).prologue(GREETING)?.psk(0, secret)?.local_private_key(keys.secret_bytes())
}

/// For a connection that has already sent something.
pub async fn is_asking(stream: &TcpStream) -> bool {
    let mut first = [0];
    stream.peek(&mut first).await.is_ok_and(|count| count == 1 && first[0] == GREETING[0])
}

/// Whoever lacks the shared key gets no byte, and `overview` is then never awaited. It also gives the node's plan.
pub async fn answer(
    mut stream: TcpStream,
    keys: &NodeKeys,
    overview: impl Future<Output = anyhow::Result<(Overview, Arc<Plan>)>>,
) -> anyhow::Result<()> {
    let exchange = async {
        let secret = shared_secret(keys);
        let mut noise = builder(&secret, keys)?.build_responder()?;
        let mut greeting = [0; GREETING.len()];
        stream.read_exact(&mut greeting).await?;
        ensure!(greeting == *GREETING, "another version");
        let length = usize::from(stream.read_u16().await?);
        ensure!(length <= LARGEST_QUESTION_BYTES, "too long a question");
        let mut question = Vec::new();
        (&mut stream).take(length as u64).read_to_end(&mut question).await?;
        let mut said = vec![0; question.len()];
        let length = noise.read_message(&question, &mut said)?;
        let (serial, handovers) = said[..length].split_first_chunk().context("no serial")?;
        // Only its holder can read the answer.
        let key = PublicKey(noise.get_remote_static().context("no key")?.try_into()?);
        let (mut overview, plan) = overview.await?;
        let trusts_asker = is_trusted(&plan, &key, handovers);
        overview.heard.retain(|_| trusts_asker);
        overview.borders.retain(|_| trusts_asker);
        overview.signed_plan.take_if(|_| overview.plan_serial <= u64::from_be_bytes(*serial));

        let (mut answer, mut message) = (Vec::new(), vec![0; LARGEST_MESSAGE_BYTES]);
        let mut append = |message: &[u8]| answer.extend(framed(message));
        let length = noise.write_message(&[], &mut message)?;
        append(&message[..length]);
        let mut noise = noise.into_transport_mode()?;
        for part in
            postcard::to_allocvec(&(overview, trusts_asker))?.chunks(LARGEST_MESSAGE_BYTES - TAG_BYTES)
        {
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

/// Asks the node whose app port is at `HOST:PORT`. `keys` may be those of any node of its region, or the operator's.
pub async fn fetch(address: &str, keys: &NodeKeys, plan: (u64, &Succession)) -> anyhow::Result<Answer> {
    let exchange = async { ask(TcpStream::connect(address).await?, keys, plan, LARGEST_ANSWER_BYTES).await };
    let outcome =
        timeout(PATIENCE, exchange).await.unwrap_or_else(|_| Err(anyhow::anyhow!("it took too long")));
    outcome.with_context(|| format!("no answer from {address}"))
}

/// The same on any connection whose other end will [`answer`], for as long as that keeps coming.
pub async fn ask(
    mut stream: TcpStream,
    keys: &NodeKeys,
    (plan_serial, succession): (u64, &Succession),
    most_bytes: usize,
) -> anyhow::Result<Answer> {
    let secret = shared_secret(keys);
    let (mut question, mut noise) =
        (vec![0; LARGEST_QUESTION_BYTES], builder(&secret, keys)?.build_initiator()?);
    let length = noise
        .write_message(&[&plan_serial.to_be_bytes()[..], &succession.to_bytes()].concat(), &mut question)?;
    stream.write_all(&[&GREETING[..], &framed(&question[..length])].concat()).await?;
    let (mut answer, mut stream, mut patience) = (Vec::new(), stream.take(most_bytes as u64), PATIENCE);
    // A node of another release hangs up on the question, and `open` then names that.
    while let Ok(1..) = timeout(patience, stream.read_buf(&mut answer)).await? {
        patience = LONGEST_STALL;
    }
    open(noise, &answer).context("it is not the app port of a node of this region and release")
}

fn open(mut noise: snow::HandshakeState, mut answer: &[u8]) -> Option<Answer> {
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
    let (overview, trusts_asker) = postcard::from_bytes(&overview).ok()?;
    Some(Answer { key, overview, trusts_asker })
}

#[cfg(test)]
mod tests {
    use harbor_region::{NodeId, OperatorKey, Region};

    use super::*;

    #[tokio::test]
    async fn a_node_proves_its_key_and_gives_a_large_plan_only_to_one_who_lacks_it() -> anyhow::Result<()> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let (address, node) = (listener.local_addr()?.to_string(), NodeKeys::new([1; 32], [9; 32]));
        let whole = Overview {
            plan_serial: 5,
            held_serial: Some(6),
            borders: Vec::new(),
            signed_plan: Some(vec![7; 200_000].into()),
            heard: Vec::new(),
        };
        let plan = Arc::new(Plan::unkeyed(Region::default()));
        for (gossip, serial, expected) in [
            (9, 4, Some(whole.clone())),
            (9, 5, Some(Overview { signed_plan: None, ..whole.clone() })),
            (8, 4, None),
        ] {
            let asker = NodeKeys::new([2; 32], [gossip; 32]);
            let answering = async {
                answer(listener.accept().await?.0, &node, async { Ok((whole.clone(), plan.clone())) }).await
            };
            let (_, fetched) = tokio::join!(answering, fetch(&address, &asker, (serial, &plan.succession)));
            assert_eq!(
                fetched.ok().map(|it| (it.key, it.overview)),
                expected.map(|overview| (node.public(), overview))
            );
        }
        Ok(())
    }

    #[tokio::test]
    async fn reports_go_to_nodes_and_the_present_operator_and_a_revoked_key_gets_only_the_plan()
    -> anyhow::Result<()> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let (address, founder) = (listener.local_addr()?.to_string(), OperatorKey::new([1; 32]));
        let [present, next, thief] = [2, 3, 4].map(|secret| founder.successor([secret; 32]));
        let [node, revoked] = [5, 6].map(|secret| founder.node_keys([secret; 32]));
        let region = Region::parse("node = [{ name = 'hall', kind = 'gateway', storage_mib = 64 }]")?;
        let mut plan = Plan::new(region, vec![Some(node.public())]);
        let mut branch = plan.succession.clone();
        plan.succession.hand_over(&founder, present.id(), None)?;
        let (plan, mut later) = (Arc::new(plan.clone()), plan.succession);
        (0..98).try_for_each(|_| later.hand_over(&present, present.id(), Some(present.id())))?;
        later.hand_over(&present, next.id(), None)?;
        branch.hand_over(&founder, thief.id(), None)?;
        let (age, overdue_after, record) = Default::default();
        let heard =
            vec![Heard { node: NodeId(0), age, overdue_after, by_radio: false, is_far: false, record }];
        let whole = Overview {
            plan_serial: 5,
            held_serial: Some(6),
            borders: Vec::new(),
            signed_plan: Some(vec![7].into()),
            heard,
        };
        for (asker, line, is_trusted) in [
            (node.clone(), &plan.succession, true),
            (present.watching_keys(), &plan.succession, true),
            (next.watching_keys(), &later, true),
            (revoked, &later, false),
            (founder.watching_keys(), &Succession::default(), false),
            (thief.watching_keys(), &branch, false),
        ] {
            let said = async { Ok((whole.clone(), plan.clone())) };
            let answering = async { answer(listener.accept().await?.0, &node, said).await };
            let Answer { overview, trusts_asker, .. } =
                tokio::join!(answering, fetch(&address, &asker, (4, line))).1?;
            assert_eq!((trusts_asker, overview.heard.len()), (is_trusted, is_trusted.into()));
            assert_eq!(overview.signed_plan, whole.signed_plan);
        }
        Ok(())
    }
}
