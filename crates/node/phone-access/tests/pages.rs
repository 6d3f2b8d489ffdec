//! What the app port answers to a browser.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Context, Result};
use harbor_bundle::bell::{MailKind, Waiting};
use harbor_phone_access::{Look, Pages, Place};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;

struct Gateway {
    address: SocketAddr,
    place: watch::Sender<Place>,
    _runtime: Runtime,
}

impl Gateway {
    fn start() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let place = watch::Sender::new(Place {
            node_name: "quay".into(),
            signed_plan: "first".into(),
            notices: "[]".into(),
            alerts: [].into(),
            can_call: true,
        });
        let (looks, mut asked) = tokio::sync::mpsc::channel::<Look>(1);
        runtime.spawn(async move {
            // Each topic has a desk's answer waiting.
            let waiting = Waiting { kind: MailKind::Answer, id: 1 };
            while let Some((topics, reply)) = asked.recv().await {
                _ = reply.send(topics.into_iter().map(|topic| (topic, [waiting].into())).collect());
            }
        });
        let (listener, pages) = (
            runtime.block_on(TcpListener::bind("127.0.0.1:0"))?,
            Pages::start(place.subscribe(), Pages::MOST_DESCRIPTORS, looks)?,
        );
        let address = listener.local_addr()?;
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if let Some(mut app) = pages.divert(stream).await {
                    let _ = app.write_all(b"node").await;
                }
            }
        });
        Ok(Self { address, place, _runtime: runtime })
    }

    fn ask(&self, path: &str, host: &str, header: &str) -> Result<TcpStream> {
        let mut stream = TcpStream::connect(self.address)?;
        // In one write, as the stand-in for the node hangs up once it has seen an `Upgrade`.
        let request = format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n{header}\r\n");
        stream.write_all(request.as_bytes())?;
        Ok(stream)
    }

    /// The head in lower case, and the body.
    fn get(&self, path: &str, host: &str, header: &str) -> Result<(String, Vec<u8>)> {
        let mut bytes = Vec::new();
        self.ask(path, host, header)?.read_to_end(&mut bytes)?;
        let body =
            bytes.split_off(bytes.windows(4).position(|four| four == b"\r\n\r\n").context("a head")? + 4);
        Ok((String::from_utf8(bytes)?.to_lowercase(), body))
    }
}

const HOST: &str = "10.73.0.1:4557";

#[test]
fn a_file_comes_packed_and_only_again_if_it_has_changed() -> Result<()> {
    let gateway = Gateway::start()?;
    let path = "/phone/built/scanner_bg.wasm";
    let ((_, plain), (head, packed)) =
        (gateway.get(path, HOST, "")?, gateway.get(path, HOST, "Accept-Encoding: gzip\r\n")?);
    let mut unpacked = Vec::new();
    flate2::read::GzDecoder::new(&*packed).read_to_end(&mut unpacked)?;
    assert!(plain.starts_with(b"\0asm") && unpacked == plain);
    let tag = head.lines().find_map(|line| line.strip_prefix("etag: w/")).context("a tag")?;
    let known = format!("If-None-Match: W/{tag}\r\n");
    assert!(gateway.get(path, HOST, &known)?.0.contains(" 304 "));
    assert!(gateway.get("/", HOST, &known)?.0.contains(" 200 "));
    assert!(gateway.get("/../Cargo.toml", HOST, "")?.0.contains(" 404 "));
    Ok(())
}

#[test]
fn all_that_an_emergency_needs_is_under_1_65_mb() -> Result<()> {
    let (gateway, mut bytes) = (Gateway::start()?, 0);
    for (name, _) in harbor_page::walk_up().iter().filter(|(name, _)| !harbor_page::can_wait(name)) {
        let (head, body) = gateway.get(&format!("/{name}"), HOST, "Accept-Encoding: gzip\r\n")?;
        bytes += head.len() + body.len();
    }
    assert!((500_000..1_650_000).contains(&bytes), "{bytes}");
    Ok(())
}

