//! A volunteer's spreadsheet of who is safe.

#![no_main]

use std::cell::RefCell;

use harbor_bundle::Instant;
use harbor_engine::api::{Command, SafeList};
use harbor_engine::{Database, Engine, Now};
use harbor_register::Address;

const NOW: Now = Now { wall: Instant::ZERO, steady: Instant::ZERO };

thread_local! {
    /// Reading a list changes nothing in it.
    static APP: RefCell<Engine> =
        Engine::open(Database::open_in_memory().expect("a database"), NOW).expect("an app").into();
}

libfuzzer_sys::fuzz_target!(|input: &str| {
    // Few inputs would have the headings by chance.
    for text in [input.into(), format!("Agreed,Name,Phone\nyes,Ana,{input}")] {
        if let Ok(list) = APP.with_borrow_mut(|app| app.handle_command(NOW, Command::ReadSafeList { text })) {
            let list: SafeList = serde_json::from_value(list).expect("a list");
            assert!(list.people.iter().all(|(_, who)| who.parse::<Address>().is_ok()));
        }
    }
});
