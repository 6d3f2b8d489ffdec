//! A node runs the same from a plan however that came, and keeps what last worked.

use std::path::Path;
use std::thread::JoinHandle;

use harbor_daemon::{Daemon, Remote, Report};
use harbor_region::{OperatorKey, Plan, Region};

use crate::site::{REGION, Site, wait_until};

/// A node with a runtime of its own, so that nothing of it is left once it is dropped.
struct Life {
    node: Remote,
    end: Option<(tokio::sync::oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Life {
    fn begin(config: &Path) -> anyhow::Result<Self> {
        let runtime = harbor_daemon::runtime()?;
        let daemon = {
            let _inside = runtime.enter();
            Daemon::open(config)
        };
        let (node, (stop, stopped)) =
            (daemon.as_ref().map(Daemon::remote).ok(), tokio::sync::oneshot::channel());
        let (fault, daemon) = (daemon.as_ref().err().map(|error| format!("{error:#}")), daemon.ok());
        let thread = std::thread::spawn(move || {
            let Some(daemon) = daemon else { return };
            runtime.block_on(async {
                tokio::select! { _ = daemon.run() => {}, _ = stopped => {} }
            })
        });
        Ok(Self { node: node.ok_or_else(|| anyhow::anyhow!("{fault:?}"))?, end: Some((stop, thread)) })
    }
}

impl Drop for Life {
    fn drop(&mut self) {
        self.end.take().into_iter().for_each(|(stop, thread)| drop((stop.send(()), thread.join())));
    }
}

fn is_linked(report: &Report) -> bool {
    report.node.links.iter().any(|link| link.up)
}

fn with_west_at(address: impl std::fmt::Display) -> String {
    REGION.replace(r#"name = "west","#, &format!(r#"name = "west", address = "{address}","#))
}

fn without_link(region: &str) -> String {
    Vec::from_iter(region.lines().filter(|line| !line.starts_with("link"))).join("\n")
}

/// Each on a machine of its own, and the address of the one that runs.
async fn east_and_west() -> anyhow::Result<(Site, Site, Life, std::net::SocketAddr)> {
    let (east, west) = (Site::new()?, Site::new()?);
    let life = Life::begin(&west.configure("west", "")?)?;
    let address = life.node.report().await?.listen.links;
    Ok((east, west, life, address))
}

#[tokio::test]
async fn a_plan_that_a_reload_would_refuse_is_not_taken_at_a_restart() -> anyhow::Result<()> {
    let (site, operator) = (Site::new()?, OperatorKey::new([7; 32]));
    let sign_with_spare = |spare, later_s| {
        let mut plan = Plan::with_seeded_keys(Region::parse(REGION)?, 1).0;
        plan.succession.hand_over(&operator, operator.id(), Some(OperatorKey::new([spare; 32]).id()))?;
        plan.serial = plan.succession.serials().start + later_s;
        std::fs::write(site.folder.path().join("plan"), operator.sign(&plan))?;
        anyhow::Ok(plan.serial)
    };
    let serial = sign_with_spare(8, 1)?;
    drop(Daemon::open(&site.configure("east", "")?)?);
    sign_with_spare(9, 2)?;
    let report = site.start("east", "")?.report().await?;
    assert_eq!(report.plan_serial, serial);
    assert!(report.problems.iter().any(|problem| problem.cause.contains("is refused")));
    Ok(())
}

#[tokio::test]
async fn a_link_and_a_channel_keep_their_settings_through_a_renaming_and_a_removal() -> anyhow::Result<()> {
    for stated in ["", "for_plan = 1"] {
        let (site, west_site, west, address) = east_and_west().await?;
        let modem = "modem.air = { port.tcp = '127.0.0.1:0', dialect = 'kiss' }";
        let config = site.configure("east", &format!("{stated}\ndial.cable = '{address}'\n{modem}"))?;
        drop(Life::begin(&config)?);
        let renamed = REGION.replace("cable", "causeway").replace("air", "sound");
        [&site, &west_site].iter().try_for_each(|site| site.sign(&renamed, 2))?;
        west.node.reload().await?;
        let east = Life::begin(&config)?;
        wait_until(&east.node, is_linked).await?;
        assert_eq!(east.node.report().await?.modems[0].channel, "sound");

        site.sign(&without_link(&renamed), 3)?;
        east.node.reload().await?;
        drop(east);
        assert_eq!(Life::begin(&config)?.node.report().await?.plan_serial, 3);
    }
    Ok(())
}

#[tokio::test]
async fn a_link_is_dialled_where_a_later_plan_says_and_then_where_it_last_came_up() -> anyhow::Result<()> {
    let (site, _west_site, _west, address) = east_and_west().await?;
    site.sign(&without_link(REGION), 1)?;
    let config = site.configure("east", "for_plan = 1")?;
    let east = Life::begin(&config)?;
    site.sign(&with_west_at(address), 2)?;
    east.node.reload().await?;
    let worked = site.folder.path().join("east/spare/worked");
    let is_kept = || {
        String::from_utf8_lossy(&std::fs::read(&worked).unwrap_or_default()).contains(&address.to_string())
    };
    wait_until(&east.node, |report| is_linked(report) && is_kept()).await?;
    drop(east);

    site.sign(&with_west_at("127.0.0.1:0"), 3)?;
    wait_until(&Life::begin(&config)?.node, is_linked).await
}

#[tokio::test]
async fn files_that_are_a_plan_behind_lose_no_link_of_the_plan_that_runs() -> anyhow::Result<()> {
    let (site, _west_site, _west, address) = east_and_west().await?;
    site.sign(&with_west_at(address), 3)?;
    drop(Life::begin(&site.configure("east", "for_plan = 3")?)?);
    site.sign(&without_link(REGION), 2)?;
    wait_until(&Life::begin(&site.configure("east", "for_plan = 2")?)?.node, is_linked).await
}

#[tokio::test]
async fn a_plan_crosses_either_way_over_a_link_that_it_keeps_down() -> anyhow::Result<()> {
    for is_dialler_behind in [true, false] {
        let (east_site, west_site, west, address) = east_and_west().await?;
        let config = east_site.configure("east", &format!("for_plan = 1\ndial.cable = '{address}'"))?;
        drop(Life::begin(&config)?);
        if is_dialler_behind { &west_site } else { &east_site }
            .sign(&REGION.replace("cable", "causeway"), 2)?;
        west.node.reload().await?;
        let east = Life::begin(&config)?;
        let behind = if is_dialler_behind { &east.node } else { &west.node };
        wait_until(behind, |report| report.node.bulletins.newest_plan == Some(2)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_region_that_is_founded_anew_may_begin_with_a_lower_serial() -> anyhow::Result<()> {
    let site = Site::new()?;
    site.sign(REGION, 9)?;
    let config = site.configure("east", "")?;
    drop(Life::begin(&config)?);
    let (operator, (mut plan, keys)) =
        (OperatorKey::new([8; 32]), Plan::with_seeded_keys(Region::parse(REGION)?, 2));
    plan.serial = 1;
    let key = harbor_region::KeyFile { node: "east".into(), keys: keys[0].clone(), operator: operator.id() };
    std::fs::write(config.with_file_name("east.key"), key.to_toml())?;
    std::fs::write(config.with_file_name("plan"), operator.sign(&plan))?;
    assert_eq!(Life::begin(&config)?.node.report().await?.plan_serial, 1);
    Ok(())
}

#[tokio::test]
async fn a_node_that_has_moved_takes_the_plan_to_a_neighbour_that_was_off() -> anyhow::Result<()> {
    let (east_site, west_site, west, old) = east_and_west().await?;
    [&east_site, &west_site].iter().try_for_each(|site| site.sign(&with_west_at(old), 2))?;
    west.node.reload().await?;
    let config = east_site.configure("east", &format!("dial.cable = '{old}'"))?;
    let east = Life::begin(&config)?;
    let worked = west_site.folder.path().join("west/spare/worked");
    let is_kept =
        || String::from_utf8_lossy(&std::fs::read(&worked).unwrap_or_default()).contains(&old.to_string());
    wait_until(&west.node, |_| is_kept()).await?;
    drop(west);

    let east_at = format!(r#"name = "east", address = "{}","#, east.node.report().await?.listen.links);
    west_site.sign(&with_west_at("127.0.0.1:0").replace(r#"name = "east","#, &east_at), 3)?;
    let _west = Life::begin(&west_site.configure("west", "")?)?;
    wait_until(&east.node, |report| report.node.bulletins.newest_plan == Some(3)).await
}

#[tokio::test]
async fn a_node_takes_the_plan_to_a_neighbour_that_has_not_heard_of_their_link() -> anyhow::Result<()> {
    let (east_site, west_site) = (Site::new()?, Site::new()?);
    east_site.sign(&without_link(REGION), 1)?;
    let east = Life::begin(&east_site.configure("east", "for_plan = 1")?)?;
    let east_at = format!(r#"name = "east", address = "{}","#, east.node.report().await?.listen.links);
    west_site.sign(&with_west_at("127.0.0.1:0").replace(r#"name = "east","#, &east_at), 2)?;
    let _west = Life::begin(&west_site.configure("west", "for_plan = 2")?)?;
    wait_until(&east.node, |report| report.node.bulletins.newest_plan == Some(2)).await
}

#[tokio::test]
async fn the_address_that_last_worked_follows_its_link_to_a_new_number() -> anyhow::Result<()> {
    let (site, west_site, west, address) = east_and_west().await?;
    let grown = |region: String| {
        region.replacen(
            "},\n]",
            r#"}, { name = "far", kind = "gateway", x_km = 2, y_km = 0, storage_mib = 64 }]"#,
            1,
        )
    };
    let first = r#"link = [{ name = "spur", a = "far", b = "west", carrier = "fiber", rate_bps = 1000000, delay_ms = 1, loss = 0 }, "#;
    let both = grown(with_west_at(address)).replace("link = [", first);
    [&site, &west_site].iter().try_for_each(|site| site.sign(&both, 2))?;
    west.node.reload().await?;
    let config = site.configure("east", "for_plan = 1")?;
    let east = Life::begin(&config)?;
    let worked = site.folder.path().join("east/spare/worked");
    let is_kept = || {
        String::from_utf8_lossy(&std::fs::read(&worked).unwrap_or_default()).contains(&address.to_string())
    };
    wait_until(&east.node, |_| is_kept()).await?;
    drop(east);

    [&site, &west_site].iter().try_for_each(|site| site.sign(&grown(with_west_at("127.0.0.1:0")), 3))?;
    west.node.reload().await?;
    wait_until(&Life::begin(&config)?.node, is_linked).await
}

/// Installs a plan that follows the first one, and in which this node has a new key.
fn install_renewal(site: &Site, node: usize, serial: u64) -> anyhow::Result<()> {
    let (operator, (mut first, keys)) =
        (OperatorKey::new([7; 32]), Plan::with_seeded_keys(Region::parse(REGION)?, 1));
    let mut keys = Vec::from_iter(keys.iter().map(|keys| Some(keys.public())));
    keys[node] = Some(operator.node_keys([9; 32]).public());
    let mut plan = Plan::new(first.region.clone(), keys);
    (first.serial, plan.serial) = (1, serial);
    plan.follow([&first]);
    Ok(std::fs::write(site.folder.path().join("plan"), operator.sign(&plan))?)
}

#[tokio::test]
async fn a_copied_plan_that_renews_the_nodes_own_key_is_held_and_no_stale_one_undoes_it() -> anyhow::Result<()>
{
    for is_reloaded in [true, false] {
        let site = Site::new()?;
        let config = site.configure("east", "")?;
        let mut east = Life::begin(&config)?;
        install_renewal(&site, 0, 2)?;
        if is_reloaded {
            east.node.reload().await?;
        } else {
            drop(east);
            east = Life::begin(&config)?;
        }
        let report = east.node.report().await?;
        assert_eq!((report.plan_serial, report.node.bulletins.newest_plan), (1, Some(2)));
        assert!(report.problems.iter().any(|problem| problem.cause.contains("a key that it doesn't have")));

        let signed = std::fs::read(site.folder.path().join("plan"))?;
        let record = harbor_region::delta::between(None, &signed);
        let is_stored = || {
            let files = std::fs::read_dir(site.folder.path().join("east")).into_iter().flatten().flatten();
            let mut logs = files.filter_map(|file| std::fs::read(file.path()).ok());
            logs.any(|log| log.windows(record.len()).any(|part| part == record))
        };
        wait_until(&east.node, |_| is_stored()).await?;
        site.sign(REGION, 3)?;
        assert!(east.node.reload().await.is_err());
        drop(east);
        let report = Life::begin(&config)?.node.report().await?;
        assert_eq!((report.plan_serial, report.node.bulletins.newest_plan), (1, Some(2)));
        assert!(report.problems.iter().any(|problem| problem.cause.contains("plan 3 is refused")));
    }
    Ok(())
}

#[tokio::test]
async fn a_node_starts_on_its_neighbours_later_plan_and_keeps_it_through_a_wipe_and_a_restore()
-> anyhow::Result<()> {
    let (site, west_site, west, address) = east_and_west().await?;
    let (config, data) =
        (site.configure("east", &format!("dial.cable = '{address}'"))?, site.folder.path().join("east"));
    west_site.sign(REGION, 2)?;
    west.node.reload().await?;
    let starts_on_the_later_plan = async || {
        let report = Life::begin(&config)?.node.report().await?;
        assert_eq!(report.plan_serial, 2);
        assert!(report.problems.iter().all(|problem| problem.part != "plan"), "{:?}", report.problems);
        anyhow::Ok(())
    };
    starts_on_the_later_plan().await?;
    drop(west);
    std::fs::copy(site.folder.path().join("plan"), data.join("spare/region.plan"))?;
    std::fs::write(data.join("plan-serial"), "1\n")?;
    starts_on_the_later_plan().await?;
    std::fs::rename(&data, west_site.folder.path().join("gone"))?;
    starts_on_the_later_plan().await
}
