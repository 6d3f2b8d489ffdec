# A host's gateway that was revoked under 0.5.0 still said "saved"

**Found by** a tester, which is a model, on real processes.

**How it showed.** A neighbour revoked its border gateway before the upgrade. A new app still attached to that gateway, even after its operator had signed again.

**Cause.** 0.5.0 marked such a guest as revoked, as it does when a treaty ends, and voided no key.

**Fix.** Signing voids each revoked guest's key that its own county's plan has retired.

**Tests.** `signing_notes_the_endings_and_revocations_that_an_earlier_release_only_filed` in `crates/harbor/tests/treaties.rs`. The tester's script needs 0.5.0's program, so it is not in the project.

**What failed.** The app can't refuse every revoked guest, as it may still visit a county whose treaty has ended.

**Cost.** The upgrade has one more step, which is to sign and publish.
