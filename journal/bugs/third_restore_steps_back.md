# After three restores during outages, the only device stepped back

Found by the tester `porch`, a model. The eras of [slow_second_device_steps_back](slow_second_device_steps_back.md) made it.

**How it showed.** One backup was restored three times, with other gateways up each time. When they all came back, the app said that another device had its identity, and took no mail.

**Cause.** The second life had outbid the first, so its era was above the third's. Its note came after the third had been in touch with its home, which ends the right to outbid, and a signed note of a higher era was believed at once.

**Fix.** In the run in which an app took over, such a note is tested first if it is dated before the take-over, as one by radio is. A device that is in use outbids it again, so the date only decides whether to ask.

**Tests.** The script of this name, `the_third_restore_of_one_backup_outbids_a_late_note_of_the_second`, and `a_restored_device_gives_way_to_one_that_is_restored_from_it_whatever_that_clock_says`.

**Cost.** If a later device's clock reads earlier than this one's take-over, this one steps back an exchange later. If the later one has been closed meanwhile, this one keeps the identity until that next connects.

**Still open.** An app that is restarted between its restore and the late note steps back as before: `known_issue_a_third_restore_outbids_a_late_note_of_the_second_after_a_restart`. Storing the date would let any device that was ever restored
outbid a spare with a slow clock, which is why [steps_back_for_forgotten_life](steps_back_for_forgotten_life.md) is open too. The app also tests only once in a run.
