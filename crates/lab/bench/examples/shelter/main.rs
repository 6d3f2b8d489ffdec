//! One real gateway and a shelter's phones. It prints the figures for crowds in docs/internals/page.md.

mod browser;
mod wifi;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use harbor_bench::{NodeProcess, Resident, Rig};
use harbor_bundle::Class;
use harbor_client::Identity;
use harbor_region::NodeId;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::browser::{Connection, ENGINE, load_model, load_page};
use self::wifi::{Wifi, phone};

const GATEWAY: NodeId = NodeId(0);
/// For a crowd to get under way before the phone that is timed comes.
const SETTLING: Duration = Duration::from_secs(3);
/// For a gateway to give back what it no longer needs.
const CALM: Duration = Duration::from_secs(15);
const FILE_BYTES: usize = 60_000;

#[derive(Parser)]
struct Args {
    /// The `harbor` program
    program: PathBuf,
    #[command(subcommand)]
    case: Case,
    #[arg(long, global = true, default_value_t = 30)]
    round_trip_ms: u64,
    /// A limit on all that the gateway sends over the Wi-Fi
    #[arg(long, global = true)]
    mbit_s: Option<f64>,
}

#[derive(clap::Subcommand)]
enum Case {
    /// Phones load the page together, and each then fetches the text model
    Crowd {
        phones: u16,
        /// The time between one phone's arrival and the next's
        #[arg(long, default_value_t = 0)]
        apart_ms: u64,
    },
    /// A new phone loads the page, while others fetch the text model
    Models { phones: u16 },
    /// A new phone loads the page, beside connections that asked for the engine and read nothing
    Stalled {
        connections: u16,
        /// How many addresses they come from. The new phone has the first
        #[arg(long, default_value_t = 1)]
        hosts: u16,
    },
    /// An app attaches and has an emergency saved, beside connections from its own address that say nothing
    Silent { connections: u16 },
    /// Apps attach together, each with files of 60 kB waiting
    Files {
        apps: u16,
        /// They come by data channels
        #[arg(long)]
        channels: bool,
        /// How many files wait for each. With none, it shows what the connections alone cost
        #[arg(long, default_value_t = 2)]
        each: usize,
    },
    /// Only the Wi-Fi, for a real browser
    Wifi,
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let wifi = Wifi::start(Duration::from_millis(args.round_trip_ms))?;
    ensure!(std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status()?.success());
    if let Case::Wifi = args.case {
        wifi.downlink().bits_per_s = args.mbit_s.map(|rate| rate * 1e6);
        println!("{}", phone(0));
        return std::future::pending().await;
    }
    let rig = Rig::new(&args.program, &std::env::temp_dir(), &["gateway"], &[])?;
    let start =
        || rig.start(GATEWAY, |config| config.listen.apps = (Ipv4Addr::UNSPECIFIED, wifi::PORT).into());
    let mut gateway = start()?;
    if let Case::Files { apps, channels, each } = args.case {
        let identities = leave_files(&gateway, apps, each).await.context("in leaving the files")?;
        // Or the peak would be that of taking the files in.
        drop(gateway);
        gateway = start()?;
        gateway.listen.apps.set_ip(Ipv4Addr::LOCALHOST.into());
        return fetch_files(&gateway, identities, channels, each).await;
    }
    // A gateway packs each file when it is first asked for it.
    let local = SocketAddr::from((Ipv4Addr::LOCALHOST, wifi::PORT));
    tokio::try_join!(load_page(local), load_model(local))?;
    sleep(SETTLING).await;
    wifi.downlink().bits_per_s = args.mbit_s.map(|rate| rate * 1e6);
    gateway.listen.apps = phone(0);

    match args.case {
        Case::Crowd { phones, apart_ms } => {
            crowd(phones, Duration::from_millis(apart_ms), args.mbit_s).await?
        }
        Case::Models { phones } => {
            let fetch = |number| async move { while load_model(phone(number)).await.is_ok() {} };
            let others = JoinSet::from_iter((1..=phones).map(fetch));
            newcomer().await?;
            drop(others);
        }
        Case::Stalled { connections, hosts } => {
            let stall = |number| async move {
                let mut connection = Connection::open(phone(number % hosts)).await?;
                connection.ask(ENGINE).await.map(|()| connection)
            };
            let others = try_join_all((0..connections).map(stall)).await?;
            newcomer().await?;
            drop(others);
        }
        Case::Silent { connections } => {
            let others = try_join_all((0..connections).map(|_| TcpStream::connect(phone(0)))).await?;
            let start = Instant::now();
            let (desk, caller) = (identity()?.card(), identity()?);
            Resident::attach(caller, &gateway)
                .await?
                .send(desk, Class::Emergency, b"The roof is off")
                .await?;
            println!("The emergency was saved {:.2?} after the app began to connect", start.elapsed());
            drop(others);
        }
        Case::Files { .. } | Case::Wifi => {}
    }
    let mut waits = std::mem::take(&mut wifi.downlink().waits);
    waits.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("Packets waited {p50:.0?} (median) and {p99:.0?} (p99) in the Wi-Fi's queue");
    println!("The gateway used at most {} MiB", memory_mib(&gateway)?[1]);
    Ok(())
}

