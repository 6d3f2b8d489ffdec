# Mail stayed in a slow queue for an heir after its home was back

**Found by** the fault simulator's new kind `waits`, with seed 300007.

**How it showed.** A node held texts for over 70 s while an idle link led to their reader.

**Cause.** Mail that had been turned to an heir was addressed again only if it was refused, or once it got there.

**Fix.** After a change of routes, such mail goes to its home if lasting links reach that.

**Tests.** `mail_that_queues_for_an_heir_goes_home_once_that_is_back` in `harbor-faults`.

**Cost.** A file that was partly across starts again.
