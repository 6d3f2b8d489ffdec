# A full device with an unconfirmed text never attached again

**Found** by a model, as it reread its own fix of [fast_clock_corrected](fast_clock_corrected.md). The bug is older than that fix.

**How it showed.** Ana closed her app with a text that had no receipt. Her device filled, with under three eighths of the reserve left. When she opened the app it said that no gateway was in reach, and took no emergency.

**Cause.** The gateway's clock bears out the closed time as the link opens, so timers come due and are written before the app is attached. That write counted as upkeep and found no room. The app then started again from its last commit, and met the same at each link.

**Fix.** The first commit after a link opens counts as attaching, which [may borrow down to an eighth](reply_drops_link_on_full_device.md).

**Cost.** If opening writes nothing, one later write of upkeep has that room.

**Test.** The script of this name.
