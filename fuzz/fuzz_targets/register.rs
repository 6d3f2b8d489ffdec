//! A node's register, under any letters and packets of apps. And a typed number or address.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_region::{NodeId, Plan, Region};
use harbor_register::{Address, Register, Surroundings};

static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let node = |it| format!("{{ name = 'g{it}', kind = 'gateway', storage_mib = 1 }},");
    let text = format!("node = [{}]", String::from_iter((0..3).map(node)));
    Plan::with_seeded_keys(Region::parse(&text).unwrap(), 1).0
});

#[derive(Default)]
struct Around {
    now: Duration,
    is_by_air: bool,
    written: u32,
}

impl Surroundings for Around {
    fn now(&self) -> Duration {
        self.now
    }

    fn plan(&self) -> &Plan {
        &PLAN
    }

    fn epoch(&self) -> u64 {
        self.is_by_air.into()
    }

    fn first_heir(&mut self, home: NodeId, except: Option<NodeId>) -> Option<NodeId> {
        PLAN.first_heir(home, |node| Some(node) != except)
    }

    fn outlook(&mut self, _: NodeId) -> Outlook {
        if self.is_by_air {
            Outlook::Slow { wait: Duration::ZERO, is_last_mile: false }
        } else {
            Outlook::Fast
        }
    }

    fn last_loss(&self, _: NodeId) -> Option<i64> {
        None
    }

    fn send(&mut self, _: NodeId, _: Vec<u8>, _: Duration) {}

    fn write(&mut self, key: Option<u32>, _: &[u8]) -> Option<u32> {
        self.written += 1;
        key.or(Some(self.written))
    }

    fn erase(&mut self, _: u32) {}
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let typed = String::from_utf8_lossy(input);
    _ = (typed.parse::<Address>(), Address::to_dial(&typed));

    let (mut register, mut around, mut rest) = (Register::new(NodeId::at(0)), Around::default(), input);
    while let [step, length, after @ ..] = rest {
        let bytes;
        (bytes, rest) = after.split_at(after.len().min(usize::from(*length)));
        match step % 4 {
            0 => _ = register.handle_app(&mut around, step / 64, [step / 64; 8], bytes),
            1 => _ = register.handle_letter(&mut around, bytes, Duration::ZERO),
            2 => around.now += Duration::from_secs(1 << (step / 11)),
            _ => around.is_by_air ^= true,
        }
        register.drive(&mut around);
        while register.poll_app().is_some() {}
    }
});
