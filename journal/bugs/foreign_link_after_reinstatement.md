# A `foreign` link stayed down after its far end was reinstated

Found by the tester `second`, a model.

**How it showed.** After one end was revoked and reinstated, the other took the link for an ordinary one. It stayed down, and neither listed a problem. Removing the link in one plan and putting it back in the next did the same. 85cb530 has it too.

**Cause.** `Streams::set_plan` inherited `is_foreign` from the previous plan's links, which lack one whose peer is revoked. The daemon works it out anew for each plan, but passed it on only at a start.

**Fix.** Each plan comes with its foreign links, and the carrier inherits nothing.

**Tests.** `a_link_is_foreign_again_once_its_far_end_is_reinstated` in `carriers/stream/tests/link/foreign.rs`, and the script.

**Left.** `sign` dropped `foreign` from each `node.toml` that it wrote, which is [a bug of its own](sign_forgets_foreign_link.md).
