# Cancellations past 1,024 were forgotten offline

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ana cancelled 40 posts to a group of 32 with no gateway, and the members read the first ones.

**Cause.** The oldest release in doubt was taken as heard, even if it had never been said.

**Fix.** None is dropped until the app is attached, and so has said it.

**Tests.** The script of this name.
