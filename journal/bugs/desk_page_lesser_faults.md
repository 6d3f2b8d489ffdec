# Six lesser faults of a dispatcher's page

Found by a tester, which is a model.

**How it showed.** **Take over** could end in "Taken twice". Undoing a close alarmed the next desk. The note with **Undo** named no caller, and stayed over the next call. A closed call had a row for each message, and was opened again without its address. Three calls under **Yours** hid the new ones. A revoked dispatcher was told nothing.

**Cause.** Marks are made for each word, and these commands took only the words that the page named. Reopening used the mark that puts a call back. The rest was the page's layout.

**Fix.** Taking over and reopening act on the whole call, and reopening leaves no mark standing. The note names its caller and ends when another is opened. **Yours** scrolls by itself, and a notice says that a device is no longer listed.

**Test.** The last two tests of `crates/resident/engine/tests/calls/successors.rs`, and `crates/resident/page/browser/desk.test.js`.

**Left.** A desk that first hears of a close after its dispatcher has left the list has no name for her in its log, as the plan no longer has one.
