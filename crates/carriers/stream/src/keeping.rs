//! The remnants of all links as one file, so that a node which is off between two calls goes on at the next.
//!
//! It promises nothing, so a file that is damaged or of another version is ignored. A bundle that is made whole from
//! it must still match its hash.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{BundleId, Instant};
use serde::{Deserialize, Serialize};

use crate::link::Link;

/// The last character is the version.
const MAGIC: &[u8] = b"HARBORR1";
/// A node may lose its power as a call ends, so the file is also written this many times in each.
const WRITES_IN_CALL: u32 = 4;

#[derive(Serialize, Deserialize)]
struct Kept {
    link_tag: [u8; 8],
    id: BundleId,
    left_s: u32,
    sealed: Bytes,
}

#[derive(Default)]
pub struct Keeping {
    /// What the file has: the bundles, and how many bytes of each.
    written: Vec<(BundleId, u32)>,
    written_at: Instant,
}

impl Keeping {
    pub fn restore(&mut self, now: Instant, file: &[u8], links: &mut [Link]) {
        let kept = file.strip_prefix(MAGIC).and_then(|body| postcard::from_bytes::<Vec<Kept>>(body).ok());
        for Kept { link_tag, id, left_s, sealed } in kept.unwrap_or_default() {
            self.written.push((id, sealed.len() as u32));
            if let Some(link) = links.iter_mut().find(|link| link.neighbour.link_tag() == link_tag) {
                link.remnants.put(id, sealed, now + Duration::from_secs(left_s.into()));
            }
        }
    }

    /// The file's new contents, if it is due. A link that stays up finishes its bundles, and costs no write.
    pub fn poll(&mut self, now: Instant, links: &[Link]) -> Option<Vec<u8>> {
        let all = || links.iter().flat_map(|link| link.remnants.iter().map(move |remnant| (link, remnant)));
        let is_due = |link: &Link| {
            let pause = link.neighbour.spec.window.map(|window| window.open / WRITES_IN_CALL);
            link.session.is_none() || pause.is_some_and(|pause| now >= self.written_at + pause)
        };
        let has_grown =
            all().any(|(link, it)| is_due(link) && !self.written.contains(&(it.id, it.sealed.len() as u32)));
        let is_needless = |&(id, _): &(BundleId, u32)| all().all(|(_, remnant)| remnant.id != id);
        if !has_grown && (self.written.is_empty() || !self.written.iter().all(is_needless)) {
            return None;
        }
        self.written = all().map(|(_, remnant)| (remnant.id, remnant.sealed.len() as u32)).collect();
        self.written_at = now;
        let kept = Vec::from_iter(all().map(|(link, remnant)| Kept {
            link_tag: link.neighbour.link_tag(),
            id: remnant.id,
            left_s: (remnant.expires - now).as_secs().try_into().unwrap_or(u32::MAX),
            sealed: remnant.sealed.clone(),
        }));
        Some(postcard::to_extend(&kept, MAGIC.to_vec()).expect("a Vec takes any number of bytes"))
    }
}
