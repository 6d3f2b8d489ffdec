# A CAP warning that a fast device opens with no gateway ends early

Found by the tester `last-look`, a model.

**How it showed.** A laptop that was 5 hours fast opened a warning with 5 hours and a minute left while its gateway was off. The gateway came back at once, and a minute later residents had it as expired. 85cb530 has it too.

**Cause.** With no gateway the lifetime counted from the fast clock, and an alert's age ends it. An alert had one date for two jobs: to rank it in its thread, and to start its lifetime. So no choice of date was right.
A fast one ended it early, and one that was moved up past an earlier version's ended it late.

**Fix.** One rule for this, [the cancelled zone](cap_fast_offline_update_cancels.md), [the refused all-clear](cap_fast_offline_all_clear_refused.md) and [the Update that outlasted its file](cap_offline_week_slow_never_sounds.md):
what a file ends, and how long its alerts last, go by a time that has surely passed (`Times::passed_s`). With no gateway that is the file's `sent`, or the device's clock if that is earlier.
The alert keeps the device's date, and says in `lead_s` how long before that its lifetime starts. So its age can't end it before its file does, and readers' clocks end it exactly then.

**The same mistake elsewhere.** A `Cancel` for one area, on such a device, left the rest of the warning one second. And where a block with no `expires` shared an area with a shorter one, it ended with that.

**What was rejected,** by reasoning alone.

- Dating the alert at `sent`. A restored app's Update would rank below a version that it has forgotten, and with right clocks an Update would outlast its file whenever its warning was issued after it was sent.
- Trusting a clock that a gateway once confirmed. One that is set ahead while the app is closed looks like time that has passed.
- Signing it again at the next gateway with a longer lifetime. A gateway that is slow after a power cut would then prolong it.
- Issuing a file that has expired as a whole by the device's clock. Every stale file that is opened with no gateway would be signed and spread. Its refusal ends nothing, and names the clock.

**Tests.** The script, and in the engine's `cap_clocks.rs` `a_warning_that_a_fast_device_opens_with_no_gateway_lasts_until_its_file_ends` and the two after it.

**Cost.** An alert of version 2, which no release has had, is 1 to 5 bytes longer. The rest applies only to a file that is opened with no gateway. A reader whose own clock or gateway's is slow, or who can't check theirs, keeps its alert past its end by up to the file's age when it was opened.
A block that has truly expired is issued too, with a caution. Alone it is listed as expired, but its words go with those of a longer block for the same area, as they do if the file is opened sooner.
