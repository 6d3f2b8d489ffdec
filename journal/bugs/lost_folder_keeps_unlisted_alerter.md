# Replacing a lost key kept a thief's former alerter

A tester, which is a model, found it. The fix for [a new card](new_card_revives_cancelled_alert.md) caused it. A thief listed an alerter and then left him out, and his false order outlasted `replace-key`.

**Cause.** Only listed keys were checked against the spare key's file.

**Fix.** Former alerters are checked too.

**Test.** The script of this name in `checks/bugs`.

**Cost and what is left.** That file has only the alerters who were listed when it was made, so with a lost folder the keys of earlier ones are dropped too.
