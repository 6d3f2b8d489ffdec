# An older CAP update replaced a later one

A tester, which is a model, found it. Two alerters opened two updates across a cut, and "Be ready" then replaced "Leave now" for everyone.

**Cause.** Versions ranked only by when they were signed.

**Fix.** Nodes and readers rank a version below all others of its line once another carries a later file, so no alerter's app has to be running. A version that is made with no file marks its source, and still ranks by its date. Having an alerter's app sign the later file again was the other way, but a script's app is closed at once. Ranking by the file's date alone would let one wrong date freeze a thread, so a reference counts first.

**Test.** `checks/bugs` has the script `cap_older_update_wins_after_cut`, which fails on 0.5.0. See also `the_later_of_two_files_holds_whoever_signed_last_across_a_cut` in the engine's `tests/alerts/colleagues.rs`.

**Cost and what is left.** The mark takes 12 bytes. Where the files began separate threads, a reader's app hides the earlier if the later refers to it. Otherwise only the running app of the alerter who read the later one reconciles them.

That fix has since given way to [one rule that every reader applies](../incidents-by-readers.md), which needs no alerter's app to run.
