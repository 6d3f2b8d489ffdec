# Two fast clocks expired a text early

**Mended for a clock that is set while the app is attached. The rest has no fix.**

**Found** by the fault simulator, with `--with clocks`, in seed 43000277.

**How it shows.** A running app's clock is set forward, and it then moves to another gateway whose clock is two hours fast. A text with a short lifetime is reported expired before its time. With the default lifetime both would have to be days fast.

**Cause.** A new gateway has no uptime that the app has seen before, so `missed_by_walls` counts the lesser advance of the two wall clocks as time that the device slept.

**Fix.** A gateway drops the link of a device that sleeps. So if a packet comes on the same link 5 s or more after the leap, that was a step, and it is left out of the device's advance. The engine asks its gateway something every 2 s.
The lab's apps now read their clocks when those are set, as that tick would make them.

**Not chosen.** That the app was attached at the leap proves nothing, since a sleeper's link looks open until it wakes. Nor does an earlier packet, which may have waited in the socket.

**Cost.** If a device sleeps with its gateway, in a way that stops its steady clock, and that gateway restarts before the app has attached again, expiries are late by that sleep.

**Test.** `a_fast_device_that_moves_to_a_fast_gateway_expires_nothing_early`, in the fault tests' `harsh.rs`.

**Left.** With no link at the leap, the readings are those of a phone that slept for two hours and woke at another gateway, as in [clocks_slow_together](clocks_slow_together.md). The text is not released, and still arrives.
The test is `known_issue_a_device_that_is_set_ahead_between_two_gateways_expires_nothing_early`.
