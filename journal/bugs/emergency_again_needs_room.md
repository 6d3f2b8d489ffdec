# An emergency that was submitted again did not pass a failing store

**Found by** the tester `core`, a model.

**How it showed.** An emergency was saved at a gateway that then died. Its app submitted it again at one whose card was read-only, where the recipient was. It was never shown, though a new one was.

**Cause.** A second submission travels in a lower lane, and the right to pass through memory followed the lane.

**Fix.** That right now follows the flag, like the right to room: see [eleventh_emergency_refused](eleventh_emergency_refused.md). Repeated and demoted emergencies stop 4 MiB short of first ones.

**Tests.** `a_photo_that_does_not_fit_the_disk_keeps_out_no_emergency_nor_its_receipt` in `node/core/tests/node/failing_disks.rs` submits one again, and the script of this name.

**Cost.** None of its own.
