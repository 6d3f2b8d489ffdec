//! Wireshark's own dissectors read what a node really says.

use std::fmt::Write as _;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Result, ensure};
use harbor_bundle::Class;
use harbor_region::NodeId;

use crate::{attach, card, photo, rig};

/// The direction, in the letters of text2pcap, and the bytes of one read.
type Chunk = (char, Vec<u8>);

/// Passes connections on to a server, and records the first that speaks TCPCL. A node that starts first asks for a plan.
pub struct Tap {
    pub address: SocketAddr,
    chunks: Receiver<Chunk>,
}

fn pump(mut from: TcpStream, mut to: TcpStream, direction: char, record: Option<Sender<Chunk>>) {
    let mut buffer = [0; 16 << 10];
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        record.iter().for_each(|record| drop(record.send((direction, buffer[..count].to_vec()))));
        if to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Both);
}

impl Tap {
    pub fn before(server: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (address, (record, chunks)) = (listener.local_addr()?, mpsc::channel());
        thread::spawn(move || -> Result<()> {
            let mut record = Some(record);
            for client in listener.incoming() {
                let (client, server, mut first) = (client?, TcpStream::connect(server)?, [0]);
                client.peek(&mut first)?;
                let record = record.take_if(|_| b"dtn!".starts_with(&first));
                for (from, to, direction) in [(&client, &server, 'I'), (&server, &client, 'O')] {
                    let (from, to, record) = (from.try_clone()?, to.try_clone()?, record.clone());
                    thread::spawn(move || pump(from, to, direction, record));
                }
            }
            Ok(())
        });
        Ok(Self { address, chunks })
    }

    /// Without tshark, this fails where `CI` is set, and is skipped with a notice anywhere else.
    pub fn check_with_tshark(&self) -> Result<()> {
        let is_missing =
            Command::new("tshark").arg("-v").output().is_err_and(|error| error.kind() == ErrorKind::NotFound);
        if is_missing {
            ensure!(std::env::var_os("CI").is_none(), "CI needs tshark");
            return Ok(writeln!(std::io::stderr(), "SKIPPED the decoding check: tshark is not installed")?);
        }
        let mut dump = String::new();
        for (direction, bytes) in self.chunks.try_iter() {
            write!(dump, "{direction} 000000")?;
            bytes.iter().try_for_each(|byte| write!(dump, " {byte:02x}"))?;
            dump.push('\n');
        }
        let folder = tempfile::tempdir()?;
        std::fs::write(folder.path().join("dump"), dump)?;
        let run = |program, arguments: &[&str]| {
            let output = Command::new(program).args(arguments).current_dir(&folder).output()?;
            ensure!(output.status.success(), "{output:?}");
            Ok(String::from_utf8(output.stdout)?)
        };
        run("text2pcap", &["-D", "-T", "40000,4556", "dump", "capture"])?;
        let fields = |filter, field| {
            run("tshark", &["-2", "-n", "-r", "capture", "-Y", filter, "-Tfields", "-e", field])
        };

        let malformed = fields("_ws.malformed || _ws.expert.severity == error", "_ws.expert.message")?;
        ensure!(malformed.is_empty(), "{malformed}");
        let values = |field| Ok::<_, anyhow::Error>(fields(field, field)?.replace('\n', ","));
        // SESS_INIT, XFER_SEGMENT and XFER_ACK; then the payload, bundle age and hop count blocks.
        for (field, wanted) in
            [("tcpcl.v4.mhdr.type", ["0x07", "0x01", "0x02"]), ("bpv7.canonical.type_code", ["1", "7", "10"])]
        {
            let found = values(field)?;
            ensure!(
                wanted.iter().all(|value| found.split(',').any(|found| found == *value)),
                "{field}: {found}"
            );
        }
        let crcs = values("bpv7.crc_status")?;
        ensure!(!crcs.is_empty() && crcs.split_terminator(',').all(|status| status == "1"), "CRCs: {crcs}");
        Ok(())
    }
}

#[tokio::test]
async fn tshark_decodes_a_session_between_two_nodes() -> Result<()> {
    let [a_id, b_id] = [0, 1].map(NodeId);
    let rig = rig(&["a", "b"], &[["a", "b"]]);
    let b = rig.start(b_id, |_| {})?;
    let tap = Tap::before(b.listen.links)?;
    let a = rig.start(a_id, |config| drop(config.dial.insert("a-b".into(), tap.address.to_string())))?;
    a.await_reach(2).await?;
    let (mut sender, mut recipient) = (attach(a_id, &a).await?, attach(b_id, &b).await?);
    for (class, plain) in
        [(Class::Emergency, photo(199)), (Class::Normal, photo(8000)), (Class::Bulk, photo(200_000))]
    {
        sender.send(card(b_id), class, &plain).await?;
        ensure!(recipient.read().await? == plain);
    }
    tap.check_with_tshark()
}
