# A cancelled alert sounded after a fade

A tester, which is a model, found it. Orders that a colleague had cancelled crossed the radio first, and each sounded for a second.

**Cause.** Nodes keep each signer's version, and spread them all.

**Fix.** They air only the version that holds. The other spreads if a revocation brings it back. The first try only kept it out of summaries, and the script still failed, as it could be aired all the same.

**Test.** `checks/bugs` has the script `cancelled_alert_sounds_after_cut`, which fails on 0.5.0. See also `a_warning_that_a_colleague_has_cancelled_spreads_only_if_they_are_revoked` in the stack's `tests/bulletins`.
