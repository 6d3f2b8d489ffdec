# A blank cell of minutes moved a site by 82 km

Found by the tester `sirens`, a model. No release had it.

**How it showed.** Under `Latitude, Min, Sec`, the row `53, , 45` was read as 53.75.

**Cause.** The cells were joined by spaces, so the seconds moved up.

**Fix.** A blank part before a number counts as zero.

**Test.** The script.
