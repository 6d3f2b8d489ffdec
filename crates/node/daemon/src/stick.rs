//! The socket through which `harbor export` and `harbor import` reach a running node's file carrier.
//!
//! The command reads and writes the stick, so the node needs no access to it and never waits for it.
//! Each message is a version byte, a length of four bytes, and one request or output of the carrier.
//! An answer may take as long as a slow link needs. Meanwhile the node says that it is working.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use harbor_file::{Input, LARGEST_FILE_BYTES, Output, Request};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::event::Event;
use crate::imports::Imports;
use crate::local::LocalSocket;
use crate::problems::Concern;
use crate::{Config, Remote};

const VERSION: u8 = 4;
/// A file, and the few fields beside it.
const LARGEST_MESSAGE_BYTES: usize = LARGEST_FILE_BYTES + 64;
/// Far longer than the slowest stick or flash card needs for one file.
const PATIENCE: Duration = Duration::from_secs(120);
/// It is also how the node learns that a command has gone.
const WORKING_EVERY: Duration = Duration::from_secs(1);
/// How often the store is asked for damage while a stick is unfinished, as its count ends with the process.
const DAMAGE_EVERY: Duration = Duration::from_secs(5);

/// Serves one command at a time.
pub(crate) async fn serve(mut socket: LocalSocket, concern: Concern, mut imports: Imports, remote: Remote) {
    socket.bind(concern).await;
    loop {
        let mut accept = std::pin::pin!(socket.accept());
        let mut stream = loop {
            if !imports.is_empty() {
                look_for_damage(&mut imports, &remote).await;
            }
            if let Ok(stream) = tokio::time::timeout(DAMAGE_EVERY, &mut accept).await {
                break stream;
            }
        };
        look_for_damage(&mut imports, &remote).await;
        imports.look_for_missing_files().await;
        while answer(&mut stream, &mut imports, &remote).await.is_ok() {}
        imports.end(false).await;
    }
}

async fn look_for_damage(imports: &mut Imports, remote: &Remote) {
    let Ok(report) = remote.report().await else { return };
    let counts = ["store_damaged_bytes", "store_corrupt_record"].map(|name| report.node.drops.get(name));
    imports.note_damage(counts.into_iter().flatten().sum()).await;
}

async fn answer(stream: &mut UnixStream, imports: &mut Imports, remote: &Remote) -> anyhow::Result<()> {
    let (mut request, mut file) = (receive(stream).await?, None);
    if let Request::Here(Input::Import(contents)) = &request
        && let Some(left) = imports.left_of(file.insert(blake3::hash(contents).into()))
    {
        request = Request::Here(Input::ImportRest(contents.clone(), left));
    }
    let mut answer = std::pin::pin!(remote.ask(|reply| Event::File(request, reply)));
    let output = loop {
        match tokio::time::timeout(WORKING_EVERY, &mut answer).await {
            Ok(output) => break output?,
            Err(_) => send(stream, &Output::Working).await?,
        }
    };
    match (&output, file) {
        (Output::Imported { kept, left, .. }, Some(file)) => imports.note(file, *kept, left),
        (Output::Ended, _) => imports.end(true).await,
        _ => {}
    }
    send(stream, &output).await
}

/// The command's end of the socket.
pub struct FilePort(UnixStream);

impl FilePort {
    /// Connects to the running node that has this configuration file.
    pub async fn connect(config: &Path) -> anyhow::Result<Self> {
        Ok(Self(LocalSocket::of(&Config::load(config)?).connect().await?))
    }

    pub async fn ask(&mut self, request: &Request) -> anyhow::Result<Output> {
        let exchange = async {
            send(&mut self.0, request).await?;
            loop {
                match receive(&mut self.0).await? {
                    Output::Working => {}
                    output => return anyhow::Ok(output),
                }
            }
        };
        exchange.await.context("the node did not answer")
    }
}

async fn send(stream: &mut UnixStream, message: &impl Serialize) -> anyhow::Result<()> {
    let body = postcard::to_allocvec(message)?;
    let bytes = [&[VERSION][..], &u32::try_from(body.len())?.to_be_bytes(), &body].concat();
    Ok(tokio::time::timeout(PATIENCE, stream.write_all(&bytes)).await??)
}

async fn receive<T: DeserializeOwned>(stream: &mut UnixStream) -> anyhow::Result<T> {
    let read = async {
        ensure!(stream.read_u8().await? == VERSION, "the node and this command are of different versions");
        let length = stream.read_u32().await? as usize;
        ensure!(length <= LARGEST_MESSAGE_BYTES, "a message is too long");
        let mut body = vec![0; length];
        stream.read_exact(&mut body).await?;
        Ok(postcard::from_bytes(&body)?)
    };
    tokio::time::timeout(PATIENCE, read).await?
}

#[cfg(test)]
mod tests;
