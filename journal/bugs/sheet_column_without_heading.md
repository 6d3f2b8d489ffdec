# Columns under a merged heading were dropped in silence

Found by the tester `tools`, a model.

**How it showed.** `4.3136 | W` under Longitude was read as east, and `53 | 54 | 22` as 53. A cell that was merged down several rows counted only for the first.

**Cause.** Columns with no heading were left out of the warning, and merged ranges were never read.

**Fix.** A column after a coordinate is read as part of it if it has no heading, or one such as `Min` or `E/W`, and its cells continue the coordinate. Any other with cells and no heading is named. A merged cell holds for each of its rows, but for residents, who count once, with a warning.

**Test.** The first test of `headings` and `a_workbooks_merged_cells_hold_for_all_that_they_span` in `harbor-setup`, and the script.

**Cost.** None. The library does not tell the merged ranges of an `.ods` file, so those are still read as empty cells.
