//! Whoever can name the release key can run any program on every node. So the operator's everyday key names it only once. Another
//! counts only in a plan whose line of operators' keys has grown, which needs the spare key if the region has one.

use std::path::Path;

use harbor_region::Succession;

/// The release key, and the first serial under the handovers that it was last seen with.
const PIN_FILE: &str = "key";

/// It blocks. A node that can't write its folder believes the plan, and can store no release either.
pub(super) fn believed(folder: &Path, planned: [u8; 32], succession: &Succession) -> [u8; 32] {
    let (path, epoch) = (folder.join(PIN_FILE), succession.serials().start);
    let pinned =
        std::fs::read(&path).ok().and_then(|bytes| postcard::from_bytes::<([u8; 32], u64)>(&bytes).ok());
    if let Some((key, _)) = pinned.filter(|&(_, since)| epoch <= since) {
        return key;
    }
    let pin = postcard::to_allocvec(&(planned, epoch)).expect("a vector has room");
    let _ = harbor_lasting::make_private_folder(folder)
        .and_then(|()| harbor_lasting::replace(&path, 0o644, &pin));
    planned
}

#[cfg(test)]
mod tests {
    use harbor_region::{OperatorKey, Plan, Region};

    use super::*;

    #[test]
    fn another_release_key_counts_only_after_a_handover() -> anyhow::Result<()> {
        let (folder, operator) = (tempfile::tempdir()?, OperatorKey::new([1; 32]));
        let signed = operator.sign(&Plan::unkeyed(Region::default()));
        let mut line = Plan::open(&signed, &operator.id())?.succession;
        assert_eq!([1, 2].map(|key| believed(folder.path(), [key; 32], &line)), [[1; 32]; 2]);
        line.hand_over(&operator, operator.successor([2; 32]).id(), None)?;
        assert_eq!([2, 3].map(|key| believed(folder.path(), [key; 32], &line)), [[2; 32]; 2]);
        Ok(())
    }
}
