# A cancellation with all of the codes was refused for its wording

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A Cancel had both of a warning's zone codes, and joined their names with "and". It was refused.

**Cause.** [The fix for a county's code](cap_cancel_with_county_code_ends_all.md) required every name too.

**What failed.** Letting the codes decide, where a warning has several and a Cancel has them all and none of its names. One county often has two codes, so that [gave a false all-clear](cap_cancel_with_same_and_ugc_ends_all.md), and was undone.

**Fix.** Names count as the same if they are the same set of pieces, in any order and however joined. Wholly other words, such as "Both shores", are still refused, and the refusal says to pass `--everywhere`.

**Test.** The script of this name.
