//! What a subscriber to a bell asks for.

#![no_main]

// Its crate would bring the whole page with it.
#[allow(dead_code)]
#[path = "../../crates/node/phone-access/src/bells/request.rs"]
mod request;

libfuzzer_sys::fuzz_target!(|target: &str| {
    // Few inputs would begin with a topic by chance.
    for target in [target.into(), format!("/harbor-en-{:032x}{target}", 7)] {
        if let Ok(request) = target.parse::<request::Request>() {
            assert!(request.topics.iter().all(|topic| target.contains(&topic.to_string())));
        }
    }
});
