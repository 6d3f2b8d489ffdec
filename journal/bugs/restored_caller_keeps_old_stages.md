# A restored caller kept old stages on a long call

A lead from a tester, which is a model.

**How it showed.** After a restore, the first words of a closed call of over 16 words were still open, or missing.

**Cause.** A desk gave back only a mailbox's latest 16 words, and a call can have 64.

**Fix.** It gives back every word of the calls that those 16 belong to.

**Test.** `a_restored_caller_has_every_word_and_mark_of_a_long_call` in the engine's `calls`.

**Cost.** One more letter for each further word, only to a caller who was restored.
