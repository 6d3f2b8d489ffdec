//! What an attached app says to its node.

#![no_main]

use harbor_bundle::app::Packet;
use harbor_client::{Client, Identity, MemoryStorage};
use harbor_fuzz::{ME, Rig, pieces};
use harbor_stack::{AppConnection, Input, Output};

const CONNECTION: AppConnection = AppConnection(0);

fn attach(rig: &mut Rig) -> Result<(), harbor_client::Error> {
    let mut app = Client::open(Identity::new([3; 32], ME), MemoryStorage::default(), [4; 32], rig.now)?;
    app.handle_link_opened();
    app.drive(rig.now)?;
    while let Some(body) = app.poll_packet() {
        for output in rig.give(Input::App(CONNECTION, Packet { slot: 0, body })) {
            if let Output::App(_, packet) = output {
                app.handle_packet(rig.now, packet.body)?;
            }
        }
        app.drive(rig.now)?;
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut rig = Rig::empty();
    attach(&mut rig).expect("storage in memory doesn't fail");
    for packet in pieces(input).filter_map(|piece| Packet::decode(piece).ok()) {
        rig.give(Input::App(CONNECTION, packet));
    }
    rig.finish();
});
