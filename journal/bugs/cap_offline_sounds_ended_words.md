# With no gateway, an ended block's order sounded above the current one

Found by the tester `siren`, a model. [The fix for fast devices](cap_fast_offline_ends_early.md) brought it back from 85cb530.

**How it showed.** "Stay indoors" had ended an hour ago, and "Leave now" had been effective since. Opened with right clocks and no gateway, the alert had both orders for three hours.

**Cause.** A block's end went by the file's `sent`, and its start by the device's clock, which joined blocks that are never in force together.

**Fix.** A block that has expired by that clock is left out where another has taken effect since its end. No area loses its warning.

**Test.** The script.

**Cost.** A device with no gateway, whose clock is past the change from one block to the next, issues only the next, also if that clock is fast.
