# A second need hid the first

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A request for water hid one for insulin.

**Cause.** A relative had room for one need.

**Fix.** `needs` has all that stand, and the page shows each, and the resident's own. `need` is still the latest.

**Tests.** `needs_stand_together_and_no_erasure_ends_or_revives_one`, in `crates/resident/engine/tests/people`, and `browser/relatives.test.js`.
