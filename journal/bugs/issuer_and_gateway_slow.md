# Two slow clocks expired an alert for everybody else

Known to the models that [mended the case of one slow clock](fast_reader_clock_expires_alert.md). **It is partly open.**

**How it showed.** An alerter's clock and their gateway's were both two hours slow. At the next gateway, a new alert of one hour was expired.

**Cause.** Such an alert is, byte for byte, one that was signed two hours ago. Only its age says that it is new, and no key covers that.

**Fix.** The signer says that its date may be early, and by how much, whenever it knows of a clock that is over a minute ahead: a neighbour's of its gateway, or the operator's when the plan was signed.
Until that much after its expiry, readers keep the alert in force as unsure, and its age still ends it. Neighbours say what their clocks read as a link comes up and after a step. On the air a node that serves apps
says it at its start and after a step, and one whose clock is later answers.

**What was rejected.**

- Believing the age against the date. An age also falls short after a node was off, on a stick and across a `foreign` link, and a captured gateway can give any. Each would sound an old siren.
- Dating the alert by the later clock. One fast neighbour would then put a wrong time on every alert.
- Signing an alert anew when a later clock is heard afterwards. One fast neighbour would sound every current alert twice.

**Tests.** `a_neighbours_clock_keeps_in_force_an_alert_that_two_slow_ones_have_dated_but_not_its_replay` in the client's `alert_threads.rs`, `an_app_is_told_of_a_neighbours_clock_for_as_long_as_that_is_ahead` in the stack's tests, the script, and `slow_issuer_with_old_plan`.

**Cost.** A message of 7 bytes at each start. Beside a neighbour whose clock is fast, an alert can be replayed as unsure for that much longer, to an app that never had it.

**Still open.** If the signer has heard of no right clock, nothing that it signs can differ from what it would have signed at the time that its clocks read. So no reader can tell the alert from a replay.
`known_issue_an_alert_is_in_force_although_every_clock_near_its_signer_is_slow` shows it.
