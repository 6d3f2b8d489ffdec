# An older update undid some cancellations by hand

**Found by** a developer, which is a model, from the code. A test then showed it.

**How it showed.** A Cancel lifted the north, and an alerter then cancelled the rest by hand. An update that had been sent before she did warned that area again.

**Cause.** Whether a cancellation was hers was [inferred from the files that it told of](cap_offices_lifting_taken_for_alerters.md), as a file's cancellation inherited the mark of words that were made by hand.

**Fix.** A cancellation has that mark only if an alerter made it. Its area also counts where a colleague had changed the words first.

**Tests.** `a_cancellation_by_hand_outranks_an_older_update_after_any_other_change` in the engine's `tests/alerts/cap_intents.rs`, which failed without the fix.

**Cost.** None.
