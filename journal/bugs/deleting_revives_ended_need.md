# Deleting a check-in brought back the need that it ended

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** `family` again had a request for oxygen that Ben had ended.

**Cause.** As in [clearing_ends_standing_need](clearing_ends_standing_need.md).

**Fix.** The check-in leaves a husk.

**Tests.** `needs_stand_together_and_no_erasure_ends_or_revives_one`, in `crates/resident/engine/tests/people`.
