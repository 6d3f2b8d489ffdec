//! Configuration, reloading, status and metrics.

use harbor_daemon::{Daemon, Report};

use crate::site::{REGION, Site, wait_until};

fn is_linked(report: &Report) -> bool {
    report.node.links.iter().any(|link| link.up)
}

#[tokio::test]
async fn a_reload_takes_up_a_new_address_and_then_a_revocation() -> anyhow::Result<()> {
    let site = Site::new()?;
    let (east, west) = (site.start("east", "")?, site.start("west", "")?);
    site.configure("east", &format!("dial.cable = '{}'", west.report().await?.listen.links))?;
    east.reload().await?;
    wait_until(&west, is_linked).await?;

    site.sign(&REGION.replace(r#"{ name = "east","#, r#"{ name = "east", revoked = true,"#), 2)?;
    west.reload().await?;
    wait_until(&west, |report| report.plan_serial == 2 && !is_linked(report)).await
}

#[tokio::test]
async fn an_older_plan_is_refused_also_after_a_restart() -> anyhow::Result<()> {
    let site = Site::new()?;
    site.sign(REGION, 5)?;
    let config = site.configure("east", "")?;
    drop(Daemon::open(&config)?);
    let west = site.start("west", "")?;

    site.sign(REGION, 4)?;
    assert!(west.reload().await.unwrap_err().to_string().contains("serial 4"));
    assert_eq!(west.report().await?.plan_serial, 5);

    let restarted = site.start("east", "")?.report().await?;
    assert_eq!(restarted.plan_serial, 5);
    assert!(restarted.problems.iter().any(|problem| problem.cause.contains("serial 4")));

    // Without its copies of the newer plan, a node has none that it may use.
    std::fs::remove_dir_all(site.folder.path().join("east.plans"))?;
    let config = site.configure("east", "")?;
    std::fs::write(&config, std::fs::read_to_string(&config)?.replace("'east'", "'other'"))?;
    std::fs::create_dir(config.with_file_name("other"))?;
    std::fs::write(config.with_file_name("other/plan-serial"), "5\n")?;
    assert!(Daemon::open(&config).err().unwrap().to_string().contains("serial 4"));
    Ok(())
}

#[tokio::test]
async fn a_mistake_in_the_configuration_is_named() -> anyhow::Result<()> {
    let site = Site::new()?;
    for (mistake, words) in [
        ("dail.cable = 'x:1'", ["east.toml:5:", "unknown", "dail"]),
        ("dial.cabel = 'x:1'", ["east.toml", "no link", "cabel"]),
        ("modem.sea = { port.tcp = 'x:1', dialect = 'kiss' }", ["east.toml", "no channel", "sea"]),
    ] {
        let error = format!("{:#}", Daemon::open(&site.configure("east", mistake)?).err().unwrap());
        assert!(words.iter().all(|word| error.contains(word)), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn the_status_port_serves_a_report_and_metrics() -> anyhow::Result<()> {
    let site = Site::new()?;
    site.sign(&REGION.replace("cable", r#"a \"cable\""#), 3)?;
    let address = site.start("east", "")?.report().await?.listen.status.to_string();
    let (report, metrics) = tokio::task::spawn_blocking(move || {
        let metrics = minreq::get(format!("http://{address}/metrics")).send()?;
        anyhow::Ok((harbor_daemon::fetch_report(&address)?, metrics.as_str()?.to_owned()))
    })
    .await??;
    assert!(report.to_string().starts_with("east in test (plan 3)"));
    for line in ["harbor_plan_serial 3", "harbor_problems 2", r#"harbor_link_up{link="a \"cable\""} 0"#] {
        assert!(metrics.lines().any(|found| found == line), "{metrics}");
    }
    Ok(())
}

#[tokio::test]
async fn health_keeps_crossing_a_link_after_a_new_plan() -> anyhow::Result<()> {
    let site = Site::new()?;
    let west = site.start("west", "")?;
    let listen = west.report().await?.listen;
    let east = site.start("east", &format!("dial.cable = '{}'", listen.links))?;
    wait_until(&west, |report| report.node.health.heard == 2).await?;

    site.sign(REGION, 2)?;
    west.reload().await?;
    east.reload().await?;
    let keys = harbor_region::KeyFile::load(&site.folder.path().join("east.key"))?.keys;
    let is_new = |heard: &harbor_health::Heard| {
        harbor_health::Record::decode(&heard.record).is_some_and(|it| it.plan == 2)
    };
    let poll = async {
        while !harbor_status::overview::fetch(&listen.apps.to_string(), &keys, (0, &Default::default()))
            .await?
            .overview
            .heard
            .iter()
            .all(is_new)
        {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        Ok(())
    };
    tokio::time::timeout(crate::site::PATIENCE, poll).await?
}
