# An upgrade retold the reply to a closed call in its caller's open one

**Found by** a tester, which is a model, on real processes of 0.5.0 and this release.

**How it showed.** A colleague's app had got several calls of one caller late. After the upgrade, each reply to a closed one was shown a second time, as if for the open one.

**Cause.** The upgrade took a reply's call to be that of the word above its line. 0.5.0 put a colleague's reply wherever it came. Not found in that call, it passed for a reply of 0.4.0, and was retold there.

**Fix.** A line that the call above it lacks is sought in its caller's other calls first.

**Test.** `an_upgrade_finds_a_replys_call_though_its_line_stands_below_a_later_one` in the engine's `calls`, which failed without the fix. The tester's script needs the program of 0.5.0, and so is not kept.
