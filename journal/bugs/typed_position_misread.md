# A typed position was misread

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** The page sent `41° 29.400; -71° 18.600` as 41, 29.4, and a `geo:` link with `q=` as 0, 0.

**Cause.** The page had a parser of its own, which dropped whatever followed `;` or `?`.

**Fix.** The page and the commands use `Position::parse_typed`. It reads links, and refuses what could be one coordinate alone.

**Tests.** `a_typed_position_is_read_rightly_or_refused`, in `harbor-region`, and `browser/positions.test.js`.
