//! Each real driver, in a real node, on its emulated device.

use harbor_region::ModemKind;

use crate::hamlet::Hamlet;

fn play(kind: ModemKind) -> anyhow::Result<()> {
    let mut hamlet = Hamlet::new(
        r#"{"t": 0, "do": "send", "id": 1, "from": "ana", "to": "cai", "class": "emergency", "text": "Get to high ground"}
{"t": 2, "do": "kill", "nodes": ["farm"]}
{"t": 2.5, "do": "start", "nodes": ["farm"]}
{"t": 3, "do": "send", "id": 2, "from": "cai", "to": "ben", "class": "normal", "bytes": 500}
{"t": 400, "do": "end"}"#,
    )?;
    hamlet.scenario.region.equip(kind);
    hamlet.scenario.region.channels[0].duty = 0.1;
    let air = &hamlet.play("out", None)?.summary.channels["air"];
    assert!(air.modems["farm"].airtime_s > 1.0 && air.over_duty == 0, "{air:?}");
    hamlet.check("out")
}

#[test]
fn mail_crosses_on_an_sx1262() -> anyhow::Result<()> {
    play(ModemKind::Sx1262)
}

#[test]
fn mail_crosses_on_meshcore() -> anyhow::Result<()> {
    play(ModemKind::MeshCore)
}

#[test]
fn mail_crosses_on_an_rnode() -> anyhow::Result<()> {
    play(ModemKind::RNode)
}
