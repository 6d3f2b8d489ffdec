//! The latest notice of each slot. Whatever order notices come in, a board ends up with the same ones. It keeps those that
//! have expired, so no clock decides what it holds, and none can have it take a replay.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use harbor_bundle::ResidentKey;
use harbor_region::Region;

use crate::notice::plain;
use crate::{Signed, Slot};

/// Of one key's slots. One more displaces the oldest.
pub const MOST_EACH: usize = 256;

/// Those who may post: the alerters for any place, and each notice poster for her own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signers(BTreeMap<ResidentKey, Signer>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Signer {
    name: String,
    /// Empty for an alerter.
    places: Vec<String>,
}

impl Signers {
    pub fn of(region: &Region) -> Self {
        let mut all = BTreeMap::new();
        for poster in &region.notice_posters {
            let new = || Signer { name: poster.name.clone(), places: Vec::new() };
            all.entry(ResidentKey(poster.key)).or_insert_with(new).places.push(poster.place.clone());
        }
        let alerters = region.alerters.iter().rev();
        all.extend(
            alerters.map(|it| (ResidentKey(it.key), Signer { name: it.name.clone(), places: Vec::new() })),
        );
        Self(all)
    }

    pub fn keys(&self) -> impl Iterator<Item = ResidentKey> {
        self.0.keys().copied()
    }

    pub fn name(&self, key: &ResidentKey) -> Option<&str> {
        Some(&self.0.get(key)?.name)
    }

    /// Those that this key may post for, if it may post at all. With none, that is any.
    pub fn places(&self, key: &ResidentKey) -> Option<&[String]> {
        Some(&self.0.get(key)?.places)
    }

    pub fn allow(&self, key: &ResidentKey, place: &str) -> bool {
        self.places(key).is_some_and(|own| own.is_empty() || own.iter().any(|it| plain(it) == plain(place)))
    }

    /// Shows whether two plans believe the same notices.
    pub fn digest(&self) -> [u8; 2] {
        let mut hasher = blake3::Hasher::new();
        for (key, signer) in &self.0 {
            signer
                .places
                .iter()
                .fold(hasher.update(&key.0), |hasher, it| hasher.update(plain(it).as_bytes()));
        }
        let [first, second, ..] = *hasher.finalize().as_bytes();
        [first, second]
    }
}

#[derive(Clone, Debug, Default)]
pub struct Board {
    signers: Signers,
    notices: BTreeMap<Slot, Signed>,
}

impl Board {
    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    /// Returns the notices that these signers leave with nobody to vouch for them.
    pub fn set_signers(&mut self, signers: Signers) -> Vec<Signed> {
        let void = self.notices.extract_if(.., |_, it| !signers.allow(&it.signer, &it.notice.place));
        let void = void.map(|(_, it)| it).collect();
        self.signers = signers;
        void
    }

    /// The notice whose place this one would take.
    pub fn rival(&self, new: &Signed) -> Option<&Signed> {
        self.notices.get(&new.slot).or_else(|| {
            let own = || self.iter().filter(|it| it.signer == new.signer);
            own().nth(MOST_EACH - 1).and_then(|_| own().min_by_key(|it| it.rank()))
        })
    }

    /// Returns the notice that it displaces. It gives this one back if it has it, or a later one.
    pub fn insert(&mut self, new: Signed) -> Result<Option<Signed>, Box<Signed>> {
        let displaced = match self.rival(&new) {
            Some(rival) if rival.rank() >= new.rank() => return Err(new.into()),
            rival => rival.map(|it| it.slot),
        };
        let displaced = displaced.and_then(|slot| self.notices.remove(&slot));
        self.notices.insert(new.slot, new);
        Ok(displaced)
    }

    pub fn get(&self, slot: Slot) -> Option<&Signed> {
        self.notices.get(&slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Signed> {
        self.notices.values()
    }

    pub fn within(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = &Signed> {
        self.notices.range(slots).map(|(_, it)| it)
    }

    pub fn is_empty(&self) -> bool {
        self.notices.is_empty()
    }
}
