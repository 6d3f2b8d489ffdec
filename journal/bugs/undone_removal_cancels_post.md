# A removal that had been undone cancelled a post

**Found** by a tester, which is a model, in a fix that had not been released.

**How it showed.** Ben removed Cai and added him again. Ana's app read both, and cancelled Cai's copy of her waiting post. Seed 36 of the trials with groups met it too.

**Cause.** The fix of [unsent_post_goes_to_removed_member](unsent_post_goes_to_removed_member.md) acted on each change as it came.

**Fix.** After another's removal, a draft is judged by the list at the moment that it would be sealed.

**Tests.** The script of this name.
