//! The audit's findings, and a deployment's life from first keys to revocation.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use harbor_config::Config;
use harbor_region::{KeyFile, NodeId, Plan, Region};
use harbor_setup::{Deployment, Replacement, SignOptions, audit};

const RING: &str = include_str!("../../../../docs/examples/three-nodes.toml");
const FARM: &str = "[[node]]\nname = '../farm'\nkind = 'radio'\nstorage_mib = 16\nx_km = 10\n\
    [[node.modem]]\nchannel = 'hills'\ndevice = '/dev/ttyUSB0'\ndialect = 'kiss'\n\
    [[channel]]\nname = 'hills'\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\n\
    range_km = 9\nmembers = ['harbor', 'school', '../farm']\n";

fn region(text: &str) -> Region {
    Region::parse(text).expect("a valid region")
}

fn deploy(folder: &Path, text: &str) -> anyhow::Result<Deployment> {
    let mut deployment = Deployment::create(folder)?;
    deployment.make_keys(&region(text), &[])?;
    deployment.sign(region(text), SignOptions::default())?;
    Ok(deployment)
}

/// What a node finds when it starts from its folder.
fn boot(deployment: &Deployment, name: &str) -> (Config, KeyFile, Plan) {
    let config = Config::load(&deployment.node_folder(name).join("node.toml")).expect("a configuration");
    let keys = KeyFile::load(&config.key).expect("a key file");
    let plan = Plan::load(&config.region, &keys.operator).expect("a plan");
    (config, keys, plan)
}

#[test]
fn the_audit_passes_a_ring_and_names_each_weak_spot() {
    let ring = audit(&region(RING).into());
    assert_eq!((ring.unreachable, ring.errors, ring.weak_spots), (None, Vec::new(), Vec::new()));
    assert!(matches!(&ring.warnings[..], [only] if only.contains("no [[desk]]")));

    let warnings = |text: &str| {
        let found = audit(&region(text).into());
        [found.weak_spots, found.warnings].concat().join("\n")
    };
    let farm = warnings(&format!("{RING}{FARM}"));
    assert!(farm.contains("node \"school\" is a single point of failure for \"../farm\""), "{farm}");
    assert!(farm.contains("no [[node.modem]] at \"harbor\", \"school\""), "{farm}");
    assert!(warnings(&RING.replace("wifi", "fiber")).contains("a fiber cut strands \"school\", \"clinic\""));
    let chain = warnings(&RING.replacen("wifi", "fiber", 1));
    assert!(chain.contains("with the fiber cut, link \"school-clinic\" is a single point"), "{chain}");
    assert!(warnings(&RING.replace(":15556", ":14556")).contains("the same \"address\""));
    assert!(warnings(&RING.replace("127.0.0.1:15556", "school.example:1")).contains("needs \"listen\""));

    let far = audit(&region(&format!("{RING}{FARM}").replace("x_km = 10", "x_km = 12")).into());
    assert_eq!(far.unreachable.unwrap(), "no link or channel reaches \"../farm\"");
}

#[test]
fn each_node_gets_a_private_folder_that_it_can_start_from() {
    let folder = tempfile::tempdir().unwrap();
    let deployment = deploy(folder.path(), &format!("{RING}{FARM}")).unwrap();
    let (config, keys, plan) = boot(&deployment, "school");
    assert_eq!(plan.node_with(&keys.keys), Some(NodeId(1)));
    assert_eq!(config.dial, [("school-clinic".into(), "127.0.0.1:16556".into())].into());
    assert_eq!(config.listen.links.port(), 15556);
    assert_eq!(fs::metadata(&config.key).unwrap().permissions().mode() & 0o777, 0o600);

    let farm = boot(&deployment, "../farm").0;
    assert!(farm.modem.contains_key("hills") && farm.listen.apps.ip().is_loopback());
    assert_eq!(fs::read_dir(folder.path().join("nodes")).unwrap().count(), 4);
}

#[test]
fn adding_a_node_changes_no_key_even_if_its_file_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let (config, keys, before) = boot(&deploy(folder.path(), RING).unwrap(), "school");
    fs::remove_file(config.key).unwrap();
    let after = boot(&deploy(folder.path(), &format!("{RING}{FARM}")).unwrap(), "harbor").2;
    assert_eq!((after.succeeds(&before), after.node_with(&keys.keys)), (Ok(()), Some(NodeId(1))));
}

