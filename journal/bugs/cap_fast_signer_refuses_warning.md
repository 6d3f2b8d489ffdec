# A fast laptop that signed the plan refuses a warning that is in force

Found by the tester `third`, a model.

**How it showed.** One laptop signed plans and issued alerts, with a clock five hours fast. A warning with three hours to run was refused as expired, though the gateway and its neighbour had the right time. Nobody was warned. 85cb530 fails too, and a build from before 3e3df3a8 passes.

**Cause.** Since [the fix for a slow gateway](cap_slow_gateway_sounds_expired.md), `possible_times_s` lets the plan's date bear out the device's clock, although that clock dated the plan. It should not count against a gateway whose neighbours agree with it.

**Fix.** The plan's date counts only if the file was sent after the earlier clock's time, and so shows that clock to be slow.

**Rejected.** Letting the gateway's neighbours outvote the plan. An app hears of their clocks only if they are ahead.

**Cost.** A lone gateway that is slow by less than the file's age can have an expired file issued.

**Test.** The script of this name.
