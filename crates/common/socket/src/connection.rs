//! One end of a link, with its pipe and its timer.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use harbor_applink::{Event, Link, Speech};
use harbor_bundle::Instant;
use harbor_bundle::app::Packet;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::Sleep;

use crate::SocketError;

/// Carries records whole and in order.
pub trait Pipe: Stream<Item = Result<Bytes, SocketError>> + Sink<Bytes, Error = SocketError> + Unpin {}

impl<P: Stream<Item = Result<Bytes, SocketError>> + Sink<Bytes, Error = SocketError> + Unpin> Pipe for P {}

/// Nothing moves, and no ping is answered, except while one of its methods is awaited.
pub struct Connection<T: Speech, P> {
    pub link: Link<T>,
    pub pipe: P,
    /// Reads nothing while the link is backed up. If both ends did so, they could wait for each other.
    pub pushes_back: bool,
    /// Reads nothing while this is set, as its owner has no room.
    pub is_full: bool,
    started: tokio::time::Instant,
    timer: Pin<Box<Sleep>>,
}

pub fn fresh_seed() -> io::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(io::Error::other)?;
    Ok(seed)
}

impl<T: Speech, P: Pipe> Connection<T, P> {
    /// The link must have been made just now, at [`Instant::ZERO`].
    pub fn new(link: Link<T>, pipe: P) -> Self {
        let started = tokio::time::Instant::now();
        Self {
            link,
            pipe,
            pushes_back: false,
            is_full: false,
            started,
            timer: Box::pin(tokio::time::sleep_until(started)),
        }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Result<Event<T::Reply>, SocketError> {
        poll_fn(|context| self.poll_next(context)).await
    }

    fn poll_next(&mut self, context: &mut Context) -> Poll<Result<Event<T::Reply>, SocketError>> {
        loop {
            if let Some(event) = self.link.poll_event() {
                return Poll::Ready(Ok(event));
            }
            let _ = self.poll_write(context)?;
            if self.poll_input(context)?.is_pending() {
                return self.link.poll_event().map_or(Poll::Pending, |event| Poll::Ready(Ok(event)));
            }
        }
    }

    /// The same, sending what comes on a channel meanwhile. When that closes, so does the connection.
    pub async fn exchange(
        &mut self,
        outgoing: &mut UnboundedReceiver<impl Into<Packet<T>>>,
    ) -> Result<Event<T::Reply>, SocketError> {
        loop {
            tokio::select! {
                biased;
                packet = outgoing.recv() => match packet {
                    Some(packet) => self.link.send(&packet.into()),
                    None => return self.drain().await.and(Err(SocketError::Closed)),
                },
                event = self.next() => return event,
            }
        }
    }

    /// For a node: it also ends, with `None`, when the link has gained or finished a file.
    pub async fn exchange_files(
        &mut self,
        outgoing: &mut UnboundedReceiver<Packet<T>>,
    ) -> Result<Option<Event<T::Reply>>, SocketError> {
        let before = self.link.unsent_file_bytes();
        while self.link.unsent_file_bytes() == before {
            let next = poll_fn(|context| match self.poll_next(context) {
                Poll::Pending if self.link.unsent_file_bytes() != before => Poll::Ready(Ok(None)),
                other => other.map_ok(Some),
            });
            tokio::select! {
                biased;
                packet = outgoing.recv() => match packet {
                    Some(packet) => self.link.send(&packet),
                    None => return Err(SocketError::Closed),
                },
                event = next => return event,
            }
        }
        Ok(None)
    }

    /// Writes every packet that was sent. What is heard meanwhile waits for [`Self::next`].
    pub async fn drain(&mut self) -> Result<(), SocketError> {
        poll_fn(|context| {
            while self.poll_write(context)?.is_pending() || !self.link.is_drained() {
                std::task::ready!(self.poll_input(context))?;
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    fn now(&self) -> Instant {
        Instant::ZERO + self.started.elapsed()
    }

    /// Ready once all that the link will give has left.
    fn poll_write(&mut self, context: &mut Context) -> Poll<Result<(), SocketError>> {
        loop {
            std::task::ready!(self.pipe.poll_ready_unpin(context))?;
            match self.link.poll_message(self.now()) {
                Some(record) => self.pipe.start_send_unpin(record)?,
                None => return self.pipe.poll_flush_unpin(context),
            }
        }
    }

    /// Gives the link one record, or else its timeout.
    fn poll_input(&mut self, context: &mut Context) -> Poll<Result<(), SocketError>> {
        if !(self.is_full || self.pushes_back && self.link.is_backed_up())
            && let Poll::Ready(record) = self.pipe.poll_next_unpin(context)
        {
            let (record, now) = (record.ok_or(SocketError::Closed)??, self.now());
            if let Err(error) = self.link.handle_message(now, &record) {
                let _ = self.poll_write(context);
                return Poll::Ready(Err(error.into()));
            }
            // A peer that keeps talking must still answer pings.
            if self.pushes_back {
                self.link.handle_timeout(now)?;
            }
            return Poll::Ready(Ok(()));
        }
        // The deadline moves on with every record, and the timer follows only when it has run out.
        let deadline = self.started + (self.link.deadline() - Instant::ZERO);
        if self.timer.is_elapsed() || deadline < self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        std::task::ready!(self.timer.as_mut().poll(context));
        Poll::Ready(Ok(self.link.handle_timeout(self.now())?))
    }
}
