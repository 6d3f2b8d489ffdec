# An alert from a reset clock sounded as new, however long its app was closed

**Found by** a second reader, which is a model, in a proof that no cure exists. It is open for phones, for systems other than Linux, and across a boot.

**How it showed.** An alert of 15 seconds was issued on a reset clock with no gateway. Its app next ran when that time was over, with the clock put right, and the alert sounded.

**Cause.** Its date was impossible, so it was dated by its age, and that left out the time for which the app was closed.

**Fix.** On Linux the app notes the boot's id and the time since the boot with each alert that it issues. In the same boot, that gives the least that its age can be.

**Tests.** `an_alert_with_an_impossible_date_is_as_old_as_its_device_has_counted_unless_that_has_been_booted`, and the script, which failed without the fix. `known_issue_an_alert_with_an_impossible_date_sounds_however_long_its_app_was_closed` has what is left.

**What it doesn't cure.** The same count could move a date forward, for an alert that ends early because its clock was a little slow. That was not built. The count stands still in a virtual machine that is paused, whose right clock then looks just like one that has been corrected, so an old order would sound as new.

**Cost.** An app's record of an alert has a further field at its end, which a record of an earlier release lacks.
