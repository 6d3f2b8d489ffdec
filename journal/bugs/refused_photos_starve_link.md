# Tries of refused photos kept other photos off a link

**Found by** a tester, which is a model.

**How it showed.** Thirteen mailboxes with one refused photo each stopped all files on Wi-Fi of 10 Mbit/s.

**Cause.** It is that of [refused texts](refused_texts_starve_link.md).

**Fix.** The same.

**Tests.** `mail_that_can_be_taken_passes_mail_that_was_refused` in `lab/faults/tests/system/slow_links.rs`.
