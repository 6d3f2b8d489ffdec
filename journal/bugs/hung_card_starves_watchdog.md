# A hung card starved the watchdog

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A gateway with a hung card passed emergencies, until it stopped feeding the watchdog and was killed.

**Cause.** Each time that a link to a host name came up, one more write of its address hung on a blocking thread. Sixteen took them all, and the watchdog needs one.

**Fix.** At most one such write is under way. Imports that time out could take those threads too, so the watchdog has one of its own.

**Test.** The script of this name.
