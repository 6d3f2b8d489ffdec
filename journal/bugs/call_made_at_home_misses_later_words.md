# A nameless call at a host doesn't join its caller's named call at home

**Found by** a tester, which is a model, on real processes. It is what [the fix for a second call](second_call_misses_desk_that_has_it.md) leaves.

**How it shows.** Ana calls at home with her name, and later at a host, where a call has none unless she asks. Only the host's desk gets those words. Words that she writes in the first call's thread reach both.

**Cause.** Joining them would put her name to words that have none, and her app can't tell a choice from the default.

**Fix.** The form asks whether the words should also join her open call at home, and the box is ticked. The command line does the same unless it is given `--without-name`. The host's desk gets no name either way.

**Tests.** The script of this name, and `a_call_to_a_host_joins_her_open_call_at_home_as_she_chooses` in the engine's `travels`.
