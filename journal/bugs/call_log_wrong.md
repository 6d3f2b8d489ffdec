# A colleague's log had wrong times

Found by the tester `desk`, a model.

**How it showed.** The CSV had the time of catching up as the time of closing, could swap calls a second apart, and had a taken call's later words as new.

**Cause.** A mark was dated on arrival, a call's age was cut to whole seconds, and later words were never marked.

**Fix.** A close is dated by its mark, and a call to the millisecond of its age. The holder's touch takes later words.

**Test.** `a_colleague_who_catches_up_has_the_true_times` in `crates/resident/engine/tests/calls/words.rs`.
