//! A real client, on its own connection to a real node.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::future::Either;
use harbor_applink::AppEnd;
use harbor_bundle::app::{ToApp, ToNode};
use harbor_bundle::{Class, Instant};
use harbor_client::{Body, Card, Client, Draft, Event, Identity, MemoryStorage, MessageId};
use harbor_phone_access::channels::{self, Channel};
use harbor_socket::{Connection, WebSocket};

use crate::rig::fresh_secret;
use crate::{NodeProcess, PATIENCE};

pub struct Resident {
    /// How long a delivery waits before the client gets it.
    pub reading_delay: Duration,
    unread: VecDeque<(Instant, ToApp)>,
    client: Client,
    connection: Connection<ToNode, Either<WebSocket, Channel>>,
    sent: u64,
}

pub(crate) fn now() -> Instant {
    Instant::ZERO + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Resident {
    pub fn attach(identity: Identity, node: &NodeProcess) -> impl Future<Output = Result<Self>> + use<> {
        Self::attach_by(false, identity, node)
    }

    /// `is_channel` asks for a prepared phone's data channel, in place of a WebSocket.
    pub fn attach_by(
        is_channel: bool,
        identity: Identity,
        node: &NodeProcess,
    ) -> impl Future<Output = Result<Self>> + use<> {
        let (address, plan) = (node.listen.apps, node.plan.clone());
        async move {
            let pipe = match is_channel {
                true => Either::Right(tokio::time::timeout(PATIENCE, channels::dial(address)).await??),
                false => Either::Left(
                    tokio::time::timeout(PATIENCE, harbor_socket::open(&address.to_string())).await??,
                ),
            };
            Self::greet(identity, Connection::new(AppEnd::dial(Instant::ZERO, fresh_secret()?, plan), pipe))
                .await
        }
    }

    async fn greet(
        identity: Identity,
        connection: Connection<ToNode, Either<WebSocket, Channel>>,
    ) -> Result<Self> {
        let mut client = Client::open(identity, MemoryStorage::default(), fresh_secret()?, now())?;
        client.handle_link_opened();
        let mut resident =
            Self { reading_delay: Duration::ZERO, unread: VecDeque::new(), client, connection, sent: 0 };
        resident.wait(|event| matches!(event, Event::Attached { .. }).then_some(())).await?;
        Ok(resident)
    }

    pub fn card(&self) -> Card {
        self.client.card()
    }

    /// Gives the client a message. Their ids count from 0.
    pub fn write(&mut self, to: Card, class: Class, plain: &[u8]) -> Result<()> {
        let (id, body) = (MessageId(self.sent), Body::pack(class, plain));
        self.sent += 1;
        Ok(self.client.send(now(), Draft { id, to, body, lifetime: Draft::DEFAULT_LIFETIME })?)
    }

    /// Returns once the node has saved it.
    pub async fn send(&mut self, to: Card, class: Class, plain: &[u8]) -> Result<()> {
        self.write(to, class, plain)?;
        let is_answer = |event: &Event| matches!(event, Event::Accepted { .. } | Event::Refused { .. });
        let answer = self.wait(|event| Some(event).filter(is_answer)).await?;
        ensure!(matches!(answer, Event::Accepted { .. }), "{answer:?}");
        Ok(())
    }

    pub async fn read(&mut self) -> Result<Vec<u8>> {
        let body = self.wait(|event| if let Event::Shown { body, .. } = event { Some(body) } else { None });
        Ok(body.await?.unpack()?)
    }

    pub async fn await_receipt(&mut self) -> Result<()> {
        self.wait(|event| matches!(event, Event::Delivered { .. }).then_some(())).await
    }

    /// Runs the client until it has an event, or else until this time.
    pub async fn next_event(&mut self, until: std::time::Instant) -> Result<Option<Event>> {
        loop {
            while let Some((_, delivery)) = self.unread.pop_front_if(|(due, _)| *due <= now()) {
                self.client.handle_packet(now(), delivery)?;
            }
            self.client.drive(now())?;
            while let Some(packet) = self.client.poll_packet() {
                self.connection.link.send(&packet.into());
            }
            self.connection.drain().await?;
            let (event, left) =
                (self.client.poll_event(), until.saturating_duration_since(std::time::Instant::now()));
            if event.is_some() || left.is_zero() {
                return Ok(event);
            }
            let deadlines =
                self.client.deadline().into_iter().chain(self.unread.front().map(|(due, _)| *due));
            let wait = deadlines.map(|deadline| deadline - now()).fold(left, Duration::min);
            if let Ok(heard) = tokio::time::timeout(wait, self.connection.next()).await
                && let Some(packet) = heard?.into_packet()
            {
                match packet.body {
                    delivery @ ToApp::Deliver(_) => {
                        self.unread.push_back((now() + self.reading_delay, delivery))
                    }
                    other => self.client.handle_packet(now(), other)?,
                }
            }
        }
    }

    async fn wait<T>(&mut self, wanted: impl Fn(Event) -> Option<T>) -> Result<T> {
        let until = std::time::Instant::now() + PATIENCE;
        loop {
            if let Some(found) = wanted(self.next_event(until).await?.context("the event never came")?) {
                return Ok(found);
            }
        }
    }
}
