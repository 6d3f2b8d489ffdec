# After three restores during outages, the only device steps back

Found by the tester `porch`, a model. The eras of [slow_second_device_steps_back](slow_second_device_steps_back.md) made it.

**How it showed.** One backup was restored three times, with other gateways up each time. When they all came back, the app said that another device had its identity, and took no mail.

**Cause.** The second life had outbid the first, so its era was above the third's. Its note came after the third had been in touch with its home, which ends the right to outbid, and a signed note of a higher era was believed at once.

**Tried and undone.** In the run in which an app took over, such a note was tested first if it was dated before the take-over. The script then passed. But the tester `gate`, a model, showed with `fourth_restore_gives_way` that the earlier device then kept the identity
and the mail after a fourth restore, with right clocks: a stamp that outbids inherits the time of the note that it beats, so a fresh note read as an old one. Mail at the wrong device is worse than an app that says it has stepped back, so **it is open**.

**Left to try.** The same, with a stamp that carries the later of the two times. It would not help an app that is restarted before the late note comes.

**Tests.** The script of this name, which is expected to fail, and `fourth_restore_gives_way`, which passes.

**Since closed,** by a fix or a proof. See [conversation-log](../conversation-log.md).
