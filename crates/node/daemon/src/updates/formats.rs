//! Stored formats change only after a release's trial. The old program says which records it reads, and the new one's store
//! takes no others until then.

use harbor_release::launcher::TRIAL_VARIABLE;
use harbor_stack::RECORD_TYPES;

/// Hex. A later program may add more after a comma.
pub(super) fn reads() -> String {
    hex::encode(RECORD_TYPES)
}

/// Call it before any store is opened.
pub fn keep_to_old_formats() {
    if let Ok(reads) = std::env::var(TRIAL_VARIABLE) {
        let known = hex::decode(reads.split(',').next().unwrap_or_default()).unwrap_or_default();
        harbor_store::trial::bar(&Vec::from_iter(
            RECORD_TYPES.iter().copied().filter(|it| !known.contains(it)),
        ));
    }
}

pub(super) fn end_trial() {
    harbor_store::trial::bar(&[]);
}
