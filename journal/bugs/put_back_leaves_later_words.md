# Putting a call back from a script left its later words behind

Found by the tester `desks`, a model.

**How it showed.** A dispatcher ran `mark new` on a call and on its later words. The next desk got only the first words.

**Cause.** Only a touch of the page takes later words. For a script they were still new, so marking them new was no change, and marking the first call ended their minute.

**Fix.** Putting a call back also puts back each open call of that caller which nobody has taken, named or not. One who only steps back from a call that another has too leaves them alone.

**Test.** `later_words_go_back_with_their_call` in `crates/resident/engine/tests/calls/handovers.rs`.
