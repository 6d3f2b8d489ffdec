# An older update brought back an alert that was cancelled by hand

**Found by** a tester, which is a model, on real processes.

**How it showed.** An alerter cancelled a CAP alert by hand. A colleague who knew that opened an update from 25 minutes before, and it sounded as a new alert.

**Cause.** A file was only compared with the alerts that were in force.

**Fix.** An update is refused if it refers to a file that an alerter has cancelled since it was sent. One that was sent after the cancellation still goes.

**Tests.** `an_update_that_was_sent_before_a_cancellation_by_hand_does_not_undo_it` in the engine's `tests/alerts/cap_intents.rs`, and the script.

**Cost.** None.
