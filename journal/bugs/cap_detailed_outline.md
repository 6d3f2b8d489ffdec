# A real outline had too many points

Found by `reports`, a model that tried other projects' public bug reports.

**How it showed.** A coast of 30,000 points was refused, for a limit that no page stated.

**Cause.** The limit was 20,000, for all of a file's languages together.

**Fix.** It is a million for each area, which is about all that the largest file can hold. The message and the manual name it.

**Test.** The script.
