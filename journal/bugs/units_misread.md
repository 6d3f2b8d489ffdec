# The import misread units of length

**Found by** a tester, which is a model. It had no script.

**How it showed.** `Height (in)` was read as metres. A row of units under the header was skipped, so 100 ft became 100 m.

**Cause.** "in" was known only as a word, as in "Height in m", and "mm" only as minutes. A row of units counted as a remark.

**Fix.** Both are units at the end of a length's heading or cell. A row of units becomes a part of the headings above it, so all that applies to those applies to it.

**Tests.** `a_length_is_read_in_the_unit_of_its_heading_or_of_the_row_below_that` in `harbor-setup`.

**Cost.** None.
