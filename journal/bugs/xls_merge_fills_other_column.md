# In an `.xls` whose first column was empty, a merged cell overwrote another column

Found by the tester `steward`, a model.

**How it showed.** Three sites with heights of 40, 8 and 12 m were all given 40, and two were left off their channel.

**Cause.** Merges are placed from column A, and the cells of an `.xls` were placed from the first column that is used. The fix that read merges made this.

**Fix.** Cells keep their own columns, as those of the other workbooks do.

**Test.** The script.
