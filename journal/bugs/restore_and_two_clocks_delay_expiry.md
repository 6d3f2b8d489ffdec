# An expiry was reported late after a restore and two wrong clocks

**Found by** the fault simulator, with seed 700519. It is [a limit](../../docs/limits.md#clocks), and the app now [says that it can't tell](../whole-ages.md#what-stays-unknown).

**How it shows.** A text with a lifetime of 30 minutes was reported expired 350 s late. Nothing was lost.

**Cause.** Its sender's app was put back by 332 s. Only a gateway's uptime or a wall clock can tell of such time. The gateway had restarted, and its clock and the device's were both set back by 54 years, so the app had only its own count.

Seeds 700675, 800728 and 801141 have the same cause with no gateway at all, and a device's clock that is slow or is put back. The first two have tests beside this one.

**What was considered.** The running app saw its clock go back, and could keep what that clock had gained until then. But it can't tell that from a clock that had been set forward while it was closed, and a label on that word would be taken back by nothing. It was not built.

**Test.** `an_expiry_is_on_time_or_said_to_be_untimed_though_a_restore_and_two_wrong_clocks_have_hidden_part_of_its_age`.
