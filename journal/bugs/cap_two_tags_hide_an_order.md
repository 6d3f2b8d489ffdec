# One of two English orders was hidden as another language

**Found by** a tester, which is a model, as a lead from the code. A test then showed it.

**How it showed.** A file had a block tagged `en`, and one with no tag, which means `en-US`. Residents were shown one, and the other only under **Other languages**.

**Cause.** Blocks were joined only if their tags were equal.

**Fix.** A tag that only adds a country is the same language as the bare one.

**Tests.** `blocks_whose_language_differs_only_by_naming_a_country_are_one_text`, which failed without the fix.

**Cost.** None.
