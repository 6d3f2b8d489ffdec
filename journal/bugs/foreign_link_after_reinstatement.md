# A `foreign` link stays down after its far end is reinstated

Found by the tester `second`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** After one end was revoked and reinstated, the other took the link for an ordinary one. It stayed down, and neither listed a problem. Removing the link in one plan and putting it back in the next does the same. 85cb530 has it too.

**Cause.** `Streams::set_plan` inherits `is_foreign` from the previous plan's links, which lack one whose peer is revoked. The daemon works it out anew for each plan, but passes it on only at a start.

**Test.** The script of this name, which is expected to fail.
