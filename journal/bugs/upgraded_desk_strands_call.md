# A call that was open at the upgrade stayed with its desk

Found by the tester `steward`, a model. 85cb530 has it too.

**How it showed.** A call that 0.3.0 had shown reached no other desk when its dispatcher stopped or was revoked, while its caller's app was closed.

**Cause.** That release kept no sealed copy, and gateways, passing on and catching up all work from one. Only [a put-back](put_back_after_upgrade.md) had a way of its own.

**Fix.** At its start a desk seals a copy of each such call of the last 14 days from its history, and of any other when it is marked. The copy holds the call's id and secret, under a key that only dispatchers have. Nodes take it for any other call, so the put-back's own way is gone.

**Test.** `one_goes_on_when_its_desk_stops_or_its_holder_is_revoked` in the engine's `calls/upgrades.rs`. The tester's script passes too. It needs a program of 0.3.0, and so is not kept.

**Cost.** Such a copy is about 50 bytes larger, and no longer says which call it follows. Its caller can't open it, so a restored caller doesn't get that call back.

**Still open.** `known_issue_a_restored_caller_gets_back_a_call_from_before_the_upgrade`, in the same file, shows that. The desk keeps the call, and an hour after her restore she has no line for it. With the copy that she sealed, it comes back. The test takes the newer records out of a desk's database, and runs no program of 0.3.0. No fix has been tried.
