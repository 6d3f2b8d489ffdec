//! What a node lists as wrong, and what it doesn't.

use std::time::{Duration, SystemTime};

use harbor_daemon::Report;

use crate::site::{PATIENCE, REGION, Site, wait_until, wait_within};

fn has(report: &Report, part: &str) -> bool {
    report.problems.iter().any(|problem| problem.part == part)
}

#[tokio::test]
async fn a_planned_link_that_cannot_be_dialled_is_a_problem_only_in_its_window() -> anyhow::Result<()> {
    let site = Site::new()?;
    let window = "carrier = \"satellite\", every_s = 86400, for_s = 600, offset_s = 3600";
    site.sign(&REGION.replace("carrier = \"fiber\"", window), 1)?;
    // Holding the port without listening has every dial refused.
    let port = tokio::net::TcpSocket::new_v4()?;
    port.bind("127.0.0.1:0".parse()?)?;
    let (now_s, address) = (SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), port.local_addr()?);
    let at = |plan_s: u64| format!("dial.cable = '{address}'\nclock.plan_epoch_s = {}", now_s - plan_s);
    let node = site.start("east", &at(3600))?;
    wait_until(&node, |report| has(report, "link")).await?;

    site.configure("east", &at(0))?;
    node.reload().await?;
    // Three dials.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!has(&node.report().await?, "link"));
    Ok(())
}

#[tokio::test]
async fn two_machines_with_one_key_are_named_by_their_neighbour() -> anyhow::Result<()> {
    let sites = [Site::new()?, Site::new()?];
    let west = sites[0].start("west", "")?;
    let dial = format!("dial.cable = '{}'", west.report().await?.listen.links);
    let _east = sites[0].start("east", &dial)?;
    wait_until(&west, |report| report.node.links[0].up).await?;
    assert!(!west.report().await?.node.links[0].rival_peers);
    let _copy = sites[1].start("east", &dial)?;
    wait_until(&west, |report| report.problems.iter().any(|it| (&*it.part, &*it.name) == ("key", "east")))
        .await
}

#[tokio::test]
async fn an_address_that_takes_connections_and_says_nothing_is_a_problem_until_the_link_is_up()
-> anyhow::Result<()> {
    let site = Site::new()?;
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let east = site.start("east", &format!("dial.cable = '{}'", port.local_addr()?))?;
    // After a slow start, a node gives each handshake up to 30 s more than its 4.
    let patience = Duration::from_secs(34) + PATIENCE;
    wait_within(patience, &east, |report| has(report, "link")).await?;

    let west = site.start("west", "")?.report().await?.listen.links;
    tokio::spawn(async move {
        while let Ok((mut near, _)) = port.accept().await {
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut near, &mut tokio::net::TcpStream::connect(west).await?)
                    .await
            });
        }
    });
    wait_within(patience, &east, |report| report.node.links[0].up && !has(report, "link")).await
}

#[tokio::test]
async fn plans_that_cannot_be_kept_are_one_problem() -> anyhow::Result<()> {
    let site = Site::new()?;
    std::fs::create_dir_all(site.folder.path().join("west/spare/region.plan/in the way"))?;
    let node = site.start("west", "")?;
    let copies = |report: &Report| report.problems.iter().filter(|it| it.name == "copy").count();
    wait_until(&node, |report| copies(report) > 0).await?;
    site.sign(REGION, 2)?;
    node.reload().await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(copies(&node.report().await?), 1);
    Ok(())
}
