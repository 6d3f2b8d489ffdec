# A dispatcher's card from the practice region was listed in the real one

Found by the tester `tools`, a model.

**How it showed.** `region desk`, `validate --strict` and `sign` all took the card. Its app could never attach, so calls were saved and never shown.

**Cause.** Only the key and home went into the region file. The card's mark of its region was lost, and only `sign` knows what that should be.

**Fix.** `region desk` and `region alerter` also write the `card`, and `sign` refuses one of another region. An entry with no `card` can't be checked.

**Tests.** `a_card_of_another_region_is_found_once_the_regions_key_is_known`, and the script.
