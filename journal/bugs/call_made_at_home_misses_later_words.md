# A nameless call at a host doesn't join its caller's named call at home

**Found by** a tester, which is a model, on real processes. It is open, and is what [the fix for a second call](second_call_misses_desk_that_has_it.md) leaves.

**How it shows.** Ana calls at home with her name, and later at a host, where a call has none unless she asks. Only the host's desk gets those words. Words that she writes in the first call's thread reach both.

**Cause.** Joining them would put her name to words that have none, and her app can't tell a choice from the default.

**What is left to try.** Ask her, in the form, whether her own desk should get the words too.

**Test.** The script of this name, which is expected to fail.