#[test]
fn the_engine_is_not_packed_twice() -> Result<()> {
    let (head, body) = Gateway::start()?.get("/phone/engine.xz", HOST, "Accept-Encoding: gzip\r\n")?;
    assert!(body.starts_with(b"\xfd7zXZ") && !head.contains("content-encoding"));
    Ok(())
}

#[test]
fn a_host_name_gets_instructions_and_never_code() -> Result<()> {
    let gateway = Gateway::start()?;
    for host in [
        "portal.example",
        "app.county.example:443",
        "10.73.0.1.example",
        "a<b@10.73.0.1",
        "10.73.0.1:&lt",
        &format!("10.73.0.1:{}4557", "0".repeat(4000)),
        "",
    ] {
        for path in ["/", "/main.js", "/poster"] {
            let page = String::from_utf8(gateway.get(path, host, "")?.1)?;
            assert!(
                page.contains(&format!("http://{}/", gateway.address)) && !page.contains("script"),
                "{host}{path}"
            );
        }
    }
    assert!(String::from_utf8(gateway.get("/poster", HOST, "")?.1)?.contains(&format!("http://{HOST}/")));
    Ok(())
}

#[test]
fn a_test_for_a_captive_portal_passes_once_the_phone_has_chosen_to_stay() -> Result<()> {
    let gateway = Gateway::start()?;
    let probes = || -> Result<_> {
        let apple = gateway.get("/hotspot-detect.html", "captive.apple.example", "")?.1;
        let android = gateway.get("/generate_204", "connectivitycheck.example", "")?.0;
        Ok([String::from_utf8(apple)?.contains("Success"), android.contains(" 204 ")])
    };
    assert_eq!(probes()?, [false; 2]);
    gateway.get("/stay", "captive.apple.example", "")?;
    assert_eq!(probes()?, [true; 2]);
    Ok(())
}

#[test]
fn the_plan_is_the_one_that_the_node_has_now() -> Result<()> {
    let gateway = Gateway::start()?;
    gateway.place.send_modify(|place| place.signed_plan = "second".into());
    assert_eq!(gateway.get("/region.plan", HOST, "")?.1, b"second");
    Ok(())
}

#[test]
fn phones_that_stop_reading_hold_up_neither_an_app_nor_another_download() -> Result<()> {
    let gateway = Gateway::start()?;
    let path = "/phone/engine.xz";
    let _stalled: Vec<_> = (0..6).map(|_| gateway.ask(path, HOST, "")).collect::<Result<_>>()?;
    let mut answer = [0; 4];
    gateway.ask("/", HOST, "Upgrade: websocket\r\n")?.read_exact(&mut answer)?;
    assert_eq!(&answer, b"node");
    assert!(gateway.get(path, HOST, "")?.1.len() > 1 << 20);
    Ok(())
}

#[test]
fn a_bell_can_be_polled_in_each_form_and_takes_nothing() -> Result<()> {
    let (gateway, topic) = (Gateway::start()?, format!("/harbor-ht-{:032x}", 7));
    let body =
        |rest: &str| anyhow::Ok(String::from_utf8(gateway.get(&format!("{topic}{rest}"), HOST, "")?.1)?);
    let ring: serde_json::Value = serde_json::from_str(&body("/json?poll=1")?)?;
    assert_eq!((&ring["event"], &ring["title"]), (&"message".into(), &"Nouvèl sou apèl ou a".into()));
    let id = ring["id"].as_str().context("an id")?;
    assert!(
        body("/sse?poll=1&since=10m")?.starts_with("data: {") && body("/raw?poll=1")?.starts_with("Louvri")
    );
    assert_eq!([body(&format!("/json?poll=1&since={id}"))?, body("/json?poll=1&since=none")?], ["", ""]);
    assert_eq!(body("/auth")?, r#"{"success":true}"#);
    for rest in ["0/json", "/publish?message=Run", "/json?since=soon"] {
        assert!(gateway.get(&format!("{topic}{rest}"), HOST, "")?.0.contains(" 400 "), "{rest}");
    }
    Ok(())
}
