use harbor_health::Record;
use harbor_region::{OperatorKey, Region};
use harbor_status::overview::Overview;
use tokio::net::TcpListener;

use super::*;

/// `hall` runs the plan that revokes `shed`. The stolen `shed` is still on the first, and hears nobody.
struct Theft {
    plans: [Vec<u8>; 2],
    stolen_address: String,
    folder: tempfile::TempDir,
    operator: OperatorKey,
}

impl Theft {
    async fn new() -> anyhow::Result<Self> {
        let operator = OperatorKey::new([1; 32]);
        let keys = [2, 3].map(|secret| operator.node_keys([secret; 32]));
        let listeners = [TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?];
        let (hall, shed) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
        let mut region = Region::parse(&format!(
            "node = [{{ name = 'hall', kind = 'gateway', storage_mib = 64, apps = '{hall}' }}, \
                     {{ name = 'shed', kind = 'gateway', storage_mib = 64, apps = '{shed}' }}]"
        ))?;
        let plans = [1, 2].map(|serial| {
            region.nodes[1].revoked = serial == 2;
            let mut plan = Plan::new(region.clone(), keys.iter().map(|keys| Some(keys.public())).collect());
            plan.serial = serial;
            operator.sign(&plan)
        });
        for ((listener, keys), (node, serial)) in listeners.into_iter().zip(keys).zip([(0, 2), (1, 1)]) {
            let own = Heard {
                node: NodeId(node),
                age: Duration::ZERO,
                overdue_after: Duration::MAX,
                by_radio: false,
                is_far: false,
                record: Record { plan: serial, ..Record::default() }.encode().into(),
            };
            let signed_plan = Some(plans[serial as usize - 1].clone().into());
            let said = Overview {
                plan_serial: serial.into(),
                held_serial: None,
                borders: Vec::new(),
                signed_plan,
                heard: vec![own],
            };
            let plan = std::sync::Arc::new(Plan::open(&plans[serial as usize - 1], &operator.id())?);
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    let _ = overview::answer(stream, &keys, async { Ok((said.clone(), plan.clone())) }).await;
                }
            });
        }
        Ok(Self { plans, stolen_address: shed.to_string(), folder: tempfile::tempdir()?, operator })
    }

    fn pass(&self) -> Pass {
        let plan_file = self.folder.path().join("plan");
        Pass { keys: self.operator.watching_keys(), operator: self.operator.id(), plan_file }
    }

    fn plan(&self, serial: usize) -> anyhow::Result<Plan> {
        Ok(Plan::open(&self.plans[serial - 1], &self.operator.id())?)
    }
}

fn shows_the_revocation(watch: &Watch) -> bool {
    let said = watch.survey().to_string();
    said.starts_with("Every node is up, as hall knows it.")
        && said.split_whitespace().rev().take(2).eq(["revoked", "shed"])
}

#[tokio::test]
async fn a_watch_that_asks_the_stolen_node_learns_the_newer_plan_from_another() -> anyhow::Result<()> {
    let theft = Theft::new().await?;
    for serial in [1, 2] {
        let watch =
            Watch::start(theft.pass(), theft.plan(serial)?, Some(theft.stolen_address.clone())).await?;
        assert!(shows_the_revocation(&watch), "{}", watch.survey());
    }
    Ok(())
}

#[tokio::test]
async fn a_running_watch_follows_its_plan_file_and_believes_no_revoked_node() -> anyhow::Result<()> {
    let theft = Theft::new().await?;
    let without_addresses = |serial| {
        let mut plan = theft.plan(serial)?;
        plan.region.nodes.iter_mut().for_each(|node| node.site.apps = None);
        anyhow::Ok(plan)
    };
    let stolen = Some(theft.stolen_address.clone());
    let refusal = Watch::start(theft.pass(), without_addresses(2)?, stolen.clone()).await.err();
    assert!(refusal.is_some_and(|error| error.to_string().contains("has revoked the node at")));

    let mut watch = Watch::start(theft.pass(), without_addresses(1)?, stolen).await?;
    assert_eq!(watch.survey().source, Some("shed"));
    std::fs::write(theft.pass().plan_file, &theft.plans[1])?;
    watch.refresh().await?;
    assert!(shows_the_revocation(&watch), "{}", watch.survey());
    Ok(())
}
