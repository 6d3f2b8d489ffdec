# Words that were only in CMAMtext were dropped

Found by `reports`, a model that tried other projects' public bug reports.

**How it showed.** Residents read "County alert", and not what to do.

**Cause.** Only `CMAMlongtext` was read.

**Fix.** Without that, `CMAMtext` follows the headline. It doesn't replace the description, as 90 characters may leave most out.

**Test.** `words_that_are_only_in_the_short_text_for_phones_are_kept` in `operator/cap`.
