# A cancellation with all of the codes was refused for its wording

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A Cancel had both of a warning's zone codes, and joined their names with "and". It was refused.

**Cause.** [The fix for a county's code](cap_cancel_with_county_code_ends_all.md) required every name too.

**Fix.** Where the warning has several codes, and a Cancel has them all and none of its names, the codes decide.

**Tests.** The script of this name, which failed without the fix.

**Cost.** A Cancel for a part that has all of several codes, and words its place in a new way, ends the whole warning, as in 0.5.0. With one code, a reworded Cancel still needs `--everywhere`.
