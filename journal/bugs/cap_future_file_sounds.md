# A CAP file that was dated tomorrow sounded today

Found by the tester `closing`, a model. [The fix for slow devices](cap_slow_offline_ends_one_zone.md) made it.

**How it showed.** A file's `sent` and `effective` were a day ahead, and every clock was right. It was issued at once.

**Cause.** Any later `sent` was taken for proof of slow clocks, also at a gateway.

**Fix.** Only an app with no gateway takes it so.

**Test.** The script.

**Cost.** With no gateway such a file still sounds, as the app can't tell it from a slow clock.
