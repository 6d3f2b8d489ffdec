//! A node runs the same from a plan however that came, and keeps what last worked.

use harbor_region::{OperatorKey, Plan, Region};

use crate::site::{REGION, Site};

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
    drop(harbor_daemon::Daemon::open(&site.configure("east", "")?)?);
    sign_with_spare(9, 2)?;
    let report = site.start("east", "")?.report().await?;
    assert_eq!(report.plan_serial, serial);
    assert!(report.problems.iter().any(|problem| problem.cause.contains("is refused")));
    Ok(())
}
