# An S after the minutes put southern sites in the north

Found by the tester `sirens`, a model. The fix for `sheet_heading_flips_hemisphere` made it.

**How it showed.** `41 17.4` under `Latitude (deg min S)` was imported as +41.29, with no warning.

**Cause.** Any S after the minutes was taken for seconds.

**Fix.** It is south if the longitude's heading has E or W in that place. It is seconds if that heading has S there too, or the cell has seconds. Otherwise a bare positive number is refused. The tenths in `SS.s`, which were read as south, are now part of the seconds.

**Test.** The first test of `headings` in `harbor-setup`, and the script.

**Cost.** `Latitude (D M S)` beside a plain `Longitude` must be renamed if its cells have no seconds.
