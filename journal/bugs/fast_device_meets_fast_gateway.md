# Two fast clocks expire a text early

**Open.**

**Found** by the fault simulator, with `--with clocks`, in seed 43000277.

**How it shows.** A running app's clock is set forward, and it then moves to another gateway whose clock is two hours fast. A text with a short lifetime is reported expired before its time. With the default lifetime both would have to be days fast.

**Cause.** A new gateway has no uptime that the app has seen before, so `missed_by_walls` counts the lesser advance of the two wall clocks as time that the device slept.

**Why it stays.** The readings are those of a laptop that slept for two hours and woke at another gateway, as in [corrected_clocks_expire_text](corrected_clocks_expire_text.md). That the app was attached at the leap doesn't tell the two apart, since a sleeper's
link looks open until it wakes. A packet on the old link after the leap would, and the client's clock is not told of packets. That has not been tried.

**Test.** `known_issue_a_fast_device_that_moves_to_a_fast_gateway_expires_nothing_early`, in the fault tests' `harsh.rs`.
