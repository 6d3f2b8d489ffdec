# After the upgrade, a caller was told that a reply which she had read was on its way

Found by the tester `shifts`, a model. It came with [ordering colleagues' replies](colleagues_replies_out_of_order.md).

**How it showed.** A reply that 0.3.0 had shown was listed by a later one, and stood as a pending line.

**Cause.** 0.3.0 kept a reply's tag, and not its nonce. A colleague who read its copy only after the upgrade listed that nonce.

**Fix.** Copies for colleagues have a new form, and only those are listed.

**Test.** `a_colleague_holds_no_place_for_a_reply_of_version_3` in `crates/resident/client/tests/client/calls.rs`, on the records and envelopes that 0.3.0 wrote.

**Cost.** A reply that 0.3.0 wrote can be overtaken with no gap, as it could then.
