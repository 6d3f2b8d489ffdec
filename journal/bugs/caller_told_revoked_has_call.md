# A revoked dispatcher's take stood at the caller for good

Found by the tester `desks`, a model.

**How it showed.** The next desk took the call, put it back and closed it, and its caller read Taken throughout.

**Cause.** The caller merges all marks. The next desk never saw the revoked dispatcher's, so none of its own replaced that.

**Fix.** The caller reads marks by [the desks' rule](revoked_holder_keeps_call.md), and works each open call's stage out again at each new plan.

**Test.** `a_caller_reads_each_stage_after_her_dispatcher_is_revoked` in `crates/resident/engine/tests/calls/handovers.rs`.
