# A second CAP file for one shore during a cut cancels the other shore's order

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

**Promise.** docs/reference/alerts.md: an incident's files may be opened in any order and by any alerter, and a file replaces only what it refers to or covers.

**Class.** WRONG. 0.5.0 has it too. The fix of `cap_split_across_cut_loses_order` covers only one file on each side.

**Trigger.** One cut link, an alerter on each side, and two files for one side while it lasts. Both apps run throughout, so it is not the README's line about the displaced alerter's app.

**Steps.** A warning covers both shores, and the link is cut. The north opens "Leave the north now". The south opens its own update, and then an update of that. The link returns. The north's order is shown as cancelled. Opening its file again exits with 0, says that it has been issued already, and issues nothing. A Cancel for the south as the second file does the same (seen once on each build).

**Cause.** `parting_of` in crates/resident/engine/src/engine/cap/latecomers.rs requires every reference of the winning version to be one of the displaced file's. The south's second file also refers to its first, so nothing is parted.

**Repeats.** 3 of 3, and 2 of 2 on 0.5.0. The control passed 1 of 1.

**Fix.** No app signs a displaced order again. [Readers work out what the files leave](../incidents-by-readers.md), which also has the cost.

**Tests.** The script of this name, and `an_incidents_files_give_one_result_in_any_order_and_by_any_alerters`.
