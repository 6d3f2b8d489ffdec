# Replacing a lost key revived a cancelled alert

A tester, which is a model, found it. The fix for [a new card](new_card_revives_cancelled_alert.md) caused it. After `replace-key`, a warning that a former alerter had cancelled sounded.

**Cause.** A plan that overrules forgot all former alerters, as a thief may have added some.

**Fix.** It keeps those of the folder's own plan, or those whom the spare key's file lists.

**Test.** The script of this name in `checks/bugs`.