#[test]
fn a_revoked_or_renewed_key_never_comes_back() {
    let folder = tempfile::tempdir().unwrap();
    let stolen = boot(&deploy(folder.path(), RING).unwrap(), "clinic").1.keys;
    let revoked = RING.replace("y_km = 1.5", "revoked = true");
    let (config, _, plan) = boot(&deploy(folder.path(), &revoked).unwrap(), "school");
    assert!(plan.node_with(&stolen).is_none() && config.dial.is_empty());

    let reinstated = deploy(folder.path(), RING).unwrap();
    let (_, second, plan) = boot(&reinstated, "clinic");
    assert_eq!((plan.node_with(&stolen), plan.node_with(&second.keys)), (None, Some(NodeId(2))));
    assert_eq!(reinstated.make_keys(&region(RING), &["clinic".into()]).unwrap(), 1);
    assert_eq!(boot(&deploy(folder.path(), RING).unwrap(), "clinic").2.node_with(&second.keys), None);
}

#[test]
fn signing_refuses_what_running_nodes_would_misread() {
    let folder = tempfile::tempdir().unwrap();
    let mut deployment = deploy(folder.path(), RING).unwrap();
    let mut refusal = |region| deployment.sign(region, SignOptions::default()).unwrap_err().to_string();
    assert!(refusal(region(&format!("{RING}{FARM}"))).contains("no key yet"));
    assert!(refusal(region(&RING.replace("\"school\"", "\"college\""))).contains("revoked = true"));
    let mut shorter = region(RING);
    shorter.links.remove(0);
    assert!(refusal(shorter.clone()).contains("--renumber"));
    assert_eq!(
        deployment.sign(shorter, SignOptions { least_serial: 9, renumber: true, overrule: false }).unwrap(),
        9
    );
}

#[test]
fn a_lost_key_is_replaced_with_the_spare_and_nodes_keep_their_key_files() {
    let (folder, safe) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (mut deployment, spare) = (deploy(folder.path(), RING).unwrap(), safe.path().join("spare.key"));
    let (_, old_keys, first) = boot(&deployment, "school");
    deployment.name_spare(&spare, None, 100).unwrap();
    assert!(
        Deployment::replace_key(folder.path(), &Replacement::default())
            .unwrap_err()
            .to_string()
            .contains("--spare")
    );

    fs::remove_file(folder.path().join("operator.key")).unwrap();
    Deployment::replace_key(
        folder.path(),
        &Replacement { spares: vec![spare.clone()], ..Replacement::default() },
    )
    .unwrap();
    let deployment = deploy(folder.path(), &format!("{RING}{FARM}")).unwrap();
    let (_, new_keys, last) = boot(&deployment, "../farm");
    assert_eq!((new_keys.operator, new_keys.keys.gossip()), (old_keys.operator, old_keys.keys.gossip()));
    assert_eq!(
        (last.succeeds(&first), last.node_with(&old_keys.keys)),
        (Ok(()), first.node_with(&old_keys.keys))
    );
    assert_ne!(last.succession.operator(), first.succession.operator());
}

#[test]
fn the_grid_stays_where_it_is_when_the_first_node_is_corrected() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let mut deployment = deploy(&folder.path().join("region"), RING)?;
    let first = harbor_region::Position { latitude: 44.3, longitude: -68.0 };
    let corrected = first.at([0.0, 2.2]);
    for origin in [first, corrected] {
        deployment.sign(Region { origin: Some(origin), ..region(RING) }, SignOptions::default())?;
    }
    let (signed, written) = (boot(&deployment, "harbor").2.region, region(RING));
    assert_eq!(signed.origin, Some(first));
    for (signed, written) in signed.nodes.iter().zip(&written.nodes) {
        assert!(
            first.at([signed.x_km, signed.y_km]).km_to(corrected.at([written.x_km, written.y_km])) < 0.005
        );
    }
    Ok(())
}

#[test]
fn the_next_command_clears_away_the_drafts_of_one_that_was_killed() {
    let folder = tempfile::tempdir().unwrap();
    let mut deployment = deploy(folder.path(), RING).unwrap();
    let drafts = [folder.path().join(".tmpA1b2C3"), deployment.node_folder("school").join(".tmpx9Y8z7")];
    let (leave, notes) =
        (|| drafts.iter().for_each(|it| fs::write(it, "half").unwrap()), folder.path().join(".tmp-notes"));
    fs::write(&notes, "mine").unwrap();
    leave();
    deployment.make_keys(&region(RING), &[]).unwrap();
    assert!(!drafts.iter().any(|it| it.exists()));

    leave();
    let other_command = fs::File::open(folder.path()).unwrap();
    other_command.lock_shared().unwrap();
    deployment.sign(region(RING), SignOptions::default()).unwrap();
    assert!(drafts.iter().all(|it| it.exists()));
    drop(other_command);
    deployment.sign(region(RING), SignOptions::default()).unwrap();
    assert!(!drafts.iter().any(|it| it.exists()) && notes.exists());
}
