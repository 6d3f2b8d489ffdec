# Published lists were refused, and GeoJSON lost a rate or a site

Found by the testers `reports` and `operator`, both models. `geojson_passed_over` is the second half.

**How it showed.** `X COORDINATE` or `SUBADDRESS` was called a misspelling. A `rate_bps` of 64000.0, and a point whose `carrier` was radio, vanished with no warning.

**Cause.** Any heading within three letters of one of ours was an error, and a list of exceptions could never be whole. The rate was read as an integer or not at all, and the test for radio lines came before the one for points.

**Fix.** Only a single slip in a word with the same first letter is an error, and a looser likeness is named in the warning. A second column of one kind, such as `LAT_DMS`, is unused and no error. A rate is read or refused, and holds when a column states the link too. Radio lines and unused properties of lines are named.

**Test.** `a_column_that_is_not_used_is_named_and_refuses_nothing` and `geojson_loses_no_rate_and_no_site` in `harbor-setup`, and both scripts.

**Cost.** A heading with two slips gets a warning and not an error.
