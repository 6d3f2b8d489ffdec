//! Naming drafts. Any start of an app may be from a copy, so none goes on with the marks that it finds.
//!
//! Marks are too short to tell two lives apart for sure. So a draft also carries its start's name, until a receipt has
//! shown that the recipient knows no other start with the same offset.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::wire::{Check, Mark, Name, Parent, Stamp};

/// What is stored with a draft, and is therefore the same in every life that sends it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Naming {
    pub mark: Mark,
    pub name: Name,
    /// Under this number it needs no name. No draft was waiting before it, so it can get no other.
    pub bare_at: Option<u32>,
    pub check: Check,
}

/// For one contact. It is never stored.
#[derive(Clone, Copy)]
pub struct Start {
    name: Name,
    next: Mark,
    confirmed_offset: Option<Mark>,
}

/// Of this run of the app, since it last lost a link.
#[derive(Default)]
pub struct Starts {
    pub by_handle: BTreeMap<u32, Start>,
    /// There have been no others.
    pub are_first: bool,
}

impl Starts {
    /// The next draft for this contact begins another.
    pub fn end(&mut self, handle: u32) {
        self.by_handle.remove(&handle);
        self.are_first = false;
    }
}

impl Naming {
    /// A `parent` that is not implied is stated only if `states_parent`.
    pub fn stamp(self, number: u32, parent: Option<Mark>, states_parent: bool) -> Stamp {
        let parent = match parent {
            Some(mark) if mark.plus(1) == self.mark => Parent::Implied,
            Some(mark) if states_parent => Parent::Stated(mark),
            _ => Parent::Unsaid,
        };
        Stamp { mark: self.mark, start: (self.bare_at != Some(number)).then_some((self.name, parent)) }
    }
}

impl Start {
    /// An app's first run can be no copy. It has the offset zero to itself, and so needs no name.
    pub fn first() -> Self {
        Self { name: Name::default(), next: Mark::new(1), confirmed_offset: Some(Mark::default()) }
    }

    pub fn new(random: [u8; 8]) -> Self {
        let bits = u64::from_le_bytes(random);
        Self { name: Name::new((bits >> 32) as u32), next: Mark::new(bits as u32), confirmed_offset: None }
    }

    /// `count` messages have been given numbers so far.
    pub fn name_draft(&mut self, count: u32) -> Naming {
        let (mark, number) = (self.next, count + 1);
        self.next = mark.plus(1);
        let bare_at = (self.confirmed_offset == Some(mark.minus(number))).then_some(number);
        Naming { mark, name: self.name, bare_at, check: Check::default() }
    }

    /// A receipt that ends with this message has confirmed its name.
    pub fn confirm(&mut self, Naming { mark, name, .. }: Naming, number: u32) {
        if name == self.name && mark.minus(number) != Mark::default() {
            self.confirmed_offset = Some(mark.minus(number));
        }
    }
}
