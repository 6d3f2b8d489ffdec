# An alerter's app signs a replaced order anew after an all-clear

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

**Promise.** docs/reference/alerts.md: an Update replaces an earlier message of its incident with the same outline, a Cancel ends a warning in its area, and any alerter may open the files.

**Class.** WRONG. A regression from b0a45944: 0.5.0 passes.

**Trigger.** No fault and no cut. It takes two alerters, an office whose updates refer to the first warning only, and a Cancel for a part of the area.

**Steps.** Day opens a warning for both shores and the update "Leave now", and closes her app. Night opens the update "Stay indoors" and a Cancel for the north, and closes hers. Day starts her app. It signs "Leave now" for the north by itself, and that sounds as news. If both apps run, the order is signed too, and Night's app then cancels it (seen once).

**Cause.** `parting_of` in crates/resident/engine/src/engine/cap/latecomers.rs takes any own replaced version for one that was displaced across a cut, if the two files are siblings. It doesn't check that the colleague signed unawares. It knows the colleague's file only by the thread's present nodes, which the Cancel has narrowed to the south, so `remains` gives the north back to the old update.

**Another way in.** Night's update has a block for each shore, and she ends the one in the new thread with `alert cancel`. Day's app then revives "Leave now" there (seen once; 0.5.0 does not).

**Repeats.** 2 of 2. The control and 0.5.0 each passed 1 of 1.

**Fix.** No app signs a displaced order again. [Readers work out what the files leave](../incidents-by-readers.md), which also has the cost.

**Tests.** The script of this name, and `an_incidents_files_give_one_result_in_any_order_and_by_any_alerters`.
