# Issuing a later block undoes an alerter's own words

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A file warned the north at once and the south later. The alerter changed the north's alert by hand. Issuing the file again for the south put the file's words back in the north.

**Cause.** Each issue signs all of the file's parts that are in effect, and replaces every alert that carries the file.

**Fix.** A file that is issued again leaves one of its own alerts alone if an alerter has changed it, or if no newly effective block applies to it. A block's area also loses the nodes at which an alerter has taken that block back. So a second tide for her own shore comes beside her words, and without the first block's.

**Tests.** `a_later_block_undoes_no_change_by_hand_whoever_issues_it_and_whatever_they_have_heard` in the engine's `tests/alerts/cap_intents.rs`, which failed without the fix, and the script.

**What would not have done.** Sparing only the versions that were made by hand fails for a colleague who is cut off, and has not heard of hers. He now signs nothing for that shore.

**Cost.** None. Such a colleague still repeats the first block's words where the new block applies too.
