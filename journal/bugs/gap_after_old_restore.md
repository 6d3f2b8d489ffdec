# A new contact's gap was said to be on an old device

**Found by** the tester `apps`, a model.

**How it showed.** Long after a restore, a new contact's first text was lost on its way. Its place said "not in your backup" for good, where it should have been pending and then missing.

**Cause.** Anyone whom a restored app meets may be someone whom its backup lacks, so the history took the first gap of every new contact for the old device's.

**Fix.** The client says when a gap can't be that: if the message that reveals it introduces its sender, who has then had no receipt in that series, or if the conversation began after the restore and was not recalled from the roster.

**Not changed.** A gap that really is from before a restore, or is superseded, never turns to missing. Its message may well have been shown, on the other device or further down, so "never arrived" could be false.

**Test.** `a_restored_app_awaits_the_gaps_of_those_whom_its_earlier_life_never_answered` in the client's `series.rs`, and the script of this name.

That was changed later: see [elsewhere_gap_never_missing](elsewhere_gap_never_missing.md).
