# A call that was open at the upgrade stayed with its desk

Found by the tester `steward`, a model. 85cb530 has it too.

**How it showed.** A call that 0.3.0 had shown reached no other desk when its dispatcher stopped or was revoked, while its caller's app was closed.

**Cause.** That release kept no sealed copy, and gateways, passing on and catching up all work from one. Only [a put-back](put_back_after_upgrade.md) had a way of its own.

**Fix.** At its start a desk seals a copy of each such call of the last 14 days from its history, and of any other when it is marked. The copy holds the call's id and secret, under a key that only dispatchers have. Nodes take it for any other call, so the put-back's own way is gone.

**Test.** `one_goes_on_when_its_desk_stops_or_its_holder_is_revoked` in the engine's `calls/upgrades.rs`. The tester's script passes too. It needs a program of 0.3.0, and so is not kept.

**Cost.** Such a copy is about 50 bytes larger, and no longer says which call it follows.

**A second fix.** Its caller can't open such a copy, so a restored caller didn't get that call back. The desk now gives her its text beside it, under the call's secret. Her app shows the text, and keeps the copy to send again. A desk also seals the closed calls of those 14 days, and leaves them with no gateway.
Another desk may have the call as she sealed it, under its other id. Her app joins the two by the tag, whichever comes first.

**Its tests.** `a_restored_caller_gets_back_a_call_from_before_the_upgrade` and the one after it, in the same file, and `a_caller_who_gets_it_back_under_both_ids_has_it_once` in the client. They take the newer records out of a desk's database, and run no program of 0.3.0.

**Its cost.** The letter has the words twice, and any other call's is a byte longer. At each start a desk looks up all its calls of 14 days, and not only the open ones. Later words come back as a call of their own, and with the name that the desk showed.
