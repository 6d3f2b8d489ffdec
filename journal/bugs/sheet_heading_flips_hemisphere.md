# A heading moved every site to the other hemisphere

Found by the tester `reports`, a model. The tester `tools`, a model too, saw the other headings.

**How it showed.** Under `Latitude (D M S)` or `Latitude (south negative)`, 52.63 became −52.63. `Coordinates (lon, lat)`, `Range (nm)`, `Height (foot)` and `Population (thousands)` were misread as silently.

**Cause.** Any S or W among a heading's words made its numbers negative, and all other words in it were passed over.

**Fix.** `import/remarks.rs` reads what a heading says. An S after minutes is seconds. A point of the compass with a sign states a convention. One alone counts only if every other word is known, and otherwise a bare positive number is refused. Order and more units are followed, a scale is refused, and an unknown word in brackets gets a warning.

**Test.** The first two tests of `headings` in `harbor-setup`, and the script.

**Cost.** A heading such as `Latitude (South Norfolk)` must be renamed.