async fn crowd(phones: u16, apart: Duration, mbit_s: Option<f64>) -> Result<()> {
    let start = Instant::now();
    let load = |number| async move {
        sleep(apart * u32::from(number)).await;
        let bytes = load_page(phone(number)).await?;
        tokio::spawn(load_model(phone(number)));
        anyhow::Ok((start.elapsed(), bytes))
    };
    let loads = JoinSet::from_iter((0..phones).map(load)).join_all().await;
    let (ends, bytes): (Vec<_>, Vec<_>) = loads.into_iter().collect::<Result<_>>()?;
    let (first, median, last) = (ends[0], ends[ends.len() / 2], ends[ends.len() - 1]);
    println!(
        "Of {phones} phones, the first had its {} bytes in {first:.2?}, half in {median:.2?}, and all in {last:.2?}",
        bytes[0]
    );
    if let Some(rate) = mbit_s {
        let limit_s = 8e-6 * bytes.iter().sum::<u64>() as f64 / rate;
        println!("That is {:.2} times what the link needs for the files alone", last.as_secs_f64() / limit_s);
    }
    Ok(())
}

async fn newcomer() -> Result<()> {
    sleep(SETTLING).await;
    let start = Instant::now();
    load_page(phone(0)).await?;
    println!("The new phone had its page in {:.2?}", start.elapsed());
    Ok(())
}

async fn leave_files(gateway: &NodeProcess, apps: u16, each: usize) -> Result<Vec<Identity>> {
    // Of two residents who share a mailbox, one may decline the other's file, and only its sender could repair that.
    let mut mailboxes = BTreeSet::new();
    let mut identity = || loop {
        let identity = identity()?;
        if mailboxes.insert(identity.card().mailbox()) {
            return anyhow::Ok(identity);
        }
    };
    let identities = (0..apps).map(|_| identity()).collect::<Result<Vec<_>>>()?;
    let mut senders = JoinSet::new();
    for to in identities.iter().map(Identity::card) {
        let sender = Resident::attach(identity()?, gateway);
        senders.spawn(async move {
            let (mut sender, mut file) = (sender.await?, vec![0; FILE_BYTES]);
            getrandom::fill(&mut file)?;
            for _ in 0..each {
                sender.send(to, Class::Bulk, &file).await?;
            }
            Ok(())
        });
        if senders.len() >= 16 {
            senders.join_next().await.context("a sender")???;
        }
    }
    senders.join_all().await.into_iter().collect::<Result<()>>()?;
    Ok(identities)
}

async fn fetch_files(
    gateway: &NodeProcess,
    identities: Vec<Identity>,
    has_channels: bool,
    each: usize,
) -> Result<()> {
    let (start, [before, _], apps) = (Instant::now(), memory_mib(gateway)?, identities.len());
    let (done, mut steps) = tokio::sync::mpsc::unbounded_channel();
    let mut readers = JoinSet::<Result<()>>::new();
    for identity in identities {
        let (resident, done) = (Resident::attach_by(has_channels, identity, gateway), done.clone());
        readers.spawn(async move {
            let mut resident = resident.await?;
            done.send(())?;
            loop {
                ensure!(resident.read().await?.len() == FILE_BYTES, "a file was altered");
                done.send(())?;
            }
        });
    }
    for count in 0..(1 + each) * apps {
        tokio::select! {
            _ = steps.recv() => {}
            Some(failed) = readers.join_next() => failed?.with_context(|| format!("after {count} attachments and files"))?,
        }
    }
    println!("{apps} apps had their files in {:.2?}", start.elapsed());
    sleep(CALM).await;
    let [attached, _] = memory_mib(gateway)?;
    readers.shutdown().await;
    sleep(CALM).await;
    let [after, peak] = memory_mib(gateway)?;
    println!(
        "The gateway had {before} MiB before, {peak} at most, {attached} once they were idle, and {after} once they had left"
    );
    Ok(())
}

fn identity() -> Result<Identity> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)?;
    Ok(Identity::new(secret, GATEWAY))
}

/// Now, and at its peak.
fn memory_mib(gateway: &NodeProcess) -> Result<[u64; 2]> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.pid()))?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)?.trim().strip_suffix(" kB"));
    let mib = |name| anyhow::Ok(field(name).context("no such figure")?.parse::<u64>()? >> 10);
    Ok([mib("VmRSS:")?, mib("VmHWM:")?])
}
