# With no gateway, an ended block's order sounds above the current one

Found by the tester `siren`, a model. [The fix for fast devices](cap_fast_offline_ends_early.md) brought it back from 85cb530.

**How it showed.** "Stay indoors" had ended an hour ago, and "Leave now" had been effective since. Opened with right clocks and no gateway, the alert had both orders for three hours.

**Cause.** A block's end went by the file's `sent`, and its start by the device's clock, which joined blocks that are never in force together.

**Tried and undone.** A block that had expired by that clock was left out where another had taken effect since its end. A fast laptop then [issued only the all-clear](cap_fast_offline_gives_all_clear.md), which is worse, so **it is open**. The command's caution now says that the words stay.

**Test.** The script, which is expected to fail.
