//! The post office. It is a resident's app that the plan lists, and it carries postcards to and from email and SMS.
//!
//! | module | job |
//! | --- | --- |
//! | `settings` | The owner's file |
//! | `office` | What it does with postcards, answers, other offices' news and look-ups |
//! | `ledger` | What it remembers on disk |
//! | `wording` | What people outside read. `languages` has it in the residents' languages |
//! | `way` | What a way out must do. `mail`, `sms` and `practice` are the ways |

mod languages;
mod ledger;
mod mail;
mod office;
mod practice;
mod settings;
mod sms;
mod way;
mod wording;

pub use mail::read as read_mail;
pub use office::Office;
pub use practice::Outbox;
pub use settings::Settings;
pub use sms::read as read_text;

#[allow(deprecated, reason = "the program has ring already, and the other provider is a large C library")]
fn ciphers() -> std::sync::Arc<tokio_rustls::rustls::crypto::CryptoProvider> {
    tokio_rustls::rustls::crypto::ring::default_provider().into()
}

fn now_s() -> i64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs().cast_signed())
}

const DAY_S: i64 = 24 * 3600;

/// 48 bits, which JSON carries whole.
fn number_of(parts: &[&str]) -> u64 {
    let [a, b, c, d, e, f, ..] = *hash(parts).as_bytes();
    u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
}

fn hash(parts: &[&str]) -> blake3::Hash {
    blake3::hash(serde_json::json!(parts).to_string().as_bytes())
}
