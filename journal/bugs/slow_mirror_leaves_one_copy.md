# A slow mirror left one copy

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** After one sync of 10 to 15 s, a ward counted on a copy that its mirror had deleted. In trial 211004176 a ward and its mirror both gave up custody.

**Cause.** The first is [the hung mirror's](hung_mirror_drops_last_copy.md). In the trial, the ward deleted its record on the mirror's word that it had sent a copy, but that copy had been merged into this very record.

**Fix.** That word now deletes nothing and ends no exposure. It only puts a resident's text off until repair.

**Test.** `a_mirror_whose_sync_spans_its_wards_return_keeps_its_copy` in `crates/node/core/tests/node/mirrors/second_copies.rs`, and the saved trials 211004176 and `mirror_slow_wrongly_passes`.

[The design](../second-copies.md) has the options and costs.
