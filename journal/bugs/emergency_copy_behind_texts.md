# An emergency's copy waited behind those of texts

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** After 300 texts on a link of 9,600 bit/s, an emergency was saved. Its gateway was destroyed a minute later, and it was never shown.

**Cause.** A sync sent its rows in the order of their names, and every text that was queued for that same link got a copy first.

**Fix.** Each row has a turn, which it keeps if it is lost or a comparison queues it. Emergencies go first, then new texts, and last third copies and those of texts that will cross that link anyway. That alone passed the simulated test and failed the script. It passed once news was paced to each link, and an emergency's letters went with emergencies.

**Test.** `a_copy_does_not_wait_behind_those_of_mail_that_is_less_urgent_or_crosses_anyway` in the fault tests, and the script of this name.

[The design](../second-copies.md) has the options and costs.
