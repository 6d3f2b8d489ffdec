//! Tickets, which let a call open with no state about its caller, as a TLS server's do.
//!
//! A ticket is the caller's mailbox and a check, enciphered with FF1 (NIST SP 800-38G) under the dispatchers'
//! secret. Its key is derived from the ticket and that secret.

use aes::Aes256;
use fpe::ff1::{BinaryNumeralString, FF1};
use harbor_bundle::Mailbox;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::{Alias, Secret};
use crate::Identity;

/// A ticket holds so many bits of its home's number. The rest are its *page*, which only its key depends on.
const HOME_BITS: u32 = 12;
/// They tell apart the apps that claim one mailbox.
const CHECK_BITS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub [u8; 6]);

/// All that an app needs to make short calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub ticket: Ticket,
    key: [u8; 16],
}

/// One generation of the secret that all dispatchers share.
pub struct Role {
    identity: Identity,
    secret: Secret,
    cipher: FF1<Aes256>,
}

impl Ticket {
    pub fn number(self) -> u64 {
        self.0.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }
}

impl Grant {
    pub fn secret(&self) -> Secret {
        Secret(blake3::derive_key("harbor ticket secret 1", &self.key))
    }
}

impl Role {
    pub fn new(secret: [u8; 32]) -> Self {
        let cipher =
            FF1::new(&blake3::derive_key("harbor ticket cipher 1", &secret), 2).expect("2 is a radix");
        let keys = Secret(blake3::derive_key("harbor ticket keys 1", &secret));
        Self { identity: Identity::new(secret, NodeId(0)), secret: keys, cipher }
    }

    pub fn call_key(&self) -> [u8; 32] {
        self.identity.card().key.0
    }

    /// The secret of a caller who has no ticket.
    pub fn hear(&self, public: [u8; 32]) -> Option<Secret> {
        Alias::heard(&self.identity, public).map(|alias| alias.secret)
    }

    /// Every dispatcher gives the same app the same ticket. Only if this is true may it be granted.
    pub fn ticket_for(&self, caller: &Secret, Mailbox { home, hint }: Mailbox) -> (Ticket, bool) {
        let check = u32::from_be_bytes(self.secret.tag(b"check", &caller.0)) >> HOME_BITS;
        let word = home.0 << CHECK_BITS | check;
        let plain = [&hint.to_be_bytes()[..], &word.to_be_bytes()].concat();
        let ticket = self.cipher.encrypt(&[], &BinaryNumeralString::from_bytes_le(&plain));
        (Ticket(six_bytes(ticket.ok())), !home.is_abroad())
    }

    pub fn grant(&self, ticket: Ticket, home: NodeId) -> Grant {
        let page = Some((home.number() >> HOME_BITS) as u8).filter(|&page| page > 0);
        Grant { ticket, key: self.secret.tag(b"key", &[&ticket.0, page.as_slice()].concat()) }
    }

    /// No caller can work it out.
    pub fn retelling_key(&self) -> super::Key {
        super::Key::derive(&self.secret, b"retold")
    }

    pub fn remark_key(&self) -> super::Key {
        super::Key::derive(&self.secret, b"remark")
    }

    /// One for each page. The true one is that whose key opens the call.
    pub fn mailboxes_of(&self, ticket: Ticket) -> impl Iterator<Item = Mailbox> {
        let plain = self.cipher.decrypt(&[], &BinaryNumeralString::from_bytes_le(&ticket.0));
        let [high, low, word @ ..] = six_bytes(plain.ok());
        let homes = ((u32::from_be_bytes(word) >> CHECK_BITS) as u16..=u16::MAX).step_by(1 << HOME_BITS);
        homes.map(move |home| Mailbox { home: NodeId::numbered(home), hint: u16::from_be_bytes([high, low]) })
    }

    /// What gateways know a mailbox's calls by.
    pub fn sign_of(&self, Mailbox { home, hint }: Mailbox) -> [u8; harbor_calls::SIGN_BYTES] {
        self.secret.tag(b"sign", [home.number(), hint].map(u16::to_be_bytes).as_flattened())
    }

    /// Where a dispatcher keeps what they know of a mailbox's callers.
    pub fn row_of(&self, Mailbox { home, hint }: Mailbox) -> u64 {
        u64::from_be_bytes(
            self.secret.tag(b"row", [home.number(), hint].map(u16::to_be_bytes).as_flattened()),
        ) >> 8
    }
}

fn six_bytes(bits: Option<BinaryNumeralString>) -> [u8; 6] {
    bits.and_then(|bits| bits.to_bytes_le().try_into().ok()).expect("FF1 takes 48 bits, and gives as many")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_true_mailbox_has_a_tickets_key_at_any_home() {
        let role = Role::new([1; 32]);
        for number in [0, 4095, 4096, 4999, 64_999] {
            let mailbox = Mailbox { home: NodeId::numbered(number), hint: 77 };
            let (ticket, may_grant) = role.ticket_for(&Secret([2; 32]), mailbox);
            let granted = role.grant(ticket, mailbox.home);
            let keyed = role.mailboxes_of(ticket).filter(|it| role.grant(ticket, it.home) == granted);
            assert_eq!((may_grant, Vec::from_iter(keyed)), (true, vec![mailbox]));
        }
    }
}
